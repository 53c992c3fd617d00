package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// evictingWriter caches one key.
type evictingWriter struct {
	*scriptedCluster
	writer   *writer.Writer
	snapshot *writer.ClaimSnapshot
}

func openEvictingWriter(c *scriptedCluster) *evictingWriter {
	e := &evictingWriter{scriptedCluster: c}
	e.writer = c.openWriter("zone", writer.Options{MaxCachedKeys: 1, OnClose: func(snapshot *writer.ClaimSnapshot) { e.snapshot = snapshot }})
	return e
}

func (e *evictingWriter) putExpiring(key string, ttl time.Duration) {
	require.NoError(e.t, e.runOperation(e.writer, &writer.Operation{Key: key, Value: []byte("a"), Timer: writer.Timer{TTL: ttl}}).Err)
}

func (e *evictingWriter) putAndEvict(ttl time.Duration) {
	e.putExpiring("k", ttl)
	e.putExpiring("other", record.MaxTTL)
}

// deleteUncertainAndEvict ends a delete of the key with an unknown outcome.
func (e *evictingWriter) deleteUncertainAndEvict() {
	e.refuseWrites(wire.StatusUnknown)
	writeCount, deletion := len(e.writes), e.submit(e.writer, "delete k")
	e.runUntil(func() bool { return len(e.writes) > writeCount })
	e.writer.Cancel(&deletion.operation, session.ErrUnavailable)
	e.world.RunFor(100 * time.Millisecond)
	e.intercept = nil
	e.putExpiring("other", record.MaxTTL)
}

// awaitHashedRead returns a function that answers the next ReadHashedKeys, which must name only the key.
func (e *evictingWriter) awaitHashedRead() (answer func(saved record.Header, isExpired bool)) {
	e.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		read, isRead := message.(*wire.ReadHashedKeys)
		if isRead && answer == nil {
			require.Len(e.t, read.Keys, 1)
			require.Equal(e.t, xxh3.HashString("k"), read.Keys[0].Hash)
			answer = func(saved record.Header, isExpired bool) {
				reply := &wire.ReadHashedKeysReply{RequestID: read.RequestID, Headers: []record.Header{saved}}
				if isExpired {
					reply.Expired = read.Keys
				}
				connection.Send(reply)
			}
		}
		return isRead
	}
	e.runUntil(func() bool { return answer != nil })
	return answer
}

// putAfterSale returns the error of a put in a slot whose floor shows a forced acquisition.
func (e *evictingWriter) putAfterSale() error {
	e.world.RunFor(100 * time.Millisecond)
	const floor = 2 * record.DisplacementGap
	*e.getRegister("k") = register{promise: floor, floor: floor}
	return e.run(e.writer, "put k b").Err
}

func TestChecksOfEvictedKeysKeepOnlyHashes(t *testing.T) {
	const keyCount, expectedCount = 500, 1
	c := newScriptedCluster(t, writer.Config{})
	e := &evictingWriter{scriptedCluster: c}
	e.writer = c.openWriter("zone", writer.Options{Epoch: 1, MaxCachedKeys: 1, OnClose: func(snapshot *writer.ClaimSnapshot) { e.snapshot = snapshot }})
	for index := range 2 * keyCount {
		e.putExpiring(fmt.Sprint("key/", index%keyCount), time.Hour)
	}
	e.writer.Close()
	require.Len(t, e.snapshot.ExpiringKeys, expectedCount)
	require.Len(t, e.snapshot.HashedChecks, keyCount-expectedCount)
}

func TestHashedCheckRepeatsUntilItSeesTheExpiry(t *testing.T) {
	e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
	e.putAndEvict(time.Second)
	earlierDelete := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Deleted: true}
	for _, saved := range []record.Header{earlierDelete, e.getRegister("k").newest.Header, record.NewExpiryTombstone(2, 1, record.Ending{ExpiryID: 1})} {
		e.awaitHashedRead()(saved, false)
	}
	require.NoError(t, e.putAfterSale())
}

func TestLateReplyToAHashedCheckEndsNoLaterClaim(t *testing.T) {
	for _, isFromHistory := range []bool{false, true} {
		e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
		if e.putAndEvict(time.Second); isFromHistory {
			e.awaitHashedRead()(record.Header{}, false)
		}
		answer := e.awaitHashedRead()
		e.putAndEvict(time.Hour)
		answer(record.NewExpiryTombstone(2, 1, record.Ending{ExpiryID: 1}), true)
		requireOnly(t, e.putAfterSale(), writer.ErrNotOwner)
	}
}

func TestCheckOfAnUncertainDeleteKeepsItsKey(t *testing.T) {
	e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
	e.putAndEvict(time.Hour)
	e.deleteUncertainAndEvict()
	e.writer.Close()
	require.Contains(t, e.snapshot.ExpiringKeys, "k")
}

func TestFailedWriteKeepsTheCheckOfAnEvictedKey(t *testing.T) {
	e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
	e.putAndEvict(time.Hour)
	e.writer.Cancel(&e.submit(e.writer, "put k b").operation, session.ErrUnavailable)
	e.writer.Close()
	require.Contains(t, e.snapshot.ExpiringKeys, "k")
	require.Equal(t, 2, len(e.snapshot.ExpiringKeys)+len(e.snapshot.HashedChecks), "each key has one check")
}

func TestEvictedKeyThatExpiresAfterARecoveryIsWritable(t *testing.T) {
	e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
	e.putAndEvict(time.Hour)
	e.publishRecovery()
	e.rememberEnd("k", 1, true)
	require.NoError(t, e.putAfterSale())
}

func TestWritersShareOneLimitOfCachedKeys(t *testing.T) {
	const maxKeyCount = 100
	c, options := newScriptedCluster(t, writer.Config{}), writer.Options{MaxCachedKeys: maxKeyCount, SharesCachedKeys: true}
	separate := c.openWriter("separate", writer.Options{MaxCachedKeys: maxKeyCount})
	first, second := c.openWriter("first", options), c.openWriter("second", options)
	countPrepares := func(w *writer.Writer, keyCount int) int {
		before := c.dispatcher.GetStats().Prepares
		for index := range keyCount {
			require.NoError(t, c.run(w, fmt.Sprintf("put %s/%d a", w.GetIdentity().Name, index)).Err)
		}
		return int(c.dispatcher.GetStats().Prepares - before)
	}
	for _, w := range []*writer.Writer{separate, second} {
		countPrepares(w, maxKeyCount)
		require.Zero(t, countPrepares(w, maxKeyCount), "one writer may use the whole limit")
	}
	countPrepares(first, maxKeyCount/2)
	require.Zero(t, countPrepares(first, maxKeyCount/2)+countPrepares(separate, maxKeyCount))
	require.Equal(t, maxKeyCount/4, countPrepares(second, maxKeyCount/4))
}

// An expanded check has no counter, so it takes an earlier value of its generation for the last one, and stops.
func TestExpandedCheckKeepsItsClaimAtALaggingVoter(t *testing.T) {
	for _, isExpired := range []bool{true, false} {
		e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
		require.NoError(t, e.run(e.writer, "put k a").Err)
		earlierHeader, isAnswered := e.getRegister("k").newest.Header, false
		e.putAndEvict(time.Second)
		e.writer.Cancel(&e.submit(e.writer, "put k c").operation, session.ErrUnavailable)
		e.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
			read, isRead := message.(*wire.ReadHeaders)
			if isRead {
				isAnswered = true
				connection.Send(&wire.ReadHeadersReply{RequestID: read.RequestID, Headers: []record.Header{earlierHeader}})
			}
			return isRead
		}
		e.runUntil(func() bool { return isAnswered })
		if isExpired {
			e.rememberEnd("k", 1, true)
			require.NoError(t, e.putAfterSale())
		} else {
			require.ErrorIs(t, e.putAfterSale(), writer.ErrNotOwner)
		}
	}
}
