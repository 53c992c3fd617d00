package record_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func requireAgreementWithDecoder(t *testing.T, stored []byte) {
	t.Helper()
	header := record.Header{Compressed: true}
	_, err := record.DecompressValue(header, stored)
	require.Equal(t, err == nil, header.IsDecodable(stored), "block %.200x: %v", stored, err)
}

// listCompressedBlocks returns blocks with short and long literals, offsets and repeats.
func listCompressedBlocks() (blocks [][]byte) {
	for _, length := range []int{256, 700, 5000, 200_000} {
		for _, value := range [][]byte{make([]byte, length), newValue(length, 32), bytes.Repeat(newValue(length/2, 0), 2)} {
			if stored, isCompressed := record.CompressValue(value); isCompressed {
				blocks = append(blocks, stored)
			}
		}
	}
	return blocks
}

func TestIsDecodableAgreesWithTheDecoder(t *testing.T) {
	random, blocks := rand.New(rand.NewPCG(1, 2)), listCompressedBlocks()
	require.Greater(t, len(blocks), 8)
	for _, stored := range blocks {
		requireAgreementWithDecoder(t, stored)
		for range 300 {
			changed := bytes.Clone(stored)
			changed[random.IntN(len(changed))] = byte(random.Uint32())
			requireAgreementWithDecoder(t, changed)
			requireAgreementWithDecoder(t, stored[:random.IntN(len(stored))])
		}
	}
}

func FuzzIsDecodable(f *testing.F) {
	for _, stored := range listCompressedBlocks() {
		f.Add(stored[:min(len(stored), 400)])
	}
	f.Fuzz(requireAgreementWithDecoder)
}

func BenchmarkIsDecodable(b *testing.B) {
	stored, isCompressed := record.CompressValue(newValue(3200, 32))
	header := record.Header{Compressed: isCompressed}
	for b.Loop() {
		header.IsDecodable(stored)
	}
}
