package sharded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

const (
	// MaxBatchCount is the most entries in one call of BatchWriter.Save.
	MaxBatchCount = 512
	maxBatchBytes = 2 << 20
	// maxQueuedBytes bounds the unsent writes of one lane.
	maxQueuedBytes = 128 << 20
	// laneWritesPerSecond is the rate above which a writer opens another connection to a shard.
	laneWritesPerSecond = 250
)

var errClosed = errors.New("client is closed")

// writer spreads keys over lanes, which are indexed by shard and then by hash.
type writer struct {
	cluster *cluster
	lanes   [][]*lane
}

// lane is one connection with one batch in flight, which keeps each key's writes in order.
type lane struct {
	client *client
	shard  int
	config target.WriterConfig
	wake   chan struct{}

	mutex       sync.Mutex
	queue       []*queuedWrite
	queuedByKey map[string]*queuedWrite
	queuedBytes int
	isClosed    bool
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
	if err := lanes[xxh3.HashString(key)>>32%uint64(len(lanes))].enqueue(Entry{key, bytes.Clone(value)}, done); err != nil {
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
	write := l.queuedByKey[entry.Key]
	if write == nil {
		write = &queuedWrite{}
		l.queue, l.queuedByKey[entry.Key] = append(l.queue, write), write
	}
	l.queuedBytes += len(entry.Value) - len(write.Value)
	write.Entry, write.callbacks = entry, append(write.callbacks, done)
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return nil
}

// takeBatch waits for writes. It returns none if ctx ends first.
func (l *lane) takeBatch(ctx context.Context) (batch []*queuedWrite) {
	for {
		l.mutex.Lock()
		for byteCount := 0; len(l.queue) > 0 && len(batch) < MaxBatchCount && byteCount < maxBatchBytes; l.queue = l.queue[1:] {
			write := l.queue[0]
			batch, byteCount, l.queue[0] = append(batch, write), byteCount+len(write.Value), nil
			l.queuedBytes -= len(write.Value)
			delete(l.queuedByKey, write.Key)
		}
		l.mutex.Unlock()
		if len(batch) > 0 {
			return batch
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

func (l *lane) run() {
	batch := l.runConnection(nil)
	for waitForRetry(l.client.lifetime, retryInterval) {
		batch = l.runConnection(batch)
	}
	l.mutex.Lock()
	l.isClosed, batch = true, append(batch, l.queue...)
	l.mutex.Unlock()
	completeBatch(batch, errClosed)
}

// runConnection saves batch and later ones on one connection, and returns the batch that failed.
func (l *lane) runConnection(batch []*queuedWrite) []*queuedWrite {
	endpoint, ctx, cancel := l.client.findEndpoint(l.shard)
	defer cancel()
	connection, err := l.client.cluster.driver.DialWriter(ctx, endpoint, l.config)
	if err != nil {
		return batch
	}
	defer connection.Close()
	for ; ; batch = nil {
		if batch == nil {
			if batch = l.takeBatch(ctx); batch == nil {
				return nil
			}
		}
		entries := make([]Entry, len(batch))
		for index, write := range batch {
			entries[index] = write.Entry
		}
		if connection.Save(ctx, entries) != nil {
			return batch
		}
		completeBatch(batch, nil)
	}
}

func completeBatch(batch []*queuedWrite, err error) {
	for _, write := range batch {
		for _, done := range write.callbacks {
			done(err)
		}
	}
}
