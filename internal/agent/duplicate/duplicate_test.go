package duplicate

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableRemembersItsLastWritesInBoundedMemory(t *testing.T) {
	const writeCount = 8
	table := NewTable(writeCount)
	original, repeating := table.NewConnection(1), table.NewConnection(2)
	for round := range 5 * writeCount {
		key := strconv.Itoa(round)
		refused := []Write{NewWrite(key, "SET", [][]byte{[]byte("90")})}
		original.RecordReceipt(refused)
		original.RecordAcquisition(key, true)
		for index := range round % writeCount {
			writes := []Write{NewWrite(key+"/"+strconv.Itoa(index), "DEL", nil)}
			original.RecordReceipt(writes)
			original.RecordSubmission(writes)()
		}
		repeating.RecordReceipt(refused)
		require.ErrorIs(t, repeating.CheckWrites(refused), ErrRepetition, key)
		require.NoError(t, original.CheckWrites(refused), key)
		require.LessOrEqual(t, len(table.digests.current)+len(table.digests.previous), 2*writeCount)
	}
}
