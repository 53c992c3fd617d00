package agent_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// runUnread sends commands, whose lines end with a semicolon, and returns once the agent has run them.
func (c *rawConnection) runUnread(commands string) {
	c.t.Helper()
	c.send(strings.ReplaceAll(commands, "; ", "\r\n") + "\r\nECHO end\r\n")
	for {
		line, err := c.reader.ReadString('\n')
		if require.NoError(c.t, err); line == "end\r\n" {
			return
		}
	}
}

func TestRepeatedSaveWithoutItsTransactionUndoesNothing(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	running := launchAgent(t, config)
	saves := []string{"SET %s 100", "SET %s 100 KEEPTTL", "SETEX %s 1000 100", "RKV.SETASYNC %s 100", "MSET %s 100", "DEL %s", "GETDEL %s", "MULTI; SET %s 100; EXEC"}
	for _, fault := range []string{"unseen-reset", "close", "stop", "crash"} {
		// The agent has each original connection still open, unless the fault closes it.
		original := connectRaw(t, running.address)
		getKey := func(index int) string { return fmt.Sprintf("{%s-%d}", fault, index) }
		for index, save := range saves {
			original.runUnread(fmt.Sprintf(save+"; MULTI; SET %[1]s 90; RKV.SEND {payee} 1 10; EXEC", getKey(index)))
		}
		repeating := connectRaw(t, running.address)
		switch fault {
		case "close":
			original.closeAndWait()
		case "crash":
			config.StateDirectory = copyStateDirectory(t, config.StateDirectory)
			fallthrough
		case "stop":
			running.stop()
			running = launchAgent(t, config)
			repeating = connectRaw(t, running.address)
		}
		zone := connectRedis(t, redis.Options{Addr: running.address})
		mark := zone.Do(t.Context(), "RKV.MARK").Val()
		for index, save := range saves {
			repeating.runUnread(fmt.Sprintf(save, getKey(index)) + "; GET " + getKey(index))
			require.Equal(t, "90", acquireValue(t, zone, getKey(index)), "%s after the fault %s", save, fault)
			repeating.requireReplyLine("SET "+getKey(index)+" 100", "+OK")
		}
		// RKV.SETASYNC of a blocked key may reply OK and fail later. The agent's stop returns that failure unless a flush has reported it.
		requireErrorCode(t, zone, "NOTOWNER", "RKV.FLUSH", mark)
	}
}

func TestRepeatedSaveRestoresNoDeletedKeyAfterTwoRestarts(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	running := launchAgent(t, config)
	connectRaw(t, running.address).runUnread("SET {seller}/item 1; MULTI; DEL {seller}/item; RKV.SEND {buyer} 1 item; EXEC")
	for range 2 {
		running.stop()
		running = launchAgent(t, config)
		connectRaw(t, running.address).requireReplyLine("SET {seller}/item 1", "-NOTOWNER")
	}
	zone := connectRedis(t, redis.Options{Addr: running.address})
	require.NoError(t, zone.Do(t.Context(), "RKV.ACQUIRE", "{seller}/item").Err())
	requireReply(t, zone, "OK", "SET", "{seller}/item", "1")
}

// The agent refuses the save at first, because the gift is delivered.
func TestRepetitionOfARefusedSaveUndoesNoAcknowledgement(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	zone, original := connectOwner(t, address, "{bob}"), connectRaw(t, address)
	requireReply(t, zone, "OK", "RKV.SEND", "{bob}", "gift", "10")
	token := newReceiver(t, zone).requireMessage("{bob}", "gift", "10")
	original.requireReplyLine("SET {bob} 100", "-NOTOWNER")
	original.runUnread(fmt.Sprintf("MULTI; SET {bob} 110; RKV.ACK {bob} %s; EXEC", token))
	connectRaw(t, address).requireReplyLine("SET {bob} 100", "-NOTOWNER")
	require.Equal(t, "110", acquireValue(t, zone, "{bob}"))
}

// Neither connection closes, and the second is the older one.
func TestPoolRestoresAnEarlierValueOnlyAfterARefusalAndAnAcquisition(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	second, first := connectRaw(t, address), connectRaw(t, address)
	second.requireReplyLine("SET {other} idle", "+OK")
	first.runUnread("SET {bob} idle; MULTI; SET {bob} trading; RKV.SEND {payee} 1 10; EXEC; RKV.ACQUIRE {bob}")
	zone := connectRedis(t, redis.Options{Addr: address})
	mark := zone.Do(t.Context(), "RKV.MARK").Val()
	second.requireReplyLine("RKV.SETASYNC {bob} idle", "-NOTOWNER")
	requireErrorCode(t, zone, "NOTOWNER", "RKV.FLUSH", mark)
	require.Equal(t, "trading", acquireValue(t, zone, "{bob}"))
	second.requireReplyLine("SET {bob} idle", "+OK")
}

func TestConcurrentRepetitionsUndoNoTransaction(t *testing.T) {
	t.Parallel()
	const playerCount = 24
	address := startAgent(t, newZoneConfig(t))
	var sources []*rawConnection
	for range 2 {
		for range playerCount {
			source := connectRaw(t, address)
			source.requireReplyLine("SET {position} 1", "+OK")
			sources = append(sources, source)
		}
	}
	var group sync.WaitGroup
	for index, source := range sources {
		group.Go(func() {
			source.runUnread(fmt.Sprintf("SET {%d} 100; MULTI; SET {%[1]d} 90; RKV.SEND {payee} 1 10; EXEC", index%playerCount))
		})
	}
	group.Wait()
	zone := connectRedis(t, redis.Options{Addr: address})
	for index := range playerCount {
		require.Equal(t, "90", acquireValue(t, zone, fmt.Sprintf("{%d}", index)))
	}
}
