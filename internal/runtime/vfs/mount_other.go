//go:build unix && !linux

package vfs

func isMountRoot(string) bool { return false }

// GetVolumeID returns "": only Linux tells two volumes at one mount point apart.
func GetVolumeID(string) (string, error) { return "", nil }
