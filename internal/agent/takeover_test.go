package agent_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func testAdoption(t *testing.T, config agent.Config) {
	config.WriterName = ""
	options := redis.Options{Addr: startAgent(t, config)}
	winner, loser, crashing := connectRedis(t, options), connectRedis(t, options), connectRaw(t, options.Addr)
	requireReply(t, winner, "OK", "RKV.OPEN", "winner")
	requireReply(t, loser, "OK", "RKV.OPEN", "loser")
	requireReply(t, winner, []any{}, "RKV.WRITERS", "crashing-", "BLOCK", 0)
	requireReply(t, winner, []any{}, "RKV.WRITERS", "crashing-", "BLOCK", 10)

	crashing.send("RKV.OPEN crashing-1 LEASE 0\r\nRKV.OPEN crashing-1 LEASE 60000\r\nSET orphan/a 1\r\nSET orphan/b 2\r\n")
	crashing.requireLines("-ERR", "+OK", "+OK", "+OK")
	events, err := winner.Do(t.Context(), "RKV.WRITERS", "crashing-", "BLOCK", 0).Slice()
	require.NoError(t, err)
	epoch := events[0].([]any)[1]
	require.Equal(t, []any{[]any{"crashing-1", epoch, int64(1)}}, events)
	require.NoError(t, crashing.Close())
	death := []any{[]any{"crashing-1", epoch, int64(0)}}
	requireReply(t, winner, death, "RKV.WRITERS", "crashing-", "BLOCK", 0)
	for range 2 {
		requireReply(t, loser, death, "RKV.WRITERS", "crashing-")
	}

	requireReply(t, winner, []any{"orphan/a", "orphan/b"}, "RKV.ADOPT", "crashing-1", epoch)
	requireErrorCode(t, loser, "FENCED", "RKV.ADOPT", "crashing-1", epoch)
	requireReply(t, winner, []any{}, "RKV.WRITERS", "crashing-", "BLOCK", 10)
	requireReply(t, winner, []any{"1", "2"}, "MGET", "orphan/a", "orphan/b")
	requireReply(t, winner, "OK", "SET", "orphan/a", "3")
	requireErrorCode(t, loser, "NOTOWNER", "SET", "orphan/b", "4")
}

func testOnlyQuitClosesALease(t *testing.T, config agent.Config) {
	config.WriterName = ""
	address := startAgent(t, config)
	client, err := ringkv.Connect(t.Context(), config.Client)
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	for lastCommand, expected := range map[string]ringkv.WriterState{"QUIT": ringkv.WriterClosed, "PING": ringkv.WriterLeaseLapsed} {
		zone := connectRaw(t, address)
		zone.send("RKV.OPEN ending-" + lastCommand + " LEASE 60000\r\n" + lastCommand + "\r\n")
		zone.requireLines("+OK", "+")
		require.NoError(t, zone.Close())
		for event, err := range client.WatchWriters(t.Context(), "ending-"+lastCommand) {
			if require.NoError(t, err); !event.IsAlive {
				require.Equal(t, expected, event.State)
				break
			}
		}
	}
	watcher := connectRedis(t, redis.Options{Addr: address})
	states, err := watcher.Do(t.Context(), "RKV.WRITERS", "ending-", "BLOCK", 0, "WITHSTATE").Slice()
	require.NoError(t, err)
	require.Regexp(t, `^\[\[ending-PING \d+ 0 lapsed\] \[ending-QUIT \d+ 0 closed\]\]$`, fmt.Sprint(states))
	requireReply(t, watcher, "OK", "RKV.OPEN", "adopter")
	requireReply(t, watcher, []any{}, "RKV.ADOPT", "ending-PING", states[0].([]any)[1])
	require.Regexp(t, `^\[\[ending-PING \d+ 0 adopted\]\]$`, fmt.Sprint(watcher.Do(t.Context(), "RKV.WRITERS", "ending-", "BLOCK", 0, "WITHSTATE").Val()))
}

// testRestartUnderLease checks that an agent resumes a name whose lease has ended, unless it was adopted.
func testRestartUnderLease(t *testing.T, config agent.Config) {
	config.WriterName, config.Lease, config.StateDirectory = "leased agent", time.Minute, t.TempDir()
	var epoch int64
	for range 2 {
		running := launchAgent(t, config)
		client := connectRedis(t, redis.Options{Addr: running.address})
		requireReply(t, client, "OK", "SET", "leased/player", "1")
		epoch = client.Do(t.Context(), "RKV.WRITER").Val().([]any)[1].(int64)
		running.stop()
	}
	for _, err := range openWriter(t, config.Client, "rescuer").Adopt(t.Context(), config.WriterName, uint64(epoch)) {
		require.NoError(t, err)
	}
	requireErrorCode(t, connectRedis(t, redis.Options{Addr: startAgent(t, config)}), "FENCED", "SET", "leased/other", "1")
}

func testExpiry(t *testing.T, config agent.Config) {
	config.WriterName = ""
	options := redis.Options{Addr: startAgent(t, config)}
	client, present := connectRedis(t, options), connectRaw(t, options.Addr)
	requireReply(t, client, "OK", "RKV.OPEN", "expiring")
	mark := getMark(t, client)
	requireReply(t, client, -2, "TTL", "expiring/listing")
	for _, command := range [][]any{
		{"SET", "expiring/listing", 1, "ex", 3600}, {"SETEX", "expiring/listing", 3600, 1},
		{"PSETEX", "expiring/listing", 3_600_000, 1}, {"RKV.SETASYNC", "expiring/listing", 1, "PX", 3_600_000},
	} {
		requireReply(t, client, "OK", command...)
		requireReply(t, client, "OK", "RKV.FLUSH", mark)
		requireReply(t, client, "1", "GET", "expiring/listing")
		require.InDelta(t, time.Hour, client.TTL(t.Context(), "expiring/listing").Val(), float64(time.Minute), command)
		require.InDelta(t, time.Hour, client.PTTL(t.Context(), "expiring/listing").Val(), float64(time.Minute), command)
		requireReply(t, client, "OK", "SET", "expiring/listing", 2)
		requireReply(t, client, -1, "TTL", "expiring/listing")
	}

	present.send("RKV.OPEN present LEASE 60000\r\nSET expiring/presence 1 EPHEMERAL\r\n")
	present.requireLines("+OK", "+OK")
	requireReply(t, client, "OK", "SET", "expiring/listing", 3, "PX", 1)
	waitForValue(t, client, "expiring/listing", "")
	requireReply(t, client, "1", "GET", "expiring/presence")
	require.NoError(t, present.Close())
	waitForValue(t, client, "expiring/presence", "")
}

func TestOwnedKeysOfAvailableRangesPrecedeTheError(t *testing.T) {
	testutil.SkipIfShort(t, "long waits in real time")
	t.Parallel()
	const keyCount = 200
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 4})
	client := connectRedis(t, redis.Options{Addr: startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "zone"})})
	for index := range keyCount {
		requireReply(t, client, "OK", "SET", index, "1")
	}
	var stops sync.WaitGroup
	for index := range 2 {
		stops.Go(func() { assert.NoError(t, cluster.StopNode(index)) })
	}
	stops.Wait()
	page, err := client.Do(t.Context(), "RKV.OWNED", 0, "COUNT", 2*keyCount).Slice()
	require.NoError(t, err)
	require.NotEmpty(t, page[1])
	require.Less(t, len(page[1].([]any)), keyCount)
	requireErrorCode(t, client, "UNAVAILABLE", "RKV.OWNED", page[0])
}

func TestPartialAdoptionReturnsEachKeyOnce(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 5})
	config := agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: 2 * time.Second}}
	zone, expected := openWriter(t, config.Client, "zone"), []any{}
	for index := range keyCount {
		expected = append(expected, fmt.Sprint(index))
		putValue(t, zone, fmt.Sprint(index), "1")
	}
	rescuer := connectRedis(t, redis.Options{Addr: startAgent(t, config), ReadTimeout: time.Minute})
	requireReply(t, rescuer, "OK", "RKV.OPEN", "rescuer")
	requireErrorCode(t, rescuer, "ERR", "RKV.ADOPT", "zone", zone.Epoch(), "PARTLY")
	var stops sync.WaitGroup
	for index := range 2 {
		stops.Go(func() { assert.NoError(t, cluster.StopNode(index)) })
	}
	stops.Wait()

	var adopted []any
	adoptKeys := func() (isComplete bool) {
		reply, err := rescuer.Do(t.Context(), "RKV.ADOPT", "zone", zone.Epoch(), "PARTIAL").Slice()
		require.NoError(t, err)
		adopted = append(adopted, reply[1].([]any)...)
		return reply[0] == nil
	}
	deadline := time.Now().Add(time.Minute)
	for len(adopted) == 0 && time.Now().Before(deadline) {
		require.False(t, adoptKeys())
	}
	require.NotEmpty(t, adopted)
	require.Less(t, len(adopted), keyCount)
	for index := range 2 {
		require.NoError(t, cluster.StartNode(index))
	}
	for !adoptKeys() {
		require.True(t, time.Now().Before(deadline), "the adoption is incomplete after a minute")
	}
	require.ElementsMatch(t, expected, adopted)
}

func TestListingsAreCompleteWithAStoppedVoter(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"RKV.OWNED", "RKV.ADOPT"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
			config := agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriteTimeout: 1500 * time.Millisecond, WriterName: "zone", ShouldTakeOver: true}
			zone := openWriter(t, config.Client, "zone")
			putValue(t, zone, "key", "1")
			if command == "RKV.ADOPT" {
				config.WriterName = "rescuer"
			}
			startTime := time.Now()
			client := connectRedis(t, redis.Options{Addr: startAgent(t, config), ReadTimeout: time.Minute})
			require.NoError(t, cluster.StopNode(0))
			var keys []any
			for cursor, isComplete := any("0"), false; !isComplete; {
				arguments := []any{command, cursor}
				if command == "RKV.ADOPT" {
					arguments = []any{command, "zone", zone.Epoch(), "PARTIAL"}
				}
				page, err := client.Do(t.Context(), arguments...).Slice()
				require.Less(t, time.Since(startTime), 2*time.Minute, "the last error is %v", err)
				if err != nil {
					// A loaded machine can exceed WriteTimeout, which ends the cursor.
					require.Regexp(t, "^(UNAVAILABLE|UNKNOWN)", err.Error())
					cursor, keys = "0", nil
					continue
				}
				cursor, keys = page[0], append(keys, page[1].([]any)...)
				isComplete = cursor == nil || cursor == "0"
			}
			require.Equal(t, []any{"key"}, keys)
		})
	}
}
