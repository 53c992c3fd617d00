package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// IsUrgent reports whether a write or a starting node may be waiting for change, which Decide has made of current and inputs.
// Other changes only restore a third voter or move a range, and can be collected into one version.
func IsUrgent(current *Placement, change *Change, inputs *Inputs) bool {
	delta := &change.Delta
	if delta.Recovery != current.Ring.Recovery || delta.Standby != current.Ring.Standby {
		return true
	}
	isWorking := func(id ring.NodeID) bool {
		observed := inputs.Nodes[id]
		return !current.Members[id].IsDown && observed.IsReporting && !observed.Report.IsFull()
	}
	lacksQuorum := func(checked *ring.Range) bool { return len(FilterIDs(checked.Voters, isWorking)) < ring.QuorumSize }
	for _, node := range delta.Nodes {
		previous := current.Ring.FindNode(node.ID)
		if previous == nil || previous.DiskID != node.DiskID || previous.Address != node.Address ||
			slices.ContainsFunc(current.Ring.Ranges, func(voted ring.Range) bool { return voted.HasVoter(node.ID) && lacksQuorum(&voted) }) {
			return true
		}
	}
	return slices.ContainsFunc(delta.Ranges, func(changed ring.Range) bool { return lacksQuorum(current.Ring.FindRange(changed.First)) })
}
