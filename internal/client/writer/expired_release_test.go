package writer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func newTimedWrite(kind writer.Kind, ttl time.Duration) *writer.Operation {
	return &writer.Operation{Kind: kind, Key: "k", Value: []byte("value"), Timer: writer.Timer{TTL: ttl}}
}

// startWriterOfExpiringKey returns a writer that has saved the key "k" with a TTL, in generation 1.
func startWriterOfExpiringKey(t *testing.T) (*scriptedCluster, *writer.Writer) {
	c, w := startWriter(t)
	require.NoError(t, c.runOperation(w, newTimedWrite(writer.KindPut, time.Hour)).Err)
	return c, w
}

// purgeExpiredKey leaves the state that follows the expiry and purge of generation 1 of the key "k".
func (c *scriptedCluster) purgeExpiredKey() {
	*c.getRegister("k") = register{promise: 3, floor: 3}
	c.rememberEnd("k", 1, true)
}

func TestLostWriteIsRepeatedAfterThePrecedingValueExpired(t *testing.T) {
	for name, test := range map[string]struct {
		operation     *writer.Operation
		expectedValue string
	}{
		"release":          {newTimedWrite(writer.KindRelease, 0), "value"},
		"release with TTL": {newTimedWrite(writer.KindRelease, time.Hour), "value"},
		"delete":           {&writer.Operation{Kind: writer.KindDelete, Key: "k"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c, w := startWriterOfExpiringKey(t)
			c.loseNextReply(false, c.purgeExpiredKey)
			require.NoError(t, c.runOperation(w, test.operation).Err)
			require.Equal(t, test.expectedValue, c.getValue("k"))
			require.Empty(t, c.getRegister("k").newest.Owner.Name)
		})
	}
}

func TestExpiryQueryReachesAVoterThatReconnectsLate(t *testing.T) {
	for index := range 3 {
		c, w := startWriterOfExpiringKey(t)
		expiringNode := c.nodes[index]
		c.loseNextReply(false, func() {
			c.purgeExpiredKey()
			answerQuery := c.intercept
			c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
				return node == expiringNode && answerQuery(node, connection, message)
			}
			for _, connection := range slices.Clone(expiringNode.clients) {
				connection.Close()
			}
		})
		require.NoError(t, c.runOperation(w, newTimedWrite(writer.KindRelease, 0)).Err, "node %d remembers the expiry", expiringNode.id)
	}
}

func TestReleaseThatMayItselfHaveExpiredIsNotRepeated(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	c.loseNextReply(true, c.purgeExpiredKey)
	requireOnly(t, c.runOperation(w, newTimedWrite(writer.KindRelease, time.Millisecond)).Err, writer.ErrOutcomeUnknown)
	require.Empty(t, c.getValue("k"))
}

func TestReleaseOfAnExpiringKeyIsNotRepeatedAfterASale(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	c.loseNextReply(true, func() { c.deleteAndPurge("k") })
	requireOnly(t, c.runOperation(w, newTimedWrite(writer.KindRelease, 0)).Err, writer.ErrOutcomeUnknown)
	require.Empty(t, c.getValue("k"))
}

func TestExpiryProvesNothingAboutTheRepetitionOfARelease(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	isSold := false
	c.loseNextReply(false, func() {
		c.purgeExpiredKey()
		answerQuery := c.intercept
		c.loseNextReply(true, func() {
			c.deleteAndPurge("k")
			c.intercept, isSold = answerQuery, true
		})
		loseReply := c.intercept
		c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
			write, isWrite := message.(*wire.Write)
			return answerQuery(node, connection, message) || isWrite && write.Record.Version.Generation > 1 && loseReply(node, connection, message)
		}
	})
	requireOnly(t, c.runOperation(w, newTimedWrite(writer.KindRelease, 0)).Err, writer.ErrOutcomeUnknown)
	require.True(t, isSold)
	require.Empty(t, c.getValue("k"))
}

func TestCancelledReleaseDoesNotCreateAnExpiredKey(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	var errs []error
	release := submitToKey(w, writer.KindRelease, &errs)
	c.loseNextReply(false, func() {
		c.purgeExpiredKey()
		w.Cancel(release, session.ErrUnavailable)
	})
	acquired := c.run(w, "acquire k")
	require.NoError(t, acquired.Err)
	require.True(t, acquired.Acquired.Deleted)
}

// The scripted nodes remember no expiry, as after a restart.
func TestLostReleaseIsSavedAfterTheExpiringVoterRestarted(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	c.loseNextReply(false, func() { *c.getRegister("k") = register{promise: 3, floor: 3} })
	err := c.runOperation(w, newTimedWrite(writer.KindRelease, 0)).Err
	knownissue.Expect(t, "the value was not saved, has expired", func(t require.TestingT) { require.NoError(t, err) })
}

func TestLostPutIsSavedAfterItsTTLHasPassed(t *testing.T) {
	c, w := startWriter(t)
	// The purge of another key raises the slot's floor.
	c.loseNextReply(false, func() { *c.getRegister("k") = register{promise: 9, floor: 9} })
	err := c.runOperation(w, newTimedWrite(writer.KindPut, time.Millisecond)).Err
	knownissue.Expect(t, "the value was not saved, has expired", func(t require.TestingT) { require.NoError(t, err) })
}
