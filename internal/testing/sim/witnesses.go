package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// These match the advice of a status to override a wait, and capture the waiting node. holderWaitPattern also captures the awaited ones.
var (
	witnessWaitPattern = regexp.MustCompile(`^node (\S+) has .*, and waits for .* to confirm that .* once with --skip-disk-verification`)
	unreplacedPattern  = regexp.MustCompile(`^node (\S+) is down and is not replaced, because fewer than \d+ racks .* run ringkv leave`)
	holderWaitPattern  = regexp.MustCompile(`^node (\S+) has restarted, and waits for (.*) to return any saved writes .* once with --skip-disk-verification`)
)

// partnerWaitPattern matches the advice of a status to run recover for an exclusion, and captures the waiting node and the awaited partners.
var partnerWaitPattern = regexp.MustCompile(`^node (\S+) has worked without .*, and waits for (.*) to confirm that .* run ringkv recover`)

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

// hasAbsentDisk reports whether an operator cannot bring back the disk that the ring names for the node at address.
// A node has no ID on an empty disk, or on an outdated one from before its move. One that has found its disk corrupt or outdated has a new disk ID.
func (f *injector) hasAbsentDisk(address string) bool {
	member := f.ring.FindNodeByAddress(address)
	if member == nil {
		return false
	}
	m := f.findMachineByID(member.ID)
	return m.isRetired || m == f.brokenMachine && !f.isBrokenMachineReachable ||
		m.isRunning() && (m.node.GetID() == 0 || m.node.GetReport().DiskID != member.DiskID)
}

// overrideWitnessWaits follows the advice of status until the run ends, but only while a node or its disk is absent. A wait
// with every disk present is therefore a lack of progress.
func (f *injector) overrideWitnessWaits() {
	f.After(f.settings.node.Controller.DemoteAfter, func() {
		if f.countAbsentMembers() == 0 && !slices.ContainsFunc(f.listAdvertisedAddresses(), f.hasAbsentDisk) {
			f.overrideWitnessWaits()
			return
		}
		f.operator.sendRequest(pickElement(f.random, f.listAddresses()...), &wire.Command{Action: wire.ActionStatus}, func(message wire.Message) {
			if reply, isReply := message.(*wire.CommandReply); isReply && reply.Cluster != nil {
				for _, problem := range reply.Cluster.Problems {
					if match := witnessWaitPattern.FindStringSubmatch(problem); match != nil {
						f.overrideWitnessWait(f.findAdvertiser(match[1]))
					} else if match := holderWaitPattern.FindStringSubmatch(problem); match != nil {
						f.overrideHolderWait(f.findAdvertiser(match[1]), strings.Split(match[2], " and "))
					} else if match := unreplacedPattern.FindStringSubmatch(problem); match != nil {
						f.removeLastNodeOfRack(match[1])
					} else if match := partnerWaitPattern.FindStringSubmatch(problem); match != nil {
						f.recoverWithoutPartners(match[1], strings.Split(match[2], " or "))
					}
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
		f.restartWithOverride(target)
	}
}

// exclusionRecord has what each node's controller replica has sent about its own exclusions.
type exclusionRecord map[ring.NodeID]observedExclusion

// observedExclusion is a node's newest exclusion. Its last offer of one was at offeredAt.
type observedExclusion struct {
	number, excludedID uint64
	offeredAt          time.Duration
}

func (r *exclusionRecord) observeMessage(message wire.Message, now time.Duration) {
	envelope, isEnvelope := message.(*wire.ExtendedRaftEnvelope)
	if !isEnvelope {
		return
	}
	if *r == nil {
		*r = exclusionRecord{}
	}
	observed := (*r)[envelope.Sender.Node]
	for _, sent := range envelope.Exclusions {
		switch {
		case sent.ReplicaID != envelope.From || sent.ExcludedID == 0:
		case sent.Number == 0:
			observed.offeredAt = now
		default:
			observed.number, observed.excludedID = sent.Number, sent.ExcludedID
		}
	}
	(*r)[envelope.Sender.Node] = observed
}

// hasAgreed reports whether the node at partnerAddress accepted the exclusion of the one at waitingAddress. It also counts
// one whose offers lasted as long as the waiting node's, which end with its proposal: that node cannot rule out an acceptance.
func (c *cluster) hasAgreed(waitingAddress, partnerAddress string) bool {
	waitingNode, partnerNode := c.ring.FindNodeByAddress(waitingAddress), c.ring.FindNodeByAddress(partnerAddress)
	if waitingNode == nil || partnerNode == nil {
		return false
	}
	waiting, partner := c.exclusions[waitingNode.ID], c.exclusions[partnerNode.ID]
	return waiting.number != 0 && (partner.number == waiting.number && partner.excludedID == waiting.excludedID ||
		partner.offeredAt > max(0, waiting.offeredAt-c.settings.node.Controller.DemoteAfter))
}

// recoverWithoutPartners runs recover if all partners agreed to the exclusion, and their disks are absent. It leaves the wait in place
// if the dry run would give up another node, or restart a range other than from an intact but unverified disk. It fails the run
// if the recovery does, so the checks of every key still apply.
func (f *injector) recoverWithoutPartners(waitingAddress string, partners []string) {
	hasDisk := func(address string) bool { return !f.hasAbsentDisk(address) }
	if slices.ContainsFunc(partners, func(address string) bool { return hasDisk(address) || !f.hasAgreed(waitingAddress, address) }) {
		return
	}
	mayLoseWrites := func(recovered wire.RecoveredRange) bool {
		return slices.ContainsFunc(strings.Split(recovered.Source, " and "), f.hasAbsentDisk) || !strings.Contains(recovered.Loss, "is unverified")
	}
	f.operator.sendRequest(f.operator.chooseReceiver(), &wire.Command{Action: wire.ActionRecover, IsDryRun: true}, func(message wire.Message) {
		plan, isReply := message.(*wire.CommandReply)
		if !isReply || plan.RestartAddress == "" || slices.ContainsFunc(plan.Recovered, mayLoseWrites) || slices.ContainsFunc(plan.AbandonedAddresses, hasDisk) {
			return
		}
		// The command line refuses to give up a node that still answers it, so the operator stops that node first.
		if broken := f.brokenMachine; broken != nil && broken.isRunning() && slices.Contains(plan.AbandonedAddresses, broken.advertisedAddress) {
			f.stopNode(broken, killProcess)
		}
		f.commandCount++
		f.hasRecoveredExclusion = true
		f.operator.runCommand(wire.Command{Action: wire.ActionRecover}, func(reply *wire.CommandReply) {
			f.commandCount--
			isUnplanned := func(address string) bool { return !slices.Contains(plan.AbandonedAddresses, address) }
			if slices.ContainsFunc(reply.Recovered, mayLoseWrites) || reply.LosesWriters || slices.ContainsFunc(reply.AbandonedAddresses, isUnplanned) {
				f.fail(fmt.Errorf("%w: recover without %v returned %+v, but its dry run %+v", ErrLiveness, partners, *reply, *plan))
			}
			f.repeatLostMaintenanceStop()
		})
	})
}

// overrideHolderWait leaves a wait for a node that holds no range in place, which fails the run as a lack of progress.
func (f *injector) overrideHolderWait(target *machine, awaited []string) {
	isAbsentHolder := func(address string) bool {
		return f.hasAbsentDisk(address) && slices.ContainsFunc(f.ring.Ranges, func(current ring.Range) bool {
			return slices.Contains(slices.Concat(current.Voters, current.Previous), f.ring.FindNodeByAddress(address).ID)
		})
	}
	if target != nil && target != f.brokenMachine && slices.ContainsFunc(awaited, isAbsentHolder) {
		f.restartWithOverride(target)
	}
}

// removeLastNodeOfRack runs leave for a destroyed node whose rack has no other that stays, since the controller does not replace that.
func (f *injector) removeLastNodeOfRack(address string) {
	member := f.ring.FindNodeByAddress(address)
	if member != nil && member.Rack != "" && !slices.ContainsFunc(f.ring.Nodes, func(other ring.Node) bool {
		return other.Rack == member.Rack && other.State != ring.NodeLeaving && !f.findMachineByID(other.ID).isRetired
	}) {
		f.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: address}, func(*wire.CommandReply) {})
	}
}

func (c *cluster) restartWithOverride(target *machine) {
	c.counts[OverriddenWaits]++
	c.stopNode(target, killProcess)
	target.isDiskTrusted = true
	c.startNode(target)
	target.isDiskTrusted = false
}
