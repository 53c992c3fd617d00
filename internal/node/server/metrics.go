package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/replica"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/operations/metrics"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// snapshot is the state of a node at one scrape.
type snapshot struct {
	replica   replica.Stats
	storage   storage.Stats
	feed      feed.Stats
	network   transport.Stats
	batchTime latency.Histogram

	isReady, isDiskFull, isIndexFull bool
	loopDelay, lag, batchInterval    time.Duration
	// ring is nil before the node has joined.
	ring                   *ring.Ring
	nodeID                 ring.NodeID
	ringVersion            uint64
	copiedBytes            int64
	refusedClientCount     uint64
	changeSetBytes         int64
	changeSetOverflowCount uint64
	// standbyLag is zero unless the cluster is a standby.
	standbyLag time.Duration
	// laggingAddress is empty unless this node leads the controller.
	laggingAddress string
	// The first two counts are of this node's ranges, and the others of the whole ring.
	voterRangeCount, learnerRangeCount                       int
	degradedRangeCount, unavailableRangeCount, downNodeCount int
}

type collector = metrics.Collector[snapshot]

func (s *Server) newCollector() prometheus.Collector {
	c := metrics.NewCollector("ringkv_", func() (snapshot, error) {
		requestTime := s.loop.Now()
		current, err := transport.ReadOnLoop(context.Background(), s.loop, func() snapshot { return s.takeSnapshot(requestTime) })
		if current.ring != nil {
			current.unavailableRangeCount = s.adminClient.CountUnwritableRanges(context.Background(), current.ring, current.nodeID)
		}
		return current, err
	})
	addStateMetrics(c)
	addReplicaMetrics(c)
	addStorageMetrics(c)
	addTrafficMetrics(c)
	return c
}

func (s *Server) takeSnapshot(requestTime time.Duration) snapshot {
	current := snapshot{
		loopDelay:              s.loop.Now() - requestTime,
		batchInterval:          s.loop.GetBatchInterval(),
		batchTime:              s.loop.GetBatchTime(),
		replica:                s.node.GetReplica().GetStats(),
		storage:                s.node.GetStore().GetStats(),
		feed:                   s.node.GetFeed().GetStats(),
		network:                s.network.GetStats(),
		refusedClientCount:     s.node.GetRefusedClientCount(),
		changeSetBytes:         s.node.GetCutParticipant().GetChangeSetBytes(),
		changeSetOverflowCount: s.node.GetCutParticipant().GetOverflowCount(),
		laggingAddress:         s.node.GetController().GetLaggingAddress(),
		nodeID:                 s.node.GetID(),
		isReady:                s.findReadinessProblem() == nil,
		isDiskFull:             s.node.GetStore().IsDiskFull(),
		isIndexFull:            s.node.GetStore().IsIndexFull(),
	}
	for _, status := range s.node.GetReplica().GetRangeStatuses() {
		if status.IsVoter {
			current.voterRangeCount++
			current.lag = max(current.lag, status.Lag)
		} else {
			current.learnerRangeCount++
			current.copiedBytes += status.CopiedBytes
		}
	}
	if currentRing := s.node.GetRing(); currentRing != nil {
		if current.addRing(currentRing); currentRing.Standby.IsFollowing {
			current.standbyLag = s.node.GetController().GetStandbyLag()
		}
	}
	return current
}

func (s *snapshot) addRing(currentRing *ring.Ring) {
	s.ring, s.ringVersion = currentRing, currentRing.Version
	for index := range currentRing.Ranges {
		if len(currentRing.Ranges[index].Voters) == ring.QuorumSize {
			s.degradedRangeCount++
		}
	}
	for _, member := range currentRing.Nodes {
		if member.State == ring.NodeDown {
			s.downNodeCount++
		}
	}
}

func (s *snapshot) getPeerSentBytes() float64 {
	var total uint64
	for kind, sentBytes := range s.network.SentBytesByKind {
		if wire.Kind(kind).IsPeer() {
			total += sentBytes
		}
	}
	return float64(total)
}

func addStateMetrics(c *collector) {
	c.AddFlag("ready", "Whether /ready succeeds.", func(s *snapshot) bool { return s.isReady })
	c.AddGauge("lag_seconds", "Highest lag of the ranges in which the node votes.", func(s *snapshot) float64 { return s.lag.Seconds() })
	c.AddGauge("standby_lag_seconds", "How far a standby may be behind its primary. It exceeds 100 years while that is unknown, and is 0 in any other cluster.", func(s *snapshot) float64 { return s.standbyLag.Seconds() })
	c.AddGauge("loop_delay_seconds", "Time for which this scrape waited for the event loop.", func(s *snapshot) float64 { return s.loopDelay.Seconds() })
	c.AddCounter("refused_clients", "Connections of clients that were refused at the limit that the limit on open files sets.", func(s *snapshot) float64 { return float64(s.refusedClientCount) })
	c.AddGauge("ring_version", "Version of the node's ring.", func(s *snapshot) float64 { return float64(s.ringVersion) })
	c.AddGauge("voter_ranges", "Ranges in which the node votes.", func(s *snapshot) float64 { return float64(s.voterRangeCount) })
	c.AddGauge("learner_ranges", "Ranges that the node is copying.", func(s *snapshot) float64 { return float64(s.learnerRangeCount) })
	c.AddGauge("learner_copied_bytes", "Bytes copied so far of those ranges.", func(s *snapshot) float64 { return float64(s.copiedBytes) })
	c.AddGauge("cluster_degraded_ranges", "Ranges of the ring with 2 voters.", func(s *snapshot) float64 { return float64(s.degradedRangeCount) })
	c.AddGauge("cluster_unavailable_ranges", "Ranges that cannot save a write now, as this node finds by asking their voters.", func(s *snapshot) float64 { return float64(s.unavailableRangeCount) })
	c.AddLabeledFlag("cluster_lagging_node", "Set by the controller leader for the node that is demoted because it cannot keep up.", "node", func(s *snapshot) string { return s.laggingAddress })
	c.AddFlag("cluster_awaits_resume", "Whether the cluster has been recovered with a loss of data, and serves no client until ringkv resume.", func(s *snapshot) bool { return s.ring != nil && s.ring.Recovery.IsHeld })
	c.AddGauge("cluster_down_nodes", "Nodes that are down and not yet replaced.", func(s *snapshot) float64 { return float64(s.downNodeCount) })
}

func addReplicaMetrics(c *collector) {
	c.AddCounter("saved_writes", "Writes that this node originated and saved.", func(s *snapshot) float64 { return float64(s.replica.WritesSaved) })
	c.AddHistogram("save_seconds", "Time from append to saved of those writes.", func(s *snapshot) *latency.Histogram { return &s.replica.SaveLatency })
	c.AddCounter("queued_requests", "Writers' requests that waited for admission.", func(s *snapshot) float64 { return float64(s.replica.RequestsQueued) })
	c.AddCounter("shed_requests", "Writers' requests that found the admission queue full, or expired in it.", func(s *snapshot) float64 { return float64(s.replica.RequestsShed) })
	c.AddGauge("admission_queue_bytes", "Cost of the requests that wait for admission: 4 KiB each, plus their values.", func(s *snapshot) float64 { return float64(s.replica.QueuedCost) })
	c.AddGauge("admission_limit_bytes", "Cost of the requests that may be open at once.", func(s *snapshot) float64 { return float64(s.replica.OpenCostLimit) })
	c.AddCounter("refused_writes", "Writes that this node did not append.", func(s *snapshot) float64 { return float64(s.replica.WritesRefused) })
	c.AddCounter("prepares", "Ownership requests that this node completed.", func(s *snapshot) float64 { return float64(s.replica.Prepares) })
	c.AddGauge("overdue_keys", "Keys that this node holds over 2 s after their deadline, or after the end of their ephemeral owner.", func(s *snapshot) float64 { return float64(s.replica.OverdueKeys) })
	c.AddCounter("expired_keys", "Keys that this node deleted for their TTL or their ephemeral owner.", func(s *snapshot) float64 { return float64(s.replica.Expiries) })
	c.AddCounter("recoveries", "Pending records that this node began to settle.", func(s *snapshot) float64 { return float64(s.replica.Recoveries) })
	c.AddCounter("resyncs", "Resyncs begun because a cursor was missing or lost.", func(s *snapshot) float64 { return float64(s.replica.Resyncs) })
	c.AddCounter("bulk_transfers", "Bulk transfers begun because a resync found a large difference.", func(s *snapshot) float64 { return float64(s.replica.Transfers) })
	c.AddCounter("resynced_bytes", "Value bytes fetched by resyncs and copies.", func(s *snapshot) float64 { return float64(s.replica.ResyncedBytes) })
	c.AddCounter("fetched_bytes", "Value bytes fetched after pulls.", func(s *snapshot) float64 { return float64(s.replica.FetchedBytes) })
	c.AddCounter("dropped_keys", "Keys removed by one-way resyncs.", func(s *snapshot) float64 { return float64(s.replica.DroppedKeys) })
	c.AddCounter("purged_keys", "Tombstones and promises purged.", func(s *snapshot) float64 { return float64(s.replica.Purges) })
	c.AddCounter("repaired_values", "Corrupt values replaced from a neighbor.", func(s *snapshot) float64 { return float64(s.replica.RepairedValues) })
	c.AddGauge("corrupt_values", "Corrupt values that no neighbor has replaced yet.", func(s *snapshot) float64 { return float64(s.replica.CorruptValues) })
	c.AddCounter("translated_cursors", "Cursors adopted from a copy's source.", func(s *snapshot) float64 { return float64(s.replica.TranslatedCursors) })
	c.AddCounter("suspicions", "Times that a neighbor stopped answering.", func(s *snapshot) float64 { return float64(s.replica.Suspicions) })
	c.AddGauge("open_proposals", "Proposals that wait for a quorum.", func(s *snapshot) float64 { return float64(s.replica.OpenProposals) })
	c.AddGauge("cursor_distance_entries", "Most entries by which a cursor trails a neighbor's log.", func(s *snapshot) float64 { return float64(s.replica.MaxCursorDistance) })
}

func addStorageMetrics(c *collector) {
	c.AddFlag("disk_full", "Whether the node refuses writes for lack of disk space.", func(s *snapshot) bool { return s.isDiskFull })
	c.AddGauge("disk_free_bytes", "Free space of the data directory's file system.", func(s *snapshot) float64 { return float64(s.storage.FreeBytes) })
	c.AddGauge("disk_used_bytes", "Size of the store's files.", func(s *snapshot) float64 { return float64(s.storage.DiskBytes) })
	c.AddGauge("keys", "Keys with any state, tombstones included.", func(s *snapshot) float64 { return float64(s.storage.KeyCount) })
	c.AddGauge("index_bytes", "Memory of the index of keys.", func(s *snapshot) float64 { return float64(s.storage.IndexBytes) })
	c.AddFlag("index_full", "Whether the node refuses new keys, because index_bytes exceeds index_limit_bytes.", func(s *snapshot) bool { return s.isIndexFull })
	c.AddGauge("index_limit_bytes", "Size of the index at which the node refuses new keys.", func(s *snapshot) float64 { return float64(s.storage.IndexLimitBytes) })
	c.AddGauge("cache_bytes", "Memory of the value cache.", func(s *snapshot) float64 { return float64(s.storage.CacheBytes) })
	c.AddGauge("unsettled_keys", "Keys with a pending record.", func(s *snapshot) float64 { return float64(s.storage.UnsettledKeyCount) })
	c.AddGauge("log_retained_bytes", "Bytes of the log that neighbors can still pull.", func(s *snapshot) float64 { return float64(s.storage.RetainedBytes) })
	c.AddCounter("disk_read_bytes", "Bytes read from the store's files.", func(s *snapshot) float64 { return float64(s.storage.ReadBytes) })
	c.AddCounter("disk_written_bytes", "Bytes written to the store's files.", func(s *snapshot) float64 { return float64(s.storage.WrittenBytes) })
	c.AddCounter("cleaner_moved_bytes", "Bytes of values that the cleaner copied to free their segments.", func(s *snapshot) float64 { return float64(s.storage.MovedBytes) })
	c.AddCounter("commits", "Syncs of the log.", func(s *snapshot) float64 { return float64(s.storage.SyncCount) })
	c.AddHistogram("commit_seconds", "Duration of those syncs.", func(s *snapshot) *latency.Histogram { return &s.storage.SyncLatency })
	c.AddCounter("cache_misses", "Values read from the disk for a request.", func(s *snapshot) float64 { return float64(s.storage.CacheMissCount) })
	c.AddGauge("change_set_bytes", "Memory of the keys that have changed since the archive's last cut.", func(s *snapshot) float64 { return float64(s.changeSetBytes) })
	c.AddCounter("change_set_overflows", "Times that those keys passed their limit, and were dropped.", func(s *snapshot) float64 { return float64(s.changeSetOverflowCount) })
	c.AddGauge("live_bytes", "Bytes of the live records.", func(s *snapshot) float64 { return float64(s.storage.LiveBytes) })
}

func addTrafficMetrics(c *collector) {
	c.AddHistogram("batch_seconds", "Time for which the event loop ran one batch, and other events waited.", func(s *snapshot) *latency.Histogram { return &s.batchTime })
	c.AddGauge("batch_interval_seconds", "Typical time between two reads of the clients, up to 0.003.", func(s *snapshot) float64 { return s.batchInterval.Seconds() })
	c.AddGauge("connections", "Established connections.", func(s *snapshot) float64 { return float64(s.network.ConnectionCount) })
	c.AddCounter("refused_connections", "Failed handshakes, invalid frames and connections past the limit.",
		func(s *snapshot) float64 { return float64(s.network.RefusedConnections) })
	c.AddCounter("sent_bytes", "Bytes sent to nodes and clients.", func(s *snapshot) float64 { return float64(s.network.SentBytes) })
	c.AddCounter("received_bytes", "Bytes received from nodes and clients.", func(s *snapshot) float64 { return float64(s.network.ReceivedBytes) })
	c.AddCounter("peer_sent_bytes", "Bytes of the frames sent to other nodes.", (*snapshot).getPeerSentBytes)
	c.AddCounter("sent_messages", "Messages sent.", func(s *snapshot) float64 { return float64(s.network.SentMessages) })
	c.AddCounter("socket_writes", "Write system calls on connections.", func(s *snapshot) float64 { return float64(s.network.WriteCalls) })
	c.AddGauge("view_streams", "Streams to clients' views.", func(s *snapshot) float64 { return float64(s.feed.Streams) })
	c.AddGauge("view_subscriptions", "Watched keys and prefixes.", func(s *snapshot) float64 { return float64(s.feed.Subscriptions) })
	c.AddCounter("view_deliveries", "Records sent to views.", func(s *snapshot) float64 { return float64(s.feed.SentRecords) })
	c.AddCounter("view_overflows", "Times that a view fell too far behind and had to reload.", func(s *snapshot) float64 { return float64(s.feed.Overflows) })
	c.AddCounter("view_split_updates", "Updates of commits that were sent to a view in parts.", func(s *snapshot) float64 { return float64(s.feed.SplitUpdates) })
	c.AddCounter("view_whole_slots", "Slots that were sent to a view whole instead of their changed keys.", func(s *snapshot) float64 { return float64(s.feed.WholeSlots) })
	c.AddCounter("reads", "Get and Scan requests.", func(s *snapshot) float64 { return float64(s.feed.Reads) })
}
