package nats

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

const (
	// acknowledgementTimeout bounds the wait for a write that a failing leader dropped
	// without a reply. It applies only with message IDs, which make a retry safe.
	acknowledgementTimeout = time.Second
	changeQueueLength      = 1 << 15
	readConcurrency        = 32
	// replicaCatchUpTime is how long a watcher outlives its snapshot, which a lagging replica may have served.
	replicaCatchUpTime = time.Second
)

func formatStorePrefix(shard int) string  { return "$KV." + formatBucket(shard) + "." }
func formatChangePrefix(shard int) string { return "change." + formatBucket(shard) + "." }

// Slashes become dots, so that a wildcard can select a prefix.
func formatSubject(key string) string    { return strings.ReplaceAll(key, "/", ".") }
func parseSubject(subject string) string { return strings.ReplaceAll(subject, ".", "/") }

// newEntry treats an empty message as the delete marker that it is in this workload.
func newEntry(key string, data []byte) sharded.Entry {
	if len(data) == 0 {
		data = nil
	}
	return sharded.Entry{Key: key, Value: data}
}

// connection is closed, not reconnected, after any failure.
type connection struct {
	*nats.Conn
	shard  int
	closed chan struct{}
}

func dialEndpoint(endpoint sharded.Endpoint) (*connection, error) {
	c := &connection{shard: endpoint.Shard, closed: make(chan struct{})}
	var err error
	c.Conn, err = nats.Connect(endpoint.Node.Addresses[clientAddress], nats.NoReconnect(), nats.SetCustomDialer(endpoint.Dialer),
		nats.ClosedHandler(func(*nats.Conn) { close(c.closed) }),
		nats.ErrorHandler(func(failed *nats.Conn, _ *nats.Subscription, _ error) { go failed.Close() }))
	return c, err
}

func (c *connection) Done() <-chan struct{} { return c.closed }

// Close does not wait, because closing flushes to a server that may be silent.
func (c *connection) Close() { go c.Conn.Close() }

type writer struct {
	*connection
	onResult      func(error)
	setsMessageID bool
	inbox         string
	replies       chan *nats.Msg
}

func (d *driver) DialWriter(_ context.Context, endpoint sharded.Endpoint, config sharded.WriterConfig) (sharded.BatchWriter, error) {
	dialed, err := dialEndpoint(endpoint)
	if err != nil {
		return nil, err
	}
	w := &writer{dialed, config.OnResult, d.expectsFaults, nats.NewInbox(), make(chan *nats.Msg, sharded.MaxBatchCount)}
	if _, err := w.ChanSubscribe(w.inbox, w.replies); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Send waits for the result. Otherwise a write that a failing leader dropped could be retried after a later one.
func (w *writer) Send(ctx context.Context, entries []sharded.Entry) error {
	for _, entry := range entries {
		message := &nats.Msg{Subject: formatStorePrefix(w.shard) + formatSubject(entry.Key), Reply: w.inbox, Data: entry.Value, Header: nats.Header{}}
		if entry.Value == nil {
			message.Header.Set("KV-Operation", "DEL")
		}
		if w.setsMessageID {
			message.Header.Set(nats.MsgIdHdr, fmt.Sprintf("%s@%x", entry.Key, xxh3.Hash(entry.Value)))
		}
		if err := w.PublishMsg(message); err != nil {
			return err
		}
	}
	if w.setsMessageID {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, acknowledgementTimeout)
		defer cancel()
	}
	for range entries {
		select {
		case reply := <-w.replies:
			if !bytes.Contains(reply.Data, []byte(`"seq"`)) || bytes.Contains(reply.Data, []byte(`"error"`)) {
				return fmt.Errorf("write was refused: %q, header %v", reply.Data, reply.Header)
			}
		case <-w.closed:
			return nats.ErrConnectionClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w.onResult(nil)
	return nil
}

type reader struct {
	*connection
	apply   func(sharded.Entry)
	client  jetstream.JetStream
	stream  jetstream.Stream
	changes chan *nats.Msg

	mutex         sync.Mutex
	subscriptions map[string]*nats.Subscription
}

func (d *driver) DialReader(ctx context.Context, endpoint sharded.Endpoint, apply func(sharded.Entry)) (sharded.Reader, error) {
	dialed, err := dialEndpoint(endpoint)
	if err != nil {
		return nil, err
	}
	r := &reader{connection: dialed, apply: apply, changes: make(chan *nats.Msg, changeQueueLength), subscriptions: map[string]*nats.Subscription{}}
	if r.client, err = jetstream.New(dialed.Conn); err == nil {
		r.stream, err = r.client.Stream(ctx, "KV_"+formatBucket(r.shard))
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	go r.receiveChanges()
	return r, nil
}

func (r *reader) receiveChanges() {
	prefixLength := len(formatChangePrefix(r.shard))
	for {
		select {
		case message := <-r.changes:
			r.apply(newEntry(parseSubject(message.Subject[prefixLength:]), message.Data))
		case <-r.closed:
			return
		}
	}
}

func (r *reader) addSubscription(pattern string) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.subscriptions[pattern] == nil {
		r.subscriptions[pattern], err = r.ChanSubscribe(formatChangePrefix(r.shard)+formatSubject(pattern), r.changes)
	}
	return err
}

// Subscribe needs no round trip: the server handles the reads that follow on this connection after it.
func (r *reader) Subscribe(_ context.Context, keys, prefixes []string) error {
	for _, key := range keys {
		if err := r.addSubscription(key); err != nil {
			return err
		}
	}
	for _, prefix := range prefixes {
		if err := r.addSubscription(prefix + ">"); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) Unsubscribe(key string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if subscription := r.subscriptions[key]; subscription != nil {
		delete(r.subscriptions, key)
		_ = subscription.Unsubscribe() // It fails only on a closed connection.
	}
}

func (r *reader) Read(ctx context.Context, keys []string) ([]sharded.Entry, error) {
	entries := make([]sharded.Entry, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for index, key := range keys {
		group.Go(func() error {
			entries[index].Key = key
			message, err := r.stream.GetLastMsgForSubject(ctx, formatStorePrefix(r.shard)+formatSubject(key))
			if err == nil {
				entries[index] = newEntry(key, message.Data)
			} else if !errors.Is(err, jetstream.ErrMsgNotFound) {
				return err
			}
			return nil
		})
	}
	return entries, group.Wait()
}

// ReadPrefix reads up to the prefix's last message, since its watcher may be on a replica that is catching up.
func (r *reader) ReadPrefix(ctx context.Context, prefix string) (entries []sharded.Entry, err error) {
	last, err := r.stream.GetLastMsgForSubject(ctx, formatStorePrefix(r.shard)+formatSubject(prefix)+">")
	if errors.Is(err, jetstream.ErrMsgNotFound) {
		last = &jetstream.RawStreamMsg{}
	} else if err != nil {
		return nil, err
	}
	bucket, err := r.client.KeyValue(ctx, formatBucket(r.shard))
	if err != nil {
		return nil, err
	}
	watchContext, stopWatcher := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { time.AfterFunc(replicaCatchUpTime, stopWatcher) }()
	watcher, err := bucket.Watch(watchContext, formatSubject(prefix)+">")
	if err != nil {
		return nil, err
	}
	// The watcher blocks until its updates are read, so they are read until it stops.
	defer func() { go r.applyUpdates(watcher) }()
	for isListed, revision := false, uint64(0); !isListed || revision < last.Sequence; {
		select {
		case update, isOpen := <-watcher.Updates():
			if !isOpen {
				return nil, nats.ErrConnectionClosed
			}
			if update == nil {
				isListed = true
				continue
			}
			entries, revision = append(entries, newEntry(parseSubject(update.Key()), update.Value())), update.Revision()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return entries, nil
}

func (r *reader) applyUpdates(watcher jetstream.KeyWatcher) {
	for update := range watcher.Updates() {
		if update != nil {
			r.apply(newEntry(parseSubject(update.Key()), update.Value()))
		}
	}
}
