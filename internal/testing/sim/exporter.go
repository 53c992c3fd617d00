package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// exporter takes one backup after another, as ringkv export does. It reads slowly, so
// that faults and writes fall within an export, and is sometimes interrupted and resumes.
type exporter struct {
	cluster *cluster
	process *simnet.Process
	// isLast ends the series at the next complete backup.
	isLast, isStopped bool
	maxPageDelay      time.Duration
	cuts              []history.Cut

	coordinator *cut.Coordinator
	current     history.Cut
	// intervals holds the scan interval of each page of current.
	intervals []wire.ScanInterval
}

func startExporter(c *cluster) *exporter {
	e := &exporter{cluster: c, process: c.StartProcess("exporter")}
	e.maxPageDelay = c.settings.faultDuration * pickElement[time.Duration](c.random, 0, 1, 8) / 32
	e.takeCut()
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

func (e *exporter) takeCut() {
	c := e.cluster
	e.replaceCoordinator()
	e.current, e.intervals = history.Cut{Start: c.Now(), Records: map[string]history.CutRecord{}}, nil
	e.coordinator.TakeCut(func(err error) {
		c.logf("exporter took cut %x: %v", e.coordinator.GetID(), err)
		if e.current.End = c.Now(); err != nil {
			e.process.After(c.settings.faultDuration/8, e.takeCut)
			return
		}
		e.readCut()
	})
}

func (e *exporter) readCut() {
	c, reading := e.cluster, e.coordinator
	reading.ReadCut(cut.ListMissingIntervals(e.intervals), func(page cut.Page, done func()) {
		if c.random.IntN(64) == 0 {
			e.resumeCut()
			return
		}
		e.addPage(page)
		e.process.After(drawDuration(c.random, 0, e.maxPageDelay), done)
	}, func(err error) {
		c.logf("exporter read cut %x: %v: %v", reading.GetID(), e.current.Records, err)
		if errors.Is(err, cut.ErrLost) {
			reading.DiscardCut(e.takeCut)
			return
		}
		if err != nil {
			e.resumeCut()
			return
		}
		if missing := cut.ListMissingIntervals(e.intervals); len(missing) > 0 {
			c.fail(fmt.Errorf("%w: its pages omit or repeat %v", history.ErrInconsistentCut, missing))
		}
		e.cuts = append(e.cuts, e.current)
		c.counts[Backups]++
		reading.DiscardCut(func() {
			if e.isStopped = e.isLast; e.isStopped {
				reading.Close()
			} else {
				e.takeCut()
			}
		})
	})
}

func (e *exporter) addPage(page cut.Page) {
	e.intervals = append(e.intervals, page.Interval)
	for _, read := range page.Records {
		position := wire.GetScanPosition(read.Key)
		if _, isRepeated := e.current.Records[read.Key]; isRepeated || position.Compare(page.Interval.Start) < 0 || position.Compare(page.Interval.End) >= 0 {
			e.cluster.fail(fmt.Errorf("%w: key %q is repeated, or outside its page %v", history.ErrInconsistentCut, read.Key, page.Interval))
		}
		e.current.Records[read.Key] = history.CutRecord{Content: e.cluster.decodeContent(&read), Version: read.Version}
	}
}

// resumeCut continues with a new coordinator, or starts over.
func (e *exporter) resumeCut() {
	id := e.coordinator.GetID()
	e.replaceCoordinator()
	e.coordinator.ResumeCut(id, func(err error) {
		if err == nil {
			e.cluster.counts[ResumedBackups]++
			e.readCut()
		} else {
			e.coordinator.DiscardCut(e.takeCut)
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
