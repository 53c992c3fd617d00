package server

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/storage/datadir"
	"github.com/helmsgate/ringkv/internal/vfs"
)

const (
	locationMetadataName = "node/location"
	// originalStartTimeout is how much later than its copy an original may start to listen, and still be found.
	originalStartTimeout  = 2 * time.Second
	originalProbeInterval = 100 * time.Millisecond
)

// location is where a data directory last ran.
type location struct {
	Address string `json:"Address"`
	// FileFingerprint is that of the format file, which a node only rewrites in place. It is empty for a directory of an earlier release.
	FileFingerprint string `json:"FileFingerprint"`
}

// checkLocation returns an error if the data directory may be a copy whose original runs at another address, and otherwise
// stores its location. stored is its entry in its own ring, or nil. The check must precede every other message of the
// node: without a leader, nodes follow any process that states an ID.
func (s *Server) checkLocation(ctx context.Context, store *storage.Store, stored *ring.Node) error {
	fingerprint, err := vfs.GetFileFingerprint(filepath.Join(s.config.DataDirectory, datadir.FormatName))
	if err != nil {
		return err
	}
	current := location{Address: s.config.AdvertiseAddress, FileFingerprint: fingerprint}
	if stored != nil {
		previous := location{Address: stored.Address}
		if encoded := store.GetMetadata(locationMetadataName); encoded != nil {
			if err := json.Unmarshal(encoded, &previous); err != nil {
				return fmt.Errorf("decode metadata %q: %w", locationMetadataName, err)
			}
		}
		if err := s.checkMove(previous, current); err != nil {
			return err
		}
		if err := s.checkFormerAddress(ctx, stored); err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(current)
	if err == nil {
		// A crash keeps a prefix of the mutations, so this is durable before any vote of this process.
		store.PutMetadata(locationMetadataName, encoded)
	}
	return err
}

// checkMove requires the operator's confirmation if both the address and the files have changed.
func (s *Server) checkMove(previous, current location) error {
	if previous.Address == current.Address || previous.FileFingerprint == current.FileFingerprint || previous.Address == s.config.FormerAddress {
		return nil
	}
	evidence := "its files have been copied since"
	if previous.FileFingerprint == "" {
		evidence = "its previous release did not record whether these are the original files"
	}
	return fmt.Errorf("it last ran at %[1]s, not %[2]s, and %[3]s: a copy that runs beside its original loses saved writes. "+
		"If no other copy of this directory will ever start, start it once with --moved-from %[1]s. To add a node, use an empty directory",
		previous.Address, current.Address, evidence)
}

// checkFormerAddress returns an error if stored has another address, and a process answers from there with the same
// disk ID. That finds the original of a block-level snapshot, whose files have the same fingerprints.
func (s *Server) checkFormerAddress(ctx context.Context, stored *ring.Node) error {
	if stored.Address == s.config.AdvertiseAddress {
		return nil
	}
	client := admin.NewClient([]string{stored.Address}, s.config.Credentials)
	defer client.Close()
	probeContext, cancel := context.WithTimeout(ctx, originalStartTimeout)
	defer cancel()
	for probeContext.Err() == nil {
		// A node reports disk ID zero until its ID is durable.
		switch diskID, err := client.GetDiskID(probeContext, stored.Address); {
		case err != nil || diskID == 0:
			time.Sleep(originalProbeInterval)
		case diskID == stored.DiskID:
			return fmt.Errorf("it is a copy of that of node %d, which is running at %s; stop that node to move it, or use an empty directory to add one",
				stored.ID, stored.Address)
		default:
			return nil
		}
	}
	return ctx.Err()
}
