package agent_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestLateOriginalUndoesNoTransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	zone := connectRedis(t, redis.Options{Addr: address})
	for index, save := range []string{
		"SET $ 100", "SET $ 100 KEEPTTL", "MSET $/other 1 $ 100", "DEL other $", "SET $ 100 EX 1000",
	} {
		key := fmt.Sprintf("{%d}", index)
		save = strings.ReplaceAll(save, "$", key)
		// The client has made three attempts. The closes of the first two have not arrived.
		originals := []*rawConnection{connectRaw(t, address), connectRaw(t, address)}
		for _, original := range originals {
			original.requireReplyLine("PING", "+PONG")
		}
		connectRaw(t, address).runCommands(save)
		trader := connectRaw(t, address)
		trader.requireLastLine("SET "+key+" 105", "+OK")
		trader.requireLastLine(formatTrade(key, 90, trader.getBarrier()), "+OK")
		for _, original := range originals {
			original.requireReplyLine(save, "-TRYAGAIN")
		}
		require.Equal(t, "90", acquireValue(t, zone, key), save)
		// This client has got the error, so it has not closed the connection.
		require.NotRegexp(t, "^-", originals[0].runCommands(save)[0], save)
	}
}

func TestOldConnectionsOfAPoolWriteAfterATransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	trader, idle, pool := connectRaw(t, address), connectRaw(t, address), redis.NewClient(&redis.Options{Addr: address})
	defer pool.Close()
	idle.requireReplyLine("PING", "+PONG")
	requireReply(t, pool, "PONG", "PING")
	trader.requireLastLine("SET {payer} 90; INCR {payer}; SET {payer} 100", "+OK")
	trader.requireLastLine(formatTrade("{payer}", 90, trader.getBarrier()), "+OK")
	idle.requireReplyLine("SET {payer} 90", "+OK")
	idle.requireReplyLine("INCR {payer}", ":91")
	idle.requireReplyLine("SET {payer} 95", "+OK")
	// go-redis repeats a command after TRYAGAIN.
	requireReply(t, pool, "OK", "SET", "{payer}", "100")
}
