package tick

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestRunMeasuresEveryInterface(t *testing.T) {
	testutil.SkipIfShort(t, "a C compiler")
	valkeyBinary, _ := exec.LookPath("valkey-server")
	result, err := Run(t.Context(), Config{KeyCount: 200, ValueBytes: 300, UpdatesPerSecond: 200, TickCount: 8, ProbeCount: 8, ValkeyBinary: valkeyBinary})
	require.NoError(t, err)
	for _, name := range []string{"go_tick", "c_tick", "agent_tick", "c_single_tick", "go_visible", "c_visible", "agent_visible"} {
		require.Positive(t, result[name+"_p50_ms"], name)
		require.GreaterOrEqual(t, result[name+"_p99_ms"], result[name+"_p50_ms"], name)
	}
	require.Equal(t, valkeyBinary != "", result["valkey_tick_p50_ms"] > 0)
}
