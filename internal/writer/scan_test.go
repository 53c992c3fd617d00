package writer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/writer"
)

// A scan skips a key after ErrNotOwner, and ends after any other error.
func TestResumptionOfAKeyThatIsDeletedMeanwhileIsRefused(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	successor := c.openWriter("zone", writer.Options{})
	c.loseNextReply(true, func() { c.deleteAndPurge("k") })
	requireOnly(t, c.run(successor, "resume k").Err, writer.ErrNotOwner)
}
