package admin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

func TestPollTimeoutGrowsUntilASlowNodeAnswers(t *testing.T) {
	t.Parallel()
	_, loop := startScriptedNodes(t)
	listener, err := transport.NewNetwork(loop, transport.Config{}).Listen("127.0.0.1:0", &scriptedNode{
		answerCommand: func(*wire.Command) wire.CommandReply { return wire.CommandReply{IsDone: true} },
		answerOther: func(wire.Message) wire.Message {
			time.Sleep(inspectWritersTimeout * 5 / 4)
			return &wire.InspectWritersReply{Names: []string{"zone"}}
		},
	})
	require.NoError(t, err)
	check := &writerCheck{addresses: []string{listener.GetAddress()}, connected: map[string]bool{}}
	client := NewClient(check.addresses, nil)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = client.pollNodes(ctx, check)
	require.NoError(t, err)
	require.True(t, check.connected["zone"])
}
