package runner

import (
	"io"
	"log"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/coordinator"
	"github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestTwoLoadProcessesMergeIntoOneRun(t *testing.T) {
	t.Parallel()
	const processCount = 2
	cluster, err := ringkv.Attach(t.Context(), binaryPath, ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses(), 0)
	require.NoError(t, err)
	server, err := coordinator.Listen("127.0.0.1:0", processCount)
	require.NoError(t, err)
	defer server.Close()

	shares := make([]*ShareResult, processCount)
	group, ctx := errgroup.WithContext(t.Context())
	for index := range shares {
		config, path := newTestConfig(t), filepath.Join(t.TempDir(), strconv.Itoa(index))
		group.Go(func() error {
			share, err := RunShare(ctx, config, Share{ProcessIndex: index, ProcessCount: processCount, CoordinatorAddress: server.GetAddress(), Cluster: cluster})
			if err == nil {
				err = share.Save(path)
			}
			if err == nil {
				shares[index], err = LoadShareResult(path)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	logger := log.New(io.Discard, "", 0)
	result, err := MergeShares(shares, logger)
	require.NoError(t, err)
	require.Empty(t, result.ViolationExamples)
	require.InDelta(t, 300, result.OfferedWritesPerSecond, 0)
	require.Zero(t, result.FailedWrites)
	for _, figure := range []float64{result.VisibleP99, result.SameProcessVisibleP99, result.SaveP99, result.DeliveriesPerSecond, result.ClockError, result.RoundTripP50} {
		require.Positive(t, figure, "%+v", result)
	}
	_, err = MergeShares([]*ShareResult{shares[0], shares[0]}, logger)
	require.ErrorContains(t, err, "expected one of each of 2")
}
