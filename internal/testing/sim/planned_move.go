package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// swapStepCount is the number of epochs in a planned move: joining, swapping and settled.
const swapStepCount = 3

// checkPlannedMove checks that a planned move keeps a quorum through any one failure. A voter of a healthy
// cluster leaves. Around a random step one node of its range fails, and the controller stops, so that it cannot help.
func (f *injector) checkPlannedMove() {
	f.waitUntil("operator commands", f.hasEnded)
	f.waitUntilHealthy()
	if f.err != nil || f.losses.hasCorruption || f.countMembers() <= ring.ReplicaCount || len(f.ring.Nodes) != f.countMembers() {
		return
	}
	key := pickElement(f.random, f.settings.keys...)
	slot, prober := ring.HashKey(key), f.startLeasedWriter("prober", probeLease)
	f.saveProbe(prober, key, "before a planned move")

	leaving, remainingSteps := pickElement(f.random, f.listVoters(key)...), 1+f.random.IntN(swapStepCount)
	var target *machine
	f.onRingChange = func(previous, current *ring.Ring) {
		before, after := previous.FindRange(slot), current.FindRange(slot)
		if before.Epoch == after.Epoch || !before.IsChanging() && !after.IsChanging() {
			return
		}
		if remainingSteps--; remainingSteps == 0 {
			failed := f.findMachineByID(pickElement(f.random, slices.Concat(after.Voters, after.Previous, after.Learners)...))
			f.After(drawDuration(f.random, 0, f.settings.world.NetworkDelay.Maximum*pickElement[time.Duration](f.random, 0, 2, 8, 32)), func() { target = failed })
		}
	}
	// The writes end early only in a seed that may retain fewer log entries than arrive in one round trip.
	retention := f.settings.node.Storage
	hasLongLog := retention.MaxRetainedEntries >= 64 && retention.LogRetentionBytes >= 64<<10
	hasLeft, hasFullDisk, writesEndAt := false, false, f.Now()+f.settings.duration
	f.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: leaving.advertisedAddress}, func(*wire.CommandReply) { hasLeft = true })
	f.waitUntil("a step of the planned move", func() bool {
		if prober.openCount == 0 && (hasLongLog || f.Now() < writesEndAt) {
			prober.submitWrite(history.Put, key, 0)
		}
		hasFullDisk = hasFullDisk || len(f.listMachines(func(m *machine) bool { return m.isRunning() && m.node.GetStore().IsDiskFull() })) > 0
		return target != nil || hasLeft
	})
	f.onRingChange = nil
	// A disk that is full is a failure already.
	if target != nil && target.isRunning() && !hasFullDisk && f.hasThreeLiveVoters() {
		f.failDuringMove(target, prober, key)
	}
	f.waitUntil("the end of the planned move", func() bool { return hasLeft })
	f.stopNode(leaving, killProcess)
	leaving.isRetired = true
}

// hasThreeLiveVoters reports whether no node was demoted, which the delays of the network can cause without a fault.
func (f *injector) hasThreeLiveVoters() bool {
	return !slices.ContainsFunc(f.ring.Nodes, func(member ring.Node) bool { return !member.State.IsRunning() })
}

func (f *injector) failDuringMove(target *machine, prober *client, key string) {
	f.counts[FailuresDuringMoves]++
	f.counts[Faults]++
	f.HoldMessages(func(_, _ string, message wire.Message) bool {
		isRaft := message.Kind().IsRaft()
		return isRaft
	})
	process, mode := target.process, pickElement(f.random, "pause", killProcess, losePower)
	f.logf("FAULT lasting %s of %s during a planned move", mode, target.address)
	if mode == "pause" {
		process.Pause()
	} else {
		f.stopNode(target, mode)
	}
	situation := fmt.Sprintf("despite the %s of %s during a planned move", mode, target.address)
	f.waitUntil("an open write "+situation, func() bool { return prober.openCount == 0 })
	f.saveProbe(prober, key, situation)
	f.logf("end of the lasting fault")
	f.Heal()
	process.Resume()
	f.startNode(target)
}

// saveProbe runs both phases for key. An open operation of another client may take the key back between the two writes.
func (c *cluster) saveProbe(prober *client, key, situation string) {
	for isSaved := false; !isSaved && c.err == nil; {
		// A recovery ends the prober's writer.
		if prober.writer == nil {
			prober.openWriter("prober", writer.Options{Lease: probeLease}, func() {})
			c.waitUntil("a new writer "+situation, func() bool { return !prober.isOpening })
			continue
		}
		prober.submitWrite(history.Force, key, 0)
		write := prober.submitWrite(history.Put, key, 0)
		c.waitUntil(fmt.Sprintf("a write of key %q %s", key, situation), func() bool { return prober.openCount == 0 })
		isSaved = write.Outcome == history.Saved
	}
}
