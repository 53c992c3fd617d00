package socket

import (
	"net"
	"time"
)

const (
	// minBacklogBytes is less than one full TCP segment. A client whose kernel has a backlog sends more in each round trip.
	minBacklogBytes = 500
	// maxVerificationTime bounds VerifyOpen for a client that never stops sending.
	maxVerificationTime = time.Second
)

// VerifyOpen reads ahead from stream until its client has no backlog, and reports whether no close follows that input.
// openAt is then a time at which the client had not closed it.
func (i *Input) VerifyOpen(stream *net.TCPConn) (openAt time.Time, isOpen bool) {
	for deadline := time.Now().Add(maxVerificationTime); ; {
		i.ReadAhead()
		receivedBytes := getReceivedBytes(stream)
		unreadBytes := getUnreadBytes(stream)
		if waitForHangup(stream) {
			return time.Time{}, false
		}
		// The time precedes the count, which shows any input that arrives during a pause of the agent.
		now := time.Now()
		hasBacklog := uint64(unreadBytes)+getReceivedBytes(stream)-receivedBytes >= minBacklogBytes
		if !hasBacklog || i.isFull() || time.Now().After(deadline) {
			return now, true
		}
	}
}
