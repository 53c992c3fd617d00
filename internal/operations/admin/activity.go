package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// activityTimeout is short because a result without a hung node is still useful.
const activityTimeout = 1500 * time.Millisecond

// GetActivity merges the reports of the running nodes of currentRing, each with its
// maxClientCount busiest and slowest clients. It fails only if no node answers.
func (c *Client) GetActivity(ctx context.Context, currentRing *ring.Ring, maxClientCount int) (activity.Summary, error) {
	addresses, requestTime := listRunningAddresses(currentRing), time.Now()
	ctx, cancel := context.WithTimeout(ctx, activityTimeout)
	defer cancel()
	replies, err := callEach(ctx, addresses, func(ctx context.Context, address string) (*activity.Report, error) {
		reply, err := callNode[*wire.InspectActivityReply](ctx, c, address, &wire.InspectActivity{MaxClientCount: maxClientCount})
		if err == nil {
			err = checkStatus(address, reply.Status)
		}
		if err != nil {
			return nil, err
		}
		report := &activity.Report{ArrivalTime: time.Now()}
		if err := json.Unmarshal(reply.Report, report); err != nil {
			return nil, fmt.Errorf("decode the report of node %s: %w", address, err)
		}
		return report, nil
	})
	var reports []*activity.Report
	silentNodes := []string{}
	for index, report := range replies {
		if report != nil {
			reports, err = append(reports, report), nil
		} else {
			silentNodes = append(silentNodes, addresses[index])
		}
	}
	summary := activity.MergeReports(reports, requestTime)
	summary.SilentNodes = silentNodes
	return summary, err
}

// listRunningAddresses returns the addresses of the nodes that are not known to be down.
func listRunningAddresses(currentRing *ring.Ring) (addresses []string) {
	for _, member := range currentRing.Nodes {
		if member.State.IsRunning() {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
