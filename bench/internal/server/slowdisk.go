package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// slowImage serves a volume's image through FUSE, and sets the duration of its fsync. A
// loop device turns each cache flush into that call, so the delay reaches a server
// whichever system call it commits with.
type slowImage struct {
	fs.Inode
	file   *os.File
	server *fuse.Server
	// path locates the served file.
	path      string
	byteCount int64
	// flushTime replaces the real fsync unless it is zero.
	flushTime atomic.Int64
}

func mountSlowImage(imagePath string, byteCount int64) (image *slowImage, err error) {
	const fileName = "image"
	directory, root := imagePath+".fuse", &fs.Inode{}
	image = &slowImage{path: filepath.Join(directory, fileName), byteCount: byteCount}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	if image.file, err = os.OpenFile(imagePath, os.O_RDWR, 0); err != nil {
		return nil, err
	}
	image.server, err = fs.Mount(directory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, DisableXAttrs: true, DisableSplice: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(fileName, root.NewPersistentInode(ctx, image, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mount FUSE at %s: %w", directory, err), image.file.Close())
	}
	return image, nil
}

func (s *slowImage) unmount() error {
	return errors.Join(s.server.Unmount(), s.file.Close(), os.Remove(filepath.Dir(s.path)))
}

func (s *slowImage) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode, attributes.Size = 0o600, uint64(s.byteCount)
	return fs.OK
}

func (s *slowImage) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (s *slowImage) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	byteCount, err := s.file.ReadAt(buffer, offset)
	return fuse.ReadResultData(buffer[:byteCount]), fs.ToErrno(err)
}

func (s *slowImage) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	byteCount, err := s.file.WriteAt(data, offset)
	return uint32(byteCount), fs.ToErrno(err)
}

func (s *slowImage) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	flushTime := time.Duration(s.flushTime.Load())
	if flushTime == 0 {
		return fs.ToErrno(unix.Fdatasync(int(s.file.Fd())))
	}
	sleepUntil(time.Now().Add(flushTime))
	return fs.OK
}

// sleepUntil blocks the thread, because time.Sleep is up to a millisecond late.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		duration := unix.NsecToTimespec(int64(remaining))
		_ = unix.Nanosleep(&duration, nil) // The loop resumes after a signal.
	}
}

// SetFlushTime makes each flush of the node's disk take flushTime, or its real time for 0.
func (p *Process) SetFlushTime(flushTime time.Duration) error {
	if p.volume == nil || p.volume.slowImage == nil {
		return fmt.Errorf("node %d was created without GroupConfig.HasSlowVolumes", p.Index)
	}
	p.volume.slowImage.flushTime.Store(int64(flushTime))
	return nil
}
