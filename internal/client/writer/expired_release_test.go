package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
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

// purgeExpiredKey leaves the state that follows the expiry and purge of the key "k".
func (c *scriptedCluster) purgeExpiredKey() { c.purgeKey("k") }

func TestLostWriteIsRepeatedAfterThePrecedingValueExpired(t *testing.T) {
	for name, test := range map[string]struct {
		operation     *writer.Operation
		expectedValue string
	}{
		"release":                 {newTimedWrite(writer.KindRelease, 0), "value"},
		"release with TTL":        {newTimedWrite(writer.KindRelease, time.Hour), "value"},
		"release without a value": {&writer.Operation{Kind: writer.KindReleaseKeepingValue, Key: "k"}, ""},
		"delete":                  {&writer.Operation{Kind: writer.KindDelete, Key: "k"}, ""},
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

func TestReleaseThatMayItselfHaveExpiredIsNotRepeated(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	c.loseNextReply(true, c.purgeExpiredKey)
	requireOnly(t, c.runOperation(w, newTimedWrite(writer.KindRelease, time.Millisecond)).Err, writer.ErrOutcomeUnknown)
	require.Empty(t, c.getValue("k"))
}

func TestReleaseOfAnExpiringKeyIsNotRepeatedAfterAForcedAcquisition(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	c.loseNextReply(true, func() { c.takeAndDelete("k") })
	requireOnly(t, c.runOperation(w, newTimedWrite(writer.KindRelease, 0)).Err, writer.ErrOutcomeUnknown)
	require.Empty(t, c.getValue("k"))
}

func TestRepeatedReleaseIsNotRepeatedAgainAfterALoss(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	isLost := false
	c.loseNextReply(false, func() {
		c.purgeExpiredKey()
		c.nodes[0].After(0, func() {
			c.loseNextReply(true, func() { c.takeAndDelete("k"); isLost = true })
			loseReply := c.intercept
			c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
				write, isWrite := message.(*wire.Write)
				return isWrite && write.Record.Version.Generation > 1 && loseReply(node, connection, message)
			}
		})
	})
	requireOnly(t, c.runOperation(w, newTimedWrite(writer.KindRelease, 0)).Err, writer.ErrOutcomeUnknown)
	require.True(t, isLost)
	require.Empty(t, c.getValue("k"))
}

func TestPutThatOutlastsItsTTLIsUnknownAndTheKeyStaysWritable(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	c.loseNextReply(true, c.purgeExpiredKey)
	requireOnly(t, c.runOperation(w, newTimedWrite(writer.KindPut, time.Millisecond)).Err, writer.ErrOutcomeUnknown)
	require.Empty(t, c.getValue("k"))
	require.NoError(t, c.run(w, "put k b").Err)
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

func TestRepeatedReleaseWithATTLDoesNotCreateADeletedKey(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	newRelease := func() *writer.Operation {
		return &writer.Operation{Kind: writer.KindRelease, Key: "k", Value: []byte("final"), Timer: writer.Timer{TTL: time.Hour}}
	}
	c.loseNextReply(true, func() { c.takeAndDelete("k") })
	requireOnly(t, c.runOperation(w, newRelease()).Err, writer.ErrOutcomeUnknown)
	requireOnly(t, c.runOperation(w, newRelease()).Err, writer.ErrNotOwner)
	require.Empty(t, c.getValue("k"))
}

func TestCancelledPutOfAnOpenBatchIsNotRepeatedAfterAnExpiry(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	// The next two puts are queued behind this one, and form one batch.
	preceding := newTimedWrite(writer.KindPut, time.Hour)
	var cancelled *writer.Operation
	preceding.Handler = writer.HandlerFunc(func(result writer.Result) {
		require.NoError(t, result.Err)
		c.loseNextReply(false, func() {
			c.purgeExpiredKey()
			w.Cancel(cancelled, session.ErrUnavailable)
			c.overwrite("k", "later", record.Writer{Name: "other", Epoch: 1})
			c.takeAndDelete("k")
		})
	})
	w.Submit(preceding)
	var errs []error
	submitToKey(w, writer.KindPut, &errs)
	cancelled = submitToKey(w, writer.KindPut, &errs)
	c.runUntil(func() bool { return len(errs) == 2 })
	require.Zero(t, c.getRegister("k").newest.Version, "the cancelled put follows another writer's delete")
	for _, err := range errs {
		require.ErrorIs(t, err, writer.ErrOutcomeUnknown)
	}
}
