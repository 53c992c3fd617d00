//go:build unix

package vfs

import (
	"os"
	"path/filepath"
	"syscall"
)

// FindMountPoint returns the root of the mount that has path, which may be path itself. path is absolute, and exists.
func FindMountPoint(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		parentInfo, err := os.Stat(parent)
		if err != nil {
			return "", err
		}
		if isMountRoot(path) || parentInfo.Sys().(*syscall.Stat_t).Dev != info.Sys().(*syscall.Stat_t).Dev {
			break
		}
	}
	return path, nil
}
