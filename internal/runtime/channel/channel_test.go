package channel

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// recorder describes the events of channels, and returns each message to its sender if it echoes.
type recorder struct {
	events []string
	echoes bool
}

func (r *recorder) HandleMessage(connection eventloop.Connection, message wire.Message) {
	r.events = append(r.events, fmt.Sprintf("%s: %v", connection.(*Channel).GetAddress(), message))
	if r.echoes {
		connection.Send(message)
	}
}

func (r *recorder) HandleClose(connection eventloop.Connection, cause error) {
	r.events = append(r.events, fmt.Sprintf("%s: %v", connection.(*Channel).GetAddress(), cause))
}

type testPair struct {
	*simnet.World
	dialer         *simnet.Process
	carrier        eventloop.Connection
	set            *Set
	client, server recorder
}

func startPair() *testPair {
	delay := simnet.Delay{Minimum: time.Millisecond, Maximum: time.Millisecond}
	p := &testPair{World: simnet.NewWorld(simnet.Config{Seed: 1, NetworkDelay: delay}), server: recorder{echoes: true}}
	listener := p.StartProcess("listener")
	listener.Listen(NewAcceptor(listener, &p.server))
	p.dialer = p.StartProcess("dialer")
	p.carrier = p.dialer.Dial("listener", &eventloop.HandlerFuncs{
		OnMessage: func(message wire.Message) { p.set.HandleMessage(message) }, OnClose: func(cause error) { p.set.Fail(cause) },
	})
	p.set = NewSet(p.dialer, p.carrier)
	return p
}

func (p *testPair) deliverMessages() { p.RunUntil(100*time.Millisecond, func() bool { return false }) }

func TestChannelsCarryAndCloseIndependently(t *testing.T) {
	p := startPair()
	first, second := p.set.Open("first", wire.FormatVersion, &p.client), p.set.Open("second", wire.FormatVersion, &p.client)
	first.Send(&wire.Suspicion{Node: 1})
	first.CloseWithReason("reason")
	first.Send(&wire.Suspicion{Node: 2})
	second.SendBulk(&wire.Suspicion{Node: 3})
	p.deliverMessages()
	require.Equal(t, []string{"first: &{1}", "first: reason", "second: &{3}"}, p.server.events)
	require.Equal(t, []string{"second: &{3}"}, p.client.events)

	p.set.Fail(errors.New("cause"))
	p.deliverMessages()
	require.Equal(t, "second: cause", p.client.events[1])
	require.Equal(t, "second: "+ErrClosed.Error(), p.server.events[3])
}

func TestTheEndOfACarrierEndsItsChannels(t *testing.T) {
	p := startPair()
	p.set.Open("first", wire.FormatVersion, &p.client)
	p.deliverMessages()
	p.dialer.Kill()
	p.deliverMessages()
	require.Equal(t, []string{"first: " + simnet.ErrReset.Error()}, p.server.events)
}

func TestASilentChannelShowsAsSilentBesideABusyOne(t *testing.T) {
	p := startPair()
	silent, busy := p.set.Open("silent", wire.FormatVersion, &p.client), p.set.Open("busy", wire.FormatVersion, &p.client)
	p.deliverMessages()
	sentAt := p.dialer.Now()
	busy.Send(&wire.Suspicion{})
	p.deliverMessages()
	require.Greater(t, busy.GetProgress().ReceivedAt, sentAt)
	require.Less(t, silent.GetProgress().ReceivedAt, sentAt)
}

func TestChannelsPastTheLimitOrWithAUsedIDAreRefused(t *testing.T) {
	p := startPair()
	for index := range MaxChannels + 1 {
		p.set.Open(fmt.Sprint(index), wire.FormatVersion, &p.client)
	}
	p.deliverMessages()
	require.Equal(t, []string{"16384: the connection has its limit of 16384 channels"}, p.client.events)
	p.carrier.Send(&wire.OpenChannel{Channel: 1})
	p.deliverMessages()
	require.Contains(t, p.client.events[1], "0: malformed message")
	require.Equal(t, p.client.events[1:], p.server.events)
}

func TestAChannelCarriesNoChannel(t *testing.T) {
	var codec wire.Codec
	_, err := codec.Decode(codec.Encode(nil, &wire.Forwarded{Message: &wire.Forwarded{Message: &wire.Hello{}}}))
	require.ErrorIs(t, err, wire.ErrMalformed)
}
