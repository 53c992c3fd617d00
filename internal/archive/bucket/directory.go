package bucket

import (
	"cmp"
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
	// requiredName is set by RequireObject.
	requiredName string
	// durableDirectories has the paths that this process has created and synced.
	durableDirectories sync.Map
}

func (b *directoryBucket) getPath(name string) string {
	return filepath.Join(b.root, filepath.FromSlash(name))
}

// RequireObject returns a bucket like source that reports no absence while the object name is absent too.
// A file system that is not mounted has no file, and nothing else tells it from an empty one.
func RequireObject(source Bucket, name string) Bucket {
	if directory, isDirectory := source.(*directoryBucket); isDirectory {
		return &directoryBucket{root: directory.root, requiredName: name}
	}
	return source
}

func (b *directoryBucket) checkMounted() error {
	if b.requiredName == "" {
		return nil
	}
	if _, err := os.Stat(b.getPath(b.requiredName)); err != nil {
		return fmt.Errorf("the directory %s is not mounted, or has lost a file: %w", b.root, err)
	}
	return nil
}

// Create links a complete file to its name, which unlike a rename fails if that is taken.
func (b *directoryBucket) Create(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	path := b.getPath(name)
	directory := filepath.Dir(path)
	if _, isDurable := b.durableDirectories.Load(directory); !isDurable {
		if err := b.checkMounted(); err != nil {
			return err
		}
		if err := vfs.MakeDirectory(directory, vfs.SyncDirectory); err != nil {
			return err
		}
		b.durableDirectories.Store(directory, true)
	}
	file, err := vfs.OpenPrivateFile(path+".partial-"+rand.Text()[:10], true)
	if err != nil {
		// The archive may have gone back to a copy without that directory.
		b.durableDirectories.Delete(directory)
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

func (b *directoryBucket) convertFileError(path string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return cmp.Or(b.checkMounted(), fmt.Errorf("%s: %w", path, ErrNotFound))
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
	return data, b.convertFileError(b.getPath(name), err)
}

func (b *directoryBucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(b.getPath(name))
	if err != nil {
		return nil, b.convertFileError(b.getPath(name), err)
	}
	defer file.Close()
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	return data, b.convertFileError(file.Name(), err)
}

func (b *directoryBucket) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		entries, err := os.ReadDir(b.getPath(directory))
		if errors.Is(err, fs.ErrNotExist) {
			err = b.checkMounted()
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
