package sharded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

const (
	// MaxBatchCount is the most entries in one call of BatchWriter.Send.
	MaxBatchCount = 512
	maxBatchBytes = 2 << 20
	// maxQueuedBytes bounds the unsent writes of one lane.
	maxQueuedBytes = 128 << 20
	// laneWritesPerSecond is the rate above which a writer opens another connection to a shard.
	laneWritesPerSecond = 100
)

var (
	errClosed          = errors.New("client is closed")
	compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// writer spreads keys over lanes, which are indexed by shard and then by hash.
type writer struct {
	cluster *cluster
	lanes   [][]*lane
}

// lane is one connection, which keeps the writes to each of its keys in order.
type lane struct {
	client *client
	shard  int
	config target.WriterConfig
	wake   chan struct{}

	mutex       sync.Mutex
	queue       []*queuedWrite
	queuedByKey map[string]*queuedWrite
	queuedBytes int
	// inFlight holds the unconfirmed batches of the current connection, oldest first.
	inFlight [][]*queuedWrite
	// repeated holds the batches to send again before queue, with Config.RepeatsBatches.
	repeated [][]*queuedWrite
	isClosed bool
}

// queuedWrite is the newest unsent value of a key, and the callbacks of all writes that it replaces.
type queuedWrite struct {
	Entry
	callbacks []func(error)
}

func (c *client) OpenWriter(_ context.Context, config target.WriterConfig) (target.Writer, error) {
	w := &writer{c.cluster, make([][]*lane, len(c.readers))}
	laneCount := min(c.cluster.MaxLaneCount, 1+int(config.WritesPerSecond)/len(w.lanes)/laneWritesPerSecond)
	for shard := range w.lanes {
		for index := range laneCount {
			l := &lane{client: c, shard: shard, config: config, wake: make(chan struct{}, 1), queuedByKey: map[string]*queuedWrite{}}
			l.config.Name = fmt.Sprintf("%s-%d", config.Name, index)
			w.lanes[shard] = append(w.lanes[shard], l)
			go l.run()
		}
	}
	return w, nil
}

func (w *writer) Write(key string, value []byte, done func(error)) {
	lanes := w.lanes[w.cluster.findShard(key)]
	buffer, _ := compressionBuffers.Get().(*[]byte)
	entry := Entry{key, encodeValue(value, w.cluster.IsCompressed, buffer)}
	compressionBuffers.Put(buffer)
	if err := lanes[xxh3.HashString(key)>>32%uint64(len(lanes))].enqueue(entry, done); err != nil {
		done(fmt.Errorf("%w: %w", target.ErrNotApplied, err))
	}
}

func (l *lane) enqueue(entry Entry, done func(error)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return errClosed
	}
	if l.queuedBytes > maxQueuedBytes {
		return fmt.Errorf("%d bytes are queued, expected at most %d", l.queuedBytes, maxQueuedBytes)
	}
	l.appendToQueue(entry, done)
	l.wakeSender()
	return nil
}

// appendToQueue requires mutex.
func (l *lane) appendToQueue(entry Entry, callbacks ...func(error)) {
	write := l.queuedByKey[entry.Key]
	if write == nil {
		write = &queuedWrite{}
		l.queue, l.queuedByKey[entry.Key] = append(l.queue, write), write
	}
	l.queuedBytes += len(entry.Value) - len(write.Value)
	write.Entry, write.callbacks = entry, append(write.callbacks, callbacks...)
}

// wakeSender requires mutex.
func (l *lane) wakeSender() {
	if !l.canSend() {
		return
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// canSend requires mutex.
func (l *lane) canSend() bool {
	return len(l.queue)+len(l.repeated) > 0 && len(l.inFlight) < l.client.cluster.MaxInFlightCount
}

// takeBatch moves queued writes to inFlight, if it has room, and appends their entries to entries.
func (l *lane) takeBatch(entries []Entry) []Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.canSend() {
		return entries
	}
	if len(l.repeated) > 0 {
		for _, write := range l.repeated[0] {
			entries = append(entries, write.Entry)
		}
		l.inFlight, l.repeated = append(l.inFlight, l.repeated[0]), l.repeated[1:]
		return entries
	}
	var batch []*queuedWrite
	for byteCount := 0; len(l.queue) > 0 && len(batch) < MaxBatchCount && byteCount < maxBatchBytes; l.queue = l.queue[1:] {
		write := l.queue[0]
		batch, entries, byteCount, l.queue[0] = append(batch, write), append(entries, write.Entry), byteCount+len(write.Value), nil
		l.queuedBytes -= len(write.Value)
		delete(l.queuedByKey, write.Key)
	}
	l.inFlight = append(l.inFlight, batch)
	return entries
}

// confirmBatch completes the oldest batch in flight, unless the connection of ctx has been abandoned.
func (l *lane) confirmBatch(ctx context.Context) {
	var batch []*queuedWrite
	l.mutex.Lock()
	if ctx.Err() == nil {
		batch, l.inFlight = l.inFlight[0], l.inFlight[1:]
		l.wakeSender()
	}
	l.mutex.Unlock()
	completeBatch(batch, nil)
}

// requeueInFlight coalesces the unconfirmed writes with the queued ones, so that no retry restores an older value.
func (l *lane) requeueInFlight() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.inFlight) == 0 {
		return
	}
	if l.client.cluster.RepeatsBatches {
		l.inFlight, l.repeated = nil, append(l.inFlight, l.repeated...)
		return
	}
	writes := append(slices.Concat(l.inFlight...), l.queue...)
	l.inFlight, l.queue, l.queuedBytes = nil, nil, 0
	clear(l.queuedByKey)
	for _, write := range writes {
		l.appendToQueue(write.Entry, write.callbacks...)
	}
}

func (l *lane) run() {
	for isOpen := true; isOpen; isOpen = waitForRetry(l.client.lifetime, retryInterval) {
		l.runConnection()
		l.requeueInFlight()
	}
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	completeBatch(append(slices.Concat(l.repeated...), l.queue...), errClosed)
}

// runConnection sends batches on one connection until it fails or the leader changes.
func (l *lane) runConnection() {
	cluster := l.client.cluster
	route := cluster.getLeaderRoute(l.shard)
	ctx, cancel := mergeContexts(l.client.lifetime, route.context)
	defer cancel()
	config := WriterConfig{WriterConfig: l.config, OnResult: func(err error) {
		if err != nil {
			cancel()
		}
		l.confirmBatch(ctx)
	}}
	if cluster.ConfirmsThroughReader {
		reader := l.client.readers[l.shard].Load()
		if reader == nil {
			return
		}
		defer context.AfterFunc(reader.context, cancel)()
		config.Reader = reader.Reader
	}
	connection, err := cluster.driver.DialWriter(ctx, Endpoint{l.shard, route.node, l.client.dialer}, config)
	if err != nil {
		return
	}
	defer connection.Close()
	var entries []Entry
	for ctx.Err() == nil {
		if entries = l.takeBatch(entries[:0]); len(entries) == 0 {
			select {
			case <-l.wake:
			case <-ctx.Done():
			}
		} else if connection.Send(ctx, entries) != nil {
			return
		}
	}
}

func completeBatch(batch []*queuedWrite, err error) {
	for _, write := range batch {
		for _, done := range write.callbacks {
			done(err)
		}
	}
}
