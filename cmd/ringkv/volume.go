package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// volumeRecord says on which volume a data directory was a member of which cluster. It is stored outside
// that volume, since a directory under an empty mount point is otherwise the same as a new one.
type volumeRecord struct {
	DataDirectory string `json:"data_dir"`
	MountPoint    string `json:"mount_point"`
	VolumeID      string `json:"volume_id"`
	ClusterID     uint64 `json:"cluster_id,string"`
}

// isMounted reports whether r.MountPoint has the recorded volume, and not a plain directory or another volume.
func (r *volumeRecord) isMounted() bool {
	mountPoint, _ := vfs.FindMountPoint(r.MountPoint)
	volumeID, err := vfs.GetVolumeID(r.MountPoint)
	return err == nil && mountPoint == r.MountPoint && volumeID == r.VolumeID
}

// trackVolume sets config.ClusterID if the recorded volume of config.DataDirectory is not mounted, so that init refuses the node.
// Otherwise it makes the node record its volume under stateHome. A directory that was emptied on a mounted volume counts as new.
// A node without --cluster-id and without a state directory still runs, with a warning.
func trackVolume(config *server.Config, stateHome string) error {
	if config.ClusterID != 0 {
		return nil
	}
	directory, err := filepath.Abs(config.DataDirectory)
	if err != nil {
		return err
	}
	path := filepath.Join(stateHome, "ringkv-node", fmt.Sprintf("volume-%.16x.json", sha256.Sum256([]byte(directory))))
	stored, err := loadVolumeRecord(path)
	if err != nil {
		config.Logger.Warn("cannot tell whether the data directory's volume is mounted: set --cluster-id", "error", err)
	} else if stored != nil && !stored.isMounted() {
		config.Logger.Warn("the data directory's volume is not mounted, so the node joins only its cluster: mount it and restart, or else delete the record",
			"mount_point", stored.MountPoint, "cluster_id", stored.ClusterID, "record", path)
		config.ClusterID = stored.ClusterID
		return nil
	}
	logger := config.Logger
	config.OnCluster = func(clusterID uint64) {
		if err := storeVolumeRecord(path, directory, clusterID); err != nil {
			logger.Warn("cannot record the data directory's volume, so init would take the node for a new one if that is not mounted: set --cluster-id", "error", err)
		}
	}
	return nil
}

// loadVolumeRecord returns nil if path does not exist.
func loadVolumeRecord(path string) (*volumeRecord, error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	stored := &volumeRecord{}
	if err := json.Unmarshal(encoded, stored); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return stored, nil
}

// storeVolumeRecord stores nothing for a directory on the root file system, which is always mounted.
func storeVolumeRecord(path, directory string, clusterID uint64) error {
	mountPoint, err := vfs.FindMountPoint(directory)
	if err != nil || mountPoint == filepath.Dir(mountPoint) {
		return err
	}
	volumeID, err := vfs.GetVolumeID(mountPoint)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(volumeRecord{DataDirectory: directory, MountPoint: mountPoint, VolumeID: volumeID, ClusterID: clusterID})
	if err == nil {
		err = (vfs.OS{}).MakeDirectory(filepath.Dir(path))
	}
	if err == nil {
		err = vfs.ReplaceFile(path, encoded)
	}
	if err == nil {
		err = vfs.SyncDirectory(filepath.Dir(path))
	}
	return err
}
