package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// exporter takes one backup after another, as ringkv export does. It reads slowly, so
// that faults and writes fall within an export, and is sometimes interrupted, to resume or to take a new cut.
type exporter struct {
	cluster *cluster
	process *simnet.Process
	// isLast ends the series at the next complete backup.
	isLast, isStopped bool
	maxPageDelay      time.Duration
	cuts              []history.Cut

	coordinator *cut.Coordinator
	current     history.Cut
	// round is the last of current, and intervals holds the scan interval of each of its pages.
	round     cut.Round
	intervals []wire.ScanInterval
	// hasOlderSlots says that some slots of current are from an earlier round.
	hasOlderSlots bool
}

func startExporter(c *cluster) *exporter {
	e := &exporter{cluster: c, process: c.StartProcess("exporter")}
	e.maxPageDelay = c.settings.faultDuration * pickElement[time.Duration](c.random, 0, 1, 8) / 32
	e.startBackup()
	return e
}

func (e *exporter) replaceCoordinator() {
	c := e.cluster
	if e.coordinator != nil {
		e.coordinator.Close()
	}
	timeout := c.settings.node.Replica.RequestTimeout
	e.coordinator = cut.NewCoordinator(cut.Config{
		Loop: e.process, Network: e.process, Ring: c.ring, RequestTimeout: timeout, StallTimeout: 2 * timeout,
		HoldMargin: pickElement(c.random, millisecond, 10*millisecond), PageKeyCount: pickElement(c.random, 1, 2, 64),
		MaxOpenPages: pickElement(c.random, 1, 32, 32),
	})
}

func (e *exporter) startBackup() {
	e.current = history.Cut{Records: map[string]history.CutRecord{}}
	e.takeCut(cut.NewExport(e.process.Random().Uint64() | 1))
}

func (e *exporter) startRound() { e.takeCut(e.round.GetBase(e.intervals)) }

func (e *exporter) takeCut(base cut.Round) {
	c := e.cluster
	e.replaceCoordinator()
	e.current.Start = c.Now()
	e.coordinator.TakeCut(base, func(taken cut.Round, err error) {
		c.logf("exporter took cut %+v: %v", taken, err)
		if e.current.End = c.Now(); err != nil {
			base.Number = taken.Number
			e.process.After(c.settings.faultDuration/8, func() { e.takeCut(base) })
			return
		}
		e.round, e.intervals, e.hasOlderSlots = taken, nil, len(taken.Stale.Invert()) > 0
		maps.DeleteFunc(e.current.Records, func(key string, _ history.CutRecord) bool { return hasKey(taken.Stale, key) })
		e.readRound()
	})
}

func hasKey(slots cut.Spans, key string) bool {
	return slices.ContainsFunc(slots, func(span ring.Span) bool { return span.Contains(ring.HashKey(key)) })
}

// readRound reads the changes or else the stale slots, and then calls itself.
func (e *exporter) readRound() {
	c, reading := e.cluster, e.coordinator
	changed, stale := e.round.ListUnread(e.intervals)
	selection := cut.Selection{Intervals: changed, Since: e.round.Since}
	if len(changed) == 0 {
		selection = cut.Selection{Intervals: stale, Yields: true}
	}
	if len(selection.Intervals) == 0 {
		e.endBackup()
		return
	}
	needsNewCut := false
	reading.ReadCut(selection, func(page cut.Page, done func()) {
		needsNewCut = needsNewCut || page.NeedsNewCut
		switch c.random.IntN(64) {
		case 0:
			e.resumeCut()
		case 1, 2:
			e.startRound()
		default:
			e.addPage(page)
			e.process.After(drawDuration(c.random, 0, e.maxPageDelay), done)
		}
	}, func(err error) {
		c.logf("exporter read cut %v: %v: %v", e.round.Number, e.current.Records, err)
		unreadChanged, unreadStale := e.round.ListUnread(e.intervals)
		switch {
		case errors.Is(err, cut.ErrLost):
			e.startRound()
		case err != nil:
			e.resumeCut()
		case len(unreadChanged) > 0 || selection.Yields && len(unreadStale) > 0 && !needsNewCut:
			c.fail(fmt.Errorf("%w: a read that no node asked to end omits %v", history.ErrInconsistentCut, slices.Concat(unreadChanged, unreadStale)))
		case selection.Yields && len(unreadStale) > 0:
			e.startRound()
		default:
			e.readRound()
		}
	})
}

func (e *exporter) endBackup() {
	c, reading := e.cluster, e.coordinator
	if missing := cut.ListMissingIntervals(e.intervals); len(missing) > 0 {
		c.fail(fmt.Errorf("%w: its pages omit or repeat %v", history.ErrInconsistentCut, missing))
	}
	e.cuts = append(e.cuts, e.current)
	if c.counts[Backups]++; e.hasOlderSlots {
		c.counts[ContinuedBackups]++
	}
	reading.DiscardCut(func() {
		if e.isStopped = e.isLast; e.isStopped {
			reading.Close()
		} else {
			e.startBackup()
		}
	})
}

func (e *exporter) addPage(page cut.Page) {
	e.intervals = append(e.intervals, page.Interval)
	for _, read := range page.Records {
		position := wire.GetScanPosition(read.Key)
		_, isRepeated := e.current.Records[read.Key]
		if isRepeated && hasKey(e.round.Stale, read.Key) || position.Compare(page.Interval.Start) < 0 || position.Compare(page.Interval.End) >= 0 {
			e.cluster.fail(fmt.Errorf("%w: key %q is repeated, or outside its page %v", history.ErrInconsistentCut, read.Key, page.Interval))
		}
		if delete(e.current.Records, read.Key); !cut.IsAbsent(&read.Header) {
			e.current.Records[read.Key] = history.CutRecord{Content: e.cluster.decodeContent(&read), Version: read.Version}
		}
	}
}

// resumeCut continues with a new coordinator, at the same cut if it can.
func (e *exporter) resumeCut() {
	e.replaceCoordinator()
	e.coordinator.ResumeCut(e.round, func(err error) {
		if err == nil {
			e.cluster.counts[ResumedBackups]++
			e.readRound()
		} else {
			e.startRound()
		}
	})
}

// finishBackups waits for one more backup, which must succeed once the faults have ended, and
// checks them all. No node may be left with a snapshot.
func (e *exporter) finishBackups() {
	c := e.cluster
	e.isLast = true
	c.waitUntil("a backup", func() bool { return e.isStopped })
	if err := c.history.CheckCuts(e.cuts); err != nil {
		c.fail(err)
	}
	c.waitUntil("every snapshot to end", func() bool {
		return !slices.ContainsFunc(c.machines, func(m *machine) bool { return m.isRunning() && m.node.GetCutParticipant().GetSnapshotCount() > 0 })
	})
}
