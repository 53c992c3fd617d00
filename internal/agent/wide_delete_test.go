package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// formatWideDelete returns a DEL that takes three batches in an agent of 32 MiB.
func formatWideDelete(firstKey, lastKey string) string {
	const fillerCount = 2100
	var command strings.Builder
	fmt.Fprintf(&command, "*%d\r\n$3\r\nDEL\r\n$%d\r\n%s\r\n", fillerCount+3, len(firstKey), firstKey)
	for index := range fillerCount {
		fmt.Fprintf(&command, "$4\r\n%04d\r\n", index)
	}
	fmt.Fprintf(&command, "$%d\r\n%s\r\n", len(lastKey), lastKey)
	return command.String()
}

func TestWideDelete(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	config := agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "agent", MaxBytes: 32 << 20, WriteTimeout: testTimeout}
	address := startAgent(t, config)
	connection := connectRaw(t, address)
	connection.send("SET first 1\r\nSET last 1\r\n" + formatWideDelete("first", "last") + "GET first\r\nSET last 2\r\nGET last\r\n")
	connection.requireLines("+OK", "+OK", ":2\r", "$-1", "+OK", "$1", "2")
	connection.send(formatWideDelete("last", "last"))
	connection.requireLines(":1\r")

	// A key of another owner does not end the command.
	putValue(t, openWriter(t, config.Client, "other"), "foreign", "1")
	connection = connectRaw(t, address)
	connection.send("SET last 3\r\n" + formatWideDelete("foreign", "last") + "GET last\r\n")
	connection.requireLines("+OK", "-UNKNOWN", "$-1")
}

func TestWideDeleteEndsAtItsFirstTimeout(t *testing.T) {
	t.Parallel()
	// A timeout for each batch would take over testTimeout.
	const keyCount = 60_000
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "agent", MaxBytes: 32 << 20, WriteTimeout: time.Second})
	stopNodes(t, cluster)
	connection := connectRaw(t, address)
	connection.send(fmt.Sprintf("*%d\r\n$3\r\nDEL\r\n%s", keyCount+1, strings.Repeat("$3\r\nkey\r\n", keyCount)))
	// It is UNKNOWN instead of UNAVAILABLE if the agent has yet to notice a closed socket.
	connection.requireLines("-UN")
	startNodes(t, cluster)
}
