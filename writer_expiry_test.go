package ringkv_test

import (
	"cmp"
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
		"release":         testDeadlineAfterRelease,
		"ephemeral move":  testEphemeralKeyKeepsALeasedOwner,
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

func testDeadlineAfterRelease(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "releaser")
	twoHours := []ringkv.PutOption{ringkv.TTL(2 * time.Hour)}
	for name, test := range map[string]struct {
		finalValue  []byte
		options     []ringkv.PutOption
		expectedTTL time.Duration
	}{
		"nil value":          {nil, nil, time.Hour},
		"nil value with TTL": {nil, twoHours, 2 * time.Hour},
		"value":              {[]byte("final"), nil, 0},
		"value with TTL":     {[]byte("final"), twoHours, 2 * time.Hour},
	} {
		plainKey, memberKey, batchedKey := "{"+name+"}/plain", "{"+name+"}/member", "{"+name+"}/batched"
		requirePutWith(t, writer, plainKey, ringkv.TTL(time.Hour))
		_, err := writer.Release(t.Context(), plainKey, test.finalValue, test.options...)
		require.NoError(t, err)
		requirePutWith(t, writer, memberKey, ringkv.TTL(time.Hour))
		var batch ringkv.Batch
		batch.Release(memberKey, test.finalValue, test.options...)
		batch.Put(batchedKey, []byte(batchedKey), ringkv.TTL(time.Hour))
		batch.Release(batchedKey, test.finalValue, test.options...)
		require.NoError(t, writer.Commit(t.Context(), &batch))
		for _, key := range []string{plainKey, memberKey, batchedKey} {
			item, ttl, err := client.GetTTL(t.Context(), key)
			require.NoError(t, err)
			require.Equal(t, cmp.Or(string(test.finalValue), key), string(item.Value))
			require.Empty(t, item.Owner, key)
			require.Equal(t, test.expectedTTL, ttl.Round(10*time.Minute), key)
		}
	}
}

func testEphemeralKeyKeepsALeasedOwner(t *testing.T, config ringkv.Config) {
	const onlineKey, goldKey = "{mover}/online", "{mover}/gold"
	client, first := startWriter(t, config, "leased-1", ringkv.WithLease(time.Minute))
	_, second := startWriter(t, config, "leased-2", ringkv.WithLease(time.Minute))
	_, unleased := startWriter(t, config, "unleased")
	requirePutWith(t, first, goldKey)
	for _, finalValue := range [][]byte{nil, []byte("final")} {
		requirePutWith(t, first, onlineKey, ringkv.Ephemeral())
		_, err := first.Release(t.Context(), onlineKey, finalValue)
		require.ErrorIs(t, err, ringkv.ErrInvalid)
		_, err = first.Release(t.Context(), goldKey, finalValue, ringkv.Ephemeral())
		require.ErrorIs(t, err, ringkv.ErrInvalid)
		var stored, batched ringkv.Batch
		stored.Release(onlineKey, finalValue)
		batched.Put("{mover}/new", nil, ringkv.Ephemeral())
		batched.Release("{mover}/new", finalValue)
		for _, batch := range []*ringkv.Batch{&stored, &batched} {
			batch.Release(goldKey, nil)
			require.ErrorIs(t, first.Commit(t.Context(), batch), ringkv.ErrInvalid)
		}
	}
	_, err := unleased.AcquireGroup(t.Context(), []string{goldKey, onlineKey}, ringkv.Force())
	require.ErrorIs(t, err, ringkv.ErrInvalid)
	requirePutWith(t, first, goldKey)

	items, err := second.AcquireGroup(t.Context(), []string{goldKey, onlineKey}, ringkv.Force())
	require.NoError(t, err)
	require.True(t, items[1].Found)
	require.NoError(t, second.Close())
	awaitAbsence(t, client, onlineKey, time.Now().Add(maxExpiryDelay))
}
