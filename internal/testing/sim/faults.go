package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// fault injects one fault that involves the running machine target, or nothing if
// the cluster's state does not allow it.
type fault func(f *injector, target *machine)

var faults = []weighted[fault]{
	{4, (*injector).crashNode},
	{1, (*injector).crashAllNodes},
	{2, (*injector).pauseNode},
	{2, (*injector).isolateNode},
	{3, (*injector).blockLinks},
	{2, (*injector).blockClient},
	{1, (*injector).resetConnections},
	{2, (*injector).stallConnections},
	{2, (*injector).holdMessageKind},
	{1, (*injector).holdClientWrites},
	{1, (*injector).restartOwnerBehindPartition},
	{2, (*injector).slowDisk},
	{1, (*injector).slowAllDisks},
	{1, (*injector).fillDisk},
	{1, (*injector).failDisk},
	{1, (*injector).restartClient},
	{1, (*injector).pauseClient},
	{2, (*injector).resolveStaleName},
}

// membershipFaults need a run that is long enough for voter changes.
var membershipFaults = []weighted[fault]{
	{2, (*injector).wipeDisk},
	{1, (*injector).destroyNode},
	{2, (*injector).restoreDisk},
	{2, (*injector).restoreDuringOutage},
	{1, (*injector).unmountVolumes},
	{1, (*injector).corruptDisk},
	{1, (*injector).corruptValue},
	{1, (*injector).joinNode},
	{1, (*injector).leaveNode},
	{1, (*injector).runMaintenance},
	{2, (*injector).changeAddresses},
}

// injector starts faults at random times, and right after protocol events, where
// the rare interleavings are.
type injector struct {
	*cluster
	load *workload
	mix  []fault
	// repairs holds the function that ends each fault, or nil once it has run.
	repairs []func()
	// activeCount counts the faults that have not ended, the last of which did at quietSince.
	activeCount int
	quietSince  time.Duration
	// isSuspended keeps other faults from coinciding with a rollback.
	isSuspended, isStopped bool
	// triggerKind is the kind of message that the next fault follows, or zero.
	triggerKind wire.Kind
	// seenKinds lists the kinds sent so far, so that rare and common ones are picked alike.
	seenKinds  []wire.Kind
	isKindSeen [256]bool
	// holds has the predicates of the messages that are being delayed.
	holds  []*messageFilter
	losses lossBudget
	// commandCount is the number of operator commands under way.
	commandCount int
	// isRecovering is set while the operator runs recover, and until it has resumed the cluster.
	isRecovering bool
	// isMoving is set from a change of addresses until the cluster is healthy.
	isMoving bool
	// brokenMachine has the lasting fault of checkAvailability, or is nil.
	brokenMachine *machine
	// isBrokenMachineReachable says that its log can still be pulled, directly or through a neighbor.
	isBrokenMachineReachable bool
	// stallsEndAt is when the last stalled packet arrives, which no repair can hasten.
	stallsEndAt time.Duration
}

func startFaults(c *cluster, load *workload) *injector {
	f := &injector{cluster: c, load: load, mix: drawMix(c.random, faults), quietSince: -time.Hour}
	if c.settings.allowsVoterChanges() && c.settings.isStandby {
		f.mix = append(f.mix, drawMix(c.random, standbyMembershipFaults)...)
	} else if c.settings.allowsVoterChanges() {
		f.mix = append(f.mix, drawMix(c.random, membershipFaults)...)
	}
	f.mix = append(f.mix, c.drawRelayFaults()...)
	f.losses.controllerCount = len(c.ring.Controllers)
	c.onMessage = f.handleMessage
	if c.random.IntN(3) > 0 {
		c.onRingChange = f.handleRingChange
	}
	f.isFaultFree = true
	f.takeSnapshots()
	f.scheduleFault()
	return f
}

// stop ends every fault.
func (f *injector) stop() {
	f.isStopped, f.isFaultFree, f.onMessage, f.onRingChange = true, false, nil, nil
	f.logf("end of faults")
	for index := 0; index < len(f.repairs); index++ {
		f.runRepair(index)
	}
	f.Heal()
	for _, m := range f.machines {
		f.startNode(m)
	}
	f.followStatusAdvice()
	f.stallsEndAt = max(f.stallsEndAt, f.Now()+f.Config.NetworkDelay.Maximum+f.Config.NetworkDelay.Tail)
}

// hasEnded reports whether no command or delayed packet is left from the faults.
func (f *injector) hasEnded() bool { return f.commandCount == 0 && f.Now() >= f.stallsEndAt }

func (f *injector) scheduleFault() {
	f.After(drawDuration(f.random, 0, 2*f.settings.faultInterval), func() {
		if f.isStopped {
			return
		}
		f.scheduleFault()
		if f.random.IntN(2) == 0 && len(f.seenKinds) > 0 {
			f.triggerKind = pickElement(f.random, f.seenKinds...)
		} else {
			f.injectFault(pickElement(f.random, f.machines...))
		}
	})
}

func (f *injector) handleMessage(from, to string, message wire.Message) {
	kind := message.Kind()
	if !f.isKindSeen[kind] {
		f.isKindSeen[kind], f.seenKinds = true, append(f.seenKinds, kind)
	}
	if kind == f.triggerKind {
		f.triggerKind = 0
		f.injectSoon(f.findMachine(pickElement(f.random, from, to)))
	}
}

// handleRingChange strikes a node of a range that holds a key and has just changed.
func (f *injector) handleRingChange(previous, current *ring.Ring) {
	slot := ring.HashKey(pickElement(f.random, f.settings.keys...))
	placement := current.FindRange(slot)
	if placement.Epoch == previous.FindRange(slot).Epoch || f.random.IntN(3) > 0 {
		return
	}
	if placement.IsChanging() && f.random.IntN(2) == 0 {
		f.After(0, func() { f.prolongVoterChange(placement) })
		return
	}
	id := pickElement(f.random, slices.Concat(placement.Voters, placement.Learners, placement.Previous, current.Controllers[:1])...)
	f.injectSoon(f.findMachineByID(id))
}

func (f *injector) injectSoon(target *machine) {
	delay := drawDuration(f.random, 0, f.settings.world.NetworkDelay.Maximum*pickElement[time.Duration](f.random, 0, 1, 4, 16))
	f.After(delay, func() { f.injectFault(target) })
}

func (f *injector) isEnabled() bool { return !f.isStopped && !f.isSuspended }

func (f *injector) injectFault(target *machine) {
	if target != nil && target.isRunning() && !target.isRetired && f.isEnabled() {
		pickElement(f.random, f.mix...)(f, target)
	}
}

// drawFaultDuration returns a time below, around or well above the typical one.
func (f *injector) drawFaultDuration() time.Duration {
	return drawDuration(f.random, 0, f.settings.faultDuration*pickElement[time.Duration](f.random, 1, 4, 8, 16, 32)/8)
}

// addFault counts a fault, and has repair end it after duration.
func (f *injector) addFault(name string, duration time.Duration, repair func()) {
	f.logf("FAULT %s for %v", name, duration)
	f.counts[Faults]++
	f.isFaultFree = false
	f.activeCount++
	f.load.handleFault()
	index := len(f.repairs)
	f.repairs = append(f.repairs, func() {
		f.logf("end of %s", name)
		repair()
	})
	f.After(duration, func() { f.runRepair(index) })
}

func (f *injector) runRepair(index int) {
	if repair := f.repairs[index]; repair != nil {
		f.repairs[index], f.quietSince = nil, f.Now()
		f.activeCount--
		repair()
	}
}

func (f *injector) crashNode(target *machine) {
	f.addFault("crash of "+target.address, f.drawFaultDuration(), func() { f.startNode(target) })
	f.stopNode(target, pickElement(f.random, closeNode, killProcess, losePower, losePower, losePower))
	f.counts[Crashes]++
}

func (f *injector) crashAllNodes(*machine) {
	for _, target := range f.listMachines((*machine).isRunning) {
		f.addFault("crash of "+target.address, f.drawFaultDuration()/4, func() { f.startNode(target) })
		f.stopNode(target, losePower)
		f.counts[Crashes]++
	}
}

func (f *injector) pauseProcess(process *simnet.Process) {
	process.Pause()
	f.addFault("pause of "+process.GetAddress(), f.drawFaultDuration(), process.Resume)
}

func (f *injector) pauseNode(target *machine) { f.pauseProcess(target.process) }

func (f *injector) pauseClient(*machine) {
	f.pauseProcess(pickElement(f.random, f.listClients()...).process)
}

func (f *injector) restartClient(*machine) {
	pickElement(f.random, f.listClients()...).stop(pickElement(f.random, killProcess, losePower))
	f.startClient()
}

// blockDirections stops the packets from one address to the others, those back, or both.
func (f *injector) blockDirections(address string, others []string) {
	direction := pickElement(f.random, "from", "to", "from and to")
	setLinks := func(set func(from, to string)) {
		for _, other := range others {
			if direction != "to" {
				set(address, other)
			}
			if direction != "from" {
				set(other, address)
			}
		}
	}
	name, stopPackets := "block ", f.Block
	if f.random.IntN(4) == 0 {
		name, stopPackets = "reject ", f.Reject
	}
	setLinks(stopPackets)
	f.addFault(name+direction+" "+address+" with "+strings.Join(others, ","), f.drawFaultDuration(), func() { setLinks(f.Unblock) })
}

// isolateNode leaves the clients connected, so that they see a node that falls behind.
func (f *injector) isolateNode(target *machine) { f.blockDirections(target.address, f.listAddresses()) }

func (f *injector) blockLinks(target *machine) {
	f.blockDirections(target.address, slices.DeleteFunc(f.listAddresses(), func(string) bool { return f.random.IntN(2) == 0 }))
}

func (f *injector) blockClient(target *machine) {
	f.blockDirections(pickElement(f.random, f.listClients()...).address, []string{target.address})
}

func (f *injector) resetConnections(target *machine) {
	target.process.ResetConnections(pickElement(f.random, append(f.listAddresses(), "")...))
	f.addFault("reset at "+target.address, 0, func() {})
}

func (f *injector) stallConnections(target *machine) {
	duration := f.drawFaultDuration()
	for range 3 {
		target.process.StallRandomConnection(duration)
	}
	f.stallsEndAt = max(f.stallsEndAt, f.Now()+duration)
	f.addFault("stall at "+target.address, duration, func() {})
}

// slowDisk widens the time between an append and its sync, and often ends in a power loss.
func (f *injector) slowDisk(target *machine) {
	process, duration := target.process, f.drawFaultDuration()
	process.ExtraBlockingDelay = duration
	f.addFault("slow disk of "+target.address, 2*duration, func() { process.ExtraBlockingDelay = 0 })
	if f.random.IntN(2) == 0 {
		f.After(drawDuration(f.random, 0, duration), func() {
			if target.process == process && target.isRunning() && !f.isStopped {
				f.crashNode(target)
			}
		})
	}
}

// slowAllDisks makes each sync outlast short TTLs and timeouts.
func (f *injector) slowAllDisks(*machine) {
	delay, duration := f.drawFaultDuration()/8, 2*f.drawFaultDuration()
	for _, target := range f.listMachines((*machine).isRunning) {
		process := target.process
		process.ExtraBlockingDelay = delay
		f.addFault("slow disk of "+target.address, duration, func() { process.ExtraBlockingDelay = 0 })
	}
}

func (f *injector) fillDisk(target *machine) {
	contents := target.disk.Memory
	contents.SetCapacity(max(1, contents.GetUsedBytes()))
	if target.disk.filesBeforeFull == nil {
		target.disk.filesBeforeFull, _ = contents.List(dataDirectory) // No fault makes List fail.
	}
	f.addFault("full disk of "+target.address, 2*f.drawFaultDuration(), func() {
		contents.SetCapacity(0)
		target.disk.filesBeforeFull = nil
	})
}

// failDisk makes syncs fail. The node must stop, and is then restarted.
func (f *injector) failDisk(target *machine) {
	target.disk.SetFault(failSyncs)
	f.addFault("failing disk of "+target.address, f.settings.faultDuration, func() { target.disk.SetFault(nil) })
}
