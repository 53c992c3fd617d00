package ring

// RetiredDiskID is what the ring has for a node whose disk a recovery has given up. The ID of a disk is odd.
const RetiredDiskID uint64 = 2

// groupShift splits every counter in two. The high bits rise whenever a recovery forms a new Raft group of the controller, so that no value repeats.
const groupShift = 32

// GetRecoveryNumber returns the number of the Raft group that issued ringVersion. It is zero before any restart of the group.
func GetRecoveryNumber(ringVersion uint64) uint64 { return ringVersion >> groupShift }

// GetNextGroupVersion returns the first ring version of the Raft group that is stepCount after the one that issued ringVersion.
func GetNextGroupVersion(ringVersion, stepCount uint64) uint64 {
	return (GetRecoveryNumber(ringVersion) + stepCount) << groupShift
}

// HasEitherDisk reports whether a member has a directory by its present diskID, or by admittedDiskID, the ID of its last admission.
func (r *Ring) HasEitherDisk(diskID, admittedDiskID uint64) bool {
	return r.FindNodeByDisk(diskID) != nil || admittedDiskID != diskID && r.FindNodeByDisk(admittedDiskID) != nil
}
