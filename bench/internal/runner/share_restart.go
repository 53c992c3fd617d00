package runner

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

// restartRetryDelay is the time after which a restarting application node repeats a failed step.
const restartRetryDelay = 200 * time.Millisecond

// restartApplications replaces the client of every local application node at Share.RestartTime, all at once.
// A node issues the writes that came due meanwhile as soon as its writers are open.
func (r *shareRunner) restartApplications(ctx context.Context) error {
	if !r.clock.sleepUntil(ctx, r.share.RestartTime) {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	start := time.Now()
	var group errgroup.Group
	for _, node := range r.applications {
		if !r.isLocal(node) {
			continue
		}
		group.Go(func() error {
			node.endSessionAndPause(true)()
			r.phases.recordRequest(phaseRestartClose, start, start)
			if err := r.repeatUntilSuccess(ctx, "restart: connect", node.connect); err != nil {
				return err
			}
			r.phases.recordRequest(phaseRestartConnect, start, start)
			node.resume()
			if err := r.repeatUntilSuccess(ctx, "restart: watch", node.watchWorkingSets); err != nil {
				return err
			}
			r.phases.recordRequest(phaseRestartWatch, start, start)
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
