// Package simnet implements [eventloop.Loop] and [eventloop.Network] for many
// processes on one goroutine, with virtual time and seeded faults.
//
// The same seed and the same calls give the same sequence of events. Messages
// pass through the production codec.
//
//	world := simnet.NewWorld(simnet.Config{Seed: 1})
//	server := world.StartProcess("a:1")
//	server.Listen(handler)
//	client := world.StartProcess("client")
//	client.Dial("a:1", clientHandler).Send(message)
//	world.RunUntil(time.Second, func() bool { return hasReply })
package simnet

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Delay is a distribution of durations: uniform from Minimum to Maximum, plus,
// with TailProbability, a uniform extra of up to Tail.
type Delay struct {
	Minimum, Maximum time.Duration
	TailProbability  float64
	Tail             time.Duration
}

// Draw returns one sample of d.
func (d Delay) Draw(random *rand.Rand) time.Duration {
	delay := d.Minimum
	if d.Maximum > d.Minimum {
		delay += time.Duration(random.Int64N(int64(d.Maximum - d.Minimum)))
	}
	if d.Tail > 0 && random.Float64() < d.TailProbability {
		delay += time.Duration(random.Int64N(int64(d.Tail)))
	}
	return delay
}

// Config describes a World. A zero field takes its default.
type Config struct {
	Seed uint64
	// NetworkDelay is the one-way latency. Default: 50 to 250 µs.
	NetworkDelay Delay
	// LinkJitter adds to NetworkDelay. Each direction of a connection draws it anew after each JitterInterval.
	LinkJitter     Delay
	JitterInterval time.Duration
	// GetDistance, if set, returns what the way between two addresses adds to NetworkDelay.
	GetDistance func(from, to string) time.Duration
	// FirstDialDelay adds to the first connection between two addresses, as the setup of a tunnel does.
	FirstDialDelay Delay
	// BlockingDelay is drawn twice for each RunBlocking call: until work runs,
	// and from then until done runs. Default: 50 to 500 µs.
	BlockingDelay Delay
	// BatchDelay is the time from the first Defer call to the end of the batch.
	// Default: up to 20 µs.
	BatchDelay Delay
	// DeadPeerTimeout ends a connection whose peer is unreachable. Default: 10 s.
	DeadPeerTimeout time.Duration
	// SocketBufferBytes is the undelivered data that GetQueuedBytes does not
	// count. Default: 64 KiB.
	SocketBufferBytes int
	// MaxQueuedBytes is the send queue limit of a connection. Default: 64 MiB.
	MaxQueuedBytes int
	// HasClockDrift gives each process an oscillator of its own rate, and an NTP daemon that slews its clock.
	HasClockDrift bool
}

// World owns the virtual clock, the processes and the network between them.
// It is not safe for concurrent use.
type World struct {
	// Config may be changed between events.
	Config Config
	// ResolveAddress, if set, returns the address of the process that a dial of address reaches from the process at from.
	ResolveAddress func(from, address string) string
	// ShouldStall, if set, stalls one direction of a connection that has delivered byteCount bytes.
	ShouldStall func(from, to string, byteCount uint64) bool
	// OnSend, if set, observes each message as it is sent. It must not retain message.
	OnSend func(from, to string, message wire.Message)
	// OnDeliver, if set, observes each message just before its handler does.
	OnDeliver func(from, to string, message wire.Message)

	now                         time.Duration
	random                      *rand.Rand
	queue                       eventQueue
	codec                       wire.Codec
	buffer                      []byte
	processes                   map[string]*Process
	blockedLinks, rejectedLinks map[link]struct{}
	// linkReadyAt holds the end of Config.FirstDialDelay for each pair of addresses, the lower one first.
	linkReadyAt map[link]time.Duration
	shouldHold  func(from, to string, message wire.Message) bool
	// stalled holds the endpoints whose next packet waits for a fault to end.
	stalled []*endpoint
	// runningQueued is the event that has just had its turn in a run queue.
	runningQueued *event
	eventCount    uint64
	traceHash     uint64
}

// NewWorld returns a World at time zero, with no processes.
func NewWorld(config Config) *World {
	config.NetworkDelay = cmp.Or(config.NetworkDelay, Delay{Minimum: 50 * time.Microsecond, Maximum: 250 * time.Microsecond})
	config.BlockingDelay = cmp.Or(config.BlockingDelay, Delay{Minimum: 50 * time.Microsecond, Maximum: 500 * time.Microsecond})
	config.BatchDelay = cmp.Or(config.BatchDelay, Delay{Maximum: 20 * time.Microsecond})
	config.DeadPeerTimeout = cmp.Or(config.DeadPeerTimeout, 10*time.Second)
	config.SocketBufferBytes = cmp.Or(config.SocketBufferBytes, 64<<10)
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, 64<<20)
	return &World{
		Config:       config,
		random:       rand.New(rand.NewPCG(config.Seed, 0x72696e676b76)),
		processes:    map[string]*Process{},
		blockedLinks: map[link]struct{}{}, rejectedLinks: map[link]struct{}{},
		linkReadyAt: map[link]time.Duration{},
	}
}

// Now returns the virtual time since the World was created.
func (w *World) Now() time.Duration { return w.now }

// Random returns the generator that the World itself draws from.
func (w *World) Random() *rand.Rand { return w.random }

// After runs callback after delay, outside every process.
func (w *World) After(delay time.Duration, callback func()) {
	w.schedule(delay, &event{callback: callback})
}

// GetEventCount returns the number of callbacks run so far.
func (w *World) GetEventCount() uint64 { return w.eventCount }

// GetTraceHash returns a hash of the time of every event and the bytes of every
// message so far. Two runs of one seed must give the same hash.
func (w *World) GetTraceHash() uint64 { return w.traceHash }

// RunFor runs every event of the next duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone returns true or timeout passes, and reports
// whether isDone returned true. It calls isDone after every event.
func (w *World) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := w.now + timeout
	for !isDone() {
		if len(w.queue.entries) == 0 || w.queue.entries[0].time > deadline {
			w.now = deadline
			return false
		}
		entry := w.queue.pop()
		w.now = entry.time
		w.runEvent(entry.event)
	}
	return true
}

func (w *World) runEvent(next *event) {
	if next.callback == nil {
		return
	}
	if process := next.process; process != nil {
		if process.isCrashed {
			return
		}
		if process.isPaused || process.isParked {
			process.backlog = append(process.backlog, next)
			return
		}
		// Blocking work has a thread of its own.
		if next.work == nil && process.waitForCPU(next, false) {
			return
		}
	}
	w.eventCount++
	w.addToTrace(uint64(w.now))
	next.callback()
}

func (w *World) schedule(delay time.Duration, next *event) {
	w.queue.push(w.now+max(delay, 0), next)
}

func (w *World) addToTrace(value uint64) {
	w.traceHash = (w.traceHash<<5 | w.traceHash>>59 ^ value) * 0x9e3779b97f4a7c15
}
