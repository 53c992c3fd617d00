package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// openPartialFile opens and locks the file at path. It replaces one that another user could
// have opened, since a change of mode would not end their access.
func openPartialFile(path string) (*os.File, error) {
	file, err := openLockedFile(path, false)
	if err != nil {
		return nil, err
	}
	isPrivate, err := vfs.IsPrivate(file)
	if isPrivate {
		return file, nil
	}
	// The lock covers the removal. On Windows the name may stay taken until the file is closed.
	if err = errors.Join(err, os.Remove(path), file.Close()); err != nil {
		return nil, err
	}
	return openLockedFile(path, true)
}

func openLockedFile(path string, isExclusive bool) (*os.File, error) {
	file, err := vfs.OpenPrivateFile(path, isExclusive)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another export may be writing: %w", path, err), file.Close())
	}
	return file, nil
}

// lockFile fails if another export holds file, or has published it since it was opened.
func lockFile(file *os.File) error {
	if err := vfs.TryExclusiveLock(file); err != nil {
		return err
	}
	locked, err := file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(file.Name())
	if err == nil && !os.SameFile(locked, named) {
		return errors.New("the file was replaced")
	}
	return err
}

// checkRegularFile refuses a directory, a pipe or a device, which can be neither replaced nor read twice.
func checkRegularFile(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	return err
}

// checkReplaceable accepts no file at path, an empty one, or a backup of the cluster of next. The backup of another
// cluster may be all that is left of it, and a scheduled export of its empty successor must not replace it.
// If isHeld, the same holds for a backup from before the last recovery.
func checkReplaceable(path string, next Header, isHeld bool) error {
	if target, err := os.Readlink(path); err == nil {
		return fmt.Errorf("%s is a symbolic link to %s, which would not get the backup: name the file itself", path, target)
	}
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		return nil
	}
	if err := checkRegularFile(path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	return checkBackupOfCluster(file, path, next, isHeld)
}

// CheckReplaceableByNode is checkReplaceable for the export of one node, which also must not replace the backup of a whole cluster.
func CheckReplaceableByNode(path string, next Header, isHeld bool) error {
	if err := checkReplaceable(path, next, isHeld); err != nil {
		return err
	}
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	if _, _, isPartial, err := describeBackup(file); err != nil || !isPartial {
		return fmt.Errorf("%s is no export of one node, and may have keys that this node lacks: delete it, or choose another name", path)
	}
	return nil
}

func checkBackupOfCluster(file io.Reader, path string, next Header, isHeld bool) error {
	existing, err := newDecoder(file)
	if err != nil {
		return fmt.Errorf("%s exists, and is not a backup of this cluster (%w): delete it, or choose another name", path, err)
	}
	if existing.header.ClusterID != next.ClusterID {
		return fmt.Errorf("%s is a backup of cluster %d, not of cluster %d: delete it, or choose another name",
			path, existing.header.ClusterID, next.ClusterID)
	}
	if isHeld && existing.header.Incarnation < next.Incarnation {
		return fmt.Errorf("%s is a backup from before ringkv recover, and may have keys that the cluster has lost: choose another name until ringkv resume", path)
	}
	return nil
}

// isRecent reports whether the file at path was written less than maxAge ago. The work
// of an older run is not resumed: the result would lack the writes made since then.
func isRecent(path string, maxAge time.Duration) bool {
	info, err := os.Stat(path)
	return err == nil && time.Since(info.ModTime()).Abs() < maxAge
}

// syncIntervalBytes keeps the kernel from writing gigabytes at once, which would stall
// the commits of a node on the same disk. journal/decisions/consistent-backup.md has the measurements.
const syncIntervalBytes = 4 << 20

// errSyncFailed marks a file that must not be resumed, for the reason that publishFile gives.
var errSyncFailed = errors.New("the file could not be synced")

// syncingWriter calls syncFile after every syncIntervalBytes.
type syncingWriter struct {
	output        io.Writer
	syncFile      func() error
	unsyncedBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	writtenBytes, err := w.output.Write(data)
	if w.unsyncedBytes += writtenBytes; err == nil && w.unsyncedBytes >= syncIntervalBytes {
		w.unsyncedBytes = 0
		if err := w.syncFile(); err != nil {
			return writtenBytes, fmt.Errorf("%w: %w", errSyncFailed, err)
		}
	}
	return writtenBytes, err
}

// publishFile makes file durable under path, with syncFile. It removes file if that fails:
// the lost pages stay readable in the page cache, so a resumed export would accept them.
func publishFile(file *os.File, path string, syncFile func() error) error {
	if err := syncFile(); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := (vfs.OS{}).Rename(file.Name(), path); err != nil {
		return err
	}
	return vfs.SyncDirectory(filepath.Dir(path))
}
