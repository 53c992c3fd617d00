// Package worker writes the archive of a running cluster.
//
// Workers are identical and keep no state. They find each other through ephemeral keys under [archive.ReservedPrefix].
// The one that joined first is the coordinator: it takes each cut, gives every worker an equal share of the ring, and publishes
// their files. A cut number is never reused, files are immutable and publication is conditional, so two workers that
// both act as the coordinator only waste work.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	// MinInterval and MaxInterval bound Config.Interval. Nodes keep their changed keys for twice MaxInterval.
	MinInterval, MaxInterval = time.Millisecond, time.Hour
	// rejoinDelay is the pause between the end of one membership and the next.
	rejoinDelay = 200 * time.Millisecond
	// maxMissingCuts is the number of the coordinator's cuts in a row that a worker's bucket may lack. One that was rolled back lacks one.
	maxMissingCuts = 3
)

// Config configures a Worker.
type Config struct {
	URL string
	// Client leads to the nodes, not to relays. Credentials is the content of its CredentialsFile, or nil.
	Client      ringkv.Config
	Credentials *security.Credentials
	// Interval is the time from the start of one round to the start of the next, unless the round takes longer.
	Interval time.Duration
	// Retention and ThinAfter are passed to archive.MaintenanceConfig.
	Retention, ThinAfter time.Duration
	Logger               *slog.Logger
}

func (c *Config) validate() error {
	switch {
	case c.Interval < MinInterval || c.Interval > MaxInterval:
		return fmt.Errorf("--interval is %v, expected %v to %v", c.Interval, MinInterval, MaxInterval)
	case c.Retention <= 0 || c.ThinAfter <= 0:
		return fmt.Errorf("--retention (%v) and --thin-after (%v) must be positive", c.Retention, c.ThinAfter)
	default:
		return c.Credentials.RequireRole(security.RoleOperator, security.RoleNode)
	}
}

// Worker is one process's part in writing an archive.
type Worker struct {
	config  Config
	client  *ringkv.Client
	cluster *cluster
	archive *archive.Archive
	stats   stats
	// member is nil between two memberships.
	member atomic.Pointer[member]
	// lastShareBytes is the size of the values in this worker's last share.
	lastShareBytes atomic.Int64
}

// Open connects to the cluster, and opens or creates its archive. The caller must Close the result.
func Open(ctx context.Context, config Config) (w *Worker, err error) {
	if err = config.validate(); err != nil {
		return nil, err
	}
	w = &Worker{config: config}
	if w.client, err = ringkv.Connect(ctx, config.Client); err != nil {
		return nil, err
	}
	if client.GetTarget(w.client).IsStandby() {
		return nil, errors.Join(ringkv.ErrStandby, w.client.Close())
	}
	var publisher *archive.Publisher
	if w.archive, err = archive.OpenForCluster(ctx, config.URL, w.client.ClusterID()); err == nil {
		publisher, err = w.archive.NewPublisher(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open archive %s: %w", config.URL, err), w.client.Close())
	}
	w.stats.recordCut(0, 0)
	w.stats.recordIntactCut(publisher.GetIntactCut())
	w.cluster = connectCluster(config.Client.Addresses, w.client.ClusterID(), config.Credentials)
	return w, nil
}

// Close ends all connections. Run must have returned.
func (w *Worker) Close() error {
	w.cluster.close()
	return w.client.Close()
}

// CheckHealth fails if the worker's event loop is stuck.
func (w *Worker) CheckHealth(ctx context.Context) error {
	_, err := transport.ReadOnLoop(ctx, w.cluster.loop, func() struct{} { return struct{}{} })
	return err
}

// CheckReady fails unless the worker has joined the others.
func (w *Worker) CheckReady(context.Context) error {
	if _, workerCount := w.getShare(); workerCount == 0 {
		return errors.New("the worker has not joined the other workers")
	}
	return nil
}

// Run works until ctx ends, through any outage of the cluster or the bucket. It fails only if other workers write another archive.
func (w *Worker) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	defer cancel()
	maintenance.Go(func() {
		w.archive.RunMaintenance(ctx, archive.MaintenanceConfig{
			Retention: w.config.Retention, ThinAfter: w.config.ThinAfter, GetShare: w.getShare, Logger: w.config.Logger,
		})
	})
	for ctx.Err() == nil {
		switch err := w.runMembership(ctx); {
		case errors.Is(err, errOtherArchive):
			return err
		case ctx.Err() == nil:
			w.config.Logger.Warn("the worker will join again", "error", err)
			_ = clock.Sleep(ctx, rejoinDelay)
		}
	}
	return nil
}

// getShare returns this worker's index among the running ones, and their count, which is zero if it is not among them.
func (w *Worker) getShare() (workerIndex, workerCount int) {
	if current := w.member.Load(); current != nil {
		if names, index := current.listWorkers(); index >= 0 {
			return index, len(names)
		}
	}
	return 0, 0
}

// runMembership joins the workers as their newest, and returns why that membership has ended.
func (w *Worker) runMembership(ctx context.Context) error {
	// A member gets shares and merges, which the others would have to wait for.
	if _, err := w.archive.GetNewestSequence(ctx); err != nil {
		return fmt.Errorf("reach the bucket: %w", err)
	}
	joined, err := joinWorkers(ctx, w.client, w.archive.GetID())
	if err != nil {
		return fmt.Errorf("join the other workers: %w", err)
	}
	w.member.Store(joined)
	defer joined.leave()
	defer w.member.Store(nil)
	ctx, cancel := joined.limitContext(ctx)
	defer cancel()
	w.config.Logger.Info("worker joined", "name", joined.name)
	if err = w.followCoordinator(ctx, joined); err != nil {
		return err
	}
	if _, index := joined.listWorkers(); index != 0 {
		return errors.New("its key is gone, or a worker of another archive has joined first")
	}
	w.config.Logger.Info("worker is the coordinator", "name", joined.name)
	return (&coordinator{Worker: w, joined: joined}).runRounds(ctx)
}

// followCoordinator writes the shares that it is assigned, until this worker is the coordinator or is no member.
// It fails when ctx ends, or if the coordinator's cuts do not arrive in this worker's bucket, or that keeps failing.
func (w *Worker) followCoordinator(ctx context.Context, joined *member) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// These belong to the one running share. failureCount counts the checks in a row that had no answer, from failureTime on.
	missingCuts, failureCount, failureTime := map[uint64]bool{}, 0, time.Time{}
	var current assignment
	var share sync.WaitGroup
	cancelShare := func() {}
	defer func() { cancelShare(); share.Wait() }()
	for {
		names, index := joined.listWorkers()
		if index <= 0 {
			return context.Cause(ctx)
		}
		var next assignment
		if joined.readValue(assignmentsPrefix, names[0], &next) && next.Plan.Number != current.Plan.Number {
			cancelShare()
			share.Wait()
			w.stats.recordCut(next.getDestination().Sequence-1, next.BaseAge)
			shareContext, cancel := context.WithCancel(ctx)
			current, cancelShare = next, cancel
			share.Go(func() {
				switch err := w.answerAssignment(shareContext, joined, &next); {
				case err == nil:
					clear(missingCuts)
					failureCount = 0
				case errors.Is(err, archive.ErrDamaged):
					if missingCuts[next.BaseSequence] = true; len(missingCuts) > maxMissingCuts {
						stop(fmt.Errorf("%w; this URL lacks their cuts, so it is a copy of their archive: %w", errOtherArchive, err))
					}
				default:
					if failureCount++; failureCount == 1 {
						failureTime = time.Now()
					} else if failureCount >= resignFailureCount && time.Since(failureTime) >= resignDelay {
						stop(fmt.Errorf("its bucket has not answered in %d rounds: %w", failureCount, err))
					}
				}
			})
		}
		select {
		case <-joined.changes:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// answerAssignment returns the result of the check that this worker's bucket has the cut which the share continues.
func (w *Worker) answerAssignment(ctx context.Context, joined *member, assigned *assignment) error {
	index := assigned.findWorker(joined.name)
	if index < 0 {
		return nil
	}
	var check errgroup.Group
	if assigned.BaseSequence > 0 {
		check.Go(func() error { return w.archive.CheckCut(ctx, assigned.BaseSequence, assigned.BaseID) })
	}
	answer := result{Number: assigned.Plan.Number}
	written, err := w.writeShare(ctx, assigned, index)
	checkError := check.Wait()
	if err = cmp.Or(checkError, err); err != nil {
		written.discard(ctx)
		answer.Error = err.Error()
	} else {
		answer.Files, answer.Skipped = written.files, written.skipped
	}
	if ctx.Err() == nil {
		// Without a result, the coordinator writes the share itself.
		if err = errors.Join(err, joined.putValue(ctx, resultsPrefix, answer)); err != nil && ctx.Err() == nil {
			w.config.Logger.Warn("the worker could not write its share", "error", err)
		}
	}
	return checkError
}
