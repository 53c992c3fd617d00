package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestAsyncWrites(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	_, err := openWriter(t, cluster, "other").Put(t.Context(), "foreign", nil)
	require.NoError(t, err)
	for name, test := range map[string]func(*testing.T, agent.Config){
		"flush of another connection": testFlushOfAnotherConnection,
		"flush after a reconnect":     testFlushAfterReconnect,
		"flush after a crash":         testFlushAfterCrash,
		"flush after a lost reply":    testFlushAfterLostReply,
		"flush before the last reply": testFlushBeforePreviousReply,
		"acknowledgement in a pool":   testAcknowledgementOnAnotherConnection,
		"acknowledgement's scope":     testAcknowledgementCoversOnlyItsReport,
		"quit":                        testQuitFlushes,
		"reopen":                      testReopenKeepsWrites,
		"reopen after a fence":        testReopenAfterFence,
		"read of an own write":        testReadFollowsAsyncWrite,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, agent.Config{Client: cluster, WriterName: name, WriteTimeout: testTimeout})
		})
	}
}

// queueRefusedWrite repeats RKV.SETASYNC until its reply precedes its refusal.
func (c *rawConnection) queueRefusedWrite() {
	c.t.Helper()
	for line := ""; line != "+OK\r\n"; {
		c.send("RKV.SETASYNC foreign 1\r\n")
		var err error
		line, err = c.reader.ReadString('\n')
		require.NoError(c.t, err)
		require.Regexp(c.t, `^(\+OK|-NOTOWNER|-FENCED)`, line)
	}
}

func (c *rawConnection) requireReplyLine(command, prefix string) {
	c.t.Helper()
	c.send(command + "\r\n")
	c.requireLines(prefix)
}

// requireFailedFlush returns the command that acknowledges the failure, whose reply starts with prefix.
func (c *rawConnection) requireFailedFlush(command, prefix string) (acknowledgement string) {
	c.t.Helper()
	c.send(command + "\r\n")
	line, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	require.Regexp(c.t, "^"+prefix+`.* RKV\.FLUSH ACK \d+\r\n$`, line)
	return strings.TrimSpace(line[strings.LastIndex(line, "RKV.FLUSH ACK"):])
}

// acknowledgeFailure requires a failed flush, and that its acknowledgement ends the failure.
func (c *rawConnection) acknowledgeFailure(prefix string) {
	c.t.Helper()
	c.requireReplyLine(c.requireFailedFlush("RKV.FLUSH", prefix), "+OK")
	c.requireReplyLine("RKV.FLUSH", "+OK")
}

func testAcknowledgementOnAnotherConnection(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	first, second := connectRaw(t, address), connectRaw(t, address)
	first.queueRefusedWrite()
	second.requireReplyLine(first.requireFailedFlush("RKV.FLUSH", "-NOTOWNER"), "+OK")
	first.requireReplyLine("RKV.FLUSH", "+OK")

	first.queueRefusedWrite()
	acknowledgement := first.requireFailedFlush("RKV.FLUSH", "-NOTOWNER")
	require.NoError(t, first.Close())
	connectRaw(t, address).requireReplyLine(acknowledgement, "+OK")
	connectRaw(t, address).requireReplyLine("RKV.FLUSH", "+OK")
	second.acknowledgeFailure("-NOTOWNER")
}

func testAcknowledgementCoversOnlyItsReport(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	connection.queueRefusedWrite()
	first := connection.requireFailedFlush("RKV.FLUSH", "-NOTOWNER")
	for _, invalid := range []string{"ACK", "ACK -1", "ACK one", "1", "OK 1"} {
		connection.requireReplyLine("RKV.FLUSH "+invalid, "-ERR syntax error")
	}
	require.Equal(t, first, connection.requireFailedFlush("RKV.FLUSH ACK 0", "-NOTOWNER"))
	connection.queueRefusedWrite()
	require.Equal(t, first, connection.requireFailedFlush("RKV.FLUSH", "-NOTOWNER"))
	second := connection.requireFailedFlush(first, "-NOTOWNER")
	require.Equal(t, second, connection.requireFailedFlush(first, "-NOTOWNER"))
	for range 2 {
		connection.requireReplyLine(second, "+OK")
	}
}

func testFlushOfAnotherConnection(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	first, second := connectRaw(t, address), connectRaw(t, address)
	first.requireReplyLine("SET foreign 1", "-NOTOWNER")
	second.requireReplyLine("RKV.FLUSH", "+OK")
	first.queueRefusedWrite()
	for _, connection := range []*rawConnection{second, first} {
		connection.acknowledgeFailure("-NOTOWNER")
	}
	connectRaw(t, address).requireReplyLine("RKV.FLUSH", "+OK")
}

func testFlushAfterReconnect(t *testing.T, config agent.Config) {
	config.StateDirectory = t.TempDir()
	running := launchAgent(t, config)
	broken := connectRaw(t, running.address)
	broken.queueRefusedWrite()
	require.NoError(t, broken.Close())
	for range 2 {
		connectRaw(t, running.address).requireReplyLine("RKV.FLUSH", "-NOTOWNER")
	}
	running.stop()
	connectRaw(t, startAgent(t, config)).requireReplyLine("RKV.FLUSH", "-UNKNOWN")
}

// The agent cannot tell a reply that was read from one that was lost.
func testFlushAfterLostReply(t *testing.T, config agent.Config) {
	for index, commands := range []string{"RKV.FLUSH", "RKV.FLUSH\r\nRKV.FLUSH", "RKV.FLUSH\r\nQUIT"} {
		for _, config.WriterName = range []string{fmt.Sprint("lost-", index), ""} {
			running := launchAgent(t, config)
			connectWriter := func() *rawConnection {
				connection := connectRaw(t, running.address)
				if config.WriterName == "" {
					connection.requireReplyLine("RKV.OPEN lost", "+OK")
				}
				return connection
			}
			broken := connectWriter()
			broken.queueRefusedWrite()
			broken.requireReplyLine(commands, "-NOTOWNER")
			if commands != "RKV.FLUSH" {
				broken.requireLines("-NOTOWNER")
			}
			for range 2 {
				connectWriter().requireReplyLine("RKV.FLUSH", "-")
			}
			running.stop()
		}
	}
}

// A client that times out and keeps its connection discards the first reply.
func testFlushBeforePreviousReply(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	connection.queueRefusedWrite()
	connection.send("RKV.FLUSH\r\nPING\r\nRKV.FLUSH\r\n")
	connection.requireLines("-NOTOWNER", "+PONG", "-NOTOWNER")
	connection.acknowledgeFailure("-NOTOWNER")
}

func TestFlushAfterADiscardedReplyFails(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	_, err := openWriter(t, cluster, "other").Put(t.Context(), "foreign", nil)
	require.NoError(t, err)
	connection := connectRaw(t, startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout}))
	connection.queueRefusedWrite()
	// The client's library reads this reply after its caller has timed out.
	connection.requireReplyLine("RKV.FLUSH", "-NOTOWNER")
	connection.requireReplyLine("PING", "+PONG")
	connection.requireReplyLine("RKV.FLUSH", "-NOTOWNER")
}

// A crash leaves the state that the running agent has.
func testFlushAfterCrash(t *testing.T, config agent.Config) {
	config.StateDirectory = t.TempDir()
	launchAgent(t, config).stop()
	running := launchAgent(t, config)
	connection := connectRaw(t, running.address)
	connection.requireReplyLine("RKV.FLUSH", "+OK")
	connection.requireReplyLine("RKV.SETASYNC crash 1", "+OK")
	crashedState := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.CopyFS(crashedState, os.DirFS(config.StateDirectory)))
	running.stop()

	config.StateDirectory = crashedState
	launchAgent(t, config).stop()
	for _, config.ShouldTakeOver = range []bool{false, true} {
		running = launchAgent(t, config)
		for range 2 {
			connectRaw(t, running.address).requireFailedFlush("RKV.FLUSH", "-UNKNOWN")
		}
		running.stop()
	}
	running = launchAgent(t, config)
	connectRaw(t, running.address).acknowledgeFailure("-UNKNOWN")
	running.stop()
	connectRaw(t, startAgent(t, config)).requireReplyLine("RKV.FLUSH", "+OK")
}

func testQuitFlushes(t *testing.T, config agent.Config) {
	config.WriterName = ""
	address := startAgent(t, config)
	quitting := connectRaw(t, address)
	quitting.requireReplyLine("RKV.OPEN quitting", "+OK")
	quitting.queueRefusedWrite()
	quitting.requireReplyLine("QUIT", "-NOTOWNER")
	quitting.requireClosed()
	successor := connectRaw(t, address)
	successor.requireReplyLine("RKV.OPEN quitting", "+OK")
	successor.acknowledgeFailure("-UNKNOWN")
}

func testReopenKeepsWrites(t *testing.T, config agent.Config) {
	const roundCount, keyCount = 6, 1000
	config.WriterName = ""
	address := startAgent(t, config)
	for round := range roundCount {
		connection := connectRaw(t, address)
		connection.requireReplyLine("RKV.OPEN reopened", "+OK")
		var commands strings.Builder
		for index := range keyCount {
			fmt.Fprintf(&commands, "RKV.SETASYNC reopened/%d/%d 1\r\n", round, index)
		}
		connection.send(commands.String())
		for range keyCount {
			connection.requireLines("+OK")
		}
		if round%2 == 0 {
			require.NoError(t, connection.Close())
		}
	}
	client := connectRedis(t, redis.Options{Addr: address})
	requireReply(t, client, "OK", "RKV.OPEN", "reopened")
	requireReply(t, client, "OK", "RKV.FLUSH")
	savedCount := 0
	for _, err := range openWriter(t, config.Client, "reopened").Scan(t.Context(), "reopened/") {
		require.NoError(t, err)
		savedCount++
	}
	require.Equal(t, roundCount*keyCount, savedCount)
}

func testReopenAfterFence(t *testing.T, config agent.Config) {
	config.WriterName = ""
	zone := connectRaw(t, startAgent(t, config))
	zone.requireReplyLine("RKV.OPEN fenced", "+OK")
	zone.queueRefusedWrite()
	successor := openWriter(t, config.Client, "fenced")
	zone.requireReplyLine(fmt.Sprint("RKV.OPEN fenced IFEPOCH ", successor.Epoch()), "+OK")
	zone.acknowledgeFailure("-UNKNOWN")

	openWriter(t, config.Client, "fenced")
	zone.requireReplyLine("SET fenced 1", "-FENCED")
	zone.requireReplyLine("RKV.FLUSH", "-FENCED")
}

func testReadFollowsAsyncWrite(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	for index := range 20 {
		value := fmt.Sprint(100 + index)
		connection.send("RKV.SETASYNC own " + value + "\r\nGET own\r\n")
		connection.requireLines("+OK", "$3", value)
		connection.send("RKV.SETASYNC own x" + value + "\r\nMULTI\r\nGET own\r\nEXEC\r\n")
		connection.requireLines("+OK", "+OK", "+QUEUED", "*1", "$4", "x"+value)
		connection.send("RKV.SETASYNC own/" + value + " 1\r\nSCAN 0 MATCH own/" + value + "*\r\n")
		connection.requireLines("+OK", "*2", "$1", "0", "*1", "$7", "own/"+value)
	}
}

func TestAsyncWritesOutliveTheirConnection(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	config := agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: time.Second}, WriteTimeout: 2 * time.Second}
	address := startAgent(t, config)
	zone := connectRaw(t, address)
	zone.requireReplyLine("RKV.OPEN zone", "+OK")
	stopNodes(t, cluster)
	zone.requireReplyLine("RKV.SETASYNC gold 1", "+OK")
	zone.requireReplyLine("GET gold", "-UNAVAILABLE")
	zone.requireReplyLine("QUIT", "-UNKNOWN")
	zone.requireClosed()
	// This outlasts the timeout after which Writer.Close gives up.
	connectRaw(t, address).requireReplyLine("RKV.OPEN other", "-UNAVAILABLE")
	startNodes(t, cluster)
	client := connectRedis(t, redis.Options{Addr: address})
	require.Eventually(t, func() bool { return client.Get(t.Context(), "gold").Val() == "1" }, testTimeout, pollInterval)
}
