package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// handoffTimeout is how long after the end of the run a join or leave may take.
const handoffTimeout = 2 * time.Minute

// fault is the progress of one fault of the workload.
type fault struct {
	workload.Fault
	index int
	// applied closes when the fault has taken effect, and for a restart when it has ended.
	applied chan struct{}

	// faultRunner.mutex guards the target and isActive while the run lasts.
	nodeIndexes []int
	application *application
	relays      []*server.Process
	isActive    bool
	// placement is the one from just before the fault, or from the end of a join.
	placement *target.Placement
	// The fault may have had an effect during outer, and certainly had during inner.
	outer, inner interval
	// snapshot is the pause for the copy that restore_disk takes.
	snapshot interval
	// earlierCatchUpBytes is the target's counter at the start of the fault.
	earlierCatchUpBytes int64
	// copyRate is the result of measureCopyRate, after wipe_disk.
	copyRate float64
}

// faultRunner applies the faults of a workload, each on its own goroutine.
type faultRunner struct {
	*runner
	list []*fault
	// savedKeys receives the key of each saved write while areTwoStopped.
	savedKeys     chan string
	areTwoStopped atomic.Bool

	mutex sync.Mutex
	// placements holds every placement fetched so far, oldest first.
	placements     []*target.Placement
	lastFetchedAt  time.Duration
	removedIndexes []int
	// placementSamples is in the order of the requests' ends.
	placementSamples []placementSample
}

func newFaultRunner(r *runner) (*faultRunner, error) {
	if _, canResize := r.cluster.(target.Resizer); !canResize && r.Workload.HasAction(workload.ActionJoin, workload.ActionLeave) {
		return nil, fmt.Errorf("%w: join and leave are not implemented for %s", ErrUnsupported, r.TargetName)
	}
	if _, hasReadiness := r.cluster.(target.ReadinessChecker); !hasReadiness && r.Workload.HasAction(workload.ActionRestart) {
		return nil, fmt.Errorf("%w: restart is not implemented for %s", ErrUnsupported, r.TargetName)
	}
	f := &faultRunner{runner: r, savedKeys: make(chan string, maxQueuedSaves)}
	for index, description := range r.Workload.Faults {
		if description.Action == workload.ActionClockJump && (r.Workload.TargetsApplication(index) || !r.servers.GetNodes()[0].CanShiftClock()) {
			return nil, fmt.Errorf("%w: clock_jump applies only to the storage nodes of a ringkv binary that the benchmark builds", ErrUnsupported)
		}
		f.list = append(f.list, &fault{Fault: description, index: index, applied: make(chan struct{})})
	}
	return f, nil
}

func (f *faultRunner) start(ctx context.Context, group *errgroup.Group) {
	if len(f.list) > 0 {
		group.Go(func() error {
			f.samplePlacements(ctx)
			return nil
		})
	}
	for _, fault := range f.list {
		group.Go(func() error {
			if err := f.runFault(ctx, fault); err != nil {
				return fmt.Errorf("faults[%d], %s of target %q: %w", fault.index, fault.Action, fault.Target, err)
			}
			return nil
		})
	}
}

// waitForStart waits for time at, and for the previous fault to take effect if isOrdered.
func (f *faultRunner) waitForStart(ctx context.Context, fault *fault, at time.Duration, isOrdered bool) error {
	if f.clock.sleepUntil(ctx, at) && isOrdered && fault.index > 0 {
		select {
		case <-f.list[fault.index-1].applied:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (f *faultRunner) runFault(ctx context.Context, fault *fault) error {
	if fault.Action == workload.ActionRestoreDisk {
		if err := f.takeSnapshot(ctx, fault); err != nil {
			return err
		}
	}
	if err := f.waitForStart(ctx, fault, workload.ToDuration(fault.AtSeconds), true); err != nil {
		return err
	}
	if fault.Action != workload.ActionRestoreDisk {
		if err := f.selectTarget(ctx, fault); err != nil {
			return err
		}
	}
	f.counters.sample(ctx, f.getNodes(fault))
	fault.earlierCatchUpBytes = f.counters.sumCatchUpBytes(fault.nodeIndexes)

	fault.outer = interval{f.clock.getTime(), check.Never}
	if fault.Action == workload.ActionOverload {
		fault.outer.start = workload.ToDuration(fault.AtSeconds)
	}
	end, err := f.applyFault(ctx, fault)
	if err != nil {
		return err
	}
	fault.inner = interval{f.clock.getTime(), check.Never}
	f.Logger.Printf("%6.2f s: start of %s", fault.outer.start.Seconds(), fault)
	if fault.Action == workload.ActionRestart {
		defer close(fault.applied)
	} else {
		close(fault.applied)
	}

	if !fault.EndsByItself() {
		if fault.DurationSeconds == 0 {
			return nil
		}
		if !f.clock.sleepUntil(ctx, min(fault.outer.start+workload.ToDuration(fault.DurationSeconds), f.Workload.GetDuration())) {
			return ctx.Err()
		}
	}
	fault.inner.end = f.clock.getTime()
	if err := end(); err != nil {
		return err
	}
	fault.outer.end = f.clock.getTime()
	f.Logger.Printf("%6.2f s: end of %s", fault.outer.end.Seconds(), fault)
	f.mutex.Lock()
	f.setActive(fault, false)
	f.mutex.Unlock()
	if fault.Action == workload.ActionWipeDisk {
		fault.copyRate = f.measureCopyRate(ctx, fault.nodeIndexes[0])
	}
	return nil
}

func (f *faultRunner) takeSnapshot(ctx context.Context, fault *fault) error {
	if err := f.waitForStart(ctx, fault, workload.ToDuration(fault.AtSeconds-fault.AgeSeconds), fault.HasRelativeTarget()); err != nil {
		return err
	}
	if err := f.selectTarget(ctx, fault); err != nil {
		return err
	}
	fault.snapshot.start = f.clock.getTime()
	err := visitConcurrently(f.getNodes(fault), (*server.Process).SnapshotDisk)
	fault.snapshot.end = f.clock.getTime()
	return err
}

// visitConcurrently makes a fault of several nodes simultaneous.
func visitConcurrently(nodes []*server.Process, visit func(*server.Process) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return visit(node) })
	}
	return group.Wait()
}

func (f *faultRunner) getNodes(fault *fault) (nodes []*server.Process) {
	all := f.servers.GetNodes()
	for _, index := range fault.nodeIndexes {
		nodes = append(nodes, all[index])
	}
	return nodes
}

// applyFault starts the fault and returns the function that ends it.
func (f *faultRunner) applyFault(ctx context.Context, fault *fault) (end func() error, err error) {
	ruleName := "fault" + strconv.Itoa(fault.index)
	if fault.application != nil {
		return f.applyApplicationFault(ctx, fault, ruleName)
	}
	if fault.relays != nil {
		return f.applyRelayFault(fault, ruleName)
	}
	nodes := slices.Concat(f.getNodes(fault), f.listRackRelays(fault))
	visitNodes := func(visit func(*server.Process) error) error { return visitConcurrently(nodes, visit) }
	restart := func() error { return visitNodes((*server.Process).Start) }

	switch fault.Action {
	case workload.ActionKill:
		server.KillAll(nodes)
		return restart, nil
	case workload.ActionRestart:
		server.StopAll(nodes, syscall.SIGTERM)
		return func() error { return errors.Join(restart(), f.waitUntilReady(ctx, nodes)) }, nil
	case workload.ActionWipeDisk:
		server.KillAll(nodes)
		return restart, visitNodes((*server.Process).WipeDisk)
	case workload.ActionRestoreDisk:
		server.KillAll(nodes)
		return restart, visitNodes((*server.Process).RestoreDisk)
	case workload.ActionPowerLoss, workload.ActionSilentKill:
		heal, err := f.firewall.IsolateNodes(ruleName, nodes, true, true)
		if err != nil {
			return nil, err
		}
		if fault.Action == workload.ActionPowerLoss {
			err = server.PowerOff(nodes)
		}
		server.KillAll(nodes)
		return func() error { return errors.Join(heal(), restart()) }, err
	case workload.ActionOverload:
		// The schedule already has the additional writes.
		return func() error { return nil }, nil
	case workload.ActionBackup:
		exporter, canExport := f.cluster.(target.Exporter)
		if !canExport {
			return nil, fmt.Errorf("%w: backup is not implemented for %s", ErrUnsupported, f.TargetName)
		}
		path := filepath.Join(f.servers.GetDirectory(), ruleName+".backup")
		return func() error { return errors.Join(exporter.ExportBackup(ctx, path), os.RemoveAll(path)) }, nil
	case workload.ActionSlowDisk:
		setFlushTime := func(flushTime time.Duration) error {
			return visitNodes(func(node *server.Process) error { return node.SetFlushTime(flushTime) })
		}
		return func() error { return setFlushTime(f.FsyncTime) }, setFlushTime(workload.ToDuration(fault.FsyncMilliseconds / 1000))
	case workload.ActionSlowLink:
		return f.firewall.SlowLinks(ruleName, nodes, int64(fault.MegabitsPerSecond*1e6))
	case workload.ActionSlowCPU:
		return server.LimitCPU(ctx, nodes, fault.CPUPercent/100), nil
	case workload.ActionPause:
		return pauseProcesses(nodes)
	case workload.ActionPartition:
		fromServers, fromClients := fault.IsolateFrom != workload.IsolateApplication, fault.IsolateFrom != workload.IsolateStorage
		return f.firewall.IsolateNodes(ruleName, nodes, fromServers, fromClients)
	case workload.ActionClockJump:
		shiftClocks := func(seconds float64) error {
			return visitNodes(func(node *server.Process) error { return node.ShiftClock(workload.ToDuration(seconds)) })
		}
		return func() error { return shiftClocks(-fault.OffsetSeconds) }, shiftClocks(fault.OffsetSeconds)
	default:
		return f.startHandoff(ctx, fault)
	}
}

func pauseProcesses(processes []*server.Process) (resume func() error, err error) {
	return func() error {
		for _, process := range processes {
			process.Resume()
		}
		return nil
	}, visitConcurrently(processes, (*server.Process).Pause)
}

// waitUntilReady returns an error if one of nodes is not ready by the end of the run.
func (f *faultRunner) waitUntilReady(ctx context.Context, nodes []*server.Process) error {
	checker, _ := f.cluster.(target.ReadinessChecker)
	ctx, cancel := context.WithTimeout(ctx, f.Workload.GetDuration()-f.clock.getTime())
	defer cancel()
	for _, node := range nodes {
		if err := target.RetryUntilSuccess(ctx, 10*time.Millisecond, func() error { return checker.CheckReady(ctx, node.Index) }); err != nil {
			return fmt.Errorf("node %d is not ready at the end of the run: %w", node.Index, err)
		}
	}
	return nil
}

// startHandoff starts a join or leave. The returned function waits until it is complete.
func (f *faultRunner) startHandoff(ctx context.Context, fault *fault) (wait func() error, err error) {
	resizer, _ := f.cluster.(target.Resizer)
	for fault.Action == workload.ActionJoin && len(fault.nodeIndexes) < max(fault.NodeCount, 1) {
		nodeIndex, err := resizer.AddNode()
		if err != nil {
			return nil, err
		}
		f.mutex.Lock()
		fault.nodeIndexes = append(fault.nodeIndexes, nodeIndex)
		f.mutex.Unlock()
	}
	return func() error {
		ctx, cancel := context.WithTimeout(ctx, f.Workload.GetDuration()-f.clock.getTime()+handoffTimeout)
		defer cancel()
		if fault.Action == workload.ActionJoin {
			return target.RetryUntilSuccess(ctx, 250*time.Millisecond, func() error { return f.checkJoin(ctx, fault) })
		}
		return visitConcurrently(f.getNodes(fault), func(node *server.Process) error {
			node.ExpectExit()
			if err := resizer.RemoveNode(ctx, node.Index); err != nil {
				return err
			}
			server.KillAll([]*server.Process{node})
			return nil
		})
	}, nil
}

// checkJoin returns nil once each new node votes, and copies no range.
func (f *faultRunner) checkJoin(ctx context.Context, fault *fault) error {
	placement, err := f.cluster.GetPlacement(ctx)
	if err != nil {
		return err
	}
	for _, nodeIndex := range fault.nodeIndexes {
		if slices.ContainsFunc(placement.Shards, func(shard target.Shard) bool { return slices.Contains(shard.Learners, nodeIndex) }) {
			return fmt.Errorf("node %d is still copying", nodeIndex)
		}
		if !slices.ContainsFunc(placement.Shards, func(shard target.Shard) bool { return slices.Contains(shard.Voters, nodeIndex) }) {
			return fmt.Errorf("node %d votes in no range", nodeIndex)
		}
	}
	fault.placement = placement
	return nil
}

func (f *faultRunner) applyApplicationFault(ctx context.Context, fault *fault, ruleName string) (end func() error, err error) {
	node := fault.application
	switch {
	case fault.Action == workload.ActionKill:
		// Closing a client flushes its writes, so its address is cut off permanently first.
		closeClient := node.endSession()
		_, err := f.firewall.IsolateClient(ruleName, node.localAddress)
		go closeClient()
		return func() error {
			ctx, cancel := context.WithTimeout(ctx, startTimeout)
			defer cancel()
			if err := node.connect(ctx); err != nil {
				return err
			}
			return node.watchWorkingSets(ctx)
		}, err
	case fault.Action == workload.ActionPause:
		node.isPaused.Store(true)
		heal, err := f.firewall.IsolateClient(ruleName, node.localAddress)
		return func() error {
			defer node.resume()
			return heal()
		}, err
	case fault.IsolateFrom == workload.IsolateApplication:
		// Application nodes exchange no packets with each other.
		return func() error { return nil }, nil
	default:
		return f.firewall.IsolateClient(ruleName, node.localAddress)
	}
}

// String describes the action and the selected target.
func (f *fault) String() string {
	if f.application != nil {
		return fmt.Sprintf("%s of application node %d", f.Action, f.application.index)
	}
	if len(f.relays) == 1 {
		return fmt.Sprintf("%s of relay %d", f.Action, f.relays[0].Index)
	}
	if f.relays != nil {
		return f.Action + " of all relays"
	}
	return fmt.Sprintf("%s of storage nodes %v", f.Action, f.nodeIndexes)
}
