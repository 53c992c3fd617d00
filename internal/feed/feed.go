// Package feed is a node's side of the read path. It answers plain reads, and
// streams saved changes to views.
//
// A stream holds a bounded set of changed keys, never values, and reads each key
// when it sends it. A slow view therefore gets the newest versions and slows no
// other. Changes have priority over loads, which run in short slices.
//
// It is a deterministic state machine: call every method on the loop.
package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Store is the part of a node's storage that a Feed reads.
type Store interface {
	Get(key string) (record.State, bool)
	// PeekValue returns a value only if it is in memory.
	PeekValue(key string, version record.Version) ([]byte, bool)
	// ReadValues fills in the Value of each record, and then calls done on the loop.
	ReadValues(records []record.Record, done func(errors []error))
	// ScanKeys visits keys in order, from startKey, until visit returns false.
	ScanKeys(startKey string, visit func(key string, slot ring.Slot, state record.State) bool)
}

// Replica tells a Feed which slots the node serves, and how fresh they are.
type Replica interface {
	GetRing() *ring.Ring
	// GetBarrierStart returns the loop time at which the last completed barrier of
	// slot's range began.
	GetBarrierStart(slot ring.Slot) (start time.Duration, isServing bool)
	// RunBarrier calls done after a barrier that starts after this call.
	RunBarrier(slot ring.Slot, done func(ok bool))
}

// Config configures a Feed. A zero tuning field selects its default.
type Config struct {
	Loop    eventloop.Loop
	Store   Store
	Replica Replica

	// CreditBytes (1 MiB) limits the bytes in flight to one client. Loads may use half.
	CreditBytes int
	// MaxChangedKeys (65,536) limits the unsent changes of one stream. Past it the
	// stream ends, and the view reconciles.
	MaxChangedKeys int
	// ReplayLength (16,384) is the number of recent changes kept for views that fail over.
	ReplayLength int
	// SliceKeys (256) limits the keys handled before the loop gets control back.
	SliceKeys int
	// MinHeartbeat (10 ms) is the silence allowed after a change, on a node with up to
	// 40 clients in a ring of up to 100. It grows past those, and doubles with each heartbeat,
	// up to MaxHeartbeat (200 ms).
	MinHeartbeat, MaxHeartbeat time.Duration
	// StaleAfter (600 ms) is the lag past which clients are told to prefer another voter.
	StaleAfter time.Duration
}

// Stats is a snapshot of a Feed's counters.
type Stats struct {
	// Streams and Subscriptions count what is open now; the rest are totals.
	Streams, Subscriptions int
	Reads, Barriers        uint64
	SentBatches            uint64
	SentRecords, SentBytes uint64
	DiskReads, Overflows   uint64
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
	clients       []*client
	subscriptions subscriptionIndex
	history       changeHistory

	// changedClients have changes to send, and loadingStreams have loads to run.
	changedClients []*client
	loadingStreams []*stream
	// subscribingStreams has one element for each request whose subscription is not yet applied.
	subscribingStreams []*stream
	// closedStreams still have entries in subscriptions.
	closedStreams []*stream

	flushTask, loadTask, heartbeatTask *eventloop.Task
	// nextFlushTime is the earliest time at which changes are sent again.
	nextFlushTime time.Duration
	// loadYieldTime is when loads yielded the loop with work left, or zero.
	loadYieldTime time.Duration

	// batch and records are scratch space for the message under construction.
	batch   wire.FeedBatch
	records []record.Record

	// openReads and openReadBytes count the plain reads that wait for a barrier or the disk.
	openReads, openReadBytes int
}

// New returns a Feed with no clients.
func New(config Config) *Feed {
	config.CreditBytes = cmp.Or(config.CreditBytes, 1<<20)
	config.MaxChangedKeys = cmp.Or(config.MaxChangedKeys, 1<<16)
	config.ReplayLength = cmp.Or(config.ReplayLength, 1<<14)
	config.SliceKeys = cmp.Or(config.SliceKeys, 256)
	config.MinHeartbeat = cmp.Or(config.MinHeartbeat, 10*time.Millisecond)
	config.MaxHeartbeat = cmp.Or(config.MaxHeartbeat, 200*time.Millisecond)
	config.StaleAfter = cmp.Or(config.StaleAfter, 600*time.Millisecond)
	f := &Feed{
		config: config, loop: config.Loop, store: config.Store, replica: config.Replica,
		clientsByConnection: map[eventloop.Connection]*client{},
		subscriptions:       newSubscriptionIndex(),
		history:             changeHistory{limit: config.ReplayLength},
	}
	f.flushTask = eventloop.NewTask(f.loop, f.flushChanges)
	f.loadTask = eventloop.NewTask(f.loop, f.runLoadSlice)
	f.heartbeatTask = eventloop.NewTask(f.loop, f.sendHeartbeats)
	return f
}

// GetStats returns the current counters.
func (f *Feed) GetStats() Stats {
	stats := f.stats
	stats.Subscriptions = f.subscriptions.count
	return stats
}

// HandleMessage reports whether message belongs to the read path, and handles it if so.
func (f *Feed) HandleMessage(connection eventloop.Connection, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Read:
		f.handleRead(connection, message)
	case *wire.OpenStream:
		f.openStream(connection, message)
	case *wire.StreamRequest:
		if target := f.findStream(connection, message.StreamID); target != nil {
			f.handleStreamRequest(target, message)
		}
	case *wire.CloseStream:
		if target := f.findStream(connection, message.StreamID); target != nil {
			f.closeStream(target)
		}
	case *wire.FeedPull:
		if sender := f.clientsByConnection[connection]; sender != nil {
			f.handlePull(sender, message)
		}
	default:
		return false
	}
	return true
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
	delete(f.clientsByConnection, connection)
	f.clients = removeElement(f.clients, closed)
}

// HandleSaved reports that the saved record of key has changed. The node must
// call it before it completes a barrier that covers the change.
func (f *Feed) HandleSaved(slot ring.Slot, key string) {
	f.history.add(recentChange{key: key, slot: slot, time: f.loop.Now()})
	if f.subscriptions.count == 0 {
		return
	}
	f.subscriptions.visitStreams(key, func(subscriber *stream) {
		if subscriber.span.Contains(slot) {
			f.markChanged(subscriber, key)
		}
	})
}

// HandleRing ends the streams that the node's new ring does not let it serve.
func (f *Feed) HandleRing() {
	for _, subscriber := range f.clients {
		for _, candidate := range slices.Clone(subscriber.streams) {
			if _, isServing := f.getBarrierStart(candidate.incarnation, candidate.span); !isServing {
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

// runBarrier calls done once the barrier that mode asks for has ended.
func (f *Feed) runBarrier(span ring.Span, mode wire.BarrierMode, done func(mayServe bool)) {
	f.stats.Barriers++
	f.replica.RunBarrier(span.First, func(ok bool) { done(ok || mode == wire.BarrierOptional) })
}

func (f *Feed) getSaved(key string) record.Record {
	state, _ := f.store.Get(key)
	return record.Record{Key: key, Header: state.Saved}
}

// peekValue fills in the value of saved, and reports false if that needs a disk read.
func (f *Feed) peekValue(saved *record.Record) (isComplete bool) {
	if saved.ValueLength == 0 {
		return true
	}
	saved.Value, isComplete = f.store.PeekValue(saved.Key, saved.Version)
	return isComplete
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
