package vfs

import "path/filepath"

// FindMountPoint returns the root of the drive of path, which is absolute. It does not detect a volume that is mounted on a directory.
func FindMountPoint(path string) (string, error) {
	return filepath.VolumeName(path) + string(filepath.Separator), nil
}

// GetVolumeID returns "": only Linux tells two volumes at one mount point apart.
func GetVolumeID(string) (string, error) { return "", nil }
