package wire

import (
	"math"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The messages in this file read whatever one data directory holds. Any running node answers them, with or without
// a role, a quorum or a leader, and runs no barrier. They have no request ID: a connection carries one request at a time.

// InspectDisk asks a node which data directory it runs on.
type InspectDisk struct {
	// RingVersion is the newest that the sender knows.
	RingVersion uint64
}

// Transcode implements Message.
func (m *InspectDisk) Transcode(c *Codec) { Integer(c, &m.RingVersion) }

// InspectDiskReply answers InspectDisk.
type InspectDiskReply struct {
	DiskID uint64
	// ClusterID and Incarnation are zero if the directory has no ring.
	ClusterID, Incarnation uint64
	// Ring is set if it is newer than InspectDisk.RingVersion.
	Ring *ring.Ring
	// VerifiedEpochs lists the range epochs in which the node votes, and has verified that its disk is no old copy.
	VerifiedEpochs []uint64
	// IsStopped means that a recovery has stopped the node.
	IsStopped bool
}

// Transcode implements Message.
func (m *InspectDiskReply) Transcode(c *Codec) {
	Integer(c, &m.DiskID)
	Integer(c, &m.ClusterID)
	Integer(c, &m.Incarnation)
	List(c, &m.VerifiedEpochs, Integer[uint64])
	c.Flags(&m.IsStopped)
	c.transcodeRingAndDeltas(&m.Ring, new([]ring.Delta))
}

// ListCopy asks for one page of the headers on the disk DiskID, from Start through LastSlot. Another disk answers StatusWrongNode.
type ListCopy struct {
	DiskID   uint64
	Start    ScanPosition
	LastSlot ring.Slot
}

// Transcode implements Message.
func (m *ListCopy) Transcode(c *Codec) {
	Integer(c, &m.DiskID)
	m.Start.transcode(c)
	Integer(c, &m.LastSlot)
}

// ListedKey is the records of a key that has at least one, as in [record.State].
type ListedKey struct {
	Key     string
	Saved   record.Header
	Pending []record.Header
}

// ListedSlot is a slot's generation floor, and the slot's keys that are in one page, in order.
type ListedSlot struct {
	Slot  ring.Slot
	Floor uint64
	Keys  []ListedKey
}

// ListCopyReply answers ListCopy.
type ListCopyReply struct {
	Status Status
	// Slots omits those with neither a key nor a floor.
	Slots []ListedSlot
	// Next is the Start of the next page. After the last page its Slot exceeds LastSlot.
	Next ScanPosition
}

// Transcode implements Message.
func (m *ListCopyReply) Transcode(c *Codec) {
	Integer(c, &m.Status)
	List(c, &m.Slots, func(c *Codec, slot *ListedSlot) {
		Integer(c, &slot.Slot)
		Integer(c, &slot.Floor)
		List(c, &slot.Keys, func(c *Codec, listed *ListedKey) {
			c.Key(&listed.Key)
			c.Header(&listed.Saved)
			List(c, &listed.Pending, (*Codec).Header)
		})
	})
	m.Next.transcode(c)
}

// NewestVersion makes ReadCopy return the newest record of a key, which is zero if the disk has none. A node of release 0.5 answers IsReplaced.
var NewestVersion = record.Version{Generation: math.MaxUint64}

// ReadCopy asks the disk DiskID for the values of Records, which are headers from ListCopy. Another disk answers StatusWrongNode.
type ReadCopy struct {
	DiskID  uint64
	Records []KeyVersion
}

// Transcode implements Message.
func (m *ReadCopy) Transcode(c *Codec) {
	Integer(c, &m.DiskID)
	List(c, &m.Records, func(c *Codec, requested *KeyVersion) {
		c.Key(&requested.Key)
		c.Version(&requested.Version)
	})
}

// CopiedRecord is one result of ReadCopy. Its Expiry has the remaining TTL.
type CopiedRecord struct {
	record.Record
	// IsReplaced means that the disk no longer holds the version, and IsUnreadable that it cannot read the value. Only Key is then set.
	IsReplaced, IsUnreadable bool
}

// ReadCopyReply answers ReadCopy, for as many of its first records as fit in a page, and at least one.
type ReadCopyReply struct {
	Status  Status
	Records []CopiedRecord
}

// Transcode implements Message.
func (m *ReadCopyReply) Transcode(c *Codec) {
	Integer(c, &m.Status)
	List(c, &m.Records, func(c *Codec, copied *CopiedRecord) {
		c.Record(&copied.Record)
		c.Flags(&copied.IsReplaced, &copied.IsUnreadable)
	})
}
