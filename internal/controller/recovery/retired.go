package recovery

import (
	"github.com/helmsgate/ringkv/internal/protocol/ring"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// RetiredReason says what an operator can do with the data of a lost node.
const RetiredReason = "was given up by ringkv recover, and has stopped with its data, which ringkv export --node reads: " +
	"to rejoin the cluster, start it with another, empty data directory"

// IsRetiredSender reports whether heartbeat comes from a disk that a recovery has retired, or that only an earlier incarnation has admitted.
func IsRetiredSender(current *placement.Placement, heartbeat *wire.Heartbeat) bool {
	diskID := heartbeat.Report.DiskID
	return heartbeat.AdmittedDiskID == diskID && !current.Ring.IsAdmitted(heartbeat.Node, diskID) &&
		(heartbeat.RingVersion < current.IncarnationVersion || current.IsRetired(diskID))
}

// HasReplaced reports whether current belongs to a later incarnation than ringVersion, and is no longer held.
func HasReplaced(current *ring.Ring, ringVersion uint64) bool {
	return ring.GetRecoveryNumber(ringVersion) < ring.GetRecoveryNumber(current.Version) && !current.Recovery.IsHeld
}

// IsOmittedSender reports whether heartbeat comes from a disk of an incarnation that current has replaced without it.
// It needs only the ring, so a lost node stops at any node of the new incarnation, also while that has no leader.
func IsOmittedSender(current *ring.Ring, heartbeat *wire.Heartbeat) bool {
	diskID := heartbeat.Report.DiskID
	return heartbeat.ClusterID == current.ClusterID && heartbeat.AdmittedDiskID == diskID &&
		HasReplaced(current, heartbeat.RingVersion) && current.FindNodeByDisk(diskID) == nil
}

// NewRetiredRedirect returns the answer to a heartbeat of a retired disk, which stops its node.
func NewRetiredRedirect(current *ring.Ring) *wire.Redirect {
	return &wire.Redirect{Conflict: RetiredReason, IsFinal: true, RingVersion: current.Version}
}
