package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func newExpiringEntry(key string, ttl time.Duration) archive.Entry {
	entry := newArchiveEntry(key, "zone", "1")
	entry.TTL = ttl
	return entry
}

// promoteAfterOutage promotes a standby a second after its last cut. It returns by how much a TTL lacks more than the time since the command began.
func promoteAfterOutage(t *testing.T, flag string) (shortfall time.Duration) {
	scripted, secondary := newScriptedArchive(t, 7), startStandby(t, 3, "")
	scripted.publishCut(newExpiringEntry("timed", time.Hour))
	secondary.startFollower(scripted.url)
	secondary.waitForAppliedCut(1)
	time.Sleep(time.Second)
	startTime := time.Now()
	secondary.run("promote", flag).requireSuccess()
	secondary.waitForContents(map[string][2]string{"timed": {"zone", "1"}})
	// A slow reply hides a shortfall.
	for range 10 {
		ttl := secondary.getTTL("timed")
		shortfall = max(shortfall, time.Hour-time.Since(startTime)-ttl)
	}
	return shortfall
}

// The primary's TTLs stand still while its nodes are down, so the time without a cut must not count in the standby either.
func TestPromotionCountsNoOutageAgainstATTL(t *testing.T) {
	t.Parallel()
	require.Zero(t, promoteAfterOutage(t, "--force"))
}

func TestPromotionWithoutItsArchiveCountsNoOutageAgainstATTL(t *testing.T) {
	testutil.SkipIfShort(t, "an outage")
	t.Parallel()
	shortfall := promoteAfterOutage(t, "--skip-archive")
	knownissue.Expect(t, "the shortfall of the TTL", func(t require.TestingT) {
		require.Zero(t, shortfall, "the shortfall of the TTL")
	})
}
