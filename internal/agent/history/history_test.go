package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func listPut(key, value string) []Write { return []Write{NewPut(key, []byte(value))} }

// isRefused checks and adds a put of source.
func isRefused(table *Table, source *Connection, key, value string) bool {
	_, isRepeated := table.CheckWrites(source, listPut(key, value))
	table.AddWrites(source, listPut(key, value))
	return isRepeated
}

func TestOnlyAValueThatACommitHasSupersededIsRefused(t *testing.T) {
	table, original := NewTable(16), &Connection{}
	require.Empty(t, table.AddMailCommit(original, listPut("gold", "110")))
	require.False(t, isRefused(table, original, "gold", "100") || isRefused(table, original, "gold", "90"))
	require.False(t, isRefused(table, &Connection{}, "gold", "100"))
	endProtection := table.StartAcquisition([]string{"gold"})
	require.Equal(t, []string{"gold"}, table.AddMailCommit(original, listPut("gold", "90")))
	// That acquisition precedes the commit.
	endProtection(listPut("gold", "100"))
	for value, expected := range map[string]bool{"100": true, "90": false, "95": false} {
		require.Equal(t, expected, isRefused(table, &Connection{}, "gold", value), value)
	}
	require.True(t, table.IsProtected("gold"))
	table.StartAcquisition([]string{"gold"})(listPut("gold", "90"))
	require.False(t, table.IsProtected("gold") || isRefused(table, &Connection{}, "gold", "100"))
	// The next commit protects no write from before the acquisition.
	table.AddMailCommit(original, listPut("gold", "80"))
	require.False(t, isRefused(table, &Connection{}, "gold", "95"))
}

// Each letter is a command of the pipeline: an acquisition, the save or the trade.
func TestRepeatedPipelineIsRefusedWhereverItsAcquisitionsAre(t *testing.T) {
	for _, pipeline := range []string{"st", "ast", "sat", "sta", "asata"} {
		table, pool := NewTable(16), []*Connection{{}, {}, {}, {}}
		for _, source := range pool {
			require.False(t, isRefused(table, source, "gold", "100"))
		}
		for attempt, source := range pool {
			for _, command := range pipeline {
				switch command {
				case 'a':
					table.StartAcquisition([]string{"gold"})(listPut("gold", "90"))
				case 's':
					require.Equal(t, attempt > 0, isRefused(table, source, "gold", "100"), "attempt %d of %s", attempt, pipeline)
				case 't':
					table.AddMailCommit(source, listPut("gold", "90"))
				}
			}
		}
	}
}

func TestAcquisitionReplacesTheValueOfAFailedCommit(t *testing.T) {
	table, first, second := NewTable(16), &Connection{}, &Connection{}
	require.False(t, isRefused(table, first, "gold", "80") || isRefused(table, first, "gold", "90"))
	table.AddMailCommit(first, listPut("gold", "90"))
	table.StartAcquisition([]string{"gold"})(listPut("gold", "80"))
	require.True(t, isRefused(table, second, "gold", "90"))
	require.False(t, isRefused(table, second, "gold", "80"))
}

func TestOnlyTheSourceOfBothTheWriteAndTheCommitRestoresAValue(t *testing.T) {
	table, first, second := NewTable(16), &Connection{}, &Connection{}
	require.False(t, isRefused(table, first, "gold", "100") || isRefused(table, second, "gold", "100"))
	table.AddMailCommit(first, listPut("gold", "90"))
	require.True(t, isRefused(table, first, "gold", "100") && isRefused(table, second, "gold", "100"))
	require.False(t, isRefused(table, first, "gold", "95"))
	table.AddMailCommit(first, listPut("gold", "85"))
	require.False(t, isRefused(table, first, "gold", "95"))
}

func TestSupersededWriteOutlastsTheTradesOfManyOtherConnections(t *testing.T) {
	const windowSize = 16
	table := NewTable(windowSize)
	for index := range 3 * windowSize {
		source := &Connection{}
		isRefused(table, source, fmt.Sprint(index), "100")
		table.AddMailCommit(source, listPut(fmt.Sprint(index), "90"))
	}
	isRepetitionRefused := isRefused(table, &Connection{}, "0", "100")
	knownissue.Expect(t, "the repeated write", func(t require.TestingT) { require.True(t, isRepetitionRefused, "the repeated write") })
}

func TestLoadOfOtherConnectionsDisplacesNoSupersededWrite(t *testing.T) {
	const windowSize = 16
	table, silent, busy := NewTable(windowSize), &Connection{}, &Connection{}
	isRefused(table, silent, "gold", "100")
	table.AddMailCommit(silent, listPut("gold", "90"))
	for index := range 100 * windowSize {
		key := fmt.Sprint(index)
		isRefused(table, busy, key, "100")
		table.AddMailCommit(busy, listPut(key, "90"))
		require.LessOrEqual(t, max(len(table.writes), len(table.keys)), 2*windowSize)
		require.True(t, isRefused(table, &Connection{}, key, "100") && isRefused(table, &Connection{}, "gold", "100"))
	}
	require.False(t, table.IsProtected("0"))
	for index := range 100 * windowSize {
		isRefused(table, &Connection{}, fmt.Sprint(index), "80")
		table.AddMailCommit(busy, listPut(fmt.Sprint(index), "70"))
		require.LessOrEqual(t, len(table.writes), 2*windowSize)
	}
}
