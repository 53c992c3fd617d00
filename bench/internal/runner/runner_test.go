package runner

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/etcd"
	"github.com/helmsgate/ringkv/bench/internal/target/nats"
	"github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/target/valkey"
	"github.com/helmsgate/ringkv/bench/internal/workload"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const testWorkload = `{
  "name": "test", "seed": 1, "duration_s": 2, "storage_node_count": 3, "application_node_count": 2, "tick_hz": 10,
  "classes": [
    {"prefix": "player/", "key_count": 200, "active_key_count": 100, "value_bytes": [[1, 16, 2000]], "writer_count": 2,
     "writes_per_s": 200, "write_skew": 0.8,
     "readers": [{"node_percent": [0, 100], "working_set": 30, "skew": 0.8, "reads_per_tick": 20, "churn_per_s": 20}]},
    {"prefix": "order/", "prefix_count": 2, "key_count": 40, "active_key_count": 20, "value_bytes": [[1, 16, 200]], "writer_count": 1,
     "writes_per_s": 100, "create_share": 0.4, "delete_share": 0.4,
     "readers": [{"node_percent": [0, 100], "working_set": "prefix", "reads_per_tick": 20, "cold_reads_per_s": 50}]}
  ]
}`

var binaryPath string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		m.Run() // Each test that needs binaryPath is skipped.
		return
	}
	directory, err := os.MkdirTemp("", "ringkv-build-")
	if err == nil {
		binaryPath, err = ringkv.BuildBinary(context.Background(), directory, false)
	}
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	m.Run()
}

func newTestConfig(t *testing.T, faults ...workload.Fault) Config {
	t.Helper()
	testutil.SkipIfShort(t, "a build of the ringkv command")
	w, err := workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	w.Faults = faults
	return Config{
		Workload: w, LoadFactor: 1, TargetName: "ringkv", Start: ringkv.Start, Target: target.Config{Binary: binaryPath},
		Directory: t.TempDir(), Logger: log.New(io.Discard, "", 0),
	}
}

func TestFaultsOfSeveralNodesAndASlowCPU(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t,
		workload.Fault{AtSeconds: 0.1, Action: workload.ActionPause, Target: workload.TargetRack, DurationSeconds: 0.3},
		workload.Fault{AtSeconds: 1, Action: workload.ActionSlowCPU, Target: workload.TargetAll, CPUPercent: 5, DurationSeconds: 1},
		workload.Fault{AtSeconds: 2.5, Action: workload.ActionJoin, NodeCount: 3},
	)
	config.Workload.StorageNodeCount, config.Workload.RackCount, config.Workload.DurationSeconds = 6, 3, 10
	config.Workload.Classes[0].Encoding, config.Workload.Classes[1].Encoding = workload.EncodingJSON, workload.EncodingProtobuf
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, result.ViolationExamples)
	require.Regexp(t, `\[(0 3|1 4|2 5)\]$`, result.Faults[0].Description)
	require.Greater(t, result.Faults[1].VisibleP99, 50.0, "the nodes stop for 95 ms at a time")
	require.Equal(t, "join of storage nodes [6 7 8]", result.Faults[2].Description)
}

func TestRunWithKilledNodeHasNoViolation(t *testing.T) {
	t.Parallel()
	fault := workload.Fault{AtSeconds: 0.5, Action: workload.ActionKill, Target: workload.TargetHottest, DurationSeconds: 1}
	result, err := Run(t.Context(), newTestConfig(t, fault))
	require.NoError(t, err)
	require.Empty(t, result.ViolationExamples)
	require.InDelta(t, 300, result.OfferedWritesPerSecond, 0)
	require.Zero(t, result.FailedWrites)
	for _, figure := range []float64{
		result.VisibleP99, result.FaultVisibleP99, result.SaveP99, result.TickP99, result.ReadsPerSecond,
		result.DeliveriesPerSecond, result.ServerCPUPerWrite, result.PeerNetworkBytesPerByte,
	} {
		require.Positive(t, figure, "%+v", result)
	}
}

func TestRollingRestartFailsNoWrite(t *testing.T) {
	t.Parallel()
	next := workload.Fault{Action: workload.ActionRestart, Target: workload.TargetNext}
	config := newTestConfig(t, workload.Fault{Action: workload.ActionRestart, Target: workload.TargetRandom}, next, next)
	config.Workload.DurationSeconds = 10
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, result.ViolationExamples)
	require.Zero(t, result.FailedWrites)
}

func TestPeersRunWithoutViolation(t *testing.T) {
	for executable, start := range map[string]target.StartFunc{"valkey-server": valkey.Start, "nats-server": nats.Start, "etcd": etcd.Start} {
		t.Run(executable, func(t *testing.T) {
			if _, err := exec.LookPath(executable); err != nil {
				t.Skipf("%s is not on PATH", executable)
			}
			config := newTestConfig(t)
			config.TargetName, config.Start, config.Target.Binary = executable, start, ""
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.Empty(t, result.ViolationExamples)
			require.Zero(t, result.FailedWrites)
			require.Positive(t, result.DeliveriesPerSecond)
		})
	}
}

// defectiveCluster is ringkv with a deliberate bug.
type defectiveCluster struct {
	target.Cluster
	// write replaces the writes after the initial load.
	write       func(inner target.Writer, key string, value []byte, done func(error))
	verifyError error
}

type defectiveClient struct {
	target.Client
	cluster *defectiveCluster
}

type defectiveWriter struct {
	target.Writer
	cluster *defectiveCluster
}

func (c *defectiveCluster) VerifyValues(context.Context) error { return c.verifyError }

func (c *defectiveCluster) Connect(ctx context.Context, config target.ClientConfig) (target.Client, error) {
	client, err := c.Cluster.Connect(ctx, config)
	return defectiveClient{client, c}, err
}

func (c defectiveClient) OpenWriter(ctx context.Context, config target.WriterConfig) (target.Writer, error) {
	writer, err := c.Client.OpenWriter(ctx, config)
	return defectiveWriter{writer, c.cluster}, err
}

func (w defectiveWriter) Write(key string, value []byte, done func(error)) {
	if w.cluster.write == nil || value != nil && workload.ParseWriteNumber(value) == 0 {
		w.Writer.Write(key, value, done)
	} else {
		w.cluster.write(w.Writer, key, value, done)
	}
}

func TestRunDetectsDefectiveStore(t *testing.T) {
	t.Parallel()
	pause := workload.Fault{AtSeconds: 0.5, Action: workload.ActionPause, Target: workload.TargetRandom, DurationSeconds: 1}
	for expected, test := range map[check.Kind]struct {
		cluster defectiveCluster
		faults  []workload.Fault
	}{
		check.ReplicaMismatch: {cluster: defectiveCluster{verifyError: errors.New("range 0 differs")}},
		check.FailedWriteVisible: {cluster: defectiveCluster{write: func(inner target.Writer, key string, value []byte, done func(error)) {
			inner.Write(key, value, func(error) { done(target.ErrNotApplied) })
		}}},
		check.SavedWithoutQuorum: {faults: []workload.Fault{pause, pause}, cluster: defectiveCluster{
			write: func(inner target.Writer, key string, value []byte, done func(error)) {
				inner.Write(key, value, func(error) {})
				done(nil)
			},
		}},
	} {
		t.Run(string(expected), func(t *testing.T) {
			config := newTestConfig(t, test.faults...)
			config.Start = func(ctx context.Context, config target.Config) (cluster target.Cluster, err error) {
				test.cluster.Cluster, err = ringkv.Start(ctx, config)
				return &test.cluster, err
			}
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.Positive(t, result.ViolationCounts[expected], "%v", result.ViolationCounts)
			if result.FailedWrites > 0 {
				require.InEpsilon(t, 2000, result.VisibleP99, 1.0/128, "a failed write counts as the length of the run")
			}
		})
	}
}

func TestRunReportsUnsupportedFault(t *testing.T) {
	for _, action := range []string{workload.ActionClockJump, workload.ActionPowerLoss} {
		_, err := Run(t.Context(), newTestConfig(t, workload.Fault{Action: action, Target: workload.TargetRandom}))
		require.ErrorIs(t, err, ErrUnsupported)
	}
}

func TestFaultWindowsCoverReplicatedKeysWithQuorum(t *testing.T) {
	placement := &target.Placement{
		FindShard: func(key string) int { return len(key) },
		Shards:    []target.Shard{{Voters: []int{0, 1, 2}}, {Voters: []int{1, 2, 3}}},
	}
	f := &faultRunner{runner: &runner{Config: Config{Workload: &workload.Workload{DurationSeconds: 20}}}, list: []*fault{
		{index: 0, nodeIndexes: []int{0}, placement: placement, outer: interval{2 * time.Second, 8 * time.Second}},
		{index: 1, nodeIndexes: []int{1}, placement: placement, outer: interval{5 * time.Second, 6 * time.Second}},
	}}
	const firstShardKey, secondShardKey = "", "k"
	require.Equal(t, []faultWindow{{0, 0}}, f.listWindows(firstShardKey, 1990*time.Millisecond))
	require.Equal(t, []faultWindow{{0, 5}}, f.listWindows(firstShardKey, 7990*time.Millisecond))
	require.Empty(t, f.listWindows(secondShardKey, 3*time.Second))
	require.Empty(t, f.listWindows(firstShardKey, 5500*time.Millisecond))
	require.Equal(t, []faultWindow{{1, 0}}, f.listWindows(secondShardKey, 5500*time.Millisecond))
	require.True(t, f.isHealthy(8*time.Second))
	require.False(t, f.isHealthy(7*time.Second))
}

func TestClassCountsOnlyWithEnoughWrites(t *testing.T) {
	s := statistics{healthy: make([]latencies, 2)}
	for range minClassWriteCount - 1 {
		s.healthy[0].save.Record(time.Millisecond)
		s.healthy[0].visible.Record(time.Millisecond)
	}
	require.False(t, s.hasTooFewWrites(0) || s.hasTooFewWrites(1), "a short run keeps all its classes")
	s.healthy[0].save.Record(time.Millisecond)
	require.False(t, s.hasTooFewWrites(0))
	require.True(t, s.hasTooFewWrites(1))
}

func TestFindCapacityBracketsTheLimit(t *testing.T) {
	for limit, overloadedClass := range map[float64]ClassResult{0.1: {Visibility: Visibility{VisibleP99: 50}}, 1: {SaveP99: 50}, 5.5: {SaveP99: 900}} {
		result, err := FindCapacity(1, func(loadFactor float64) (*Result, error) {
			if loadFactor > limit {
				return &Result{LoadFactor: loadFactor, Classes: []ClassResult{{}, overloadedClass}}, nil
			}
			return &Result{LoadFactor: loadFactor}, nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, result.LoadFactor, limit)
		require.GreaterOrEqual(t, result.LoadFactor*capacityPrecision, limit)
	}
	_, err := FindCapacity(1, func(float64) (*Result, error) { return &Result{FailedWrites: 1}, nil })
	require.ErrorContains(t, err, "no load factor")
}
