package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// MaxKeysPerRequest is the limit on the keys of one Read or StreamRequest.
const MaxKeysPerRequest = 256

// BarrierMode says whether a node runs a barrier before it serves a request.
type BarrierMode uint8

const (
	// BarrierNone serves the request at once.
	BarrierNone BarrierMode = iota
	// BarrierOptional runs a barrier, and serves the request even if that fails.
	BarrierOptional
	// BarrierRequired runs a barrier, and answers StatusUnavailable if that fails.
	BarrierRequired
)

// Read asks a voter for the saved records of Keys or, if IsScan, for one page of
// the records under Prefix. A Read with no key tests whether the node serves Span.
type Read struct {
	RequestID   uint64
	Incarnation uint64
	// Span lies within one range, and contains the slots of Keys.
	Span    ring.Span
	Barrier BarrierMode
	Keys    []string
	// IsAtomic asks for no part of a commit among Keys, in which the tagged keys of a slot are adjacent.
	IsAtomic bool
	// IgnoresTTL accepts a remaining TTL of Keys that may be too long, in place of StatusUnavailable.
	IgnoresTTL bool
	// NeedsHiddenTombstones asks for ReadReply.HiddenTombstoneIndexes. A node of release 0.5 ignores it.
	NeedsHiddenTombstones bool

	IsScan bool
	// A page starts at StartKey. If IsReverse, it descends from the key before StartKey, or from the last one if that is empty.
	Prefix, StartKey string
	IsReverse        bool
	// OmitsValues and MaxKeyCount, which unless zero limits the keys with a value, only shorten a page.
	OmitsValues bool
	MaxKeyCount uint32
	// MaxBytes is a soft limit on the page: a reply ends with the record that passes it.
	MaxBytes uint32
}

// NeedsTTL reports whether the sender may use the remaining TTLs of the reply. No release uses the TTLs of a scan.
func (m *Read) NeedsTTL() bool { return len(m.Keys) > 0 && !m.IgnoresTTL }

// Transcode implements Message.
func (m *Read) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	c.Span(&m.Span)
	Integer(c, &m.Barrier)
	List(c, &m.Keys, (*Codec).Key)
	c.Flags(&m.IsScan, &m.IsAtomic, &m.IgnoresTTL, &m.OmitsValues, &m.NeedsHiddenTombstones)
	c.Key(&m.Prefix)
	c.Key(&m.StartKey)
	Integer(c, &m.MaxBytes)
	if c.HasRequiredFields(m.IsReverse || m.MaxKeyCount > 0) {
		Integer(c, &m.MaxKeyCount)
		c.Flags(&m.IsReverse)
	}
}

// ReadReply answers Read.
type ReadReply struct {
	RequestID uint64
	Status    Status
	// Lag is the replica's lag when the request arrived, or zero if a barrier ran since.
	Lag time.Duration
	// IsStale reports that the replica has completed no recent barrier.
	IsStale bool
	// IsOverloaded reports that most recent writes at the node had to wait.
	IsOverloaded bool
	// Records answers the first len(Records) keys, with a zero version for an
	// absent key. For a scan it is in the order of the scan, and includes tombstones.
	Records []record.Record
	// NextKey is the StartKey of the next page, if HasMore.
	NextKey string
	HasMore bool
	// HiddenTombstoneIndexes has the index of each of Records that has a zero version, although the node retains its tombstone.
	HiddenTombstoneIndexes []uint32
}

// Transcode implements Message.
func (m *ReadReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	Integer(c, &m.Lag)
	c.Flags(&m.IsStale, &m.HasMore, &m.IsOverloaded)
	List(c, &m.Records, (*Codec).Record)
	c.Key(&m.NextKey)
	if c.HasRequiredFields(len(m.HiddenTombstoneIndexes) > 0) {
		List(c, &m.HiddenTombstoneIndexes, Integer[uint32])
	}
}
