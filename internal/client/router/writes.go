package router

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// probeTimePerByte keeps the values that probe a refusing voter under 20 MB/s.
const probeTimePerByte = 50 * time.Nanosecond

// Lane is a class of writes with its own windows, waiting keys and backoff. A node with a
// full disk refuses only values, and a large value must not delay a small one.
type Lane uint8

// The lanes, by the size of the value.
const (
	LaneNoValue Lane = iota
	LaneSmallValue
	LaneLargeValue
	LaneCount
)

// ChooseLane returns the lane of a request whose value has valueBytes.
func ChooseLane(valueBytes int) Lane {
	switch {
	case valueBytes == 0:
		return LaneNoValue
	case valueBytes <= wire.BulkValueBytes:
		return LaneSmallValue
	default:
		return LaneLargeValue
	}
}

// Origins is the writer's flow control, as a Router sees it.
type Origins interface {
	GetOutstanding(id ring.NodeID, lane Lane) Outstanding
}

// Outstanding describes the writes that one node has yet to answer.
type Outstanding struct {
	// IsFull says that the lane's window has no room.
	IsFull bool
	// IsPaused says that the node takes no new work of the lane until the client's turn.
	IsPaused bool
	// MaxCost is the highest cost of a request for which the client need not ask first.
	MaxCost int
	// OldestSentAt is the time of the oldest request without a large value, and OldestLargeSentAt of the oldest with one. Zero means none.
	OldestSentAt, OldestLargeSentAt time.Duration
	LastReplyAt                     time.Duration
}

// SetOrigins must precede the first ChooseOrigin.
func (r *Router) SetOrigins(origins Origins) { r.origins = origins }

// Write describes the next request for one key.
type Write struct {
	Slot       ring.Slot
	Lane       Lane
	ValueBytes int
	// PreparedBy, unless zero, has just run phase 1. It takes phase 2 during a pause too, since its promise would not last until the next turn.
	PreparedBy ring.NodeID
	// IsTransactional is set for a commit, and for a key that has been in one.
	IsTransactional bool
	// Attempts lists the nodes that have the same request outstanding. Refusers lists those that last refused it, the latest first.
	Attempts, Refusers []ring.NodeID
}

// Origin is the voter for one write. The zero Origin means that none is usable.
type Origin struct {
	ID ring.NodeID
	// HasRoom says that its window takes the write now.
	HasRoom bool
	// Breaker is for RecordSend and RecordRefusal.
	Breaker *Breaker
}

// ChooseOrigin returns the voter for write. Only a node that has answered on its connection is
// chosen, so a write that reaches no node fails definitely.
func (r *Router) ChooseOrigin(write *Write, now time.Duration) Origin {
	order, usualLatency := r.appendWriteOrder(make([]*voter, 0, ring.ReplicaCount+1), r.FindRange(write.Slot), write), r.writeLatency.typical
	if write.IsTransactional {
		// A transactional record that changes its origin can overtake its predecessor, which delays both.
		usualLatency = r.writeLatency.getUsualLimit()
	}
	hasReport, reportPenalty := false, 1
	describe := func(next *voter) candidate {
		described := r.describeOrigin(next, write, now)
		if r.session.HasReportedItself(next.id) {
			hasReport, described.penalty = true, described.penalty+reportPenalty
		}
		return described
	}
	best := chooseVoter(order, now, usualLatency, describe)
	if best.isFull && hasReport {
		// A node judges only its own disk, so it may be no slower than the voter for whose window the write would wait.
		reportPenalty = 0
		if other := chooseVoter(order, now, usualLatency, describe); !other.isFull {
			best = other
		}
	}
	if best.voter == nil || best.retryAt > now {
		return Origin{}
	}
	return Origin{ID: best.id, HasRoom: !best.isFull, Breaker: &best.writeBreakers[write.Lane]}
}

func (r *Router) describeOrigin(next *voter, write *Write, now time.Duration) candidate {
	if !r.session.IsConnected(next.id) {
		r.session.Connect(next.id)
		return candidate{}
	}
	if slices.Contains(write.Attempts, next.id) {
		return candidate{}
	}
	outstanding := r.origins.GetOutstanding(next.id, write.Lane)
	if outstanding.IsPaused && (next.id != write.PreparedBy || write.Lane == LaneLargeValue) {
		return candidate{}
	}
	described := candidate{
		voter: next, latency: r.measureLatency(next.node, outstanding, now), retryAt: next.writeBreakers[write.Lane].retryAt,
		isFull: outstanding.IsFull || wire.GetRequestCost(write.ValueBytes) > outstanding.MaxCost,
	}
	if index := slices.Index(write.Refusers, next.id); index >= 0 {
		// A later refusal weighs more, so that retries visit the voters in turn.
		described.penalty = 2 * (len(write.Refusers) - index)
	}
	return described
}

// measureLatency returns how long a new write to origin is expected to take: its recent latency, or its present silence.
func (r *Router) measureLatency(origin *node, outstanding Outstanding, now time.Duration) time.Duration {
	expected := origin.writeLatency.Get(now, r.writeLatency.typical)
	if outstanding.OldestSentAt == 0 {
		return expected
	}
	return max(expected, now-max(outstanding.OldestSentAt, outstanding.LastReplyAt))
}

// appendWriteOrder appends the voters of target in their order of preference for write. After the voters in the client's rack comes the one
// that has the slot in the middle of its arc, and so has exchanges with the fewest neighbors.
func (r *Router) appendWriteOrder(order []*voter, target *Range, write *Write) []*voter {
	first := -1
	if !write.IsTransactional && r.writeRate.favorsSource(len(r.session.GetRing().Nodes), r.session.GetTickSchedule().IsUsed()) {
		first = slices.IndexFunc(target.voters, func(next *voter) bool { return next.id == target.source })
	}
	if first < 0 {
		first = ring.FindCentralArc(target.arcs, write.Slot)
	}
	// The direction alternates, so that both other voters share a failed node's load.
	step := 1
	if write.Slot%2 == 1 && len(target.voters) == ring.ReplicaCount {
		step = ring.ReplicaCount - 1
	}
	for offset := range target.voters {
		order = append(order, target.voters[(first+offset*step)%len(target.voters)])
	}
	slices.SortStableFunc(order, compareLocality)
	return order
}

// RecordSend follows a write of valueBytes. If breaker has opened, that write is its one probe until the next backoff has passed.
func (r *Router) RecordSend(breaker *Breaker, valueBytes int, now time.Duration) {
	if r.writeRate.addRequest(now); breaker.retryAt != 0 {
		r.RecordRefusal(breaker, valueBytes)
	}
}

// RecordRefusal follows a write of valueBytes that its origin has refused for a reason that holds for other keys too.
func (r *Router) RecordRefusal(breaker *Breaker, valueBytes int) {
	previous := breaker.retryAt
	if breaker.recordFailure(r.loop, minWriteRetryDelay, r.config.MaxRetryDelay); breaker.retryAt != previous {
		breaker.retryAt += time.Duration(valueBytes) * probeTimePerByte
	}
}

// RecordAcceptance follows any other definite answer to a write.
func (b *Breaker) RecordAcceptance() { *b = Breaker{} }

// RecordOriginLatency follows each successful write to node id without a large value.
func (r *Router) RecordOriginLatency(id ring.NodeID, sentAt, now time.Duration) {
	r.getNode(id).writeLatency.Add(now, now-sentAt, r.writeLatency.typical)
}

// RecordWriteLatency follows such a write unless another reply has overtaken it. A late reply, as from a node that was paused, says nothing of the cluster.
func (r *Router) RecordWriteLatency(sentAt, now time.Duration) { r.writeLatency.addSample(sentAt, now) }

// GetWriteTail returns the 90th percentile of the latency of writes.
func (r *Router) GetWriteTail() time.Duration { return r.writeLatency.tail }

// GetUsualWriteLimit returns the highest latency of a write that is no outlier.
func (r *Router) GetUsualWriteLimit() time.Duration { return r.writeLatency.getUsualLimit() }
