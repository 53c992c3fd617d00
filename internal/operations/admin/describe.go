package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/security"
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

// listWarnings adds to status.Warnings the credentials that expire soon: the first of the nodes', and the client's own. The result is not nil.
func (c *Client) listWarnings(status *wire.ClusterStatus) []string {
	isNear := func(expiry time.Time) bool {
		return !expiry.IsZero() && time.Until(expiry) < security.ExpiryWarningPeriod
	}
	describeExpiry := func(expiry time.Time) string {
		return fmt.Sprintf("expires %s, at %s: renew it with ringkv credentials issue", humanize.Time(expiry), expiry.UTC().Format(time.RFC3339))
	}
	warnings := append([]string{}, status.Warnings...)
	if replaced := slices.DeleteFunc(slices.Clone(status.Nodes), func(member wire.NodeStatus) bool {
		return member.State != ring.NodeReplaced || member.HasAnswered
	}); len(replaced) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of %d nodes are down and replaced, such as %s: start each, or remove it with ringkv leave",
			len(replaced), len(status.Nodes), replaced[0].Address))
	}
	if expiring := slices.DeleteFunc(slices.Clone(status.Nodes), func(member wire.NodeStatus) bool { return !isNear(member.CredentialExpiry) }); len(expiring) > 0 {
		first := slices.MinFunc(expiring, func(a, b wire.NodeStatus) int { return a.CredentialExpiry.Compare(b.CredentialExpiry) })
		warnings = append(warnings, fmt.Sprintf("%d of %d nodes will stop when their credential expires; the credential of %s %s",
			len(expiring), len(status.Nodes), first.Address, describeExpiry(first.CredentialExpiry)))
	}
	if identity, expiry := c.credentials.GetIdentity(), c.credentials.GetLoadedExpiry(); isNear(expiry) && identity.Role != security.RoleNode {
		warnings = append(warnings, fmt.Sprintf("this command's credential, %q, %s", identity.Name, describeExpiry(expiry)))
	}
	return warnings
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
