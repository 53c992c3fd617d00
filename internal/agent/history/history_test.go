package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func listPut(key, value string) []Write { return []Write{NewPut(key, []byte(value))} }

// isRefused adds a put of source, while every connection is open.
func isRefused(table *Table, source *Connection, key, value string) bool {
	_, isRepeated := table.AddWrites(source, listPut(key, value), func(int64) bool { return false })
	return isRepeated
}

func TestOnlyAValueThatACommitHasSupersededIsRefused(t *testing.T) {
	table, original := NewTable(16), &Connection{}
	require.Empty(t, table.AddMailCommit(listPut("gold", "110")))
	require.False(t, isRefused(table, original, "gold", "100") || isRefused(table, original, "gold", "90"))
	require.False(t, isRefused(table, &Connection{}, "gold", "100"))
	endProtection := table.StartAcquisition([]string{"gold"})
	require.Equal(t, []string{"gold"}, table.AddMailCommit(listPut("gold", "90")))
	// That acquisition precedes the commit.
	endProtection()
	for value, expected := range map[string]bool{"100": true, "90": false, "95": false} {
		require.Equal(t, expected, isRefused(table, &Connection{}, "gold", value), value)
	}
	require.True(t, table.IsProtected("gold"))
	table.StartAcquisition([]string{"gold"})()
	require.False(t, table.IsProtected("gold") || isRefused(table, &Connection{}, "gold", "100"))
}

func TestLoadOfOtherConnectionsDisplacesNoSupersededWrite(t *testing.T) {
	const windowSize = 16
	table, silent, busy := NewTable(windowSize), &Connection{}, &Connection{}
	isRefused(table, silent, "gold", "100")
	table.AddMailCommit(listPut("gold", "90"))
	for index := range 100 * windowSize {
		key := fmt.Sprint(index)
		isRefused(table, busy, key, "100")
		table.AddMailCommit(listPut(key, "90"))
		require.LessOrEqual(t, max(len(table.writes), len(table.keys)), 2*windowSize)
		require.True(t, isRefused(table, &Connection{}, key, "100") && isRefused(table, &Connection{}, "gold", "100"))
	}
	require.False(t, table.IsProtected("0"))
	for index := range 100 * windowSize {
		isRefused(table, &Connection{}, fmt.Sprint(index), "80")
		table.AddMailCommit(listPut(fmt.Sprint(index), "70"))
		require.LessOrEqual(t, len(table.writes), 2*windowSize)
	}
}
