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

func TestTimedOutWritesLeaveAnEarlierAsyncWrite(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	config := ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout, DisableCompression: true}
	connection := connectRaw(t, startAgent(t, agent.Config{Client: config, WriterName: "zone", WriteTimeout: 500 * time.Millisecond}))
	require.NoError(t, cluster.StopNode(1))
	require.NoError(t, cluster.StopNode(2))
	queueValue := func(key string, byteCount int) {
		connection.send(fmt.Sprintf("*3\r\n$12\r\nRKV.SETASYNC\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(key), key, byteCount, strings.Repeat("x", byteCount)))
		connection.requireLines("+OK")
	}
	// These fill the 16 MiB in which a client keeps replaced values.
	for range 17 {
		queueValue("filler", 1<<20)
	}
	queueValue("player", 1000)
	connection.send("SET player cancelled\r\nDEL player\r\n")
	connection.requireLines("-UNAVAILABLE", "-UNAVAILABLE")
	require.NoError(t, cluster.StartNode(1))
	require.NoError(t, cluster.StartNode(2))
	reader, err := ringkv.Connect(t.Context(), config)
	require.NoError(t, err)
	defer reader.Close()
	require.Eventually(t, func() bool {
		item, err := reader.Get(t.Context(), "player")
		return err == nil && len(item.Value) == 1000
	}, testTimeout, pollInterval)
}
