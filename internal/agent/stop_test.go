package agent_test

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestLeaseOutlivesACleanStopOfTheAgent(t *testing.T) {
	t.Parallel()
	config := agent.Config{Client: ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}, WriteTimeout: testTimeout}
	stopped, successor := launchAgent(t, config), connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	openLease := func(name string, milliseconds int) (epoch any) {
		zone := connectRedis(t, redis.Options{Addr: stopped.address})
		requireReply(t, zone, "OK", "RKV.OPEN", name, "LEASE", milliseconds)
		requireReply(t, zone, "OK", "SET", name+"/presence", "1", "EPHEMERAL")
		writer, err := zone.Do(t.Context(), "RKV.WRITER").Slice()
		require.NoError(t, err)
		return writer[1]
	}
	returningEpoch, absentEpoch := openLease("returning", 600_000), openLease("absent", 5000)
	stopped.stop()

	for isAlive := true; isAlive; {
		events, err := successor.Do(t.Context(), "RKV.WRITERS", "absent", "BLOCK", 0).Slice()
		require.NoError(t, err)
		isAlive = events[0].([]any)[2] == int64(1)
	}
	requireReply(t, successor, []any{[]any{"absent", absentEpoch, int64(0), "lapsed"}}, "RKV.WRITERS", "absent", "WITHSTATE")
	requireReply(t, successor, []any{[]any{"returning", returningEpoch, int64(1), "alive"}}, "RKV.WRITERS", "returning", "WITHSTATE")
	requireReply(t, successor, "1", "GET", "returning/presence")
	requireReply(t, successor, "OK", "RKV.OPEN", "returning", "IFEPOCH", returningEpoch)
}

// An agent frees its listen address before it stores its epoch for the last time. Here both agents have the port 0.
func TestStartWaitsForTheExitOfThePreviousAgent(t *testing.T) {
	t.Parallel()
	config := agent.Config{
		Client:     ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()},
		WriterName: "zone", StateDirectory: t.TempDir(), WriteTimeout: testTimeout,
	}
	previous := launchAgent(t, config)
	time.AfterFunc(300*time.Millisecond, previous.stop)
	successor := launchAgent(t, config)
	previous.stop()
	config.StateDirectory = copyStateDirectory(t, config.StateDirectory)
	successor.stop()
	requireReply(t, connectRedis(t, redis.Options{Addr: startAgent(t, config)}), "OK", "SET", "key", "value")
}
