package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	probeTimeout = time.Second
	// Every node probes for its own metrics, and keeps the connections. So in a ring of over
	// maxFullyProbedNodes, each examines only its own ranges and the next maxProbedRanges.
	maxFullyProbedNodes, maxProbedRanges = 100, 16
	maxNamedNodes                        = 10
)

// MoveWaitPurpose is in the refusals of a node that waits for the confirmation of its move.
const MoveWaitPurpose = "start on a new address"

// probe is the outcome of asking the node at address where it can vote.
type probe struct {
	address string
	reply   *wire.InspectHealthReply
	err     error
}

// startProbes asks each of addresses at once. It closes the result when all have answered or failed, within probeTimeout of their lookups.
func (c *Client) startProbes(ctx context.Context, addresses []string) <-chan probe {
	probes := make(chan probe, len(addresses))
	go func() {
		defer close(probes)
		var group sync.WaitGroup
		for _, address := range addresses {
			group.Go(func() {
				c.network.WaitForLookup(ctx, address)
				// A probe outlives an early return of the caller, which would otherwise close its reusable connection.
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
				defer cancel()
				reply, err := callNode[*wire.InspectHealthReply](ctx, c, address, &wire.InspectHealth{})
				probes <- probe{address, reply, err}
			})
		}
		group.Wait()
	}()
	return probes
}

// probeAnswers is what the probed nodes answered.
type probeAnswers struct {
	reports availability.Reports
	replies map[ring.NodeID]*wire.InspectHealthReply
	// refusals has the error of each node that runs, but does not talk to this process, for example in its wire format.
	refusals map[string]error
	// otherDiskAddresses lists the nodes that run with a data directory that is no member's.
	otherDiskAddresses []string
	// moveWaits has the sorted refusals of the nodes that wait to start on a new address.
	moveWaits []string
}

// probeNodes asks the nodes at addresses. It returns early if isSufficient, which may be nil, accepts the reports.
// extraAddresses count only for moveWaits.
func (c *Client) probeNodes(ctx context.Context, clusterID uint64, addresses map[ring.NodeID]string, isSufficient func(availability.Reports) bool, extraAddresses ...string) probeAnswers {
	answers := probeAnswers{reports: availability.Reports{}, replies: map[ring.NodeID]*wire.InspectHealthReply{}, refusals: map[string]error{}}
	memberAddresses := slices.Collect(maps.Values(addresses))
	extraAddresses = slices.DeleteFunc(slices.Clone(extraAddresses), func(address string) bool { return slices.Contains(memberAddresses, address) })
	probes := c.startProbes(ctx, slices.Concat(memberAddresses, extraAddresses))
	for probe := range probes {
		switch {
		case probe.err != nil && strings.Contains(probe.err.Error(), MoveWaitPurpose):
			answers.moveWaits = append(answers.moveWaits, probe.err.Error())
			slices.Sort(answers.moveWaits)
		case slices.Contains(extraAddresses, probe.address):
		case isPermanent(probe.err):
			answers.refusals[probe.address] = probe.err
		case probe.err != nil:
		case probe.reply.ClusterID != clusterID || probe.reply.Node == 0:
			answers.otherDiskAddresses = append(answers.otherDiskAddresses, probe.address)
		default:
			answers.reports[probe.reply.Node], answers.replies[probe.reply.Node] = probe.reply.Accepting, probe.reply
			if len(probes) == 0 && isSufficient != nil && isSufficient(answers.reports) {
				return answers
			}
		}
	}
	return answers
}

// CountUnwritableRanges asks the voters of current, and no controller, and returns the number
// of ranges that cannot save a write now. In a large ring it examines only the ranges in which
// the node self votes and a few after them, so the result is a lower bound.
func (c *Client) CountUnwritableRanges(ctx context.Context, current *ring.Ring, self ring.NodeID) int {
	unproven := listProbedRanges(current, self)
	addresses := map[ring.NodeID]string{}
	for index := range unproven {
		for _, id := range slices.Concat(unproven[index].Voters, unproven[index].Learners) {
			addresses[id] = current.FindNode(id).Address
		}
	}
	countUnproven := func(reports availability.Reports) int {
		unproven = slices.DeleteFunc(unproven, func(candidate ring.Range) bool { return reports.IsWritable(candidate.Span, candidate.Voters) })
		return len(unproven)
	}
	answers := c.probeNodes(ctx, current.ClusterID, addresses, func(reports availability.Reports) bool { return countUnproven(reports) == 0 })
	return countUnproven(answers.reports)
}

func listProbedRanges(current *ring.Ring, self ring.NodeID) []ring.Range {
	if len(current.Nodes) <= maxFullyProbedNodes {
		return slices.Clone(current.Ranges)
	}
	isOwn := func(candidate ring.Range) bool { return candidate.HasVoter(self) }
	firstIndex := max(slices.IndexFunc(current.Ranges, isOwn), 0)
	var probed []ring.Range
	remainingCount := maxProbedRanges
	for _, candidate := range slices.Concat(current.Ranges[firstIndex:], current.Ranges[:firstIndex]) {
		if isOwn(candidate) {
			remainingCount = maxProbedRanges
		} else if remainingCount--; remainingCount < 0 {
			continue
		}
		probed = append(probed, candidate)
	}
	return probed
}

// completeStatus asks the nodes directly about the ranges that no leader has found
// writable: there may be no leader, or one that is cut off from them.
func (c *Client) completeStatus(ctx context.Context, status *wire.ClusterStatus) {
	nodesByAddress := map[string]*wire.NodeStatus{}
	addresses := map[ring.NodeID]string{}
	for index := range status.Nodes {
		member := &status.Nodes[index]
		nodesByAddress[member.Address] = member
		if status.Leader == "" {
			addresses[member.ID] = member.Address
		}
	}
	var unproven []*wire.RangeStatus
	for index := range status.Ranges {
		if current := &status.Ranges[index]; !current.IsWritable {
			unproven = append(unproven, current)
			for _, address := range slices.Concat(current.Voters, current.PreviousVoters, current.Learners) {
				addresses[nodesByAddress[address].ID] = address
			}
		}
	}
	var extraAddresses []string
	if status.Leader == "" || len(unproven) > 0 {
		extraAddresses = c.addresses
	}
	answers := c.probeNodes(ctx, status.ClusterID, addresses, nil, extraAddresses...)
	reports, refusals := answers.reports, answers.refusals
	if status.Leader == "" {
		for _, member := range nodesByAddress {
			reply := answers.replies[member.ID]
			if member.HasAnswered = reply != nil; member.HasAnswered {
				member.StoredBytes, member.FreeBytes = reply.StoredBytes, reply.FreeBytes
			}
		}
	}
	silentNodes := map[string]bool{}
	for id, address := range addresses {
		_, hasAnswered := reports[id]
		silentNodes[address] = !hasAnswered && refusals[address] == nil
	}
	var silentVoters []string
	lacksDirectory := false
	unproven = slices.DeleteFunc(unproven, func(current *wire.RangeStatus) bool {
		var voters []ring.NodeID
		for _, address := range current.Voters {
			voters = append(voters, nodesByAddress[address].ID)
		}
		current.IsWritable = reports.IsWritable(ring.Span{First: current.FirstSlot, Last: current.LastSlot}, voters)
		// A restarted voter also waits for the one that is being removed.
		for _, address := range slices.Concat(current.Voters, current.PreviousVoters) {
			switch {
			case current.IsWritable || !silentNodes[address]:
			case slices.Contains(answers.otherDiskAddresses, address) || nodesByAddress[address].IsSeparated:
				lacksDirectory = true
			default:
				silentVoters = append(silentVoters, address)
			}
		}
		return current.IsWritable
	})
	if status.Leader == "" && len(answers.otherDiskAddresses) > 0 {
		addOtherDiskProblems(status, answers.otherDiskAddresses, len(reports)+len(refusals))
	}
	if len(refusals) > 0 {
		first := refusals[slices.Min(slices.Collect(maps.Keys(refusals)))]
		problem := fmt.Sprintf("%d nodes run, but refuse this command, so their ranges may work: %v", len(refusals), first)
		status.IsHealthy, status.Problems = false, slices.Insert(status.Problems, 0, problem)
	}
	if len(unproven) > 0 {
		problem := fmt.Sprintf("%d of %d ranges cannot save writes: %s", len(unproven), len(status.Ranges), adviseOnUnwritableRanges(unproven, silentVoters, lacksDirectory))
		status.IsHealthy, status.Problems = false, slices.Insert(status.Problems, 0, problem)
	}
	if len(silentVoters) > 0 && len(answers.moveWaits) == 0 {
		// No probe reaches a node at an address that the command does not know.
		status.Problems = append(status.Problems, "only if a silent node was restarted on a new address: it may be waiting for --moved-from, and its log then says so")
	}
	status.Problems = slices.Insert(status.Problems, 0, answers.moveWaits...)
}

// addOtherDiskProblems says of the nodes at addresses what a leader would. runningCount is the number of other nodes that run.
func addOtherDiskProblems(status *wire.ClusterStatus, addresses []string, runningCount int) {
	if runningCount+len(addresses) == len(status.Nodes) {
		for index, problem := range status.Problems {
			status.Problems[index] = strings.Replace(problem, "start the stopped nodes", "give the nodes their data directories", 1)
		}
	}
	var problems []string
	for _, address := range slices.Sorted(slices.Values(addresses)) {
		problems = append(problems, "node "+address+" runs with an empty, outdated or foreign data directory: if its volume is not mounted, mount it and restart the node")
	}
	status.Problems = append(problems, status.Problems...)
}

func adviseOnUnwritableRanges(unwritable []*wire.RangeStatus, silentVoters []string, lacksDirectory bool) string {
	if len(silentVoters) == 0 && lacksDirectory {
		return "some of their voters lack a usable data directory: see the lines of those nodes"
	}
	if len(silentVoters) == 0 && slices.ContainsFunc(unwritable, func(current *wire.RangeStatus) bool { return len(current.Voters) < ring.QuorumSize }) {
		return "one voter is left, and another node must copy its data first: add a node if none is doing that"
	}
	if len(silentVoters) == 0 {
		return "their voters run, but are starting, cut off from each other, or have full or stalled disks; keep them running"
	}
	slices.Sort(silentVoters)
	if silentVoters = slices.Compact(silentVoters); len(silentVoters) > maxNamedNodes {
		silentVoters = append(silentVoters[:maxNamedNodes], fmt.Sprintf("and %d more", len(silentVoters)-maxNamedNodes))
	}
	return "start or reconnect " + strings.Join(silentVoters, ", ") + "; keep the other voters running"
}
