// Package feed is a node's side of the read path. It answers plain reads, and
// streams saved changes to views.
//
// A stream (stream.go) holds a bounded queue of changed keys, never values, and reads each
// key when it sends it (delivery.go, batch.go). A slow view therefore gets the newest versions
// and slows no other. Changes have priority over large values (large.go), and over loads
// (load.go), which run in short slices.
//
// It is a deterministic state machine: call every method on the loop.
package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Store is the part of a node's storage that a Feed reads.
type Store interface {
	// PeekSaved returns the saved record of key, with its value if that is in memory. The value is valid only in the running callback.
	PeekSaved(handle storage.Handle, key string) (saved record.Record, hasValue bool)
	// AttachAnchor gives a result of PeekSaved, whose value may be only a delta, its whole value if that is in memory. It reports whether it did.
	AttachAnchor(saved *record.Record) bool
	// GetRemainingTTL returns an upper bound on what remains of expiry, which a record of key has.
	GetRemainingTTL(key string, expiry record.Expiry) time.Duration
	// GetHead returns the end of the node's change log.
	GetHead() record.Position
	// ReadValues fills in the Value of each record, and then calls done on the loop.
	ReadValues(records []record.Record, done func(errors []error))
	// PinValues keeps the values of records, which are results of PeekSaved, readable after their keys have changed.
	PinValues(records []record.Record) storage.PinnedValues
	// ListSlotKeys returns about maxCount keys of slot from startKey on, which are valid only in the running callback. nextKey is the least of the others, or empty.
	ListSlotKeys(slot ring.Slot, startKey string, maxCount int) (keys []string, nextKey string)
	// ScanKeys visits keys in order, from startKey, until visit returns false.
	ScanKeys(startKey string, visit func(key string, slot ring.Slot, state record.State) bool)
	// ScanKeysBefore is ScanKeys in descending order, for the keys below endKey, or for all if that is empty.
	ScanKeysBefore(endKey string, visit func(key string, slot ring.Slot, state record.State) bool)
}

// Replica tells a Feed which slots the node serves, and how fresh they are.
type Replica interface {
	GetRing() *ring.Ring
	// GetBarrierStart returns the loop time at which the last completed barrier of
	// slot's range began.
	GetBarrierStart(slot ring.Slot) (start time.Duration, isServing bool)
	// IsSlotConsistent reports whether the saved records of slot hold no part of a commit. A barrier makes it so.
	IsSlotConsistent(slot ring.Slot) bool
	// HasCurrentDeadline reports whether the remaining TTL of key excludes the time for which the node was down or behind.
	HasCurrentDeadline(key string) bool
	// RunBarrier calls done after a barrier that starts after this call.
	RunBarrier(slot ring.Slot, done func(ok bool))
	// ListLogPositions returns a position that each voter of slot has already reached.
	ListLogPositions(slot ring.Slot) []wire.LogPosition
	// ListVotedSpans returns the slots for which the node calls HandleSaved.
	ListVotedSpans() []ring.Span
}

// Config configures a Feed. A zero tuning field selects its default.
type Config struct {
	Loop    eventloop.Loop
	Store   Store
	Replica Replica
	// ScanSpan, unless nil, replaces Store.ScanKeys. It may omit the keys outside span.
	ScanSpan func(span ring.Span, startKey string, visit func(key string, slot ring.Slot, state record.State) bool)
	// GetBatchInterval, unless nil, returns the time between two reads of the clients' connections.
	GetBatchInterval func() time.Duration
	// RunIntake, unless nil, is the owner's part of each slice of loads: the preparation of requests, for a cost of about maxCost keys.
	// It follows the feed's subscriptions, and precedes its comparisons. After hasMore or ScheduleIntake it is called again.
	RunIntake func(maxCost int) (cost int, hasMore bool)
	// IsOverloaded, unless nil, returns wire.ReadReply.IsOverloaded.
	IsOverloaded func() bool
	// OnDelivery and OnRead, unless nil, see each record that is being sent to a view, and in answer to a plain read.
	OnDelivery, OnRead func(connection eventloop.Connection, key string, byteCount int)

	Limits
	// CreditBytes (1 MiB) limits the bytes in flight to one client. Loads may use half, or pass the limit by a quarter. Large
	// values may use twice as much besides.
	CreditBytes int
	// LargeValueBytes (wire.BulkValueBytes) is the stored size above which small changes overtake a value.
	LargeValueBytes int
	// MaxChangedKeys (65,536) limits the unsent changes of one stream. Past it the
	// stream ends, or drops changes after wire.SurviveOverflow, and the view reconciles.
	// It also limits the keys of commits that the stream names. Past that it sends their slots whole.
	MaxChangedKeys int
	// MaxUpdateBytes (12 MiB, and no more) is the size from which a stream sends its groups in parts.
	MaxUpdateBytes int
	// ReplayLength (65,536) is the number of recent changes kept for views that fail over.
	ReplayLength int
	// SliceKeys (256) limits the keys handled before the loop gets control back.
	SliceKeys int
	// MinHeartbeat (10 ms) is the silence allowed after a change, on a node with up to
	// 40 clients in a ring of up to 100. It grows past those, and doubles with each heartbeat,
	// up to MaxHeartbeat (200 ms).
	MinHeartbeat, MaxHeartbeat time.Duration
	// StaleAfter (400 ms) is the lag past which clients are told to prefer another voter.
	StaleAfter time.Duration
}

// Limits bounds the memory of a Feed over all its clients. Past each, a read or a stream gets StatusOverloaded.
type Limits struct {
	// MaxOpenReadBytes (256 MiB) limits the values that plain reads are waiting for.
	MaxOpenReadBytes int
	// MaxSubscriptions (16 million) limits the watched keys and prefixes. New watches are refused once their sum of wire.ComputeWatchCost is half of it.
	MaxSubscriptions int
	// MaxUnsentChanges (2 million) is the number of queued changes from which a stream with more than
	// its share of them ends. The total then stays below twice that.
	MaxUnsentChanges int
	// MaxHistoryKeyBytes (64 MiB) limits the keys of the recent changes, besides Config.ReplayLength.
	MaxHistoryKeyBytes int
	// MaxPinnedBytes (128 MiB) is the memory of the groups that are being sent in parts, from which further ones wait for their turn.
	MaxPinnedBytes int
}

// Stats is a snapshot of a Feed's counters.
type Stats struct {
	// Streams and Subscriptions count what is open now; the rest are totals.
	Streams, Subscriptions int
	Reads, Barriers        uint64
	SentBatches            uint64
	SentRecords, SentBytes uint64
	DiskReads, Overflows   uint64
	// SplitUpdates counts the updates that were sent in parts, and WholeSlots the slots that were sent whole.
	SplitUpdates, WholeSlots uint64
}

// Feed serves the reads and views of one node.
type Feed struct {
	config  Config
	loop    eventloop.Loop
	store   Store
	replica Replica
	stats   Stats

	clientsByConnection map[eventloop.Connection]*client
	// clients holds the same clients, in a deterministic order.
	clients []*client
	// streamingCount counts those that have a stream.
	streamingCount int
	// heartbeatIndex is the element of clients at which sendHeartbeats last yielded.
	heartbeatIndex int
	subscriptions  subscriptionIndex
	history        changeHistory
	sharedBarrier  SharedBarrier

	sendQueue sendQueue
	// largeValueStreams have large values to send, and loadingStreams have loads to run.
	largeValueStreams, loadingStreams deque.Deque[*stream]
	// groupStreams have groups that groupTask is to send.
	groupStreams deque.Deque[*stream]
	groupTask    *eventloop.Task
	// pinningStreams wait, oldest first, until pinnedBytes is below Limits.MaxPinnedBytes.
	pinningStreams []*stream
	pinnedBytes    int
	// subscribingLoads are the requests whose subscriptions are not yet applied. subscribingCount and subscribingCost are their sums.
	subscribingLoads                  deque.Deque[*load]
	subscribingCount, subscribingCost int
	// neighborRoom is the last argument of ExchangeWatchRoom.
	neighborRoom int
	// limitedClients have been told to watch no more keys.
	limitedClients []*client
	// closedStreams still have entries in subscriptions.
	closedStreams []*stream

	flushTask, largeValueTask, loadTask, heartbeatTask *eventloop.Task
	// Each of these is when its task yielded the loop with work left, or zero.
	flushYieldTime, loadYieldTime, heartbeatYieldTime time.Duration

	// medianQueueDelay follows the median of client.computeQueueDelay over all clients.
	medianQueueDelay time.Duration

	round round
	// batch is the message under construction, and records holds the Records of its updates.
	// largeValue follows it, if it has a Value.
	batch      wire.FeedBatch
	records    []byte
	largeValue wire.FeedValue

	// openReads and openReadBytes count the plain reads that wait for a barrier or the disk.
	openReads, openReadBytes int
	// unsentChangeCost is the sum of all streams' changeCost.
	unsentChangeCost int
}

// New returns a Feed with no clients.
func New(config Config) *Feed {
	config.MaxOpenReadBytes = cmp.Or(config.MaxOpenReadBytes, 256<<20)
	config.MaxSubscriptions = cmp.Or(config.MaxSubscriptions, 1<<24)
	config.MaxUnsentChanges = cmp.Or(config.MaxUnsentChanges, 1<<21)
	config.MaxPinnedBytes = cmp.Or(config.MaxPinnedBytes, 128<<20)
	config.MaxUpdateBytes = cmp.Or(config.MaxUpdateBytes, maxGroupBytes)
	config.CreditBytes = cmp.Or(config.CreditBytes, 1<<20)
	config.MaxChangedKeys = cmp.Or(config.MaxChangedKeys, 1<<16)
	config.MaxHistoryKeyBytes = cmp.Or(config.MaxHistoryKeyBytes, 64<<20)
	config.ReplayLength = cmp.Or(config.ReplayLength, 1<<16)
	config.LargeValueBytes = cmp.Or(config.LargeValueBytes, wire.BulkValueBytes)
	config.SliceKeys = cmp.Or(config.SliceKeys, 256)
	config.MinHeartbeat = cmp.Or(config.MinHeartbeat, 10*time.Millisecond)
	config.MaxHeartbeat = cmp.Or(config.MaxHeartbeat, 200*time.Millisecond)
	config.StaleAfter = cmp.Or(config.StaleAfter, 400*time.Millisecond)
	f := &Feed{
		config: config, loop: config.Loop, store: config.Store, replica: config.Replica,
		neighborRoom:        math.MaxInt,
		clientsByConnection: map[eventloop.Connection]*client{},
		subscriptions:       newSubscriptionIndex(),
		history:             changeHistory{limit: config.ReplayLength, maxKeyBytes: config.MaxHistoryKeyBytes},
	}
	f.flushTask = eventloop.NewTask(f.loop, f.flushChanges)
	f.largeValueTask = eventloop.NewTask(f.loop, f.sendLargeValues)
	f.groupTask = eventloop.NewTask(f.loop, f.sendGroups)
	f.loadTask = eventloop.NewTask(f.loop, f.runLoadSlice)
	f.heartbeatTask = eventloop.NewTask(f.loop, f.sendHeartbeats)
	f.startRound()
	return f
}

// GetStats returns the current counters.
func (f *Feed) GetStats() Stats {
	stats := f.stats
	stats.Subscriptions = f.subscriptions.count
	return stats
}

// AddRoutes makes router pass reads and the messages of view streams to the feed.
func (f *Feed) AddRoutes(router *eventloop.Router) {
	eventloop.AddRoute(router, f.handleRead)
	eventloop.AddRoute(router, f.openStream)
	eventloop.AddRoute(router, func(connection eventloop.Connection, request *wire.StreamRequest) {
		if target := f.findStream(connection, request.StreamID); target != nil {
			f.handleStreamRequest(target, request)
		}
	})
	eventloop.AddRoute(router, func(connection eventloop.Connection, request *wire.CloseStream) {
		if target := f.findStream(connection, request.StreamID); target != nil {
			f.closeStream(target)
		}
	})
	eventloop.AddRoute(router, func(connection eventloop.Connection, request *wire.SetTick) {
		if target := f.findStream(connection, request.StreamID); target != nil {
			f.setTick(target, request.TickTime, request.Interval)
		}
	})
	eventloop.AddRoute(router, func(connection eventloop.Connection, pull *wire.FeedPull) {
		if sender := f.clientsByConnection[connection]; sender != nil {
			f.handlePull(sender, pull)
		}
	})
}

// HandleClose ends the streams of connection.
func (f *Feed) HandleClose(connection eventloop.Connection) {
	closed := f.clientsByConnection[connection]
	if closed == nil {
		return
	}
	for len(closed.streams) > 0 {
		f.closeStream(closed.streams[0])
	}
	closed.deliveryTask.Stop()
	delete(f.clientsByConnection, connection)
	f.clients, f.limitedClients = removeElement(f.clients, closed), removeElement(f.limitedClients, closed)
}

// HandleRing ends the streams that the node's new ring does not let it serve.
func (f *Feed) HandleRing() {
	f.history.setVotedSpans(f.replica.ListVotedSpans(), f.replica.GetRing().Incarnation, f.store.GetHead().Entry)
	for _, subscriber := range f.clients {
		for _, candidate := range slices.Clone(subscriber.streams) {
			if _, isServing := f.getStreamBarrierStart(candidate); !isServing {
				f.failStream(candidate, wire.StatusWrongNode)
			}
		}
	}
}

// getBarrierStart is Replica.GetBarrierStart for a span that a client chose from its own ring.
func (f *Feed) getBarrierStart(incarnation uint64, span ring.Span) (start time.Duration, isServing bool) {
	current := f.replica.GetRing()
	if current == nil || current.Incarnation != incarnation || current.FindRange(span.First).Last < span.Last {
		return 0, false
	}
	return f.replica.GetBarrierStart(span.First)
}

// recordOverheadBytes approximates an encoded record without its key and value.
const recordOverheadBytes = 32

func computeRecordBytes(key string, valueLength uint32) int {
	return recordOverheadBytes + len(key) + int(valueLength)
}

func removeElement[T comparable](list []T, element T) []T {
	if index := slices.Index(list, element); index >= 0 {
		return slices.Delete(list, index, index+1)
	}
	return list
}
