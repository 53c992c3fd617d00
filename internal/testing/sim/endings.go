package sim

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// Some runs end with one of these steps. Each starts from whatever state the
// random faults left, before the cluster has healed.

// checkAvailability checks that every key can be written while one node or link stays broken.
func (f *injector) checkAvailability() {
	machines := f.listMachines((*machine).isRunning)
	if f.losses.count > 0 || f.losses.hasCorruption || f.commandCount > 0 || len(machines) < len(f.listAddresses()) {
		return
	}
	f.counts[AvailabilityChecks]++
	f.counts[Faults]++
	target := pickElement(f.random, machines...)
	process, peers := target.process, f.listAddresses()
	name := pickElement(f.random, "crash", "pause", "input", "output", "link", "disk")
	f.logf("FAULT lasting %s of %s", name, target.address)
	f.brokenMachine, f.isBrokenMachineReachable = target, name == "link" || name == "disk"
	switch name {
	case "crash":
		f.stopNode(target, pickElement(f.random, killProcess, losePower))
	case "pause":
		process.Pause()
	case "input":
		for _, peer := range peers {
			f.Block(peer, target.address)
		}
	case "output":
		for _, peer := range peers {
			f.Block(target.address, peer)
		}
	case "link":
		f.Partition([]string{target.address}, []string{pickElement(f.random, peers...)})
	case "disk":
		target.disk.SetCapacity(1)
	}
	prober := f.startLeasedWriter("prober", probeLease)
	for _, key := range f.settings.keys {
		f.saveProbe(prober, key, fmt.Sprintf("despite the %s fault of %s", name, target.address))
	}
	f.logf("end of the lasting fault")
	f.brokenMachine = nil
	f.Heal()
	process.Resume()
	target.disk.SetCapacity(0)
	f.startNode(target)
}

// loseQuorum loses more disks than P2 covers, and recovers with --accept-data-loss. The replicas and views
// must still converge, and take writes. Some of the lost nodes are wiped, and the others return with their disks afterwards.
func (f *injector) loseQuorum() {
	machines := f.listMachines((*machine).isRunning)
	if f.losses.count > 0 || f.losses.hasCorruption || f.commandCount > 0 || len(machines) != len(f.ring.Nodes) {
		return
	}
	f.random.Shuffle(len(machines), func(left, right int) { machines[left], machines[right] = machines[right], machines[left] })
	// The last machine keeps its disk. If that is empty too, only init can form a cluster.
	if machines[len(machines)-1].node.GetRing() == nil {
		return
	}
	lost := machines[:2+f.random.IntN(len(machines)-2)]
	if f.random.IntN(2) == 0 {
		f.reopenNamesAmong(lost)
	}
	f.counts[AcceptedLosses]++
	if err := f.checkHistory(); err != nil {
		f.fail(err)
	}
	var silent []*machine
	for _, target := range lost {
		if f.random.IntN(3) == 0 {
			f.stopNode(target, losePower)
			target.isRetired, silent = true, append(silent, target)
		} else {
			f.replaceDisk(target, vfs.NewMemory())
			f.startNode(target)
		}
	}
	f.HoldMessages(nil)
	earlier, incarnation := slices.Clone(f.opens), f.ring.Incarnation
	for deadline := f.Now() + history.MaxConvergenceTime; f.err == nil && (f.ring.Incarnation == incarnation || f.ring.Recovery.IsHeld); {
		if f.Now() > deadline {
			f.fail(fmt.Errorf("%w: no new incarnation; last status: %s", ErrLiveness, f.operator.lastProblem))
		}
		f.advanceTime(f.settings.faultDuration)
		f.recoverAbsentDisks(true)
		f.waitUntil("the end of recover", func() bool { return !f.isRecovering })
	}
	for _, target := range silent {
		target.isRetired = false
		f.startNode(target)
	}
	f.waitUntilHealthy()
	f.checkEarlierEpochs(earlier)
}

// reopenNamesAmong opens each writer name again while only the controller replicas of lost hear of it.
func (f *injector) reopenNamesAmong(lost []*machine) {
	f.HoldMessages(func(_, to string, message wire.Message) bool {
		return message.Kind().IsRaft() && !slices.Contains(lost, f.findMachine(to))
	})
	for index, cl := range f.listClients() {
		restartOwner(cl, f.settings.writerNames[index%len(f.settings.writerNames)])
	}
	f.advanceTime(f.settings.node.Controller.DemoteAfter / 4)
}

// repeatLostMaintenanceStop follows a restart of the controller, which sets the high bits of
// the ring version and may lose the last commands. Otherwise an acknowledged stop must hold.
func (f *injector) repeatLostMaintenanceStop() {
	for _, member := range f.ring.Nodes {
		if member.State == ring.NodeMaintenance && f.ring.Version>>32 > 0 {
			f.commandCount++
			f.stopMaintenance(member.Address)
		}
	}
}
