package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/uring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// openDirectFile skips the test where the loop cannot start file I/O.
func openDirectFile(t *testing.T) vfs.File {
	ring, err := uring.New(1)
	if err != nil {
		t.Skip(err)
	}
	require.NoError(t, ring.Close())
	file, err := vfs.OS{}.Open(t.TempDir() + "/file")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	if _, isDirect := file.(vfs.DirectFile); !isDirect {
		t.Skip("the file system has no direct I/O")
	}
	return file
}

// startLoopWithFileIO returns a loop that takes file requests although it is idle.
func startLoopWithFileIO() *Loop {
	return newLoop(func(loop *Loop) poller {
		started := newEpollPoller(loop, true)
		started.(*epollPoller).files.isEnabled.Store(true)
		return started
	})
}

func TestIdleLoopLeavesFileIOToAWorker(t *testing.T) {
	file, loop, isStarted := openDirectFile(t), NewLoop(), false
	defer loop.Close()
	loop.Call(func() {
		isStarted = loop.StartFileIO(eventloop.FileRequest{File: file, Buffer: vfs.NewBuffer(4096, 4096), Done: func(error) {}})
	})
	require.False(t, isStarted)
}

func TestFileIOCompletesOnTheLoop(t *testing.T) {
	const blockBytes = 4096
	file, loop, results := openDirectFile(t), startLoopWithFileIO(), make(chan error, 1)
	defer loop.Close()
	runRequest := func(isDurableWrite bool, buffer []byte, offset int64) error {
		request := eventloop.FileRequest{File: file, IsDurableWrite: isDurableWrite, Buffer: buffer, Offset: offset, Done: func(err error) { results <- err }}
		isStarted := false
		loop.Call(func() { isStarted = loop.StartFileIO(request) })
		require.True(t, isStarted)
		return <-results
	}
	written, read := vfs.NewBuffer(2*blockBytes, blockBytes), vfs.NewBuffer(2*blockBytes, blockBytes)
	// More requests than the queues have entries make both wrap around.
	for number := range 2 * maxFileRequests {
		written[0], written[len(written)-1] = byte(number), byte(number+1)
		require.NoError(t, runRequest(true, written, int64(number%3)*blockBytes))
		require.NoError(t, runRequest(false, read, int64(number%3)*blockBytes))
		require.Equal(t, written, read)
	}
	require.ErrorIs(t, runRequest(false, read, 3*blockBytes), eventloop.ErrIncomplete, "read past the end")
	require.ErrorIs(t, runRequest(true, written, -blockBytes), unix.EINVAL)
}

func TestWaitForFileIOEndsEveryRequest(t *testing.T) {
	file, loop, buffer := openDirectFile(t), startLoopWithFileIO(), vfs.NewBuffer(4096, 4096)
	defer loop.Close()
	startedCount, doneCount := 0, 0
	loop.Call(func() {
		for loop.StartFileIO(eventloop.FileRequest{File: file, IsDurableWrite: true, Buffer: buffer, Done: func(error) { doneCount++ }}) {
			startedCount++
		}
		loop.WaitForFileIO()
		startedCount -= doneCount
	})
	loop.Close()
	loop.WaitForFileIO() // a store may close after its loop
	require.Zero(t, startedCount)
	require.Equal(t, maxFileRequests, doneCount)
}
