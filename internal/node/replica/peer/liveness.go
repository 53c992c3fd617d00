package peer

import (
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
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
	// progress and lastHeardAtCheck are the values at the last checkProgress.
	progress           eventloop.Progress
	lastHeardAtCheck   time.Duration
	lastPartialArrival time.Duration
}

// ExpectAnswer starts the silence timeout of the neighbor, unless it is running.
func (p *Peer) ExpectAnswer() {
	if p.liveness.waitingSince == 0 {
		p.liveness.waitingSince = p.set.config.Loop.Now()
	}
}

func (p *Peer) recordArrival() {
	state, now := &p.liveness, p.set.config.Loop.Now()
	if state.waitingSince != 0 {
		wait := min(now-state.waitingSince, p.set.config.RetryInterval)
		state.typicalWait += (wait - state.typicalWait) / 16
	}
	state.lastHeard, state.waitingSince, state.isSuspected, state.nextHint = now, 0, false, 0
}

// checkProgress counts part of a message as an answer, so that a slow link does not look like a dead one.
func (p *Peer) checkProgress() {
	if !p.IsOpen() {
		return
	}
	state, progress := &p.liveness, p.Link.GetProgress()
	isPartial := progress.ReceivedBytes != state.progress.ReceivedBytes && state.lastHeard == state.lastHeardAtCheck
	if isPartial {
		p.recordArrival()
	}
	// Whole messages may arrive between the fragments of a bulk message.
	if isPartial || progress.BulkReceivedBytes > state.progress.BulkReceivedBytes {
		state.lastPartialArrival = p.set.config.Loop.Now()
	}
	state.progress, state.lastHeardAtCheck = progress, state.lastHeard
}

// GetLastPartialArrival returns the last time at which part of a large message arrived from the neighbor, or zero.
func (p *Peer) GetLastPartialArrival() time.Duration { return p.liveness.lastPartialArrival }

// GetSilence returns the time since the neighbor was last heard.
func (p *Peer) GetSilence() time.Duration { return p.set.config.Loop.Now() - p.liveness.lastHeard }

// IsSuspected reports whether the neighbor is disconnected, or an answer from it is overdue.
func (p *Peer) IsSuspected() bool { return p.liveness.isSuspected }

// IsReachable reports whether a proposal to the neighbor may be answered.
func (p *Peer) IsReachable() bool {
	config := &p.set.config
	return p.IsUsable() && (!p.liveness.isSuspected || config.Loop.Now()-p.liveness.lastHeard < config.RequestTimeout/2+p.set.diskAllowance)
}

// GetSuspicionCount returns how many times a neighbor has become suspected.
func (s *Set) GetSuspicionCount() uint64 { return s.suspicionCount }

// CheckPeers dials, suspects and disconnects neighbors. lateness is the time for
// which this process did not run, and which says nothing about them. diskAllowance is the silence that a slow disk explains.
func (s *Set) CheckPeers(now, lateness, diskAllowance time.Duration) {
	s.diskAllowance = diskAllowance
	timeouts := eventloop.NewSilenceTimeouts(2 * s.config.RequestTimeout)
	for _, neighbor := range s.peers {
		state := &neighbor.liveness
		neighbor.checkProgress()
		if state.waitingSince != 0 {
			state.waitingSince = min(now, state.waitingSince+lateness)
		} else if link := neighbor.Link; link != nil && (len(link.replyHandlers) > 0 || link.IsAwaitingVotes) {
			state.waitingSince = now
		}
		silence := time.Duration(0)
		if state.waitingSince != 0 {
			silence = now - state.waitingSince - s.diskAllowance
		}
		if neighbor.Link != nil && timeouts.HasExpired(neighbor.Link.Connection, silence) {
			s.Disconnect(neighbor)
		}
		// Under load answers overlap, so typicalWait can be far below the round trip: a neighbor
		// in another region sends a message every 2 ms, and after a pause in the writes none for 80 ms.
		if !state.isSuspected && (neighbor.Link == nil || silence > s.config.SuspicionTimeout+4*state.typicalWait+neighbor.Link.ShortestRoundTrip) {
			state.isSuspected = true
			s.suspicionCount++
		}
		s.dialIfDue(neighbor)
	}
}

// ReportSuspects passes each suspected voter to report, once: a client then measures that voter itself. A node that has heard
// from no other neighbor meanwhile may itself be the one cut off, and reports only itself, once in each RetryInterval.
func (s *Set) ReportSuspects(now time.Duration, report func(suspect ring.NodeID)) {
	isIsolated := !slices.ContainsFunc(s.peers, func(other *Peer) bool { return other.relation == RelationVoter && !other.IsSuspected() })
	for _, neighbor := range s.peers {
		state := &neighbor.liveness
		if !state.isSuspected || now < state.nextHint || neighbor.relation != RelationVoter {
			continue
		}
		switch {
		case isIsolated:
			report(s.self)
			state.nextHint = now + s.config.RetryInterval
		case neighbor.Link == nil || slices.ContainsFunc(s.peers, func(other *Peer) bool {
			return other.liveness.lastHeard > state.waitingSince+s.config.SuspicionTimeout/2
		}):
			report(neighbor.ID)
			state.nextHint = math.MaxInt64
		}
	}
}
