package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// This file has the faults that destroy data or change the membership. They stay
// within what P2 and P7 promise.

const maxMachineCount = 7

// lossBudget tracks the disks lost since the cluster was last healthy.
type lossBudget struct {
	// count is the number of those losses, and total the number of all losses.
	count, total int
	// first is the node, with its old disk ID, that was wiped or destroyed first.
	// Its ID is zero after any other first loss.
	first ring.Node
	// controllerCount is the number of controller replicas before the first loss.
	controllerCount int
	// hasCorruption forbids further losses: a corrupt value may stay unnoticed.
	hasCorruption bool
	snapshots     map[*machine]*snapshot
}

// snapshot is a backup of a disk.
type snapshot struct {
	contents *vfs.Memory
}

func (s *snapshot) restoreContents() *vfs.Memory {
	contents := s.contents.Clone()
	contents.SetCapacity(0)
	contents.Crash(0)
	return contents
}

// canLoseData allows one loss in a healthy cluster, and a second one during the
// handoff if the controller keeps its majority and no range is still pulling the first.
func (f *injector) canLoseData(target *machine) bool {
	member := f.findMember(target)
	if member == nil || f.losses.hasCorruption || f.isMoving {
		return false
	}
	if f.losses.count == 0 {
		return true
	}
	first := f.ring.FindNode(f.losses.first.ID)
	if f.losses.count > 1 || first == nil || min(f.losses.controllerCount, len(f.ring.Controllers)) < 5 || f.commandCount > 0 {
		return false
	}
	isReadmitted := first.DiskID != f.losses.first.DiskID
	if !isReadmitted && first.State == ring.NodeUp {
		return false
	}
	return !slices.ContainsFunc(f.ring.Ranges, func(placement ring.Range) bool {
		isFragile := len(placement.Voters) < ring.QuorumSize || len(placement.Previous) > 0 && len(placement.Previous) < ring.ReplicaCount
		return !isReadmitted && hasRole(&placement, first.ID) || isFragile && hasRole(&placement, member.ID)
	})
}

// recordLoss charges a loss to the budget, until the cluster is healthy again.
func (f *injector) recordLoss(target *machine, allowsSecondLoss bool) {
	losses := &f.losses
	if losses.count == 0 {
		losses.first, losses.controllerCount = ring.Node{}, len(f.ring.Controllers)
		if allowsSecondLoss && f.commandCount == 0 {
			losses.first = *f.findMember(target)
		}
	} else {
		f.counts[SecondLosses]++
	}
	losses.count++
	losses.total++
	f.counts[DiskLosses]++
	total := losses.total
	f.operator.awaitHealth(func() {
		if losses.total == total {
			losses.count = 0
		}
	})
}

func (f *injector) wipeDisk(target *machine) {
	if !f.canLoseData(target) {
		return
	}
	f.addFault("wipe of "+target.address, f.drawFaultDuration(), func() { f.startNode(target) })
	f.replaceDisk(target, vfs.NewMemory())
	f.recordLoss(target, true)
}

// countMembers returns the number of machines that will remain once commands end.
func (f *injector) countMembers() int { return len(f.listAddresses()) - f.commandCount }

// destroyNode keeps the dead nodes under the share at which the controller suspects the network.
func (f *injector) destroyNode(target *machine) {
	deadCount := 1
	for _, member := range f.ring.Nodes {
		if f.findMachineByID(member.ID).isRetired {
			deadCount++
		}
	}
	if f.countMembers() <= ring.ReplicaCount || 5*deadCount > 2*(len(f.ring.Nodes)-f.commandCount) || !f.canLoseData(target) {
		return
	}
	f.addFault("destruction of "+target.address, f.settings.node.Controller.DemoteAfter, func() {})
	f.stopNode(target, pickElement(f.random, killProcess, losePower))
	target.isRetired = true
	f.recordLoss(target, true)
}

// takeSnapshots keeps a backup of each disk, of a random age.
func (f *injector) takeSnapshots() {
	if f.losses.snapshots == nil {
		f.losses.snapshots = map[*machine]*snapshot{}
	}
	if target := pickElement(f.random, f.machines...); !f.isStopped {
		if f.losses.snapshots[target] == nil || f.random.IntN(2) == 0 {
			f.losses.snapshots[target] = &snapshot{contents: target.disk.Clone()}
		}
		f.After(drawDuration(f.random, 0, f.settings.duration/4), f.takeSnapshots)
	}
}

// runRollback restarts target with contents, whatever other faults are under way.
func (f *injector) runRollback(name string, target *machine, buildContents func() *vfs.Memory) {
	if f.losses.count > 0 || !f.canLoseData(target) {
		return
	}
	f.addFault(name+" of "+target.address, f.drawFaultDuration(), func() { f.startNode(target) })
	f.stopNode(target, killProcess)
	f.replaceDisk(target, buildContents())
	f.recordLoss(target, false)
}

func (f *injector) restoreDisk(target *machine) {
	if backup := f.losses.snapshots[target]; backup != nil {
		f.runRollback("restore", target, backup.restoreContents)
	}
}

// corruptDisk counts as a rollback, since damage to the last commit looks like a torn write.
func (f *injector) corruptDisk(target *machine) {
	f.runRollback("corruption", target, func() *vfs.Memory {
		f.losses.hasCorruption = true
		for range 1 + f.random.IntN(3) {
			path, offset := target.disk.CorruptByte(f.random.Uint64())
			f.logf("corrupted %s at offset %d", path, offset)
		}
		return target.disk.Memory
	})
}

// corruptValue damages a value of a running node, which learns of it only when it
// reads the value or restarts. Every voter has saved the value, and has synced since.
func (f *injector) corruptValue(target *machine) {
	key := pickElement(f.random, f.settings.keys...)
	store := target.node.GetStore()
	state, _ := store.Get(key)
	voters, isChangedRecently := f.listVoters(key), false
	store.ScanEntries(max(1, store.GetDurable().Entry)-1, store.GetHead().Entry, ring.Span{Last: ring.SlotCount - 1}, func(_ uint64, changedKey string) bool {
		isChangedRecently = changedKey == key
		return !isChangedRecently
	})
	if !state.Saved.IsLive() || isChangedRecently || f.losses.count > 0 || !f.canLoseData(target) ||
		len(voters) < ring.ReplicaCount || slices.ContainsFunc(voters, func(voter *machine) bool {
		if !voter.isRunning() {
			return true
		}
		held, _ := voter.node.GetStore().Get(key)
		return held.Saved != state.Saved
	}) {
		return
	}
	f.losses.hasCorruption = true
	f.counts[CorruptValues]++
	// A failing disk may refuse the change, or leave it unsynced.
	err := target.disk.corruptValue(f.drawStoredPart(state.Saved))
	f.addFault(fmt.Sprintf("corrupt value of %s at %s (error: %v)", key, target.address, err), 0, func() {})
}

func (f *injector) joinNode(*machine) {
	if len(f.machines) < maxMachineCount && (f.settings.nodeCount > ring.ReplicaCount || len(f.machines) == ring.ReplicaCount && f.random.IntN(4) == 0) {
		f.counts[Joins]++
		f.startNode(f.addMachine())
	}
}

func (f *injector) leaveNode(target *machine) {
	if f.countMembers() <= ring.ReplicaCount || f.commandCount > 0 || f.losses.count > 0 || f.findMember(target) == nil {
		return
	}
	f.commandCount++
	f.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: target.advertisedAddress}, func(reply *wire.CommandReply) {
		f.commandCount--
		if reply.Status == wire.StatusOK {
			f.counts[Leaves]++
			f.stopNode(target, killProcess)
			target.isRetired = true
		}
	})
}

// runMaintenance takes target out of its ranges, restarts it and brings it back.
func (f *injector) runMaintenance(target *machine) {
	if f.commandCount > 0 || f.losses.count > 0 {
		return
	}
	f.commandCount++
	f.operator.runCommand(wire.Command{Action: wire.ActionStartMaintenance, Address: target.advertisedAddress}, func(*wire.CommandReply) {
		var downtime time.Duration
		if f.isEnabled() {
			downtime = f.drawFaultDuration()
			f.addFault("maintenance of "+target.address, downtime, func() { f.startNode(target) })
			f.stopNode(target, killProcess)
		}
		f.After(downtime, func() { f.stopMaintenance(target.advertisedAddress) })
	})
}

func (f *injector) stopMaintenance(address string) {
	f.operator.runCommand(wire.Command{Action: wire.ActionStopMaintenance, Address: address}, func(*wire.CommandReply) { f.commandCount-- })
}
