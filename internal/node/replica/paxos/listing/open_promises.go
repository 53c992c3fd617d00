package listing

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/recovery"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// An open promise has no saved record in its generation or a later one. Its writer's record may be pending at a single
// voter, and a recovery would save it at any later time. So a voter lists a writer's keys only once every promise
// that was open at the fence is settled, and it never purges an open promise.
//
// Example: a zone prepares a new key at A and B, and its create reaches only A, which is then cut off. The zone's successor
// lists its keys at B and C. B holds the promise, so it first saves a tombstone with C, which supersedes the create.
// journal/decisions/open-promises.md has the argument.

const (
	// listingDelayMultiple times the recovery delay is the time that a listing leaves to a writer between its two phases.
	listingDelayMultiple = 3
	// maxListingWaiters bounds the listings that wait in one range.
	maxListingWaiters = 4096
)

// promiseSettler settles the open promises of one range epoch, in rounds. A round covers the promises that were open at its start.
type promiseSettler struct {
	open  []openPromise
	start time.Duration
	// waiters came before start, and nextWaiters after it. Each is in order of arrival.
	waiters, nextWaiters []listingWaiter
}

type openPromise struct {
	storage.OpenPromise
	// isOverdue is set once this voter has started a recovery of the key.
	isOverdue bool
}

type listingWaiter struct {
	deadline time.Duration
	done     func(wire.Status)
}

func (s *promiseSettler) countWaiters() int { return len(s.waiters) + len(s.nextWaiters) }

// endWaiters passes status to the waiters whose deadline is not after deadline.
func (s *promiseSettler) endWaiters(deadline time.Duration, status wire.Status) {
	for _, waiters := range [...]*[]listingWaiter{&s.waiters, &s.nextWaiters} {
		for len(*waiters) > 0 && (*waiters)[0].deadline <= deadline {
			done := (*waiters)[0].done
			*waiters = (*waiters)[1:]
			done(status)
		}
	}
}

// awaitOpenPromises passes StatusOK to done once every promise that is now open in state has a saved record.
func (l *Lister) awaitOpenPromises(state *rangeState, done func(wire.Status)) {
	s, now := &state.promises, l.loop.Now()
	if s.countWaiters() >= maxListingWaiters {
		done(wire.StatusOverloaded)
		return
	}
	s.nextWaiters = append(s.nextWaiters, listingWaiter{now + l.getListingDelay(state, now) + l.timeouts.GetRequestTimeout(), done})
	if len(s.open) == 0 {
		l.startPromiseRound(state, now)
	}
}

// getListingDelay returns the age of a round at which a listing makes this voter settle its promises.
func (l *Lister) getListingDelay(state *rangeState, now time.Duration) time.Duration {
	return l.recoverer.StaggerDelay(state.Range, listingDelayMultiple*l.timeouts.GetRecoveryDelay(now))
}

func (l *Lister) startPromiseRound(state *rangeState, now time.Duration) {
	s := &state.promises
	invariant.Check(len(s.open) == 0 && len(s.waiters) == 0, "a round starts with %d promises and %d waiters of the last", len(s.open), len(s.waiters))
	s.open, s.start, s.waiters, s.nextWaiters = nil, now, s.nextWaiters, nil
	for _, promise := range l.store.ListOpenPromises(state.Span) {
		s.open = append(s.open, openPromise{OpenPromise: promise})
	}
	l.finishPromiseRound(state)
}

// finishPromiseRound answers the waiters if no promise of the round is left.
func (l *Lister) finishPromiseRound(state *rangeState) {
	s := &state.promises
	if len(s.open) == 0 {
		waiters := s.waiters
		s.waiters = nil
		for _, waiter := range waiters {
			waiter.done(wire.StatusOK)
		}
	} else if s.countWaiters() > 0 {
		l.node.MarkActive()
	}
}

// SettlePromises takes one step of the round. Without a listing, a round waits for Config.PromiseTimeout.
func (l *Lister) SettlePromises(current *proposer.Range, now time.Duration) {
	state := role.FindEpoch(l.ranges, current.Epoch)
	s, delay := &state.promises, l.getListingDelay(state, now)
	s.endWaiters(now, wire.StatusUnavailable)
	isAwaited := s.countWaiters() > 0
	if !isAwaited {
		delay += l.config.PromiseTimeout
	}
	isDue := now >= s.start+delay
	if !isDue && !isAwaited || !state.CanVote() {
		return
	}
	// Before a barrier, this voter may only be unaware of a saved record.
	canRecover := isDue && l.proposer.CheckOrigin(current) == wire.StatusOK && (!isAwaited || state.Barriers.GetStart().Time >= s.start)
	var unsettled []openPromise
	for len(s.open) > 0 && len(unsettled) < recovery.MaxConcurrentRecoveries {
		promise := s.open[len(s.open)-1]
		s.open = s.open[:len(s.open)-1]
		if !l.settlePromise(state, &promise, isAwaited, canRecover) {
			unsettled = append(unsettled, promise)
		}
	}
	slices.Reverse(unsettled)
	s.open = append(s.open, unsettled...)
	if l.finishPromiseRound(state); len(s.open) == 0 && (len(s.nextWaiters) > 0 || !isAwaited) {
		l.startPromiseRound(state, now)
	}
}

// settlePromise reports whether the round is finished with promise. Otherwise it starts a recovery of its key, if canRecover.
func (l *Lister) settlePromise(state *rangeState, promise *openPromise, isAwaited, canRecover bool) bool {
	key, now := promise.Key, l.loop.Now()
	held, exists := l.store.Get(key)
	if !exists || held.Saved.Version.Generation >= promise.Generation {
		return true
	}
	// A rewrite must not use the headroom of a full disk, which is for the records under way.
	hasSpace := state.CanAdmit(key, int(held.Saved.ValueLength))
	if !isAwaited && (!hasSpace || held.Promise != promise.Generation && !promise.isOverdue) {
		// The next round has the key again. A writer that has repeated its phase 1 gets the whole timeout.
		return true
	}
	// Package recovery settles a pending record.
	if canRecover && hasSpace && len(held.Pending) == 0 && !l.config.Reservations.IsReserved(key, held) && l.recoverer.TryRecovery(state.Range, key, now) {
		promise.isOverdue = true
		l.node.MarkActive()
	}
	return false
}
