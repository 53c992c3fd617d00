package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
)

// A buffer that append has grown would enter the pool and never leave it.
func TestListOfKeysReusesPooledBuffers(t *testing.T) {
	pool := &bufferpool.Pool{MaxBytes: 1 << 20}
	codec := Codec{Buffers: pool}
	request := &StreamRequest{Operation: WatchKeys, Keys: slices.Repeat([]KeyVersion{{Key: "player/{1234567}"}}, 500)}
	require.Zero(t, testing.AllocsPerRun(100, func() { pool.ReturnBuffer(codec.Encode(pool.TakeBuffer(0), request)) }))
}
