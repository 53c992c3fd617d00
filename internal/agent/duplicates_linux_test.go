package agent_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// resumeInput reverses dropInput.
func (c *rawConnection) resumeInput() {
	raw, err := c.SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}))
	require.NoError(c.t, err)
}

// connectIdle returns a connection that the agent has accepted.
func connectIdle(t *testing.T, address string) *rawConnection {
	connection := connectRaw(t, address)
	connection.requireReplyLine("PING", "+PONG")
	return connection
}

func TestLateOriginalUndoesNoTransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	trader, zone := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	saves := []string{
		"SET $ 100", "SET $ 100 KEEPTTL", "MSET $/other 1 $ 100", "DEL other $", "SET $ 100 EX 1000", "MULTI; SET $ 100; EXEC", "PING; SET $ 100 GET",
	}
	var completions []func()
	for index, save := range saves {
		key, original := fmt.Sprintf("{%d}", index), connectIdle(t, address)
		save = strings.ReplaceAll(save, "$", key)
		connectRaw(t, address).runCommands(save)
		trader.requireLastLine("SET "+key+" 105", "+OK")
		trader.requireLastLine(formatTrade(key, 90, trader.getBarrier()), "+OK")
		original.dropInput()
		original.send(strings.ReplaceAll(save, "; ", "\r\n") + "\r\n")
		completions = append(completions, func() {
			require.Equal(t, "90", acquireValue(t, zone, key), save)
			original.resumeInput()
		}, func() {
			// The client turns out to be waiting, so the write is a new one.
			for _, line := range original.runCommands("") {
				require.NotRegexp(t, "^-", line, save)
			}
			require.NotEqual(t, "90", zone.Get(t.Context(), key).Val(), save)
		})
	}
	// No reply shows that the agent has read the writes.
	time.Sleep(100 * time.Millisecond)
	for _, offset := range []int{0, 1} {
		for index := range saves {
			completions[2*index+offset]()
		}
	}
}

func TestOldConnectionsOfAPoolWriteAfterATransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	trader, other := connectRaw(t, address), connectRaw(t, address)
	for index, save := range []string{
		"SET $ 100", "SET $ 100 XX", "SET $ 100 GET", "RKV.SET $ 100", "SETNX $ 100", "EXPIRE $ 1000", "GETDEL $", "DEL $", "RKV.SETASYNC $ 100; GET $", "MULTI; GET $; SET $ 100; GET $; EXEC",
	} {
		// Another key with the same history shows the expected replies.
		key, controlKey, idle := fmt.Sprintf("{%d}", index), fmt.Sprintf("{control-%d}", index), connectIdle(t, address)
		var replies [][]string
		for _, written := range []string{controlKey, key} {
			commands := strings.ReplaceAll(save, "$", written)
			trader.runCommands("SET " + written + " 1; " + commands)
			trader.requireLastLine(formatTrade(written, 90, trader.getBarrier()), "+OK")
			connection := map[string]*rawConnection{controlKey: trader, key: idle}[written]
			replies = append(replies, connection.runCommands(commands+"; INCR "+written+"/count"))
		}
		require.Equal(t, replies[0], replies[1], save)
	}

	idle := connectIdle(t, address)
	trader.requireReplyLine("SET {blocked} 100", "+OK")
	trader.requireLastLine(formatTrade("{blocked}", 90, trader.getBarrier()), "+OK")
	other.requireLastLine("MULTI; SET {blocked} 80; RKV.SEND {payee} 2 10; EXEC", "-ERR")
	idle.requireReplyLine("SET {blocked} 100", "-NOTOWNER")
}

func TestFailureAfterAProbeEndsTheConnectionBeforeItsNextCommand(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	trader, idle := connectRaw(t, address), connectIdle(t, address)
	trader.requireReplyLine("SET {payer} 100", "+OK")
	trader.requireLastLine(formatTrade("{payer}", 90, trader.getBarrier()), "+OK")
	trader.requireReplyLine("RKV.RELEASE {payer}", "+OK")
	idle.send("SET {payer} 100\r\nINCR count\r\n")
	// The close may be a reset.
	output, _ := io.ReadAll(idle.reader)
	require.Equal(t, "+", string(output))
	trader.requireReplyLine("INCR count", ":1")
}
