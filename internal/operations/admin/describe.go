package admin

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// RangeCondition summarizes a range for an operator.
type RangeCondition string

// The conditions of a range.
const (
	// RangeSettled has the 3 planned voters and nothing under way.
	RangeSettled RangeCondition = "settled"
	// RangeMoving has 3 voters, and a change is under way or planned.
	RangeMoving RangeCondition = "moving"
	// RangeDegraded has 2 voters.
	RangeDegraded RangeCondition = "degraded"
	// RangeUnavailable cannot save a write now.
	RangeUnavailable RangeCondition = "unavailable"
)

// GetRangeCondition returns the condition of status.
func GetRangeCondition(status wire.RangeStatus) RangeCondition {
	isUnplanned := func(address string) bool { return !slices.Contains(status.Target, address) }
	switch {
	case !status.IsWritable:
		return RangeUnavailable
	case len(status.Voters) < ring.ReplicaCount:
		return RangeDegraded
	case status.IsChanging || len(status.Learners) > 0 || slices.ContainsFunc(status.Voters, isUnplanned):
		return RangeMoving
	default:
		return RangeSettled
	}
}

// DescribeNodeState returns the node's state, qualified by its last report.
func DescribeNodeState(status wire.NodeStatus) string {
	switch {
	case status.IsDiskFull:
		return string(status.State) + ", disk full"
	case status.IsIndexFull:
		return string(status.State) + ", index full"
	case !status.HasAnswered && status.State.IsRunning():
		return string(status.State) + ", no answer"
	default:
		return string(status.State)
	}
}

// DescribeControllerRole returns "leader", "replica" or "".
func DescribeControllerRole(status wire.NodeStatus, leaderAddress string) string {
	switch {
	case status.Address == leaderAddress:
		return "leader"
	case status.IsController:
		return "replica"
	default:
		return ""
	}
}
