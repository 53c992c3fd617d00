package duplicate

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTableRemembersItsLastWritesInBoundedMemory(t *testing.T) {
	const writeCount = 8
	table, uptime := NewTable(writeCount), time.Duration(0)
	current, delayed := table.NewConnection(1), table.NewConnection(2)
	submitWrite := func(key, value string, hasMail bool) []Write {
		writes := []Write{NewWrite(key, "SET", [][]byte{[]byte(value)})}
		uptime++
		current.RecordReceipt(writes)
		current.RecordSubmission(writes, hasMail, uptime)()
		return writes
	}
	for round := range 5 * writeCount {
		key := strconv.Itoa(round)
		repeated := submitWrite(key, "100", false)
		submitWrite(key, "90", true)
		for index := range round % (writeCount - 2) {
			submitWrite(key+"/"+strconv.Itoa(index), "1", false)
		}
		delayed.RecordReceipt(repeated)
		require.ErrorIs(t, delayed.CheckWrites(repeated, func(time.Duration) bool { return false }), ErrLateOriginal, key)
		require.NoError(t, delayed.CheckWrites(repeated, func(time.Duration) bool { return true }), key)
		require.LessOrEqual(t, len(table.digests.current)+len(table.digests.previous), 2*writeCount)
	}
}
