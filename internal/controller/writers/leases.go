package writers

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// leaseChecksPerHeartbeat sets the resolution of a lease.
	leaseChecksPerHeartbeat = 20
	// maxSilentHeartbeats is for how many heartbeat intervals a silent node still counts as reporting.
	maxSilentHeartbeats = 2
	// MaxWriterSilence is how long a writer without a lease may miss its renewals, while the table is nearly full.
	MaxWriterSilence = 5 * wire.UnleasedRenewalInterval
)

// LeaseRestoration is part of an entry that only release 0.4 writes.
type LeaseRestoration struct {
	Writer            Identity `json:"Writer"`
	LeaseMilliseconds int64    `json:"Lease"`
}

// leaseTable times the leases of one leader's term. A renewal is not replicated, so
// a new leader restarts every lease. No safety property depends on these times.
type leaseTable struct {
	registry *Registry
	// leased has the writers with a lease, and unleased the others that satisfy Entry.IsRenewed. Both hold times of getLeaseTime.
	leased, unleased *Deadlines
	// stoppedDuration is for how long renewals may not have reached this leader.
	stoppedDuration time.Duration
	// isClockRunning is the finding of the last check. If it is set, the clock has run since the lease time resumedAt.
	isClockRunning bool
	resumedAt      time.Duration
	// isChecking is set while a check is scheduled.
	isChecking bool
	// round is the running one, or nil.
	round      *lapseRound
	roundCount uint64
}

func newLeaseTable(r *Registry) *leaseTable {
	return &leaseTable{registry: r, leased: NewDeadlines(), unleased: NewDeadlines()}
}

// getLeaseTime reads a clock that stops while this process is paused, and while canReceiveRenewals is false.
func (t *leaseTable) getLeaseTime() time.Duration {
	return t.registry.Loop.Now() - t.stoppedDuration
}

// handleChange follows a change of the entry of name.
func (t *leaseTable) handleChange(name string) {
	t.leased.RemoveDeadline(name)
	t.unleased.RemoveDeadline(name)
	t.restartLease(name, 0)
}

// restartLease lets the epoch of name last for its lease and margin from now.
func (t *leaseTable) restartLease(name string, margin time.Duration) {
	current := t.registry.Table.Writers.Get(name)
	if lease := t.registry.Table.getLease(current); lease > 0 && current.isOpen() {
		t.leased.ExtendDeadline(name, t.getLeaseTime()+lease+margin, current.Epoch, lease)
	} else if lease > 0 {
		t.leased.ExtendDeadline(name, t.getLeaseTime()+lease+margin, 0, 0)
	} else if current.IsRenewed {
		t.unleased.ExtendDeadline(name, t.getLeaseTime()+MaxWriterSilence, 0, 0)
	}
	t.scheduleCheck()
}

// renewEpoch restarts the lease of writer. It returns StatusFenced if the epoch has ended, and StatusUnavailable if the table lacks it.
func (r *Registry) renewEpoch(writer Identity) wire.Status {
	switch {
	case r.Table.HasEnded(writer):
		return wire.StatusFenced
	case r.Table.Writers.Get(writer.Name).Epoch != writer.Epoch:
		return wire.StatusUnavailable
	default:
		r.leases.restartLease(writer.Name, 0)
		return wire.StatusOK
	}
}

// renewLease runs wire.ActionRenewLease. Only a confirmation needs a commit: a deposed leader knows less, and so reports an end only if there was one.
func (r *Registry) renewLease(writer Identity, isConfirmation bool, done replyFunc) {
	switch status, current := r.renewEpoch(writer), r.Table.Writers.Get(writer.Name); {
	case status == wire.StatusFenced:
		done(wire.NewFailure(wire.StatusFenced, "epoch %d of writer name %q has ended", writer.Epoch, writer.Name))
	case status != wire.StatusOK:
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader does not know epoch %d of writer name %q", writer.Epoch, writer.Name))
	case !isConfirmation && !r.Leader.HasRecentQuorum():
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader has no recent answer from a majority of the replicas"))
	case isConfirmation && current.IsUnconfirmed:
		r.changes.proposeChange(Change{ConfirmedOpen: &writer}, func(reply wire.CommandReply) {
			if reply.Status == wire.StatusOK {
				r.renewLease(writer, true, done)
			} else {
				done(reply)
			}
		})
	default:
		done(wire.CommandReply{IsDone: true, ArePredecessorsStopped: current.ArePriorEpochsInactive})
	}
}

// RenewLeases answers a node's batch of renewals. Like renewLease, it needs no commit.
// An epoch that a recovery has ended counts as unknown, since its client must learn that cause from the ring.
func (r *Registry) RenewLeases(request *wire.RenewLeases) *wire.RenewLeasesReply {
	t, reply := r.leases, &wire.RenewLeasesReply{RequestID: request.RequestID}
	now := t.getLeaseTime()
	for _, writer := range request.Writers {
		if t.leased.Renew(Identity(writer), now) {
			if invariant.IsEnabled {
				invariant.Check(!r.Table.HasEnded(Identity(writer)), "the lease of %v is renewed after its end", writer)
			}
		} else if status := r.renewEpoch(Identity(writer)); status == wire.StatusFenced && writer.Epoch >= r.Table.recovery.FirstWriterEpoch {
			reply.EndedWriters = append(reply.EndedWriters, writer)
		} else if status != wire.StatusOK {
			reply.UnknownWriters = append(reply.UnknownWriters, writer)
		}
	}
	if !r.Leader.HasRecentQuorum() {
		reply.Status = wire.StatusUnavailable
	}
	return reply
}

// canReceiveRenewals reports whether at least half of the members report to this leader. A client repeats its renewal through other
// nodes, so it then soon finds one. For example, if slow lookups keep four of five nodes from a new leader, no lease lapses.
func (t *leaseTable) canReceiveRenewals() bool {
	if !t.registry.Leader.HasAnnouncedToAll() {
		return false
	}
	reporting, requiredCount := t.registry.Leader.ListReportingNodes()
	return len(reporting) >= requiredCount
}

func (t *leaseTable) scheduleCheck() {
	if t.isChecking || t.leased.IsEmpty() && t.unleased.IsEmpty() {
		return
	}
	loop, interval := t.registry.Loop, t.registry.HeartbeatInterval/leaseChecksPerHeartbeat
	t.isChecking, t.isClockRunning, t.resumedAt = true, t.canReceiveRenewals(), t.getLeaseTime()
	checkedAt := loop.Now()
	var checkLeases func()
	checkLeases = func() {
		if t.registry.isStopped {
			return
		}
		t.updateClock(loop.Now()-checkedAt, interval)
		if checkedAt = loop.Now(); t.isClockRunning {
			t.startRound()
		}
		if t.isChecking = !t.leased.IsEmpty() || !t.unleased.IsEmpty(); t.isChecking {
			loop.After(interval, checkLeases)
		}
	}
	loop.After(interval, checkLeases)
}

// updateClock decides how much of elapsed counts for the leases. It is the time since the last check, which should be interval.
func (t *leaseTable) updateClock(elapsed, interval time.Duration) {
	r, wasRunning := t.registry, t.isClockRunning
	maxSilence := maxSilentHeartbeats * r.HeartbeatInterval
	isPollOverdue := t.round != nil && t.round.missingAnswerCount > 0 && r.Loop.Now()-t.round.startedAt > maxSilence
	switch t.isClockRunning = t.canReceiveRenewals() && !isPollOverdue; {
	case !t.isClockRunning:
		t.stoppedDuration += elapsed
		if wasRunning {
			// The nodes fell silent up to maxSilence ago, and the clock goes back by what it has run of that.
			t.stoppedDuration += min(max(maxSilence-elapsed, 0), t.getLeaseTime()-t.resumedAt)
		}
		t.round, t.resumedAt = nil, t.getLeaseTime()
	case elapsed > 2*interval:
		// This process was paused, and renewals may be waiting in its sockets.
		t.stoppedDuration += elapsed - interval
	}
}
