package runner

import (
	"errors"
	"io"
	"log"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/coordinator"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/workload"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestTwoLoadProcessesMergeIntoOneRun(t *testing.T) {
	testutil.SkipIfShort(t, "a build of the ringkv command")
	t.Parallel()
	const processCount = 2
	cluster, err := ringkv.Attach(t.Context(), target.Config{Binary: binaryPath, Workload: &workload.Workload{}}, ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses())
	require.NoError(t, err)
	server, err := coordinator.Listen("127.0.0.1:0", processCount)
	require.NoError(t, err)
	defer server.Close()

	newConfig := func() Config {
		config := newTestConfig(t)
		config.Workload.Classes = append(config.Workload.Classes, workload.Class{
			Prefix: "static/", PrefixCount: 1, KeyCount: 500, ActiveKeyCount: 1, WriterCount: 2, ValueBytes: config.Workload.Classes[0].ValueBytes,
		})
		return config
	}
	require.NoError(t, Fill(t.Context(), newConfig(), Share{ProcessCount: 1, Cluster: cluster}))

	shares := make([]*ShareResult, processCount)
	group, ctx := errgroup.WithContext(t.Context())
	for index := range shares {
		config, path := newConfig(), filepath.Join(t.TempDir(), strconv.Itoa(index))
		group.Go(func() error {
			share, err := RunShare(ctx, config, Share{ProcessIndex: index, ProcessCount: processCount, CoordinatorAddress: server.GetAddress(), Cluster: cluster, IsFilled: true})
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
	var merger Merger
	require.NoError(t, merger.AddShare(shares[0]))
	require.ErrorContains(t, merger.AddShare(shares[0]), "expected one of each of 2")
	_, err = merger.Finish(nil, nil, logger)
	require.ErrorContains(t, err, "expected one of each of 2")
	require.NoError(t, merger.AddShare(shares[1]))
	result, err := merger.Finish(nil, nil, logger)
	require.NoError(t, err)
	require.Empty(t, result.ViolationExamples)
	require.InDelta(t, 300, result.OfferedWritesPerSecond, 0)
	require.Zero(t, result.FailedWrites)
	for _, figure := range []float64{result.VisibleP99, result.SameProcessVisibleP99, result.SaveP99, result.DeliveriesPerSecond, result.ClockError, result.RoundTripP50, result.MaxHealthyLag} {
		require.Positive(t, figure, "%+v", result)
	}

	require.Positive(t, result.ClientCounters[target.ClientBytes])
	require.EqualValues(t, 2, result.Phases[phaseConnect].RequestCount)
	require.Positive(t, result.Phases[phaseLoad].RequestP50)

	shares[0].StoredKeyCount--
	merger = Merger{}
	require.NoError(t, errors.Join(merger.AddShare(shares[0]), merger.AddShare(shares[1])))
	result, err = merger.Finish(nil, nil, logger)
	require.NoError(t, err)
	require.Equal(t, map[check.Kind]int{check.WrongKeyCount: 1}, result.ViolationCounts)
}

func TestMergeSeparatesTheSecondsOfFaults(t *testing.T) {
	total := &ShareResult{
		Workload: &workload.Workload{DurationSeconds: 4, WarmupSeconds: 1, StorageNodeCount: 3, Classes: make([]workload.Class, 1)},
		Seconds:  make([]ShareSecond, 5),
	}
	for second, latency := range []time.Duration{2048 * time.Millisecond, 16 * time.Millisecond, 512 * time.Millisecond, 32 * time.Millisecond} {
		row := &total.Seconds[second]
		row.MaxLag = 2 * latency
		row.getClassVisible(0).Record(latency)
		row.getNodeVisible(1).addCount(findCoarseBucket(latency), 1)
	}
	fault, err := ParseExternalFault("1:2-3")
	require.NoError(t, err)
	faults := []ExternalFault{fault}
	excluded := []Period{fault.Period}
	result := total.summarizeRun(excluded)
	require.NoError(t, total.addFaultResults(result, faults, excluded))
	require.Equal(t, []MergedFault{{ExternalFault: fault, VisibleP99: 512, HealthyVisibleP99: 32, MaxLag: 1024, SecondVisibleP99s: []float64{512}}}, result.Faults)
	require.InDelta(t, 64, result.MaxHealthyLag, 0)
	require.InEpsilon(t, 32, result.VisibleP99, 0.01)

	require.ErrorContains(t, total.addFaultResults(result, []ExternalFault{{3, Period{1, 2}}}, nil), "expected one of 3 nodes")
	for _, text := range []string{"", "1:3-3", "-1:2-3", "1:2-3s"} {
		_, err := ParseExternalFault(text)
		require.ErrorContains(t, err, "expected NODE:START-END")
	}
}

func TestRestartedClientsIssueEveryWriteAndLoadTheirViewsAgain(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, workload.Fault{AtSeconds: 1, DurationSeconds: 1, Action: workload.ActionOverload, Target: workload.TargetAll, WriteFactor: 2})
	config.Workload.DurationSeconds = 3
	cluster, err := ringkv.Attach(t.Context(), target.Config{Binary: binaryPath, Workload: config.Workload}, ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses())
	require.NoError(t, err)
	server, err := coordinator.Listen("127.0.0.1:0", 1)
	require.NoError(t, err)
	defer server.Close()
	share, err := RunShare(t.Context(), config, Share{
		ProcessCount: 1, CoordinatorAddress: server.GetAddress(), EchoAddresses: []string{server.GetAddress()}, Cluster: cluster, RestartTime: time.Second,
	})
	require.NoError(t, err)

	var merger Merger
	require.NoError(t, merger.AddShare(share))
	result, err := merger.Finish(nil, []Period{{1, 2}}, log.New(io.Discard, "", 0))
	require.NoError(t, err)
	require.Empty(t, result.ViolationExamples)
	require.Zero(t, result.FailedWrites)
	require.InDelta(t, 400, result.OfferedWritesPerSecond, 0)
	require.EqualValues(t, 2, result.Phases[phaseRestartWatch].RequestCount)
	require.Greater(t, result.Phases[phaseRestartWatch].RequestP99, result.Phases[phaseRestartClose].RequestP99)
	require.Positive(t, result.RoundTripP99)
	require.Positive(t, result.Periods[0].SaveP99)
}

func TestMergeReportsAPeriodOverAllKeys(t *testing.T) {
	total := &ShareResult{Workload: &workload.Workload{DurationSeconds: 3, Classes: make([]workload.Class, 2)}, Seconds: make([]ShareSecond, 4)}
	for second, latency := range []time.Duration{time.Second, 20 * time.Millisecond, 10 * time.Millisecond} {
		total.Seconds[second].AcknowledgedCount = int64(100 * second)
		total.Seconds[second].getClassVisible(second % 2).Record(latency)
	}
	period, err := ParsePeriod("1-3")
	require.NoError(t, err)
	var result MergedResult
	require.NoError(t, total.addPeriodResults(&result, []Period{period}))
	require.InDelta(t, 150, result.Periods[0].SavedWritesPerSecond, 0)
	require.InEpsilon(t, 20, result.Periods[0].WorstSecondVisibleP99, 0.01)
	require.InEpsilonSlice(t, []float64{10, 20}, result.Periods[0].ClassVisibleP99s, 0.01)

	require.ErrorContains(t, total.addPeriodResults(&result, []Period{{1, 4}}), "expected a time within the run of 3 s")
	for _, text := range []string{"", "3-3", "-1-3", "2-3s"} {
		_, err := ParsePeriod(text)
		require.ErrorContains(t, err, "expected START-END")
	}
}

func TestPeriodNamesTheProcessThatRecoveredLast(t *testing.T) {
	visibleP99s := map[int][]float64{}
	for index := range 10 {
		visibleP99s[index] = []float64{9000, 100, 10, 10, 9000}
	}
	visibleP99s[3][1], visibleP99s[7][3] = 900, 300
	period := MergedPeriod{Period: Period{1, 4}}
	period.addSpreads(visibleP99s)
	require.Equal(t, Spread{Half: 100, Ninety: 300, Last: 900, LastProcess: 3}, period.ProcessWorstSecond)
	require.Equal(t, Spread{Half: 0, Ninety: 1, Last: 3, LastProcess: 7}, period.ProcessRecovery)
}
