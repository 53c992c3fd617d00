package writers

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// fenceRoundHeartbeats is the timeout of a fenceRound, in heartbeat intervals.
const fenceRoundHeartbeats = 2

// openFencer sends the fences of opens for their clients, in rounds of one message to each node. It applies a client's own
// rule to the replies, and needs no commit: like a client, a deposed leader may use an earlier ring.
//
// For example, 500 opens within a step cost 240 messages at 240 nodes, instead of 120,000. If a node holds an outbox entry
// of one of those names, that open gets no wire.CommandReply.HasFencedQuorums, and its client fences every node itself.
type openFencer struct {
	registry *Registry
	queued   []record.Writer
	// waiters has the callback of each writer in queued and in rounds.
	waiters     map[record.Writer]replyFunc
	rounds      []*fenceRound
	isScheduled bool
}

type fenceRound struct {
	request   *wire.OpenFences
	startedAt time.Duration
	// awaited has the sessions that have not answered.
	awaited  map[eventloop.Connection]ring.NodeID
	isFenced map[ring.NodeID]bool
	// isFailed is indexed like the writers of request.
	isFailed []bool
	// emptyOutboxCounts has, for each range epoch, the voters that have named it in wire.OpenFencesReply.EmptyOutboxEpochs.
	emptyOutboxCounts map[uint64]int
}

// fenceOpen runs a wire.ActionRenewLease with NeedsFences, whose writer is the open epoch of its name.
func (f *openFencer) fenceOpen(writer record.Writer, done replyFunc) {
	switch {
	case f.registry.Table.formatVersion < wire.FormatVersion6:
		done(wire.CommandReply{IsDone: true})
	case f.waiters[writer] != nil:
		done(wire.CommandReply{Status: wire.StatusOverloaded, Message: "the fences of the open await the nodes"})
	case len(f.waiters) >= maxQueuedChanges:
		done(wire.NewFailure(wire.StatusOverloaded, "the controller leader awaits the fences of %d opens", len(f.waiters)))
	default:
		f.queued, f.waiters[writer] = append(f.queued, writer), done
		f.scheduleStep()
	}
}

func (f *openFencer) scheduleStep() {
	r := f.registry
	if f.isScheduled || len(f.waiters) == 0 {
		return
	}
	f.isScheduled = true
	r.Loop.After(r.Leader.GetStepInterval(), func() {
		if f.isScheduled = false; r.isStopped {
			return
		}
		for writers := range slices.Chunk(f.queued, maxFencesPerBatch) {
			f.startRound(writers)
		}
		f.queued = nil
		for _, round := range slices.Clone(f.rounds) {
			f.checkRound(round)
		}
		f.scheduleStep()
	})
}

func (f *openFencer) startRound(writers []record.Writer) {
	r := f.registry
	// A random ID also differs from those of an earlier term.
	round := &fenceRound{
		request: &wire.OpenFences{RoundID: r.Loop.Random().Uint64(), Writers: writers}, startedAt: r.Loop.Now(), awaited: map[eventloop.Connection]ring.NodeID{},
		isFenced: map[ring.NodeID]bool{}, isFailed: make([]bool, len(writers)), emptyOutboxCounts: map[uint64]int{},
	}
	f.rounds = append(f.rounds, round)
	for _, node := range r.Leader.GetRing().Nodes {
		if connection, _, isAdmitted := r.Leader.FindSession(node.ID); connection != nil && isAdmitted {
			round.awaited[connection] = node.ID
			connection.Send(round.request)
		}
	}
}

// HandleOpenFencesReply handles the reply in the session on connection.
func (r *Registry) HandleOpenFencesReply(connection eventloop.Connection, reply *wire.OpenFencesReply) {
	f := r.openFences
	index := slices.IndexFunc(f.rounds, func(round *fenceRound) bool { return round.request.RoundID == reply.RoundID })
	if index < 0 || f.rounds[index].awaited[connection] == 0 {
		return
	}
	round := f.rounds[index]
	round.isFenced[round.awaited[connection]] = true
	for _, failedIndex := range reply.FailedIndexes {
		if failedIndex < uint64(len(round.isFailed)) {
			round.isFailed[failedIndex] = true
		}
	}
	for _, rangeEpoch := range reply.EmptyOutboxEpochs {
		round.emptyOutboxCounts[rangeEpoch]++
	}
	if delete(round.awaited, connection); len(round.awaited) == 0 {
		f.checkRound(round)
	}
}

// checkRound answers the opens of round once all nodes have replied, the quorums have and wire.MaxSurplusFenceWait has passed, or it times out.
func (f *openFencer) checkRound(round *fenceRound) {
	r := f.registry
	current, age := r.Leader.GetRing(), r.Loop.Now()-round.startedAt
	hasQuorums := current.FindRangeWithoutQuorum(func(id ring.NodeID) bool { return round.isFenced[id] }) == nil
	if len(round.awaited) > 0 && age < fenceRoundHeartbeats*r.HeartbeatInterval && (!hasQuorums || age < wire.MaxSurplusFenceWait) {
		return
	}
	f.rounds = slices.DeleteFunc(f.rounds, func(other *fenceRound) bool { return other == round })
	success := wire.CommandReply{IsDone: true, HasFencedQuorums: true, UncheckedOutboxSpans: round.listUncheckedSpans(current)}
	for index, writer := range round.request.Writers {
		done := f.waiters[writer]
		if delete(f.waiters, writer); hasQuorums && !round.isFailed[index] {
			done(success)
		} else {
			done(wire.CommandReply{IsDone: true})
		}
	}
}

// listUncheckedSpans returns the ranges of current in which no quorum has found the outboxes empty.
func (round *fenceRound) listUncheckedSpans(current *ring.Ring) (spans []ring.Span) {
	for index := range current.Ranges {
		if placement := &current.Ranges[index]; round.emptyOutboxCounts[placement.Epoch] < ring.QuorumSize {
			spans = append(spans, placement.Span)
		}
	}
	return spans
}
