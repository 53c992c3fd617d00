package writer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// The batch is lost. Another owner acquires the preceding value and deletes the key.
func TestCoalescedWriteFollowsAcquisitionThatMissedIt(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k old").Err)
	preceding, coalesced, last := c.submit(w, "put k preceding"), c.submit(w, "put k coalesced"), c.submit(w, "delete k")
	c.waitFor(preceding)
	var acquiredVersion record.Version
	c.loseNextReply(false, func() {
		state := c.getRegister("k")
		state.promise++
		acquiredVersion = record.Version{Generation: state.promise, Counter: 1}
		state.newest.Header = record.Header{Version: record.Version{Generation: state.promise, Counter: 2}, Deleted: true}
	})
	c.waitFor(coalesced, last)
	require.NoError(t, coalesced.Err)
	require.NotZero(t, acquiredVersion)
	require.Positive(t, coalesced.Version.Compare(acquiredVersion), "the coalesced write has version %v", coalesced.Version)
}
