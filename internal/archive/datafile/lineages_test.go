package datafile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestLineageFrameLeavesTheHeadersReadableAndDetectsDamage(t *testing.T) {
	require.Empty(t, appendLineageFrame(nil, []byte{0, 0}))
	lineages := new(record.Lineage{Author: 7, FormerOwners: record.FormerOwners{8, 9}}).AppendTo([]byte{0})
	frame := appendLineageFrame(nil, lineages)
	block := AppendBlock(frame, []byte("headers"))
	headers, err := DecodeBlock(block)
	require.NoError(t, err)
	require.Equal(t, "headers", string(headers), "release 0.5 decodes only this")
	decoded, err := decodeLineageFrame(block)
	require.NoError(t, err)
	require.Equal(t, lineages, decoded)

	for offset := range frame {
		for bit := range 8 {
			block[offset] ^= 1 << bit
			_, headersError := DecodeBlock(block)
			if decoded, err := decodeLineageFrame(block); err == nil && headersError == nil {
				require.Equal(t, lineages, decoded, "offset %d, bit %d", offset, bit)
			}
			block[offset] ^= 1 << bit
		}
	}
}
