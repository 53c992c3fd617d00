package cursors

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongScanDisplacesNoWaitingReader(t *testing.T) {
	table := NewTable(1 << 20)
	var waiting []uint64
	for index := range 1000 {
		// The long scan passes the same keys.
		waiting = append(waiting, table.Issue(fmt.Sprint(index)))
	}
	var last uint64
	for index := range 100_000 {
		last = table.Issue(fmt.Sprint(index))
		_, isFound := table.Resolve(last)
		require.True(t, isFound)
	}
	for index, id := range append(waiting, last) {
		key, isFound := table.Resolve(id)
		require.True(t, isFound)
		require.Equal(t, id == last, key != fmt.Sprint(index))
	}
}

func TestAbandonedCursorsLeaveOldestFirst(t *testing.T) {
	const maxBytes = 1 << 20
	table := NewTable(maxBytes)
	first, last := table.Issue(""), uint64(0)
	for index := range 100_000 {
		last = table.Issue(fmt.Sprint(index))
		require.Less(t, last, uint64(1<<53))
	}
	require.Less(t, len(table.byID), maxBytes/entryBytes)
	for id, expected := range map[uint64]bool{first: false, last: true, 0: false} {
		for range 2 {
			_, isFound := table.Resolve(id)
			require.Equal(t, expected, isFound)
		}
	}
}
