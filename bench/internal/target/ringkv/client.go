package ringkv

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

// viewMaxBytes is far above any working set, so that no Watch fails for it.
const viewMaxBytes = 64 << 30

type client struct {
	*ringkv.View
	connection    *ringkv.Client
	localItems    []ringkv.Item
	writerOptions []ringkv.WriterOption
	// tickInterval is zero once the view knows the phase of the ticks.
	tickInterval time.Duration
	// stopPolling is nil without the option poll.
	stopPolling func()
}

func convertItem(item *ringkv.Item) target.Item {
	return target.Item{Key: item.Key, Value: item.Value, Found: item.Found, Version: target.Version(item.Version), Lag: item.Lag}
}

// GetClientConfig returns the configuration of an application's client.
func (c *Cluster) GetClientConfig() ringkv.Config {
	config := ringkv.Config{Relays: c.relayAddresses, CredentialsFile: c.getCredentialsPath("writer"), DisableCompression: !c.isCompressed}
	if len(config.Relays) == 0 {
		config.Addresses = c.listAddresses()
	}
	return config
}

func (c *Cluster) Connect(ctx context.Context, config target.ClientConfig) (target.Client, error) {
	if c.isPolled && c.tickInterval <= 0 {
		return nil, errors.New("the option poll needs the option tick")
	}
	clientConfig := c.GetClientConfig()
	clientConfig.LocalAddress, clientConfig.Rack = config.LocalAddress, c.getPreferredRack(config.NodeIndex)
	connection, err := ringkv.Connect(ctx, clientConfig)
	if err != nil {
		return nil, err
	}
	view, err := connection.NewView(ringkv.ViewConfig{
		MaxBytes: viewMaxBytes,
		OnChange: func(item ringkv.Item) { config.OnChange(convertItem(&item)) },
	})
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	view.SetTick(time.Now(), c.tickInterval)
	connected := &client{View: view, connection: connection, tickInterval: c.tickInterval}
	if c.lease != 0 {
		connected.writerOptions = []ringkv.WriterOption{ringkv.WithLease(c.lease)}
	}
	if c.isPolled {
		connected.tickInterval, connected.stopPolling = 0, startPolling(connection, c.tickInterval)
	}
	return connected, nil
}

// startPolling stands for a game loop, whose own wake-ups thus count as the library's.
func startPolling(connection *ringkv.Client, interval time.Duration) (stop func()) {
	ticker, stopped := time.NewTicker(interval), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				connection.Poll(interval)
			case <-stopped:
				ticker.Stop()
				return
			}
		}
	}()
	return sync.OnceFunc(func() { close(stopped) })
}

func (c *client) Unwatch(key string) { c.View.Unwatch(key) }

func (c *client) ReadLocal(keys []string) func(int) (target.Item, bool) {
	if c.tickInterval != 0 {
		c.SetTick(time.Now(), c.tickInterval)
		c.tickInterval = 0
	}
	c.localItems = c.AppendItems(c.localItems[:0], keys...)
	return func(index int) (target.Item, bool) {
		item := &c.localItems[index]
		return convertItem(item), item.Lag != ringkv.UnwatchedLag
	}
}

func (c *client) GetRemote(ctx context.Context, keys ...string) ([]target.Item, error) {
	items, err := c.connection.GetMany(ctx, keys...)
	converted := make([]target.Item, len(items))
	for index := range items {
		converted[index] = convertItem(&items[index])
	}
	return converted, err
}

func (c *client) GetCounters() map[string]float64 {
	stats := c.connection.Stats()
	return map[string]float64{
		target.ClientBytes: float64(stats.SentBytes + stats.ReceivedBytes), target.CrossRackBytes: float64(stats.CrossRackBytes),
		"coalesced_writes": float64(stats.CoalescedWrites), "hedged_writes": float64(stats.Hedges), "retries": float64(stats.Retries),
		"sent_value_bytes": float64(stats.SentValueBytes),
		"hedged_reads":     float64(stats.HedgedReads), target.SourceChanges: float64(stats.SourceChanges), target.RelayChanges: float64(stats.RelayChanges),
	}
}

// Close ignores the error, which repeats the errors that the writes have reported.
func (c *client) Close() {
	if c.stopPolling != nil {
		c.stopPolling()
	}
	_ = c.connection.Close()
}

type writer struct{ *ringkv.Writer }

func (c *client) OpenWriter(ctx context.Context, config target.WriterConfig) (target.Writer, error) {
	opened, err := c.connection.OpenWriter(ctx, config.Name, c.writerOptions...)
	return writer{opened}, err
}

func (w writer) Write(key string, value []byte, done func(error)) {
	var future *ringkv.Future
	if value == nil {
		future = w.DeleteAsync(key)
	} else {
		future = w.PutAsync(key, value)
	}
	future.OnDone(func(_ ringkv.Version, err error) { done(classifyError(err)) })
}

func classifyError(err error) error {
	if err == nil {
		return nil
	}
	for _, definite := range []error{ringkv.ErrUnavailable, ringkv.ErrNotOwner, ringkv.ErrFenced, ringkv.ErrOverloaded, ringkv.ErrTooLarge} {
		if errors.Is(err, definite) {
			return fmt.Errorf("%w: %w", target.ErrNotApplied, err)
		}
	}
	return err
}

func (c *client) WatchPrefix(ctx context.Context, prefix string) error {
	return c.View.WatchPrefix(ctx, prefix)
}
