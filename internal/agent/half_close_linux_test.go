package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// startLoader sends firstCommand and keyCount writes under prefix, and half-closes.
func startLoader(t *testing.T, address, firstCommand, prefix string, keyCount int) *rawConnection {
	t.Helper()
	var commands strings.Builder
	commands.WriteString(firstCommand + "\r\n")
	for index := range keyCount {
		fmt.Fprintf(&commands, "SET %s/%d 1\r\n", prefix, index)
	}
	loader := connectRaw(t, address)
	// The agent has accepted the connection before it closes. TestLoaderThatClosesInTheBacklogDelaysTheOthers has the other case.
	loader.send("PING\r\n")
	loader.requireLines("+PONG")
	loader.send(commands.String())
	require.NoError(t, loader.CloseWrite())
	return loader
}

func TestHalfClosedConnectionsPastTheKeyLimitAreNotRefused(t *testing.T) {
	t.Parallel()
	const connectionCount, keyCount = 8, 1000
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	config := agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "loader", WriteTimeout: testTimeout}
	config.LimitSupersededTargets(keyCount / 2)
	address := startAgent(t, config)
	stopNodes(t, cluster)
	loaders := make([]*rawConnection, connectionCount)
	for index := range loaders {
		// The SCAN delays the writes until every connection has half-closed.
		loaders[index] = startLoader(t, address, "SCAN 0 MATCH blocker", fmt.Sprint(index), keyCount)
	}
	startNodes(t, cluster)
	for _, loader := range loaders {
		loader.requireLines("*2", "$1", "0", "*0")
		for range keyCount {
			loader.requireLines("+OK")
		}
	}
}

func TestScanOfOwnedKeysFollowsTheWritesOfEarlierHangups(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "zone", WriteTimeout: testTimeout})
	current, closed := connectRaw(t, address), connectRaw(t, address)
	closed.send("SET player 1\r\n")
	closed.requireLines("+OK")
	// Each SCAN is a round trip, which delays the release.
	closed.send(strings.Repeat("SCAN 0 MATCH blocker\r\n", 100) + "RKV.RELEASE player 2\r\n")
	require.NoError(t, closed.CloseWrite())
	current.send("RKV.OWNED 0 MATCH player\r\n")
	current.requireLines("*2", "$1", "0", "*0")
}

// getClientCount returns the connected_clients of INFO, or -1 after an error.
func (c *rawConnection) getClientCount() int {
	c.send("INFO clients\r\nPING\r\n")
	clientCount := -1
	for {
		line, err := c.reader.ReadString('\n')
		if err != nil || line == "+PONG\r\n" {
			return clientCount
		}
		if text, isCount := strings.CutPrefix(line, "connected_clients:"); isCount {
			_, _ = fmt.Sscan(text, &clientCount)
		}
	}
}

func TestClosedConnectionsKeepNoClientOutInAnOutage(t *testing.T) {
	t.Parallel()
	const maxConnections = 4
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{
		Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "zone", WriteTimeout: testTimeout, MaxConnections: maxConnections,
	})
	stopNodes(t, cluster)
	var waiting []*rawConnection
	for index := range 4 * maxConnections {
		timedOut := connectRaw(t, address)
		timedOut.send("PING\r\n")
		timedOut.requireLines("+PONG")
		if len(waiting) > maxConnections {
			waiting[0].requireClosed()
			waiting = waiting[1:]
			// The agent closes the socket before it releases the slot.
			require.Eventually(t, func() bool { return timedOut.getClientCount() == len(waiting)+1 }, testTimeout, pollInterval)
		}
		timedOut.send(fmt.Sprintf("SET %d 1\r\n", index))
		require.NoError(t, timedOut.CloseWrite())
		waiting = append(waiting, timedOut)
	}
	startNodes(t, cluster)
	for _, connection := range waiting {
		connection.requireLines("+OK")
	}
}

// scanBesideHalfClosedReader returns the first line of an RKV.OWNED that follows the half-close of a connection whose client reads no value.
// That connection sends a write, readCount GETs of 32 KiB, and then lastCommands.
func scanBesideHalfClosedReader(t *testing.T, writeTimeout time.Duration, readCount int, lastCommands string) string {
	t.Helper()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "zone", WriteTimeout: writeTimeout})
	current, halfClosed := connectRaw(t, address), connectRaw(t, address)
	runCommand := func(command string) string {
		current.send(command + "\r\n")
		line, err := current.reader.ReadString('\n')
		require.NoError(t, err)
		return line
	}
	// On a loaded machine, the set-up can exceed WriteTimeout.
	for isCached := false; !isCached; {
		isCached = runCommand("*3\r\n$3\r\nSET\r\n$3\r\nmap\r\n$32768\r\n"+strings.Repeat("x", 32768)) == "+OK\r\n" && runCommand("EXISTS map") == ":1\r\n"
	}
	// The replies exceed the socket buffers.
	halfClosed.send("RKV.SETASYNC other 1\r\n" + strings.Repeat("GET map\r\n", readCount) + lastCommands)
	require.NoError(t, halfClosed.CloseWrite())
	halfClosed.requireLines("+OK", "$32768")
	return runCommand("RKV.OWNED 0 MATCH player")
}

func TestHalfClosedReaderDoesNotFailScanOfOwnedKeys(t *testing.T) {
	t.Parallel()
	require.Equal(t, "*2\r\n", scanBesideHalfClosedReader(t, testTimeout/2, 2048, ""))
}

func TestScanOfOwnedKeysWaitsForAWriteBehindUnreadReplies(t *testing.T) {
	t.Parallel()
	require.Contains(t, scanBesideHalfClosedReader(t, time.Second, 1024, "RKV.RELEASE map\r\n"), "the writes of a closed connection still run")
}

func TestScanOfOwnedKeysWaitsForAnIncompleteWriteOfAHalfClosedReader(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "zone", WriteTimeout: time.Second})
	current, halfClosed := connectRaw(t, address), connectRaw(t, address)
	stopNodes(t, cluster)
	// The 16 MB of replies exceed the socket buffers.
	halfClosed.send("RKV.SETASYNC player 1\r\n" + strings.Repeat("*2\r\n$4\r\nECHO\r\n$16000\r\n"+strings.Repeat("x", 16_000)+"\r\n", 1000))
	require.NoError(t, halfClosed.CloseWrite())
	// The half-close reaches the agent after that input.
	for line := ""; !strings.Contains(line, "the writes of a closed connection still run"); {
		current.send("RKV.OWNED 0\r\n")
		var err error
		line, err = current.reader.ReadString('\n')
		require.NoError(t, err)
	}
	startNodes(t, cluster)
}
