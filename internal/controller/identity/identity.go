// Package identity knows which node, disk and process a controller runs in, and at which addresses the other nodes run.
package identity

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const admissionName = "controller/identity"

// Admission is the last admission of this data directory to a cluster.
type Admission struct {
	ClusterID uint64      `json:"ClusterID"`
	Node      ring.NodeID `json:"Node"`
	DiskID    uint64      `json:"DiskID"`
}

// Identity says which node, disk and process a controller runs in.
type Identity struct {
	config    *env.Config
	admission Admission
	// diskID is the host's disk ID, as of the last report. invalidDiskID is a disk ID that the host is replacing.
	diskID, invalidDiskID uint64
	// processID is random, and zero before GetProcessTime.
	processID             uint64
	skipsDiskVerification bool
}

// New returns an Identity without an admission or a disk.
func New(config *env.Config) *Identity { return &Identity{config: config} }

// Load reads the stored admission.
func (i *Identity) Load() error { return env.LoadJSON(i.config.Store, admissionName, &i.admission) }

// GetAdmission returns the zero value if no ring has admitted this data directory.
func (i *Identity) GetAdmission() Admission { return i.admission }

// GetNodeID returns the node of the last admission, or zero.
func (i *Identity) GetNodeID() ring.NodeID { return i.admission.Node }

// GetDiskID returns the last argument of SetDiskID.
func (i *Identity) GetDiskID() uint64 { return i.diskID }

// SetDiskID takes the disk ID of the host's report, and reports whether it has changed.
func (i *Identity) SetDiskID(diskID uint64) (hasChanged bool) {
	hasChanged, i.diskID = diskID != i.diskID, diskID
	return hasChanged
}

// InvalidateDisk marks the present disk ID as rolled back. It returns false if that was known.
func (i *Identity) InvalidateDisk() (hasChanged bool) {
	hasChanged, i.invalidDiskID = i.invalidDiskID != i.diskID, i.diskID
	return hasChanged
}

// HasValidDisk reports whether the disk is open, and not known to be rolled back.
func (i *Identity) HasValidDisk() bool { return i.diskID != 0 && i.diskID != i.invalidDiskID }

// IsAdmitted reports whether the present disk is valid, and is the disk of the last admission.
func (i *Identity) IsAdmitted() bool { return i.HasValidDisk() && i.admission.DiskID == i.diskID }

// FollowRing stores the admission of the present disk, if current is the first ring that has it.
func (i *Identity) FollowRing(current *ring.Ring) {
	if i.admission.DiskID != i.diskID {
		if self := current.FindNodeByDisk(i.diskID); self != nil {
			i.admission = Admission{ClusterID: current.ClusterID, Node: self.ID, DiskID: self.DiskID}
			i.config.Store.PutMetadata(admissionName, env.EncodeJSON(i.admission))
		}
	}
}

// FindSelf returns this node's ID in current, or zero. The ID follows the disk to any address.
// With a diskID that current does not admit, the node keeps its ID only at its last address.
// For example, node 4 keeps its ID on a new address with its old disk, or on its old address with an empty disk.
func (i *Identity) FindSelf(current *ring.Ring, diskID uint64) ring.NodeID {
	if self := current.FindNodeByDisk(diskID); self != nil {
		return self.ID
	}
	if self := current.FindNode(i.admission.Node); self != nil && self.Address == i.config.Address {
		return self.ID
	}
	return 0
}

// SkipDiskVerification records the operator's statement to this process that its disk was not restored from a copy.
func (i *Identity) SkipDiskVerification() { i.skipsDiskVerification = true }

// SkipsDiskVerification reports whether SkipDiskVerification was called.
func (i *Identity) SkipsDiskVerification() bool { return i.skipsDiskVerification }

// GetProcessTime returns a reading of this process's clock, which no other process can have issued.
func (i *Identity) GetProcessTime() wire.ProcessTime {
	if i.processID == 0 {
		i.processID = i.config.Loop.Random().Uint64() | 1
	}
	return wire.ProcessTime{ProcessID: i.processID, Time: i.config.Loop.Now()}
}

// DescribeOtherCluster returns the refusal of a data directory of cluster ownID by the node at address, of cluster otherID.
func DescribeOtherCluster(ownID uint64, address string, otherID uint64) string {
	return fmt.Sprintf("the data directory belongs to cluster %d, but node %s belongs to cluster %d; check --join, or use an empty directory",
		ownID, address, otherID)
}
