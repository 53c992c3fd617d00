package vfs

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

const (
	// osBlockBytes covers drives with 4 KiB physical sectors, on which a
	// 512-byte write rewrites its neighbors.
	osBlockBytes = 4096
	fileMode     = 0o600
)

// OS is the operating system's file system.
type OS struct{}

// GetBlockBytes implements [FS].
func (OS) GetBlockBytes() int { return osBlockBytes }

// MakeDirectory implements [FS].
func (OS) MakeDirectory(directory string) error { return MakeDirectory(directory, SyncDirectory) }

// List implements [FS].
func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// SyncDirectory implements [FS].
func (OS) SyncDirectory(directory string) error { return SyncDirectory(directory) }

func (f *osFile) WriteAt(buffer []byte, offset int64) error {
	_, err := f.file.WriteAt(buffer, offset)
	return err
}

func (f *osFile) writeAndSync(buffer []byte, offset int64) error {
	if err := f.WriteAt(buffer, offset); err != nil {
		return err
	}
	return f.Sync()
}

// extendWithZeros allocates space on a file system that has no fallocate.
func (f *osFile) extendWithZeros(size int64) error {
	const stepBytes = 1 << 20
	offset, err := f.GetSize()
	zeros := NewBuffer(stepBytes, osBlockBytes)
	for ; err == nil && offset < size; offset += stepBytes {
		err = f.WriteAt(zeros[:min(stepBytes, size-offset)], offset)
	}
	return err
}

func (f *osFile) GetSize() (int64, error) {
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Close() error { return f.file.Close() }

// ReplaceFile atomically replaces the file at path by one that holds content and is accessible to this
// user alone. The content is durable, and the name is after [SyncDirectory].
func ReplaceFile(path string, content []byte) error {
	file, err := OpenPrivateFile(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"-"+rand.Text()[:10]), true)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = OS{}.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}
