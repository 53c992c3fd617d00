// Package retry decides when and where a key's request is sent again: hedges and retries of one round (attempts.go),
// and the backoff among rivals (contention.go). It sends nothing, and knows nothing of operations.
package retry

import (
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// immediateRetryCount lets a batch try every voter once before it backs off.
	immediateRetryCount = ring.ReplicaCount - 1
	// prepareHedgeFactor times the usual limit is the hedge delay of phase 1, which takes longer
	// than phase 2 and whose duplicate preempts the original.
	prepareHedgeFactor = 2
	// confirmationHedgeFactor lengthens the hedge delay of a phase 1 that includes a confirmation.
	confirmationHedgeFactor = 3
	// maxHedgeBackoff bounds the growth of the delay between the hedges of one round.
	maxHedgeBackoff = time.Second
	// maxHedgeShift keeps that growth from overflowing.
	maxHedgeShift = 16
)

// Phase is what a round runs.
type Phase uint8

const (
	// PhaseWrite is phase 2.
	PhaseWrite Phase = iota
	// PhasePrepare is phase 1.
	PhasePrepare
	// PhaseConfirmedPrepare is a phase 1 in which the origin may first have to save the newest record.
	PhaseConfirmedPrepare
)

// Attempts holds the requests of the current round, a run of phase 1 or 2 whose attempts are identical, and the failures of the
// leading operations. For example, voter A is silent, so a hedge goes to B. B refuses, and the retry goes to C at once.
type Attempts struct {
	round uint64
	// sentAt is the time of the last attempt, and hedgeAt the earliest for a hedge.
	sentAt, hedgeAt time.Duration
	// nodes[:count] have a request of this round.
	nodes [ring.ReplicaCount]ring.NodeID
	// refusers holds the nodes that most recently refused or lost an attempt.
	refusers [ring.ReplicaCount - 1]ring.NodeID
	// fullNode is the last node that answered StatusNoSpace, or zero.
	fullNode ring.NodeID
	// preparedBy is the node whose phase 1 precedes the next attempt, or zero.
	preparedBy ring.NodeID
	// failureCount and hedgeCount set the next backoff and hedge delay. The types keep a key's queue in its size class.
	failureCount      uint16
	hedgeCount, count uint8
}

// StartRound disowns the outstanding attempts.
func (a *Attempts) StartRound(round uint64) { a.round, a.count, a.hedgeCount = round, 0, 0 }

// ClearFailures starts on other operations.
func (a *Attempts) ClearFailures() {
	a.failureCount, a.fullNode, a.preparedBy, a.refusers = 0, 0, 0, [len(a.refusers)]ring.NodeID{}
}

// GetRound returns the argument of the last StartRound.
func (a *Attempts) GetRound() uint64 { return a.round }

// ListNodes returns the nodes that have a request of this round.
func (a *Attempts) ListNodes() []ring.NodeID { return a.nodes[:a.count] }

// IsOutstanding reports whether any node has a request of this round.
func (a *Attempts) IsOutstanding() bool { return a.count > 0 }

// SetPreparedBy follows a successful phase 1 at node id. See router.Write.PreparedBy.
func (a *Attempts) SetPreparedBy(id ring.NodeID) { a.preparedBy = id }

// IsBetweenPhases reports whether the promise of SetPreparedBy still awaits its record.
func (a *Attempts) IsBetweenPhases() bool { return a.preparedBy != 0 }

// HasFailed reports whether an attempt was refused or lost since ClearFailures.
func (a *Attempts) HasFailed() bool { return a.failureCount > 0 }

// GetFullNode returns the last node that answered StatusNoSpace since ClearFailures, or zero.
func (a *Attempts) GetFullNode() ring.NodeID { return a.fullNode }

// GetHedgeTime returns the earliest time for a hedge.
func (a *Attempts) GetHedgeTime() time.Duration { return a.hedgeAt }

// DescribeWrite returns the request of the round, for the router to choose its next origin.
func (a *Attempts) DescribeWrite(slot ring.Slot, requestLane router.Lane, isTransactional bool) router.Write {
	return router.Write{Slot: slot, Lane: requestLane, IsTransactional: isTransactional, Attempts: a.ListNodes(), Refusers: a.refusers[:], PreparedBy: a.preparedBy}
}

// AddAttempt follows a request to node id.
func (a *Attempts) AddAttempt(routing *router.Router, id ring.NodeID, phase Phase, now time.Duration) {
	a.nodes[a.count] = id
	a.count++
	a.sentAt, a.hedgeAt = now, now+a.getHedgeDelay(routing, phase)
}

// RemoveAttempt follows the reply of node id to a request of this round, or its loss.
func (a *Attempts) RemoveAttempt(id ring.NodeID) {
	index := slices.Index(a.ListNodes(), id)
	invariant.Check(index >= 0, "a node answers that has no attempt of the round")
	a.count--
	a.nodes[index] = a.nodes[a.count]
}

// AddFailure follows an attempt that node id refused with status, or lost. The retry backs off if backoffCount is positive.
func (a *Attempts) AddFailure(id ring.NodeID, status wire.Status) (backoffCount int) {
	if status != wire.StatusOverloaded || id == a.preparedBy {
		a.preparedBy = 0
	}
	if status == wire.StatusNoSpace {
		a.fullNode = id
	}
	if a.failureCount = min(a.failureCount+1, math.MaxInt16); status == wire.StatusPreempted {
		// The preferred origin is the likeliest to hold the batch's record.
		clear(a.refusers[:])
	} else {
		copy(a.refusers[1:], a.refusers[:])
		a.refusers[0] = id
	}
	return int(a.failureCount) - immediateRetryCount
}

// CheckHedge runs from GetHedgeTime on, and moves that time. It reports whether to send write to node target too, which may be zero.
func (a *Attempts) CheckHedge(routing *router.Router, write router.Write, target ring.NodeID, valueBytes int, phase Phase, now time.Duration) bool {
	a.hedgeCount = min(a.hedgeCount+1, 2*maxHedgeShift)
	if a.hedgeAt = now + a.getHedgeDelay(routing, phase); target == 0 || int(a.count) == len(a.nodes) {
		return false
	}
	hedge := router.Hedge{Write: write, Target: target, ValueBytes: valueBytes, SentAt: a.sentAt, NextCheckAt: a.hedgeAt}
	isNeeded := routing.ShouldHedge(&hedge, now)
	a.hedgeAt = hedge.NextCheckAt
	return isNeeded
}

// RestartHedges ends the backoff of the hedges.
func (a *Attempts) RestartHedges(routing *router.Router, phase Phase, now time.Duration) {
	a.hedgeCount = 0
	a.hedgeAt = now + a.getHedgeDelay(routing, phase)
}

func (a *Attempts) getHedgeDelay(routing *router.Router, phase Phase) time.Duration {
	delay, shift := routing.GetWriteHedgeDelay(), int(a.hedgeCount/2)
	if phase != PhaseWrite {
		// Only successes measure the latency. If it has risen past the delay, each hedge preempts its original, and none succeeds.
		if isPreempted := a.refusers[0] == 0; isPreempted {
			shift += int(a.failureCount)
		}
		if delay = prepareHedgeFactor * routing.GetUsualWriteLimit(); phase == PhaseConfirmedPrepare {
			delay *= confirmationHedgeFactor
		}
	}
	return max(delay, min(delay<<min(shift, maxHedgeShift), maxHedgeBackoff, routing.GetConfig().MaxWriteHedgeDelay))
}
