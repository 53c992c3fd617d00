package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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

// checkFinalState checks the promises that hold once writes and faults have ended. It returns
// the resources at convergence, which leave out the reads of its own checks.
func (r *runner) checkFinalState(ctx context.Context, result *Result) (resources, error) {
	start := time.Now()
	convergenceContext, cancel := context.WithTimeout(ctx, convergenceLimit)
	defer cancel()
	err := r.waitForConvergence(convergenceContext)
	result.ConvergenceSeconds = roundNumber(time.Since(start).Seconds())
	converged := r.sampleResources(ctx)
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
	return converged, ctx.Err()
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

// readAllKeys checks that every key holds its last saved write or a later one.
func (r *runner) readAllKeys(ctx context.Context) error {
	listAllKeys := func(class *class) (keyIndexes []int) {
		for keyIndex := range class.countKeys() {
			keyIndexes = append(keyIndexes, keyIndex)
		}
		return keyIndexes
	}
	return r.readFinalValues(ctx, listAllKeys, func(class *class, keyIndex int, item *target.Item, savedBefore time.Duration) {
		class.CheckFinalValue(keyIndex, item, savedBefore)
	})
}

// finalValueFunc checks the item of one key, which must reflect every write saved before savedBefore.
type finalValueFunc func(class *class, keyIndex int, item *target.Item, savedBefore time.Duration)

// readFinalValues reads the keys that listKeys returns through a new client, and calls checkValue concurrently.
func (r *runner) readFinalValues(ctx context.Context, listKeys func(*class) []int, checkValue finalValueFunc) error {
	savedBefore := r.clock.getTime()
	connectContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	client, err := r.cluster.Connect(connectContext, target.ClientConfig{OnChange: func(target.Item) {}})
	if err != nil {
		return err
	}
	defer client.Close()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(finalReadConcurrency)
	for _, class := range r.classes {
		for keyIndexes := range slices.Chunk(listKeys(class), finalReadBatchSize) {
			if groupContext.Err() != nil {
				break
			}
			group.Go(func() error {
				items, err := readKeyBatch(groupContext, client, class, keyIndexes)
				for index := range items {
					checkValue(class, keyIndexes[index], &items[index], savedBefore)
				}
				return err
			})
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// readKeyBatch returns one item for each of keyIndexes, or none and an error.
func readKeyBatch(ctx context.Context, client target.Client, class *class, keyIndexes []int) ([]target.Item, error) {
	ctx, cancel := context.WithTimeout(ctx, convergenceLimit)
	defer cancel()
	keys := make([]string, len(keyIndexes))
	for index, keyIndex := range keyIndexes {
		keys[index] = class.getKey(keyIndex)
	}
	items, err := client.GetRemote(ctx, keys...)
	if err != nil {
		return nil, err
	}
	if len(items) != len(keys) {
		return nil, fmt.Errorf("a read of %d keys returned %d items", len(keys), len(items))
	}
	return items, nil
}
