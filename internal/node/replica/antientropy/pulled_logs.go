package antientropy

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A cursor ends with its stream. Engine.pulledLogs keeps the last cursors for as long as the node keeps the data, also across
// a restart or a new disk ID. A recovery compares them with the ends of the logs, to find which copy contains another.

// ListStalledPulls returns the elements of pulledLogs whose range has had no full pull for RequestTimeout. The others change with every write.
func (e *Engine) ListStalledPulls() (stalled []wire.PulledLog) {
	for _, pulled := range e.pulledLogs {
		if e.isStalled(pulled.GetSpan()) {
			pulled.LogEpochs = e.listLogEpochs(pulled)
			stalled = append(stalled, pulled)
		}
	}
	return stalled
}

func (e *Engine) isStalled(span ring.Span) bool {
	return !slices.ContainsFunc(e.ranges, func(state *rangeState) bool {
		return state.Overlaps(span) && e.loop.Now()-max(state.getLastFullPull(), state.createdAt) < e.config.RequestTimeout
	})
}

// updatePulledLogs records the cursors of the streams that have fully pulled their source in this epoch.
// An inherited cursor may belong to an earlier disk of the source.
func (e *Engine) updatePulledLogs() {
	for _, state := range e.ranges {
		for _, s := range state.streams {
			if !s.isComplete() || s.fullPull.Time == 0 {
				continue
			}
			e.setPulledLog(state.Span, s.peer.ID, s.cursor)
			if !state.IsVoter {
				for _, cursor := range state.translatedCursors {
					e.setPulledLog(state.Span, cursor.Node, cursor.Position)
				}
			}
		}
	}
}

func (e *Engine) setPulledLog(span ring.Span, id ring.NodeID, cursor record.Position) {
	source := e.node.Ring.FindNode(id)
	if source == nil {
		return
	}
	e.recordLogEpoch(source, cursor.LogEpoch)
	latest := wire.PulledLog{First: span.First, Last: span.Last, Node: id, DiskID: source.DiskID, Entry: cursor.Entry}
	isReplaced := func(pulled wire.PulledLog) bool { return pulled.Node == id && span.Overlaps(pulled.GetSpan()) }
	// A stable order keeps an idle node from storing its progress again.
	index := max(0, slices.IndexFunc(e.pulledLogs, isReplaced))
	e.pulledLogs = slices.Insert(slices.DeleteFunc(e.pulledLogs, isReplaced), index, latest)
}

// trimPulledLogs returns pulledLogs split at the range boundaries of current. It omits the disks that current does not admit,
// and the ranges in which the source or self has no role, since a node may drop those.
func trimPulledLogs(pulledLogs []wire.PulledLog, current *ring.Ring, self ring.NodeID) (trimmed []wire.PulledLog) {
	for _, whole := range pulledLogs {
		for _, descriptor := range current.Ranges[current.FindRangeIndex(whole.First) : current.FindRangeIndex(whole.Last)+1] {
			involved := slices.Concat(descriptor.Voters, descriptor.Previous, descriptor.Learners, descriptor.Target)
			if current.IsAdmitted(whole.Node, whole.DiskID) && slices.Contains(involved, self) && slices.Contains(involved, whole.Node) {
				part := whole
				part.First, part.Last = max(whole.First, descriptor.First), min(whole.Last, descriptor.Last)
				trimmed = append(trimmed, part)
			}
		}
	}
	return trimmed
}

// markGaps sets HasGaps, with no IntactEntry, in those of pulledLogs that overlap span, and reports whether any has changed.
func markGaps(pulledLogs []wire.PulledLog, span ring.Span) (hasChanged bool) {
	for index := range pulledLogs {
		if pulled := &pulledLogs[index]; (!pulled.HasGaps || pulled.IntactEntry != 0) && span.Overlaps(pulled.GetSpan()) {
			pulled.HasGaps, pulled.IntactEntry, hasChanged = true, 0, true
		}
	}
	return hasChanged
}

// prepareDrop precedes a learner's drop of a key. During a comparison, that may be a key that no client has deleted.
func (e *Engine) prepareDrop(state *rangeState) {
	if !slices.ContainsFunc(state.streams, (*stream).isComplete) && markGaps(e.pulledLogs, state.Span) {
		e.SaveProgress()
	}
}

// recordDamage stores that changes may be missing: those after the cursors that precede a gap in the log, or else any. It must precede [storage.Store.ClearDamage].
func (e *Engine) recordDamage() {
	stored := e.loadProgress()
	markGaps(stored.PulledLogs, ring.Span{Last: ring.SlotCount - 1})
	for _, earlier := range decodeProgress(e.store.GetMetadataBeforeGap(progressMetadataName)).PulledLogs {
		for index := range stored.PulledLogs {
			pulled := &stored.PulledLogs[index]
			if pulled.DiskID == earlier.DiskID && earlier.First <= pulled.First && pulled.Last <= earlier.Last {
				pulled.IntactEntry = min(earlier.GetIntactEntry(), pulled.Entry)
			}
		}
	}
	e.storeProgress(stored)
}
