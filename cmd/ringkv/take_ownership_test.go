package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeOwnershipLeavesTheKeyOfARunningWriter(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	zone := cluster.openWriter("zone")
	putValues(t, zone, map[string]string{"owned": "1"})
	stopped := cluster.openWriter("stopped")
	putValues(t, stopped, map[string]string{"adopted": "1"})
	require.NoError(t, stopped.Close())
	for _, err := range zone.Adopt(t.Context(), "stopped", stopped.Epoch()) {
		require.NoError(t, err)
	}
	for _, key := range []string{"owned", "adopted"} {
		for _, arguments := range [][]string{{"put", key, "2"}, {"delete", key}, {"release", key}} {
			cluster.run(append(arguments, "--writer", "support", "--take-ownership")...).requireFailure(`the live writer "zone": --force`)
		}
	}
	putValues(t, zone, map[string]string{"owned": "3"})

	cluster.run("delete", "--writer", "support", "--take-ownership", "--force", "adopted").requireSuccess()
	require.NoError(t, zone.Close())
	cluster.waitUntilNoWriterIsConnected()
	cluster.run("put", "--writer", "support", "--take-ownership", "owned", "4").requireSuccess()
	cluster.waitForContents(map[string][2]string{"owned": {"support", "4"}})
}

func TestTakeOwnershipLeavesAKeyThatWasWrittenSinceItsCheck(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	zone, support := cluster.openWriter("zone"), cluster.openWriter("support")
	putValues(t, zone, map[string]string{"key": "1"})
	checked, err := acquireCheckedKey(t.Context(), support, "key", nil)
	require.NoError(t, err)
	require.NotNil(t, checked)
	putValues(t, zone, map[string]string{"key": "2"})
	later, err := acquireCheckedKey(t.Context(), support, "key", checked)
	require.NoError(t, err)
	require.NotNil(t, later)
	putValues(t, zone, map[string]string{"key": "3"})
}
