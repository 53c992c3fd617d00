package valkey

import (
	"context"
	"net"
	"strings"
	"sync"

	"github.com/valkey-io/valkey-go"

	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

const connectionBufferBytes = 64 << 10

func dialServer(address string, dialer *net.Dialer) (valkey.Client, error) {
	client, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: []string{address}, Dialer: *dialer,
		ForceSingleClient: true, PipelineMultiplex: -1, AlwaysPipelining: true, DisableCache: true, DisableRetry: true,
		ReadBufferEachConn: connectionBufferBytes, WriteBufferEachConn: connectionBufferBytes, RingScaleEachConn: 8,
	})
	if err != nil && client != nil {
		client.Close()
	}
	return client, err
}

type reader struct {
	client     valkey.Client
	subscriber valkey.DedicatedClient
	context    context.Context
	cancel     context.CancelCauseFunc
	// confirmationHandlers maps the channel of each writer to a func(message string).
	confirmationHandlers sync.Map
}

func (d *driver) DialReader(ctx context.Context, endpoint sharded.Endpoint, apply func(sharded.Entry)) (sharded.Reader, error) {
	client, err := dialServer(d.getAddress(endpoint.Shard, endpoint.Node), endpoint.Dialer)
	if err != nil {
		return nil, err
	}
	r := &reader{client: client}
	r.context, r.cancel = context.WithCancelCause(ctx)
	r.subscriber, _ = client.Dedicate()
	failure := r.subscriber.SetPubSubHooks(valkey.PubSubHooks{OnMessage: func(message valkey.PubSubMessage) {
		if strings.HasPrefix(message.Channel, confirmationPrefix) {
			stored, _ := r.confirmationHandlers.Load(message.Channel)
			if handle, isOpen := stored.(func(string)); isOpen {
				handle(message.Message)
			}
			return
		}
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
		entries[index].Value, _ = values[index].AsBytes() // This fails only for an absent key.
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
