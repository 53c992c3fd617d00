package transport

import (
	"container/list"
	"fmt"
	"math/bits"
	"time"
)

// A server reads a client's large message only once it has reserved memory for all of it. Other messages wait in their sockets,
// in the order of their arrival, so every message that is read also ends. See journal/decisions/connection-storms.md.
const (
	// maxUnreservedBytes is the largest message that needs no reservation, and the size of a read while a connection waits.
	maxUnreservedBytes = 8 << 10
	// clientReadBytes is the size of any other read outside a reserved message. A relay's requests in it take about maxClientReadTime.
	clientReadBytes = 32 << 10
	// reservableDivisor is the inverse of the share of Config.MaxBufferedBytes that may be reserved.
	reservableDivisor = 2
	// reservationCheckInterval is the period of checkReservations while a connection waits.
	reservationCheckInterval = time.Second
	// A connection that receives under minReservedProgressBytes in maxStalledCheckCount checks loses its reservation to those that wait.
	minReservedProgressBytes, maxStalledCheckCount = 16 << 10, 5
)

// reservation is a connection's claim on memory for the partial frame of parser. The zero value is none.
type reservation struct {
	parser    *frameParser
	byteCount int
	// element is in reservationQueue.waiting if isWaiting, and otherwise in reservationQueue.granted.
	element   *list.Element
	isWaiting bool
	// stalledCheckCount counts the checks since the connection had received checkedBytes.
	stalledCheckCount int
	checkedBytes      uint64
}

func (r *reservation) isGranted() bool { return r.parser != nil && !r.isWaiting }

// reservationQueue holds the connections of a Network that have a reservation, oldest first.
type reservationQueue struct {
	granted, waiting list.List
	grantedBytes     int
	hasCheckTimer    bool
}

// getReadLimit returns how many bytes of c may be read next. It keeps small what a connection has in memory when it starts to wait.
func (c *Connection) getReadLimit() int {
	if !c.isClient {
		return readBufferBytes
	}
	limit := clientReadBytes
	if c.network.reservations.waiting.Len() > 0 {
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
	n, queue := c.network, &c.network.reservations
	c.reservation = reservation{parser: parser, byteCount: 1 << bits.Len(uint(frameBytes-1))} // the capacity of a pooled buffer
	if queue.waiting.Len() == 0 && n.canGrant(c) {
		n.grantReservation(c)
		return
	}
	c.reservation.element, c.reservation.isWaiting = queue.waiting.PushBack(c), true
	c.socket.setReading(false)
	n.scheduleReservationCheck()
}

func (n *Network) canGrant(c *Connection) bool {
	return n.reservations.grantedBytes == 0 || n.reservations.grantedBytes+c.reservation.byteCount <= n.config.MaxBufferedBytes/reservableDivisor
}

func (n *Network) grantReservation(c *Connection) {
	r := &c.reservation
	r.element, r.isWaiting, r.checkedBytes = n.reservations.granted.PushBack(c), false, c.progress.ReceivedBytes
	n.reservations.grantedBytes += r.byteCount
}

// endReservation follows the end of the reserved frame or of c, and resumes the connections that then fit.
func (c *Connection) endReservation() {
	n, queue, ended := c.network, &c.network.reservations, c.reservation
	if c.reservation = (reservation{}); ended.isWaiting {
		queue.waiting.Remove(ended.element)
		c.socket.setReading(true)
	} else if ended.isGranted() {
		queue.granted.Remove(ended.element)
		queue.grantedBytes -= ended.byteCount
	}
	for first := queue.waiting.Front(); first != nil && n.canGrant(first.Value.(*Connection)); first = queue.waiting.Front() {
		resumed := queue.waiting.Remove(first).(*Connection)
		n.grantReservation(resumed)
		resumed.socket.setReading(true)
	}
}

func (n *Network) scheduleReservationCheck() {
	if queue := &n.reservations; !queue.hasCheckTimer && queue.waiting.Len() > 0 {
		queue.hasCheckTimer = true
		n.loop.After(reservationCheckInterval, func() {
			queue.hasCheckTimer = false
			n.checkReservations()
			n.scheduleReservationCheck()
		})
	}
}

// checkReservations shows the waiting clients that the server runs, and closes the connections that hold memory without progress.
func (n *Network) checkReservations() {
	waitingConnections := listConnections(&n.reservations.waiting)
	if len(waitingConnections) == 0 {
		return
	}
	for _, waiting := range waitingConnections {
		waiting.sendAcknowledgement(0)
	}
	for _, holder := range listConnections(&n.reservations.granted) {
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
