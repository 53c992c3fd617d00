package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// A test may not mount, so /dev/shm is the volume, and a record that names a plain directory stands for its absence.
func TestInitRefusesNodesWhoseVolumesAreNotMounted(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t, "a cluster of processes")
	if mountPoint, _ := vfs.FindMountPoint("/dev/shm"); mountPoint != "/dev/shm" {
		t.Skip("/dev/shm is no mount point")
	}
	volume, err := os.MkdirTemp("/dev/shm", "ringkv-test") //nolint:usetesting // The directory must be on another file system.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(volume)) })
	stateHome, addresses := t.TempDir(), allocateAddresses(3)
	runInitOnEmptyDirectories := func(environment ...string) *process {
		require.NoError(t, os.RemoveAll(volume))
		for index, address := range addresses {
			node := startProcess(t, append(environment, "XDG_STATE_HOME="+stateHome), "node", "--data-dir", filepath.Join(volume, fmt.Sprint(index)), "--listen", address)
			defer func() { node.sendSignal(syscall.SIGTERM); node.waitForExit() }()
		}
		command := startProcess(t, nil, "init", "--cluster", strings.Join(addresses, ","))
		command.waitForExit()
		return command
	}
	runInitOnEmptyDirectories(clusterIDVariable + "=7").requireFailure("expects it in cluster 7")
	// Directories that were emptied on a mounted volume are new.
	for range 2 {
		require.Contains(t, runInitOnEmptyDirectories().requireSuccess(), "formed cluster")
	}

	paths, err := filepath.Glob(filepath.Join(stateHome, "*", "*.json"))
	require.NoError(t, err)
	require.Len(t, paths, len(addresses))
	// One record is enough.
	stored, err := loadVolumeRecord(paths[0])
	require.NoError(t, err)
	require.Equal(t, "/dev/shm", stored.MountPoint)
	plainDirectory, otherVolume := *stored, *stored
	plainDirectory.MountPoint = t.TempDir()
	otherVolume.VolumeID, err = vfs.GetVolumeID(plainDirectory.MountPoint)
	require.NoError(t, err)
	for _, changed := range []volumeRecord{plainDirectory, otherVolume} {
		encoded, err := json.Marshal(changed)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(paths[0], encoded, 0o600))
		runInitOnEmptyDirectories().requireFailure(fmt.Sprint("expects it in cluster ", stored.ClusterID))
	}
}
