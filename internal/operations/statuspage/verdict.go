package statuspage

import (
	"fmt"
	"math"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// verdict is the first line of the page.
type verdict struct {
	// Condition is the worst condition of any range, or a like one for relays and readers. It is also the CSS class.
	Condition admin.RangeCondition
	Text      string
}

// getConditions returns the condition of each range. Unlike admin.GetRangeCondition, it
// discounts a voter that has failed and is not yet demoted.
func getConditions(status *wire.ClusterStatus) []admin.RangeCondition {
	isWorking := map[string]bool{}
	for _, member := range status.Nodes {
		isWorking[member.Address] = member.HasAnswered && !member.IsDiskFull
	}
	conditions := make([]admin.RangeCondition, len(status.Ranges))
	for index, current := range status.Ranges {
		conditions[index] = admin.GetRangeCondition(current)
		if countMembers(current.Voters, isWorking) < ring.ReplicaCount && current.IsWritable {
			conditions[index] = admin.RangeDegraded
		}
	}
	return conditions
}

func countMembers(addresses []string, set map[string]bool) (count int) {
	for _, address := range addresses {
		if set[address] {
			count++
		}
	}
	return count
}

func getVerdict(status *wire.ClusterStatus, summary activity.Summary) verdict {
	// refusesNewKeys is counted beside a range's own condition.
	const refusesNewKeys admin.RangeCondition = "refuses new keys"
	lacksIndexMemory, hasFullIndex := map[string]bool{}, map[string]bool{}
	for _, member := range status.Nodes {
		lacksIndexMemory[member.Address], hasFullIndex[member.Address] = member.IsIndexFull || !member.HasAnswered, member.IsIndexFull
	}
	slotCounts := map[admin.RangeCondition]int{}
	for index, condition := range getConditions(status) {
		current := status.Ranges[index]
		slotCount := int(current.LastSlot) - int(current.FirstSlot) + 1
		slotCounts[condition] += slotCount
		if countMembers(current.Voters, hasFullIndex) > 0 && len(current.Voters)-countMembers(current.Voters, lacksIndexMemory) < ring.QuorumSize {
			slotCounts[refusesNewKeys] += slotCount
		}
	}
	formatShare := func(condition admin.RangeCondition) string {
		if slotCounts[condition] == ring.SlotCount {
			return "all keys"
		}
		return fmt.Sprintf("%.0f%% of keys", min(max(math.Round(100*float64(slotCounts[condition])/ring.SlotCount), 1), 99))
	}
	silentRelayCount := len(listSilentRelays(summary.Relays))
	switch {
	case slotCounts[admin.RangeUnavailable] > 0:
		return verdict{admin.RangeUnavailable, "Outage: writes fail for " + formatShare(admin.RangeUnavailable)}
	case silentRelayCount > 0 && silentRelayCount == len(summary.Relays):
		return verdict{admin.RangeUnavailable, "Outage: no relay answers, so only direct clients can write"}
	case slotCounts[refusesNewKeys] > 0:
		return verdict{admin.RangeUnavailable, "Memory is full: creating a key fails for " + formatShare(refusesNewKeys) + ". Existing keys can be written"}
	case status.Leader == "":
		return verdict{admin.RangeDegraded, "Writes work, but no writer can open: the controller has no leader"}
	case slotCounts[admin.RangeDegraded] > 0:
		return verdict{admin.RangeDegraded, "Writes work, but " + formatShare(admin.RangeDegraded) + " have lost redundancy"}
	case silentRelayCount > 0:
		return verdict{admin.RangeDegraded, fmt.Sprintf("Writes work, except through %d of %d relays", silentRelayCount, len(summary.Relays))}
	case len(summary.Clients) > 0 && summary.Clients[0].Lag > slowLag:
		return verdict{admin.RangeDegraded, "Writes work, but a reader lags by over " + formatDuration(float64(slowLag))}
	case slotCounts[admin.RangeMoving] > 0:
		return verdict{admin.RangeMoving, "Writes work. A routine move is under way, at full redundancy"}
	case !status.IsHealthy || len(status.Warnings) > 0:
		return verdict{admin.RangeMoving, "Writes work at full redundancy, with warnings"}
	default:
		return verdict{admin.RangeSettled, "Writes work. The cluster is healthy"}
	}
}
