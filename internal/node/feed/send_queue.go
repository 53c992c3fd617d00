package feed

import (
	"time"

	"github.com/gammazero/deque"
)

// Each client that is sent a batch costs a socket write of about 10 µs. See journal/decisions/fan-out.md.
const (
	// A change is a broadcast if more than maxDirectStreamCount streams watch its key, or one of its prefixes.
	maxDirectStreamCount = 128
	// A slice of work sends batches to at most directSliceClients clients with a direct change, and to
	// broadcastSliceClients others. Heartbeats have slices of the second size.
	directSliceClients, broadcastSliceClients = 128, 32
	// A slice that has waited for other work may serve one more client for each waitPerExtraClient, up to maxExtraClients.
	// A loop that reads 512 clients in 30 ms would otherwise need 5 s for 5,000 heartbeats. See journal/decisions/many-clients.md.
	waitPerExtraClient, maxExtraClients = 150 * time.Microsecond, 512
)

// countExtraClients returns the growth of a slice that continues one which ended at yieldTime. That is zero for a first slice.
func countExtraClients(yieldTime, now time.Duration) int {
	if yieldTime == 0 {
		return 0
	}
	return min(int((now-yieldTime)/waitPerExtraClient), maxExtraClients)
}

// sendQueue orders the clients whose changes are due. Those with only broadcasts wait for all others, except
// for their share of each slice. So a key with 2,000 watchers delays another key by 32 socket writes, and not by 2,000.
type sendQueue struct {
	// direct holds the clients with isDirect. broadcast holds those with isBroadcast, of which some have been served from direct since.
	direct, broadcast deque.Deque[*client]
	// directCount and broadcastCount are the clients taken in the running slice, and each may exceed its limit by extraCount.
	directCount, broadcastCount, extraCount int
}

// sendState is a client's part of a sendQueue.
type sendState struct {
	// isDue is set from addClient to takeClient.
	isDue                 bool
	isDirect, isBroadcast bool
	// hasDirectChange says that a change other than a broadcast waits to be sent.
	hasDirectChange bool
}

func (q *sendQueue) isEmpty() bool { return q.direct.Len()+q.broadcast.Len() == 0 }

// addClient makes c due. A client that is due keeps its position, unless it has got a direct change since.
func (q *sendQueue) addClient(c *client) {
	switch c.send.isDue = true; {
	case c.send.isDirect:
	case c.send.hasDirectChange:
		c.send.isDirect = true
		q.direct.PushBack(c)
	case !c.send.isBroadcast:
		c.send.isBroadcast = true
		q.broadcast.PushBack(c)
	}
}

func (q *sendQueue) startSlice(extraCount int) {
	q.directCount, q.broadcastCount, q.extraCount = 0, 0, extraCount
}

// takeClient returns the next due client of the slice, or nil at its end. The first client with broadcasts precedes the direct ones,
// which could otherwise take all the keys of every slice.
func (q *sendQueue) takeClient() *client {
	for {
		var next *client
		hasBroadcast := q.broadcast.Len() > 0 && q.broadcastCount < broadcastSliceClients+q.extraCount
		switch {
		case q.direct.Len() > 0 && q.directCount < directSliceClients+q.extraCount && (q.broadcastCount > 0 || !hasBroadcast):
			next = q.direct.PopFront()
			next.send.isDirect = false
			q.directCount++
		case hasBroadcast:
			next = q.broadcast.PopFront()
			if next.send.isBroadcast = false; !next.send.isDue || next.send.isDirect {
				continue
			}
			q.broadcastCount++
		default:
			return nil
		}
		next.send.isDue = false
		return next
	}
}
