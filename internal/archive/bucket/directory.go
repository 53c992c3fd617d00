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
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// directoryBucket keeps each object in a file that only its user can read.
type directoryBucket struct {
	root string
	// requiredName is set by RequireObject.
	requiredName string
	// timeout limits each call, and is zero for requestTimeout.
	timeout time.Duration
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
		return &directoryBucket{root: directory.root, requiredName: name, timeout: directory.timeout}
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

func (b *directoryBucket) Create(ctx context.Context, name string, data []byte) error {
	_, err := runFileCall(ctx, b, name, func(ctx context.Context) (any, error) { return nil, b.createFile(ctx, name, data) })
	return err
}

// createFile links a complete file to its name, which unlike a rename fails if that is taken.
func (b *directoryBucket) createFile(ctx context.Context, name string, data []byte) error {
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
	// Once ctx has ended, Create may have returned, and its caller may have changed data.
	if err := errors.Join(err, file.Sync(), file.Close(), ctx.Err()); err != nil {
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
	return runFileCall(ctx, b, name, func(context.Context) ([]byte, error) {
		data, err := os.ReadFile(b.getPath(name))
		return data, b.convertFileError(b.getPath(name), err)
	})
}

func (b *directoryBucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return runFileCall(ctx, b, name, func(context.Context) ([]byte, error) { return b.readFileRange(name, offset, length) })
}

func (b *directoryBucket) readFileRange(name string, offset, length int64) ([]byte, error) {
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
		entries, err := runFileCall(ctx, b, directory, func(context.Context) ([]fs.DirEntry, error) {
			entries, err := os.ReadDir(b.getPath(directory))
			if errors.Is(err, fs.ErrNotExist) {
				err = b.checkMounted()
			}
			return entries, err
		})
		if err != nil {
			yield(Object{}, err)
			return
		}
		for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
			// A file that was deleted since ReadDir is still listed. Its successor may not be.
			object, err := runFileCall(ctx, b, directory, func(context.Context) (Object, error) {
				object := Object{Name: entry.Name()}
				if info, err := entry.Info(); err == nil {
					object.Bytes = info.Size()
				}
				return object, nil
			})
			if !yield(object, err) || err != nil {
				return
			}
		}
	}
}

func (b *directoryBucket) Delete(ctx context.Context, name string) error {
	_, err := runFileCall(ctx, b, name, func(context.Context) (any, error) { return nil, os.Remove(b.getPath(name)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
