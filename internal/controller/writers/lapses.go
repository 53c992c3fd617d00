package writers

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// lapseRound ends the leases that were due at one check. It first proves that this replica still leads: otherwise a leader that is
// cut off would log the end of every lease, and those entries could commit after its return. It also polls the nodes, since a
// partition shows in their heartbeats only after two intervals. Half of the members must answer, each after the renewals that it holds.
type lapseRound struct {
	number uint64
	// leaseTime is that of the check, which ran at the loop time startedAt.
	leaseTime, startedAt time.Duration
	missingAnswerCount   int
	isProven             bool
}

func (round *lapseRound) isAnswered() bool { return round.isProven && round.missingAnswerCount <= 0 }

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

// startRound starts a lapseRound if a lease is due, and no round is running.
func (t *leaseTable) startRound() {
	r := t.registry
	if t.round != nil || len(t.listLapsedWriters(t.getLeaseTime())) == 0 {
		return
	}
	t.roundCount++
	reporting, requiredCount := r.Leader.ListReportingNodes()
	round := &lapseRound{number: t.roundCount, leaseTime: t.getLeaseTime(), startedAt: r.Loop.Now(), missingAnswerCount: requiredCount}
	t.round = round
	for _, id := range reporting {
		if connection, _, _ := r.Leader.FindSession(id); connection.GetFormatVersion() >= wire.FormatVersion6 {
			connection.Send(&wire.RenewalPoll{Number: round.number})
		} else {
			round.missingAnswerCount--
		}
	}
	r.Leader.ProposeChange(Change{}, func(proof wire.CommandReply) {
		if round.isProven = proof.Status == wire.StatusOK; round.isProven {
			t.continueRound(round)
		} else {
			t.endRound(round)
		}
	})
}

// HandlePollAnswer handles the answer of a node that has a session.
func (r *Registry) HandlePollAnswer(answer *wire.RenewalPoll) {
	if round := r.leases.round; round != nil && round.number == answer.Number && round.missingAnswerCount > 0 {
		round.missingAnswerCount--
		r.leases.continueRound(round)
	}
}

func (t *leaseTable) continueRound(round *lapseRound) {
	r := t.registry
	if !round.isAnswered() {
		return
	}
	// Whatever delayed the answers may have delayed the renewals as much.
	r.Loop.After(r.Loop.Now()-round.startedAt, func() {
		if lapsed := t.listLapsedWriters(round.leaseTime); t.round == round && len(lapsed) > 0 && !r.isStopped {
			r.Logger.Info("writer leases have lapsed", "count", len(lapsed), "first_name", lapsed[0].Name)
			// It follows the queued closes, whose names must not lapse.
			r.changes.proposeChange(Change{EndedWriters: lapsed}, func(wire.CommandReply) { t.endRound(round) })
		} else {
			t.endRound(round)
		}
	})
}

func (t *leaseTable) endRound(round *lapseRound) {
	if t.round == round {
		t.round = nil
	}
}
