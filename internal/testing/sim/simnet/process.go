package simnet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Process is one run of a program. It implements [eventloop.Loop] and
// [eventloop.Network]. Test code may call into it between events.
type Process struct {
	// ExtraBlockingDelay postpones the work of later RunBlocking calls: a slow disk.
	ExtraBlockingDelay time.Duration
	// Hardware may be changed between events.
	Hardware Hardware
	// FormatVersion is the newest wire format that the process offers. Lower it before the first connection.
	FormatVersion uint8

	world       *World
	address     string
	random      *rand.Rand
	clockOffset time.Duration
	// driftingClock is nil unless Config.HasClockDrift.
	driftingClock    *clock.Clock
	cutClock         *eventloop.CutClock
	listener         eventloop.Handler
	endpoints        []*endpoint
	deferred         []func()
	batchEnd         event
	fileRequests     []*fileRequest
	fileRequestCount int
	resources        resources
	// backlog holds the events that fell due while the process was paused.
	backlog             []*event
	isPaused, isCrashed bool
	// isParked stops the callbacks as isPaused does, between two polls of an application.
	isParked bool
}

// StartProcess starts a process at address. It panics if one is running there.
func (w *World) StartProcess(address string) *Process {
	if w.processes[address].isRunning() {
		panic(fmt.Sprintf("simnet: a process is already running at %q", address))
	}
	process := &Process{
		FormatVersion: wire.FormatVersion,
		world:         w,
		address:       address,
		cutClock:      eventloop.NewCutClock(false),
		random:        rand.New(rand.NewPCG(w.random.Uint64(), w.random.Uint64())),
		clockOffset:   1 + time.Duration(w.random.Int64N(1<<(20+w.random.IntN(28)))) - w.now,
	}
	if w.Config.HasClockDrift {
		process.driftingClock = newDriftingClock(w, process.clockOffset)
	}
	process.batchEnd = event{process: process, callback: process.runDeferred}
	w.processes[address] = process
	w.retryStalled()
	return process
}

func (p *Process) isRunning() bool { return p != nil && !p.isCrashed }

// GetAddress returns the address given to StartProcess.
func (p *Process) GetAddress() string { return p.address }

// GetCutClock implements eventloop.Network.
func (p *Process) GetCutClock() *eventloop.CutClock { return p.cutClock }

// Listen gives handler the connections that others dial to the process's address.
func (p *Process) Listen(handler eventloop.Handler) { p.listener = handler }

// Now implements eventloop.Loop. Each process has its own random origin.
func (p *Process) Now() time.Duration {
	if p.driftingClock != nil {
		return p.driftingClock.Read()
	}
	return p.world.now + p.clockOffset
}

// Random implements eventloop.Loop.
func (p *Process) Random() *rand.Rand { return p.random }

// After implements eventloop.Loop.
func (p *Process) After(delay time.Duration, callback func()) eventloop.Timer {
	timer := &event{process: p, callback: callback}
	if p.driftingClock != nil {
		p.delayUntilClockDeadline(delay, timer)
	}
	p.world.schedule(delay, timer)
	return timer
}

// Defer implements eventloop.Loop.
func (p *Process) Defer(callback func()) {
	if len(p.deferred) == 0 {
		p.world.schedule(p.world.Config.BatchDelay.Draw(p.world.random), &p.batchEnd)
	}
	p.deferred = append(p.deferred, callback)
}

func (p *Process) runDeferred() {
	for index := 0; index < len(p.deferred) && !p.isCrashed; index++ {
		p.deferred[index]()
	}
	clear(p.deferred)
	p.deferred = p.deferred[:0]
}

// RunBlocking implements eventloop.Loop. A crash can precede work, or fall
// between work and done.
func (p *Process) RunBlocking(work, done func()) {
	world := p.world
	step := &event{process: p, work: work}
	step.callback = func() {
		p.resources.ioEnd = world.now
		work()
		step.work, step.callback = nil, done
		world.schedule(world.Config.BlockingDelay.Draw(world.random)+p.resources.ioEnd-world.now, step)
	}
	world.schedule(world.Config.BlockingDelay.Draw(world.random)+p.ExtraBlockingDelay, step)
}

// RunOutstandingWork runs the work of every RunBlocking call that has not run it.
// Call it just before a crash, to model I/O that the crash interrupts.
func (p *Process) RunOutstandingWork() {
	outstanding := slices.Clone(p.backlog)
	for _, entry := range p.world.queue.entries {
		if entry.event.process == p {
			outstanding = append(outstanding, entry.event)
		}
	}
	for _, step := range outstanding {
		if step.work != nil {
			step.work()
		}
	}
}

// Pause stops the callbacks of the process, as SIGSTOP does. Its clock runs on,
// and its connections stay open.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause. Overdue timers run in order, and race with queued messages.
func (p *Process) Resume() {
	p.isPaused = false
	p.releaseBacklog(p.world.Config.NetworkDelay.Minimum)
}

// SetParked stops or continues the callbacks of a client loop with an eventloop.TickSchedule. Overdue timers follow most queued messages.
func (p *Process) SetParked(isParked bool) {
	wasParked := p.isParked
	if p.isParked = isParked; wasParked && !isParked {
		p.releaseBacklog(p.world.Config.NetworkDelay.Maximum)
	}
}

func (p *Process) releaseBacklog(delay time.Duration) {
	for _, overdue := range p.backlog {
		p.world.schedule(delay, overdue)
	}
	p.backlog = nil
	p.world.retryStalled()
}

// IsPaused reports whether the process is paused.
func (p *Process) IsPaused() bool { return p.isPaused }

// IsCrashed reports whether Kill or PowerOff has ended the process.
func (p *Process) IsCrashed() bool { return p.isCrashed }

// Kill ends the process as SIGKILL does: each peer gets a prefix of what was
// sent and then a reset, and dials to the address are refused.
func (p *Process) Kill() { p.crash(true) }

// PowerOff ends the process silently. A peer learns of it after
// Config.DeadPeerTimeout, or when it sends to a new process at the address.
func (p *Process) PowerOff() { p.crash(false) }

func (p *Process) crash(sendsReset bool) {
	if p.isCrashed {
		return
	}
	p.isCrashed, p.backlog = true, nil
	if !sendsReset {
		delete(p.world.processes, p.address)
	}
	for _, local := range slices.Clone(p.endpoints) {
		local.abort(sendsReset)
	}
	p.world.retryStalled()
}

// GetTimeUpperBound implements eventloop.Loop.
func (p *Process) GetTimeUpperBound() time.Duration { return p.Now() }
