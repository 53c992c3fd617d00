package replica

import (
	"slices"
	"time"
)

// liveness tracks how promptly a neighbor answers. It only steers traffic: no
// safety property depends on it.
type liveness struct {
	lastHeard time.Duration
	// waitingSince is the start of the current wait for an answer, or zero.
	waitingSince time.Duration
	// typicalWait is a moving average of completed waits.
	typicalWait time.Duration
	isSuspected bool
	nextHint    time.Duration
}

// expectAnswer starts the silence timeout of neighbor, unless it is running.
func (r *Replica) expectAnswer(neighbor *peer) {
	if neighbor.liveness.waitingSince == 0 {
		neighbor.liveness.waitingSince = r.loop.Now()
	}
}

func (r *Replica) recordArrival(neighbor *peer) {
	state, now := &neighbor.liveness, r.loop.Now()
	if state.waitingSince != 0 {
		wait := min(now-state.waitingSince, r.config.IdlePullInterval)
		state.typicalWait += (wait - state.typicalWait) / 16
	}
	state.lastHeard, state.waitingSince, state.isSuspected, state.nextHint = now, 0, false, 0
}

// isReachable reports whether a proposal to neighbor may be answered.
func (r *Replica) isReachable(neighbor *peer) bool {
	return r.isUsable(neighbor) &&
		(!neighbor.liveness.isSuspected || r.loop.Now()-neighbor.liveness.lastHeard < r.config.RequestTimeout/2)
}

// checkPeers dials, suspects and disconnects neighbors. lateness is the time for
// which this process did not run, and which says nothing about them.
func (r *Replica) checkPeers(now, lateness time.Duration) {
	for _, neighbor := range r.peers {
		state := &neighbor.liveness
		if state.waitingSince != 0 {
			state.waitingSince = min(now, state.waitingSince+lateness)
		} else if link := neighbor.link; link != nil && (len(link.replyHandlers) > 0 || link.usedCreditBytes > 0) {
			state.waitingSince = now
		}
		silence := time.Duration(0)
		if state.waitingSince != 0 {
			silence = now - state.waitingSince
		}
		if silence > 2*r.config.RequestTimeout {
			r.disconnect(neighbor)
		}
		if !state.isSuspected && (neighbor.link == nil || silence > r.config.SuspicionTimeout+4*state.typicalWait) {
			state.isSuspected = true
			r.stats.Suspicions++
		}
		r.dialIfDue(neighbor)
	}
	r.sendHints(now)
}

// diskWait is the wait for one log entry to become durable.
type diskWait struct {
	entry           uint64
	start, nextHint time.Duration
}

// checkDisk reports this node to its clients while a commit is overdue. Such a node soon
// takes no more values, and would look healthy to its views until they were stale.
func (r *Replica) checkDisk(now, lateness time.Duration) {
	wait := &r.diskWait
	wait.start += lateness
	switch {
	case r.store.GetDurable().Entry >= wait.entry:
		wait.entry, wait.start = r.store.GetHead().Entry, now
	case now-wait.start >= r.config.IdlePullInterval && now >= wait.nextHint:
		wait.nextHint = now + r.config.IdlePullInterval
		r.host.HandleSuspicion(r.self)
	}
}

// sendHints reports suspected voters to the clients. A node that has heard from
// no other neighbor meanwhile may itself be the one cut off, and accuses nobody else.
func (r *Replica) sendHints(now time.Duration) {
	isVoter := func(neighbor *peer) bool {
		return slices.ContainsFunc(neighbor.streams, func(s *stream) bool { return s.state.isVoter })
	}
	isIsolated := !slices.ContainsFunc(r.peers, func(other *peer) bool { return isVoter(other) && !other.liveness.isSuspected })
	for _, neighbor := range r.peers {
		state := &neighbor.liveness
		if !state.isSuspected || now < state.nextHint || !isVoter(neighbor) || !r.verification.isVerified {
			continue
		}
		switch {
		case isIsolated:
			r.host.HandleSuspicion(r.self)
		case neighbor.link == nil || slices.ContainsFunc(r.peers, func(other *peer) bool {
			return other.liveness.lastHeard > state.waitingSince+r.config.SuspicionTimeout/2
		}):
			r.host.HandleSuspicion(neighbor.id)
		default:
			continue
		}
		state.nextHint = now + r.config.IdlePullInterval
	}
}
