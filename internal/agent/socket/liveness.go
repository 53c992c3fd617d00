package socket

import (
	"net"
	"time"
)

// Liveness proves that the client of a TCP connection had not closed it at some time. A kernel answers new data for
// a closed socket with a reset, so the acknowledgement of a byte proves that the socket was open when the byte was written.
type Liveness struct {
	Socket *net.TCPConn
	// OpenAt is the last such time.
	OpenAt time.Time
	// Socket had been given writtenBytes at checkpointAt, unless that is zero.
	checkpointAt time.Time
	writtenBytes uint64
}

// Update advances OpenAt to an earlier call, if the client has acknowledged output that followed it. Only Linux reports that, so other systems
// assume an open socket. isProofPending is set if such output is unacknowledged. Otherwise the next output starts a proof for this call.
func (l *Liveness) Update() (isProofPending bool) {
	now := time.Now()
	acknowledgedBytes, writtenBytes, isKnown := getOutputCounts(l.Socket)
	switch {
	case !isKnown:
		l.OpenAt = now
	case l.checkpointAt.IsZero():
	case acknowledgedBytes > l.writtenBytes:
		l.OpenAt = l.checkpointAt
	case writtenBytes > l.writtenBytes:
		return true
	}
	l.checkpointAt, l.writtenBytes = now, writtenBytes
	return false
}
