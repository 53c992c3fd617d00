package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestDeliveryFinishesTheOutboxOfAKilledTool(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	var messageKeys []string
	for _, arguments := range [][]string{{"writer", "deliver"}, {"writer", "close", "--force", "zone-"}} {
		name := "zone-" + arguments[1]
		writer, messageKey := cluster.leaveOutbox(name, false)
		require.NoError(t, writer.Close())
		messageKeys = append(messageKeys, messageKey)
		// An admin client has no writers to close, so its lease outlives it as after SIGKILL.
		tool := admin.NewClient(cluster.addresses, nil)
		_, err := tool.RunCommand(ctx, wire.Command{
			Action: wire.ActionOpenWriter, Name: name, Lease: time.Hour, Guard: &wire.OpenGuard{SeenEpoch: writer.Epoch(), IsTool: true},
		}, nil)
		tool.Close()
		require.NoError(t, err)
		cluster.waitUntilNoWriterIsConnected()
		cluster.requireConvergence()

		require.Contains(t, fmt.Sprint(cluster.getStatus("--wait").Warnings), "2 outbox entries")
		cluster.run(arguments...).requireSuccess()
		cluster.requireKeys(messageKeys...)
	}
}

func TestDeliveryFencesNeitherARunningToolNorALeasedWriter(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	cluster.leaveOutbox("zone", false)
	tool, err := cluster.connect().OpenWriter(ctx, "zone", admin.MarkAsTool, admin.WithToolLease(0, false))
	require.NoError(t, err)
	putValues(t, tool, map[string]string{"before": "1"})
	cluster.requireConvergence()
	cluster.run("writer", "deliver").requireFailure(`a live process holds the writer name "zone"`)
	putValues(t, tool, map[string]string{"after": "1"})

	// No message can be written over a key with an owner, so the entry stays in the leased writer's outbox.
	_, err = cluster.openWriter("obstacle").Acquire(ctx, inbox.GetKey(payeeAddress, "waiting-zone"))
	require.NoError(t, err)
	leased, err := cluster.connect().OpenWriter(ctx, "zone", ringkv.WithLease(time.Hour))
	require.NoError(t, err)
	require.Equal(t, "delivered 0 messages\n", cluster.run("writer", "deliver").requireSuccess())
	putValues(t, leased, map[string]string{"unfenced": "1"})
}
