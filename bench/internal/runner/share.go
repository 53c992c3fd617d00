package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/coordinator"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

const (
	// barrierTimeout bounds the wait for the slowest process.
	barrierTimeout = 10 * time.Minute
	// defaultStartDelay is the time from the last process's readiness to the start.
	defaultStartDelay = 2 * time.Second
	// roundTripInterval is the time between two samples of the network's round trip.
	roundTripInterval = 20 * time.Millisecond
	// One in filledSampleStride of the keys that Fill saved is read after the run. It is a prime, so every writer has some.
	filledSampleStride = 101
)

// Share describes one of the load processes of a run on many machines.
type Share struct {
	// The process runs the application nodes whose index modulo ProcessCount is ProcessIndex.
	ProcessIndex, ProcessCount int
	// CoordinatorAddress is the address of a coordinator.Server for ProcessCount processes.
	CoordinatorAddress string
	// StartTime is read on the coordinator's clock. If it is zero, the run starts when all processes are ready.
	StartTime time.Time
	Cluster   target.Cluster
	// IsFilled says that Fill has saved the keys of the classes without writes.
	IsFilled bool
	// EchoAddresses are further coordinator.Servers, on the storage machines, to which round trips are measured in turn.
	// Without any, they are measured to process 0.
	EchoAddresses []string
	// RestartTime, unless it is zero, is the time of the run at which all clients restart.
	RestartTime time.Duration
}

func (s *Share) checkIndex() error {
	if s.ProcessIndex < 0 || s.ProcessIndex >= s.ProcessCount {
		return fmt.Errorf("process index is %d, expected 0 to %d", s.ProcessIndex, s.ProcessCount-1)
	}
	return nil
}

// Fill saves one process's keys of the classes without writes. It needs no coordinator, and fewer processes than the run.
func Fill(ctx context.Context, config Config, share Share) error {
	r := &runner{Config: config, clock: newClock(), cluster: share.Cluster, share: &share}
	defer r.closeApplications()
	if err := errors.Join(share.checkIndex(), r.prepare()); err != nil {
		return err
	}
	if err := r.visitApplications(ctx, (*application).connect); err != nil {
		return err
	}
	start := time.Now()
	err := r.writeInitialKeys(ctx, slices.DeleteFunc(slices.Clone(r.classes), func(c *class) bool { return !c.isStatic() }))
	r.Logger.Printf("wrote for %.1f s", time.Since(start).Seconds())
	return err
}

func (r *runner) isFilled(class *class) bool { return r.share.IsFilled && class.isStatic() }

// isLocal reports whether this process runs node.
func (r *runner) isLocal(node *application) bool {
	return r.share == nil || node.index%r.share.ProcessCount == r.share.ProcessIndex
}

func (r *runner) isLocalKey(class *class, keyIndex int) bool {
	_, node := r.findOwner(class, keyIndex)
	return r.isLocal(node)
}

type shareRunner struct {
	*runner
	coordinator coordinator.Client
	result      *ShareResult
	placement   *target.Placement
	// clockOffset is the coordinator's time minus the time since clock.origin, before the run.
	clockOffset time.Duration
}

// RunShare runs one process's application nodes against a running cluster. It
// starts no server and applies no fault. config.Workload must have no faults but overloads.
func RunShare(ctx context.Context, config Config, share Share) (*ShareResult, error) {
	if err := share.checkIndex(); err != nil {
		return nil, err
	}
	r := &shareRunner{
		runner:      &runner{Config: config, clock: newClock(), cluster: share.Cluster, share: &share},
		coordinator: coordinator.Client{Address: share.CoordinatorAddress, ProcessIndex: share.ProcessIndex},
		result: &ShareResult{
			Workload: config.Workload, TargetName: config.TargetName, LoadFactor: config.LoadFactor, ProcessIndex: share.ProcessIndex, ProcessCount: share.ProcessCount,
			Seconds: make([]ShareSecond, int(config.Workload.DurationSeconds)+1),
		},
	}
	defer r.closeApplications()
	if err := r.prepare(); err != nil {
		return nil, err
	}
	for _, class := range r.classes {
		class.RecordRemoteWrites(func(keyIndex int) bool { return !r.isLocalKey(class, keyIndex) }, r.clock.getTime)
	}
	for _, step := range []func(context.Context) error{r.loadShare, r.scheduleStart, r.generateShareLoad, r.checkShare} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	r.fillShareResult()
	return r.result, nil
}

func (r *shareRunner) waitForAll(ctx context.Context, name string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	r.Logger.Printf("%s after %.1f s", name, time.Since(r.clock.origin).Seconds())
	return r.coordinator.WaitForAll(ctx, name)
}

func (r *shareRunner) loadShare(ctx context.Context) (err error) {
	if r.placement, err = r.cluster.GetPlacement(ctx); err != nil {
		return err
	}
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"connected", func() error { return r.runClientPhase(ctx, phaseConnect, (*application).connect) }},
		{"loaded", func() error {
			return r.writeInitialKeys(ctx, slices.DeleteFunc(slices.Clone(r.classes), r.isFilled))
		}},
		{"settled", func() error {
			if r.share.ProcessIndex != 0 {
				return nil
			}
			return r.waitForInitialConvergence(ctx)
		}},
		{"watching", func() error { return r.runClientPhase(ctx, phaseWatch, (*application).watchWorkingSets) }},
	} {
		if err := phase.run(); err != nil {
			return fmt.Errorf("before %q: %w", phase.name, err)
		}
		if _, err := r.waitForAll(ctx, phase.name); err != nil {
			return err
		}
	}
	return nil
}

func (r *shareRunner) scheduleStart(ctx context.Context) (err error) {
	prefaultHeap()
	if r.clockOffset, r.result.ClockError, err = r.coordinator.MeasureOffset(ctx, r.clock.origin); err != nil {
		return err
	}
	readyAt, err := r.waitForAll(ctx, "ready")
	if err != nil {
		return err
	}
	r.result.StartTime = readyAt + defaultStartDelay
	if !r.share.StartTime.IsZero() {
		if r.result.StartTime = time.Duration(r.share.StartTime.UnixNano()); r.result.StartTime < readyAt {
			return fmt.Errorf("the processes were ready %v after the start time", readyAt-r.result.StartTime)
		}
	}
	r.clock.startOffset.Store(int64(r.result.StartTime - r.clockOffset))
	r.Logger.Printf("running for %v from Unix time %.3f", r.Workload.GetDuration(), r.result.StartTime.Seconds())
	return nil
}

func (r *shareRunner) generateShareLoad(ctx context.Context) error {
	cpuTimeBefore := getProcessCPUTime()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.sampleRoundTrips(groupContext) })
	group.Go(func() error { return r.sampleClientCounters(groupContext) })
	if r.share.RestartTime != 0 {
		group.Go(func() error { return r.restartApplications(groupContext) })
	}
	r.addLaneProcessors()
	r.startApplications(groupContext, group)
	if err := r.waitForLoad(ctx, groupContext, group); err != nil {
		return err
	}
	r.result.CPUTime = getProcessCPUTime() - cpuTimeBefore
	if _, err := r.waitForAll(ctx, "finished"); err != nil {
		return err
	}
	offset, maxError, err := r.coordinator.MeasureOffset(ctx, r.clock.origin)
	r.Logger.Printf("clock error %v before the run and %v after it, drift %v", r.result.ClockError, maxError, offset-r.clockOffset)
	r.result.ClockError = max(r.result.ClockError, maxError+(offset-r.clockOffset).Abs())
	return err
}

// sampleRoundTrips measures the network under the run's load, on connections that are open before it starts.
func (r *shareRunner) sampleRoundTrips(ctx context.Context) error {
	addresses := r.share.EchoAddresses
	if len(addresses) == 0 && r.share.ProcessIndex != 0 {
		addresses = []string{r.share.CoordinatorAddress}
	}
	for index, at := 0, r.clock.getTime(); len(addresses) > 0 && at < r.Workload.GetDuration() && r.clock.sleepUntil(ctx, at); index++ {
		roundTrip, err := coordinator.Client{Address: addresses[index%len(addresses)]}.MeasureRoundTrip(ctx)
		if r.errors.add("round trip", err); err == nil && at >= 0 {
			r.result.Seconds[at/time.Second].RoundTrip.Record(roundTrip)
		}
		at = r.clock.getTime() + roundTripInterval
	}
	return ctx.Err()
}

// sampleClientCounters omits what a client counts between its last sample and its restart.
func (r *shareRunner) sampleClientCounters(ctx context.Context) error {
	previous := map[*session]map[string]float64{}
	for second := 0; second <= int(r.Workload.DurationSeconds) && r.clock.sleepUntil(ctx, time.Duration(second)*time.Second); second++ {
		gains := map[string]float64{}
		for _, node := range r.applications {
			if current := node.session.Load(); current != nil {
				counters := current.client.GetCounters()
				addCounters(gains, subtractCounters(counters, previous[current]))
				previous[current] = counters
			}
		}
		if second > 0 {
			r.result.Seconds[second-1].ClientCounters = gains
		}
	}
	return ctx.Err()
}

// checkShare checks the final state of the keys that this process wrote or saw. Process 0 also compares the replicas.
func (r *shareRunner) checkShare(ctx context.Context) error {
	for _, class := range r.classes {
		r.result.Evidences = append(r.result.Evidences, class.CollectEvidence())
	}
	if r.share.ProcessIndex == 0 {
		r.result.ConvergenceTime = r.checkReplicas(ctx)
	}
	if _, err := r.waitForAll(ctx, "compared"); err != nil {
		return err
	}
	if err := r.readShareKeys(ctx); err != nil {
		r.violations.Report(check.UnreadableAfterRun, "%v", err)
	}
	for _, class := range r.classes {
		class.CheckFailedWrites()
	}
	deadline := time.Now().Add(convergenceLimit)
	for _, node := range r.applications {
		if session := node.session.Load(); session != nil {
			for _, subscriber := range session.subscribers {
				for !subscriber.IsCaughtUp() && time.Now().Before(deadline) {
					time.Sleep(50 * time.Millisecond)
				}
				subscriber.Finish()
			}
		}
	}
	return ctx.Err()
}

// checkReplicas returns the time until the replicas were identical. It also compares them after a late convergence.
func (r *shareRunner) checkReplicas(ctx context.Context) time.Duration {
	start := time.Now()
	convergenceContext, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	err := r.waitForConvergence(convergenceContext)
	duration := time.Since(start)
	if err != nil {
		r.violations.Report(check.ConvergenceTimeout, "after %v: %v", duration, err)
		return duration
	}
	if duration > convergenceLimit {
		r.violations.Report(check.ConvergenceTimeout, "the replicas converged after %v, expected at most %v", duration, convergenceLimit)
	}
	if err := r.cluster.VerifyValues(ctx); err != nil {
		r.violations.Report(check.ReplicaMismatch, "%v", err)
	}
	if counter, canCount := r.cluster.(target.KeyCounter); canCount {
		r.result.HasStoredKeyCount = true
		if r.result.StoredKeyCount, err = counter.CountKeys(ctx); err != nil {
			r.violations.Report(check.UnreadableAfterRun, "%v", err)
		}
	}
	return duration
}

// listShareKeys returns the keys of class that this process owns, watches or has seen a write to.
// It omits most keys that Fill saved, and adds those to the ExpectedKeyCount.
func (r *shareRunner) listShareKeys(class *class) (keyIndexes []int) {
	isSubscribed := make([]bool, class.countKeys())
	for _, node := range r.applications {
		for _, session := range node.sessions {
			for _, keyIndex := range session.subscribers[class.index].ListSubscribedKeys() {
				isSubscribed[keyIndex] = true
			}
		}
	}
	for keyIndex := range class.countKeys() {
		switch isLocal := r.isLocalKey(class, keyIndex); {
		case isLocal && r.isFilled(class) && keyIndex%filledSampleStride != 0 && !isSubscribed[keyIndex]:
			r.result.ExpectedKeyCount++
		case isLocal || isSubscribed[keyIndex] || class.WasKeyObserved(keyIndex):
			keyIndexes = append(keyIndexes, keyIndex)
		}
	}
	return keyIndexes
}

func (r *shareRunner) readShareKeys(ctx context.Context) error {
	var foundCount atomic.Int64
	err := r.readFinalValues(ctx, r.listShareKeys, func(class *class, keyIndex int, item *target.Item, savedBefore time.Duration) {
		class.RecordFinalWrite(class.CheckFinalValue(keyIndex, item, savedBefore))
		if item.Found && r.isLocalKey(class, keyIndex) {
			foundCount.Add(1)
		}
	})
	r.result.ExpectedKeyCount += foundCount.Load()
	return err
}
