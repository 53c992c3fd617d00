package agent_test

import (
	"cmp"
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
		"flush on any connection": testFlushOnAnyConnection,
		"flush after a restart":   testFlushAfterRestart,
		"flush without a mark":    testFlushNeedsMark,
		"swap after an own write": testCommandsFollowAsyncWrite,
		"quit":                    testQuitFlushes,
		"reopen":                  testReopenKeepsWrites,
		"reopen after a fence":    testReopenAfterFence,
		"read of an own write":    testReadFollowsAsyncWrite,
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

func (c *rawConnection) getMark() string {
	c.t.Helper()
	c.requireReplyLine("RKV.MARK", "$")
	line, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	return strings.TrimSpace(line)
}

func getMark(t *testing.T, client *redis.Client) string {
	t.Helper()
	mark, err := client.Do(t.Context(), "RKV.MARK").Text()
	require.NoError(t, err)
	return mark
}

// The reply depends only on the mark: not on the connection, on an earlier flush, or on what another process has flushed.
func testFlushOnAnyConnection(t *testing.T, config agent.Config) {
	for _, config.WriterName = range []string{config.WriterName, ""} {
		address := startAgent(t, config)
		connectWriter := func() *rawConnection {
			connection := connectRaw(t, address)
			if config.WriterName == "" {
				connection.requireReplyLine("RKV.OPEN pooled", "+OK")
			}
			return connection
		}
		first := connectWriter()
		earlyMark := first.getMark()
		first.requireReplyLine("SET foreign 1", "-NOTOWNER")
		first.requireReplyLine("RKV.FLUSH "+earlyMark, "+OK")
		first.queueRefusedWrite()
		first.send(strings.Repeat("RKV.FLUSH "+earlyMark+"\r\n", 2))
		first.requireLines("-NOTOWNER", "-NOTOWNER")
		require.NoError(t, first.Close())

		second := connectWriter()
		lateMark := second.getMark()
		second.requireReplyLine("RKV.SETASYNC pooled/"+fmt.Sprint(len(config.WriterName))+" 1", "+OK")
		for range 2 {
			connectWriter().requireReplyLine("RKV.FLUSH "+lateMark, "+OK")
			connectWriter().requireReplyLine("RKV.FLUSH "+earlyMark, "-NOTOWNER")
		}
	}
}

func testFlushNeedsMark(t *testing.T, config agent.Config) {
	config.WriterName = ""
	connection := connectRaw(t, startAgent(t, config))
	connection.requireReplyLine("RKV.OPEN first-name", "+OK")
	mark := connection.getMark()
	for _, invalid := range []string{"", "ACK 7", "7", "-7", mark + "x", mark + " " + mark} {
		connection.requireReplyLine("RKV.FLUSH "+invalid, "-ERR syntax error")
	}
	connection.requireReplyLine("RKV.FLUSH "+mark+"1", "-UNKNOWN")
	connection.requireReplyLine("RKV.OPEN second-name", "+OK")
	connection.requireReplyLine("RKV.FLUSH "+mark, "-UNKNOWN")
}

// copyStateDirectory returns what a crash of the running agent would leave.
func copyStateDirectory(t *testing.T, directory string) string {
	copied := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

func testFlushAfterRestart(t *testing.T, config agent.Config) {
	config.StateDirectory = t.TempDir()
	running := launchAgent(t, config)
	connection := connectRaw(t, running.address)
	failedMark := connection.getMark()
	connection.queueRefusedWrite()
	connection.requireReplyLine("RKV.FLUSH "+failedMark, "-NOTOWNER")
	savedMark := connection.getMark()
	connection.requireReplyLine("RKV.SETASYNC restart 1", "+OK")
	running.stop()

	running = launchAgent(t, config)
	connection = connectRaw(t, running.address)
	connection.requireReplyLine("RKV.FLUSH "+failedMark, "-UNKNOWN")
	connection.requireReplyLine("RKV.FLUSH "+savedMark, "+OK")
	crashed, takenOver, nameless := config, config, config
	crashed.StateDirectory, takenOver.ShouldTakeOver, nameless.WriterName = copyStateDirectory(t, config.StateDirectory), true, ""
	running.stop()

	for _, restarted := range []agent.Config{crashed, takenOver, nameless} {
		running = launchAgent(t, restarted)
		if connection = connectRaw(t, running.address); restarted.WriterName == "" {
			connection.requireReplyLine(fmt.Sprintf("RKV.OPEN %q", config.WriterName), "+OK")
		}
		connection.requireReplyLine("RKV.FLUSH "+connection.getMark(), "+OK")
		connection.requireReplyLine("RKV.FLUSH "+savedMark, "-UNKNOWN")
		running.stop()
	}
}

func testQuitFlushes(t *testing.T, config agent.Config) {
	config.WriterName = ""
	address := startAgent(t, config)
	quitting := connectRaw(t, address)
	quitting.requireReplyLine("RKV.OPEN quitting", "+OK")
	mark := quitting.getMark()
	quitting.queueRefusedWrite()
	quitting.requireReplyLine("QUIT", "-NOTOWNER")
	quitting.requireClosed()
	successor := connectRaw(t, address)
	successor.requireReplyLine("RKV.OPEN quitting", "+OK")
	successor.requireReplyLine("RKV.FLUSH "+mark, "-NOTOWNER")
}

func testCommandsFollowAsyncWrite(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	for index := range 20 {
		connection.send(fmt.Sprintf("RKV.SETASYNC swap/%[1]d first\r\nRKV.CAS swap/%[1]d 0.0 second\r\n", index))
		connection.requireLines("+OK", "-NOTOWNER")
		connection.send(fmt.Sprintf("RKV.SETASYNC swap/{%[1]d} first\r\nRKV.SUBSCRIBE swap/{%[1]d}\r\n", index))
		connection.requireLines("+OK", "+OK")
	}
}

func testReopenKeepsWrites(t *testing.T, config agent.Config) {
	const roundCount, keyCount = 6, 1000
	config.WriterName = ""
	address := startAgent(t, config)
	var mark string
	for round := range roundCount {
		connection := connectRaw(t, address)
		connection.requireReplyLine("RKV.OPEN reopened", "+OK")
		mark = cmp.Or(mark, connection.getMark())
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
	requireReply(t, client, "OK", "RKV.FLUSH", mark)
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
	var (
		mark      string
		successor *ringkv.Writer
	)
	// Only the fence can fail the write. An agent that has learned of it already refuses the write at once.
	for reply := ""; reply != "+OK\r\n"; {
		zone.requireReplyLine("RKV.OPEN fenced", "+OK")
		mark, successor = zone.getMark(), openWriter(t, config.Client, "fenced")
		putValue(t, successor, "fenced", "successor")
		zone.send("RKV.SETASYNC fenced 1\r\n")
		var err error
		reply, err = zone.reader.ReadString('\n')
		require.NoError(t, err)
		require.Regexp(t, `^(\+OK|-FENCED)`, reply)
	}
	zone.requireReplyLine(fmt.Sprint("RKV.OPEN fenced IFEPOCH ", successor.Epoch()), "+OK")
	zone.requireReplyLine("RKV.FLUSH "+mark, "-UNKNOWN")
	mark = zone.getMark()
	zone.requireReplyLine("RKV.FLUSH "+mark, "+OK")

	openWriter(t, config.Client, "fenced")
	zone.requireReplyLine("SET fenced 1", "-FENCED")
	zone.requireReplyLine("RKV.FLUSH "+mark, "-FENCED")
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
