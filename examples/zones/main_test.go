package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestDemonstrationMovesAPlayerAndSavesEveryWrite(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runDemonstration(t.Context(), &output, 4*tickInterval))
	for _, expected := range []string{"released at step 4, acquired at step 4", "zone-1: 19 players", "zone-2: 21 players", "every write was saved"} {
		require.Contains(t, output.String(), expected)
	}
	require.Equal(t, 1, strings.Count(output.String(), "adopted 20 players"), output.String())
	require.Equal(t, zoneCount-1, strings.Count(output.String(), "lost the race"), output.String())
}
