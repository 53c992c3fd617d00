package record_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
)

// listDeltaRecords returns a delta record of value with a compressed anchor, and one with a plain anchor.
func listDeltaRecords(t *testing.T) (value []byte, records []record.Record) {
	anchor := bytes.Repeat([]byte(`{"kind":"arrow","count":20},`), 40)
	value = slices.Concat(anchor[:500], []byte("edit"), anchor[502:])
	for _, mayCompress := range []bool{true, false} {
		whole := recordtest.NewRecord("key", record.Version{Generation: 3, Counter: 1}, anchor, mayCompress)
		require.Equal(t, mayCompress, whole.Compressed)
		records = append(records, recordtest.NewDelta(whole, record.Version{Generation: 3, Counter: 2}, value))
	}
	return value, records
}

func TestDeltaRecordDecodesByItself(t *testing.T) {
	value, records := listDeltaRecords(t)
	for _, saved := range records {
		decoded, err := record.DecompressValue(saved.Header, saved.Value)
		require.NoError(t, err)
		require.Equal(t, value, decoded)
		_, err = record.DecompressValue(saved.Header, saved.GetDelta(saved.Value))
		require.Error(t, err, "the anchor is omitted")

		require.NoError(t, saved.ResolveDelta())
		require.Equal(t, recordtest.NewRecord("key", saved.Version, value, true), saved)
	}
}

func TestDeltaRecordIsCheckedWithAndWithoutItsAnchor(t *testing.T) {
	_, records := listDeltaRecords(t)
	for _, saved := range records {
		for _, stored := range [][]byte{saved.Value, saved.GetDelta(saved.Value)} {
			require.True(t, saved.IsIntact(stored) && saved.IsDecodable(stored))
			require.False(t, saved.IsIntact(stored[1:]) || saved.IsDecodable(stored[1:]))
			for index := range stored {
				damaged := bytes.Clone(stored)
				damaged[index] ^= 1
				require.False(t, saved.IsIntact(damaged), "byte %d of %d", index, len(stored))
			}
		}
		saved.Anchor.Checksum++
		require.False(t, saved.IsIntact(saved.Value))
	}
}
