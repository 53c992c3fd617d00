package replica

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

var allSlots = ring.Span{First: 0, Last: ring.SlotCount - 1}

// rangeState is this node's part in one range, for one epoch and role.
type rangeState struct {
	*ring.Range
	isVoter bool
	// isClosed marks a state that a later ring has replaced.
	isClosed bool
	// isEpochDurable says that the ring with this epoch is durable, so that the node can
	// never again accept a proposal in an earlier one.
	isEpochDurable bool
	// streams has one element for each other voter or, on a learner, for its source.
	streams []*stream
	// isCaughtUp says that every stream was drained in this epoch, durably.
	isCaughtUp  bool
	copiedBytes int64
	// translatedCursors holds a learner's source's cursors, as of its last drain.
	translatedCursors []wire.Cursor

	// unsettled holds the pending records in order of arrival. It may also hold settled ones.
	unsettled deque.Deque[unsettledRecord]
	// trackedCount counts the records ever added to unsettled.
	trackedCount int
	// recoveryBackoffs has only keys that are in unsettled.
	recoveryBackoffs map[string]recoveryBackoff
	// openBarriers have drained a quorum and wait for unsettled records.
	openBarriers []openBarrier
	// barrierStart is the start of the last completed barrier, or zero.
	barrierStart timestamp
	waiters      []barrierWaiter

	purge          purgeSweep
	nextComparison time.Duration
}

// RangeStatus describes this node's part in one range.
type RangeStatus struct {
	Range      *ring.Range
	IsVoter    bool
	IsCaughtUp bool
	// IsServing says that a voter has completed a barrier.
	IsServing bool
	// Lag is the time since the start of the last barrier, or of a learner's last drain.
	Lag         time.Duration
	CopiedBytes int64
}

// GetRangeStatuses returns the status of each range in which this node votes or learns.
func (r *Replica) GetRangeStatuses() []RangeStatus {
	statuses := make([]RangeStatus, len(r.ranges))
	for index, state := range r.ranges {
		start := state.barrierStart.time
		if !state.isVoter && len(state.streams) > 0 {
			start = state.streams[0].drained.time
		}
		statuses[index] = RangeStatus{
			Range: state.Range, IsVoter: state.isVoter, IsCaughtUp: state.isCaughtUp,
			IsServing: state.isVoter && start != 0, CopiedBytes: state.copiedBytes,
			Lag: r.loop.Now() - max(start, r.startTime),
		}
	}
	return statuses
}

// SetRing adopts current, which the caller has just put in the store, or a new diskID.
func (r *Replica) SetRing(current *ring.Ring, self ring.NodeID, diskID uint64) {
	previous, previousRanges := r.ring, r.ranges
	if previous != nil && diskID != r.diskID {
		// The node votes again only after a copy, which needs no witness.
		r.verification.isVerified = true
		for _, neighbor := range r.peers {
			r.disconnect(neighbor)
		}
	}
	r.ring, r.self, r.diskID, r.ranges = current, self, diskID, nil
	stored := progress{}
	if previous == nil {
		stored = r.loadProgress()
	} else if previous.Incarnation == current.Incarnation {
		stored = describeProgress(previousRanges, nil)
	}

	// Announcing every version would flood each of them through the whole cluster. A node
	// whose ranges are unchanged gets the ring with the reply to its next heartbeat.
	hasOwnChange := slices.ContainsFunc(previousRanges, func(state *rangeState) bool { return !state.Equal(current.FindRange(state.First)) })
	var created []*rangeState
	isAdmitted := r.isAdmitted(self, diskID)
	for index := range current.Ranges {
		descriptor := &current.Ranges[index]
		isVoter := descriptor.HasVoter(self)
		if !isAdmitted || !isVoter && !slices.Contains(descriptor.Learners, self) {
			continue
		}
		state := findEpoch(previousRanges, descriptor.Epoch)
		if state == nil || state.isVoter != isVoter {
			state = r.createRange(descriptor, isVoter, stored, previousRanges)
			if previous != nil && previous.Incarnation == current.Incarnation {
				state.inheritBarrier(previousRanges)
			}
			created = append(created, state)
		}
		state.Range = descriptor
		r.ranges = append(r.ranges, state)
	}
	for _, witness := range stored.Witnesses {
		if neighbor := r.findPeer(witness.Node); neighbor != nil {
			neighbor.witness = witness.Witness
		}
	}
	r.trackStoredPending(created)
	for _, state := range previousRanges {
		if !slices.Contains(r.ranges, state) {
			state.isClosed = true
			r.moveWaiters(state)
		}
	}
	r.linkPeers()
	r.restartProposals()
	// Cursors that this ring invalidates leave the disk before a learner drops any key.
	r.saveProgress()
	if isAdmitted {
		r.dropForeignSlots()
	}
	r.store.Sync(func() {
		for _, state := range created {
			state.isEpochDurable = true
		}
		if hasOwnChange || len(created) > 0 {
			r.announceRing()
		}
		r.restartPulls()
	})
	r.checkVerification()
	r.markActive()
}

// isAdmitted reports whether the ring gives roles to the disk diskID of node id.
func (r *Replica) isAdmitted(id ring.NodeID, diskID uint64) bool {
	node := r.ring.FindNode(id)
	return node != nil && node.DiskID == diskID
}

func (r *Replica) createRange(descriptor *ring.Range, isVoter bool, stored progress, previousRanges []*rangeState) *rangeState {
	state := &rangeState{Range: descriptor, isVoter: isVoter}
	state.nextComparison = r.loop.Now() + r.drawDuration(r.config.ComparisonInterval/2, r.config.ComparisonInterval)
	if !isVoter {
		if len(descriptor.Voters) > 0 {
			state.streams = []*stream{r.createStream(state, r.chooseSource(descriptor.Voters, previousRanges), record.Position{})}
		}
		return state
	}
	for _, id := range descriptor.Voters {
		if id != r.self {
			cursor, isTranslated := stored.findCursor(descriptor.Span, id)
			if isTranslated {
				r.stats.TranslatedCursors++
			}
			state.streams = append(state.streams, r.createStream(state, id, cursor))
		}
	}
	return state
}

// chooseSource returns a random one of the voters from which this node copies the fewest ranges.
func (r *Replica) chooseSource(voters []ring.NodeID, previousRanges []*rangeState) ring.NodeID {
	ranges := slices.Concat(r.ranges, previousRanges)
	countCopies := func(id ring.NodeID) (count int) {
		for index, state := range ranges {
			if !state.isVoter && !state.isCaughtUp && slices.Index(ranges, state) == index && state.findStream(r.findPeer(id)) != nil {
				count++
			}
		}
		return count
	}
	first := r.loop.Random().IntN(len(voters))
	return slices.MinFunc(slices.Concat(voters[first:], voters[:first]), func(a, b ring.NodeID) int { return countCopies(a) - countCopies(b) })
}

// inheritBarrier lets a node that served every slot of state go on serving them.
func (state *rangeState) inheritBarrier(previousRanges []*rangeState) {
	oldest, slotCount := timestamp{}, 0
	for _, previous := range previousRanges {
		if state.isVoter && previous.Overlaps(state.Span) && previous.barrierStart.time != 0 {
			if slotCount == 0 || previous.barrierStart.sequence < oldest.sequence {
				oldest = previous.barrierStart
			}
			slotCount += countSharedSlots(previous.Span, state.Span)
		}
	}
	if slotCount == countSharedSlots(state.Span, state.Span) {
		state.barrierStart = oldest
	}
}

func countSharedSlots(a, b ring.Span) int {
	return max(0, int(min(a.Last, b.Last))-int(max(a.First, b.First))+1)
}

// dropForeignSlots deletes the slots that the ring no longer expects on this node.
func (r *Replica) dropForeignSlots() {
	if r.ring.FindNode(r.self).State != ring.NodeUp {
		r.retainedSpans = []ring.Span{allSlots}
		return
	}
	var retained, foreign []ring.Span
	for index := range r.ring.Ranges {
		descriptor := &r.ring.Ranges[index]
		last := len(foreign) - 1
		switch {
		case descriptor.HasVoter(r.self) || slices.Contains(descriptor.Previous, r.self) ||
			slices.Contains(descriptor.Learners, r.self) || slices.Contains(descriptor.Target, r.self):
			retained = append(retained, descriptor.Span)
		case !slices.ContainsFunc(r.retainedSpans, descriptor.Overlaps):
		case len(descriptor.Voters) < ring.ReplicaCount:
			// A spare copy is useful until the range is whole again.
			retained = append(retained, descriptor.Span)
		case last >= 0 && foreign[last].Last+1 == descriptor.First:
			foreign[last].Last = descriptor.Last
		default:
			foreign = append(foreign, descriptor.Span)
		}
	}
	for _, span := range foreign {
		r.store.DropSpan(span)
	}
	r.retainedSpans = retained
}

func findEpoch(ranges []*rangeState, epoch uint64) *rangeState {
	for _, state := range ranges {
		if state.Epoch == epoch {
			return state
		}
	}
	return nil
}

// findRange returns this node's state for slot, or nil.
func (r *Replica) findRange(slot ring.Slot) *rangeState {
	for _, state := range r.ranges {
		if state.Contains(slot) {
			return state
		}
	}
	return nil
}

// canVote reports whether this node counts toward a quorum of state, which may be nil.
func (r *Replica) canVote(state *rangeState) bool {
	return r.isVerifiedVoter(state) && !r.verification.isCopy
}

func (r *Replica) isVerifiedVoter(state *rangeState) bool {
	return state != nil && state.isVoter && !state.isClosed && r.verification.isVerified
}

// findStream returns the stream from neighbor, or nil.
func (state *rangeState) findStream(neighbor *peer) *stream {
	for _, s := range state.streams {
		if s.peer == neighbor {
			return s
		}
	}
	return nil
}
