package sim

import (
	"fmt"
	"regexp"

	"github.com/helmsgate/ringkv/internal/wire"
)

// witnessWaitPattern matches the advice of a status to override a wait, and captures the waiting node.
var witnessWaitPattern = regexp.MustCompile(`restart (\S+) once with --skip-disk-verification`)

// largeControllerCount is the size of a controller that must restart by itself with one replica absent.
const largeControllerCount = 5

// countAbsentMembers returns how many nodes of the ring an operator cannot bring back now.
func (f *injector) countAbsentMembers() (count int) {
	for _, member := range f.ring.Nodes {
		if m := f.findMachineByID(member.ID); m.isRetired || m == f.brokenMachine {
			count++
		}
	}
	return count
}

// overrideWitnessWaits follows the advice of status until the run ends, but only while a node is absent. A wait with
// every node present is therefore a lack of progress.
func (f *injector) overrideWitnessWaits() {
	f.After(f.settings.node.Controller.DemoteAfter, func() {
		if f.countAbsentMembers() == 0 {
			f.overrideWitnessWaits()
			return
		}
		f.operator.sendRequest(pickElement(f.random, f.listAddresses()...), &wire.Command{Action: wire.ActionStatus}, func(message wire.Message) {
			if reply, isReply := message.(*wire.CommandReply); isReply && reply.Cluster != nil {
				for _, match := range witnessWaitPattern.FindAllStringSubmatch(fmt.Sprint(reply.Cluster.Problems), -1) {
					f.overrideWitnessWait(f.findAdvertiser(match[1]))
				}
			}
			f.overrideWitnessWaits()
		})
	})
}

func (f *injector) overrideWitnessWait(target *machine) {
	switch absentCount := f.countAbsentMembers(); {
	case absentCount == 0 || target == nil || target == f.brokenMachine:
	case absentCount == 1 && len(f.ring.Controllers) == largeControllerCount && f.losses.total == 0:
		f.fail(fmt.Errorf("%w: %s waits for witnesses, although only one of %d controller replicas is absent", ErrLiveness, target.address, largeControllerCount))
	default:
		f.counts[OverriddenWaits]++
		f.stopNode(target, killProcess)
		target.isDiskTrusted = true
		f.startNode(target)
		target.isDiskTrusted = false
	}
}
