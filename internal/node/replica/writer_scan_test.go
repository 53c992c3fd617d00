package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// No name is forgettable, as when all are open, so the count does not depend on the iteration order of a map.
func TestForgettingVisitsABoundedNumberOfNamesInOneStep(t *testing.T) {
	c := startCluster(t, Config{})
	const maxVisitedCount = 4 * paxos.MaxForgottenNames
	require.Greater(t, len(c.fillWriterTable()), 2*maxVisitedCount)
	visitedCount := 0
	require.True(t, c.nodes[1].replica.ForgetWriters(func(record.Writer) bool {
		visitedCount++
		return false
	}, func() []record.Writer { return nil }))
	knownissue.Expect(t, "names visited in one step", func(t require.TestingT) {
		require.LessOrEqual(t, visitedCount, maxVisitedCount, "names visited in one step of the event loop")
	})
}
