package cut

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A snapshot cannot tell whether an intent will be committed, so it omits each range that has one. Any two
// snapshots of a range then hold each commit whole or not at all. A pause of commits before the hold leaves no intent.
// It stops the commits of every range, so it starts only after a quorum of each has shown that it decides its intents.
const (
	// maxPauseDuration bounds a pause, whatever a coordinator asks for.
	maxPauseDuration  = 2 * MaxHoldDuration
	pausePollInterval = time.Millisecond
	// pauseRoundCount is two: a node that answers the first round may yet accept an intent from one that has not.
	pauseRoundCount = 2
)

// pause keeps a node from originating commits, for one cut.
type pause struct {
	cutID uint64
	// connection is the coordinator's.
	connection eventloop.Connection
	timer      eventloop.Timer
}

// awaitDecisions calls next once a quorum of every range has decided the commits that it has now. It pauses none.
func (c *Coordinator) awaitDecisions(links []*link, next func(), done func(error)) {
	decided := c.newRound(wire.SnapshotProbe, func(_ *round, err error) {
		if err != nil {
			done(fmt.Errorf("wait for open commits: %w", err))
		} else {
			next()
		}
	})
	decided.duration, decided.gracePeriod = min(c.config.RequestTimeout/2, maxPauseDuration), 0
	c.startRound(links, decided)
}

// pauseCommits calls next after roundCount rounds, in each of which a quorum has had no intent.
func (c *Coordinator) pauseCommits(links []*link, roundCount int, next func(), done func(error)) {
	paused := c.newRound(wire.SnapshotPause, func(_ *round, err error) {
		switch {
		case err != nil:
			c.discardOn(links)
			done(err)
		case roundCount > 1:
			c.pauseCommits(links, roundCount-1, next, done)
		default:
			next()
		}
	})
	paused.duration, paused.gracePeriod = c.config.RequestTimeout, c.config.HoldMargin/4
	c.startRound(links, paused)
}

// handlePause answers once the node has no intent, or the pause has ended.
func (p *Participant) handlePause(connection eventloop.Connection, command *wire.SnapshotCommand) {
	if p.pause == nil || p.pause.cutID != command.Target.CutID {
		p.endPause()
		p.pause = &pause{command.Target.CutID, connection, p.loop.After(min(command.Duration, maxPauseDuration), p.endPause)}
		p.host.SetCommitsPaused(true)
	}
	started := p.pause
	p.awaitIntents(connection, command, p.loop.Now(), func(time.Duration) bool { return p.pause == started })
}

// awaitIntents answers command once the node has no intent that isAwaited, given the time at which it was first seen.
// A range with one that has outlasted the command's duration is omitted, and holds up no other.
func (p *Participant) awaitIntents(connection eventloop.Connection, command *wire.SnapshotCommand, now time.Duration, isAwaited func(seenAt time.Duration) bool) {
	if p.isClosed {
		return
	}
	previousTimes := p.intentTimes
	p.intentTimes = map[wire.KeyVersion]time.Duration{}
	var overdue, awaited []wire.KeyVersion
	for _, intent := range p.host.ListIntents() {
		seenAt, isKnown := previousTimes[intent]
		if !isKnown {
			seenAt = now
		}
		if p.intentTimes[intent] = seenAt; now-seenAt >= min(command.Duration, maxPauseDuration) {
			overdue = append(overdue, intent)
		} else if isAwaited(seenAt) {
			awaited = append(awaited, intent)
		}
	}
	if voted := omitRanges(p.listVotedRanges(), overdue); len(omitRanges(slices.Clone(voted), awaited)) < len(voted) {
		p.loop.After(pausePollInterval, func() { p.awaitIntents(connection, command, p.loop.Now(), isAwaited) })
	} else {
		connection.Send(&wire.SnapshotReply{RequestID: command.RequestID, Ranges: voted})
	}
}

func (p *Participant) endPause() {
	if p.pause != nil {
		p.pause.timer.Stop()
		p.pause = nil
		p.host.SetCommitsPaused(false)
	}
}

// endPauseOf ends the pause if it belongs to the cut of a command that is past it.
func (p *Participant) endPauseOf(command *wire.SnapshotCommand) {
	isPast := command.Action == wire.SnapshotCapture || command.Action == wire.SnapshotDiscard
	if isPast && p.pause != nil && p.pause.cutID == command.Target.CutID {
		p.endPause()
	}
}

// omitRanges removes from ranges those that have one of intents.
func omitRanges(ranges []wire.SnapshotRange, intents []wire.KeyVersion) []wire.SnapshotRange {
	return slices.DeleteFunc(ranges, func(candidate wire.SnapshotRange) bool {
		return slices.ContainsFunc(intents, func(intent wire.KeyVersion) bool { return candidate.Contains(ring.HashKey(intent.Key)) })
	})
}
