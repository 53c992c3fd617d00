package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// directoryBucket keeps each object in a file that only its user can read.
type directoryBucket struct {
	root string
	// durableDirectories has the paths that this process has created and synced.
	durableDirectories sync.Map
}

func (b *directoryBucket) getPath(name string) string {
	return filepath.Join(b.root, filepath.FromSlash(name))
}

// Create links a complete file to its name, which unlike a rename fails if that is taken.
func (b *directoryBucket) Create(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	path := b.getPath(name)
	directory := filepath.Dir(path)
	if _, isDurable := b.durableDirectories.Load(directory); !isDurable {
		if err := vfs.MakeDirectory(directory, vfs.SyncDirectory); err != nil {
			return err
		}
		b.durableDirectories.Store(directory, true)
	}
	file, err := vfs.OpenPrivateFile(path+".partial-"+rand.Text()[:10], true)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w", path, ErrExists)
	} else if err != nil {
		return err
	}
	return vfs.SyncDirectory(directory)
}

func convertFileError(path string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", path, ErrNotFound)
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%s: %w", path, ErrTruncated)
	default:
		return err
	}
}

func (b *directoryBucket) Read(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(b.getPath(name))
	return data, convertFileError(b.getPath(name), err)
}

func (b *directoryBucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(b.getPath(name))
	if err != nil {
		return nil, convertFileError(b.getPath(name), err)
	}
	defer file.Close()
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	return data, convertFileError(file.Name(), err)
}

func (b *directoryBucket) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		entries, err := os.ReadDir(b.getPath(directory))
		if errors.Is(err, fs.ErrNotExist) {
			return
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			yield(Object{}, err)
			return
		}
		for _, entry := range entries {
			// A file that was deleted since ReadDir is still listed. Its successor may not be.
			object := Object{Name: entry.Name()}
			if info, err := entry.Info(); err == nil {
				object.Bytes = info.Size()
			}
			if !entry.IsDir() && !yield(object, nil) {
				return
			}
		}
	}
}

func (b *directoryBucket) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.Remove(b.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
