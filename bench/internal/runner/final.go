package runner

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

const (
	finalReadBatchSize   = 256
	finalReadConcurrency = 8
)

func (r *runner) waitForConvergence(ctx context.Context) error {
	return target.RetryUntilSuccess(ctx, 200*time.Millisecond, func() error { return r.cluster.CheckConvergence(ctx) })
}

// checkFinalState checks the promises that hold once writes and faults have ended.
func (r *runner) checkFinalState(ctx context.Context, result *Result) error {
	start := time.Now()
	convergenceContext, cancel := context.WithTimeout(ctx, convergenceLimit)
	defer cancel()
	err := r.waitForConvergence(convergenceContext)
	result.ConvergenceSeconds = roundNumber(time.Since(start).Seconds())
	if err != nil {
		r.violations.Report(check.ConvergenceTimeout, "after %v: %v", convergenceLimit, err)
	} else if err := r.cluster.VerifyValues(ctx); err != nil {
		r.violations.Report(check.ReplicaMismatch, "%v", err)
	}

	subscribers := r.listLiveSubscribers()
	for _, subscriber := range subscribers {
		for !subscriber.IsCaughtUp() && convergenceContext.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		subscriber.Finish()
	}
	if err := r.readAllKeys(ctx); err != nil {
		r.violations.Report(check.UnreadableAfterRun, "%v", err)
	}
	for _, class := range r.classes {
		class.CheckFailedWrites()
	}
	r.faults.checkQuorumRule()
	for _, process := range r.servers.GetProcesses() {
		for _, crash := range process.GetCrashes() {
			r.violations.Report(check.ServerCrash, "%v", crash)
		}
	}
	return ctx.Err()
}

// listLiveSubscribers omits the application nodes that a permanent fault keeps from receiving.
func (r *runner) listLiveSubscribers() (subscribers []*check.Subscriber) {
	for _, node := range r.applications {
		if s := node.getActiveSession(); s != nil && !r.faults.hasApplicationFault(node) {
			subscribers = append(subscribers, s.subscribers...)
		}
	}
	return subscribers
}

// readAllKeys checks, through a new client, that every key holds its last saved write or a later one.
func (r *runner) readAllKeys(ctx context.Context) error {
	savedBefore := r.clock.getTime()
	connectContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	client, err := r.cluster.Connect(connectContext, target.ClientConfig{OnChange: func(target.Item) {}})
	if err != nil {
		return err
	}
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(finalReadConcurrency)
	for _, class := range r.classes {
		for first := 0; first < len(class.keys) && ctx.Err() == nil; first += finalReadBatchSize {
			group.Go(func() error { return checkKeyBatch(ctx, client, class, first, savedBefore) })
		}
	}
	return group.Wait()
}

func checkKeyBatch(ctx context.Context, client target.Client, class *class, first int, savedBefore time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, convergenceLimit)
	defer cancel()
	keys := class.keys[first:min(len(class.keys), first+finalReadBatchSize)]
	items, err := client.GetRemote(ctx, keys...)
	if err != nil {
		return err
	}
	if len(items) != len(keys) {
		return errors.New("a read of several keys returned another number of items")
	}
	for offset := range items {
		class.CheckFinalValue(first+offset, &items[offset], savedBefore)
	}
	return nil
}
