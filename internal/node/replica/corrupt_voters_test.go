package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

const corruptKey = "corrupt/0"

// startClusterWithCorruptVoters returns a range of voters 1 and 2, neither of which can read the value of corruptKey.
// Learner 4 lacks the key, and has copied for 30 s.
func startClusterWithCorruptVoters(t *testing.T) *testCluster {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.cutPower(3)
	c.appendSaved("corrupt/", 1, value, 1, 2)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}})
	for _, id := range []ring.NodeID{1, 2} {
		c.startNode(id, c.cutPower(id)) // A restart empties the value cache.
		c.nodes[id].replica.ConfirmDisk()
		c.waitUntilCaughtUp(1, 2)
	}
	c.corruptValues(1, value)
	c.corruptValues(2, value)
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{4}})
	c.nodes[4].replica.ConfirmDisk()
	c.world.RunFor(30 * time.Second)
	for _, id := range []ring.NodeID{1, 2} {
		require.Equal(t, []string{corruptKey}, c.runScrub(id).CorruptKeys, "node %d", id)
	}
	return c
}

func TestLearnerCatchesUpBesideAValueThatIsCorruptOnBothVoters(t *testing.T) {
	c := startClusterWithCorruptVoters(t)
	knownissue.Expect(t, "learner 4 has not caught up", func(t require.TestingT) {
		require.True(t, c.nodes[4].isCaughtUp(), "learner 4 has not caught up")
	})
}

func TestOwnersWriteOfACorruptKeyLetsTheLearnerCatchUp(t *testing.T) {
	for name, value := range map[string][]byte{"put": testValue, "delete": nil} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithCorruptVoters(t)
			require.Equal(t, 1, c.nodes[1].replica.GetStats().CorruptValues)
			// A plain put or delete does not set NeedsValue.
			c.lastID++
			reply := c.call(1, &wire.Prepare{RequestID: c.lastID, Key: corruptKey, Writer: testWriter, Mode: record.AcquireImplicit}).(*wire.PrepareReply)
			require.Equal(t, wire.StatusOK, reply.Status)
			require.Equal(t, wire.StatusOK, c.write(1, corruptKey, reply.Generation, 1, value))
			c.waitUntilCaughtUp(4)
			require.Equal(t, record.Version{Generation: reply.Generation, Counter: 1}, c.getSaved(4, corruptKey).Version)
			c.world.RunFor(time.Second)
			require.Zero(t, c.nodes[1].replica.GetStats().CorruptValues)
		})
	}
}
