package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// leaseChecksPerHeartbeat sets the resolution of a lease.
	leaseChecksPerHeartbeat = 20
	// restoredLeaseMultiple times Config.DemoteAfter is the lease of a lost epoch whose writer has not named its own yet.
	restoredLeaseMultiple = 5
)

// leaseRestoration enters a leased epoch that a recovery of the controller has lost.
type leaseRestoration struct {
	Writer            storedWriter `json:"Writer"`
	LeaseMilliseconds int64        `json:"Lease"`
}

// leaseTable times the leases of one leader's term. A renewal is not replicated, so
// a new leader restarts every lease. No safety property depends on these times.
type leaseTable struct {
	leader *leader
	// deadlines is keyed by writer name.
	deadlines map[string]time.Duration
	// isChecking is set from the scheduling of a check until its end.
	isChecking bool
}

func newLeaseTable(l *leader) *leaseTable {
	t := &leaseTable{leader: l, deadlines: map[string]time.Duration{}}
	t.restartAllLeases()
	return t
}

// restartAllLeases allows for the nodes, which forward the renewals, needing up to a heartbeat interval to follow an announcement.
func (t *leaseTable) restartAllLeases() {
	for name := range t.leader.replica.state.Writers {
		t.restartLease(name, t.leader.config.getHeartbeatInterval())
	}
}

// restartLease follows a change of the entry of name, or a renewal.
func (t *leaseTable) restartLease(name string, margin time.Duration) {
	leaseMilliseconds := t.leader.replica.state.Writers[name].LeaseMilliseconds
	if leaseMilliseconds == 0 {
		delete(t.deadlines, name)
		return
	}
	t.deadlines[name] = max(t.deadlines[name], t.leader.config.Loop.Now()+time.Duration(leaseMilliseconds)*time.Millisecond+margin)
	t.scheduleCheck()
}

// renewLease needs no commit. A deposed leader knows less, and so reports an end only if there was one.
func (t *leaseTable) renewLease(writer storedWriter, lease time.Duration) wire.CommandReply {
	t.restoreLease(writer, lease)
	switch applied := t.leader.replica.state; {
	case applied.hasEnded(writer):
		return wire.NewFailure(wire.StatusFenced, "epoch %d of writer name %q has ended", writer.Epoch, writer.Name)
	case applied.Writers[writer.Name].Epoch != writer.Epoch:
		return wire.NewFailure(wire.StatusUnavailable, "the controller leader does not know epoch %d of writer name %q", writer.Epoch, writer.Name)
	default:
		t.restartLease(writer.Name, 0)
		return wire.CommandReply{IsDone: true, ArePredecessorsStopped: applied.Writers[writer.Name].AreEndedStopped}
	}
}

// restoreLease lets an epoch whose entry a recovery has lost be renewed, and lapse, again. lease is zero if it is unknown.
func (t *leaseTable) restoreLease(writer storedWriter, lease time.Duration) {
	applied := t.leader.replica.state
	if applied.FormatVersion < wire.FormatVersion3 || !applied.isBeforeRecovery(writer.Epoch) || applied.hasEnded(writer) || writer.Name == "" {
		return
	}
	if current := applied.Writers[writer.Name]; current.Epoch != writer.Epoch || lease != 0 && current.LeaseMilliseconds != roundUpToMilliseconds(lease) {
		lease = cmp.Or(lease, restoredLeaseMultiple*t.leader.config.DemoteAfter)
		t.leader.propose(entry{Restoration: &leaseRestoration{Writer: writer, LeaseMilliseconds: roundUpToMilliseconds(lease)}}, func(wire.CommandReply) {})
	}
}

func (t *leaseTable) scheduleCheck() {
	if t.isChecking || len(t.deadlines) == 0 {
		return
	}
	t.isChecking = true
	loop, interval := t.leader.config.Loop, t.leader.config.getHeartbeatInterval()/leaseChecksPerHeartbeat
	dueAt := loop.Now() + interval
	loop.After(interval, func() {
		if lateness := loop.Now() - dueAt; lateness > interval {
			// This process was paused, and renewals may be waiting in its sockets.
			for name := range t.deadlines {
				t.deadlines[name] += lateness
			}
		}
		t.checkLeases()
	})
}

func (t *leaseTable) finishCheck(wire.CommandReply) {
	t.isChecking = false
	t.scheduleCheck()
}

func (t *leaseTable) listLapsedWriters(at time.Duration) (lapsed []storedWriter) {
	overdue := map[string]bool{}
	for name, deadline := range t.deadlines {
		if deadline <= at {
			overdue[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(overdue))[:min(len(overdue), maxWritersPerEntry)] {
		lapsed = append(lapsed, storedWriter{Name: name, Epoch: t.leader.replica.state.Writers[name].Epoch})
	}
	return lapsed
}

// checkLeases first proves that this replica still leads. Otherwise a leader that is cut off would
// log the end of every lease, and those entries could commit after its return.
func (t *leaseTable) checkLeases() {
	l, start := t.leader, t.leader.config.Loop.Now()
	if l.isStopped {
		return
	}
	if len(t.listLapsedWriters(start)) == 0 {
		t.finishCheck(wire.CommandReply{})
		return
	}
	l.propose(entry{}, func(proof wire.CommandReply) {
		// Whatever delayed the proof may have delayed the renewals as much.
		l.config.Loop.After(l.config.Loop.Now()-start, func() {
			if lapsed := t.listLapsedWriters(start); proof.Status == wire.StatusOK && len(lapsed) > 0 && !l.isStopped {
				l.config.Logger.Info("writer leases have lapsed", "count", len(lapsed), "first_name", lapsed[0].Name)
				l.propose(entry{EndedWriters: lapsed}, t.finishCheck)
			} else {
				t.finishCheck(proof)
			}
		})
	})
}
