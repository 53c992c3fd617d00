package wire

import (
	"time"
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
// it also precedes one whenever the index has changed much.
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
}

// Transcode implements Message.
func (m *NodeUsage) Transcode(c *Codec) { c.JSON(m) }
