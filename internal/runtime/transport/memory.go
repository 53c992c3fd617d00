package transport

import "fmt"

// sweepDivisor is the inverse of the share of MaxBufferedBytes by which the total may pass it unnoticed.
const sweepDivisor = 8

// getBufferedBytes returns the memory of the send queue and of the partly received frames.
func (c *Connection) getBufferedBytes() int {
	bufferedBytes := c.GetQueuedBytes() + cap(c.parser.partialFrame)
	if c.bulk != nil {
		bufferedBytes += cap(c.bulk.parser.partialFrame)
	}
	return bufferedBytes
}

// countBufferedBytes follows each addition to a buffer, and may close any connection. It
// visits the connections only once enough was added, so that removals need no accounting.
func (n *Network) countBufferedBytes(addedBytes int) {
	if n.addedBytes += addedBytes; n.addedBytes > n.config.MaxBufferedBytes/sweepDivisor {
		n.addedBytes = 0
		// A message with a reservation is about to end, and a lost link to a neighbor would delay every write.
		if n.shedConnections(func(c *Connection) bool { return c.isClient && !c.reservation.isGranted() }) &&
			n.shedConnections(func(c *Connection) bool { return c.isClient }) {
			n.shedConnections(func(*Connection) bool { return true })
		}
	}
}

// shedConnections closes connections that isCandidate accepts and that hold at least the average of
// those, until the total is within the limit, and reports whether it is still past it.
func (n *Network) shedConnections(isCandidate func(*Connection) bool) (isExceeded bool) {
	for {
		totalBytes, candidateBytes, candidateCount := 0, 0, 0
		for c := range n.loop.connections {
			if bufferedBytes := c.getBufferedBytes(); c.network == n && bufferedBytes > 0 {
				if totalBytes += bufferedBytes; isCandidate(c) {
					candidateBytes, candidateCount = candidateBytes+bufferedBytes, candidateCount+1
				}
			}
		}
		excessBytes := totalBytes - n.config.MaxBufferedBytes
		if excessBytes <= 0 || candidateBytes < excessBytes {
			return excessBytes > 0
		}
		cause := fmt.Errorf("%w: all connections buffer %d bytes, limit %d", ErrQueueFull, totalBytes, n.config.MaxBufferedBytes)
		for c := range n.loop.connections {
			if bufferedBytes := c.getBufferedBytes(); excessBytes > 0 && c.network == n && isCandidate(c) && bufferedBytes >= candidateBytes/candidateCount {
				excessBytes -= bufferedBytes
				n.reportRefusal(c.remoteAddress, cause)
				c.fail(cause)
			}
		}
	}
}
