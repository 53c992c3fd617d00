package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// ErrReplaced reports a path that leads to another file than the one that the store opened.
var ErrReplaced = errors.New("another program has replaced the file")

// ExpectedPath is the path at which the next start must find a file. An open descriptor accepts writes even without it.
type ExpectedPath struct {
	fs   vfs.FS
	path string
	id   vfs.FileID
}

// GetExpectedPath returns the present expected path of f. The result may be used concurrently with f.
func (f *File) GetExpectedPath() ExpectedPath { return f.expectedPath }

// Check returns an error unless the path still leads to the file.
func (l ExpectedPath) Check() error {
	id, err := l.fs.GetFileID(l.path)
	if err == nil && id != l.id {
		return fmt.Errorf("%s: %w", l.path, ErrReplaced)
	}
	return err
}

// IsPathBroken reports whether err, a result of [ExpectedPath.Check], proves that a start would not find the file.
// Any other error, such as EACCES during a change of a parent directory's mode, leaves that unknown.
func IsPathBroken(err error) bool {
	return errors.Is(err, ErrReplaced) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
