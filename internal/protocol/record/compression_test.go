package record_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// newValue returns random bytes in which each 64-byte block ends with zeroCount zeros.
func newValue(length, zeroCount int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	value := make([]byte, length)
	for index := range value {
		if index%64 < 64-zeroCount {
			value[index] = byte(random.Uint32())
		}
	}
	return value
}

func TestCompressValueRoundTripsAndCompressesOnlyWhenItPays(t *testing.T) {
	for _, test := range []struct {
		length, zeroCount int
		isCompressed      bool
	}{{0, 0, false}, {100, 64, false}, {4096, 0, false}, {4096, 4, false}, {4096, 32, true}, {record.MaxValueBytes, 64, true}} {
		value := newValue(test.length, test.zeroCount)
		original := bytes.Clone(value)
		stored, isCompressed := record.CompressValue(value)
		require.Equal(t, test.isCompressed, isCompressed, "%+v", test)
		clear(value)
		restored, err := record.DecompressValue(record.Header{Compressed: isCompressed}, stored)
		require.NoError(t, err)
		require.True(t, bytes.Equal(original, restored), "%+v", test)
	}
}

func FuzzDecompressValue(f *testing.F) {
	stored, _ := record.CompressValue(newValue(1024, 32))
	f.Add(stored)
	f.Add(stored[:len(stored)/2])
	f.Add(binary.AppendUvarint(nil, 1<<30))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if value, err := record.DecompressValue(record.Header{Compressed: true}, stored); err == nil {
			require.LessOrEqual(t, len(value), record.MaxValueBytes)
		}
	})
}

func TestDecompressValueRefusesAnOversizedLength(t *testing.T) {
	_, err := record.DecompressValue(record.Header{Compressed: true}, binary.AppendUvarint(nil, record.MaxValueBytes+1))
	require.ErrorContains(t, err, "exceeds the limit")
}

func BenchmarkCompression(b *testing.B) {
	for _, length := range []int{512, 3200, 10_000, 100_000} {
		for _, zeroCount := range []int{0, 16, 32} {
			// Many distinct values keep the branch predictor from learning one.
			const valueCount = 256
			data := newValue(length*valueCount, zeroCount)
			getValue := func(index int) []byte { return data[index%valueCount*length:][:length] }
			name := fmt.Sprintf("bytes=%d/zeros=%d", length, zeroCount)
			b.Run(name+"/copy", func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					_ = bytes.Clone(getValue(index))
				}
			})
			b.Run(name+"/compress", func(b *testing.B) {
				var stored []byte
				for index := 0; b.Loop(); index++ {
					stored, _ = record.CompressValue(getValue(index))
				}
				b.ReportMetric(float64(len(stored))/float64(length), "stored/byte")
			})
			b.Run(name+"/decompress", func(b *testing.B) {
				var stored [valueCount][]byte
				var headers [valueCount]record.Header
				for index := range stored {
					stored[index], headers[index].Compressed = record.CompressValue(getValue(index))
				}
				for index := 0; b.Loop(); index++ {
					if _, err := record.DecompressValue(headers[index%valueCount], stored[index%valueCount]); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
