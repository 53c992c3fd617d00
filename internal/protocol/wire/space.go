package wire

import (
	"time"
)

// Space tells a neighbor which changes of clients the sender refuses. It is sent when it changes.
type Space struct {
	IsDiskFull, IsIndexFull bool
	// IsDiskLow says that the values under way could fill the disk.
	IsDiskLow bool
	// WatchRoom is the number of further subscriptions that the sender could take over, plus one, or zero if unknown. It needs format version 5.
	WatchRoom int
}

// Transcode implements Message.
func (m *Space) Transcode(c *Codec) {
	if c.Flags(&m.IsDiskFull, &m.IsIndexFull, &m.IsDiskLow); c.HasOptionalFields() {
		Integer(c, &m.WatchRoom)
	}
}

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
	// CorruptValueCount counts the values that await their repair.
	CorruptValueCount int `json:"uncopied_values,omitempty"`
	// OverdueKeyCount counts the keys that were due to expire over 2 s ago.
	OverdueKeyCount int `json:"overdue_keys"`
	// CredentialExpiry is zero without credentials.
	CredentialExpiry time.Time `json:"credential_expiry,omitzero"`
	// LeaderProbeError, unless empty, is why this controller replica cannot connect to the leader's advertised address.
	LeaderProbeError string `json:"leader_probe_error,omitempty"`
}

// Transcode implements Message.
func (m *NodeUsage) Transcode(c *Codec) { c.JSON(m) }
