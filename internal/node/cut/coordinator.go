package cut

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Config configures a Coordinator. A zero tuning field selects its default.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	// Ring lists the nodes to ask. It may be out of date: each node reports its own ranges.
	Ring *ring.Ring
	// Retention is the time for which nodes keep the cut after the coordinator has
	// stopped. It is at least 6 times RequestTimeout.
	Retention time.Duration
	// StallTimeout is the time after which a read fails if one page makes no progress, unless it is zero.
	StallTimeout time.Duration

	// HoldMargin (40 ms) is what the limit of a hold adds to four measured round trips.
	// A hold lasts one round trip unless a node or the coordinator fails.
	HoldMargin time.Duration
	// RequestTimeout (5 s) bounds one request to one node. A node waits for the pending records of its snapshot for a quarter of that.
	RequestTimeout time.Duration
	// PageKeyCount (2,048) limits the keys of a page.
	PageKeyCount int
	// MaxOpenPages (32) limits the pages that are being read or handled.
	MaxOpenPages int
}

// Coordinator takes or resumes one cut, and reads it. After a failure, close it and use a new one.
type Coordinator struct {
	config Config
	// id is the nonce of the cut's number, and series is Round.Series.
	id, series uint64
	links      []*link
	// parts is set once the cut exists. It covers every slot.
	parts        []Part
	renewalTimer eventloop.Timer
	isClosed     bool
	// snapshotDelays is Plan.SnapshotDelays of the cut of the archive that is being read.
	snapshotDelays map[ring.NodeID]time.Duration
	// isClaimSlow says that the last round of MarkCut took over maxClaimDuration.
	isClaimSlow bool
}

// NewCoordinator returns a coordinator with no cut.
func NewCoordinator(config Config) *Coordinator {
	config.HoldMargin = cmp.Or(config.HoldMargin, 40*time.Millisecond)
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 5*time.Second)
	config.PageKeyCount = cmp.Or(config.PageKeyCount, maxPageKeys/2)
	config.MaxOpenPages = cmp.Or(config.MaxOpenPages, 32)
	config.Retention = max(config.Retention, 6*config.RequestTimeout)
	c := &Coordinator{config: config}
	for _, member := range config.Ring.Nodes {
		c.links = append(c.links, newLink(c, member))
	}
	return c
}

// findLinks returns the links to the nodes with ids. It skips a node that is not in Config.Ring.
func (c *Coordinator) findLinks(ids []ring.NodeID) (found []*link) {
	for _, id := range ids {
		if index := slices.IndexFunc(c.links, func(candidate *link) bool { return candidate.node == id }); index >= 0 {
			found = append(found, c.links[index])
		}
	}
	return found
}

// ExplainTimeout returns err with some of the nodes whose replies are outstanding.
func (c *Coordinator) ExplainTimeout(err error) error {
	causes := []error{err}
	for _, awaited := range c.links {
		if awaited.HasOpenCalls() && len(causes) <= maxReportedFailures {
			causes = append(causes, fmt.Errorf("node %s: %s", awaited.Address, awaited.GetPhase().DescribeWait()))
		}
	}
	return errors.Join(causes...)
}

// newRound returns a round outside a hold, which can afford to wait for a slow node.
func (c *Coordinator) newRound(action wire.SnapshotAction, done func(*round, error)) *round {
	return &round{
		command: wire.SnapshotCommand{Action: action, Duration: c.config.Retention, SettleTimeout: c.config.RequestTimeout / 4},
		timeout: c.config.RequestTimeout, gracePeriod: c.config.RequestTimeout / 10, done: done,
	}
}

// TakeCut makes one attempt to take a cut. It has every write that was saved before the call.
// base comes from NewExport or Round.GetBase. The counter of its number must be at least that of every earlier attempt of the export.
func (c *Coordinator) TakeCut(base Round, onTaken func(Round, error)) {
	if c.id, c.series = base.Number.Nonce, base.Series; c.id != 0 {
		// A node that misses the new cut, or is of release 0.5, would keep the old snapshot until it expires.
		c.discardOn(c.links)
	}
	c.id = c.config.Loop.Random().Uint64() | 1
	plan := Plan{Round: Round{Series: base.Series, Number: wire.CutNumber{Counter: base.Number.Counter + 1, Nonce: c.id}, Since: base.Since}}
	done := func(err error) {
		if err == nil {
			plan.ContinueCopy(base, base.Age)
			// The snapshots of an export show one instant, so it stores the TTLs that they have. Only a later round needs their delays.
			plan.TTLMargin += slices.Max(slices.AppendSeq([]time.Duration{0}, maps.Values(plan.SnapshotDelays)))
		}
		onTaken(plan.Round, err)
	}
	// The first probe connects and finds the live nodes, so that the second one measures only a round trip.
	connect := c.newRound(wire.SnapshotProbe, func(connected *round, err error) {
		if err != nil {
			done(err)
			return
		}
		start := c.config.Loop.Now()
		probe := c.newRound(wire.SnapshotProbe, func(probed *round, err error) {
			if err != nil {
				done(err)
				return
			}
			holdLimit := min(4*(c.config.Loop.Now()-start)+c.config.HoldMargin, MaxHoldDuration)
			c.holdAndCapture(probed.responders, holdLimit, &plan, done)
		})
		probe.gracePeriod = c.config.HoldMargin / 4
		c.startRound(connected.responders, probe)
	})
	c.startRound(c.links, connect)
}

func (c *Coordinator) holdAndCapture(links []*link, holdLimit time.Duration, plan *Plan, done func(error)) {
	hold := &round{command: wire.SnapshotCommand{Action: wire.SnapshotHold, Duration: holdLimit}, timeout: holdLimit, gracePeriod: holdLimit / 4}
	hold.done = func(held *round, err error) {
		if err != nil {
			c.discardOn(links)
			done(err)
			return
		}
		// This is the time T of the package comment. A node that answers later may have begun its hold after T.
		capture := c.newRound(wire.SnapshotCapture, func(captured *round, err error) {
			if err != nil {
				c.discardOn(held.responders)
			}
			c.completePlan(plan, captured, err, done)
		})
		capture.command.Counter, capture.command.Since = plan.Number.Counter, plan.Since
		c.startRound(held.responders, capture)
		c.discardOn(excludeLinks(links, held.responders))
	}
	c.startRound(links, hold)
}

func excludeLinks(links, excluded []*link) []*link {
	return slices.DeleteFunc(slices.Clone(links), func(candidate *link) bool { return slices.Contains(excluded, candidate) })
}

// ResumeCut finds the snapshots of the cut of resumed. It fails if a range has fewer than two.
func (c *Coordinator) ResumeCut(resumed Round, done func(error)) {
	c.id, c.series = resumed.Number.Nonce, resumed.Series
	c.startRound(c.links, c.newRound(wire.SnapshotRenew, func(renewed *round, err error) { c.adoptParts(renewed, err, done) }))
}

func (c *Coordinator) adoptParts(ended *round, err error, done func(error)) {
	if err == nil {
		c.parts = ended.parts
		c.scheduleRenewal(ended.responders)
	}
	done(err)
}

// scheduleRenewal keeps the snapshots that no read uses, and notices that a failed node is back.
func (c *Coordinator) scheduleRenewal(links []*link) {
	c.stopRenewal()
	c.renewalTimer = c.runAfter(c.config.RequestTimeout, func() {
		for _, target := range links {
			target.sendCommand(wire.SnapshotCommand{Action: wire.SnapshotRenew}, c.config.RequestTimeout, func(*wire.SnapshotReply, error) {})
		}
		c.scheduleRenewal(links)
	})
}

func (c *Coordinator) stopRenewal() {
	if c.renewalTimer != nil {
		c.renewalTimer.Stop()
	}
}

func (c *Coordinator) discardOn(links []*link) {
	for _, target := range links {
		target.sendCommand(wire.SnapshotCommand{Action: wire.SnapshotDiscard}, c.config.RequestTimeout, func(*wire.SnapshotReply, error) {})
	}
}

// DiscardCut ends the export, and frees its snapshots and changed keys. A node that it does not reach keeps its own for Config.Retention.
func (c *Coordinator) DiscardCut(done func()) {
	discard := c.newRound(wire.SnapshotDiscard, func(*round, error) { done() })
	discard.timeout, discard.command.EndsSeries = discard.gracePeriod, true
	c.startRound(c.links, discard)
}

// Close ends all connections. No callback runs afterwards, and the nodes keep their snapshots.
func (c *Coordinator) Close() {
	c.isClosed = true
	for _, closed := range c.links {
		closed.Disconnect(errors.New("the coordinator was closed"))
	}
}

// runAfter runs callback after delay, unless the coordinator is closed first.
func (c *Coordinator) runAfter(delay time.Duration, callback func()) eventloop.Timer {
	return c.config.Loop.After(delay, func() {
		if !c.isClosed {
			callback()
		}
	})
}
