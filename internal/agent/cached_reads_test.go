package agent

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func parseRequest(command string) request { return request{arguments: bytes.Fields([]byte(command))} }

// fillCommandPool returns two connections of an agent that has cached the key "cached", and a third that holds all memory for commands.
func fillCommandPool(t *testing.T, timeout time.Duration) (first, second, holder *connection) {
	t.Helper()
	holder = newIdleConnection(t, timeout)
	require.NoError(t, holder.server.cache.loadKeys(t.Context(), []string{"cached"}))
	require.NoError(t, holder.reserveCommand(20<<20, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return &connection{ctx: t.Context(), server: holder.server, input: holder.input}, &connection{ctx: ctx, server: holder.server, input: holder.input}, holder
}

func TestOnlyCachedReadsUseTheirPool(t *testing.T) {
	t.Parallel()
	reader, _, _ := fillCommandPool(t, time.Millisecond)
	isAdmitted := func(command string) bool {
		defer reader.releaseCommand()
		return reader.reserveCommand(commandBlockBytes, parseRequest(command).arguments) == nil
	}
	for command, expected := range map[string]bool{
		"": true, "mget cached": true, "RKV.GET cached WITHOWNER": true, "EXEC": true,
		"MGET cached other": false, "DEL cached": false, "TTL cached": false, "ECHO cached": false, "UNKNOWN": false,
	} {
		require.Equal(t, expected, isAdmitted(command), command)
		reader.transaction.leadingReads = []request{parseRequest(command)}
		require.Equal(t, expected, isAdmitted("GET cached"), "after %s", command)
		reader.transaction = transaction{}
	}
	require.NoError(t, reader.transaction.writes.stageDelete(nil))
	require.False(t, isAdmitted("GET cached"), "after a write in the transaction")
	reader.transaction, reader.async.incomplete = transaction{}, map[string]*ringkv.Future{"cached": {}}
	require.False(t, isAdmitted("GET cached"), "after an incomplete RKV.SETASYNC")
}

func TestUncachedReadLeavesThePoolOfCachedReads(t *testing.T) {
	t.Parallel()
	const byteCount = 4 << 20
	first, second, holder := fillCommandPool(t, time.Hour)
	budget, start, complete := holder.server.budget, parseRequest("MGET cached"), parseRequest("MGET cached other")
	require.NoError(t, first.reserveCommand(byteCount/2, start.arguments))
	require.NoError(t, first.reserveCommand(byteCount, complete.arguments))
	holder.server.hasFailedProbe.Store(true)
	result := make(chan error, 1)
	go func() {
		err := first.leaveCachedReadsPool(complete)
		first.releaseCommand()
		result <- err
	}()
	require.NoError(t, second.reserveCommand(byteCount, start.arguments))
	require.ErrorIs(t, <-result, ringkv.ErrOverloaded)

	// A waiting read takes the memory of either pool.
	go func() { result <- first.reserveCommand(byteCount, start.arguments) }()
	require.Eventually(t, func() bool { return len(budget.cachedReads.waiterLock) > 0 }, time.Minute, time.Millisecond)
	holder.releaseCommand()
	require.NoError(t, <-result)
	require.NoError(t, second.leaveCachedReadsPool(complete))
	require.EqualValues(t, 2*byteCount, budget.commands.usedBytes.Load())
	require.Zero(t, budget.cachedReads.usedBytes.Load())
	require.Nil(t, budget.cachedReads.overLimitConnection.Load())
}

func TestCachedReadsCountTowardTheLimitOfCommands(t *testing.T) {
	t.Parallel()
	budget := newIdleConnection(t, time.Minute).server.budget
	require.True(t, budget.commands.hasCapacity(budget.commands.maxBytes))
	require.True(t, budget.cachedReads.tryReserve(1))
	require.False(t, budget.commands.hasCapacity(budget.commands.maxBytes))
}

func TestWideTransactionReservesALoadUnlessItOnlyReadsCachedKeys(t *testing.T) {
	t.Parallel()
	idle, keys := newIdleConnection(t, time.Minute), slices.Repeat([]string{"cached"}, 5000)
	require.NoError(t, idle.loadKeys(keys))
	for _, hasWrites := range []bool{true, false} {
		loadBytes, err := idle.reserveWideTransaction(keys, hasWrites)
		require.NoError(t, err)
		require.Equal(t, hasWrites, loadBytes > 0)
		require.Equal(t, hasWrites, idle.replyBytes == 0)
	}
	_, err := idle.reserveWideTransaction(slices.Repeat(keys, 10), false)
	require.ErrorIs(t, err, ringkv.ErrOverloaded)
}

func TestReadIsNotCachedAfterItsReservationHasEvicted(t *testing.T) {
	t.Parallel()
	const byteCount = 2 * minReplyBytes
	idle, keys := newIdleConnection(t, time.Minute), []string{"cached"}
	require.NoError(t, idle.loadKeys(keys))
	idle.server.budget.writes.usedBytes.Store(idle.server.budget.maxBytes - byteCount)
	isCached, err := idle.reserveCachedRead(keys, byteCount)
	require.NoError(t, err)
	require.False(t, isCached)
	require.Zero(t, idle.replyBytes)
}

func TestFetchedItemIsInvalidatedUnlessTheViewHasItsVersion(t *testing.T) {
	t.Parallel()
	idle := newIdleConnection(t, time.Minute)
	require.NoError(t, idle.loadKeys([]string{"same", "different"}))
	idle.tracker = idle.server.changes.addTracker("same", "different", "unwatched")
	idle.invalidateFetchedItems([]ringkv.Item{{Key: "same"}, {Key: "different", Version: ringkv.Version{Generation: 1}}, {Key: "unwatched"}})
	require.Equal(t, []string{"different", "unwatched"}, idle.tracker.invalidatedKeys)
}

func TestCachedReadDoesNotLowerTheEvictionTarget(t *testing.T) {
	t.Parallel()
	idle, keys := newIdleConnection(t, time.Minute), []string{"cached"}
	require.NoError(t, idle.loadKeys(keys))
	targetBytes := idle.server.cache.getTargetBytes()
	isCached, err := idle.reserveCachedRead(keys, 2*minReplyBytes)
	require.NoError(t, err)
	require.True(t, isCached)
	require.Equal(t, targetBytes, idle.server.cache.getTargetBytes())
	idle.releaseReply()
	require.NoError(t, idle.reserveReply(2*minReplyBytes))
	require.Less(t, idle.server.cache.getTargetBytes(), targetBytes)
	idle.releaseReply()
	_, err = idle.reserveCachedRead(keys, int(idle.server.budget.replies.maxBytes))
	require.NoError(t, err)
	require.Equal(t, targetBytes, idle.server.cache.getTargetBytes(), "after the widest read")
}

func TestUncachedReadIsNotRefusedForACachedOneInAHealthyCluster(t *testing.T) {
	t.Parallel()
	reader, _, holder := fillCommandPool(t, time.Hour)
	cachedReads := &holder.server.budget.cachedReads
	require.NoError(t, reader.reserveCommand(commandBlockBytes, nil))
	cachedReads.waiterLock <- struct{}{}
	time.AfterFunc(200*time.Millisecond, holder.releaseCommand)
	require.NoError(t, reader.leaveCachedReadsPool(parseRequest("GET other")))
	require.EqualValues(t, 1, cachedReads.successCount.Load(), "the waiter's timeout starts again")
}

func TestCachedWideReadOfAFullCacheStaysWithinTheLimit(t *testing.T) {
	t.Parallel()
	idle, keys := newIdleConnection(t, time.Minute), []string{"cached"}
	budget, cache := idle.server.budget, idle.server.cache
	require.NoError(t, idle.loadKeys(keys))
	budget.maxBytes = cache.view.GetBytes() + 2*minReplyBytes
	_, err := idle.reserveCachedRead(keys, 2*minReplyBytes)
	require.NoError(t, err)
	cache.evictEntries(cache.getTargetBytes())
	knownissue.Expect(t, "the entries exceed the limit", func(t require.TestingT) {
		require.LessOrEqual(t, cache.keyBytes.Load(), budget.getFreeBytes(), "the entries exceed the limit")
	})
}

// startOversizedRead returns a connection whose read of the key "cached" does not fit beside the entries, and an idle one.
func startOversizedRead(t *testing.T) (holder, idle *connection) {
	t.Helper()
	holder = newIdleConnection(t, time.Hour)
	require.NoError(t, holder.loadKeys([]string{"cached"}))
	holder.server.cache.keyBytes.Add(holder.server.budget.maxBytes - minReplyBytes)
	isCached, err := holder.reserveCachedRead([]string{"cached"}, minReplyBytes)
	require.NoError(t, err)
	require.True(t, isCached)
	require.NotNil(t, holder.oversizedReadTimer)
	return holder, &connection{ctx: t.Context(), server: holder.server, input: holder.input}
}

func TestOversizedCachedReadsRunOneAtATime(t *testing.T) {
	t.Parallel()
	holder, _ := startOversizedRead(t)
	server := holder.server
	holder.releaseReply()
	synctest.Test(t, func(t *testing.T) {
		server.budget.oversizedReadLock = make(chan struct{}, 1)
		var group sync.WaitGroup
		for range 12 {
			group.Go(func() {
				reader := &connection{ctx: t.Context(), server: server, input: holder.input}
				isCached, err := reader.reserveCachedRead([]string{"cached"}, minReplyBytes)
				assert.NoError(t, err)
				assert.True(t, isCached)
				time.Sleep(oversizedReadTimeout * 3 / 4)
				assert.EqualValues(t, minReplyBytes, server.budget.replies.usedBytes.Load())
				reader.releaseReply()
			})
		}
		group.Wait()
	})
}

func TestStalledCachedReadDelaysOthersOnceAndEvictsNoKey(t *testing.T) {
	t.Parallel()
	holder, _ := startOversizedRead(t)
	server := holder.server
	holder.releaseReply()
	synctest.Test(t, func(t *testing.T) {
		server.budget.oversizedReadLock = make(chan struct{}, 1)
		startRead := func() *connection {
			reader := &connection{ctx: t.Context(), server: server, input: holder.input}
			isCached, err := reader.reserveCachedRead([]string{"cached"}, minReplyBytes)
			assert.NoError(t, err)
			assert.True(t, isCached)
			return reader
		}
		stalled, startTime := startRead(), time.Now()
		time.Sleep(oversizedReadTimeout / 2)
		for range 3 {
			startRead().releaseReply()
			require.Equal(t, oversizedReadTimeout, time.Since(startTime))
		}
		later := startRead()
		stalled.releaseReply()
		require.Len(t, server.budget.oversizedReadLock, 1, "the stalled read has released the lock of a later one")
		later.releaseReply()

		// The timeouts of several stalled reads do not add up.
		var group sync.WaitGroup
		startTime = time.Now()
		for range 3 {
			group.Go(func() { startRead() })
		}
		group.Wait()
		require.Equal(t, oversizedReadTimeout, time.Since(startTime))
	})
}

func TestRefusedCachedReadReleasesTheLock(t *testing.T) {
	t.Parallel()
	holder, second := startOversizedRead(t)
	holder.releaseReply()
	_, err := second.reserveCachedRead([]string{"cached"}, int(holder.server.budget.maxBytes))
	require.ErrorIs(t, err, ringkv.ErrOverloaded)
	require.Empty(t, holder.server.budget.oversizedReadLock)
}

func TestStalledLoadIndicatesAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := &server{}
		for _, result := range []error{nil, ringkv.ErrUnavailable} {
			require.Equal(t, result, agent.monitorLoad(func() error { return result }))
			require.Equal(t, result, agent.monitorLoad(func() error {
				require.False(t, agent.hasOutage())
				time.Sleep(2 * loadStallTimeout)
				require.True(t, agent.hasOutage())
				return result
			}))
			require.Equal(t, result != nil, agent.hasOutage())
			time.Sleep(2 * loadStallTimeout)
			require.Zero(t, agent.stalledLoadCount.Load())
		}
	})
}

func TestInvalidationPrecedesAnImmediateReply(t *testing.T) {
	t.Parallel()
	idle := newIdleConnection(t, time.Minute)
	idle.tracker = idle.server.changes.addTracker("key")
	idle.invalidateKeys([]string{"key"})
	idle.reply.writeString("reply")
	idle.queueReply()
	require.Regexp(t, `(?s)invalidate.*key.*reply`, string(idle.output.bytes))
}

func TestTransactionReservesTheListOfItsReadKeys(t *testing.T) {
	t.Parallel()
	const keyCount = 50_000
	idle := newIdleConnection(t, time.Minute)
	idle.transaction.state = transactionQueueing
	require.NoError(t, idle.queueRequest(parseRequest("MGET"+strings.Repeat(" k", keyCount)), flagRead))
	require.Greater(t, idle.commandBytes, int64(keyCount*(argumentOverheadBytes+unsafe.Sizeof(""))))
}
