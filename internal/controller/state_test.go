package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/wire"
)

func TestWriterTableIsBounded(t *testing.T) {
	applied := newState(nil)
	applied.applyWriterChange(&writerChange{Name: "retired", IsRetirement: true})
	for index := range 40000 {
		reply := applied.applyWriterChange(&writerChange{Name: fmt.Sprintf("%0200d", index)})
		require.EqualValues(t, index+2, reply.Epoch)
	}
	require.LessOrEqual(t, len(encodeJSON(applied.Writers)), maxWriterBytes)
	require.Equal(t, wire.StatusFenced, applied.applyWriterChange(&writerChange{Name: "retired"}).Status)
}
