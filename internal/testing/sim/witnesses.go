package sim

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// These match the description of a wait in a status, and capture the waiting node. holderWaitPattern also captures the awaited ones.
var (
	witnessWaitPattern = regexp.MustCompile(`^node (\S+) has .*, and waits for .* to confirm that its disk .* see ringkv recover`)
	unreplacedPattern  = regexp.MustCompile(`^node (\S+) is down and is not replaced, because fewer than \d+ racks .* run ringkv leave`)
	holderWaitPattern  = regexp.MustCompile(`^node (\S+) has restarted, and waits for (.*) to return any saved writes .* see ringkv recover`)
)

// quorumPeerWaitPattern matches the advice of a status to run recover for an exclusion, and captures the waiting node and the awaited quorum peers.
var quorumPeerWaitPattern = regexp.MustCompile(`^node (\S+) has worked without .*, and waits for (.*) to confirm that .* see ringkv recover`)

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

// followStatusAdvice runs the commands that status names until the run ends, but only while a node or its disk is absent. A wait
// with every disk present is therefore a lack of progress.
func (f *injector) followStatusAdvice() {
	f.After(f.settings.node.Controller.DemoteAfter, func() {
		if !f.isRecovering {
			f.replaceRetiredDisks()
		}
		if f.isRecovering || f.countAbsentMembers() == 0 && !slices.ContainsFunc(f.listAdvertisedAddresses(), f.hasAbsentDisk) {
			f.followStatusAdvice()
			return
		}
		f.operator.sendRequest(pickElement(f.random, f.listAddresses()...), &wire.Command{Action: wire.ActionStatus}, func(message wire.Message) {
			if reply, isReply := message.(*wire.CommandReply); isReply && reply.Cluster != nil {
				for _, problem := range reply.Cluster.Problems {
					if match := witnessWaitPattern.FindStringSubmatch(problem); match != nil {
						f.endWitnessWait(f.findAdvertiser(match[1]))
					} else if match := holderWaitPattern.FindStringSubmatch(problem); match != nil {
						f.endHolderWait(f.findAdvertiser(match[1]), strings.Split(match[2], " and "))
					} else if match := unreplacedPattern.FindStringSubmatch(problem); match != nil {
						f.removeLastNodeOfRack(match[1])
					} else if match := quorumPeerWaitPattern.FindStringSubmatch(problem); match != nil {
						f.recoverWithoutQuorumPeers(match[1], strings.Split(match[2], " or "))
					}
				}
			}
			f.followStatusAdvice()
		})
	})
}

// recoverAbsentDisks runs recover for the disks that an operator cannot bring back, and then resume if it acceptsDataLoss.
// It does nothing while another recovery is under way. A refusal leaves the waits in place, which status then names again.
func (f *injector) recoverAbsentDisks(acceptsDataLoss bool) {
	if f.isRecovering {
		return
	}
	var lostAddresses []string
	for _, member := range f.ring.Nodes {
		if f.hasAbsentDisk(member.Address) {
			lostAddresses = append(lostAddresses, member.Address)
		}
	}
	// The command refuses to give up a node that still answers, so the operator stops that node first.
	if broken := f.brokenMachine; broken != nil && slices.Contains(lostAddresses, broken.advertisedAddress) {
		f.stopNode(broken, killProcess)
	}
	request := f.planRecovery(lostAddresses, acceptsDataLoss)
	if request == nil {
		return
	}
	if len(request.Sources) > 0 && f.counts[AcceptedLosses] == 0 {
		f.fail(fmt.Errorf("%w: the loss of %v, which P2 covers, has cost range epoch %d its quorum", ErrLiveness, lostAddresses, request.Sources[0].Epoch))
	}
	finish := func(*wire.CommandReply) { f.commandCount, f.isRecovering = f.commandCount-1, false }
	f.commandCount, f.isRecovering = f.commandCount+1, true
	f.operator.runRecovery(request, func(reply *wire.CommandReply) {
		switch {
		case reply.RecoveryRefusal == wire.RecoveryNeedsDataLoss && !acceptsDataLoss:
			// ringkv status prints the command with --accept-data-loss after this refusal of its dry run.
			f.collectQuorumPeers(func(quorumPeers map[string][]string) {
				finish(reply)
				for _, address := range slices.Sorted(maps.Keys(quorumPeers)) {
					f.recoverWithoutQuorumPeers(address, quorumPeers[address])
				}
			})
		case !reply.IsDone:
			finish(reply)
			// The nodes may be sealed, and status then names no wait.
			if acceptsDataLoss && reply.RecoveryRefusal == wire.RecoveryPlanOutdated {
				f.recoverAbsentDisks(true)
			}
		case acceptsDataLoss:
			f.resumeAfterRecovery(request, func(reply *wire.CommandReply) {
				finish(reply)
				f.repeatLostMaintenanceStop()
			})
		default:
			f.counts[LosslessRecoveries]++
			finish(reply)
		}
	})
}

var runningLostNodePattern = regexp.MustCompile(`gave up (.+), which runs with its data directory`)

// resumeAfterRecovery runs resume. If that names lost nodes that still run, it restarts them with empty directories, and repeats the command.
func (f *injector) resumeAfterRecovery(request *wire.RecoveryRequest, done func(*wire.CommandReply)) {
	f.operator.resumeCluster(request, false, func(reply *wire.CommandReply) {
		match := runningLostNodePattern.FindStringSubmatch(reply.Message)
		if match == nil {
			done(reply)
			return
		}
		for address := range strings.SplitSeq(match[1], " and ") {
			if member := f.ring.FindNodeByAddress(address); member != nil && member.DiskID != ring.RetiredDiskID {
				f.fail(fmt.Errorf("%w: %s", errNeedlessStop, reply.Message))
			} else if target := f.findAdvertiser(address); target != nil && target.isRunning() {
				f.replaceDisk(target, vfs.NewMemory())
				f.startNode(target)
			}
		}
		f.resumeAfterRecovery(request, done)
	})
}

func (f *injector) endWitnessWait(target *machine) {
	switch absentCount := f.countAbsentMembers(); {
	case absentCount == 0 || target == nil || target == f.brokenMachine:
	case absentCount == 1 && len(f.ring.Controllers) == largeControllerCount && f.losses.total == 0:
		f.fail(fmt.Errorf("%w: %s waits for witnesses, although only one of %d controller replicas is absent", ErrLiveness, target.address, largeControllerCount))
	default:
		f.recoverAbsentDisks(false)
	}
}

// exclusionRecord has what each node's controller replica has sent about its own exclusions.
type exclusionRecord map[ring.NodeID]observedExclusion

// observedExclusion is a node's newest exclusion. Its last offer of one was at offeredAt.
type observedExclusion struct {
	number, excludedID uint64
	offeredAt          time.Duration
	// replicaID is the ID with which the node's replica last sent an envelope.
	replicaID uint64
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
	observed.replicaID = envelope.From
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

// hasAgreed reports whether the node at quorumPeerAddress accepted the exclusion of the one at waitingAddress. It also counts
// one whose offers lasted as long as the waiting node's, which end with its proposal: that node cannot rule out an acceptance.
func (c *cluster) hasAgreed(waitingAddress, quorumPeerAddress string) bool {
	waitingNode, quorumPeerNode := c.ring.FindNodeByAddress(waitingAddress), c.ring.FindNodeByAddress(quorumPeerAddress)
	if waitingNode == nil || quorumPeerNode == nil {
		return false
	}
	waiting, quorumPeer := c.exclusions[waitingNode.ID], c.exclusions[quorumPeerNode.ID]
	return waiting.number != 0 && (quorumPeer.number == waiting.number && quorumPeer.excludedID == waiting.excludedID ||
		quorumPeer.offeredAt > max(0, waiting.offeredAt-c.settings.node.Controller.DemoteAfter))
}

// collectQuorumPeers passes done the addresses of the quorum peers of each member that has an exclusion on its disk, by that member's address.
// The wait of a restarted replica names its witnesses instead. A member with a quorum peer whose address is unknown is omitted.
func (f *injector) collectQuorumPeers(done func(quorumPeers map[string][]string)) {
	members, quorumPeers := f.ring.Nodes, map[string][]string{}
	openCount := len(members)
	for _, member := range members {
		f.operator.sendRequest(member.Address, &wire.Inspect{Recovery: &wire.RecoveryStep{}}, func(message wire.Message) {
			if reply, isReply := message.(*wire.InspectReply); isReply && reply.DiskID == member.DiskID && reply.Recovery != nil && reply.Recovery.Replica != nil {
				quorumPeerIDs := reply.Recovery.Replica.QuorumPeerIDs
				var addresses []string
				for _, other := range members {
					if slices.Contains(quorumPeerIDs, f.exclusions[other.ID].replicaID) {
						addresses = append(addresses, other.Address)
					}
				}
				if len(quorumPeerIDs) > 0 && len(addresses) == len(quorumPeerIDs) {
					quorumPeers[member.Address] = addresses
				}
			}
			if openCount--; openCount == 0 {
				done(quorumPeers)
			}
		})
	}
}

// recoverWithoutQuorumPeers starts a new incarnation if all quorum peers agreed to the exclusion, and their disks are absent.
// No range may need a source, so the checks of every key still apply.
func (f *injector) recoverWithoutQuorumPeers(waitingAddress string, quorumPeers []string) {
	if !slices.ContainsFunc(quorumPeers, func(address string) bool { return !f.hasAbsentDisk(address) || !f.hasAgreed(waitingAddress, address) }) {
		f.recoverAbsentDisks(true)
	}
}

// endHolderWait leaves a wait for a node that holds no range in place, which fails the run as a lack of progress.
func (f *injector) endHolderWait(target *machine, awaited []string) {
	isAbsentHolder := func(address string) bool {
		return f.hasAbsentDisk(address) && slices.ContainsFunc(f.ring.Ranges, func(current ring.Range) bool {
			return slices.Contains(slices.Concat(current.Voters, current.Previous), f.ring.FindNodeByAddress(address).ID)
		})
	}
	if target != nil && target != f.brokenMachine && slices.ContainsFunc(awaited, isAbsentHolder) {
		f.recoverAbsentDisks(false)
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
