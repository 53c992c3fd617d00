package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestConditionalWrites(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	connection := connectRaw(t, startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()}))
	other := openWriter(t, cluster, "other")

	connection.send("SET k 1 XX\r\nSET k 2 nx EX 3600 NX\r\nSET k 3 NX\r\nGET k\r\nSET k 4 XX\r\nGET k\r\nTTL k\r\n")
	connection.requireLines("$-1", "+OK", "$-1", "$1", "2", "+OK", "$1", "4", ":-1")

	takeAndDeleteKey(t, other, "k")
	connection.send("SET k 5\r\nSET k 5 XX\r\nSET k 5 NX\r\nSET k 6\r\n")
	connection.requireLines("-NOTOWNER", "$-1", "+OK", "+OK")

	_, err := other.Put(t.Context(), "{a}theirs", nil)
	require.NoError(t, err)
	connection.send("SET {a}theirs 1 NX\r\nSET {a}theirs 1 XX\r\nMSET {a}mine 1 {a}theirs 1\r\n")
	connection.requireLines("$-1", "-NOTOWNER", `-NOTOWNER commit "{a}theirs"`)

	const cancellation = "MULTI\r\nRKV.DEL {a}order XX\r\nRKV.SET {a}refund 1 NX\r\nEXEC\r\n"
	connection.send(cancellation + "GET {a}refund\r\nSET {a}order 1\r\n" + cancellation + "RKV.DEL {a}order XX\r\nRKV.SET {a}refund 2 NX\r\n")
	connection.requireLines("+OK", "+QUEUED", "+QUEUED", `-NOTFOUND commit "{a}order"`, "$-1", "+OK",
		"+OK", "+QUEUED", "+QUEUED", "*2", "+OK", "+OK", "-NOTFOUND", "-EXISTS")

	connection.send("MULTI\r\nSET {a}order 1 NX\r\nEXEC\r\n")
	connection.requireLines("+OK", "-ERR SET with NX or XX is not allowed in MULTI", "-EXECABORT")
}
