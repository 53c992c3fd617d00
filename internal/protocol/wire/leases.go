package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// MaxRenewedWriters limits the RenewLeases.Writers of a client.
const MaxRenewedWriters = 1024

// RenewLeases is an ActionRenewLease for each of Writers. A client sends it to any node, which joins those of
// its clients into one ForwardedRenewals for the controller leader. It needs no Hello, and format version 6 in the ring.
type RenewLeases struct {
	RequestID uint64
	Writers   []record.Writer
	// MaxDelay is how long the node may wait for the renewals of other clients.
	MaxDelay time.Duration
}

// Transcode implements Message.
func (m *RenewLeases) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	List(c, &m.Writers, TranscodeUncachedWriter)
	Integer(c, &m.MaxDelay)
}

// TranscodeUncachedWriter has the encoding of Codec.Writer, without its cache of names, which suits only a few.
func TranscodeUncachedWriter(c *Codec, writer *record.Writer) {
	Integer(c, &writer.Epoch)
	c.String(&writer.Name)
}

// ForwardedRenewals is a node's RenewLeases, in its session with the controller leader.
type ForwardedRenewals struct{ RenewLeases }

// RenewLeasesReply answers RenewLeases and ForwardedRenewals. StatusOK means that the leader has renewed every writer that neither list has.
type RenewLeasesReply struct {
	RequestID uint64
	Status    Status
	// EndedWriters holds with any status. UnknownWriters, which only the leader sets, have epochs that it has not applied, or that precede a recovery.
	EndedWriters, UnknownWriters []record.Writer
}

// Transcode implements Message.
func (m *RenewLeasesReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	List(c, &m.EndedWriters, TranscodeUncachedWriter)
	List(c, &m.UnknownWriters, TranscodeUncachedWriter)
}

// RenewalPoll asks a node, in its session with the controller leader, to send the renewals that it holds, and then
// to return this message. It needs format version 6.
type RenewalPoll struct {
	Number uint64
}

// Transcode implements Message.
func (m *RenewalPoll) Transcode(c *Codec) { Integer(c, &m.Number) }
