package writer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// startPartitionedWriter returns a writer at the end of a partition, in which the key "{a}2" expired and another key's
// forced acquisition raised the floor.
func startPartitionedWriter(t *testing.T, expiringIndex int, reconnectDelay time.Duration) (*scriptedCluster, *writer.Writer) {
	c, w := startWriter(t)
	require.NoError(t, c.runOperation(w, &writer.Operation{Key: "{a}2", Timer: writer.Timer{TTL: time.Hour}}).Err)
	c.purgeMembers(record.DisplacementGap + 6)
	c.disconnectVoters(expiringIndex, reconnectDelay)
	c.runUntil(func() bool { return !slices.ContainsFunc(c.ring.Controllers, c.session.IsConnected) })
	return c, w
}

// disconnectVoters closes every connection. Only the node with expiringIndex remembers the expiry of "{a}2", and it is reachable after reconnectDelay.
func (c *scriptedCluster) disconnectVoters(expiringIndex int, reconnectDelay time.Duration) {
	rememberMemberExpiry(c)
	answerQuery, reconnectTime := c.intercept, c.world.Now()+reconnectDelay
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		if node != c.nodes[expiringIndex] {
			query, isQuery := message.(*wire.ReadExpiries)
			if isQuery {
				connection.Send(&wire.ReadExpiriesReply{RequestID: query.RequestID})
			}
			return isQuery
		}
		if c.world.Now() < reconnectTime {
			connection.Close()
			return true
		}
		return answerQuery(node, connection, message)
	}
	for _, node := range c.nodes {
		for _, connection := range slices.Clone(node.clients) {
			connection.Close()
		}
	}
}

func TestQueuedWriteOfAnExpiredKeyWaitsForAReconnectingVoter(t *testing.T) {
	for index := range 3 {
		for _, reconnectDelay := range []time.Duration{300 * time.Millisecond, 4 * time.Second} {
			commit := &writer.Operation{}
			require.NoError(t, commit.SetMembers([]writer.Operation{{Key: "{a}1"}, {Key: "{a}2"}}))
			for _, operation := range []*writer.Operation{{Key: "{a}2"}, commit} {
				c, w := startPartitionedWriter(t, index, reconnectDelay)
				require.NoError(t, c.runOperation(w, operation).Err, "node index %d, delay %v", index, reconnectDelay)
			}
		}
	}
}

func TestOnlyRefusalsAfterAReconnectionWaitForAnAbsentVoter(t *testing.T) {
	c, w := startPartitionedWriter(t, 0, time.Hour)
	for _, maxLatency := range []time.Duration{7 * time.Second, 100 * time.Millisecond} {
		put := c.submit(w, "put {a}2 value")
		c.waitFor(put)
		requireOnly(t, put.Err, writer.ErrNotOwner)
		require.Less(t, put.latency, maxLatency)
	}
}

func TestLostCommitWaitsForAReconnectingVoter(t *testing.T) {
	for index := range 3 {
		_, err := releaseExpiringKeys(t, 0, func(c *scriptedCluster) { c.disconnectVoters(index, 4*time.Second) })
		require.NoError(t, err, "node index %d", index)
	}
	_, err := releaseExpiringKeys(t, 0, func(c *scriptedCluster) { c.disconnectVoters(0, time.Hour) })
	requireOnly(t, err, writer.ErrOutcomeUnknown)
}
