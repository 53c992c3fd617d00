package statuspage

import (
	"fmt"
	"math"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// verdict is the first line of the page.
type verdict struct {
	// Condition is that of the worst range, and the CSS class.
	Condition admin.RangeCondition
	Text      string
}

// getConditions returns the condition of each range. Unlike admin.GetRangeCondition, it
// discounts a voter that has failed and is not yet demoted.
func getConditions(status *wire.ClusterStatus) []admin.RangeCondition {
	isWorking := map[string]bool{}
	for _, member := range status.Nodes {
		isWorking[member.Address] = member.HasAnswered && !member.IsFull()
	}
	conditions := make([]admin.RangeCondition, len(status.Ranges))
	for index, current := range status.Ranges {
		conditions[index] = admin.GetRangeCondition(current)
		workingCount := 0
		for _, address := range current.Voters {
			if isWorking[address] {
				workingCount++
			}
		}
		if workingCount < ring.ReplicaCount && current.IsWritable {
			conditions[index] = admin.RangeDegraded
		}
	}
	return conditions
}

func getVerdict(status *wire.ClusterStatus) verdict {
	slotCounts := map[admin.RangeCondition]int{}
	for index, condition := range getConditions(status) {
		slotCounts[condition] += int(status.Ranges[index].LastSlot) - int(status.Ranges[index].FirstSlot) + 1
	}
	formatShare := func(condition admin.RangeCondition) string {
		if slotCounts[condition] == ring.SlotCount {
			return "all keys"
		}
		return fmt.Sprintf("%.0f%% of keys", min(max(math.Round(100*float64(slotCounts[condition])/ring.SlotCount), 1), 99))
	}
	switch {
	case slotCounts[admin.RangeUnavailable] > 0:
		return verdict{admin.RangeUnavailable, "Outage: writes fail for " + formatShare(admin.RangeUnavailable)}
	case status.Leader == "":
		return verdict{admin.RangeDegraded, "Writes work, but no writer can open: the controller has no leader"}
	case slotCounts[admin.RangeDegraded] > 0:
		return verdict{admin.RangeDegraded, "Writes work, but " + formatShare(admin.RangeDegraded) + " have lost redundancy"}
	case slotCounts[admin.RangeMoving] > 0:
		return verdict{admin.RangeMoving, "Writes work. A routine move is under way, at full redundancy"}
	case !status.IsHealthy:
		return verdict{admin.RangeMoving, "Writes work at full redundancy, with warnings"}
	default:
		return verdict{admin.RangeSettled, "Writes work. The cluster is healthy"}
	}
}
