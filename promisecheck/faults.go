//go:build linux

package main

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// injector runs process faults, which overlap freely, and one disk or membership fault at a time.
type injector struct {
	*cluster
	// gate is held exclusively to suspend process faults until the cluster is healthy.
	gate       sync.RWMutex
	countMutex sync.Mutex
	counts     map[string]int
}

func getRandomDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func sleepUntilDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// injectFaults returns once ctx has ended and every fault is healed.
func (f *injector) injectFaults(ctx context.Context, agent *process, keys []string) {
	var group sync.WaitGroup
	group.Go(func() { f.injectApplicationFaults(ctx, rand.New(rand.NewPCG(f.seed, 5)), keys) })
	group.Go(func() { f.injectAgentPauses(ctx, rand.New(rand.NewPCG(f.seed, 6)), agent) })
	for lane := range uint64(2) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(f.seed, lane))
			for sleepUntilDone(ctx, getRandomDuration(random, f.faultGap)) {
				f.injectProcessFault(ctx, random)
			}
		})
	}
	if f.hasNetworkFaults {
		group.Go(func() {
			random := rand.New(rand.NewPCG(f.seed, 4))
			for sleepUntilDone(ctx, getRandomDuration(random, f.faultGap/4)) {
				f.injectNetworkFault(ctx, random)
			}
		})
		group.Go(func() {
			random := rand.New(rand.NewPCG(f.seed, 7))
			for sleepUntilDone(ctx, getRandomDuration(random, 2*f.faultGap)) {
				f.injectPartition(ctx, random)
			}
		})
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
	f.startNode(node, f.getAddresses())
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
				node.sendSignal(syscall.SIGSTOP)
				sleepUntilDone(ctx, duration)
				f.history.addEvent("resume %s", node.address)
				node.sendSignal(syscall.SIGCONT)
				return
			}
			f.stopNode(node, kind.signal)
			sleepUntilDone(ctx, duration)
			f.restartNode(node)
		})
	}
	group.Wait()
}

// injectNetworkFault stalls the inbound connections of up to 2 nodes, and then delivers or discards their data.
func (f *injector) injectNetworkFault(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	members := f.getMembers()
	var nodes []*process
	for _, index := range random.Perm(len(members))[:1+random.IntN(2)] {
		nodes = append(nodes, members[index])
		members[index].proxy.stall.Lock()
	}
	kind := []string{"stall", "reset"}[random.IntN(2)]
	f.recordFault(kind, nodes...)
	sleepUntilDone(ctx, getRandomDuration(random, []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second}[random.IntN(3)]))
	for _, node := range nodes {
		if kind == "reset" {
			node.proxy.resetCount.Add(1)
		}
		f.history.addEvent("forward %s", node.address)
		node.proxy.stall.Unlock()
	}
}

// corruptFile inverts 64 bytes at a random offset of a random file under directory.
func (f *injector) corruptFile(random *rand.Rand, directory string) {
	var paths []string
	requireNoError(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	for _, index := range random.Perm(len(paths)) {
		content, err := os.ReadFile(paths[index])
		requireNoError(err)
		// Trailing zeros are preallocated space.
		usedBytes := len(bytes.TrimRight(content, "\x00"))
		if usedBytes == 0 {
			continue
		}
		start := random.IntN(usedBytes)
		for offset := start; offset < min(start+64, usedBytes); offset++ {
			content[offset] ^= 0xff
		}
		requireNoError(os.WriteFile(paths[index], content, 0o600))
		f.history.addEvent("corrupted %s at offset %d of %d", paths[index], start, usedBytes)
		return
	}
}

// waitUntilHealthy separates disk losses, since the promises cover one at a time.
func (f *injector) waitUntilHealthy() bool {
	f.gate.Lock()
	defer f.gate.Unlock()
	err := f.runCommand(context.Background(), "status", "--wait", "--timeout", "30s")
	// The first verify may find a corrupt value, and start its repair.
	if deadline := time.Now().Add(convergenceTimeout); err == nil && f.hasCorruption {
		for err = f.runCommand(context.Background(), "verify"); err != nil && time.Now().Before(deadline); {
			time.Sleep(200 * time.Millisecond)
			err = f.runCommand(context.Background(), "verify")
		}
	}
	if err != nil {
		f.history.addViolation("recovery", "", "not healthy at %v, 30 s after all faults healed: %v", f.history.getTime(), err)
	}
	f.history.addEvent("healthy: %t", err == nil)
	if err == nil {
		f.history.waitInHealthyInterval(500 * time.Millisecond)
		f.checkDepartures()
	}
	return err == nil
}

// checkDepartures checks that a healthy cluster lists no node whose leave has succeeded.
func (f *injector) checkDepartures() {
	addresses, err := f.getListedAddresses()
	if err != nil {
		f.history.addViolation("recovery", "", "at %v: %v", f.history.getTime(), err)
	}
	for _, address := range addresses {
		if !slices.Contains(f.getAddresses(), address) {
			f.history.addViolation("leave", "", "status lists %s after it left", address)
		}
	}
}

// runMaintenance restarts node between maintenance start, which faults may fail, and maintenance stop.
func (f *injector) runMaintenance(ctx context.Context, random *rand.Rand, node *process) error {
	if f.runCommand(context.Background(), "maintenance", "start", node.address, "--timeout", "5s") == nil {
		f.stopNode(node, syscall.SIGTERM)
		sleepUntilDone(ctx, getRandomDuration(random, 2*f.replaceAfter))
		f.restartNode(node)
	}
	if f.runCommand(context.Background(), "maintenance", "stop", node.address, "--timeout", "5s") == nil {
		return nil
	}
	return f.runWithoutFaults("maintenance", "stop", node.address)
}

// runWithoutFaults runs a command that must succeed within 30 s after faults have healed.
func (f *injector) runWithoutFaults(arguments ...string) error {
	f.gate.Lock()
	defer f.gate.Unlock()
	f.recordFault(arguments[0] + "-retry")
	// A restarted node needs a moment to listen, and a command fails at once if none does.
	time.Sleep(time.Second)
	return f.runCommand(context.Background(), append(arguments, "--timeout", (convergenceTimeout-time.Second).String())...)
}

// removeNode runs leave during faults, which may fail it. It must then succeed once they have healed.
func (f *injector) removeNode(node *process) error {
	if f.runCommand(context.Background(), "leave", node.address, "--timeout", "60s") == nil {
		return nil
	}
	err := f.runWithoutFaults("leave", node.address)
	if err != nil && !node.hasJoined && strings.Contains(err.Error(), "no node of the cluster advertises") {
		// The node was killed before it joined.
		return nil
	}
	return err
}

// injectStructuralFault returns false if the cluster failed to recover.
func (f *injector) injectStructuralFault(ctx context.Context, random *rand.Rand) bool {
	kind := []string{"wipe", "restore", "restore", "join", "leave", "replace", "maintenance"}[random.IntN(7)]
	if f.hasCorruption && random.IntN(2) == 0 {
		kind = "corrupt"
	}
	memberCount := len(f.getMembers())
	if (kind == "leave" || kind == "replace") && (memberCount <= 3 || f.isSoak && memberCount < f.nodeCount) {
		kind = "join"
	} else if kind == "join" && f.isSoak && memberCount > f.nodeCount {
		kind = "leave"
	}
	if kind == "join" {
		f.recordFault(kind, f.addNode(f.allocateAddress()))
		return true
	}
	nodes := f.lockNodes(random, 1, true)
	if len(nodes) == 0 {
		return true
	}
	node := nodes[0]
	switch kind {
	case "maintenance":
		if !node.hasJoined {
			node.mutex.Unlock()
			return true
		}
		f.recordFault(kind, node)
		err := f.runMaintenance(ctx, random, node)
		node.mutex.Unlock()
		if err != nil {
			f.history.addViolation("maintenance", "", "%s at %v: %v", node.address, f.history.getTime(), err)
			return false
		}
	case "leave", "replace":
		// The node stays locked, so that no other fault restarts it.
		f.recordFault(kind, node)
		if kind == "replace" {
			f.stopNode(node, syscall.SIGKILL)
			sleepUntilDone(ctx, f.replaceAfter+getRandomDuration(random, 3*time.Second))
		}
		node.isDeparted.Store(true)
		if err := f.removeNode(node); err != nil {
			f.history.addViolation("leave", "", "%s at %v: %v", node.address, f.history.getTime(), err)
			return false
		}
		f.history.addEvent("left %s", node.address)
		f.stopNode(node, syscall.SIGKILL)
		requireNoError(os.RemoveAll(node.directory))
	default:
		snapshotDirectory := node.directory + ".snapshot"
		if kind == "restore" {
			f.history.addEvent("snapshot %s", node.address)
			f.stopNode(node, syscall.SIGKILL)
			requireNoError(os.MkdirAll(node.directory, 0o700))
			requireNoError(exec.Command("cp", "-a", node.directory, snapshotDirectory).Run())
			f.restartNode(node)
			node.mutex.Unlock()
			// A rollback of under about 1 s may go unnoticed in a double fault.
			time.Sleep(3 * time.Second)
			sleepUntilDone(ctx, getRandomDuration(random, 10*time.Second))
			node.mutex.Lock()
		}
		f.recordFault(kind, node)
		f.stopNode(node, syscall.SIGKILL)
		if kind == "corrupt" {
			requireNoError(os.MkdirAll(node.directory, 0o700))
			f.corruptFile(random, node.directory)
		} else {
			requireNoError(os.RemoveAll(node.directory))
		}
		if kind == "restore" {
			requireNoError(os.Rename(snapshotDirectory, node.directory))
		}
		sleepUntilDone(ctx, getRandomDuration(random, 2*time.Second))
		f.restartNode(node)
		node.mutex.Unlock()
	}
	sleepUntilDone(ctx, getRandomDuration(random, 3*time.Second))
	return (ctx.Err() == nil || kind == "corrupt") && f.waitUntilHealthy()
}
