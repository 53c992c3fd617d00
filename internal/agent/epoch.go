package agent

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/helmsgate/ringkv/internal/vfs"
)

// epochFile holds the epoch at which an agent last opened its writer. A cluster, a writer
// name and a listen address identify the file. Its contents repeat them for the operator.
type epochFile struct {
	ClusterID     uint64 `json:"cluster_id"`
	WriterName    string `json:"writer"`
	ListenAddress string `json:"listen"`
	Epoch         uint64 `json:"epoch"`

	path string
}

// newEpochFile creates Config.StateDirectory, and fails unless it is writable.
func newEpochFile(config Config, clusterID uint64) (*epochFile, error) {
	address := config.ListenAddress
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		address = "unix:" + absolutePath
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", clusterID, config.WriterName, address))
	path := filepath.Join(config.StateDirectory, fmt.Sprintf("epoch-%x.json", digest[:12]))
	if err := (vfs.OS{}).MakeDirectory(config.StateDirectory); err != nil {
		return nil, err
	}
	probe, err := renameio.TempFile(config.StateDirectory, path)
	if err != nil {
		return nil, err
	}
	return &epochFile{ClusterID: clusterID, WriterName: config.WriterName, ListenAddress: address, path: path}, probe.Cleanup()
}

// loadEpoch returns zero if the file does not exist.
func (f *epochFile) loadEpoch() (uint64, error) {
	contents, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var stored epochFile
	if err := json.Unmarshal(contents, &stored); err != nil || stored.Epoch == 0 {
		return 0, fmt.Errorf("%s holds no valid epoch: if no other process serves %q, start once with --take-over", f.path, f.WriterName)
	}
	return stored.Epoch, nil
}

// storeEpoch returns once epoch is durable.
func (f *epochFile) storeEpoch(epoch uint64) error {
	f.Epoch = epoch
	contents, err := json.Marshal(f)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(f.path, append(contents, '\n'), 0o600); err != nil {
		return err
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(f.path))
}
