package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBaseIsOverriddenByFieldAndClassPrefix(t *testing.T) {
	const basePath = "../../workloads/helmsgate-small.json"
	expected, err := Load(basePath)
	require.NoError(t, err)
	expected.TickHertz, expected.Bursts = 30, []Burst{}
	expected.Faults = []Fault{{Action: ActionPause, Target: TargetAll}}
	expected.Classes[2].WritesPerSecond = 0
	expected.Classes[2].Readers = []ReaderGroup{{NodePercent: [2]float64{0, 50}}}

	actual, err := Parse([]byte(`{"base": "` + basePath + `", "tick_hz": 30, "bursts": [], "faults": [{"action": "pause", "target": "all"}],
		"classes": [{"prefix": "guild/", "writes_per_s": 0, "readers": [{"node_percent": [0, 50]}]}]}`))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestLoadRejectsCycleOfBases(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cycle.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"base": "cycle.json"}`), 0o600))
	_, err := Load(path)
	require.ErrorContains(t, err, "nest more than")
}

func TestOverloadMultipliesWritesAfterWarmup(t *testing.T) {
	w, err := Load("../../workloads/faults/overload.json")
	require.NoError(t, err)
	require.NoError(t, w.AddWarmup(10))
	rate := w.GetWriteRate(&w.Classes[0], 1)
	for second, expected := range map[float64]float64{6: 1, 16: w.Faults[0].WriteFactor, 39: 1} {
		require.InDelta(t, expected, rate.GetValue(ToDuration(second)), 0)
	}
}
