package server

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/helmsgate/ringkv/internal/operations/metrics"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// snapshot is the state of a relay at one scrape.
type snapshot struct {
	relay.Stats
	network   transport.Stats
	batchTime latency.Histogram
}

func (s *Server) newCollector() prometheus.Collector {
	c := metrics.NewCollector("ringkv_relay_", func() (snapshot, error) {
		return transport.ReadOnLoop(context.Background(), s.loop, func() snapshot {
			return snapshot{s.relay.GetStats(), s.network.GetStats(), s.loop.GetBatchTime()}
		})
	})
	c.AddGauge("clients", "Clients that use the relay. Those that keep it as their standby do not count.", func(s *snapshot) float64 { return float64(s.ClientCount) })
	c.AddGauge("connected_nodes", "Nodes that have answered the relay's cache.", func(s *snapshot) float64 { return float64(s.Session.ConnectedNodes) })
	c.AddGauge("ring_version", "Version of the relay's ring, or 0.", func(s *snapshot) float64 { return float64(s.Session.RingVersion) })
	c.AddGauge("lag_seconds", "Highest lag of any range in the cache.", func(s *snapshot) float64 { return s.Lag.Seconds() })
	c.AddGauge("stale_ranges", "Ranges that lag by over a second, or have yet to be reached.", func(s *snapshot) float64 { return float64(s.StaleRangeCount) })
	c.AddGauge("unreachable_ranges", "Stale ranges of which no quorum of voters answers the relay.", func(s *snapshot) float64 { return float64(s.UnreachableRangeCount) })
	c.AddGauge("cached_watches", "Distinct keys and prefixes in the cache.", func(s *snapshot) float64 { return float64(s.CachedWatchCount) })
	c.AddGauge("subscriptions", "Keys and prefixes that clients watch, summed over their streams.", func(s *snapshot) float64 { return float64(s.Feed.Subscriptions) })
	c.AddGauge("streams", "Open streams of clients.", func(s *snapshot) float64 { return float64(s.Feed.Streams) })
	c.AddGauge("held_requests", "Requests of streams that wait for a load or a barrier.", func(s *snapshot) float64 { return float64(s.HeldRequestCount) })
	c.AddGauge("used_bytes", "Memory of records and watches.", func(s *snapshot) float64 { return float64(s.UsedBytes) })
	c.AddGauge("limit_bytes", "Limit on used_bytes. New watches are refused from half of it.", func(s *snapshot) float64 { return float64(s.MaxBytes) })
	c.AddCounter("refused_watches", "Times that a client was told to withdraw its incomplete watches.", func(s *snapshot) float64 { return float64(s.RefusedWatches) })
	c.AddCounter("received_records", "Records that the cache has taken from the nodes.", func(s *snapshot) float64 { return float64(s.ReceivedRecords) })
	c.AddCounter("sent_records", "Records sent to the views of clients.", func(s *snapshot) float64 { return float64(s.Feed.SentRecords) })
	c.AddCounter("stream_overflows", "Streams whose client was too slow for their changes.", func(s *snapshot) float64 { return float64(s.Feed.Overflows) })
	c.AddCounter("split_updates", "Updates of commits that were sent to a client in parts.", func(s *snapshot) float64 { return float64(s.Feed.SplitUpdates) })
	c.AddCounter("whole_slots", "Slots that were sent to a client whole instead of their changed keys.", func(s *snapshot) float64 { return float64(s.Feed.WholeSlots) })
	c.AddCounter("forwarded_messages", "Messages passed on between clients and nodes, in either direction.", func(s *snapshot) float64 { return float64(s.ForwardedMessages) })
	c.AddCounter("sent_bytes", "Bytes sent to nodes and clients.", func(s *snapshot) float64 { return float64(s.network.SentBytes) })
	c.AddCounter("received_bytes", "Bytes received from nodes and clients.", func(s *snapshot) float64 { return float64(s.network.ReceivedBytes) })
	c.AddHistogram("loop_batch_seconds", "Duration of one batch of the event loop.", func(s *snapshot) *latency.Histogram { return &s.batchTime })
	return c
}
