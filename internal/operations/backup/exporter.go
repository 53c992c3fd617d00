package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxSetbackCount limits the rounds that lose their cut or copied slots, without the export coming further than before.
	maxSetbackCount = 4
	// maxLaggingRoundCount is the number of rounds that do not reduce a backlog of changes, after which new cuts are of no use.
	maxLaggingRoundCount = 3
)

var errSlowDestination = errors.New("the destination takes the backup more slowly than the cluster's keys change")

// exporter writes the rounds of one backup: see cut.Round. It stays with a cut until a node asks for a new one, so most backups have one round.
type exporter struct {
	config ExportConfig
	// openOutput returns the backup from offset on. Unless canTruncate, it is called once.
	openOutput  func(offset int64) (io.Writer, error)
	canTruncate bool
	// output is nil before the first round.
	output *encoder

	// round is the last of the backup, and intervals has those of its pages. hasCut says that the source has its cut.
	round     admin.ExportRound
	intervals []wire.ScanInterval
	hasCut    bool
	// resumedKeyCount and hasEarlierCut are for the Summary.
	resumedKeyCount uint64
	hasEarlierCut   bool

	// backlogCount is the number of changes in the last round, if a node asked for a new cut before they were read, and otherwise zero.
	backlogCount, laggingRoundCount int
	// mostSlotCount is the highest number of slots that the backup has had.
	mostSlotCount, setbackCount int
	// isCutLost says that the last round has counted as a setback.
	isCutLost bool
}

func (e *exporter) openEncoder(state fileState) error {
	output, err := e.openOutput(state.offset)
	if err == nil {
		e.output, err = newEncoder(output, state)
	}
	if err == nil && state.offset == 0 {
		err = e.output.writeHeader(e.config.Header)
	}
	return err
}

// runRounds completes the backup. Its summary describes the output even after an error.
func (e *exporter) runRounds(ctx context.Context) (summary Summary, err error) {
	for isComplete := false; err == nil && !isComplete; e.hasCut = false {
		if !e.hasCut {
			if err = e.startRound(ctx); err != nil {
				break
			}
		}
		err = e.readRound(ctx)
		isComplete = err == nil && len(cut.ListMissingIntervals(e.intervals)) == 0
		if slotCount := e.countSlots(); slotCount > e.mostSlotCount && e.laggingRoundCount < maxLaggingRoundCount {
			e.mostSlotCount, e.setbackCount = slotCount, 0
		}
		if e.isCutLost = errors.Is(err, cut.ErrLost); e.isCutLost {
			err = e.recordSetback(err)
		}
	}
	if err == nil {
		err = e.output.writeTrailer()
	}
	if e.output != nil {
		summary = Summary{
			KeyCount: e.output.entryCount, RoundCount: e.output.roundCount, FileBytes: e.output.offset,
			ResumedKeyCount: e.resumedKeyCount, HasEarlierCut: e.hasEarlierCut,
		}
	}
	return summary, err
}

// countSlots returns the number of slots that the next round need not copy, if the nodes list their changes.
func (e *exporter) countSlots() int {
	return ring.SlotCount - e.round.GetBase(e.intervals).Stale.CountSlots()
}

// recordSetback returns cause if the export must give up.
func (e *exporter) recordSetback(cause error) error {
	switch e.setbackCount++; {
	case e.laggingRoundCount >= maxLaggingRoundCount:
		return fmt.Errorf("%w: %w", errSlowDestination, cause)
	case e.setbackCount >= maxSetbackCount:
		return fmt.Errorf("no progress in %d rounds, because of failures or because %w: %w", e.setbackCount, errSlowDestination, cause)
	}
	e.config.Logger.Warn("continuing with a new cut", "error", cause)
	return nil
}

func (e *exporter) startRound(ctx context.Context) error {
	base := e.round.GetBase(e.intervals)
	if e.output == nil {
		base = cut.NewExport(rand.Uint64() | 1)
	}
	next, err := e.config.Source.TakeCut(ctx, base)
	if err != nil {
		return fmt.Errorf("take a cut: %w", err)
	}
	if lostCount := next.Stale.CountSlots() - base.Stale.CountSlots(); lostCount > 0 && !e.isCutLost {
		if err := e.recordSetback(fmt.Errorf("%w: the nodes no longer know what has changed in %d copied slots", cut.ErrLost, lostCount)); err != nil {
			return err
		}
	}
	if e.output == nil || e.canTruncate && next.Stale.CountSlots() == ring.SlotCount {
		if e.output != nil {
			e.config.Logger.Warn("starting over with a new cut, since the nodes do not know what has changed")
		}
		if err := e.openEncoder(fileState{}); err != nil {
			return err
		}
		e.resumedKeyCount = 0
	}
	e.round, e.intervals, e.hasEarlierCut = next, nil, false
	return e.output.writeRound(next)
}

// readRound writes the changes of the round, and then stale slots until a node asks for a new cut.
func (e *exporter) readRound(ctx context.Context) error {
	changed, stale := e.round.ListUnread(e.intervals)
	changeCount, needsNewCut, err := e.readPages(ctx, cut.Selection{Intervals: changed, Since: e.round.Since})
	switch {
	case !needsNewCut:
		changeCount, e.laggingRoundCount = 0, 0
	case e.backlogCount > 0 && changeCount >= e.backlogCount:
		e.laggingRoundCount++
	}
	// If the changes alone take a whole round, one cut may still last: the same keys may be changing again and again.
	isLagging := e.laggingRoundCount >= maxLaggingRoundCount
	if e.backlogCount = changeCount; err == nil && (changeCount == 0 || isLagging) {
		_, _, err = e.readPages(ctx, cut.Selection{Intervals: stale, Yields: !isLagging})
	}
	return err
}

// readPages writes the pages of selection. It returns the number of their records, and whether any asked for a new cut.
func (e *exporter) readPages(ctx context.Context, selection cut.Selection) (recordCount int, needsNewCut bool, err error) {
	if len(selection.Intervals) == 0 {
		return 0, false, nil
	}
	hasOnlyChanges, slotCount := selection.Since != (wire.CutNumber{}), int64(e.countSlots())
	var mutex sync.Mutex
	err = e.config.Source.ReadCut(ctx, selection, func(read cut.Page) error {
		if err := writeCutPage(e.output, read, hasOnlyChanges); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		e.intervals, recordCount, needsNewCut = append(e.intervals, read.Interval), recordCount+len(read.Records), needsNewCut || read.NeedsNewCut
		if !hasOnlyChanges {
			slotCount += int64(read.Interval.End.Slot - read.Interval.Start.Slot)
			e.config.OnProgress(slotCount)
		}
		return nil
	})
	return recordCount, needsNewCut, err
}

// writeCutPage splits read into pages of bounded decompressed size.
func writeCutPage(output *encoder, read cut.Page, hasOnlyChanges bool) error {
	pages := pageBuilder{output: output, keepsTombstones: true, next: page{interval: read.Interval, hasOnlyChanges: hasOnlyChanges}}
	for _, stored := range read.Records {
		if err := pages.addRecord(stored); err != nil {
			return err
		}
	}
	return pages.endPage(read.Interval.End)
}
