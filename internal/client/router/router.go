// Package router chooses the voter for each of a client's writes, plain reads and streams.
//
// One rule ranks the voters of a range (choice.go). It uses each voter's circuit breaker (breaker.go) and measured latency
// (latency.go). A write (writes.go) or a plain read (reads.go) asks once for each attempt. A stream keeps its source (streams.go)
// until the monitor (monitor.go) or the rebalancer (rebalance.go) moves it. See journal/decisions/router.md.
//
// No choice affects which answer is right: the barrier rule of package view and the writer's versions hold for any voter.
//
// It is a deterministic state machine: call every method on the loop.
package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// Config tunes a Router. A zero duration selects its default.
type Config struct {
	// MinWriteHedgeDelay (2 ms) and MaxWriteHedgeDelay (5 s) bound the wait for an origin, which follows the measured latency.
	MinWriteHedgeDelay, MaxWriteHedgeDelay time.Duration
	// MinReadHedgeDelay (5 ms) is the least time before a read is also sent to another voter.
	MinReadHedgeDelay time.Duration
	// MaxRetryDelay (200 ms) bounds the backoff after refused writes.
	MaxRetryDelay time.Duration
	// SilenceMargin (15 ms) is how late a source's heartbeat may be, besides the delay of the next voter, before views leave it.
	SilenceMargin time.Duration
	// StaleAfter (400 ms) is the lag of an arriving update past which the other voters are probed.
	StaleAfter time.Duration
	// AvoidDuration (1 s) is how long a voter that failed a read or a stream ranks below the others.
	AvoidDuration time.Duration
	// RebalanceInterval (200 ms) is the mean time between two moves away from a source that is not overdue.
	RebalanceInterval time.Duration
}

// Stats is a snapshot of a Router's counters.
type Stats struct {
	// SourceChanges counts the times that a range with views changed source.
	SourceChanges uint64
	// Timeouts counts the source changes for an overdue source, and Probes the barriers that a suspected one was asked for.
	Timeouts, Probes uint64
	// RangeChecks counts the monitor's checks of a range's source.
	RangeChecks uint64
}

// Router holds all that one client knows of the speed and the health of the voters.
type Router struct {
	config  Config
	loop    eventloop.Loop
	session *session.Session
	stats   Stats
	// seed spreads clients over the nodes.
	seed uint64

	// ranges is sorted, and covers every slot. Before the first ring it has one Range with no voter.
	ranges []*Range
	// nodes is in the order of creation.
	nodes     []*node
	nodesByID map[ring.NodeID]*node

	origins Origins
	// A read with a barrier takes a round trip between nodes longer, so it has an estimate of its own.
	writeLatency, readLatency, barrierLatency clusterLatency
	writeRate                                 requestRate
	// earlyHedgeCredit is the budget of TakeEarlyHedge, in reads.
	earlyHedgeCredit int
	// slowTransferEnd is when the silence that the slowest recent transfer of a large value allows has decayed to zero.
	slowTransferEnd time.Duration

	streams Streams
	// monitorTask checks all ranges, and deadlineTask only those whose source has become overdue.
	monitorTask, deadlineTask *eventloop.Task
	rebalanceTime             time.Duration
	// typicalDelay is a long moving average over all sources, as of sampleTime.
	typicalDelay, sampleTime time.Duration
	hasReceivedBatch         bool
	loadMeter                loadMeter
}

// node is the state of one node in all of its ranges.
type node struct {
	id ring.NodeID
	// ranges holds the ranges in which it votes.
	ranges []*Range
	// writeLatency covers its successful writes without a large value.
	writeLatency latency.Estimate
	// probeBudgetTime is when its budget of probes is whole again.
	probeBudgetTime time.Duration
	// roundTrip is the last that isMoveDue has measured. It takes no probe from before remeasureTime, and allows no move before recoveryTime.
	roundTrip, remeasureTime, recoveryTime time.Duration
	source
}

// New returns a Router that listens to connections. Create it before its users, so that it gets each event first.
func New(loop eventloop.Loop, connections *session.Session, config Config) *Router {
	config.MinWriteHedgeDelay = cmp.Or(config.MinWriteHedgeDelay, 2*time.Millisecond)
	config.MaxWriteHedgeDelay = cmp.Or(config.MaxWriteHedgeDelay, 5*time.Second)
	config.MinReadHedgeDelay = cmp.Or(config.MinReadHedgeDelay, 5*time.Millisecond)
	config.MaxRetryDelay = cmp.Or(config.MaxRetryDelay, 200*time.Millisecond)
	config.SilenceMargin = cmp.Or(config.SilenceMargin, 15*time.Millisecond)
	config.StaleAfter = cmp.Or(config.StaleAfter, 400*time.Millisecond)
	config.AvoidDuration = cmp.Or(config.AvoidDuration, time.Second)
	config.RebalanceInterval = cmp.Or(config.RebalanceInterval, 200*time.Millisecond)
	r := &Router{
		config: config, loop: loop, session: connections, seed: loop.Random().Uint64(),
		ranges:         []*Range{{span: ring.Span{Last: ring.SlotCount - 1}}},
		nodesByID:      map[ring.NodeID]*node{},
		writeLatency:   newClusterLatency(config.MinWriteHedgeDelay, config.MaxWriteHedgeDelay),
		readLatency:    newClusterLatency(config.MinReadHedgeDelay, maxReadHedgeDelay),
		barrierLatency: newClusterLatency(config.MinReadHedgeDelay, maxReadHedgeDelay),
	}
	r.monitorTask, r.deadlineTask = eventloop.NewTask(loop, r.monitorSources), eventloop.NewTask(loop, r.checkDeadlines)
	connections.AddListener(r)
	connections.SetOnRelayConnected(r.monitorTask.Defer)
	if current := connections.GetRing(); current != nil {
		r.HandleRing(nil, current)
	}
	return r
}

// GetConfig returns the Config, with its defaults.
func (r *Router) GetConfig() *Config { return &r.config }

// GetStats returns the current counters.
func (r *Router) GetStats() Stats { return r.stats }

// GetSeed returns a random number by which this client's choices differ from other clients'.
func (r *Router) GetSeed() uint64 { return r.seed }

func (r *Router) getNode(id ring.NodeID) *node {
	found := r.nodesByID[id]
	if found == nil {
		found = &node{id: id, source: source{delay: latency.Estimate{HalfLife: delayHalfLife}}}
		r.nodes, r.nodesByID[id] = append(r.nodes, found), found
	}
	return found
}

// HandleMessage implements session.Listener.
func (r *Router) HandleMessage(ring.NodeID, wire.Message) bool { return false }

// HandleDisconnect implements session.Listener.
func (r *Router) HandleDisconnect(id ring.NodeID) {
	if lost := r.nodesByID[id]; lost != nil {
		for _, affected := range lost.ranges {
			affected.findVoter(id).readBreaker.recordDisconnect(r.loop.Now())
		}
	}
}

// HandleSuspicion implements session.Listener.
func (r *Router) HandleSuspicion(id ring.NodeID) {
	suspect := r.getNode(id)
	r.probeSuspect(suspect)
	for _, affected := range suspect.ranges {
		r.getCheckTask(affected).Defer()
	}
}

// HandleRing implements session.Listener.
func (r *Router) HandleRing(previous, current *ring.Ring) {
	r.updateRanges(current, current.ListChangedRanges(previous))
	r.nodes = slices.DeleteFunc(r.nodes, func(known *node) bool {
		hasLeft := len(known.ranges) == 0 && known.streamCount == 0
		if hasLeft {
			delete(r.nodesByID, known.id)
		}
		return hasLeft
	})
	r.monitorTask.Defer()
}
