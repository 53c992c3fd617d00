package main

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

func (f *injector) pickStructuralFault(random *rand.Rand) string {
	kind := []string{"wipe", "restore", "restore", "join", "leave", "replace", "maintenance", "move", "exchange"}[random.IntN(9)]
	memberCount := len(f.getMembers())
	switch {
	case f.hasCorruption && random.IntN(2) == 0:
		return "corrupt"
	case f.hasFullDisks && random.IntN(2) == 0:
		return "full-disk"
	case (kind == "leave" || kind == "replace") && (memberCount <= 3 || f.isSoak && memberCount < f.nodeCount):
		return "join"
	case kind == "join" && f.isSoak && memberCount > f.nodeCount:
		return "leave"
	}
	return kind
}

// injectStructuralFault injects one disk or membership fault. It returns false if the cluster failed to recover.
func (f *injector) injectStructuralFault(ctx context.Context, random *rand.Rand) bool {
	kind := f.pickStructuralFault(random)
	if kind == "join" {
		f.recordFault(kind, f.addNode(nil))
		return true
	}
	if kind == "exchange" {
		return !f.exchangeAddresses(ctx, random) || f.waitForRecovery(ctx, random, nil)
	}
	nodes := f.lockNodes(random, 1, true)
	if len(nodes) == 0 {
		return true
	}
	node := nodes[0]
	if !node.hasJoined && (kind == "maintenance" || kind == "full-disk" || kind == "move") {
		node.mutex.Unlock()
		return true
	}
	f.recordFault(kind, node)
	var err error
	switch kind {
	case "leave", "replace":
		// The node stays locked, so that no other fault restarts it.
		err = f.retireNode(ctx, random, node, kind == "replace")
	case "move":
		// The old address stays locked.
		f.moveNode(ctx, random, node)
	case "maintenance":
		err = f.runMaintenance(ctx, random, node)
		node.mutex.Unlock()
	case "full-disk":
		node.mutex.Unlock()
		f.fillDisk(ctx, random, node)
	default:
		f.damageDirectory(ctx, random, node, kind)
		node.mutex.Unlock()
	}
	if err != nil {
		f.history.addViolation(kind, "", "%s at %v: %v", node.address, f.history.getTime(), err)
		return false
	}
	if kind != "wipe" && kind != "corrupt" && kind != "restore" {
		node = nil
	}
	return f.waitForRecovery(ctx, random, node)
}

// waitForRecovery waits for a healthy cluster. lost, unless nil, is the node whose data directory the fault has destroyed or rolled back.
// If ctx has ended, it waits only if lost is not nil, since waitForConvergence uses no override and repeats no full verify.
func (f *injector) waitForRecovery(ctx context.Context, random *rand.Rand, lost *process) bool {
	sleepUntilDone(ctx, getRandomDuration(random, 3*time.Second))
	return (ctx.Err() == nil || lost != nil) && f.waitUntilHealthy(lost)
}

// moveNode restarts node, which is locked, with its data directory at a new address.
func (f *injector) moveNode(ctx context.Context, random *rand.Rand, node *process) {
	f.stopNode(node, syscall.SIGKILL)
	sleepUntilDone(ctx, getRandomDuration(random, 4*time.Second))
	node.isDeparted.Store(true)
	moved := f.addNode(node)
	moved.hasJoined = true
	f.history.addEvent("moved %s to %s", node.address, moved.address)
}

// exchangeAddresses restarts 2 or all nodes, each with the data directory of the next. It returns false if it found fewer than 2.
func (f *injector) exchangeAddresses(ctx context.Context, random *rand.Rand) bool {
	var nodes []*process
	for _, node := range f.lockNodes(random, []int{2, 1000}[random.IntN(2)], true) {
		defer node.mutex.Unlock()
		if node.hasJoined {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) < 2 {
		return false
	}
	f.recordFault("exchange", nodes...)
	for _, node := range nodes {
		f.stopNode(node, syscall.SIGKILL)
		moveDirectory(node.DataDirectory, node.DataDirectory+".exchanged")
	}
	for index, node := range nodes {
		source := nodes[(index+1)%len(nodes)]
		moveDirectory(source.DataDirectory+".exchanged", node.DataDirectory)
		node.formerAddress = source.address
	}
	for _, node := range nodes {
		sleepUntilDone(ctx, getRandomDuration(random, 500*time.Millisecond))
		f.restartNode(node)
	}
	return true
}

// retireNode removes node for good. If isReplaced, it is first down for longer than --replace-after.
func (f *injector) retireNode(ctx context.Context, random *rand.Rand, node *process, isReplaced bool) error {
	if isReplaced {
		f.stopNode(node, syscall.SIGKILL)
		sleepUntilDone(ctx, f.replaceAfter+getRandomDuration(random, 3*time.Second))
	}
	node.isDeparted.Store(true)
	node.ExpectExit()
	if err := f.removeNode(node); err != nil {
		return err
	}
	f.history.addEvent("left %s", node.address)
	f.stopNode(node, syscall.SIGKILL)
	requireNoError(node.WipeDisk())
	return nil
}

// damageDirectory wipes, restores or corrupts the data directory of node, which is locked.
func (f *injector) damageDirectory(ctx context.Context, random *rand.Rand, node *process, kind string) {
	f.stopNode(node, syscall.SIGKILL)
	switch kind {
	case "corrupt":
		f.corruptFile(random, node.DataDirectory)
	case "wipe":
		requireNoError(node.WipeDisk())
	default:
		requireNoError(node.SnapshotDisk())
		f.restartNode(node)
		node.mutex.Unlock()
		sleepUntilDone(ctx, getRandomDuration(random, []time.Duration{time.Second, 13 * time.Second}[random.IntN(2)]))
		node.mutex.Lock()
		f.history.addEvent("roll back %s", node.address)
		f.stopNode(node, syscall.SIGKILL)
		requireNoError(node.RestoreDisk())
	}
	sleepUntilDone(ctx, getRandomDuration(random, 2*time.Second))
	f.restartNode(node)
}

// fillDisk takes away the node's free space for a while. Process faults go on.
func (f *injector) fillDisk(ctx context.Context, random *rand.Rand, node *process) {
	free, err := node.FillDisk()
	requireNoError(err)
	sleepUntilDone(ctx, getRandomDuration(random, 20*time.Second))
	f.history.addEvent("space returns %s", node.address)
	requireNoError(free())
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
func (f *injector) waitUntilHealthy(lost *process) bool {
	f.gate.Lock()
	defer f.gate.Unlock()
	err := f.runCommand(context.Background(), "status", "--wait", "--timeout", formatTimeout(f.recoverLostDisk(lost)))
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
			f.history.addViolation("departed-node", "", "status lists %s after it left", address)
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
	return f.runWithoutFaults(nil, "maintenance", "stop", node.address)
}

// runWithoutFaults runs a command that must succeed within 30 s after faults have healed. departed, unless nil, is the node that it removes.
func (f *injector) runWithoutFaults(departed *process, arguments ...string) error {
	f.gate.Lock()
	defer f.gate.Unlock()
	if departed != nil && !departed.isStopped.Load() {
		departed = nil
	}
	deadline := f.recoverLostDisk(departed)
	f.recordFault(arguments[0] + "-retry")
	// A restarted node needs a moment to listen, and a command fails at once if none does.
	time.Sleep(time.Second)
	return f.runCommand(context.Background(), append(arguments, "--timeout", formatTimeout(deadline))...)
}

func formatTimeout(deadline time.Time) string {
	return max(time.Until(deadline), time.Millisecond).String()
}

// recoverLostDisk runs the command that status prints when restarted nodes wait for lost, which is dead or has lost its disk.
// The caller holds gate. lost may be nil. deadline is convergenceTimeout after the call, or after the command.
func (f *injector) recoverLostDisk(lost *process) (deadline time.Time) {
	deadline = time.Now().Add(convergenceTimeout)
	if lost == nil {
		return deadline
	}
	// Nodes that have just restarted wait briefly for each other.
	time.Sleep(4 * time.Second)
	output, _ := exec.Command(f.binary, "status", "--cluster", strings.Join(f.getAddresses(), ",")).CombinedOutput()
	f.history.addEvent("status: %s", output)
	hasLine := func(parts ...string) bool {
		return slices.ContainsFunc(strings.Split(string(output), "\n"), func(line string) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) })
		})
	}
	// A controller of 5 replicas must need no command.
	mayControllerWait := len(slices.DeleteFunc(f.getMembers(), func(node *process) bool { return !node.hasJoined })) <= 3 && lost.isStopped.Load()
	switch {
	// Only a new incarnation replaces the withdrawal of a lost quorum peer. A replica of 5 has two, so its wait does not match.
	case hasLine(" has worked without ", "waits for "+lost.address+" to confirm"),
		// A survivor that has restarted names no exclusion.
		mayControllerWait && hasLine("ringkv recover --lost "+lost.address+" --accept-data-loss") && lost.hasExcludedReplica():
		f.recoverWithoutQuorumPeer(lost)
	case hasLine("waits for", lost.address, "to return any saved writes") || mayControllerWait && hasLine("waits for", lost.address):
		if !hasLine("ringkv recover --lost ", lost.address, " --disks-not-restored") {
			f.history.addViolation("recover-reply", "", "nodes wait for %s alone, but status advises no lossless recovery: %s", lost.address, output)
		}
		f.recordFault("recover-lossless", lost)
		err := f.runCommand(context.Background(), "recover", "--lost", lost.address, "--disks-not-restored")
		// The wait may have ended before the command, which then finds the node running. The caller checks the cluster's health.
		f.history.addEvent("recovery of %s: %v", lost.address, err)
	default:
		return deadline
	}
	deadline = time.Now().Add(convergenceTimeout)
	// The new leader needs a moment to admit the nodes that have waited to join.
	time.Sleep(4 * time.Second)
	return deadline
}

// hasExcludedReplica reports whether the node's log has an exclusion of a controller replica.
func (p *process) hasExcludedReplica() bool {
	log, _ := os.ReadFile(p.Directory + ".log")
	return bytes.Contains(log, []byte("excluding absent controller replicas"))
}

// recoverWithoutQuorumPeer runs a dry run, recover and resume, and records a violation if one fails or reports a loss beyond the directory of lost.
func (f *injector) recoverWithoutQuorumPeer(lost *process) {
	f.recordFault("recover", lost)
	f.history.recordRecovery()
	dryRun := []string{"recover", "--lost", lost.address, "--cluster", strings.Join(f.getAddresses(), ",")}
	outputDirectory := filepath.Join(f.directory, fmt.Sprint("recovery-", time.Now().UnixNano()))
	for index, arguments := range [][]string{dryRun, append(dryRun, "--accept-data-loss", "--disks-not-restored", "--save-to", outputDirectory)} {
		output, err := exec.Command(f.binary, arguments...).Output()
		f.history.addEvent("%q: %s", arguments, output)
		isDryRun := index == 0
		isExpected := losesOnlyDirectory(string(output), lost.address, isDryRun)
		// A dry run that lists a change exits with an error.
		if isExpected && (err == nil || isDryRun) {
			continue
		}
		check := "recover-reply"
		// On a slow machine the command can time out, or the wait that status reported can end before it.
		if isExpected || err != nil && len(output) == 0 || string(output) == "no range needs recovery\n" {
			check = "recovery"
		}
		f.history.addViolation(check, "", "%q must give up only the directory of %s, but printed %q with error %v", arguments, lost.address, output, err)
		return
	}
	if err := f.runCommand(context.Background(), "resume"); err != nil {
		f.history.addViolation("recovery", "", "resume after the loss of %s: %v", lost.address, err)
	}
}

// losesOnlyDirectory reports whether the output of recover gives up the directory of address, keeps the writer table, and restarts
// ranges only from voters. Except in a dry run, which has no verified voters, it must also withhold no key.
func losesOnlyDirectory(output, address string, isDryRun bool) bool {
	for line := range strings.Lines(output) {
		isRangeKept := strings.Contains(line, " voter): ") && (isDryRun || strings.Contains(line, ": 0 keys withheld") || strings.Contains(line, ": the only copy"))
		if strings.HasPrefix(line, "slots ") && !isRangeKept || strings.Contains(line, "resume --help") {
			return false
		}
	}
	return strings.Count(output, " given up") == 1 && strings.Contains(output, "the data directory of "+address+" ")
}

// removeNode runs leave during faults, which may fail it. It must then succeed once they have healed.
func (f *injector) removeNode(node *process) error {
	if f.runCommand(context.Background(), "leave", node.address, "--timeout", "60s") == nil {
		return nil
	}
	err := f.runWithoutFaults(node, "leave", node.address)
	if err != nil && !node.hasJoined && strings.Contains(err.Error(), "no node of the cluster advertises") {
		// The node was killed before it joined.
		return nil
	}
	return err
}
