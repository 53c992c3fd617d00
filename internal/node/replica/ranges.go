package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/barrier"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

var allSlots = ring.Span{First: 0, Last: ring.SlotCount - 1}

// RangeStatus describes this node's part in one range.
type RangeStatus struct {
	Range      *ring.Range
	IsVoter    bool
	IsCaughtUp bool
	// IsServing says that a voter has completed a barrier, and adopted its neighbors' deadlines.
	IsServing bool
	// Lag is the time since the start of the last barrier, or of a learner's last full pull.
	Lag         time.Duration
	CopiedBytes int64
}

// GetRangeStatuses returns the status of each range in which this node votes or learns.
func (r *Replica) GetRangeStatuses() []RangeStatus {
	statuses := make([]RangeStatus, 0, len(r.node.Ranges))
	for _, state := range r.node.Ranges {
		if state.IsOutgoing {
			continue
		}
		progress, start := r.engine.GetProgress(state), state.Barriers.GetStart().Time
		if !state.IsVoter {
			start = progress.LastFullPull
		}
		statuses = append(statuses, RangeStatus{
			Range: state.Range, IsVoter: state.IsVoter, IsCaughtUp: progress.IsCaughtUp,
			IsServing: state.IsVoter && start != 0 && state.HasAdoptedDeadlines(), CopiedBytes: progress.CopiedBytes,
			Lag: r.node.Loop.Now() - max(cmp.Or(start, state.LagStart), r.startTime),
		})
	}
	return statuses
}

// HasCurrentDeadlines reports whether the remaining TTLs of slot exclude the time for which this node was down or behind.
// A false result sets [role.DeadlineStatus.IsAwaited].
func (r *Replica) HasCurrentDeadlines(slot ring.Slot) bool {
	return r.checkDeadlines(slot, (*role.Range).HasCurrentDeadlines)
}

// HasCurrentDeadline is [Replica.HasCurrentDeadlines] for one key, whose saved record has a TTL.
func (r *Replica) HasCurrentDeadline(key string) bool {
	return r.checkDeadlines(ring.HashKey(key), func(state *role.Range) bool {
		return state.HasCurrentDeadline(r.node.Store.GetTimerStart(key))
	})
}

func (r *Replica) checkDeadlines(slot ring.Slot, isCurrent func(*role.Range) bool) bool {
	state := role.FindSlot(r.node.Ranges, slot)
	if state == nil {
		return false
	}
	if isCurrent(state) {
		return true
	}
	// The pass after a start stays paced: in a rolling restart, the other voters give the TTLs.
	state.Deadlines.IsAwaited = state.Deadlines.IsAdopted
	return false
}

// SetRing adopts current, which the caller has just put in the store, or a new diskID.
func (r *Replica) SetRing(current *ring.Ring, self ring.NodeID, diskID uint64) {
	node := &r.node
	previous, previousRanges := node.Ring, node.Ranges
	if previous != nil && diskID != r.diskID {
		node.Peers.DisconnectAll()
	}
	node.Ring, node.ID, node.Ranges, r.diskID = current, self, nil, diskID
	node.Peers.SetRing(current, self)
	if previous == nil {
		r.loadLastOwnEpoch()
	}

	// Announcing every version would flood each of them through the whole cluster. A node
	// whose ranges are unchanged gets the ring with the reply to its next heartbeat.
	hasOwnChange := slices.ContainsFunc(previousRanges, func(state *role.Range) bool { return !state.Equal(current.FindRange(state.First)) })
	var created []*role.Range
	isAdmitted := current.IsAdmitted(self, diskID)
	for index := range current.Ranges {
		descriptor := &current.Ranges[index]
		isVoter, isOutgoing := descriptor.HasVoter(self), descriptor.FindOutgoing() == self
		if !isAdmitted || !isVoter && !isOutgoing && !slices.Contains(descriptor.Learners, self) {
			continue
		}
		state := role.FindEpoch(previousRanges, descriptor.Epoch)
		if state == nil || state.IsVoter != isVoter || state.IsOutgoing != isOutgoing {
			state = node.NewRange(descriptor)
			state.InheritDeadlineStatus(previousRanges)
			if isVoter || state.IsOutgoing {
				r.inheritTrust(state, previousRanges)
			}
			if isVoter {
				state.LagStart = findLagStart(state, previousRanges, node.Loop.Now())
			}
			if isVoter && previous != nil && previous.Incarnation == current.Incarnation {
				inheritBarrier(state, previousRanges)
			}
			created = append(created, state)
		}
		state.Range = descriptor
		node.Ranges = append(node.Ranges, state)
	}
	r.engine.HandleRanges()
	r.trackStoredPending(created)
	for _, state := range previousRanges {
		if !slices.Contains(node.Ranges, state) {
			state.IsClosed = true
			for _, waiter := range state.Barriers.TakeWaiters() {
				r.addWaiter(waiter)
			}
		}
	}
	r.updateRelations()
	r.voter.HandleRanges()
	// Cursors that this ring invalidates leave the disk before a learner drops any key.
	r.engine.SaveProgress()
	if isAdmitted {
		r.dropForeignSlots()
	}
	node.Store.Sync(func() {
		for _, state := range created {
			state.IsEpochDurable = true
		}
		if hasOwnChange || len(created) > 0 {
			r.announceRing()
		}
		r.engine.RestartPulls()
	})
	r.checkVerification()
	r.markActive()
}

// initialVoterLag is the lag of a voter that has just gained a range. It serves no read before its first barrier, so it must not count as current.
const initialVoterLag = time.Second

// findLagStart returns the LagStart of state, which a voter gains at now. A new epoch of slots in which it has voted keeps their lag.
func findLagStart(state *role.Range, previousRanges []*role.Range, now time.Duration) time.Duration {
	start := now - initialVoterLag
	for _, previous := range previousRanges {
		if previous.IsVoter && previous.Overlaps(state.Span) {
			start = min(start, cmp.Or(previous.Barriers.GetStart().Time, previous.LagStart))
		}
	}
	return start
}

// inheritBarrier lets a voter that served every slot of state go on serving them.
func inheritBarrier(state *role.Range, previousRanges []*role.Range) {
	oldest, slotCount := barrier.Timestamp{}, 0
	for _, previous := range previousRanges {
		if start := previous.Barriers.GetStart(); previous.Overlaps(state.Span) && start.Time != 0 {
			if slotCount == 0 || start.Sequence < oldest.Sequence {
				oldest = start
			}
			slotCount += previous.CountSharedSlots(state.Span)
		}
	}
	if slotCount == state.CountSharedSlots(state.Span) {
		state.Barriers.InheritStart(oldest)
	}
}

// trackStoredPending gives newly created voter ranges the pending records in the store.
func (r *Replica) trackStoredPending(created []*role.Range) {
	if len(created) == 0 {
		return
	}
	r.node.Store.ScanUnsettled(func(key string) {
		if state := role.FindSlot(created, ring.HashKey(key)); state != nil && state.IsVoter {
			held, _ := r.node.Store.Get(key)
			state.Barriers.TrackPending(key, held.GetNewest().Version)
		}
	})
}

// dropForeignSlots deletes the slots that the ring no longer expects on this node.
func (r *Replica) dropForeignSlots() {
	if r.node.Ring.FindNode(r.node.ID).State != ring.NodeUp {
		r.retainedSpans = []ring.Span{allSlots}
		return
	}
	var retained, foreign []ring.Span
	for index := range r.node.Ring.Ranges {
		descriptor := &r.node.Ring.Ranges[index]
		last := len(foreign) - 1
		switch {
		case descriptor.HasVoter(r.node.ID) || slices.Contains(descriptor.Previous, r.node.ID) ||
			slices.Contains(descriptor.Learners, r.node.ID) || slices.Contains(descriptor.Target, r.node.ID):
			retained = append(retained, descriptor.Span)
		case !slices.ContainsFunc(r.retainedSpans, descriptor.Overlaps):
		case len(descriptor.Voters) < ring.ReplicaCount && !r.isSurplusInRack(descriptor):
			// A spare copy is useful until the range is whole again.
			retained = append(retained, descriptor.Span)
		case last >= 0 && foreign[last].Last+1 == descriptor.First:
			foreign[last].Last = descriptor.Last
		default:
			foreign = append(foreign, descriptor.Span)
		}
	}
	for _, span := range foreign {
		r.node.Store.DropSpan(span)
	}
	r.retainedSpans = retained
}

// isSurplusInRack reports whether descriptor has two running voters, one of them in this node's rack, and no change under way.
// Such a range may wait indefinitely for a third rack, and this node cannot be its third voter meanwhile.
func (r *Replica) isSurplusInRack(descriptor *ring.Range) bool {
	current := r.node.Ring
	rack := current.FindNode(r.node.ID).Rack
	return rack != "" && len(descriptor.Voters) == ring.QuorumSize && !descriptor.IsChanging() &&
		slices.ContainsFunc(descriptor.Voters, func(id ring.NodeID) bool { return current.FindNode(id).Rack == rack }) &&
		!slices.ContainsFunc(descriptor.Voters, func(id ring.NodeID) bool { return !current.FindNode(id).State.IsRunning() })
}
