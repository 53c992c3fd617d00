package agent

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"log/slog"
	"os"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// claimFile carries what the shared writer knows of its keys across a clean restart, since the application may keep running.
// Without it a SET would create a key again that another owner has taken and deleted.
type claimFile struct {
	path   string
	logger *slog.Logger
	// epochBeforeFailedOpen is that of the agent's last writer if a start was interrupted since, or zero.
	epochBeforeFailedOpen uint64
	// snapshot is set when the writer closes.
	snapshot *writer.ClaimSnapshot
}

// applyOptions is a ringkv.WriterOption that loads the file.
func (f *claimFile) applyOptions(options *client.WriterOptions) {
	options.OnClose = func(snapshot *writer.ClaimSnapshot) { f.snapshot = snapshot }
	contents, err := os.ReadFile(f.path)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(contents)).Decode(&options.InheritedClaims)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.InheritedClaims = nil
		f.logger.Warn("the keys that the previous run lost are unknown", "path", f.path, "error", err)
	} else if inherited := options.InheritedClaims; inherited != nil {
		inherited.PrecedesFailedOpen = inherited.Epoch == f.epochBeforeFailedOpen
	}
}

// storeClaims follows the close of the writer.
func (f *claimFile) storeClaims() {
	if f.snapshot == nil {
		return
	}
	var contents bytes.Buffer
	err := gob.NewEncoder(&contents).Encode(f.snapshot)
	if err == nil {
		err = vfs.ReplaceFile(f.path, contents.Bytes())
	}
	if err != nil {
		f.logger.Warn("the next run will not know the keys that this one lost", "path", f.path, "error", err)
	}
}
