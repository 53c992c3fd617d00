package simnet

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

type recorder struct {
	received   []uint64
	closeCause error
	isEcho     bool
}

func (r *recorder) HandleMessage(connection eventloop.Connection, message wire.Message) {
	r.received = append(r.received, message.(*wire.Hello).RingVersion)
	if r.isEcho {
		connection.Send(message)
	}
}

func (r *recorder) HandleClose(_ eventloop.Connection, cause error) { r.closeCause = cause }

type fixture struct {
	*World
	server, client               *Process
	serverHandler, clientHandler *recorder
	connection                   eventloop.Connection
	sent                         []uint64
}

func newFixture(seed uint64) *fixture {
	f := &fixture{World: NewWorld(Config{Seed: seed}), serverHandler: &recorder{isEcho: true}, clientHandler: &recorder{}}
	f.server, f.client = f.StartProcess("server"), f.StartProcess("client")
	f.server.Listen(f.serverHandler)
	f.connection = f.client.Dial("server", f.clientHandler)
	f.RunFor(time.Millisecond)
	return f
}

func (f *fixture) sendMessages(count int) {
	for range count {
		f.sent = append(f.sent, uint64(len(f.sent)))
		f.connection.Send(&wire.Hello{RingVersion: f.sent[len(f.sent)-1]})
	}
}

func (f *fixture) checkCounts(t *testing.T, serverCount, clientCount int) {
	t.Helper()
	if !slices.Equal(f.serverHandler.received, f.sent[:serverCount]) || !slices.Equal(f.clientHandler.received, f.sent[:clientCount]) {
		t.Fatalf("server received %v and client %v, expected the first %d and %d", f.serverHandler.received, f.clientHandler.received, serverCount, clientCount)
	}
}

func TestTemporaryFaultsDelayMessagesInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		start, end  func(*fixture)
		serverCount int
	}{
		"pause":   {func(f *fixture) { f.server.Pause() }, func(f *fixture) { f.server.Resume() }, 0},
		"one-way": {func(f *fixture) { f.Block("server", "client") }, func(f *fixture) { f.Unblock("server", "client") }, 20},
		"stall":   {func(f *fixture) { f.client.StallRandomConnection(1500 * time.Millisecond) }, func(*fixture) {}, 0},
		"hold": {func(f *fixture) {
			f.HoldMessages(func(from, _ string, message wire.Message) bool {
				return from == "server" || message.(*wire.Hello).RingVersion == 5
			})
		}, func(f *fixture) { f.Heal() }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(1)
			test.start(f)
			f.sendMessages(20)
			f.RunFor(time.Second)
			f.checkCounts(t, test.serverCount, 0)
			test.end(f)
			f.RunFor(time.Minute)
			f.checkCounts(t, 20, 20)
			if f.clientHandler.closeCause != nil {
				t.Fatalf("connection closed: %v", f.clientHandler.closeCause)
			}
		})
	}
}

func TestPeerLearnsOfFailure(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(*fixture)
		expected error
	}{
		"kill":      {func(f *fixture) { f.server.Kill() }, ErrReset},
		"reset":     {func(f *fixture) { f.server.ResetConnections("") }, ErrReset},
		"power off": {func(f *fixture) { f.server.PowerOff() }, ErrTimeout},
		"reboot":    {func(f *fixture) { f.server.PowerOff(); f.StartProcess("server").Listen(&recorder{}) }, ErrReset},
		"partition": {func(f *fixture) { f.Partition([]string{"server"}, []string{"client"}) }, ErrTimeout},
		"overflow":  {func(f *fixture) { f.Config.MaxQueuedBytes = 4 }, ErrQueueFull},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(2)
			test.inject(f)
			f.sendMessages(3)
			f.RunFor(time.Minute)
			if !errors.Is(f.clientHandler.closeCause, test.expected) {
				t.Fatalf("close cause is %v, expected %v", f.clientHandler.closeCause, test.expected)
			}
		})
	}
}

func TestCloseDeliversQueuedMessages(t *testing.T) {
	f := newFixture(3)
	f.sendMessages(5)
	f.connection.Close()
	f.RunFor(time.Second)
	f.checkCounts(t, 5, 0)
	if !errors.Is(f.serverHandler.closeCause, ErrClosed) || f.clientHandler.closeCause != nil {
		t.Fatalf("close causes are %v and %v, expected ErrClosed and nil", f.serverHandler.closeCause, f.clientHandler.closeCause)
	}
}

func TestCallbackOrderAndCrash(t *testing.T) {
	f := newFixture(4)
	var calls []string
	newCallback := func(name string) func() { return func() { calls = append(calls, name) } }
	f.server.After(0, newCallback("stopped")).Stop()
	f.server.After(0, newCallback("timer"))
	f.server.Defer(newCallback("deferred"))
	f.server.RunBlocking(newCallback("work"), newCallback("done"))
	f.RunUntil(time.Second, func() bool { return len(calls) == 3 })
	f.server.PowerOff()
	f.RunFor(time.Second)
	if expected := []string{"timer", "deferred", "work"}; !slices.Equal(calls, expected) {
		t.Fatalf("calls are %v, expected %v", calls, expected)
	}
}

func TestSeedDeterminesTrace(t *testing.T) {
	computeHash := func(seed uint64) uint64 {
		f := newFixture(seed)
		f.sendMessages(50)
		f.RunFor(time.Second)
		return f.GetTraceHash()
	}
	if first, replay, other := computeHash(5), computeHash(5), computeHash(6); first != replay || first == other {
		t.Fatalf("trace hashes are %x and %x for seed 5, and %x for seed 6", first, replay, other)
	}
}
