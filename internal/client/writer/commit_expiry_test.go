package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// releaseExpiringKeys commits the release of two keys that have a TTL. The reply is lost, both keys are purged, and afterPurge runs.
func releaseExpiringKeys(t *testing.T, releaseTTL time.Duration, afterPurge func(*scriptedCluster)) (*scriptedCluster, error) {
	c, w := startWriter(t)
	var members []writer.Operation
	for _, key := range []string{"{a}1", "{a}2"} {
		require.NoError(t, c.runOperation(w, &writer.Operation{Key: key, Timer: writer.Timer{TTL: time.Hour}}).Err)
		members = append(members, writer.Operation{Kind: writer.KindRelease, Key: key, Value: []byte("final"), Timer: writer.Timer{TTL: releaseTTL}})
	}
	c.loseNextReply(false, func() {
		c.purgeMembers(3)
		afterPurge(c)
	})
	commit := &writer.Operation{}
	require.NoError(t, commit.SetMembers(members))
	return c, c.runOperation(w, commit).Err
}

func (c *scriptedCluster) purgeMembers(floor uint64) {
	*c.getRegister("{a}1"), *c.getRegister("{a}2") = register{promise: floor, floor: floor}, register{promise: floor, floor: floor}
}

func rememberMemberExpiry(c *scriptedCluster) { c.rememberEnd("{a}2", 1, true) }

func TestLostCommitIsRepeatedAfterAReplacedValueExpired(t *testing.T) {
	for _, reconnectDelay := range []time.Duration{0, time.Second} {
		c, err := releaseExpiringKeys(t, 0, func(c *scriptedCluster) { c.nodes[0].After(reconnectDelay, func() { rememberMemberExpiry(c) }) })
		require.NoError(t, err)
		require.Equal(t, "final", c.getValue("{a}1"))
	}
}

func TestLostCommitIsNotRepeatedWithoutProof(t *testing.T) {
	for name, test := range map[string]struct {
		releaseTTL time.Duration
		afterPurge func(*scriptedCluster)
	}{
		"no expiry":            {0, func(*scriptedCluster) {}},
		"expiry of the member": {time.Microsecond, rememberMemberExpiry},
		"expiry after a recovery": {0, func(c *scriptedCluster) {
			rememberMemberExpiry(c)
			answerQuery := c.intercept
			c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
				query, isQuery := message.(*wire.ReadExpiries)
				return isQuery && query.Incarnation == c.ring.Incarnation && answerQuery(node, connection, message)
			}
			c.ring.Version, c.ring.Incarnation = 2, 2
			for _, node := range c.nodes {
				for _, client := range node.clients {
					client.Send(&wire.RingUpdate{Version: c.ring.Version, Ring: c.ring})
				}
			}
		}},
		"sale after the repetition": {0, func(c *scriptedCluster) {
			rememberMemberExpiry(c)
			answerQuery, isSold := c.intercept, false
			c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
				if write, isWrite := message.(*wire.Write); isWrite && write.Record.Version.Generation > 1 && !isSold {
					c.purgeMembers(20)
					isSold = true
					connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: wire.StatusUnknown})
					return true
				}
				if _, isQuery := message.(*wire.ReadExpiries); isQuery && node.id != ring.NodeID(1) {
					// This answer arrives during the phase 1 that follows the repetition.
					node.After(210*time.Millisecond, func() { answerQuery(node, connection, message) })
					return true
				}
				return answerQuery(node, connection, message)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c, err := releaseExpiringKeys(t, test.releaseTTL, test.afterPurge)
			requireOnly(t, err, writer.ErrOutcomeUnknown)
			require.Empty(t, c.getValue("{a}1"))
		})
	}
}
