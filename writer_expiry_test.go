package ringkv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// maxExpiryDelay is the promise for a healthy cluster.
const maxExpiryDelay = 2 * time.Second

func TestExpiry(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, ringkv.Config){
		"TTL":             testTTL,
		"deadline":        testAcquireKeepsAndPutClearsTheDeadline,
		"ephemeral":       testEphemeralKeys,
		"invalid options": testInvalidPutOptions,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, config)
		})
	}
}

func requirePutWith(t *testing.T, writer *ringkv.Writer, key string, options ...ringkv.PutOption) {
	t.Helper()
	_, err := writer.Put(t.Context(), key, []byte(key), options...)
	require.NoError(t, err)
}

func getTTL(t *testing.T, client *ringkv.Client, key string) (isFound bool, ttl time.Duration) {
	t.Helper()
	item, ttl, err := client.GetTTL(t.Context(), key)
	require.NoError(t, err)
	return item.Found, ttl
}

// awaitAbsence polls key until it is absent, and requires that by deadline.
func awaitAbsence(t *testing.T, client *ringkv.Client, key string, deadline time.Time) {
	t.Helper()
	for {
		start := time.Now()
		if isFound, _ := getTTL(t, client, key); !isFound {
			return
		}
		require.True(t, start.Before(deadline), "key %q is still there", key)
		time.Sleep(10 * time.Millisecond)
	}
}

func testTTL(t *testing.T, config ringkv.Config) {
	const ttl = 500 * time.Millisecond
	client, writer := startWriter(t, config, "cooldowns")
	for range 2 { // The owner writes an expired key again with no Acquire.
		start := time.Now()
		requirePutWith(t, writer, "cooldown", ringkv.TTL(ttl))
		awaitAbsence(t, client, "cooldown", time.Now().Add(ttl+maxExpiryDelay))
		require.GreaterOrEqual(t, time.Since(start), ttl)
	}
}

func testAcquireKeepsAndPutClearsTheDeadline(t *testing.T, config ringkv.Config) {
	const elapsed = 300 * time.Millisecond
	_, first := startWriter(t, config, "first")
	client, second := startWriter(t, config, "second")
	requirePutWith(t, first, "auction", ringkv.TTL(time.Hour))
	time.Sleep(2 * elapsed)
	_, err := second.Acquire(t.Context(), "auction", ringkv.Force())
	require.NoError(t, err)
	_, ttl := getTTL(t, client, "auction")
	require.Less(t, ttl, time.Hour-elapsed)
	require.Greater(t, ttl, time.Hour-time.Minute)

	requirePutWith(t, second, "auction")
	isFound, ttl := getTTL(t, client, "auction")
	require.True(t, isFound)
	require.Zero(t, ttl)
}

func testEphemeralKeys(t *testing.T, config ringkv.Config) {
	for name, endWriter := range map[string]func(*ringkv.Writer){
		"closed":   func(zone *ringkv.Writer) { require.NoError(t, zone.Close()) },
		"reopened": func(zone *ringkv.Writer) { startWriter(t, config, zone.Name()) },
		"adopted": func(zone *ringkv.Writer) {
			_, rescuer := startWriter(t, config, "rescuer")
			requireKeys(t, []string{"adopted/player"}, rescuer.Adopt(t.Context(), zone.Name(), zone.Epoch()), 0)
		},
	} {
		client, zone := startWriter(t, config, name, ringkv.WithLease(time.Minute))
		requirePutWith(t, zone, name+"/online", ringkv.Ephemeral())
		requirePutWith(t, zone, name+"/player", ringkv.Ephemeral())
		requirePutWith(t, zone, name+"/player")
		time.Sleep(time.Second / 2)
		isFound, _ := getTTL(t, client, name+"/online")
		require.True(t, isFound, name)

		endWriter(zone)
		awaitAbsence(t, client, name+"/online", time.Now().Add(maxExpiryDelay))
		isFound, _ = getTTL(t, client, name+"/player")
		require.True(t, isFound, name)
	}
}

func testInvalidPutOptions(t *testing.T, config ringkv.Config) {
	_, writer := startWriter(t, config, "no lease")
	for _, option := range []ringkv.PutOption{ringkv.TTL(0), ringkv.TTL(-time.Second), ringkv.TTL(ringkv.MaxTTL + 1), ringkv.Ephemeral()} {
		_, err := writer.Put(t.Context(), "invalid", nil, option)
		require.ErrorIs(t, err, ringkv.ErrInvalid)
	}
}
