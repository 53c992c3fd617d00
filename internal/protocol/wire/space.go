package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Space tells a neighbor which changes of clients the sender refuses. It is sent when it changes.
type Space struct {
	IsDiskFull, IsIndexFull bool
	// IsDiskLow says that the values under way could fill the disk.
	IsDiskLow bool
}

// Transcode implements Message.
func (m *Space) Transcode(c *Codec) { c.Flags(&m.IsDiskFull, &m.IsIndexFull, &m.IsDiskLow) }

// NodeUsage precedes the first Heartbeat of each round of status requests. From version 4,
// it also precedes one whenever the index has changed much, or PulledLogs or CopyBounds has changed.
type NodeUsage struct {
	// The node refuses new keys while IndexBytes exceeds IndexLimitBytes.
	IndexBytes      int64 `json:"index_bytes"`
	IndexLimitBytes int64 `json:"index_limit_bytes"`
	// RangeIndexBytes divides IndexBytes among the node's range epochs, by their numbers of keys.
	RangeIndexBytes map[uint64]int64 `json:"range_index_bytes,omitempty"`
	// UnreadableKeyCount counts the keys that an UnreadableKeys would list.
	UnreadableKeyCount int `json:"unreadable_keys,omitempty"`
	// OverdueKeyCount counts the keys that were due to expire over 2 s ago.
	OverdueKeyCount int `json:"overdue_keys"`
	// CredentialExpiry is zero without credentials.
	CredentialExpiry time.Time `json:"credential_expiry,omitzero"`
	// LeaderProbeError, unless empty, is why this controller replica cannot connect to the leader's advertised address.
	LeaderProbeError string `json:"leader_probe_error,omitempty"`
	// PulledLogs covers the ranges that the node holds, and has not pulled recently.
	PulledLogs []PulledLog `json:"pulled_logs,omitempty"`
	// StartPositions has the end of the node's log at its start, in each earlier log epoch that ended there.
	StartPositions []record.Position `json:"start_positions,omitempty"`
	// CopyBounds covers such ranges too. In each span, the node has stored no change since the log of its source ended at Entry,
	// in the only element of LogEpochs.
	CopyBounds []PulledLog `json:"copy_bounds,omitempty"`
}

// PulledLog says that a node has received every change to the slots from First to Last, up to Entry
// in the log that Node had under DiskID. Its JSON is also part of the disk format.
type PulledLog struct {
	First  ring.Slot   `json:"First"`
	Last   ring.Slot   `json:"Last"`
	Node   ring.NodeID `json:"Node"`
	DiskID uint64      `json:"DiskID"`
	Entry  uint64      `json:"Entry"`
	// LogEpochs lists the log epochs through which the node has followed that log up to Entry. Only a report has it.
	LogEpochs []uint64 `json:"LogEpochs,omitempty"`
	// HasGaps means that the node may have lost some of them since: by damage, or as a learner in an unfinished comparison.
	HasGaps bool `json:"HasGaps,omitempty"`
	// IntactEntry, with HasGaps, is an earlier Entry up to which the node has lost nothing, or zero.
	IntactEntry uint64 `json:"IntactEntry,omitempty"`
}

// GetIntactEntry returns the entry up to which the node still has every change.
func (p PulledLog) GetIntactEntry() uint64 {
	if p.HasGaps {
		return p.IntactEntry
	}
	return p.Entry
}

// GetSpan returns the slots from First to Last.
func (p PulledLog) GetSpan() ring.Span { return ring.Span{First: p.First, Last: p.Last} }

// Transcode implements Message.
func (m *NodeUsage) Transcode(c *Codec) { c.JSON(m) }
