package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/agent/order"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// TCP_CORK delays the command until the close, as a retransmission would.
func TestRetransmittedWriteIsRefused(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout = 200 * time.Millisecond
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout})
	delayed, open, client := connectRaw(t, address), connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("SET own initial", "+OK")
	open.requireReplyLine("PING", "+PONG")
	requireReply(t, client, "OK", "MSET", "{player}gold", "new", "{player}level", "new")
	time.Sleep(retransmissionTimeout)

	delayed.corkSocket()
	delayed.send("SET {player}gold old\r\nSET own final\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "+OK")
	open.requireReplyLine("SET {player}level newest", "+OK")
	requireReply(t, client, []any{"new", "newest", "final"}, "MGET", "{player}gold", "{player}level", "own")
}

func (c *rawConnection) corkSocket() {
	c.t.Helper()
	raw, err := c.SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	}))
	require.NoError(c.t, err)
}

// closeAndAwaitAcknowledgement returns once the agent's socket has processed the FIN, which Close does not ensure.
func (c *rawConnection) closeAndAwaitAcknowledgement() {
	c.t.Helper()
	require.NoError(c.t, c.CloseWrite())
	raw, err := c.SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, raw.Control(func(descriptor uintptr) {
		assert.Eventually(c.t, func() bool {
			unacknowledgedBytes, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
			return err == nil && unacknowledgedBytes == 0
		}, testTimeout, time.Millisecond)
	}))
	require.NoError(c.t, c.Close())
}

func TestDelayedPipelineLosesOnlyItsContendedWrite(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout, foreignKeyCount, ownKeyCount = 200 * time.Millisecond, 20_000, 300
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout})
	delayed, client := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("PING", "+PONG")
	// One read timeout covers all replies of a pipeline.
	pipeline := client.Pipeline()
	for index := range foreignKeyCount {
		if pipeline.Set(t.Context(), fmt.Sprint("foreign/", index), "new", 0); pipeline.Len() == foreignKeyCount/10 {
			_, err := pipeline.Exec(t.Context())
			require.NoError(t, err)
		}
	}
	time.Sleep(retransmissionTimeout)

	var commands strings.Builder
	for index := range ownKeyCount {
		fmt.Fprintf(&commands, "SET own/%d 1\r\n", index)
	}
	delayed.corkSocket()
	// The second RKV.WRITERS blocks, so the last write runs long after it has arrived.
	delayed.send(commands.String() + strings.Repeat("RKV.WRITERS none BLOCK 200\r\n", 2) + "SET foreign/0 old\r\n")
	require.NoError(t, delayed.CloseWrite())
	for range ownKeyCount {
		delayed.requireLines("+OK")
	}
	delayed.requireLines("*0", "*0", "-ERR another connection")
	requireReply(t, client, "new", "GET", "foreign/0")
}

func TestDelayedOpenDoesNotFenceALaterOne(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout = 200 * time.Millisecond
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	delayed, current := connectRaw(t, address), connectRaw(t, address)
	delayed.requireReplyLine("PING", "+PONG")
	current.requireReplyLine("RKV.OPEN zone", "+OK")
	current.requireReplyLine("SET gold new", "+OK")
	time.Sleep(retransmissionTimeout)
	delayed.corkSocket()
	delayed.send("RKV.OPEN zone\r\nSET gold old\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "-")
	current.requireReplyLine("SET silver new", "+OK")
}

func TestDelayedWriteOfAnotherNameIsRefused(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout = 200 * time.Millisecond
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	delayed, current := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("RKV.OPEN first", "+OK")
	requireReply(t, current, "OK", "RKV.OPEN", "second")
	requireReply(t, current, "OK", "RKV.RELEASE", "gold", "new")
	requireReply(t, current, "OK", "SET", "deleted", "new")
	requireReply(t, current, 1, "DEL", "deleted")
	time.Sleep(retransmissionTimeout)
	delayed.corkSocket()
	// The key "second" is not the writer name that the other connection has opened.
	delayed.send("SET deleted old\r\nRKV.ACQUIRE gold\r\nRKV.RELEASE gold old\r\nSET second own\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "-ERR an acquisition", "-ERR another connection", "+OK")
	requireReply(t, current, []any{"new", nil, "own"}, "MGET", "gold", "deleted", "second")
}

// requirePending sends command, and returns once the agent has run it: the agent sends earlier replies when it starts to wait.
func (c *rawConnection) requirePending(command string) {
	c.t.Helper()
	c.requireReplyLine("PING\r\n"+command, "+PONG")
}

func TestPendingWriteOfAnotherNameDoesNotFollowALaterOne(t *testing.T) {
	t.Parallel()
	const keyCount = 50
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriteTimeout: testTimeout})
	formatCommands := func(format, prefix string) string {
		commands := make([]string, keyCount)
		for index := range commands {
			commands[index] = fmt.Sprintf(format, fmt.Sprint(prefix, index))
		}
		return strings.Join(commands, "\r\n")
	}
	connections := map[string][2]*rawConnection{}
	for _, command := range []string{"SET", "RKV.SETASYNC"} {
		connections[command] = [2]*rawConnection{connectRaw(t, address), connectRaw(t, address)}
		for index, connection := range connections[command] {
			connection.requireReplyLine(fmt.Sprint("RKV.OPEN ", command, index), "+OK")
		}
	}
	stopNodes(t, cluster)
	for command, pair := range connections {
		pair[0].requirePending(formatCommands(command+" %s older", command))
		pair[0].closeAndAwaitAcknowledgement()
		pair[1].requirePending(formatCommands("DEL %s", command))
	}
	startNodes(t, cluster)
	reader := connectRedis(t, redis.Options{Addr: address})
	for command, pair := range connections {
		// RKV.OPEN waits for the writes of the closed connection.
		requireReply(t, reader, "OK", "RKV.OPEN", command+"0")
		for index := range keyCount {
			reply, err := pair[1].reader.ReadString('\n')
			require.NoError(t, err)
			if !strings.HasPrefix(reply, "-NOTOWNER") {
				require.Equal(t, ":0\r\n", reply)
				requireReply(t, reader, nil, "GET", fmt.Sprint(command, index))
			}
		}
	}
}

func TestHalfClosedConnectionsWithDisjointKeysAreNotRefused(t *testing.T) {
	t.Parallel()
	const connectionCount, keyCount = 100, 100
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: 4 * testTimeout}, WriterName: "loader", WriteTimeout: 4 * testTimeout})
	stopNodes(t, cluster)
	loaders := make([]*rawConnection, connectionCount)
	for index := range loaders {
		// The SCAN delays the writes until every connection has half-closed.
		var commands strings.Builder
		commands.WriteString("SCAN 0 MATCH blocker\r\n")
		for keyIndex := range keyCount {
			fmt.Fprintf(&commands, "SET %d/%d 1\r\n", index, keyIndex)
		}
		loaders[index] = connectRaw(t, address)
		loaders[index].send(commands.String())
		require.NoError(t, loaders[index].CloseWrite())
	}
	startNodes(t, cluster)
	for _, loader := range loaders {
		loader.requireLines("*2", "$1", "0", "*0")
		for range keyCount {
			loader.requireLines("+OK")
		}
	}
}

func TestRefusedCommandDoesNotBlockAHalfClosedConnection(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout, contenderCount = 200 * time.Millisecond, 8
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	owner, other := connectRaw(t, address), connectRaw(t, address)
	owner.send("RKV.OPEN owner\r\nSET player initial\r\nSET polled initial\r\n")
	owner.requireLines("+OK", "+OK", "+OK")
	other.requireReplyLine("RKV.OPEN other", "+OK")
	other.requireReplyLine("RKV.ACQUIRE player", "-NOTOWNER")
	other.requireReplyLine("RKV.OPEN owner IFEPOCH 1000000", "-FENCED")
	// A refused write must not hide the saved one before it.
	other.requireReplyLine("RKV.RELEASE released new", "+OK")
	other.requireReplyLine("SET released refused", "-NOTOWNER")
	// At any time, one of these has a pending acquisition.
	for index := range contenderCount {
		contender := connectRaw(t, address)
		contender.requireReplyLine(fmt.Sprint("RKV.OPEN contender-", index), "+OK")
		contender.send(strings.Repeat("RKV.ACQUIRE polled\r\n", 2000))
	}
	time.Sleep(retransmissionTimeout)
	owner.corkSocket()
	owner.send("RKV.RELEASE player final\r\nSET polled final\r\nSET released old\r\nRKV.OPEN owner\r\n")
	require.NoError(t, owner.CloseWrite())
	owner.requireLines("+OK", "+OK", "-ERR another connection", "+OK")
}

func TestAbandonedWritesOfAFormerOwnerStallTheOwnerOnlyOnce(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriteTimeout: 5 * time.Second})
	owner, former := connectRaw(t, address), connectRaw(t, address)
	former.send("RKV.OPEN former\r\nSET player initial\r\n")
	former.requireLines("+OK", "+OK")
	owner.send("RKV.OPEN owner\r\nRKV.ACQUIRE player FORCE\r\nPING\r\n")
	for reply := ""; reply != "+PONG\r\n"; {
		var err error
		reply, err = owner.reader.ReadString('\n')
		require.NoError(t, err)
		require.NotRegexp(t, "^-", reply)
	}
	stopNodes(t, cluster)
	former.requireReplyLine("RKV.SETASYNC player older", "+OK")
	former.closeAndAwaitAcknowledgement()
	// Only the first write that must follow the abandoned one waits for the timeout.
	owner.send("RKV.SETASYNC player newer\r\nSET player newer\r\nDEL player\r\nRKV.SETASYNC player expiring PX 1\r\n")
	const immediateError = `^-UNAVAILABLE.* incomplete\r`
	for _, expected := range []string{`^-UNAVAILABLE.* incomplete after 5s`, immediateError, immediateError, immediateError} {
		reply, err := owner.reader.ReadString('\n')
		require.NoError(t, err)
		require.Regexp(t, expected, reply)
	}
	startNodes(t, cluster)
}

func TestDelayedUpdatesAreRefused(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", UnownedPrefixes: []string{"unowned/"}, WriteTimeout: testTimeout})
	delayed, client := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("PING", "+PONG")
	requireReply(t, client, "OK", "SET", "gold", 1)
	requireReply(t, client, "OK", "SET", "unowned/gold", 1)
	time.Sleep(order.MinClientTimeout)
	delayed.corkSocket()
	delayed.send("INCR gold\r\nSET unowned/gold 0\r\nDEL unowned/gold unowned/other\r\nINCR unowned/own\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "-ERR another connection", "-ERR another connection", ":1")
	requireReply(t, client, []any{"1", "1"}, "MGET", "gold", "unowned/gold")
}
