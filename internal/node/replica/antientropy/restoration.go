package antientropy

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A restoring pull returns the writes that a restarted node may have lost. Its source need not trust its own disk, so it is no barrier.
// For example, A and B save a write that C has not received, and A restarts on an older copy of its disk.
// A and C would now be a quorum without that write, so A first gets it back by a restoring pull of B.

// isRestoring reports whether the requests of s belong to a restoring pull.
func (s *stream) isRestoring() bool {
	return s.state.Trust == role.TrustWitnessed || s.isRelaying || s.isFromFormerVoter()
}

// needsRestoringPull reports whether s is part of a merge, and its source refuses other pulls while it is full. Such a source may never
// finish its own restoring pull. It saves no write without this node, so one restoring pull gives this node all that it has.
func (s *stream) needsRestoringPull() bool {
	if !s.state.isMerging() || s.state.isCaughtUp || !s.isRefused {
		return false
	}
	space := s.peer.GetSpace()
	return space.IsDiskFull || space.IsIndexFull
}

// isFromFormerVoter reports whether s follows a node outside the voters, for restoring pulls only.
func (s *stream) isFromFormerVoter() bool {
	return s.state.IsVoter && !s.state.IsIncoming && !s.state.HasVoter(s.peer.ID)
}

// fenceEarlierProcesses reports whether s may send requests. Before a restoring pull, it gives the source a position of this
// process as its witness. A process that still runs on the original of a copied disk then fails that check, and saves no later write with the source.
func (e *Engine) fenceEarlierProcesses(s *stream) bool {
	link := s.peer.Link
	if s.state.Trust != role.TrustWitnessed {
		return true
	}
	if !link.HasCheckedWitness {
		// Without a request, nothing else would notice that the source has fallen silent.
		s.peer.ExpectAnswer()
	} else if !link.HasSentPosition {
		link.HasSentPosition = true
		e.config.WritePath.SendPosition(s.peer)
	}
	return link.HasSentPosition
}

// endRestoringPull takes the source's cursors in the other logs, as of a restoring pull that has reached the end.
func (e *Engine) endRestoringPull(s *stream, sourceCursors []wire.Cursor) {
	if s.isRelaying = false; s.state.Trust != role.TrustWitnessed {
		if s.state.isMerging() && s.state.CanVote() {
			s.isMerged = true
			e.reportIfCaughtUp(s)
		}
		return
	}
	e.store.Sync(func() {
		s.isRestored, s.relayedCursors = true, sourceCursors
		e.config.OnRestored()
	})
}

// IsRestored reports whether this node durably has every write that it saved with holder before its start. That takes
// a restoring pull of holder, or of a voter whose cursor in the log of holder had reached holder.RelayedEnd.
func (e *Engine) IsRestored(current *role.Range, holder *peer.Peer) bool {
	hasReachedEnd := func(cursor wire.Cursor) bool {
		end := holder.RelayedEnd
		return cursor.Node == holder.ID && end != record.Position{} && cursor.Position.LogEpoch == end.LogEpoch && cursor.Position.Entry >= end.Entry
	}
	return slices.ContainsFunc(role.FindEpoch(e.ranges, current.Epoch).streams, func(s *stream) bool {
		return s.peer == holder && s.isRestored || slices.ContainsFunc(s.relayedCursors, hasReachedEnd)
	})
}

// EndRestoration stops following the outgoing voter of current, unless this node is the incoming one.
func (e *Engine) EndRestoration(current *role.Range) {
	state := role.FindEpoch(e.ranges, current.Epoch)
	state.streams = slices.DeleteFunc(slices.Clone(state.streams), (*stream).isFromFormerVoter)
}

// StartRelay pulls holder for requester, in the ranges in which both of them vote with this node,
// even if holder is outgoing or does not trust its disk.
func (e *Engine) StartRelay(requester, holder *peer.Peer) {
	for _, state := range e.ranges {
		if !state.IsVoter || !state.HasVoter(requester.ID) {
			continue
		}
		if s := state.findStream(holder); s != nil {
			s.isRelaying = s.isRelaying || s.isRefused
		} else if holder.ID == state.FindOutgoing() {
			state.streams = append(state.streams, e.createStream(state, holder.ID, record.Position{}))
			e.config.OnSourceChange()
		}
	}
}
