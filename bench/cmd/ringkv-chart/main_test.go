package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatSummary(p99 float64, stealPercent, violationCount int) string {
	return fmt.Sprintf("valkey-2 load=5 valkey helmsgate-small saved/s=76650 p50=1.00 p99=%.2f save_p99=9.00 server_us=70 steal=%d%% failed=0 violations=%d\n",
		p99, stealPercent, violationCount)
}

func TestMedianOmitsRunsWithStealTime(t *testing.T) {
	groups, err := parseGroups(strings.NewReader(formatSummary(9, 0, 0) + formatSummary(50, 4, 0) + formatSummary(3, 3, 0) + formatSummary(5, 0, 0)))
	require.NoError(t, err)
	require.Equal(t, "76,600 writes/s", groups[0].FormatTitle())
	require.Equal(t, series{9, 3, 5}, groups[0].Bars[0].P99)
	require.InDelta(t, 5, groups[0].Bars[0].P99.GetMedian(), 0)
}

func TestBadInputIsRefused(t *testing.T) {
	for _, input := range []string{"", "current load=1 ringkv-bench: timeout\n", formatSummary(5, 0, 1), formatSummary(5, 4, 0)} {
		require.Error(t, drawChart(io.Discard, strings.NewReader(input)), "input %q", input)
	}
}

func TestCommittedChartShowsTheCommittedResults(t *testing.T) {
	results, err := os.Open("../../results/headline.txt")
	require.NoError(t, err)
	defer results.Close()
	expected, err := os.ReadFile("../../../docs/speed.svg")
	require.NoError(t, err)
	var chart strings.Builder
	require.NoError(t, drawChart(&chart, results))
	require.Equal(t, string(expected), chart.String())
}
