package router

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Range is the client's state for one range of the ring. It lasts until a split or merge changes its span.
type Range struct {
	span       ring.Span
	index      int
	isReplaced bool
	// voters is in the ring's order, and arcs holds the planned arc of each. readOrder has the same voters, in the client's order of preference.
	voters, readOrder []*voter
	arcs              []ring.Arc

	// source feeds the range's views, or is zero. It may have stopped voting, or be session.RelayID.
	source ring.NodeID
	// moveTime is when MoveRange chose it.
	moveTime time.Duration
	// relayBreaker follows the streams that a relay has refused.
	relayBreaker Breaker
	// confirmationTime is when an overdue source is checked for the last time, or zero.
	confirmationTime time.Duration
	// minTimeout is the lateness that recent false alarms and futile moves have shown to be usual in the range. It last changed at minTimeoutTime.
	minTimeout, minTimeoutTime time.Duration
	// loadProbeTime, unless zero, is when leaveQueuedSource probes next.
	loadProbeTime time.Duration
	// checkTask is nil until the range first needs a check of its own. checkTime is the earliest deadline that the last check has met.
	checkTask *eventloop.Task
	checkTime time.Duration
}

// voter is the state of one node in one Range.
type voter struct {
	*node
	// isLocal says that it is in the client's rack.
	isDown, isLocal bool
	writeBreakers   [LaneCount]Breaker
	// readBreaker covers plain reads and streams.
	readBreaker Breaker
	// staleTime is when it last reported a high lag, or zero.
	staleTime time.Duration
	// isProbed is set while a read tests whether it could be the source.
	isProbed bool
	// barrierTime, unless zero, is since when a barrier has been due from it as a source that is suspected or stale.
	barrierTime time.Duration
	// backlogTime is when it last sent an old watermark although its barriers were recent. hasBacklog says that barrierTime is for that.
	backlogTime time.Duration
	hasBacklog  bool
	// wasLeftOverdue says that the range has left it for its silence.
	wasLeftOverdue bool
}

// GetSpan returns the slots of the range.
func (t *Range) GetSpan() ring.Span { return t.span }

// GetIndex returns the index of the range in Router.ListRanges.
func (t *Range) GetIndex() int { return t.index }

// IsReplaced reports whether a split or merge has ended the range.
func (t *Range) IsReplaced() bool { return t.isReplaced }

// GetSource returns the node that feeds the range's views, or zero.
func (t *Range) GetSource() ring.NodeID { return t.source }

// HasVoter reports whether node id votes in the range.
func (t *Range) HasVoter(id ring.NodeID) bool { return t.findVoter(id) != nil }

func (t *Range) findVoter(id ring.NodeID) *voter {
	for _, candidate := range t.voters {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

// ListRanges returns the ranges of the current ring in the order of their slots. The caller must not modify the slice.
func (r *Router) ListRanges() []*Range { return r.ranges }

// FindRange returns the range of slot.
func (r *Router) FindRange(slot ring.Slot) *Range {
	return r.ranges[sort.Search(len(r.ranges), func(index int) bool { return r.ranges[index].span.Last >= slot })]
}

func (r *Router) updateRanges(current *ring.Ring, isChanged []bool) {
	for _, known := range r.nodes {
		known.ranges = nil
	}
	for _, previous := range r.ranges {
		previous.isReplaced = true
	}
	preferred, arcs := planSources(current, r.seed), current.GetTargetArcs()
	ranges := make([]*Range, len(current.Ranges))
	for index := range current.Ranges {
		placement := &current.Ranges[index]
		updated := r.FindRange(placement.First)
		if updated.span != placement.Span {
			updated = &Range{span: placement.Span, source: updated.source}
		}
		ranges[index], updated.index, updated.isReplaced = updated, index, false
		r.updateVoters(updated, current, placement.Voters, arcs)
		r.orderVoters(updated, preferred[index])
		if isChanged[index] {
			// Most refusals of writes end with a change of their range.
			for _, member := range updated.voters {
				member.writeBreakers = [LaneCount]Breaker{}
			}
		}
	}
	r.ranges = ranges
}

func (r *Router) updateVoters(target *Range, current *ring.Ring, ids []ring.NodeID, arcs map[ring.NodeID]ring.Arc) {
	voters := make([]*voter, len(ids))
	target.arcs = make([]ring.Arc, len(ids))
	for index, id := range ids {
		updated, member := cmp.Or(target.findVoter(id), &voter{node: r.getNode(id)}), current.FindNode(id)
		updated.isDown = member == nil || !member.State.IsRunning()
		updated.isLocal = r.session.IsLocal(member)
		voters[index], target.arcs[index], updated.ranges = updated, arcs[id], append(updated.ranges, target)
	}
	target.voters = voters
}

// orderVoters puts the voters of the client's rack first, then preferred, and the others in an order
// that differs among clients, so that a failed source's load spreads.
func (r *Router) orderVoters(target *Range, preferred ring.NodeID) {
	computeRank := func(candidate *voter) uint64 {
		if candidate.id == preferred {
			return 0
		}
		return hashNode(candidate.id, r.seed)
	}
	target.readOrder = slices.SortedFunc(slices.Values(target.voters), func(left, right *voter) int {
		return cmp.Or(compareLocality(left, right), cmp.Compare(computeRank(left), computeRank(right)))
	})
}

// compareLocality sorts the voters of the client's rack first.
func compareLocality(left, right *voter) int {
	switch {
	case left.isLocal == right.isLocal:
		return 0
	case left.isLocal:
		return -1
	default:
		return 1
	}
}

// planSources covers the ring with few nodes, so that one message carries the changes of
// several ranges. Where a source's arc ends, it takes a node whose arc starts there, so each
// voter of a range gets a third of the clients. It plans for Target, which a brief failure does not change.
// journal/decisions/delivery.md compares this with taking each range from the writers' origin.
func planSources(current *ring.Ring, seed uint64) []ring.NodeID {
	sources := make([]ring.NodeID, len(current.Ranges))
	firstIndex := current.FindRangeIndex(ring.Slot(seed))
	var source ring.NodeID
	var previous []ring.NodeID
	for offset := range sources {
		index := (firstIndex + offset) % len(sources)
		candidates := current.Ranges[index].Target
		if len(candidates) == 0 {
			candidates = current.Ranges[index].Voters
		}
		if !slices.Contains(candidates, source) {
			source = 0
			for _, id := range candidates {
				if !slices.Contains(previous, id) && (source == 0 || hashNode(id, seed) < hashNode(source, seed)) {
					source = id
				}
			}
		}
		sources[index], previous = source, candidates
	}
	return sources
}

// hashNode returns a positive rank of id that differs among clients.
func hashNode(id ring.NodeID, seed uint64) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), uint32(id)), seed) | 1
}
