package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// The timeout of a request to a node starts low, so that a node that stops costs little of the recovery point.
	// It doubles after every failuresPerTimeout rounds that fail in a row, and halves after successesPerTimeout that do not.
	minRequestTimeout, maxRequestTimeout    = time.Second, 8 * time.Second
	failuresPerTimeout, successesPerTimeout = 3, 64
	// The delay after a failed round doubles from minRetryDelay.
	minRetryDelay, maxRetryDelay = 10 * time.Millisecond, time.Second
	// A coordinator lets another worker try after that many failures in a row, and after that time, since only its own path may be broken.
	// One timeout of the bucket suffices, which takes minutes.
	resignFailureCount, resignDelay = 8, 10 * time.Second
	// minShareWait is how much later than its own share the coordinator awaits another, beside the time that its own took.
	minShareWait     = 250 * time.Millisecond
	progressInterval = 10 * time.Second
)

var errResigned = errors.New("its rounds keep failing, so another worker becomes the coordinator")

// coordinator runs the rounds.
type coordinator struct {
	*Worker
	joined *member
	// publisher is nil before the first round and after a failed publication.
	publisher      *archive.Publisher
	requestTimeout time.Duration
	// failureCount and successCount count the latest consecutive rounds that failed, or that succeeded.
	failureCount, successCount int
	budget                     copyBudget
	// progressTime is that of the last log line about an incomplete cut.
	progressTime time.Time
}

// runRounds returns when ctx ends, or another worker should be the coordinator.
func (c *coordinator) runRounds(ctx context.Context) error {
	c.requestTimeout = minRequestTimeout
	recorder := c.startLastCutRecorder(ctx)
	defer recorder.close()
	var err error
	for lastSuccess := time.Now(); ctx.Err() == nil; {
		names, index := c.joined.listWorkers()
		if index != 0 {
			return errors.New("another worker has joined at the same time, and is the coordinator")
		}
		hasFailedOften := c.failureCount >= resignFailureCount && time.Since(lastSuccess) >= resignDelay
		if (hasFailedOften || errors.Is(err, bucket.ErrTimeout)) && len(names) > 1 {
			return errResigned
		}
		startTime := time.Now()
		err = c.runRound(ctx, startTime, c.joined.selectShareWorkers(names))
		if err == nil {
			recorder.submitCut(c.publisher.GetLastCut())
		}
		switch {
		case ctx.Err() != nil:
		case err == nil:
			c.recordSuccess()
			lastSuccess = time.Now()
			if !c.publisher.GetLastCut().IsIncomplete {
				_ = clock.Sleep(ctx, c.config.Interval-time.Since(startTime))
			}
		default:
			c.recordFailure(err)
			c.budget.recordFailure(err, time.Since(startTime))
			_ = clock.Sleep(ctx, min(minRetryDelay<<min(c.failureCount-1, 16), maxRetryDelay))
		}
	}
	return context.Cause(ctx)
}

func (c *coordinator) recordSuccess() {
	if c.failureCount >= failuresPerTimeout {
		c.config.Logger.Info("cuts are published again", "failed_rounds", c.failureCount)
	}
	if c.failureCount, c.successCount = 0, c.successCount+1; c.successCount%successesPerTimeout == 0 {
		c.requestTimeout = max(c.requestTimeout/2, minRequestTimeout)
	}
}

// recordFailure warns only of repeated failures: contention on a key, or the crash of a node, fails single rounds.
func (c *coordinator) recordFailure(cause error) {
	c.stats.repeatedRoundCount.Add(1)
	if c.failureCount, c.successCount = c.failureCount+1, 0; c.failureCount%failuresPerTimeout != 0 {
		c.config.Logger.Debug("repeating a round", "error", cause)
		return
	}
	c.requestTimeout = min(2*c.requestTimeout, maxRequestTimeout)
	c.config.Logger.Warn("no cut is being published", "failed_rounds", c.failureCount, "error", cause)
}

// runRound makes one attempt to publish a cut, with a share for each of names.
func (c *coordinator) runRound(ctx context.Context, startTime time.Time, names []string) (err error) {
	if c.publisher == nil {
		if c.publisher, err = c.archive.NewPublisher(ctx); err != nil {
			c.publisher = nil
			return fmt.Errorf("find the last cut: %w", err)
		}
		intact := c.publisher.GetIntactCut()
		if intact.Sequence != c.stats.getSequence() {
			c.stats.recordIntactCut(intact)
		}
		if c.publisher.NeedsBase() {
			c.config.Logger.Error("the archive is damaged, so every key is copied into a new base", "last_intact_cut", intact.Sequence)
		}
	}
	draft, own, err := c.writeCut(ctx, names)
	if err == nil {
		_, err = c.publisher.Publish(ctx, draft)
		if err == nil {
			c.recordCut(draft, time.Since(startTime))
			return nil
		}
		if c.publisher = nil; !errors.Is(err, archive.ErrSuperseded) {
			return err // The cut may exist.
		}
	}
	own.discard(ctx)
	if errors.Is(err, archive.ErrDamaged) {
		c.publisher = nil
		return errors.Join(err, c.archive.MarkDamage(ctx, err))
	}
	return err
}

// recordCut follows the publication of draft, whose round took duration.
func (c *coordinator) recordCut(draft archive.Draft, duration time.Duration) {
	last := c.publisher.GetLastCut()
	if !last.IsIncomplete {
		c.stats.recordRound(last.Sequence, duration)
		c.budget = copyBudget{}
		return
	}
	if c.budget.recordRound(duration); time.Since(c.progressTime) >= progressInterval {
		c.progressTime = time.Now()
		c.config.Logger.Info("copying in steps, with no restore point until all slots are done", "remaining_slots", cut.Spans(draft.Progress.Stale).CountSlots())
	}
}

// writeCut takes a cut and has its files written. It also returns the writers of those that this worker wrote, even after an error.
func (c *coordinator) writeCut(ctx context.Context, names []string) (draft archive.Draft, own writtenShare, err error) {
	// The controller drops an adoption once no record needs it, while a snapshot may still have such a record.
	earlier, err := c.cluster.listAdoptions(ctx, c.requestTimeout, false)
	if err != nil {
		return draft, own, err
	}
	last, repairSequence := c.publisher.GetLastCut(), uint64(0)
	if c.publisher.NeedsBase() {
		// The nodes give every key, as for an empty archive.
		last, repairSequence = archive.Cut{Incarnation: last.Incarnation}, last.Sequence+1
	}
	defer c.cluster.releaseCut()
	marked, err := c.cluster.markCut(ctx, last, c.requestTimeout)
	if err != nil {
		return draft, own, fmt.Errorf("take a cut: %w", err)
	}
	draft = archive.Draft{Incarnation: marked.incarnation, Number: [2]uint64{marked.Number.Counter, marked.Number.Nonce}, Time: time.Now()}
	later, err := c.cluster.listAdoptions(ctx, c.requestTimeout, true)
	if err != nil {
		return draft, own, err
	}
	draft.Writers = archive.Writers{Adoptions: mergeAdoptions(earlier.Adoptions, later.Adoptions), RetiredNames: later.RetiredNames}
	draft.LastWriterEpoch, draft.FirstGeneration = later.Epoch, marked.firstGeneration
	c.planCopy(&marked.Plan, draft.Time)
	assigned := &assignment{
		Plan: marked.Plan, BaseSequence: last.Sequence, BaseID: last.ID, BaseAge: c.stats.getCutAge(), RepairSequence: repairSequence,
		Workers: names, RequestTimeout: c.requestTimeout, CopyBytes: c.budget.getBytes(),
	}
	if len(marked.ListMissing(marked.Stale)) > 0 {
		// Nodes pace the pages of the first cut by the latency of clients' writes, and delay each by up to minRequestTimeout.
		assigned.RequestTimeout = maxRequestTimeout
	}
	all, err := c.collectShares(ctx, assigned)
	draft.Files, draft.Age = all.files, marked.Age
	draft.Progress = archive.Progress{Stale: all.skipped, Missing: marked.ListMissing(all.skipped), Clocks: marked.Clocks}
	draft.Progress.HasAgeGap = marked.HasAgeGap && len(all.skipped) > 0
	return draft, all, err
}

// planCopy gives plan, of a cut at cutTime, its age and its stale slots.
func (c *coordinator) planCopy(plan *cut.Plan, cutTime time.Time) {
	last, progress := c.publisher.GetLastCut(), c.publisher.GetProgress()
	plan.ContinueCopy(cut.Round{Stale: progress.Stale, Age: last.Age, Clocks: progress.Clocks, HasAgeGap: progress.HasAgeGap}, c.publisher.GetAge(cutTime))
	plan.Missing = progress.Missing
	addedCount := plan.Stale.CountSlots() - cut.Spans(progress.Stale).CountSlots()
	if last.IsIncomplete && (addedCount > 0 || c.budget == copyBudget{}) {
		c.budget.restart()
	}
	if addedCount == 0 || plan.IsFirst {
		return
	}
	if c.stats.resyncCount.Add(1); last.IsIncomplete {
		c.config.Logger.Warn("the nodes have forgotten changes during a copy; unless they have restarted, the bucket takes changes more slowly than they are made", "slot_count", addedCount)
	} else {
		c.config.Logger.Info("comparing ranges with the archive, since fewer than two of their voters know what has changed, or for how long", "slot_count", addedCount)
	}
}

// mergeAdoptions returns later, followed by the adoptions of earlier that have ended since.
func mergeAdoptions(earlier, later record.Adoptions) record.Adoptions {
	type epochs struct {
		name        string
		after, last uint64
	}
	isListed := make(map[epochs]bool, len(later))
	for _, adoption := range later {
		isListed[epochs{adoption.Name, adoption.AfterEpoch, adoption.LastEpoch}] = true
	}
	return slices.Concat(later, slices.DeleteFunc(earlier, func(adoption record.Adoption) bool {
		return isListed[epochs{adoption.Name, adoption.AfterEpoch, adoption.LastEpoch}]
	}))
}

// collectShares writes the first share, and any other whose worker fails, leaves or is late.
// It returns the files of all, and the writers of those that it wrote itself.
func (c *coordinator) collectShares(ctx context.Context, assigned *assignment) (all writtenShare, err error) {
	startTime := time.Now()
	if len(assigned.Workers) > 1 {
		c.joined.putValueAsync(assignmentsPrefix, assigned)
	}
	if all, err = c.writeShare(ctx, assigned, 0); err != nil {
		return all, err
	}
	lateTime := time.Now().Add(time.Since(startTime) + minShareWait)
	if len(assigned.Plan.Stale) > 0 {
		// The stale slots may all be in other shares.
		lateTime = lateTime.Add(stepDuration)
	}
	shares := make([]writtenShare, len(assigned.Workers))
	for index := 1; index < len(shares) && err == nil; index++ {
		shares[index], err = c.awaitShare(ctx, assigned, index, lateTime)
	}
	missing := findMissingShares(shares, func(index int) bool {
		return err != nil || c.hasFiles(ctx, assigned, assigned.Workers[index], shares[index].files)
	})
	for index, share := range shares {
		if missing[index] && err == nil {
			c.stats.hedgedShareCount.Add(1)
			share, err = c.writeShare(ctx, assigned, index)
		}
		all = writtenShare{append(all.files, share.files...), append(all.writers, share.writers...), all.skipped.Union(share.skipped...)}
	}
	return all, err
}

// findMissingShares marks the shares of other workers that isStored rejects. Its calls run at once, since each takes a request to the bucket.
func findMissingShares(shares []writtenShare, isStored func(index int) bool) []bool {
	missing := make([]bool, len(shares))
	var checks sync.WaitGroup
	for index, share := range shares {
		if len(share.files) > 0 && len(share.writers) == 0 {
			checks.Go(func() { missing[index] = !isStored(index) })
		}
	}
	checks.Wait()
	return missing
}

// awaitShare returns the share with index from its worker or, if that is first, from a hedge that starts at lateTime.
func (c *coordinator) awaitShare(ctx context.Context, assigned *assignment, index int, lateTime time.Time) (writtenShare, error) {
	var hedged writtenShare
	var hedgeErrors chan error
	hedgeContext, cancelHedge := context.WithCancel(ctx)
	defer cancelHedge()
	for name, isAnswered := assigned.Workers[index], false; ; {
		var answer result
		if !isAnswered && c.joined.readValue(resultsPrefix, name, &answer) && answer.Number == assigned.Plan.Number {
			if isAnswered = true; answer.Error == "" {
				if cancelHedge(); hedgeErrors != nil && <-hedgeErrors == nil {
					hedged.discard(ctx)
				}
				return writtenShare{files: answer.Files, skipped: answer.Skipped}, nil
			}
		}
		var lateTimer <-chan time.Time
		if names, _ := c.joined.listWorkers(); hedgeErrors == nil && (isAnswered || !slices.Contains(names, name) || !time.Now().Before(lateTime)) {
			hedgeErrors = make(chan error, 1)
			c.stats.hedgedShareCount.Add(1)
			go func() {
				var err error
				hedged, err = c.writeShare(hedgeContext, assigned, index)
				hedgeErrors <- err
			}()
		} else if hedgeErrors == nil {
			lateTimer = time.After(time.Until(lateTime))
		}
		select {
		case err := <-hedgeErrors:
			return hedged, err
		case <-c.joined.changes:
		case <-lateTimer:
		case <-ctx.Done():
			if hedgeErrors != nil && <-hedgeErrors == nil {
				hedged.discard(ctx)
			}
			return writtenShare{}, context.Cause(ctx)
		}
	}
}

// hasFiles reports whether the files of the worker with name are in this worker's bucket. A copy of an archive has the same ID as the original.
func (c *coordinator) hasFiles(ctx context.Context, assigned *assignment, name string, files []archive.File) bool {
	err := c.archive.CheckStoredFiles(ctx, assigned.getDestination(), files)
	if err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("the share of another worker is not in this bucket, and is written again", "worker", name, "error", err)
	}
	return err == nil
}
