package recovery

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// RetiredReason says what an operator can do with the data of a lost node.
const RetiredReason = "was given up by ringkv recover, and has stopped with its data, which ringkv export --node reads: " +
	"to rejoin the cluster, start it with another, empty data directory"

// IsRetiredSender reports whether heartbeat comes from a directory that a recovery has retired, or that only an earlier incarnation has admitted.
// A directory that is corrupt or rolled back takes a new disk ID, so its last admission identifies it.
func IsRetiredSender(current *placement.Placement, heartbeat *wire.Heartbeat) bool {
	isEarlier := heartbeat.RingVersion < current.IncarnationVersion
	switch {
	case current.Ring.HasEitherDisk(heartbeat.Report.DiskID, heartbeat.AdmittedDiskID):
		return false
	case heartbeat.AdmittedDiskID != 0:
		// A restored copy may have an earlier admission than the one that the recovery has named.
		return isEarlier || current.IsRetired(heartbeat.AdmittedDiskID) || current.Ring.IsAdmitted(heartbeat.Node, ring.RetiredDiskID)
	case heartbeat.Report.StoredBytes == 0:
		return false
	}
	// Only an admitted directory has keys, so corruption has taken the admission. It may have taken the ring too, and then only the address is left.
	member := current.Ring.FindNodeByAddress(heartbeat.Address)
	wasLost := slices.ContainsFunc(current.RetiredDisks, func(retired placement.RetiredDisk) bool {
		return ring.IsSameAddress(retired.Address, heartbeat.Address)
	})
	isReplaced := current.Ring.Recovery.ID != 0 && isEarlier
	if member == nil {
		return wasLost || isReplaced
	}
	return member.DiskID == ring.RetiredDiskID || wasLost && isReplaced
}

// HasReplaced reports whether current belongs to a later incarnation than ringVersion, and is no longer held.
func HasReplaced(current *ring.Ring, ringVersion uint64) bool {
	return ring.GetRecoveryNumber(ringVersion) < ring.GetRecoveryNumber(current.Version) && !current.Recovery.IsHeld
}

// IsOmittedSender reports whether heartbeat comes from a disk of an incarnation that current has replaced without it.
// It needs only the ring, so a lost node stops at any node of the new incarnation, also while that has no leader.
func IsOmittedSender(current *ring.Ring, heartbeat *wire.Heartbeat) bool {
	return heartbeat.ClusterID == current.ClusterID && heartbeat.AdmittedDiskID != 0 &&
		HasReplaced(current, heartbeat.RingVersion) && !current.HasEitherDisk(heartbeat.Report.DiskID, heartbeat.AdmittedDiskID)
}

// NewRetiredRedirect returns the answer to a heartbeat of a retired disk, which stops its node.
func NewRetiredRedirect(current *ring.Ring) *wire.Redirect {
	return &wire.Redirect{Conflict: RetiredReason, IsFinal: true, RingVersion: current.Version}
}
