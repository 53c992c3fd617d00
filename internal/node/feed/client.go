package feed

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// pullInterval is the longest time for which one reading of a client's clock is used.
const pullInterval = time.Second

// The silence allowed after a change grows with a node's clients, and with the nodes
// that a client may hear from. A node thus sends, and a client receives, at most about
// 4,000 such heartbeats per second. journal/decisions/scale.md has the measurements.
const (
	sendIntervalPerClient = 250 * time.Microsecond
	heartbeatDelayPerNode = 100 * time.Microsecond
)

// tickMargin is how long before a client's tick its changes should have been applied.
const tickMargin = 2 * time.Millisecond

// client is a connection that has opened a stream. Its streams share its credit.
type client struct {
	connection  eventloop.Connection
	streams     []*stream
	streamsByID map[uint64]*stream
	// activeStreams includes each of streams that has unsent changes.
	activeStreams []*stream

	// Large values have their own credit, so that they never hold up small ones.
	credit, largeCredit credit
	// loadShareBytes is what loads may send although changes fill the credit. It grows by half of the credit that returns.
	loadShareBytes int
	loadWindow     loadWindow
	// changeShareBytes is what plain changes may send ahead of groups. It starts at the size of an update of groups that has exhausted the credit.
	changeShareBytes int
	// requestedBytes is the part of credit that the client has been asked to return.
	requestedBytes uint64

	// watchLimit is the last that the client was sent.
	watchLimit wire.WatchLimit

	// readings holds the last two readings of the client's clock, newest first.
	readings        [2]clockReading
	pullRequestTime time.Duration
	// transitTime follows the recent peaks of FeedPull.TransitTime. shortestRoundTrip is the lowest round-trip time of the connection, or zero.
	transitTime, shortestRoundTrip time.Duration

	heartbeatInterval, heartbeatDeadline time.Duration
	// progressTime is when a batch last had a watermark for every stream.
	progressTime time.Duration
	send         sendState

	// alignedCount counts the streams that hold their changes for a tick. isPaced says that another waits
	// for the delivery gap. deliveryTask ends either wait. deliveryTime is when changes were last sent.
	alignedCount int
	isPaced      bool
	deliveryTime time.Duration
	deliveryTask *eventloop.Task
}

// credit limits the bytes in flight to a client.
type credit struct {
	// sentBytes have been sent so far, and the client has confirmed receivedBytes of them.
	sentBytes, receivedBytes uint64
	// readingBytes are reserved for disk reads.
	readingBytes int
}

// getRemaining returns the bytes that may be sent, if limit may be in flight.
func (c *credit) getRemaining(limit int) int {
	return limit - int(c.sentBytes-c.receivedBytes) - c.readingBytes
}

func (c *credit) confirm(receivedBytes uint64) {
	c.receivedBytes = min(max(c.receivedBytes, receivedBytes), c.sentBytes)
}

// clockReading says that a client's clock had passed clientTime when the loop's was at loopTime.
type clockReading struct{ clientTime, loopTime time.Duration }

func (r clockReading) convertTime(loopTime time.Duration) time.Duration {
	offset := loopTime - r.loopTime
	return r.clientTime + offset - clock.GetDurationError(offset)
}

func (c *client) addReading(clientTime, now time.Duration) {
	added := clockReading{clientTime, now}
	c.readings = [2]clockReading{added, cmp.Or(c.readings[0], added)}
}

// convertTime returns a time on the client's clock that is no later than loopTime. One reading that was delayed adds nothing to the lag.
func (c *client) convertTime(loopTime time.Duration) time.Duration {
	return max(c.readings[0].convertTime(loopTime), c.readings[1].convertTime(loopTime))
}

func (f *Feed) findOrAddClient(connection eventloop.Connection) *client {
	found := f.clientsByConnection[connection]
	if found == nil {
		found = &client{connection: connection, streamsByID: map[uint64]*stream{}}
		found.deliveryTask = eventloop.NewTask(f.loop, func() { f.scheduleFlush(found) })
		f.clientsByConnection[connection] = found
		f.clients = append(f.clients, found)
	}
	return found
}

func (f *Feed) handlePull(sender *client, pull *wire.FeedPull) {
	previousBytes := sender.credit.receivedBytes
	sender.credit.confirm(pull.ReceivedBytes)
	sender.loadShareBytes = min(sender.loadShareBytes+int(sender.credit.receivedBytes-previousBytes)/2, f.config.CreditBytes/4+1)
	sender.loadWindow.confirmBytes(int(sender.credit.receivedBytes-previousBytes), sender.shortestRoundTrip, f.loop.Now())
	sender.largeCredit.confirm(pull.ReceivedLargeBytes)
	sender.addReading(pull.ClientTime, f.loop.Now())
	if pull.TransitTime > 0 {
		f.addRoundTrip(sender, pull.TransitTime)
		sender.transitTime = min(max(pull.TransitTime, sender.transitTime*3/4), f.config.MaxHeartbeat)
	}
	f.resumeStreams(sender)
}

// resumeStreams schedules the work of c that may have waited for credit. Groups go first, since changes would take all of it.
func (f *Feed) resumeStreams(c *client) {
	for _, s := range c.streams {
		f.scheduleGroups(s)
	}
	for _, s := range c.streams {
		if len(s.changes) > 0 {
			f.scheduleDelivery(s)
		}
		f.scheduleLargeValues(s)
		f.scheduleLoad(s)
	}
}

func (f *Feed) setTick(s *stream, tickTime, interval time.Duration) {
	if s.tickInterval > 0 {
		s.client.alignedCount--
	}
	if s.tickTime, s.tickInterval = tickTime, max(interval, 0); s.tickInterval > 0 {
		s.client.alignedCount++
	}
	if f.scheduleGroups(s); len(s.changes) > 0 {
		f.scheduleDelivery(s)
	}
}

// getMinHeartbeat returns the silence allowed after a change to c.
func (f *Feed) getMinHeartbeat(c *client) time.Duration {
	interval := max(f.config.MinHeartbeat, time.Duration(f.streamingCount)*sendIntervalPerClient, f.getDeliveryGap(c)*3/2)
	if current := f.replica.GetRing(); current != nil {
		interval = max(interval, time.Duration(len(current.Nodes))*heartbeatDelayPerNode)
	}
	if c.alignedCount > 0 && c.alignedCount == len(c.streams) {
		interval = max(interval, min(c.streams[0].tickInterval, f.config.MaxHeartbeat)*3/2)
	}
	return min(interval, f.config.MaxHeartbeat)
}

// sendHeartbeats serves every client whose deadline is near, so that one timer
// expiry covers many. It yields the loop after a slice of them, and then continues with the next.
func (f *Feed) sendHeartbeats() {
	now := f.loop.Now()
	f.startRound()
	sentCount, maxCount := 0, broadcastSliceClients+countExtraClients(f.heartbeatYieldTime, now)
	f.heartbeatYieldTime = 0
	for offset := range f.clients {
		index := (f.heartbeatIndex + offset) % len(f.clients)
		c := f.clients[index]
		if len(c.streams) == 0 {
			continue
		}
		if now >= c.heartbeatDeadline || !c.isPaced && now >= c.heartbeatDeadline-c.heartbeatInterval/4 {
			if sentCount++; sentCount > maxCount {
				f.heartbeatIndex, f.heartbeatYieldTime = index, now
				f.heartbeatTask.Yield()
				return
			}
			c.heartbeatInterval = min(2*c.heartbeatInterval, f.config.MaxHeartbeat)
			c.heartbeatDeadline = now + c.heartbeatInterval
			progress := c.connection.GetProgress()
			if c.connection.GetQueuedBytes()-int(progress.BulkQueuedBytes-progress.BulkDeliveredBytes) < f.config.CreditBytes {
				c.progressTime = now - f.config.MinHeartbeat
				if _, hasMore := f.flushClient(c, now); hasMore {
					f.scheduleFlush(c)
				}
			}
		}
		f.heartbeatTask.RunAt(c.heartbeatDeadline)
	}
}
