package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// injector runs process faults, which overlap freely, and one disk or membership fault at a time.
type injector struct {
	*cluster
	// gate is held exclusively to suspend process faults until the cluster is healthy.
	gate       sync.RWMutex
	countMutex sync.Mutex
	counts     map[string]int
	// serverCount numbers the server processes.
	serverCount atomic.Int32
	idleServers [3]*server
}

func getRandomDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func sleepUntilDone(ctx context.Context, duration time.Duration) bool {
	return clock.Sleep(ctx, duration) == nil
}

// injectFaults returns once ctx has ended and every fault is healed.
func (f *injector) injectFaults(ctx context.Context, agent *process, load *workload) {
	var group sync.WaitGroup
	group.Go(func() { f.injectApplicationFaults(ctx, rand.New(rand.NewPCG(f.seed, 5)), load.allKeys) })
	group.Go(func() { f.injectAgentPauses(ctx, rand.New(rand.NewPCG(f.seed, 6)), agent) })
	group.Go(func() { f.injectAgentRestarts(ctx, rand.New(rand.NewPCG(f.seed, 8))) })
	for index, interfaceName := range slices.Repeat(f.getInterfaces(), 2) {
		group.Go(func() { f.injectServerFaults(ctx, rand.New(rand.NewPCG(f.seed, uint64(100+index))), interfaceName) })
	}
	repeatFault := func(stream uint64, maxGap time.Duration, inject func(context.Context, *rand.Rand)) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(f.seed, stream))
			for sleepUntilDone(ctx, getRandomDuration(random, maxGap)) {
				inject(ctx, random)
			}
		})
	}
	repeatFault(0, f.faultGap, f.injectProcessFault)
	repeatFault(1, f.faultGap, f.injectProcessFault)
	if f.hasNetworkFaults {
		repeatFault(4, f.faultGap/4, f.injectNetworkFault)
		repeatFault(7, 2*f.faultGap, f.injectPartition)
	}
	if f.relayCount > 0 {
		repeatFault(12, f.faultGap, f.injectRelayFault)
		repeatFault(13, f.faultGap, f.injectRelayFault)
	}
	if f.hasSlowLinks {
		repeatFault(9, 2*f.faultGap, f.injectSlowLinks)
	}
	if f.hasSlowDisks {
		repeatFault(10, 2*f.faultGap, f.injectSlowDisk)
	}
	if f.hasOverload {
		repeatFault(11, 3*f.faultGap, func(ctx context.Context, random *rand.Rand) { f.injectOverload(ctx, random, load.overloadWriters) })
	}
	random := rand.New(rand.NewPCG(f.seed, 2))
	for sleepUntilDone(ctx, getRandomDuration(random, 3*time.Second)) && f.injectStructuralFault(ctx, random) {
	}
	group.Wait()
}

func (f *injector) recordFault(kind string, nodes ...*process) {
	f.countMutex.Lock()
	defer f.countMutex.Unlock()
	f.counts[kind]++
	for _, node := range nodes {
		f.history.addEvent("%s %s", kind, node.address)
	}
}

// lockNodes locks up to count members, adjacent in join order, that no other fault holds.
func (f *injector) lockNodes(random *rand.Rand, count int, isRestart bool) []*process {
	members := f.getMembers()
	first := random.IntN(len(members))
	var nodes []*process
	for index := range members {
		if node := members[(first+index)%len(members)]; len(nodes) < count && (!isRestart || !node.isPersistent) && node.mutex.TryLock() {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (f *injector) restartNode(node *process) {
	f.history.addEvent("start %s", node.address)
	f.startNode(node)
}

func (f *injector) injectProcessFault(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	kinds := []struct {
		name      string
		signal    syscall.Signal
		nodeCount int
	}{
		{"kill", syscall.SIGKILL, 1}, {"kill", syscall.SIGKILL, 1}, {"kill-2", syscall.SIGKILL, 2}, {"kill-all", syscall.SIGKILL, 1000},
		{"pause", syscall.SIGSTOP, 1}, {"pause", syscall.SIGSTOP, 1}, {"pause-2", syscall.SIGSTOP, 2}, {"terminate", syscall.SIGTERM, 1},
	}
	kind := kinds[random.IntN(len(kinds))]
	limits := []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second, 5 * time.Second, 14 * time.Second}
	if kind.nodeCount > 1 {
		limits = limits[:4]
	}
	limit := limits[random.IntN(len(limits))]
	nodes := f.lockNodes(random, kind.nodeCount, kind.signal != syscall.SIGSTOP)
	if len(nodes) == 0 {
		return
	}
	f.recordFault(kind.name, nodes...)
	var group sync.WaitGroup
	for _, node := range nodes {
		duration := limit/2 + getRandomDuration(random, limit/2)
		group.Go(func() {
			defer node.mutex.Unlock()
			if kind.signal == syscall.SIGSTOP {
				requireNoError(node.Pause())
				sleepUntilDone(ctx, duration)
				f.history.addEvent("resume %s", node.address)
				node.Resume()
				return
			}
			f.stopNode(node, kind.signal)
			sleepUntilDone(ctx, duration)
			f.restartNode(node)
		})
	}
	group.Wait()
}
