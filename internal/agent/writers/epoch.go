// Package writers opens and closes the agent's writers: the shared one of --writer, and the writers of RKV.OPEN.
// It keeps the outcome of their asynchronous writes.
package writers

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// epochFile holds the epoch at which an agent last opened its writer. A cluster, a writer
// name and a listen address identify the file. Its contents repeat them for the operator.
type epochFile struct {
	ClusterID     uint64 `json:"cluster_id"`
	WriterName    string `json:"writer"`
	ListenAddress string `json:"listen"`
	Epoch         uint64 `json:"epoch"`
	// Incarnation is the cluster's when Epoch was opened.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// RetryID is set from before an open until its epoch is stored. Epoch is zero if that open has no condition.
	RetryID uint64 `json:"retry_id,omitempty"`
	// Writes is set from a stop of the agent until its next run can take a write. So a crash leaves every mark unknown.
	Writes *storedWriteLog `json:"writes,omitempty"`

	path string
	// lock is open from before the first read of the file until after the last write.
	lock *os.File
}

// newEpochFile creates SharedConfig.StateDirectory.
func newEpochFile(config SharedConfig, clusterID uint64) (*epochFile, error) {
	address := config.ListenAddress
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		address = "unix:" + absolutePath
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", clusterID, config.Name, address))
	path := filepath.Join(config.StateDirectory, fmt.Sprintf("epoch-%x.json", digest[:12]))
	// Release 0.4 stored its writer's keys there. Nothing reads the file, so a failure is harmless.
	_ = os.Remove(filepath.Join(config.StateDirectory, fmt.Sprintf("claims-%x.gob", digest[:12])))
	if err := (vfs.OS{}).MakeDirectory(config.StateDirectory); err != nil {
		return nil, err
	}
	return &epochFile{ClusterID: clusterID, WriterName: config.Name, ListenAddress: address, path: path}, nil
}

const (
	// lockTimeout exceeds the time for which a stopping agent waits for the cluster with the default timeouts.
	lockTimeout      = time.Minute
	lockPollInterval = 10 * time.Millisecond
)

// acquireLock waits for a predecessor, which frees the listen address before it stores its epoch for the last time.
func (f *epochFile) acquireLock(ctx context.Context) error {
	lock, err := vfs.OpenPrivateFile(strings.TrimSuffix(f.path, ".json")+".lock", false)
	if err != nil {
		return fmt.Errorf(unwritableFormat, filepath.Dir(f.path), err)
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for err = vfs.TryExclusiveLock(lock); errors.Is(err, vfs.ErrLocked) && ctx.Err() == nil; err = vfs.TryExclusiveLock(lock) {
		time.Sleep(lockPollInterval)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("wait for the exit of the previous agent of %q: lock %s: %w", f.WriterName, lock.Name(), err), lock.Close())
	}
	f.lock = lock
	return nil
}

// loadEpoch leaves Epoch and RetryID zero if the file does not exist.
func (f *epochFile) loadEpoch() error {
	contents, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored epochFile
	if err := json.Unmarshal(contents, &stored); err != nil || stored.Epoch == 0 && stored.RetryID == 0 {
		return fmt.Errorf("%s holds no valid epoch: if no other process serves %q, start once with --take-over", f.path, f.WriterName)
	}
	f.Epoch, f.Incarnation, f.RetryID, f.Writes = stored.Epoch, stored.Incarnation, stored.RetryID, stored.Writes
	return nil
}

// storeEpoch returns once epoch, retryID and Writes are durable.
func (f *epochFile) storeEpoch(epoch, retryID uint64) error {
	f.Epoch, f.RetryID = epoch, retryID
	contents, err := json.Marshal(f)
	if err != nil {
		return err
	}
	if err := vfs.ReplaceFile(f.path, append(contents, '\n')); err != nil {
		return err
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(f.path))
}
