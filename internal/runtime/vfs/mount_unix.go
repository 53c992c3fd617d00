//go:build unix

package vfs

import (
	"os"
	"path/filepath"
	"syscall"
)

// FindMountPoint returns the highest ancestor of path, or path itself, that is on the file system of path. path is absolute, and exists.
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
		if parentInfo.Sys().(*syscall.Stat_t).Dev != info.Sys().(*syscall.Stat_t).Dev {
			break
		}
	}
	return path, nil
}
