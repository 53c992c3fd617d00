package transport

import (
	"cmp"
	"container/list"
	"fmt"
	"math"
	"math/bits"
	"time"
)

// A server reads a client's large message only once it has reserved memory for all of it. Other messages wait in their sockets,
// in the order of their arrival at their pool, so every message that is read also ends. See journal/decisions/connection-storms.md.
const (
	// maxUnreservedBytes is the largest message that needs no reservation, and the size of a read while a connection waits.
	maxUnreservedBytes = 8 << 10
	// clientReadBytes is the size of any other read outside a reserved message. A relay's requests in it take about maxClientReadTime.
	clientReadBytes = 32 << 10
	// reservationCheckInterval is the period of checkReservations while a connection waits.
	reservationCheckInterval = time.Second
	// A connection that receives under minReservedProgressBytes in maxStalledCheckCount checks loses its reservation to those that wait.
	minReservedProgressBytes, maxStalledCheckCount = 16 << 10, 5
)

// reservationPools divides the memory that may be reserved, so that slow senders delay no much smaller message, and no relay, whose
// connection carries many clients. A message takes the first pool that accepts it and has space, or else waits at the first that accepts it.
// Freed space goes to the oldest waiting message that its pool accepts, wherever that waits.
var reservationPools = [...]struct {
	isForRelays   bool
	maxFrameBytes int
	// divisor is the inverse of the pool's share of Config.MaxBufferedBytes.
	divisor int
}{
	{isForRelays: true, maxFrameBytes: math.MaxInt, divisor: 8},
	{maxFrameBytes: 128 << 10, divisor: 16},
	{maxFrameBytes: 1 << 20, divisor: 16},
	{maxFrameBytes: math.MaxInt, divisor: 2},
}

// reservation is a connection's claim on memory for the partial frame of parser. The zero value is none.
type reservation struct {
	parser    *frameParser
	byteCount int
	// element is in queue.waiting if isWaiting, and otherwise in queue.granted.
	queue     *reservationQueue
	element   *list.Element
	isWaiting bool
	// waitNumber orders the waiting reservations of all pools.
	waitNumber uint64
	// stalledCheckCount counts the checks since the connection had received checkedBytes.
	stalledCheckCount int
	checkedBytes      uint64
}

func (r *reservation) isGranted() bool { return r.parser != nil && !r.isWaiting }

// reservationQueue holds the connections that have a reservation in one pool, oldest first.
type reservationQueue struct {
	granted, waiting       list.List
	grantedBytes, maxBytes int
	poolIndex              int
}

// reservationState has a Network's queue for each of reservationPools.
type reservationState struct {
	queues        [len(reservationPools)]reservationQueue
	waitCount     uint64
	hasCheckTimer bool
}

func newReservationState(maxBufferedBytes int) *reservationState {
	state := &reservationState{}
	for index, pool := range reservationPools {
		state.queues[index].poolIndex, state.queues[index].maxBytes = index, maxBufferedBytes/pool.divisor
	}
	return state
}

func (s *reservationState) countWaiting() (waitingCount int) {
	for index := range s.queues {
		waitingCount += s.queues[index].waiting.Len()
	}
	return waitingCount
}

// getReadLimit returns how many bytes of c may be read next. It keeps small what a connection has in memory when it starts to wait.
func (c *Connection) getReadLimit() int {
	if !c.isClient {
		return readBufferBytes
	}
	limit := clientReadBytes
	if c.network.reservations.countWaiting() > 0 {
		limit = maxUnreservedBytes
	}
	if r := &c.reservation; r.isGranted() {
		limit = max(limit, c.getFrameSize(r.parser, r.parser.partialFrame)-len(r.parser.partialFrame))
	}
	return min(limit, readBufferBytes)
}

// reserveMemory follows a read. If that has ended inside a large message, it reserves the message's buffer, or stops reading.
func (c *Connection) reserveMemory() {
	if !c.isClient || c.isClosed || c.reservation.parser != nil {
		return
	}
	parser := &c.parser
	if c.bulk != nil && c.getFrameSize(&c.bulk.parser, c.bulk.parser.partialFrame) > c.getFrameSize(parser, parser.partialFrame) {
		parser = &c.bulk.parser
	}
	frameBytes := c.getFrameSize(parser, parser.partialFrame)
	if frameBytes <= maxUnreservedBytes {
		return
	}
	c.reservation = reservation{parser: parser, byteCount: 1 << bits.Len(uint(frameBytes-1))} // the capacity of a pooled buffer
	var firstQueue *reservationQueue
	state := c.network.reservations
	for index := range state.queues {
		queue := &state.queues[index]
		if !queue.canAccept(c) {
			continue
		}
		if queue.waiting.Len() == 0 && queue.canGrant(c) {
			queue.grantReservation(c)
			return
		}
		firstQueue = cmp.Or(firstQueue, queue)
	}
	c.reservation.queue, c.reservation.element, c.reservation.isWaiting = firstQueue, firstQueue.waiting.PushBack(c), true
	state.waitCount++
	c.reservation.waitNumber = state.waitCount
	c.socket.setReading(false)
	c.network.scheduleReservationCheck()
}

func (q *reservationQueue) canAccept(c *Connection) bool {
	pool := reservationPools[q.poolIndex]
	return (c.isRelay || !pool.isForRelays) && c.reservation.byteCount <= pool.maxFrameBytes
}

// findOldestWaiter returns the oldest connection at the front of any queue that the pool of target accepts, or nil.
func (s *reservationState) findOldestWaiter(target *reservationQueue) (oldest *Connection) {
	for index := range s.queues {
		if first := s.queues[index].waiting.Front(); first != nil {
			if c := first.Value.(*Connection); target.canAccept(c) && (oldest == nil || c.reservation.waitNumber < oldest.reservation.waitNumber) {
				oldest = c
			}
		}
	}
	return oldest
}

func (q *reservationQueue) canGrant(c *Connection) bool {
	return q.grantedBytes == 0 || q.grantedBytes+c.reservation.byteCount <= q.maxBytes
}

func (q *reservationQueue) grantReservation(c *Connection) {
	r := &c.reservation
	r.queue, r.element, r.isWaiting, r.checkedBytes = q, q.granted.PushBack(c), false, c.progress.ReceivedBytes
	q.grantedBytes += r.byteCount
}

// endReservation follows the end of the reserved frame or of c, and resumes the connections that then fit.
func (c *Connection) endReservation() {
	queue, ended := c.reservation.queue, c.reservation
	if queue == nil {
		return
	}
	if c.reservation = (reservation{}); ended.isWaiting {
		queue.waiting.Remove(ended.element)
		c.socket.setReading(true)
	} else {
		queue.granted.Remove(ended.element)
		queue.grantedBytes -= ended.byteCount
	}
	c.network.reservations.resumeWaiters()
}

func (s *reservationState) resumeWaiters() {
	for index := range s.queues {
		queue := &s.queues[index]
		for resumed := s.findOldestWaiter(queue); resumed != nil && queue.canGrant(resumed); resumed = s.findOldestWaiter(queue) {
			resumed.reservation.queue.waiting.Remove(resumed.reservation.element)
			queue.grantReservation(resumed)
			resumed.socket.setReading(true)
		}
	}
}

func (n *Network) scheduleReservationCheck() {
	if state := n.reservations; !state.hasCheckTimer && state.countWaiting() > 0 {
		state.hasCheckTimer = true
		n.loop.After(reservationCheckInterval, func() {
			state.hasCheckTimer = false
			n.checkReservations()
			n.scheduleReservationCheck()
		})
	}
}

func (n *Network) checkReservations() {
	for index := range n.reservations.queues {
		n.checkReservationQueue(&n.reservations.queues[index])
	}
}

// checkReservationQueue shows the waiting clients that the server runs, and closes the connections that hold their memory without progress.
func (n *Network) checkReservationQueue(queue *reservationQueue) {
	waitingConnections := listConnections(&queue.waiting)
	if len(waitingConnections) == 0 {
		return
	}
	for _, waiting := range waitingConnections {
		waiting.sendAcknowledgement(0)
	}
	for _, holder := range listConnections(&queue.granted) {
		r := &holder.reservation
		if r.stalledCheckCount++; holder.progress.ReceivedBytes-r.checkedBytes >= minReservedProgressBytes {
			r.stalledCheckCount, r.checkedBytes = 0, holder.progress.ReceivedBytes
		} else if r.stalledCheckCount >= maxStalledCheckCount {
			cause := fmt.Errorf("a large message has advanced by under %d bytes in %v, while others wait for its memory",
				minReservedProgressBytes, maxStalledCheckCount*reservationCheckInterval)
			n.reportRefusal(holder.remoteAddress, cause)
			holder.fail(cause)
		}
	}
}

func listConnections(connections *list.List) (copied []*Connection) {
	for element := connections.Front(); element != nil; element = element.Next() {
		copied = append(copied, element.Value.(*Connection))
	}
	return copied
}
