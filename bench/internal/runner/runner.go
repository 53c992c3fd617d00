// Package runner runs one workload against one store and reports the result.
package runner

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

const (
	startTimeout = 2 * time.Minute
	// settleTimeout bounds the catch-up after the initial load, which saturates the nodes.
	settleTimeout = 5 * time.Minute
	// startDelay lets every goroutine of the load start before its first operation.
	startDelay     = 200 * time.Millisecond
	requestTimeout = 10 * time.Second
	// drainTimeout is how long the last writes may take before they count as failed.
	drainTimeout = 30 * time.Second
	// convergenceLimit is the time in which replicas must become identical.
	convergenceLimit = 30 * time.Second
)

// ErrUnsupported marks a workload with a fault that cannot be applied to this store or on this machine.
var ErrUnsupported = errors.New("unsupported")

// Config describes one run.
type Config struct {
	Workload   *workload.Workload
	LoadFactor float64
	TargetName string
	Start      target.StartFunc
	// Target is passed to Start, after Run has set its Workload and Servers.
	Target            target.Config
	ServerEnvironment []string
	// ServerCPUList and CPUsPerNode are the CPUList and CPUsPerNode of server.GroupConfig.
	ServerCPUList string
	CPUsPerNode   int
	// FsyncTime, unless it is zero, is the duration of each flush of every node's disk during the load.
	FsyncTime time.Duration
	// RoundTrip is added to the round-trip time of every connection.
	RoundTrip time.Duration
	// RelayCount, unless zero, is the number of relays through which all clients connect.
	RelayCount int
	// Directory is the parent of the run's temporary directory.
	Directory string
	// ProfileDirectory receives CPU profiles, unless it is empty.
	ProfileDirectory string
	// TopFunctionCount is the length of the result's lists of the functions with the most CPU time.
	TopFunctionCount int
	// IdleDuration is how long server CPU is measured after the clients have closed.
	IdleDuration time.Duration
	// Logger receives progress and the timeline.
	Logger *log.Logger
}

// NeedsNamespace reports whether the run needs server.RunInNamespace.
func (c *Config) NeedsNamespace() bool {
	w := c.Workload
	for index := range w.Faults {
		if w.TargetsApplication(index) {
			return true
		}
	}
	return c.RoundTrip > 0 || w.RelayRoundTripMilliseconds+w.RemoteRackRoundTripMilliseconds > 0 || c.hasSlowVolumes() ||
		w.HasAction(workload.ActionPartition, workload.ActionPowerLoss, workload.ActionSilentKill, workload.ActionSlowLink)
}

func (c *Config) hasSlowVolumes() bool {
	return c.FsyncTime > 0 || c.Workload.HasAction(workload.ActionSlowDisk)
}

// class is the state of one workload class that all application nodes share.
type class struct {
	*check.History
	index int
	// activeKeys holds the keys from firstActiveIndex on. The others are formatted on demand, which saves 50 bytes for each.
	activeKeys       []string
	firstActiveIndex int
}

func newClass(history *check.History, index int) *class {
	c := &class{History: history, index: index, firstActiveIndex: history.Class.KeyCount - history.Class.ActiveKeyCount}
	for keyIndex := c.firstActiveIndex; keyIndex < c.countKeys(); keyIndex++ {
		c.activeKeys = append(c.activeKeys, c.Class.FormatKey(keyIndex))
	}
	return c
}

// countKeys returns the number of key indexes that the run uses.
func (c *class) countKeys() int { return len(c.FirstWrites) }

// isStatic reports whether the run writes no key of the class.
func (c *class) isStatic() bool { return c.Class.WritesPerSecond == 0 }

func (c *class) getKey(keyIndex int) string {
	if keyIndex < c.firstActiveIndex {
		return c.Class.FormatKey(keyIndex)
	}
	return c.activeKeys[keyIndex-c.firstActiveIndex]
}

type runner struct {
	Config
	clock        *clock
	servers      *server.Group
	firewall     *server.Firewall
	cluster      target.Cluster
	counters     *counterTotals
	schedules    []*workload.Schedule
	classes      []*class
	applications []*application
	faults       *faultRunner
	violations   check.Violations
	errors       errorCounts
	profiles     profiles
	phases       phaseRecorder
	pendingCount atomic.Int64
	// machineSamples is indexed by second.
	machineSamples []machineSample
	// share is nil unless other processes run some of the application nodes.
	share *Share
}

// Run starts a cluster, runs the workload, checks the final state and stops the
// cluster. Violations are in the result, not the error. The servers' logs are
// kept after either.
func Run(ctx context.Context, config Config) (*Result, error) {
	r := &runner{Config: config, clock: newClock()}
	if err := r.prepare(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(config.Directory, "ringkv-bench-")
	if err != nil {
		return nil, err
	}
	r.servers = server.NewGroup(server.GroupConfig{
		Directory:      directory,
		Environment:    config.ServerEnvironment,
		CPUList:        config.ServerCPUList,
		CPUsPerNode:    config.CPUsPerNode,
		IsIdentified:   r.firewall != nil,
		HasSlowVolumes: config.hasSlowVolumes(),
		HasVolumes:     config.Workload.HasAction(workload.ActionPowerLoss),
	})
	result, err := r.runCluster(ctx)
	if err != nil {
		err = errors.Join(err, r.servers.JoinCrashes())
	}
	if err = errors.Join(err, r.servers.Close()); err == nil && result.Violations == 0 {
		return result, os.RemoveAll(directory)
	}
	r.Logger.Printf("server logs are in %s", directory)
	return result, err
}

func (r *runner) prepare() (err error) {
	if r.NeedsNamespace() {
		if err := r.prepareNetwork(); err != nil {
			return fmt.Errorf("%w: %w", ErrUnsupported, err)
		}
	}
	if r.schedules, err = r.Workload.BuildSchedules(r.LoadFactor); err != nil {
		return err
	}
	for index, schedule := range r.schedules {
		r.classes = append(r.classes, newClass(check.NewHistory(schedule, &r.violations), index))
	}
	for index := range r.Workload.ApplicationNodeCount {
		r.applications = append(r.applications, newApplication(r, index))
	}
	return nil
}

func (r *runner) prepareNetwork() (err error) {
	hasRemoteSite := r.Workload.RelayRoundTripMilliseconds+r.Workload.RemoteRackRoundTripMilliseconds > 0
	if r.firewall, err = server.NewFirewall(); err != nil || r.RoundTrip == 0 && !hasRemoteSite {
		return err
	}
	if r.Workload.HasAction(workload.ActionSlowLink) || r.RoundTrip != 0 && hasRemoteSite {
		return errors.New("slow_link, --round-trip, relay_round_trip_ms and remote_rack_round_trip_ms cannot be combined")
	}
	if hasRemoteSite {
		return r.firewall.PrepareLinkDelay()
	}
	return r.firewall.AddRoundTrip(r.RoundTrip)
}

func (r *runner) runCluster(ctx context.Context) (*Result, error) {
	r.Target.Workload, r.Target.Servers = r.Workload, r.servers
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var err error
	if r.cluster, err = r.Start(startContext, r.Target); err != nil {
		return nil, fmt.Errorf("start %s: %w", r.TargetName, err)
	}
	defer r.cluster.Close()
	defer r.closeApplications()
	if err := errors.Join(r.startRelays(startContext), r.delayRemoteRack()); err != nil {
		return nil, err
	}
	r.counters = &counterTotals{cluster: r.cluster, latest: map[processRun]map[string]float64{}}
	if r.faults, err = newFaultRunner(r); err != nil {
		return nil, err
	}

	result := &Result{Workload: r.Workload.Name, Target: r.TargetName, LoadFactor: r.LoadFactor}
	if err := r.loadInitialState(ctx, result); err != nil {
		return nil, err
	}
	prefaultHeap()
	if r.FsyncTime > 0 {
		for _, node := range r.servers.GetNodes() {
			if err := node.SetFlushTime(r.FsyncTime); err != nil {
				return nil, err
			}
		}
	}
	before, err := r.generateLoad(ctx)
	if err != nil {
		return nil, err
	}
	after := r.sampleResources(ctx)
	final, err := r.checkFinalState(ctx, result)
	if err != nil {
		return nil, err
	}
	r.closeApplications()
	result.IdleCPUPercent = r.measureIdleCPU(ctx)
	r.fillResult(result, before, after, final)
	return result, ctx.Err()
}

func (r *runner) loadInitialState(ctx context.Context, result *Result) error {
	r.Logger.Printf("%s is ready; loading the initial keys", r.TargetName)
	start := time.Now()
	if err := r.visitApplications(ctx, (*application).connect); err != nil {
		return err
	}
	result.InitialConnectSeconds, start = roundNumber(time.Since(start).Seconds()), time.Now()
	if err := r.writeInitialKeys(ctx, r.classes); err != nil {
		return fmt.Errorf("write initial keys: %w", err)
	}
	result.InitialWriteSeconds, start = roundNumber(time.Since(start).Seconds()), time.Now()
	if err := r.visitApplications(ctx, (*application).watchWorkingSets); err != nil {
		return err
	}
	result.InitialWatchSeconds = roundNumber(time.Since(start).Seconds())
	r.Logger.Printf("saved the initial keys in %.1f s and loaded the working sets in %.1f s", result.InitialWriteSeconds, result.InitialWatchSeconds)
	return r.waitForInitialConvergence(ctx)
}

func (r *runner) waitForInitialConvergence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if err := r.waitForConvergence(ctx); err != nil {
		return fmt.Errorf("replicas differ %v after the initial load: %w", settleTimeout, err)
	}
	return nil
}

func (r *runner) visitApplications(ctx context.Context, visit func(*application, context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	if !r.Workload.StartsAtOnce {
		group.SetLimit(16)
	}
	for _, node := range r.applications {
		if !r.isLocal(node) {
			continue
		}
		group.Go(func() error {
			if err := visit(node, ctx); err != nil {
				return fmt.Errorf("application node %d: %w", node.index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *runner) closeApplications() {
	var group sync.WaitGroup
	for _, node := range r.applications {
		group.Go(node.endSession())
	}
	group.Wait()
}

// generateLoad runs the schedule and its faults, and waits for the last writes. It
// returns the resources used before the measured part of the run.
func (r *runner) generateLoad(ctx context.Context) (before resources, err error) {
	r.addLaneProcessors()
	before = r.sampleResources(ctx)
	r.Logger.Printf("running for %v at load factor %g", r.Workload.GetDuration(), r.LoadFactor)
	r.clock.scheduleStart(startDelay)
	group, groupContext := errgroup.WithContext(ctx)
	r.startApplications(groupContext, group)
	r.faults.start(groupContext, group)
	r.startProfiles(groupContext, group)
	group.Go(func() error {
		r.recordMachineSamples(groupContext)
		return nil
	})
	if warmup := r.getWarmup(); warmup > 0 && r.clock.sleepUntil(groupContext, warmup) {
		before = r.sampleResources(ctx)
	}
	return before, r.waitForLoad(ctx, groupContext, group)
}

func (r *runner) getWarmup() time.Duration { return workload.ToDuration(r.Workload.WarmupSeconds) }

func (r *runner) startApplications(groupContext context.Context, group *errgroup.Group) {
	for _, class := range r.classes {
		laneCount := r.countLanes(class)
		for lane := range laneCount {
			group.Go(func() error { return r.issueWrites(groupContext, class, lane, laneCount) })
		}
	}
	for _, node := range r.applications {
		if r.isLocal(node) {
			node.startReads(groupContext, group)
		}
	}
}

// waitForLoad waits for the end of the run, for group and for the last writes.
func (r *runner) waitForLoad(ctx, groupContext context.Context, group *errgroup.Group) error {
	group.Go(func() error {
		r.clock.sleepUntil(groupContext, r.Workload.GetDuration())
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for deadline := time.Now().Add(drainTimeout); r.pendingCount.Load() > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
	}
	return ctx.Err()
}
