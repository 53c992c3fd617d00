package cut

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A snapshot cannot tell whether an intent will be committed, so it omits each range that has one. Any two
// snapshots of a range then hold each commit whole or not at all. A pause of commits before the hold leaves no intent.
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
	var poll func()
	poll = func() {
		if p.isClosed {
			return
		}
		if voted := p.listVotedRanges(); p.pause == started && len(p.omitIntentRanges(slices.Clone(voted))) < len(voted) {
			p.loop.After(pausePollInterval, poll)
		} else {
			connection.Send(&wire.SnapshotReply{RequestID: command.RequestID, Ranges: voted})
		}
	}
	poll()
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

func (p *Participant) omitIntentRanges(ranges []wire.SnapshotRange) []wire.SnapshotRange {
	slots := p.host.ListIntentSlots()
	return slices.DeleteFunc(ranges, func(candidate wire.SnapshotRange) bool {
		return slices.ContainsFunc(slots, func(slot ring.Slot) bool { return candidate.Contains(slot) })
	})
}
