//go:build unix

package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A write through io_uring can outlive its process, and so the lock on the directory. But it keeps its own
// file open, with the shared lock that [OS.Open] took. The next holder of the directory waits for those locks.
const (
	orphanedWriteTimeout = 10 * time.Second
	lockPollInterval     = 2 * time.Millisecond
)

// Lock implements [FS].
func (OS) Lock(path string) (io.Closer, error) { return lockDirectory(path, orphanedWriteTimeout) }

func lockDirectory(lockPath string, timeout time.Duration) (io.Closer, error) {
	file, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	if err := TryExclusiveLock(file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", lockPath, err), file.Close())
	}
	lock := fileLock{file}
	if err := waitForOtherFiles(lockPath, timeout); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// waitForOtherFiles waits until no file beside that at lockPath is in use.
func waitForOtherFiles(lockPath string, timeout time.Duration) error {
	directory, deadline := filepath.Dir(lockPath), time.Now().Add(timeout)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() == filepath.Base(lockPath) || !entry.Type().IsRegular() {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		for isInUse(path) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s is still %w after %v: the disk has not completed a write of the previous node", path, ErrLocked, timeout)
			}
			time.Sleep(lockPollInterval)
		}
	}
	return nil
}

// isInUse is false for a file that cannot be opened for writing, which this process therefore never writes.
func isInUse(path string) bool {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer func() { _ = fileLock{file}.Close() }() // nothing was written
	return errors.Is(TryExclusiveLock(file), ErrLocked)
}

// TryExclusiveLock locks file until it is closed, or returns [ErrLocked].
func TryExclusiveLock(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// markInUse takes a shared lock, which lasts until the descriptor is closed and its last request has ended.
func (f *osFile) markInUse() error {
	return f.retryInterrupted("flock", func() error { return unix.Flock(f.descriptor, unix.LOCK_SH) })
}

type fileLock struct{ file *os.File }

// Close unlocks explicitly: a child process shares the lock between its fork and its exec.
func (l fileLock) Close() error {
	return errors.Join(os.NewSyscallError("flock", unix.Flock(int(l.file.Fd()), unix.LOCK_UN)), l.file.Close())
}
