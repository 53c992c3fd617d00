package writers

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// minCompactedAddresses is the growth of an addressFile below which it is not compacted.
const minCompactedAddresses = 1024

// addressFile is a durable set of addresses, each a line of hexadecimal digits. An empty set has no file.
type addressFile struct {
	path      string
	addresses map[string]bool
	// compactedCount is the number of addresses when it was loaded or replaced. canAppend is set while the file is known to end with a whole line.
	compactedCount int
	canAppend      bool
}

// getAddressFilePath does not depend on --listen, since the clients of a name may move to another agent.
func getAddressFilePath(stateDirectory, kind string, clusterID uint64, name string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q", clusterID, name))
	return filepath.Join(stateDirectory, fmt.Sprintf("%s-%x.txt", kind, digest[:12]))
}

// load ignores an incomplete last line, whose add has not returned.
func (f *addressFile) load(path string) error {
	var contents []byte
	// A writer without messages needs no state directory. In one that the agent cannot reach, every add has failed.
	if _, err := os.Stat(path); err == nil {
		if contents, err = os.ReadFile(path); err != nil {
			return fmt.Errorf("read the keys that the writer must block: %w", err)
		}
	}
	addresses := map[string]bool{}
	for line := range strings.Lines(string(contents)) {
		if digits, isComplete := strings.CutSuffix(line, "\n"); isComplete {
			address, err := hex.DecodeString(digits)
			if err != nil {
				return fmt.Errorf("%s is damaged: remove it once the programs of its writer have stopped: %w", path, err)
			}
			addresses[string(address)] = true
		}
	}
	*f = addressFile{path: path, addresses: addresses, compactedCount: len(addresses)}
	return nil
}

func (f *addressFile) listAddresses() []string { return slices.Collect(maps.Keys(f.addresses)) }

func (f *addressFile) isDueForCompaction() bool {
	return len(f.addresses) > 2*f.compactedCount+minCompactedAddresses
}

func encodeAddresses(addresses map[string]bool) (lines []byte) {
	for address := range addresses {
		lines = append(hex.AppendEncode(lines, []byte(address)), '\n')
	}
	return lines
}

// add returns once addresses are durable.
func (f *addressFile) add(addresses []string) error {
	added := map[string]bool{}
	for _, address := range addresses {
		if !f.addresses[address] {
			added[address] = true
		}
	}
	if len(added) == 0 {
		return nil
	}
	if !f.canAppend {
		return f.replace(append(f.listAddresses(), addresses...))
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.Write(encodeAddresses(added))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if f.canAppend = err == nil; f.canAppend {
		for address := range added {
			f.addresses[address] = true
		}
	}
	return err
}

// replace returns once the file holds addresses and no other.
func (f *addressFile) replace(addresses []string) (err error) {
	kept, directory := make(map[string]bool, len(addresses)), filepath.Dir(f.path)
	for _, address := range addresses {
		kept[address] = true
	}
	if f.canAppend = false; len(kept) == 0 {
		// The set is cleared even if the file stays, which only blocks more addresses.
		f.addresses, f.compactedCount = kept, 0
		if err := os.Remove(f.path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if err = (vfs.OS{}).MakeDirectory(directory); err == nil {
		err = vfs.ReplaceFile(f.path, encodeAddresses(kept))
	}
	if err == nil {
		err = vfs.SyncDirectory(directory)
	}
	if err == nil {
		f.addresses, f.compactedCount, f.canAppend = kept, len(kept), true
	}
	return err
}
