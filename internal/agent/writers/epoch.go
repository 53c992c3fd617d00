// Package writers opens and closes the agent's writers: the shared one of --writer, and the writers of RKV.OPEN.
// It keeps the outcome of their asynchronous writes.
package writers

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// epochFile holds the epoch at which an agent last opened its writer. A cluster, a writer
// name and a listen address identify the file. Its contents repeat them for the operator.
type epochFile struct {
	ClusterID     uint64 `json:"cluster_id"`
	WriterName    string `json:"writer"`
	ListenAddress string `json:"listen"`
	Epoch         uint64 `json:"epoch"`
	// RetryID is set from before an open until its epoch is stored. Epoch is zero if that open has no condition.
	RetryID uint64 `json:"retry_id,omitempty"`
	// Writes is set from a stop of the agent until its next run can take a write. So a crash leaves every mark unknown.
	Writes *storedWriteLog `json:"writes,omitempty"`

	path string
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
	f.Epoch, f.RetryID, f.Writes = stored.Epoch, stored.RetryID, stored.Writes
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
