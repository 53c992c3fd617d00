package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemonstrationMovesAPlayerAndSavesEveryWrite(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runDemonstration(t.Context(), &output, 4*tickInterval))
	for _, expected := range []string{"released at step 4, acquired at step 4", "zone-1: 19 players", "zone-2: 21 players", "every write was saved"} {
		require.Contains(t, output.String(), expected)
	}
}
