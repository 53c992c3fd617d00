package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/operations/health"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	probeTimeout = time.Second
	// maxProbedRanges bounds the connections that one node opens for its metrics.
	maxProbedRanges = 256
	maxNamedNodes   = 10
)

// probeNodes asks the nodes, by address, where they can vote. It returns when each has
// answered or failed, when isSufficient accepts the reports, or after probeTimeout.
func (c *Client) probeNodes(
	ctx context.Context, clusterID uint64, addresses map[ring.NodeID]string, isSufficient func(health.Reports) bool,
) health.Reports {
	replies := make(chan *wire.InspectHealthReply, len(addresses))
	for _, address := range addresses {
		go func() {
			// A probe outlives an early return, which would otherwise close its reusable connection.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
			defer cancel()
			reply, _ := callNode[*wire.InspectHealthReply](ctx, c, address, &wire.InspectHealth{})
			replies <- reply
		}()
	}
	reports := health.Reports{}
	for range addresses {
		if reply := <-replies; reply != nil && reply.ClusterID == clusterID {
			reports[reply.Node] = reply.Accepting
			if len(replies) == 0 && isSufficient(reports) {
				break
			}
		}
	}
	return reports
}

// CountUnwritableRanges asks the voters of current, and no controller, and returns the number
// of ranges that cannot save a write now. In a ring of over maxProbedRanges it examines
// that many, from the first in which the node self votes.
func (c *Client) CountUnwritableRanges(ctx context.Context, current *ring.Ring, self ring.NodeID) int {
	firstIndex := max(slices.IndexFunc(current.Ranges, func(candidate ring.Range) bool { return candidate.HasVoter(self) }), 0)
	unproven := slices.Concat(current.Ranges[firstIndex:], current.Ranges[:firstIndex])
	unproven = unproven[:min(len(unproven), maxProbedRanges)]
	addresses := map[ring.NodeID]string{}
	for index := range unproven {
		for _, id := range slices.Concat(unproven[index].Voters, unproven[index].Learners) {
			addresses[id] = current.FindNode(id).Address
		}
	}
	countUnproven := func(reports health.Reports) int {
		unproven = slices.DeleteFunc(unproven, func(candidate ring.Range) bool { return reports.IsWritable(candidate.Span, candidate.Voters) })
		return len(unproven)
	}
	return countUnproven(c.probeNodes(ctx, current.ClusterID, addresses, func(reports health.Reports) bool { return countUnproven(reports) == 0 }))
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
			for _, address := range slices.Concat(current.Voters, current.Learners) {
				addresses[nodesByAddress[address].ID] = address
			}
		}
	}
	reports := c.probeNodes(ctx, status.ClusterID, addresses, func(health.Reports) bool { return false })
	if status.Leader == "" {
		for _, member := range nodesByAddress {
			_, member.HasAnswered = reports[member.ID]
		}
	}
	var silentVoters []string
	unproven = slices.DeleteFunc(unproven, func(current *wire.RangeStatus) bool {
		var voters []ring.NodeID
		for _, address := range current.Voters {
			voters = append(voters, nodesByAddress[address].ID)
		}
		current.IsWritable = reports.IsWritable(ring.Span{First: current.FirstSlot, Last: current.LastSlot}, voters)
		for index, id := range voters {
			if _, hasAnswered := reports[id]; !hasAnswered && !current.IsWritable {
				silentVoters = append(silentVoters, current.Voters[index])
			}
		}
		return current.IsWritable
	})
	if len(unproven) > 0 {
		problem := fmt.Sprintf("%d of %d ranges cannot save writes: %s", len(unproven), len(status.Ranges), adviseOnUnwritableRanges(silentVoters))
		status.IsHealthy, status.Problems = false, slices.Insert(status.Problems, 0, problem)
	}
}

func adviseOnUnwritableRanges(silentVoters []string) string {
	if len(silentVoters) == 0 {
		return "their voters run, but are starting, cut off from each other, or have full or stalled disks; keep them running"
	}
	slices.Sort(silentVoters)
	if silentVoters = slices.Compact(silentVoters); len(silentVoters) > maxNamedNodes {
		silentVoters = append(silentVoters[:maxNamedNodes], fmt.Sprintf("and %d more", len(silentVoters)-maxNamedNodes))
	}
	return "start or reconnect " + strings.Join(silentVoters, ", ") + "; keep the other voters running"
}
