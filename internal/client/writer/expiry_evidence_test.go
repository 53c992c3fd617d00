package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// The earlier put of the batch keeps it open after the cancellation of its tail. isReleasePreemptedByExpiry must not apply to that tail.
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
			c.deleteAndPurge("k")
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

// No voter remembers an expiry. A put without a TTL can only have been removed by another owner.
func TestLostWriteWithoutTTLNamesExpiryOnlyForARelease(t *testing.T) {
	for kind, expectedMessage := range map[writer.Kind]string{
		writer.KindRelease: "the value was not saved, has expired",
		writer.KindPut:     "another owner may have had it and deleted it",
	} {
		c, w := startWriterOfExpiringKey(t)
		c.loseNextReply(true, func() { c.deleteAndPurge("k") })
		err := c.runOperation(w, newTimedWrite(kind, 0)).Err
		requireOnly(t, err, writer.ErrOutcomeUnknown)
		require.ErrorContains(t, err, expectedMessage, "kind %v", kind)
	}
}
