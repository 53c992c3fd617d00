package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func getSampleOperations() (encoded []byte) {
	header := record.Header{Version: record.Version{Generation: 2, Counter: 3}, Owner: record.Writer{Name: "zone", Epoch: 4}, ValueLength: 9}
	state := index.State{
		State:      record.State{Promise: 5, Saved: header, Pending: []record.Header{header}},
		SavedValue: index.ValueReference{Location: 2<<32 | 200}, PendingValues: []index.ValueReference{{Location: 3 << 32}},
	}
	for kind := OperationEntry; kind <= OperationSaved; kind++ {
		encoded = (&Operation{Kind: kind, Name: "key", Number: 1, State: state, Value: []byte("value")}).AppendTo(encoded)
	}
	return encoded
}

// The fixtures of internal/testing/compatibility lack pending records and some kinds of operation.
func TestOperationEncodingIsStable(t *testing.T) {
	const expected = "01036b6579010005010102030409047a6f6e6500000000c8000000020000000102030409047a6f6e65000000000000000003" +
		"00000002036b6579010005010102030409047a6f6e6500000000c8000000020000000102030409047a6f6e65000000000000" +
		"00000300000003036b65790104000005000106036b65790576616c756507036b6579080100090100"
	const addedInVersion2 = "0a036b6579010203"
	require.Equal(t, expected+addedInVersion2, fmt.Sprintf("%x", getSampleOperations()))
}

func FuzzDecodeOperations(f *testing.F) {
	f.Add(getSampleOperations())
	f.Fuzz(func(t *testing.T, data []byte) {
		err := DecodeOperations(data, make([]Operation, 3), func(batch []Operation) {
			for _, decoded := range batch {
				encoded := decoded.AppendTo(nil)
				require.LessOrEqual(t, len(encoded), decoded.GetMaxBytes())
				require.NoError(t, DecodeOperations(encoded, make([]Operation, 3), func(again []Operation) { require.Equal(t, []Operation{decoded}, again) }))
			}
		})
		if err != nil {
			require.ErrorIs(t, err, datadir.ErrCorrupt)
		}
	})
}
