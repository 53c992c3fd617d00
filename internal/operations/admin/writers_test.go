package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

func TestWriterListHasConnectedNameThatControllerLacks(t *testing.T) {
	var current *ring.Ring
	known := wire.WriterStatus{Name: "known", Epoch: 1}
	node := &scriptedNode{
		answerCommand: func(*wire.Command) wire.CommandReply {
			return wire.CommandReply{IsDone: true, Writers: []wire.WriterStatus{known}}
		},
		answerOther: func(message wire.Message) wire.Message {
			if _, isHello := message.(*wire.Hello); isHello {
				return wire.NewRingUpdate(current, 0)
			}
			return &wire.InspectWritersReply{Names: []string{"known", "forgotten"}}
		},
	}
	addresses, loop := startScriptedNodes(t, node, node, node)
	loop.Call(func() {
		current = placement.NewInitial(1, []ring.Node{{Address: addresses[0], DiskID: 1}, {Address: addresses[1], DiskID: 3}, {Address: addresses[2], DiskID: 5}}).Ring
	})
	client := NewClient(addresses, nil)
	defer client.Close()
	listed, err := client.ListWriters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []WriterState{{WriterStatus: wire.WriterStatus{Name: "forgotten"}, IsConnected: true}, {WriterStatus: known, IsConnected: true}}, listed)
}
