package sim

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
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

// loseQuorum wipes more disks than P2 covers, and recovers with --accept-data-loss.
// The replicas and views must still converge, and take writes.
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
	f.counts[AcceptedLosses]++
	if err := f.checkHistory(); err != nil {
		f.fail(err)
	}
	for _, target := range machines[:2+f.random.IntN(len(machines)-2)] {
		f.replaceDisk(target, vfs.NewMemory())
		f.startNode(target)
	}
	// An operator repeats the command if status still asks for it.
	isHealthy := false
	f.operator.awaitHealth(func() { isHealthy = true })
	var runRecover func()
	runRecover = func() {
		if !isHealthy {
			f.commandCount++
			f.operator.runCommand(wire.Command{Action: wire.ActionRecover}, func(*wire.CommandReply) {
				f.commandCount--
				f.repeatLostMaintenanceStop()
				f.After(8*f.settings.faultDuration, runRecover)
			})
		}
	}
	f.After(f.settings.faultDuration, runRecover)
	f.waitUntil("a healthy status after recover", func() bool { return isHealthy })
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
