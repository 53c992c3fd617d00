package runner

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/histogram"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

// restartRetryDelay is the time after which a restarting application node repeats a failed step.
const restartRetryDelay = 200 * time.Millisecond

// MergedRestart has the times from a restart of all clients until the last had closed, and until the median
// and the last one had opened their writers and loaded their working sets again.
type MergedRestart struct {
	ClientCount   int64   `json:"clients"`
	CloseSeconds  float64 `json:"close_s"`
	MedianSeconds float64 `json:"median_s"`
	MaxSeconds    float64 `json:"max_s"`
}

// summarizeRestart returns nil for a run without a restart.
func (s *ShareResult) summarizeRestart() *MergedRestart {
	if s.RestartTime.GetCount() == 0 {
		return nil
	}
	return &MergedRestart{
		ClientCount: s.RestartTime.GetCount(), CloseSeconds: s.RestartCloseTime.GetQuantileMilliseconds(1) / 1000,
		MedianSeconds: s.RestartTime.GetQuantileMilliseconds(0.5) / 1000, MaxSeconds: s.RestartTime.GetQuantileMilliseconds(1) / 1000,
	}
}

// restartApplications replaces the client of every local application node at Share.RestartTime, all at once.
// A node issues the writes that came due meanwhile as soon as its writers are open.
func (r *shareRunner) restartApplications(ctx context.Context) error {
	if !r.clock.sleepUntil(ctx, r.share.RestartTime) {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var mutex sync.Mutex
	recordTime := func(times *histogram.Histogram) {
		mutex.Lock()
		defer mutex.Unlock()
		times.Record(r.clock.getTime() - r.share.RestartTime)
	}
	var group errgroup.Group
	for _, node := range r.applications {
		if !r.isLocal(node) {
			continue
		}
		group.Go(func() error {
			node.endSessionAndPause(true)()
			recordTime(&r.result.RestartCloseTime)
			if err := r.repeatUntilSuccess(ctx, "restart: connect", node.connect); err != nil {
				return err
			}
			node.resume()
			if err := r.repeatUntilSuccess(ctx, "restart: watch", node.watchWorkingSets); err != nil {
				return err
			}
			recordTime(&r.result.RestartTime)
			return nil
		})
	}
	return group.Wait()
}

// repeatUntilSuccess counts each failure of step as an error of kind.
func (r *shareRunner) repeatUntilSuccess(ctx context.Context, kind string, step func(context.Context) error) error {
	return target.RetryUntilSuccess(ctx, restartRetryDelay, func() error {
		err := step(ctx)
		r.errors.add(kind, err)
		return err
	})
}
