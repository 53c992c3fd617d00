package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestLoopServesEverythingInCyclesAndAfterThem(t *testing.T) {
	serverLoop, clientLoop, server := NewLoop(), NewLoop(), newRecordingHandler()
	defer serverLoop.Close()
	defer clientLoop.Close()
	address := startListener(t, NewNetwork(serverLoop, Config{}), server)
	poller, timerStates := serverLoop.poller.(*epollPoller), make(chan [2]bool, 1)
	setCycle := func(cycle time.Duration) {
		serverLoop.Call(func() {
			serverLoop.pacer.cycle.Store(int64(cycle))
			serverLoop.After(5*time.Millisecond, func() {
				serverLoop.After(5*time.Millisecond, func() { timerStates <- [2]bool{poller.isCycling, poller.files.isEnabled.Load()} })
			})
		})
	}
	setCycle(time.Millisecond)
	require.Equal(t, [2]bool{true, true}, receiveValue(t, timerStates), "a loop in cycles uses io_uring, however few its batches")
	large := &wire.PrepareReply{Value: make([]byte, 4*readBufferBytes)}
	dialAndSend(NewNetwork(clientLoop, Config{}), address, newRecordingHandler(), large)
	expectMessages(t, server, []wire.Message{large})

	setCycle(0)
	require.False(t, receiveValue(t, timerStates)[0])
}
