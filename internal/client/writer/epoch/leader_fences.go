package epoch

import (
	"errors"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// In a ring of more than Config.MaxOwnFences nodes, the controller's leader sends the fence of an open together with those of other
// clients. The open then fences MaxOwnFences nodes itself, which thereby count the writer as live (announce.go). Any earlier, each
// such fence would spread through the whole ring, in messages of its own between neighbors.
// If the leader reports anything but success, or most of those nodes do not answer, the open fences every node itself.

// requestLeaderFences starts the leader's part, if the open can use it. Only an open that needs a confirmation depends on a leader anyway.
func (o *opening) requestLeaderFences() {
	r := o.registry
	current := r.session.GetRing()
	if !o.needsConfirmation || len(current.Nodes) <= r.maxOwnFences || current.FormatVersion < wire.FormatVersion6 {
		return
	}
	command := o.epoch.newRenewalCommand()
	command.NeedsFences, o.isAwaitingLeader = true, true
	o.cancelQuery = o.epoch.RunCommand(command, func(reply *wire.CommandReply, err error) {
		if errors.Is(err, outcome.ErrFenced) {
			o.epoch.MarkFenced()
		}
		o.cancelQuery, o.isAwaitingLeader, o.fenceDeadline = nil, false, r.loop.Now()+r.fenceTimeout
		if o.isFencedByLeader = err == nil && reply.HasFencedQuorums; o.isFencedByLeader {
			o.ownNodes = r.chooseOwnNodes()
			o.epoch.markEmptyOutboxes(reply.UncheckedOutboxSpans)
		}
		// The timer keeps checkFences out of Epoch.Close, which cancels this command.
		if o.done != nil && !o.epoch.isOpened {
			o.setTimer(0, o.sendFences)
		}
	})
}

// chooseOwnNodes returns up to maxOwnFences random nodes that are probably running, or nil if there is none.
func (r *Registry) chooseOwnNodes() (chosen []ring.NodeID) {
	nodes := r.session.GetRing().Nodes
	for _, index := range r.loop.Random().Perm(len(nodes)) {
		if node := &nodes[index]; len(chosen) < r.maxOwnFences && node.State.IsRunning() && !r.session.IsSuspected(node.ID) {
			chosen = append(chosen, node.ID)
		}
	}
	return chosen
}

// isAnnounced reports whether at least half of maxOwnFences nodes have answered the open's own fence.
func (o *opening) isAnnounced() bool {
	answerCount := 0
	for _, state := range o.fenceStates {
		if state == fenceDone {
			answerCount++
		}
	}
	return 2*answerCount >= o.registry.maxOwnFences
}

// markEmptyOutboxes records that a quorum has found no key of the name's outbox in each slot outside uncheckedSpans.
func (e *Epoch) markEmptyOutboxes(uncheckedSpans []ring.Span) {
	ranges := e.registry.session.GetRing().Ranges
	for index := range ranges {
		if !slices.ContainsFunc(uncheckedSpans, ranges[index].Overlaps) {
			e.emptyOutboxCounts[ranges[index].Epoch] = ring.QuorumSize
		}
	}
}
