package valkey

import (
	"context"
	"fmt"
	"net"

	"github.com/valkey-io/valkey-go"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

const connectionBufferBytes = 64 << 10

func dialNode(node *server.Process, dialer *net.Dialer) (valkey.Client, error) {
	client, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: node.Addresses[:1], Dialer: *dialer,
		ForceSingleClient: true, PipelineMultiplex: -1, AlwaysPipelining: true, DisableCache: true, DisableRetry: true,
		ReadBufferEachConn: connectionBufferBytes, WriteBufferEachConn: connectionBufferBytes, RingScaleEachConn: 8,
	})
	if err != nil && client != nil {
		client.Close()
	}
	return client, err
}

// findError returns the first error of results.
func findError(results []valkey.ValkeyResult) error {
	for _, result := range results {
		if err := result.Error(); err != nil {
			return err
		}
	}
	return nil
}

type writer struct {
	client    valkey.Client
	sendsWait bool
	// publisher is nil for keys without subscribers. It is a second connection,
	// so that a PUBLISH never waits behind the next batch's WAITAOF.
	publisher valkey.Client
}

func (d *driver) DialWriter(_ context.Context, endpoint sharded.Endpoint, config target.WriterConfig) (sharded.BatchWriter, error) {
	client, err := dialNode(endpoint.Node, endpoint.Dialer)
	if err != nil {
		return nil, err
	}
	w := &writer{client: client, sendsWait: d.sendsWait}
	if config.HasSubscribers {
		if w.publisher, err = dialNode(endpoint.Node, endpoint.Dialer); err != nil {
			client.Close()
			return nil, err
		}
	}
	return w, nil
}

func (w *writer) Save(ctx context.Context, entries []sharded.Entry) error {
	builder := w.client.B()
	commands := make([]valkey.Completed, 0, len(entries)+2)
	for _, entry := range entries {
		if entry.Value == nil {
			commands = append(commands, builder.Del().Key(entry.Key).Build())
		} else {
			commands = append(commands, builder.Set().Key(entry.Key).Value(valkey.BinaryString(entry.Value)).Build())
		}
	}
	// Arbitrary keeps these on the same connection; the typed builders mark them as blocking.
	if w.sendsWait {
		commands = append(commands, builder.Arbitrary("WAIT", "1", "0").Build())
	}
	results := w.client.DoMulti(ctx, append(commands, builder.Arbitrary("WAITAOF", "1", "1", "0").Build())...)
	if err := findError(results); err != nil {
		return err
	}
	if counts, _ := results[len(results)-1].AsIntSlice(); len(counts) != 2 || counts[0] < 1 || counts[1] < 1 {
		return fmt.Errorf("WAITAOF returned %v, expected the primary and at least 1 replica", counts)
	}
	if w.publisher != nil {
		go w.publishEntries(ctx, entries)
	}
	return nil
}

// publishEntries sends an empty message for a delete. It fails only if the primary
// does, and subscribers then reload their keys.
func (w *writer) publishEntries(ctx context.Context, entries []sharded.Entry) {
	commands := make([]valkey.Completed, len(entries))
	for index, entry := range entries {
		commands[index] = w.publisher.B().Publish().Channel(entry.Key).Message(valkey.BinaryString(entry.Value)).Build()
	}
	w.publisher.DoMulti(ctx, commands...)
}

// Close does not wait, because closing a connection to a silent server blocks.
func (w *writer) Close() {
	go w.client.Close()
	if w.publisher != nil {
		go w.publisher.Close()
	}
}

type reader struct {
	client     valkey.Client
	subscriber valkey.DedicatedClient
	context    context.Context
	cancel     context.CancelCauseFunc
}

func (d *driver) DialReader(ctx context.Context, endpoint sharded.Endpoint, apply func(sharded.Entry)) (sharded.Reader, error) {
	client, err := dialNode(endpoint.Node, endpoint.Dialer)
	if err != nil {
		return nil, err
	}
	r := &reader{client: client}
	r.context, r.cancel = context.WithCancelCause(ctx)
	r.subscriber, _ = client.Dedicate()
	failure := r.subscriber.SetPubSubHooks(valkey.PubSubHooks{OnMessage: func(message valkey.PubSubMessage) {
		entry := sharded.Entry{Key: message.Channel}
		if message.Message != "" {
			entry.Value = []byte(message.Message)
		}
		apply(entry)
	}})
	go func() { r.cancel(<-failure) }()
	return r, nil
}

func (r *reader) Subscribe(ctx context.Context, keys, prefixes []string) error {
	if len(keys) > 0 {
		if err := r.subscriber.Do(ctx, r.client.B().Subscribe().Channel(keys...).Build()).Error(); err != nil {
			return err
		}
	}
	for _, prefix := range prefixes {
		if err := r.subscriber.Do(ctx, r.client.B().Psubscribe().Pattern(prefix+"*").Build()).Error(); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) Unsubscribe(key string) {
	r.subscriber.Do(r.context, r.client.B().Unsubscribe().Channel(key).Build())
}

func (r *reader) Read(ctx context.Context, keys []string) ([]sharded.Entry, error) {
	values, err := r.client.Do(ctx, r.client.B().Mget().Key(keys...).Build()).ToArray()
	entries := make([]sharded.Entry, len(values))
	for index := range values {
		entries[index].Key = keys[index]
		entries[index].Value, _ = values[index].AsBytes() // The only error is that of an absent key.
	}
	return entries, err
}

func (r *reader) ReadPrefix(ctx context.Context, prefix string) (entries []sharded.Entry, err error) {
	for cursor := uint64(0); ; {
		page, err := r.client.Do(ctx, r.client.B().Scan().Cursor(cursor).Match(prefix+"*").Count(2000).Build()).AsScanEntry()
		if err != nil {
			return nil, err
		}
		if len(page.Elements) > 0 {
			pageEntries, err := r.Read(ctx, page.Elements)
			if err != nil {
				return nil, err
			}
			entries = append(entries, pageEntries...)
		}
		if cursor = page.Cursor; cursor == 0 {
			return entries, nil
		}
	}
}

func (r *reader) Done() <-chan struct{} { return r.context.Done() }

// Close does not wait, because closing a connection to a silent server blocks.
func (r *reader) Close() {
	r.cancel(nil)
	go r.subscriber.Close()
	go r.client.Close()
}
