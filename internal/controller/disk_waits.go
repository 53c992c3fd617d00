package controller

import (
	"fmt"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// describeOverride returns the last resort for the wait of the restarted node at address.
func describeOverride(address string) string {
	return fmt.Sprintf("if that is impossible and the disk of %[1]s was not restored from a copy or snapshot, "+
		"restart %[1]s once with --skip-disk-verification", address)
}

func (l *leader) describeDiskWaits(address string, waits []wire.DiskWait) string {
	return describeDiskWaits(l.getRing(), address, waits)
}

// describeDiskWaits returns why the restarted node at address does not vote, or "" if it needs no operator.
func describeDiskWaits(current *ring.Ring, address string, waits []wire.DiskWait) string {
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
			address, awaited, describeOverride(address))
	case slices.ContainsFunc(waits, func(wait wire.DiskWait) bool { return wait.NeedsSpace }):
		return fmt.Sprintf("node %s has restarted, and is too full to fetch the writes that its disk lacks: free disk space or raise --memory-bytes; %s%s",
			address, describeBlockedMerge(current, waits), describeOverride(address))
	default:
		return ""
	}
}

// describeBlockedMerge returns a second remedy if one of waits needs space in a range whose two voters merge, and otherwise "".
// An earlier release of the same format version cannot end such a merge, and its reports do not identify it.
func describeBlockedMerge(current *ring.Ring, waits []wire.DiskWait) string {
	for _, merging := range current.Ranges {
		if len(merging.Voters) == ring.QuorumSize && slices.Equal(merging.Voters, merging.Previous) &&
			slices.ContainsFunc(waits, func(wait wire.DiskWait) bool { return wait.NeedsSpace && wait.Epoch == merging.Epoch }) {
			return fmt.Sprintf("or, if %s or %s runs an earlier release, upgrade it, so that they can merge their copies; ",
				current.FindNode(merging.Voters[0]).Address, current.FindNode(merging.Voters[1]).Address)
		}
	}
	return ""
}
