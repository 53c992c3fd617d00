package writers

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// leaseChecksPerHeartbeat sets the resolution of a lease.
	leaseChecksPerHeartbeat = 20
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
	// isChecking is set from the scheduling of a check until its end.
	isChecking bool
}

func newLeaseTable(r *Registry) *leaseTable {
	return &leaseTable{registry: r, leased: NewDeadlines(), unleased: NewDeadlines()}
}

// getLeaseTime reads a clock that stops while this process is paused, and while the leader does not satisfy Leader.CanReceiveRenewals.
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
	if lease := t.registry.Table.getLease(name); lease > 0 {
		t.leased.ExtendDeadline(name, t.getLeaseTime()+lease+margin)
	} else if t.registry.Table.Writers.Get(name).IsRenewed {
		t.unleased.ExtendDeadline(name, t.getLeaseTime()+MaxWriterSilence)
	}
	t.scheduleCheck()
}

// renewLease runs wire.ActionRenewLease. Only a confirmation needs a commit: a deposed leader knows less, and so reports an end only if there was one.
func (r *Registry) renewLease(command wire.Command, done replyFunc) {
	writer := Identity(command.Writer)
	switch current := r.Table.Writers.Get(writer.Name); {
	case r.Table.HasEnded(writer):
		done(wire.NewFailure(wire.StatusFenced, "epoch %d of writer name %q has ended", writer.Epoch, writer.Name))
	case current.Epoch != writer.Epoch:
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader does not know epoch %d of writer name %q", writer.Epoch, writer.Name))
	case command.IsConfirmation && current.IsUnconfirmed:
		r.leases.restartLease(writer.Name, 0)
		r.Leader.ProposeChange(Change{ConfirmedOpen: &writer}, func(reply wire.CommandReply) {
			if reply.Status == wire.StatusOK {
				r.renewLease(command, done)
			} else {
				done(reply)
			}
		})
	default:
		r.leases.restartLease(writer.Name, 0)
		done(wire.CommandReply{IsDone: true, ArePredecessorsStopped: current.ArePriorEpochsInactive})
	}
}

func (t *leaseTable) scheduleCheck() {
	if t.isChecking || t.leased.IsEmpty() && t.unleased.IsEmpty() {
		return
	}
	t.isChecking = true
	loop, interval := t.registry.Loop, t.registry.HeartbeatInterval/leaseChecksPerHeartbeat
	scheduledAt := loop.Now()
	loop.After(interval, func() {
		switch elapsed := loop.Now() - scheduledAt; {
		case t.registry.isStopped:
		case !t.registry.Leader.CanReceiveRenewals():
			t.stoppedDuration += elapsed
			t.finishCheck(wire.CommandReply{})
		case elapsed > 2*interval:
			// This process was paused, and renewals may be waiting in its sockets.
			t.stoppedDuration += elapsed - interval
			fallthrough
		default:
			t.checkLeases()
		}
	})
}

func (t *leaseTable) finishCheck(wire.CommandReply) {
	t.isChecking = false
	t.scheduleCheck()
}

// listLapsedWriters returns the writers whose leases have ended by the lease time at. If open names nearly fill the table, it adds
// the longest silent writers without a lease, whose ends count as closes. Crashed processes so never exhaust the table.
func (t *leaseTable) listLapsedWriters(at time.Duration) (lapsed []Identity) {
	applied, names := t.registry.Table, t.leased.ListDueNames(at, maxWritersPerEntry)
	if applied.GetPinnedPercent() >= writerPressurePercent {
		names = append(names, t.unleased.ListDueNames(at, maxWritersPerEntry-len(names))...)
	}
	for _, name := range names {
		lapsed = append(lapsed, Identity{Name: name, Epoch: applied.Writers.Get(name).Epoch})
	}
	return lapsed
}

// checkLeases first proves that this replica still leads. Otherwise a leader that is cut off would
// log the end of every lease, and those entries could commit after its return.
func (t *leaseTable) checkLeases() {
	r, start, leaseTime := t.registry, t.registry.Loop.Now(), t.getLeaseTime()
	if len(t.listLapsedWriters(leaseTime)) == 0 {
		t.finishCheck(wire.CommandReply{})
		return
	}
	r.Leader.ProposeChange(Change{}, func(proof wire.CommandReply) {
		// Whatever delayed the proof may have delayed the renewals as much.
		r.Loop.After(r.Loop.Now()-start, func() {
			if lapsed := t.listLapsedWriters(leaseTime); proof.Status == wire.StatusOK && len(lapsed) > 0 && !r.isStopped {
				r.Logger.Info("writer leases have lapsed", "count", len(lapsed), "first_name", lapsed[0].Name)
				r.Leader.ProposeChange(Change{EndedWriters: lapsed}, t.finishCheck)
			} else {
				t.finishCheck(proof)
			}
		})
	})
}
