package agent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// releasePrefixes holds and releases prefixes, of which the first expiredCount expire at the returned time.
func releasePrefixes(t *testing.T, target *cache, expiredCount int) time.Time {
	t.Helper()
	for _, entry := range holdPrefixes(t, target, 0, expiredCount+maxIdlePrefixes) {
		target.releasePrefix(entry, true)
	}
	return time.Now().Add(releasedPrefixRetention)
}

func TestExpiredPrefixKeepsTheKeysThatWereRead(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	var keys []string
	for index := range maxLoadKeys + 10 {
		keys = append(keys, fmt.Sprint(formatPrefix(index%2), index))
		writer.PutAsync(keys[index], []byte("old"))
	}
	unreadKey := formatPrefix(0) + "unread"
	writer.PutAsync(unreadKey, []byte("old"))
	require.NoError(t, writer.Flush(t.Context()))
	expiryTime := releasePrefixes(t, started, 2)
	started.appendCachedItems(nil, keys)
	for _, expectedCount := range []int{maxLoadKeys, len(keys)} {
		started.expireReleasedPrefixes(expiryTime)
		require.Zero(t, len(slices.DeleteFunc(slices.Clone(keys), started.isWatched)), "uncached keys")
		require.Equal(t, expectedCount, len(started.keys))
	}
	require.False(t, started.isWatched(formatPrefix(1)))
	require.False(t, started.isWatched(unreadKey))
	started.evictEntries(0)
	require.False(t, slices.ContainsFunc(keys, started.isWatched))
}

func TestExpiredPrefixAddsNoKeyUnderAShorterPrefix(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	_, err := writer.Put(t.Context(), formatPrefix(0), []byte("value"))
	require.NoError(t, err)
	_, err = started.holdPrefix(t.Context(), "player/")
	require.NoError(t, err)
	started.markUsed(formatPrefix(0))
	started.expireReleasedPrefixes(releasePrefixes(t, started, 1))
	require.Empty(t, started.keys)
	require.Equal(t, maxIdlePrefixes, started.released.Len())
}

func TestExpiredPrefixKeepsAnAbsentKeyThatWasRead(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	expiryTime, key := releasePrefixes(t, started, 1), formatPrefix(0)+"absent"
	_, isCached := started.appendCachedItems(nil, []string{key})
	require.True(t, isCached)
	started.expireReleasedPrefixes(expiryTime)
	knownissue.Expect(t, "the key left the cache", func(t require.TestingT) {
		require.True(t, started.isWatched(key), "the key left the cache")
	})
}

func TestPrefixThatIsHeldDuringItsExpiryStays(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	expired := started.listExpiredPrefixes(releasePrefixes(t, started, 3))
	started.releasePrefix(holdPrefixes(t, started, 0, 2)[1], true)
	started.expireBatch(expired)
	for index := range 3 {
		require.Equal(t, index < 2, started.isWatched(formatPrefix(index)), "prefix %d", index)
	}
}
