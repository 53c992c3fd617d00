package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	if os.Getenv(zoneVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestGoldIsConservedWhileZonesAndNodesFail(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runGame(t.Context(), &output, 5))
	require.Equal(t, 1, strings.Count(output.String(), "is now called"))
	require.Equal(t, 3, strings.Count(output.String(), "} has "))
	require.Contains(t, output.String(), "all 6000 gold and 36 swords")
}
