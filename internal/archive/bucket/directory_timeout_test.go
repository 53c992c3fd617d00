package bucket

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallToAHungDirectoryEnds(t *testing.T) {
	hung := &directoryBucket{root: t.TempDir(), timeout: 10 * time.Millisecond}
	// The open of a FIFO blocks until it has a writer.
	require.NoError(t, syscall.Mkfifo(hung.getPath("fifo"), 0o600))
	_, err := hung.Read(t.Context(), "fifo")
	require.ErrorIs(t, err, ErrTimeout)
	_, err = RequireObject(hung, "fifo").ReadRange(t.Context(), "fifo", 0, 1)
	require.ErrorIs(t, err, ErrTimeout)

	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(time.Millisecond, cancel)
	_, err = (&directoryBucket{root: hung.root}).Read(ctx, "fifo")
	require.ErrorIs(t, err, context.Canceled)

	writer, err := os.OpenFile(hung.getPath("fifo"), os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}
