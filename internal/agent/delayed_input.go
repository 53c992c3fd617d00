package agent

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// minRetransmissionGap is half of Linux's least retransmission timeout. Input that follows a shorter gap is taken as not delayed.
	minRetransmissionGap = 100 * time.Millisecond
	// writeStampCount is the size of writeStamps. Keys that share a stamp cause a needless wait, or a refusal on a half-closed connection.
	writeStampCount = 1 << 17
	// stampIDBits is the low part of a stamp, which has that of a connection's ID. The rest has the agent's uptime in milliseconds.
	stampIDBits = 20
	stampIDMask = 1<<stampIDBits - 1
)

// writeStamps records, for each hash of a key, which connection last wrote it and when.
type writeStamps [writeStampCount]atomic.Int64

func (w *writeStamps) findStamp(key string) *atomic.Int64 {
	return &w[xxh3.HashString(key)%writeStampCount]
}

// inputGap is the last long wait of a TCP connection for input, in the agent's uptime.
//
// A client may have sent what follows it at any time in the gap, closed the connection after a timeout, and written
// again on another. The close then follows the retransmitted input by one round trip, unless it is lost too.
type inputGap struct {
	// socket is nil unless the connection uses TCP and a shared writer.
	socket     *net.TCPConn
	start, end time.Duration
	// hasWaited is set from a wait for the close until the next read.
	hasWaited, isClosed bool
}

// recordRead follows a read that began at start.
func (g *inputGap) recordRead(start, end time.Duration) {
	if g.hasWaited = false; end-start >= minRetransmissionGap && !g.isClosed {
		g.start, g.end = start, end
	}
}

// checkDelayedWrite refuses a write of connection.keys that may be older than another connection's, if its client has closed the connection.
func (c *connection) checkDelayedWrite() error {
	gap, stamps := &c.inputGap, c.server.writeStamps
	if gap.socket == nil {
		return nil
	}
	now := time.Since(c.server.startedAt)
	if gap.end != 0 && (gap.isClosed || now-gap.end < minRetransmissionGap) {
		for _, key := range c.keys {
			stamp := stamps.findStamp(key).Load()
			if stamp == 0 || stamp&stampIDMask == c.id&stampIDMask || stamp>>stampIDBits < gap.start.Milliseconds() {
				continue
			}
			if !gap.hasWaited && !gap.isClosed {
				gap.hasWaited, gap.isClosed = true, waitForHangup(gap.socket)
			}
			if gap.isClosed {
				return fmt.Errorf("another connection may have used the key %.64q after this one sent the command and closed", key)
			}
		}
	}
	for _, key := range c.keys {
		stamps.findStamp(key).Store(now.Milliseconds()<<stampIDBits | c.id&stampIDMask)
	}
	return nil
}
