package ring

// RetiredDiskID is what the ring has for a node whose disk a recovery has given up. The ID of a disk is odd.
const RetiredDiskID uint64 = 2

// directoryMask selects the 24 bits that all disk IDs of one data directory share. In an ID of release 0.5 they are random.
const directoryMask uint64 = 1<<25 - 2

// NewDiskID returns an ID for the data directory with directoryID. random provides the other 39 bits.
func NewDiskID(directoryID, random uint64) uint64 {
	return directoryID&directoryMask | random&^directoryMask | 1
}

// IsSameDirectory reports whether one data directory, or copies of it, took both results of NewDiskID. It errs for 1 in 2^24 pairs.
func IsSameDirectory(diskID, otherDiskID uint64) bool { return (diskID^otherDiskID)&directoryMask == 0 }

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
