package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// restartLearnerAlone stops the voters, restarts node 3, and returns its bounds.
func (c *testCluster) restartLearnerAlone() []wire.PulledLog {
	disk := c.cutPower(3)
	c.cutPower(1)
	c.cutPower(2)
	c.startNode(3, disk)
	c.world.RunFor(2 * time.Second)
	return c.nodes[3].replica.ListCopyBounds()
}

func TestIdleLearnerKeepsTheEndOfItsSourcesLogAsABound(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		c := startCluster(t, Config{})
		if isFull {
			c.fillWithOwnData()
		}
		c.demoteThirdVoter()
		c.put(1, "key", testValue)
		c.world.RunFor(5 * time.Second)
		ends := c.describeLogEnds(false, 1, 2)
		bounds := c.restartLearnerAlone()
		require.Len(t, bounds, 1, "isFull %v", isFull)
		if !isFull {
			require.Contains(t, ends, bounds[0])
		}
	}
}

// The learner stops before it has stored its progress again.
func TestStoredChangeVoidsALearnersBound(t *testing.T) {
	c := startCluster(t, Config{})
	c.demoteThirdVoter()
	c.world.RunFor(5 * time.Second)
	store := c.nodes[3].store
	store.AppendSaved(c.buildWrite("fetched", 1, 1, testValue).Record)
	isDurable := false
	store.Sync(func() { isDurable = true })
	c.waitUntil("the sync", func() bool { return isDurable })
	require.Contains(t, string(store.GetMetadata("replica/progress")), "CopyBounds")
	require.Empty(t, c.restartLearnerAlone())
}

func TestDamageVoidsALearnersBound(t *testing.T) {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.appendSaved("key/", 1, value, 1, 2, 3)
	c.demoteThirdVoter()
	c.world.RunFor(5 * time.Second)
	disk := c.cutPower(3)
	c.cutPower(1)
	c.cutPower(2)
	c.corruptValues(3, value)
	c.startNode(3, disk)
	c.world.RunFor(2 * time.Second)
	require.Empty(t, c.nodes[3].replica.ListCopyBounds())
	require.True(t, c.nodes[3].store.IsDamaged())
}

// The learner cannot finish its comparison, so it may hold saved writes of another source. Only one of two voters has them all.
func TestIncompleteLearnerHasNoBoundInTheLogOfOneOfThreeVoters(t *testing.T) {
	for _, voters := range [][]ring.NodeID{{1, 2}, {1, 2, 3}} {
		c := startCluster(t, Config{})
		c.appendSaved("key/", 10, testValue, 1, 2, 3)
		c.world.OnSend = func(_, to string, message wire.Message) {
			_, isPullReply := message.(*wire.PullReply)
			if reply, isReply := message.(wire.PeerReplyMessage); isReply && !isPullReply && to == getAddress(4) {
				reply.GetPeerReply().IsRefused = true
			}
		}
		c.changeRange(ring.Range{Epoch: 2, Voters: voters, Learners: []ring.NodeID{4}})
		hasBound := c.world.RunUntil(10*time.Second, func() bool {
			return bytes.Contains(c.nodes[4].store.GetMetadata("replica/progress"), []byte("CopyBounds"))
		})
		require.Equal(t, len(voters) == 2, hasBound, "voters %v", voters)
	}
}
