package antientropy

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A cursor is only a lower bound of what a learner holds, since a comparison or a transfer fetches later states. So a learner that has
// stopped storing changes of a range asks for the end of its source's log. That is an upper bound until its own log has another entry of the range.
// A recovery can omit such a copy beside one that has passed the bound, and so lose no write and revive no deleted key.

// ListCopyBounds returns the value of [wire.NodeUsage.CopyBounds].
func (e *Engine) ListCopyBounds() (bounds []wire.PulledLog) {
	for _, bound := range e.copyBounds {
		if e.isStalled(bound.GetSpan()) && !e.mayHaveChanged(bound.GetSpan(), e.boundsCheckedAt) {
			bounds = append(bounds, bound)
		}
	}
	return bounds
}

// mayHaveChanged reports whether this node's log may have an entry of span after position. Damage makes every earlier position unknown.
func (e *Engine) mayHaveChanged(span ring.Span, position record.Position) (hasChanged bool) {
	if e.store.CheckPosition(position) != nil {
		return true
	}
	e.store.ScanEntries(position.Entry, e.store.GetHead().Entry, span, func(uint64, string) bool {
		hasChanged = true
		return false
	})
	return hasChanged
}

func (e *Engine) dropOutdatedBounds() {
	e.copyBounds = slices.DeleteFunc(e.copyBounds, func(bound wire.PulledLog) bool { return e.mayHaveChanged(bound.GetSpan(), e.boundsCheckedAt) })
	e.boundsCheckedAt = e.store.GetHead()
}

// requestCopyBounds probes the source of each learner's range that has no bound, and has not changed since the last call.
func (e *Engine) requestCopyBounds() {
	for _, state := range e.ranges {
		if state.IsVoter || len(state.streams) == 0 || e.hasCopyBound(state.Span) {
			continue
		}
		s, previous, start := state.streams[0], state.lastBoundCheck, e.store.GetHead()
		if state.lastBoundCheck = start; previous == (record.Position{}) || !s.peer.IsReachable() || e.mayHaveChanged(state.Span, previous) {
			continue
		}
		// One voter of three may lack saved writes that the learner has from another source. A full pull has dropped or matched those.
		if s.fullPull.Time == 0 && (len(state.Voters) > ring.QuorumSize || len(state.Previous) > 0) {
			continue
		}
		sendRequest(s, &wire.Pull{}, func(reply *wire.PullReply) {
			if reply.IsRefused || e.hasCopyBound(state.Span) || e.mayHaveChanged(state.Span, start) {
				return
			}
			e.dropOutdatedBounds()
			e.copyBounds = append(slices.DeleteFunc(e.copyBounds, func(bound wire.PulledLog) bool { return state.Overlaps(bound.GetSpan()) }), wire.PulledLog{
				First: state.First, Last: state.Last, Node: s.peer.ID, DiskID: s.peer.Link.Hello.DiskID, Entry: reply.Cursor.Entry, LogEpochs: []uint64{reply.Cursor.LogEpoch},
			})
		})
	}
}

func (e *Engine) hasCopyBound(span ring.Span) bool {
	slotCount := 0
	for _, bound := range e.copyBounds {
		slotCount += span.CountSharedSlots(bound.GetSpan())
	}
	return slotCount == span.CountSharedSlots(span)
}
