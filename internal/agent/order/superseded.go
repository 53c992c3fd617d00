package order

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	defaultSupersededTargets = 1 << 18
	// maxExcessTargets is how many targets a closed connection adds to a half-full history before it waits.
	// So a short pipeline never waits, and 4,096 connections together fill only a quarter of the history.
	maxExcessTargets = 16
)

// supersededTargets is the history of what has been written since the first hang-up in Table.closed.
type supersededTargets struct {
	maxCount int
	ranks    map[Target]targetRanks
	// closedCount is the number of targets whose highest rank belongs to a closed connection.
	closedCount int
	// forgottenRank is the highest rank that was removed to stay within maxCount.
	forgottenRank rank
}

// targetRanks has the highest rank of a target's writes, and the highest of its complete writes that may have been applied.
type targetRanks struct{ submitted, applied rank }

func (s *supersededTargets) clear() { s.ranks, s.closedCount = nil, 0 }

func (s *supersededTargets) isHalfFull() bool { return len(s.ranks) >= s.maxCount/2 }

// isFilledByClosed reports whether closed connections must wait. They always have a quarter of the history: if open connections
// fill it, a wait prevents no overflow, and only exposes the waiting connection to it.
func (s *supersededTargets) isFilledByClosed() bool {
	return s.isHalfFull() && s.closedCount >= s.maxCount/4
}

func (s *supersededTargets) countTarget(highest rank, delta int) {
	if highest.connectionID != 0 {
		s.closedCount += delta
	}
	invariant.Check(s.closedCount >= 0, "the history counts %d targets of closed connections", s.closedCount)
}

// addTarget records a submission. Past maxCount it forgets the targets up to the median rank, so
// at least half of maxCount have followed the hang-up of each connection that it then refuses.
func (s *supersededTargets) addTarget(target Target, submitted rank) {
	ranks := s.ranks[target]
	if !submitted.isAfter(s.forgottenRank) || !submitted.isAfter(ranks.submitted) {
		return
	}
	setEntry(&s.ranks, target, targetRanks{submitted, ranks.applied})
	s.countTarget(ranks.submitted, -1)
	if s.countTarget(submitted, 1); len(s.ranks) <= s.maxCount {
		return
	}
	sorted := make([]rank, 0, len(s.ranks))
	for _, ranks := range s.ranks {
		sorted = append(sorted, ranks.submitted)
	}
	slices.SortFunc(sorted, rank.compare)
	s.forgottenRank = sorted[len(sorted)/2]
	s.removeThrough(s.forgottenRank)
}

func (s *supersededTargets) recordApplied(target Target, applied rank) {
	if ranks, isKnown := s.ranks[target]; isKnown && applied.isAfter(ranks.applied) {
		s.ranks[target] = targetRanks{ranks.submitted, applied}
	}
}

// removeThrough removes the targets that have no write above last.
func (s *supersededTargets) removeThrough(last rank) {
	for target, ranks := range s.ranks {
		if !ranks.submitted.isAfter(last) {
			delete(s.ranks, target)
			s.countTarget(ranks.submitted, -1)
		}
	}
}

// throttle keeps closed connections from overflowing supersededTargets, which would refuse the writes of those that
// hung up before them. The first closed connection adds nothing to that history, and never waits.
type throttle struct {
	// excessCount counts toward maxExcessTargets.
	excessCount int
	// idleSince is the start of the first wait for this connection since its last write, or zero.
	idleSince time.Duration
}

func (c *Connection) countClosedWrite(targetCount int, now time.Duration) {
	if t := c.table; c.isClosed && t.closed[0] == c && c.throttle.idleSince != 0 {
		c.throttle.idleSince = now
	} else if c.isClosed && t.closed[0] != c && t.superseded.isFilledByClosed() {
		c.throttle.excessCount += targetCount
	}
}

// MayBeThrottled reports whether GetThrottleDelay may be positive. The connection's own goroutine may call it without serialization.
func (c *Connection) MayBeThrottled() bool { return c.throttle.excessCount >= maxExcessTargets }

// GetThrottleDelay returns how long the connection should wait before its next command, or until a wake. It then asks again.
func (c *Connection) GetThrottleDelay(now time.Duration) (delay time.Duration) {
	if t := c.table; c.MayBeThrottled() && t.superseded.isFilledByClosed() && t.closed[0] != c {
		first := &t.closed[0].throttle
		if first.idleSince == 0 {
			first.idleSince = now
		}
		delay = first.idleSince + t.config.StallTimeout - now
	}
	if delay <= 0 {
		c.throttle.excessCount = 0
	}
	return max(delay, 0)
}
