package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ForceAcquire asks a voter to run both phases of a forced acquisition of Members, which share a tag if they are several.
// It takes all or none, and only while each is in its generation, so a delayed copy takes nothing from a later owner.
// It needs format version 5.
type ForceAcquire struct {
	RequestID   uint64
	Incarnation uint64
	Writer      record.Writer
	Members     []KeyGeneration
	// HasLease lets the writer take an ephemeral key.
	HasLease bool
	// Deadline, unless zero, is the time on the origin's clock by which phase 1 must be complete. It needs format version 6.
	Deadline time.Duration
}

// KeyGeneration is a key, and the record.Header.GetOriginalGeneration of its newest record.
type KeyGeneration struct {
	Key        string
	Generation uint64
}

// Transcode implements Message.
func (m *ForceAcquire) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	c.Writer(&m.Writer)
	List(c, &m.Members, func(c *Codec, member *KeyGeneration) {
		c.Key(&member.Key)
		Integer(c, &member.Generation)
	})
	if c.Flags(&m.HasLease); c.HasRequiredFields(m.Deadline != 0) {
		Integer(c, &m.Deadline)
	}
}

// ForceAcquireReply answers ForceAcquire. Status is as in WriteReply, and StatusPreempted also if a generation has ended or the deadline has passed.
type ForceAcquireReply struct {
	RequestID uint64
	Status    Status
	// Records has, with StatusOK, the saved record of each member. Their generations belong to the writer.
	Records []record.Record
}

// Transcode implements Message.
func (m *ForceAcquireReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	List(c, &m.Records, (*Codec).Record)
}
