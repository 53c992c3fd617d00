package controller

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// leaseChecksPerHeartbeat sets the resolution of a lease.
	leaseChecksPerHeartbeat = 20
	// maxWriterSilence is how long a writer without a lease may miss its renewals, while the table is nearly full.
	maxWriterSilence = 5 * wire.UnleasedRenewalInterval
)

// leaseRestoration is part of an entry that only release 0.4 writes.
type leaseRestoration struct {
	Writer            storedWriter `json:"Writer"`
	LeaseMilliseconds int64        `json:"Lease"`
}

// leaseTable times the leases of one leader's term. A renewal is not replicated, so
// a new leader restarts every lease. No safety property depends on these times.
type leaseTable struct {
	leader *leader
	// leased has the writers with a lease, and unleased the others that satisfy writerEntry.IsRenewed. Both hold times of getLeaseTime.
	leased, unleased *writers.Deadlines
	// stoppedDuration is for how long renewals may not have reached this leader.
	stoppedDuration time.Duration
	// isChecking is set from the scheduling of a check until its end.
	isChecking bool
}

func newLeaseTable(l *leader) *leaseTable {
	return &leaseTable{leader: l, leased: writers.NewDeadlines(), unleased: writers.NewDeadlines()}
}

// getLeaseTime reads a clock that stops while this process is paused, and while the leader does not satisfy canReceiveRenewals.
func (t *leaseTable) getLeaseTime() time.Duration {
	return t.leader.config.Loop.Now() - t.stoppedDuration
}

// canReceiveRenewals reports whether at least half of the members report to this leader. A client repeats its renewal through random
// nodes, so it then soon finds one. For example, if slow lookups keep four of five nodes from a new leader, no lease lapses.
func (t *leaseTable) canReceiveRenewals() bool {
	l, memberCount, reportingCount := t.leader, 0, 0
	for _, node := range l.getRing().Nodes {
		if l.detector.isReporting(l.getRecord(node.ID)) {
			memberCount, reportingCount = memberCount+1, reportingCount+1
		} else if node.State != ring.NodeReplaced && node.State != ring.NodeMaintenance {
			memberCount++
		}
	}
	return l.hasAnnouncedToAll && 2*reportingCount >= memberCount
}

// handleChange follows a change of the entry of name.
func (t *leaseTable) handleChange(name string) {
	t.leased.RemoveDeadline(name)
	t.unleased.RemoveDeadline(name)
	t.restartLease(name, 0)
}

// restartLease lets the epoch of name last for its lease and margin from now.
func (t *leaseTable) restartLease(name string, margin time.Duration) {
	if lease := t.leader.replica.state.getLease(name); lease > 0 {
		t.leased.ExtendDeadline(name, t.getLeaseTime()+lease+margin)
	} else if t.leader.replica.state.Writers[name].IsRenewed {
		t.unleased.ExtendDeadline(name, t.getLeaseTime()+maxWriterSilence)
	}
	t.scheduleCheck()
}

// renewLease runs wire.ActionRenewLease. Only a confirmation needs a commit: a deposed leader knows less, and so reports an end only if there was one.
func (l *leader) renewLease(command wire.Command, done replyFunc) {
	writer := storedWriter(command.Writer)
	switch current := l.replica.state.Writers[writer.Name]; {
	case l.replica.state.hasEnded(writer):
		done(wire.NewFailure(wire.StatusFenced, "epoch %d of writer name %q has ended", writer.Epoch, writer.Name))
	case current.Epoch != writer.Epoch:
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader does not know epoch %d of writer name %q", writer.Epoch, writer.Name))
	case command.IsConfirmation && current.IsUnconfirmed:
		l.leases.restartLease(writer.Name, 0)
		l.propose(entry{ConfirmedOpen: &writer}, func(reply wire.CommandReply) {
			if reply.Status == wire.StatusOK {
				l.renewLease(command, done)
			} else {
				done(reply)
			}
		})
	default:
		l.leases.restartLease(writer.Name, 0)
		done(wire.CommandReply{IsDone: true, ArePredecessorsStopped: current.AreEndedStopped})
	}
}

func (t *leaseTable) scheduleCheck() {
	if t.isChecking || t.leased.IsEmpty() && t.unleased.IsEmpty() {
		return
	}
	t.isChecking = true
	loop, interval := t.leader.config.Loop, t.leader.config.getHeartbeatInterval()/leaseChecksPerHeartbeat
	scheduledAt := loop.Now()
	loop.After(interval, func() {
		switch elapsed := loop.Now() - scheduledAt; {
		case t.leader.isStopped:
		case !t.canReceiveRenewals():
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
func (t *leaseTable) listLapsedWriters(at time.Duration) (lapsed []storedWriter) {
	applied, names := t.leader.replica.state, t.leased.ListDueNames(at, maxWritersPerEntry)
	if applied.getPinnedPercent() >= writerPressurePercent {
		names = append(names, t.unleased.ListDueNames(at, maxWritersPerEntry-len(names))...)
	}
	for _, name := range names {
		lapsed = append(lapsed, storedWriter{Name: name, Epoch: applied.Writers[name].Epoch})
	}
	return lapsed
}

// checkLeases first proves that this replica still leads. Otherwise a leader that is cut off would
// log the end of every lease, and those entries could commit after its return.
func (t *leaseTable) checkLeases() {
	l, start, leaseTime := t.leader, t.leader.config.Loop.Now(), t.getLeaseTime()
	if len(t.listLapsedWriters(leaseTime)) == 0 {
		t.finishCheck(wire.CommandReply{})
		return
	}
	l.propose(entry{}, func(proof wire.CommandReply) {
		// Whatever delayed the proof may have delayed the renewals as much.
		l.config.Loop.After(l.config.Loop.Now()-start, func() {
			if lapsed := t.listLapsedWriters(leaseTime); proof.Status == wire.StatusOK && len(lapsed) > 0 && !l.isStopped {
				l.config.Logger.Info("writer leases have lapsed", "count", len(lapsed), "first_name", lapsed[0].Name)
				l.propose(entry{EndedWriters: lapsed}, t.finishCheck)
			} else {
				t.finishCheck(proof)
			}
		})
	})
}
