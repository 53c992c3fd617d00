package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// The interval between passes is a share of the shorter duration of a MaintenanceConfig, within these limits.
const (
	minPassInterval = 200 * time.Millisecond
	maxPassInterval = 15 * time.Second
	// checkDelayPerObject lengthens the interval after a check of the newest cut, which bounds the mean rate of its requests.
	checkDelayPerObject = 10 * time.Millisecond
)

// MaintenanceConfig configures RunMaintenance.
type MaintenanceConfig struct {
	// Retention is the age up to which restore points stay, and ThinAfter that up to which every cut is one. Both are positive.
	Retention, ThinAfter time.Duration
	// GetShare returns the position of this worker among the running ones, or a workerCount of zero for no work.
	// It is called concurrently. Workers that disagree only repeat or delay work.
	GetShare func() (workerIndex, workerCount int)
	Logger   *slog.Logger
}

// RunMaintenance compacts, thins and expires the archive until ctx ends. It logs failures and tries again.
// The workers take turns to merge and to scrub, and the first also makes the bases, deletes, and checks that the newest cut has all its objects.
func (a *Archive) RunMaintenance(ctx context.Context, config MaintenanceConfig) {
	var group sync.WaitGroup
	defer group.Wait()
	interval := min(max(min(config.Retention, config.ThinAfter)/basesPerRetention, minPassInterval), maxPassInterval)
	repeat := func(runPass func(workerIndex, workerCount int) error) {
		for ctx.Err() == nil {
			if workerIndex, workerCount := config.GetShare(); workerCount > 0 {
				if err := runPass(workerIndex, workerCount); err != nil && ctx.Err() == nil && !errors.Is(err, ErrNoRestorePoint) {
					config.Logger.Warn("archive maintenance failed, and will be repeated", "error", err)
				}
			}
			_ = clock.Sleep(ctx, interval) // The loop checks ctx.
		}
	}
	// Each level has its own goroutine, so that a merge of hours of cuts does not delay the merges of seconds of cuts.
	for runLevel := cutLevel + 1; runLevel <= topLevel; runLevel++ {
		group.Go(func() {
			repeat(func(workerIndex, workerCount int) error {
				return a.compactLevel(ctx, runLevel, workerIndex, workerCount)
			})
		})
	}
	group.Go(func() {
		repeat(func(workerIndex, _ int) error {
			if workerIndex > 0 {
				return nil
			}
			checked, err := a.markDamage(ctx, (*catalog).planNewestState, nil)
			if err != nil || checked.cause != nil {
				return cmp.Or(err, checked.cause)
			}
			return clock.Sleep(ctx, time.Duration(checked.objectCount)*checkDelayPerObject)
		})
	})
	group.Go(func() {
		repeat(func(workerIndex, workerCount int) error {
			startTime := time.Now()
			err := a.scrubRuns(ctx, workerIndex, workerCount, scrubPauseFactor, func(damage error) {
				config.Logger.Error("a file of the archive is damaged, and the restore points that need it are lost", "error", damage)
			})
			if err != nil {
				return fmt.Errorf("scrub: %w", err)
			}
			return clock.Sleep(ctx, config.Retention/basesPerRetention-time.Since(startTime))
		})
	})
	retention := retentionEnforcer{archive: a, retention: config.Retention, thinAfter: config.ThinAfter}
	repeat(func(workerIndex, _ int) error {
		if workerIndex > 0 {
			return nil
		}
		return retention.runPass(ctx)
	})
}
