package simnet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

type countingHandler struct{ messageCount int }

func (h *countingHandler) HandleMessage(eventloop.Connection, wire.Message) { h.messageCount++ }
func (*countingHandler) HandleClose(eventloop.Connection, error)            {}

func TestHardwareLimitsTheRateOfMessages(t *testing.T) {
	for name, hardware := range map[string]Hardware{
		"CPU for each message": {MessageTime: time.Millisecond},
		"CPU for each byte":    {KibibyteTime: 100 * time.Microsecond},
		"link":                 {LinkBytesPerSecond: 10_240_000},
	} {
		world, handler := NewWorld(Config{Seed: 1}), &countingHandler{}
		receiver, sender := world.StartProcess("receiver"), world.StartProcess("sender")
		receiver.Hardware = hardware
		receiver.Listen(handler)
		connection := sender.Dial("receiver", &countingHandler{})
		for range 2000 {
			connection.Send(&wire.PrepareReply{Value: make([]byte, 10<<10)})
		}
		world.RunFor(time.Second)
		require.InDelta(t, 1000, handler.messageCount, 30, name)
	}
}

func TestDiskRequestsShareBandwidthAndOverlapTheirSyncs(t *testing.T) {
	world, doneCount := NewWorld(Config{Seed: 1}), 0
	process := world.StartProcess("node")
	process.Hardware = Hardware{DiskBytesPerSecond: 1 << 20, SyncTime: 300 * time.Millisecond}
	for range 4 {
		process.RunBlocking(func() { process.ChargeDisk(256<<10, true) }, func() { doneCount++ })
	}
	require.True(t, world.RunUntil(time.Minute, func() bool { return doneCount == 4 }))
	require.InDelta(t, 1.3, world.Now().Seconds(), 0.01)
}

func TestServerHardwareServesANeighborAheadOfWaitingClients(t *testing.T) {
	const clientCount = 1000
	world, handler, neighborHandler := NewWorld(Config{Seed: 1}), &countingHandler{}, &countingHandler{}
	server, clients := world.StartProcess("server"), world.StartProcess("clients")
	server.Hardware = NewServerHardware(0.1)
	server.Listen(handler)
	world.StartProcess("neighbor").Listen(&eventloop.HandlerFuncs{})
	neighbor := server.Dial("neighbor", neighborHandler).(*endpoint).peer
	for range clientCount {
		clients.Dial("server", &countingHandler{}).Send(&wire.Hello{})
	}
	world.RunFor(100 * time.Millisecond)
	neighbor.Send(&wire.PeerHello{})
	world.RunFor(10 * time.Millisecond)
	require.Equal(t, 1, neighborHandler.messageCount)
	require.True(t, world.RunUntil(time.Minute, func() bool { return handler.messageCount == clientCount }))
	require.InDelta(t, 1.7, world.Now().Seconds(), 0.15, "seconds for %d accepts and reads", clientCount)
}
