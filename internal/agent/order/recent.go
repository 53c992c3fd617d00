package order

import (
	"slices"
	"time"
)

const (
	// MinClientTimeout is the shortest time in which a client is taken to give up on a command.
	MinClientTimeout         = 10 * time.Millisecond
	defaultGenerationTargets = 100_000
)

// recentWrites is the history for closes that arrive late. TCP delivers a close after the input that precedes it, which a
// retransmission or a full window can delay. So at any time after Connection.verifiedAt, the client may have sent a command,
// closed after a timeout, and written again on another connection.
//
// Element 0 is the current generation, and element 1 the previous one.
type recentWrites [2]struct {
	start time.Duration
	// applied has each target that was submitted, with its last write that may have been applied, if any.
	applied map[Target]stamp
}

// addTargets returns the generation that has targets. A new one starts once the current one has maxCount.
func (r *recentWrites) addTargets(targets []Target, now time.Duration, maxCount int) map[Target]stamp {
	if len(r[0].applied) >= maxCount {
		r[1] = r[0]
		r[0].start, r[0].applied = now, nil
	}
	for _, target := range targets {
		setEntry(&r[0].applied, target, r[0].applied[target])
	}
	return r[0].applied
}

func (r *recentWrites) findApplied(target Target) stamp {
	if current := r[0].applied[target]; current != (stamp{}) {
		return current
	}
	return r[1].applied[target]
}

func (r *recentWrites) isCompleteSince(since time.Duration) bool { return since >= r[1].start }

// mayPrecede reports whether the client may have closed c before the write of other.
func (c *Connection) mayPrecede(other stamp) bool {
	return other != stamp{} && other.connectionID != c.id && other.submittedAt >= c.verifiedAt
}

// needsVerification reports whether the outcome of a write of targets depends on a close that may be on its way.
func (c *Connection) needsVerification(targets []Target, now time.Duration) bool {
	t := c.table
	if !t.config.HasDelayedCloses || c.recentAtClose != nil || now-c.verifiedAt < MinClientTimeout {
		return false
	}
	// A new generation needs a verification too, or the connection's own writes could displace the stamps that it needs.
	return c.verifiedAt < t.recent[0].start || slices.ContainsFunc(targets, func(target Target) bool {
		state := t.targets[target]
		return c.mayPrecede(t.recent.findApplied(target)) ||
			state != nil && slices.ContainsFunc(state.runs, func(other run) bool { return c.mayPrecede(other.last) })
	})
}

// RecordVerification records that the client had not closed the connection at openAt.
func (c *Connection) RecordVerification(openAt time.Duration) { c.verifiedAt = openAt }

// RecordDelayedClose ends a verification that has found the close. It keeps the present generations for the connection.
func (c *Connection) RecordDelayedClose() {
	if c.table.HandleHangups(c.id); c.recentAtClose == nil {
		c.recentAtClose = new(c.table.recent)
	}
}
