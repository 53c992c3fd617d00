package record

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func FuzzSuffixIsNeverPartOfAValue(f *testing.F) {
	for _, value := range [][]byte{{}, {0}, {0, 0, 0, 0}, {0, 1, 0, 0, 0}, bytes.Repeat([]byte("compressible"), 100)} {
		f.Add(value, []byte("suffix"), true)
		f.Add(value, []byte{}, false)
	}
	f.Fuzz(func(t *testing.T, value, suffix []byte, mayCompress bool) {
		// Any bytes that a node accepts can be decoded.
		header := Header{Compressed: true}
		_, err := DecompressValue(header, value)
		require.Equal(t, err == nil, header.IsDecodable(value))

		var stored Record
		suffix = suffix[:min(len(suffix), MaxSuffixBytes/2)]
		stored.SetValueWithSuffix(value, suffix, mayCompress)
		require.True(t, stored.IsDecodable(stored.Value) && bytes.Equal(suffix, stored.GetSuffix()))
		_, err = s2.Decode(nil, stored.Value)
		require.Error(t, err, "a decoder that knows no suffix must fail")
		length, err := GetValueLength(stored.Header, stored.Value)
		require.NoError(t, err)
		copied := make([]byte, length)
		require.NoError(t, CopyValue(copied, stored.Header, stored.Value))
		decoded, err := DecompressValue(stored.Header, stored.Value)
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, copied) && bytes.Equal(value, decoded) && stored.IsIntact(stored.Value))
	})
}
