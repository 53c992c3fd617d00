package simnet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// The causes given to HandleClose.
var (
	ErrClosed = errors.New("connection closed by peer")
	ErrReset  = errors.New("connection reset or refused")
	// ErrRefused is the reset that answers a dial to a machine on which no process listens.
	ErrRefused   = fmt.Errorf("%w: %w", ErrReset, syscall.ECONNREFUSED)
	ErrTimeout   = errors.New("connection timed out")
	ErrQueueFull = errors.New("send queue limit exceeded")
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// packet is a message, or the end of the stream if closeCause is set.
type packet struct {
	arrival    time.Duration
	message    wire.Message
	byteCount  int
	closeCause error
	// marker is the sender's at the time of Send, or nil. It travels with the message, which a test may hold back.
	marker *wire.Marker
	// isFragment marks a part of a bulk message.
	isFragment bool
	// transmittedBytes is the part of byteCount that has had its turn on a finite link.
	transmittedBytes int
}

// endpoint is one end of a connection, with the packets that it has sent and
// that have not arrived.
type endpoint struct {
	world *World
	// process and handler are nil at the accepting end until the first packet arrives.
	process                     *Process
	handler                     eventloop.Handler
	localAddress, remoteAddress string
	peer                        *endpoint
	isClosed                    bool
	// isClient marks an accepted connection on which a message for which wire.IsClientGreeting holds has arrived.
	isAccepted, isClient bool
	// writeBatchNumber is the resources.batchNumber of the last packet.
	writeBatchNumber uint64

	packets     []packet
	firstPacket int
	queuedBytes int
	bulk        bulkStream
	progress    eventloop.Progress
	delivery    event
	// isDeliveryDue is true while delivery is scheduled or the endpoint is stalled.
	isDeliveryDue bool
	// unreachableSince is when a partition first stopped the next packet, or zero.
	unreachableSince time.Duration
	// jitter is the sample of Config.LinkJitter that holds until jitterEnd.
	jitter, jitterEnd time.Duration
	// shortestDelay is the least one-way delay so far.
	shortestDelay time.Duration
}

// DialBulk implements eventloop.Network.
func (p *Process) DialBulk(address string, handler eventloop.Handler) eventloop.Connection {
	return p.Dial(address, handler)
}

// Dial implements eventloop.Network.
func (p *Process) Dial(address string, handler eventloop.Handler) eventloop.Connection {
	if p.world.ResolveAddress != nil {
		address = p.world.ResolveAddress(p.address, address)
	}
	local := &endpoint{world: p.world, process: p, handler: handler, localAddress: p.address, remoteAddress: address}
	remote := &endpoint{world: p.world, localAddress: address, remoteAddress: p.address, peer: local, isAccepted: true}
	local.peer, local.isClosed = remote, p.isCrashed
	local.delivery.callback, remote.delivery.callback = local.deliverPacket, remote.deliverPacket
	if !p.isCrashed {
		p.endpoints = append(p.endpoints, local)
		p.resources.cpu.reserve(p.world.now, p.Hardware.ConnectionTime)
		local.enqueue(packet{arrival: max(p.world.getLinkReadyTime(p.address, address), p.world.now+p.Hardware.HandshakeTime)})
		if p.Hardware.HandshakeTime > 0 {
			local.progress.EnterPhase(eventloop.PhaseHandshake, p.Now())
			p.After(p.Hardware.HandshakeTime, func() { local.progress.EnterPhase(eventloop.PhaseEstablished, p.Now()) })
		}
	}
	return local
}

func (w *World) getLinkReadyTime(from, to string) time.Duration {
	pair := link{min(from, to), max(from, to)}
	if _, exists := w.linkReadyAt[pair]; !exists && w.Config.FirstDialDelay != (Delay{}) {
		w.linkReadyAt[pair] = w.now + w.Config.FirstDialDelay.Draw(w.random)
	}
	return w.linkReadyAt[pair]
}

// Send implements eventloop.Connection. It panics on a message that the codec
// cannot decode or that exceeds wire.MaxMessageBytes.
func (e *endpoint) Send(message wire.Message) { e.sendMessage(message, e.enqueue) }

func (e *endpoint) sendMessage(message wire.Message, enqueue func(packet)) {
	if e.isClosed {
		return
	}
	world := e.world
	world.codec.ReceiverVersion = e.GetFormatVersion()
	world.buffer = world.codec.Encode(world.buffer[:0], message)
	decoded, err := world.codec.Decode(bytes.Clone(world.buffer)) // The message may refer to its encoding.
	if err != nil || len(world.buffer) > wire.MaxMessageBytes {
		panic(fmt.Sprintf("simnet: %s sent an invalid %T of %d bytes: %v", e.localAddress, message, len(world.buffer), err))
	}
	world.addToTrace(uint64(crc32.Checksum(world.buffer, castagnoliTable)))
	wasWithinLimit := e.queuedBytes+e.bulk.unsentBytes <= world.Config.MaxQueuedBytes
	enqueue(packet{message: decoded, byteCount: len(world.buffer), marker: e.process.cutClock.GetMarker()})
	if wasWithinLimit && e.queuedBytes+e.bulk.unsentBytes > world.Config.MaxQueuedBytes {
		e.failAfter(0, ErrQueueFull)
	}
	if world.OnSend != nil {
		world.OnSend(e.localAddress, e.remoteAddress, decoded)
	}
}

// GetQueuedBytes implements eventloop.Connection.
func (e *endpoint) GetQueuedBytes() int {
	return e.bulk.unsentBytes + max(0, e.queuedBytes-e.world.Config.SocketBufferBytes)
}

// GetFormatVersion implements eventloop.Connection.
func (e *endpoint) GetFormatVersion() uint8 {
	if e.process == nil || e.peer.process == nil {
		return wire.MinFormatVersion
	}
	return min(e.process.FormatVersion, e.peer.process.FormatVersion)
}

// Close implements eventloop.Connection.
func (e *endpoint) Close() {
	if !e.isClosed {
		for len(e.bulk.unsent) > 0 {
			e.sendFragment()
		}
		e.markClosed()
		e.enqueue(packet{closeCause: ErrClosed})
	}
}

func (e *endpoint) markClosed() {
	e.isClosed, e.bulk = true, bulkStream{}
	if e.process != nil {
		e.process.endpoints = slices.DeleteFunc(e.process.endpoints, func(other *endpoint) bool { return other == e })
	}
}

// abort closes e and loses a random suffix of its undelivered packets.
func (e *endpoint) abort(sendsReset bool) {
	e.markClosed()
	keptLength := e.firstPacket + e.world.random.IntN(len(e.packets)-e.firstPacket+1)
	for _, lost := range e.packets[keptLength:] {
		e.queuedBytes -= lost.byteCount
	}
	e.packets = e.packets[:keptLength]
	if sendsReset {
		e.enqueue(packet{closeCause: ErrReset})
	} else {
		e.peer.failAfter(e.world.Config.DeadPeerTimeout, ErrTimeout)
	}
}

// failAfter aborts e after delay, unless it is closed by then, and tells its handler.
func (e *endpoint) failAfter(delay time.Duration, cause error) {
	e.world.schedule(delay, &event{process: e.process, callback: func() { e.fail(cause) }})
}

func (e *endpoint) fail(cause error) {
	if e.isClosed {
		return
	}
	e.abort(true)
	if e.handler != nil {
		e.handler.HandleClose(e, cause)
	}
}

func (e *endpoint) enqueue(next packet) {
	e.chargeWrite()
	next.arrival = max(next.arrival, e.process.chargeMessage(e.world.now, next.byteCount)) + e.drawDelay()
	e.packets = append(e.packets, next)
	e.queuedBytes += next.byteCount
	e.scheduleDelivery()
}

// drawDelay returns the latency of the next packet of e.
func (e *endpoint) drawDelay() time.Duration {
	world := e.world
	if world.now >= e.jitterEnd {
		e.jitter, e.jitterEnd = world.Config.LinkJitter.Draw(world.random), world.now+world.Config.JitterInterval
	}
	delay := e.jitter + world.Config.NetworkDelay.Draw(world.random)
	for _, end := range []*Process{e.process, e.peer.process} {
		if end != nil {
			delay += end.Hardware.LinkDelay.Draw(world.random)
		}
	}
	if world.Config.GetDistance != nil {
		delay += world.Config.GetDistance(e.localAddress, e.remoteAddress)
	}
	e.shortestDelay = min(cmp.Or(e.shortestDelay, delay), delay)
	return delay
}

// GetPath implements eventloop.PathMeter.
func (e *endpoint) GetPath() eventloop.Path {
	return eventloop.Path{ShortestRoundTrip: e.shortestDelay + e.peer.shortestDelay}
}

// CheckReachability implements eventloop.ReachabilityChecker. The kernel of a paused or busy process acknowledges, as does one with held messages.
func (e *endpoint) CheckReachability(time.Duration) bool {
	world, receiver := e.world, cmp.Or(e.peer.process, e.world.processes[e.remoteAddress])
	return receiver.isRunning() && !world.IsBlocked(e.localAddress, e.remoteAddress) && !world.IsBlocked(e.remoteAddress, e.peer.remoteAddress) &&
		(world.ShouldStall == nil || !world.ShouldStall(e.localAddress, e.remoteAddress, e.peer.progress.ReceivedBytes))
}

func (e *endpoint) scheduleDelivery() {
	if e.firstPacket == len(e.packets) {
		e.packets, e.firstPacket = e.packets[:0], 0
	} else if !e.isDeliveryDue {
		e.isDeliveryDue = true
		e.world.schedule(e.packets[e.firstPacket].arrival-e.world.now, &e.delivery)
	}
}

// deliverPacket hands the next packet to the peer, or stalls e. A peer with a finite CPU takes several in one turn.
func (e *endpoint) deliverPacket() {
	world := e.world
	for deliveredBytes := 0; e.firstPacket < len(e.packets); {
		first := &e.packets[e.firstPacket]
		switch {
		case first.arrival > world.now || deliveredBytes >= turnBytes:
			world.schedule(first.arrival-world.now, &e.delivery)
			return
		case !e.canDeliver(first.message):
			world.stalled = append(world.stalled, e)
			return
		case e.transmitSegment(first) || deliveredBytes == 0 && e.waitForReceiver():
			return
		}
		next := *first
		*first = packet{}
		e.firstPacket++
		e.queuedBytes -= next.byteCount
		deliveredBytes += max(next.byteCount, 1)
		continuesTurn := e.peer.process.hasFiniteCPU()
		if !continuesTurn {
			e.isDeliveryDue = false
			e.scheduleDelivery()
		}
		if next.isFragment {
			e.handleFragmentArrival(next)
		}
		e.peer.progress.ReceivedBytes += uint64(next.byteCount)
		e.peer.recordArrival(next.isFragment && next.message == nil || e.hasWaitingPacket())
		e.peer.process.chargeMessage(world.now, next.byteCount)
		if e.peer.receivePacket(next); !continuesTurn {
			return
		}
	}
	e.isDeliveryDue = false
	e.scheduleDelivery()
}

// hasWaitingPacket reports whether the next packet of e would have arrived but for the speed of the link.
func (e *endpoint) hasWaitingPacket() bool {
	return e.firstPacket < len(e.packets) && e.packets[e.firstPacket].arrival < e.world.now
}

func (e *endpoint) recordArrival(isPartial bool) {
	if e.process != nil {
		e.progress.RecordArrival(e.process.Now(), isPartial)
	}
}

func (e *endpoint) canDeliver(message wire.Message) bool {
	world := e.world
	receiver := e.peer.process
	if !receiver.isRunning() {
		receiver = world.processes[e.remoteAddress]
	}
	if receiver == nil || world.IsBlocked(e.localAddress, e.remoteAddress) {
		e.startDeadPeerTimer()
		return false
	}
	e.unreachableSince = 0
	if e.peer.isClosed || receiver.isCrashed {
		return true
	}
	if world.ShouldStall != nil && world.ShouldStall(e.localAddress, e.remoteAddress, e.peer.progress.ReceivedBytes) {
		return false
	}
	return !receiver.isPaused && !receiver.isParked && (message == nil || world.shouldHold == nil || !world.shouldHold(e.localAddress, e.remoteAddress, message))
}

func (e *endpoint) startDeadPeerTimer() {
	if e.unreachableSince != 0 {
		return
	}
	since := e.world.now + 1
	e.unreachableSince = since
	e.world.After(e.world.Config.DeadPeerTimeout, func() {
		if e.unreachableSince != since {
			return
		}
		e.packets, e.firstPacket, e.queuedBytes, e.bulk = nil, 0, 0, bulkStream{isInFlight: true}
		e.failAfter(0, ErrTimeout)
		e.peer.failAfter(0, ErrTimeout)
	})
}

func (e *endpoint) receivePacket(next packet) {
	if e.process == nil && !e.isClosed {
		_, isRejected := e.world.rejectedLinks[link{e.remoteAddress, e.localAddress}]
		if process := e.world.processes[e.localAddress]; process.isRunning() && process.listener != nil && !isRejected {
			e.process, e.handler = process, process.listener
			process.endpoints = append(process.endpoints, e)
			process.resources.cpu.reserve(e.world.now, process.Hardware.ConnectionTime)
		} else {
			e.isClosed = true
			e.enqueue(packet{closeCause: ErrRefused})
		}
	}
	switch {
	case e.isClosed:
		if !e.peer.isClosed && e.firstPacket == len(e.packets) {
			e.enqueue(packet{closeCause: ErrReset})
		}
	case next.closeCause != nil:
		e.markClosed()
		e.handler.HandleClose(e, next.closeCause)
	case next.message != nil:
		if next.marker != nil {
			e.process.cutClock.Raise(next.marker)
		}
		if e.world.OnDeliver != nil {
			e.world.OnDeliver(e.remoteAddress, e.localAddress, next.message)
		}
		e.isClient = e.isClient || e.isAccepted && wire.IsClientGreeting(next.message)
		e.handler.HandleMessage(e, next.message)
		overwriteBorrowed(next.message)
	}
}
