package simnet

import (
	"time"

	"github.com/gammazero/deque"
)

const (
	// segmentBytes is the unit in which connections take turns on a link.
	segmentBytes = 8 << 10
	// turnBytes is what a process with a finite CPU reads from one connection before the next event.
	turnBytes = 256 << 10
)

// Hardware limits the speed of a process. A zero field means no limit.
type Hardware struct {
	// MessageTime and KibibyteTime are the CPU time to send or receive a message, and each KiB of it.
	MessageTime, KibibyteTime time.Duration
	// SocketTime is the time of a finite CPU for one turn of reading a connection, and for one batch's write to it.
	SocketTime time.Duration
	// ClientBatchTime makes a finite CPU a server's: it runs all other ready events after each such time for its clients and accepts.
	ClientBatchTime time.Duration
	// ConnectionTime is the time of a finite CPU to dial or accept a connection.
	ConnectionTime time.Duration
	// HandshakeTime is how long each dial of the process stays in eventloop.PhaseHandshake.
	HandshakeTime time.Duration
	// StallTime is for how long a finite CPU is taken away, as by a hypervisor, after each StallInterval.
	StallTime, StallInterval Delay
	// LinkBytesPerSecond and LinkDelay apply to each direction.
	LinkBytesPerSecond int
	LinkDelay          Delay
	// DiskBytesPerSecond is shared by all requests. SyncTime adds to each durable one, in parallel.
	DiskBytesPerSecond int
	SyncTime           time.Duration
	// IsSyncSerial makes a durable request wait for the running flush, and share the next one.
	IsSyncSerial bool
}

// NewServerHardware returns about the costs of a node or relay that gets cpuShare of a core. At 0.1 a small request and its reply take 0.3 ms.
func NewServerHardware(cpuShare float64) Hardware {
	scale := func(duration time.Duration) time.Duration { return time.Duration(float64(duration) / cpuShare) }
	return Hardware{
		MessageTime: scale(3 * time.Microsecond), KibibyteTime: scale(time.Microsecond), SocketTime: scale(12 * time.Microsecond),
		ConnectionTime: scale(150 * time.Microsecond), ClientBatchTime: 3 * time.Millisecond,
	}
}

// resource serves one request at a time.
type resource struct{ freeAt time.Duration }

// reserve returns the end of a request for duration that arrives at now.
func (r *resource) reserve(now, duration time.Duration) time.Duration {
	r.freeAt = max(r.freeAt, now) + duration
	return r.freeAt
}

func (r *resource) reserveBytes(now time.Duration, byteCount, bytesPerSecond int) time.Duration {
	if bytesPerSecond == 0 {
		return now
	}
	return r.reserve(now, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
}

// resources is the state of a process's Hardware.
type resources struct {
	cpu, egress, ingress, disk resource
	// runQueue and clientQueue hold the events that wait for cpu. A call of runNextEvent is scheduled while either has one.
	runQueue, clientQueue deque.Deque[*event]
	// Under Hardware.ClientBatchTime, a batch runs the first batchEventCount events of runQueue, and then clientQueue until clientBatchEnd.
	batchEventCount int
	clientBatchEnd  time.Duration
	// batchNumber changes with each batch, or else with each event that finds cpu idle.
	batchNumber uint64
	nextStall   time.Duration
	// ioEnd is when the disk requests of the running blocking work end.
	ioEnd time.Duration
	// flushEnd is the end of the last flush under Hardware.IsSyncSerial.
	flushEnd time.Duration
}

// ChargeDisk makes the running work of RunBlocking last as long as a disk request of byteCount.
func (p *Process) ChargeDisk(byteCount int, isDurable bool) {
	r := &p.resources
	r.ioEnd = max(r.ioEnd, r.disk.reserveBytes(p.world.now, byteCount, p.Hardware.DiskBytesPerSecond))
	switch {
	case !isDurable:
	case !p.Hardware.IsSyncSerial:
		r.ioEnd += p.Hardware.SyncTime
	case r.ioEnd <= r.flushEnd-p.Hardware.SyncTime:
		r.ioEnd = r.flushEnd
	default:
		r.flushEnd = max(r.flushEnd, r.ioEnd) + p.Hardware.SyncTime
		r.ioEnd = r.flushEnd
	}
}

// chargeMessage returns when the CPU has handled a message of byteCount. p may be nil.
func (p *Process) chargeMessage(now time.Duration, byteCount int) time.Duration {
	if p == nil || byteCount == 0 {
		return now
	}
	if r, random := &p.resources, p.world.random; now >= r.nextStall && p.Hardware.StallTime != (Delay{}) {
		r.nextStall = r.cpu.reserve(now, p.Hardware.StallTime.Draw(random)) + p.Hardware.StallInterval.Draw(random)
	}
	return p.resources.cpu.reserve(now, p.Hardware.MessageTime+p.Hardware.KibibyteTime*time.Duration(byteCount)>>10)
}

func (p *Process) hasFiniteCPU() bool {
	return p != nil && p.Hardware.MessageTime+p.Hardware.KibibyteTime > 0
}

// waitForCPU reports whether it has queued next, because the CPU is busy. p may be nil.
func (p *Process) waitForCPU(next *event, isClient bool) bool {
	if !p.hasFiniteCPU() || p.world.runningQueued == next {
		return false
	}
	r := &p.resources
	if r.runQueue.Len()+r.clientQueue.Len() == 0 {
		if r.batchNumber++; r.cpu.freeAt <= p.world.now {
			return false
		}
		p.world.After(r.cpu.freeAt-p.world.now, p.runNextEvent)
	}
	if isClient && p.Hardware.ClientBatchTime > 0 {
		r.clientQueue.PushBack(next)
	} else {
		r.runQueue.PushBack(next)
	}
	return true
}

func (p *Process) runNextEvent() {
	world, r := p.world, &p.resources
	queue := p.chooseQueue()
	world.runningQueued = queue.Front()
	world.runEvent(world.runningQueued)
	world.runningQueued = nil
	if queue.PopFront(); r.runQueue.Len()+r.clientQueue.Len() > 0 {
		world.After(r.cpu.freeAt-world.now, p.runNextEvent)
	}
}

// GetUnreadClientCount implements eventloop.InputMeter. It is zero without Hardware.ClientBatchTime.
func (p *Process) GetUnreadClientCount() int { return p.resources.clientQueue.Len() }

// chooseQueue returns the queue of the next event. One of the two has an event.
func (p *Process) chooseQueue() *deque.Deque[*event] {
	r, now := &p.resources, p.world.now
	if r.batchEventCount == 0 && r.clientBatchEnd == 0 {
		r.clientBatchEnd = now + p.Hardware.ClientBatchTime
	}
	if r.batchEventCount == 0 && (r.clientQueue.Len() == 0 || now > r.clientBatchEnd) {
		r.batchEventCount, r.clientBatchEnd = r.runQueue.Len(), 0
		r.batchNumber++
	}
	if r.batchEventCount == 0 {
		return &r.clientQueue
	}
	r.batchEventCount--
	return &r.runQueue
}

// waitForReceiver reports whether it has queued the delivery of e at its receiver, and otherwise charges that for a read.
func (e *endpoint) waitForReceiver() bool {
	receiver, isClient := e.peer.process, e.peer.isClient
	if listening := e.world.processes[e.remoteAddress]; receiver == nil && listening.isRunning() && listening.Hardware.ClientBatchTime > 0 {
		receiver, isClient = listening, true
	}
	if receiver.waitForCPU(&e.delivery, isClient) {
		return true
	}
	if receiver != nil && receiver.Hardware.SocketTime > 0 {
		receiver.resources.cpu.reserve(e.world.now, receiver.Hardware.SocketTime)
	}
	return false
}

// chargeWrite charges the sender of e for the first packet of each batch.
func (e *endpoint) chargeWrite() {
	if p := e.process; p != nil && p.Hardware.SocketTime > 0 && e.writeBatchNumber != p.resources.batchNumber {
		e.writeBatchNumber = p.resources.batchNumber
		p.resources.cpu.reserve(e.world.now, p.Hardware.SocketTime)
	}
}

// transmitSegment reports whether it has scheduled the delivery after a further segment of next,
// which is the first packet of e.
func (e *endpoint) transmitSegment(next *packet) bool {
	sender, receiver, now := e.process, e.peer.process, e.world.now
	if sender == nil || receiver == nil || sender.Hardware.LinkBytesPerSecond+receiver.Hardware.LinkBytesPerSecond == 0 {
		return false
	}
	// Part of a message is progress too.
	if next.transmittedBytes > 0 {
		e.peer.progress.ReceivedBytes++
		if e.peer.recordArrival(true); next.isFragment {
			e.receiveAcknowledgement()
		}
	}
	byteCount := min(next.byteCount-next.transmittedBytes, segmentBytes)
	if byteCount == 0 {
		return false
	}
	next.transmittedBytes += byteCount
	// Small messages share a segment.
	for index := e.firstPacket + 1; index < len(e.packets) && next.transmittedBytes == next.byteCount; index++ {
		if next = &e.packets[index]; next.arrival > now || byteCount+next.byteCount > segmentBytes {
			break
		}
		byteCount, next.transmittedBytes = byteCount+next.byteCount, next.byteCount
	}
	end := max(sender.resources.egress.reserveBytes(now, byteCount, sender.Hardware.LinkBytesPerSecond),
		receiver.resources.ingress.reserveBytes(now, byteCount, receiver.Hardware.LinkBytesPerSecond))
	e.world.schedule(end-now, &e.delivery)
	return true
}
