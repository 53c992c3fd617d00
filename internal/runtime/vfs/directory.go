package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const directoryMode = 0o700

// MakeDirectory creates directory and its parents, if they are absent, and passes each ancestor
// to syncDirectory, which is [SyncDirectory] except in tests. It does so for an existing
// directory too, because mkdir(1) or a killed process may have created it a moment ago.
func MakeDirectory(directory string, syncDirectory func(string) error) error {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	path, err := filepath.Abs(directory)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		// An ancestor may be unreadable, or on a read-only file system that has no fsync.
		if err = syncDirectory(filepath.Dir(path)); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) ||
			errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported) {
			err = nil
		}
	}
	return err
}
