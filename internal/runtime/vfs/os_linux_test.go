package vfs

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAvailableBytesCountFragments(t *testing.T) {
	require.EqualValues(t, 10*4096, getAvailableBytes(&unix.Statfs_t{Bavail: 10, Bsize: 1 << 20, Frsize: 4096}))
}

func TestOpenDropsCleanPages(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/file")
	require.NoError(t, err)
	defer file.Close()
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(file.Name(), &status))
	if status.Type != unix.EXT4_SUPER_MAGIC && status.Type != unix.XFS_SUPER_MAGIC {
		t.Skipf("file system type %#x may keep its pages", status.Type)
	}
	_, err = file.Write(makeBlocks(OS{}, 1, 1))
	require.NoError(t, err)
	require.NoError(t, file.Sync())

	openFile(t, OS{}, file.Name())
	mapping, err := unix.Mmap(int(file.Fd()), 0, osBlockBytes, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), osBlockBytes, uintptr(unsafe.Pointer(&residency)))
	require.Zero(t, errno)
	require.Zero(t, residency&1)
}
