package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// DescribeDiskWaits returns why the restarted node at address does not vote, or "" if it needs no operator.
func DescribeDiskWaits(current *ring.Ring, address string, waits []wire.DiskWait) string {
	var addresses []string
	for _, wait := range waits {
		for _, id := range wait.AbsentNodes {
			if absent := current.FindNode(id); absent != nil {
				addresses = append(addresses, absent.Address)
			}
		}
	}
	slices.Sort(addresses)
	switch awaited := strings.Join(slices.Compact(addresses), " and "); {
	case awaited != "":
		return fmt.Sprintf("node %[1]s has restarted, and waits for %[2]s to return any saved writes that its disk lacks: start or reconnect %[2]s with its intact data directory; %[3]s",
			address, awaited, availability.RecoveryAdvice)
	case slices.ContainsFunc(waits, func(wait wire.DiskWait) bool { return wait.NeedsSpace }):
		return fmt.Sprintf("node %s has restarted, and is too full to fetch the writes that its disk lacks: free disk space or raise --memory-bytes; %s",
			address, availability.RecoveryAdvice)
	default:
		return ""
	}
}
