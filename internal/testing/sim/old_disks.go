package sim

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// restoreDuringOutage isolates a node, so that it misses writes. It then cuts all power, and target comes back from
// a snapshot. The witness of its lost writes comes back late.
func (f *injector) restoreDuringOutage(target *machine) {
	others := f.listMachines(func(m *machine) bool { return m != target })
	f.random.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	stale, witness, delay := others[0], others[1], f.drawFaultDuration()
	f.blockDirections(stale.address, f.listAddresses())
	f.After(delay/4, func() {
		backup := f.losses.snapshots[target]
		if backup == nil || f.random.IntN(4) > 0 {
			backup = &snapshot{contents: target.disk.Clone()}
		}
		f.After(delay/4, func() {
			if f.isEnabled() && f.losses.count == 0 && f.commandCount == 0 && !target.isRetired && f.canLoseData(target) &&
				len(f.listAddresses()) == len(f.ring.Nodes) {
				f.runOutage(target, witness, backup)
			}
		})
	})
}

func (f *injector) runOutage(target, witness *machine, backup *snapshot) {
	f.counts[OutageRollbacks]++
	f.isSuspended = true
	for index := 0; index < len(f.repairs); index++ {
		f.runRepair(index)
	}
	machines := f.listMachines((*machine).isRunning)
	for _, m := range machines {
		f.stopNode(m, pickElement(f.random, killProcess, losePower))
	}
	f.replaceDisk(target, backup.restoreContents())
	f.recordLoss(target, false)
	f.Heal()
	witnessDelay := max(0, f.stallsEndAt-f.Now()) + 4*f.drawFaultDuration()
	f.addFault("outage, with a restore of "+target.address, max(0, f.stallsEndAt-f.Now()), func() {
		for _, m := range machines {
			if m != witness {
				f.startNode(m)
			}
		}
	})
	f.addFault("absence of "+witness.address, witnessDelay, func() { f.startNode(witness) })
	f.operator.awaitHealth(func() { f.isSuspended = false })
}

// unmountVolumes starts two or three voters of one range on empty disks, and later on their own again.
func (f *injector) unmountVolumes(*machine) {
	key := pickElement(f.random, f.settings.keys...)
	voters := f.listVoters(key)
	if f.losses.count > 0 || f.losses.hasCorruption || f.commandCount > 0 || f.activeCount > 0 || len(f.listAddresses()) != len(f.ring.Nodes) ||
		slices.ContainsFunc(f.ring.Ranges, func(placement ring.Range) bool {
			return placement.IsChanging() || len(placement.Voters) < ring.ReplicaCount || !slices.Equal(placement.Voters, placement.Target)
		}) || slices.ContainsFunc(voters, func(m *machine) bool { return !m.isRunning() }) {
		return
	}
	f.counts[UnmountedStarts]++
	affected := voters[f.random.IntN(2):]
	volumes := make([]*vfs.Memory, len(affected))
	for index, m := range affected {
		f.stopNode(m, pickElement(f.random, killProcess, losePower))
		volumes[index] = m.disk.Memory
	}
	f.addFault("unmounted volumes", 2*f.drawFaultDuration(), func() {
		for index, m := range affected {
			f.replaceDisk(m, volumes[index])
		}
		for _, m := range affected {
			f.startNode(m)
		}
	})
	for _, m := range affected {
		f.replaceDisk(m, vfs.NewMemory())
		f.startNode(m)
	}
	f.recordLoss(affected[0], false)
}
