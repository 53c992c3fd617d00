package ringkv

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// LatencyHistogram counts durations in buckets from 100 µs to 10 s.
type LatencyHistogram latency.Histogram

// GetCount returns the number of durations.
func (h *LatencyHistogram) GetCount() uint64 { return (*latency.Histogram)(h).GetCount() }

// GetSum returns the total of the durations.
func (h *LatencyHistogram) GetSum() time.Duration { return (*latency.Histogram)(h).GetSum() }

// Buckets yields each upper bound in ascending order, with the number of durations up to it.
func (h *LatencyHistogram) Buckets() iter.Seq2[time.Duration, uint64] {
	return (*latency.Histogram)(h).Buckets()
}

// Stats is a snapshot of a Client's state, and of its totals since Connect.
type Stats struct {
	RingVersion                    uint64
	ConnectedNodes, SuspectedNodes int
	Disconnects                    uint64
	// Relay is the address of the relay in use, or "". RelayChanges counts the times that the client has left or lost one.
	Relay        string
	RelayChanges uint64
	// SentBytes and ReceivedBytes include frame and TLS overhead.
	SentBytes, ReceivedBytes uint64
	// CrossRackBytes is the part of both that was exchanged with nodes or relays outside Config.Rack. It is zero without a rack.
	CrossRackBytes uint64

	// SavedWrites and FailedWrites count the calls that passed validation, Acquire included. An unmet condition, or a refusal
	// of a conditional write for the state of its key, is no failure.
	SavedWrites, FailedWrites uint64
	// CoalescedWrites is the part of SavedWrites that a later write replaced before it was sent.
	CoalescedWrites uint64
	// SaveLatency holds the time that SavedWrites took, with their queueing and retries.
	SaveLatency LatencyHistogram
	// SentValueBytes counts the values in all attempts of writes, after compression or as deltas.
	SentValueBytes uint64
	// Prepares counts the requests for a key's ownership, which precede its first write.
	Prepares uint64
	// Hedges counts the requests sent to a second replica because the first was slow.
	Hedges uint64
	// Retries counts the requests that a node refused or that were lost.
	Retries             uint64
	OutstandingRequests int
	// PendingBytes is the memory of incomplete writes, over all writers.
	PendingBytes int64
	// HedgeDelay is the current wait before a hedge: 1.25 times the 90th percentile of write latency.
	HedgeDelay time.Duration

	// OutboxEntries counts the messages of [Batch.Send] that the open writers have yet to finish, and one for each outbox that is still being listed.
	// OldestOutboxAge is the longest that one has waited in this client.
	OutboxEntries   int
	OldestOutboxAge time.Duration

	// SourceChanges counts the times that the views moved a range to another replica.
	SourceChanges uint64
	// HedgedReads counts the plain reads sent to a second replica because the first was slow.
	HedgedReads uint64
}

// Stats returns a snapshot. After Close it returns the zero Stats.
func (c *Client) Stats() Stats {
	var stats Stats
	c.mutex.Lock()
	writers := slices.Collect(maps.Keys(c.writers))
	c.mutex.Unlock()
	c.loop.Call(func() {
		nodes, traffic, writes := c.session.GetStats(), c.network.GetStats(), c.dispatcher.GetStats()
		reads := c.reader.GetStats()
		stats = Stats{
			SourceChanges:       reads.SourceChanges,
			HedgedReads:         reads.HedgedReads,
			RingVersion:         nodes.RingVersion,
			ConnectedNodes:      nodes.ConnectedNodes,
			SuspectedNodes:      nodes.SuspectedNodes,
			Disconnects:         nodes.Disconnects,
			SentBytes:           traffic.SentBytes,
			ReceivedBytes:       traffic.ReceivedBytes,
			CrossRackBytes:      nodes.CrossRackBytes,
			SavedWrites:         writes.SavedWrites,
			FailedWrites:        writes.FailedWrites + c.refusedWriteCount.Load(),
			CoalescedWrites:     writes.CoalescedWrites,
			SaveLatency:         LatencyHistogram(writes.SaveLatency),
			SentValueBytes:      writes.SentValueBytes,
			Prepares:            writes.Prepares,
			Hedges:              writes.Hedges,
			Retries:             writes.Retries,
			OutstandingRequests: writes.OutstandingRequests,
			PendingBytes:        writes.PendingBytes,
			HedgeDelay:          writes.HedgeDelay,
		}
		for _, open := range writers {
			entryCount, oldestAge := open.mailbox.Outbox.GetBacklog()
			stats.OutboxEntries, stats.OldestOutboxAge = stats.OutboxEntries+entryCount, max(stats.OldestOutboxAge, oldestAge)
		}
		if c.relays != nil {
			selection := c.relays.GetStats()
			stats.Relay, stats.RelayChanges, stats.CrossRackBytes = selection.Address, selection.ChangeCount, selection.CrossRackBytes
		}
	})
	return stats
}
