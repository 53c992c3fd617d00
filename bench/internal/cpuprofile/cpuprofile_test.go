package cpuprofile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testSamples = []Sample{
	{[]string{"runtime.memequal", benchmarkPrefix + "internal/check.(*History).ResolveItem", modulePrefix + "/internal/client/view.(*View).announceChange"}, time.Millisecond},
	{[]string{"github.com/klauspost/compress/s2.Encode", modulePrefix + ".(*Writer).PutAsync", benchmarkPrefix + "internal/runner.(*runner).issueWrite"}, 2 * time.Millisecond},
	{[]string{"bytes.Clone", driverPrefix + "/sharded.(*writer).Write", benchmarkPrefix + "internal/runner.(*runner).issueWrite"}, time.Millisecond},
	{[]string{"internal/poll.(*FD).Read", "slices.Sort[go.shape.[]example.com/a.T]", "google.golang.org/grpc.read"}, time.Millisecond},
	{[]string{"runtime.futex", "runtime.mcall"}, 3 * time.Millisecond},
}

func TestComputeSharesChargesTheInnermostComponent(t *testing.T) {
	require.Equal(t, map[Component]float64{Generator: 0.125, Library: 0.5, Runtime: 0.375}, ComputeShares(testSamples))
}

func TestFormatTopFunctionsChargesStandardLibraryTimeToTheCaller(t *testing.T) {
	require.Equal(t, "30.0 runtime.mcall, 20.0 s2.Encode, 10.0 check.History.ResolveItem, 10.0 grpc.read", FormatTopFunctions(testSamples, 4, 100))
}
