//go:build unix

package vfs

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockWaitsForTheRequestsOfAnEarlierHolder(t *testing.T) {
	directory := t.TempDir()
	lock, err := OS{}.Lock(directory + "/lock")
	require.NoError(t, err)
	file, err := OS{}.Open(directory + "/log")
	require.NoError(t, err)
	opened, isBuffered := file.(*osFile)
	if !isBuffered {
		opened = file.(directFile).osFile
	}
	// A request in flight refers to the open file as a duplicate descriptor does.
	request, err := syscall.Dup(opened.descriptor)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, lock.Close())

	_, err = lockDirectory(directory+"/lock", 20*time.Millisecond)
	require.ErrorIs(t, err, ErrLocked)
	require.ErrorContains(t, err, directory+"/log")

	time.AfterFunc(20*time.Millisecond, func() { _ = syscall.Close(request) })
	lock, err = OS{}.Lock(directory + "/lock")
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}
