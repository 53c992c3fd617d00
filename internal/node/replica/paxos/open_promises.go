package paxos

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

// promiseSettler settles the open promises of one range epoch, in rounds. A round covers those that were open at its start.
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
func (v *Voter) awaitOpenPromises(state *rangeState, done func(wire.Status)) {
	s, now := &state.promises, v.loop.Now()
	if s.countWaiters() >= maxListingWaiters {
		done(wire.StatusOverloaded)
		return
	}
	s.nextWaiters = append(s.nextWaiters, listingWaiter{now + v.getListingDelay(state, now) + v.GetRequestTimeout(), done})
	if len(s.open) == 0 {
		v.startPromiseRound(state, now)
	}
}

// getListingDelay returns the age of a round at which a listing makes this voter settle its promises.
func (v *Voter) getListingDelay(state *rangeState, now time.Duration) time.Duration {
	return v.staggerDelay(state, listingDelayMultiple*v.getRecoveryDelay(now))
}

func (v *Voter) startPromiseRound(state *rangeState, now time.Duration) {
	s := &state.promises
	s.open, s.start, s.waiters, s.nextWaiters = nil, now, s.nextWaiters, nil
	for _, promise := range v.store.ListOpenPromises(state.Span) {
		s.open = append(s.open, openPromise{OpenPromise: promise})
	}
	v.finishPromiseRound(state)
}

// finishPromiseRound answers the waiters if no promise of the round is left.
func (v *Voter) finishPromiseRound(state *rangeState) {
	s := &state.promises
	if len(s.open) == 0 {
		waiters := s.waiters
		s.waiters = nil
		for _, waiter := range waiters {
			waiter.done(wire.StatusOK)
		}
	} else if s.countWaiters() > 0 {
		v.node.MarkActive()
	}
}

// settlePromises takes one step of the round. Without a listing, a round waits for Config.PromiseTimeout.
func (v *Voter) settlePromises(state *rangeState, now time.Duration) {
	s, delay := &state.promises, v.getListingDelay(state, now)
	s.endWaiters(now, wire.StatusUnavailable)
	isAwaited := s.countWaiters() > 0
	if !isAwaited {
		delay += v.config.PromiseTimeout
	}
	isDue := now >= s.start+delay
	if !isDue && !isAwaited || !state.canVote() {
		return
	}
	// Before a barrier, this voter may only be unaware of a saved record.
	canRecover := isDue && v.checkOrigin(state) == wire.StatusOK && (!isAwaited || state.Barriers.GetStart().Time >= s.start)
	var unsettled []openPromise
	for len(s.open) > 0 && len(unsettled) < maxConcurrentRecoveries {
		promise := s.open[len(s.open)-1]
		s.open = s.open[:len(s.open)-1]
		if !v.settlePromise(state, &promise, isAwaited, canRecover) {
			unsettled = append(unsettled, promise)
		}
	}
	slices.Reverse(unsettled)
	s.open = append(s.open, unsettled...)
	if v.finishPromiseRound(state); len(s.open) == 0 && (len(s.nextWaiters) > 0 || !isAwaited) {
		v.startPromiseRound(state, now)
	}
}

// settlePromise reports whether the round is finished with promise. Otherwise it starts a recovery of its key, if canRecover.
func (v *Voter) settlePromise(state *rangeState, promise *openPromise, isAwaited, canRecover bool) bool {
	key, now := promise.Key, v.loop.Now()
	held, exists := v.store.Get(key)
	if !exists || held.Saved.Version.Generation >= promise.Generation {
		return true
	}
	// A rewrite must not use the headroom of a full disk, which is for the records under way.
	hasSpace := state.CanAdmit(key, int(held.Saved.ValueLength))
	if !isAwaited && (!hasSpace || held.Promise != promise.Generation && !promise.isOverdue) {
		// The next round has the key again. A writer that has repeated its phase 1 gets the whole timeout.
		return true
	}
	// recoverRecords settles a pending record.
	if canRecover && hasSpace && len(held.Pending) == 0 && !v.reservations.isReserved(key, held, now) && v.tryRecovery(state, key, now) {
		promise.isOverdue = true
		v.node.MarkActive()
	}
	return false
}
