package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// Only a saved tombstone outranks an earlier write of unknown outcome that a minority holds.
func TestDeleteOfAnAbsentUnownedKeySavesATombstone(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	connection := connectRaw(t, startAgent(t, agent.Config{
		Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), UnownedPrefixes: []string{"name/"},
	}))
	client, err := ringkv.Connect(t.Context(), cluster)
	require.NoError(t, err)
	defer client.Close()
	for index, test := range [][2]string{{"DEL %s", ":0"}, {"UNLINK %s", ":0"}, {"DEL name/other %s", ":0"}, {"GETDEL %s", "$-1"}, {"EXPIRE %s 0", ":0"}} {
		key := fmt.Sprint("name/", index)
		connection.requireReplyLine(fmt.Sprintf(test[0], key), test[1])
		// A plain read of another client may miss the tombstone until its lag covers the reply.
		var item ringkv.Item
		for replyTime, isCurrent := time.Now(), false; !isCurrent; time.Sleep(pollInterval) {
			elapsed := time.Since(replyTime)
			require.Less(t, elapsed, testTimeout, "the wait for a current read")
			item, err = client.Get(t.Context(), key)
			require.NoError(t, err)
			require.False(t, item.Found)
			isCurrent = !item.Version.IsZero() || item.Lag < elapsed
		}
		require.NotZero(t, item.Version, test[0])
		connection.requireReplyLine(fmt.Sprintf(test[0], "owned"), test[1])
		connection.requireReplyLine("SETNX "+key+" 1", ":1")
		connection.requireReplyLine("DEL "+key, ":1")
	}
}
