package sharded

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

const (
	readBatchSize = 256
	// lagCheckInterval is the mean time in which a reader leaves a lagging replica. All at once would overload the other.
	lagCheckInterval = time.Second
)

var errDisconnected = errors.New("not connected to a replica of the shard")

type client struct {
	cluster *cluster
	dialer  *net.Dialer
	cache   cache
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	// readers holds the current connection to each shard, or nil.
	readers []atomic.Pointer[readerConnection]
}

// readerConnection is a Reader and a context that ends when it is abandoned.
type readerConnection struct {
	Reader
	context context.Context
}

func (c *cluster) Connect(ctx context.Context, config target.ClientConfig) (target.Client, error) {
	connected := &client{
		cluster: c,
		dialer:  &net.Dialer{Timeout: dialTimeout, LocalAddr: &net.TCPAddr{IP: net.ParseIP(config.LocalAddress)}},
		cache:   cache{onChange: config.OnChange, items: map[string]target.Item{}, keys: map[string]struct{}{}},
		readers: make([]atomic.Pointer[readerConnection], len(c.routes)),
	}
	connected.lifetime, connected.cancel = context.WithCancel(context.WithoutCancel(ctx))
	for shard := range c.routes {
		go func() {
			// Each attempt selects the next replica.
			for selector := config.NodeIndex; connected.lifetime.Err() == nil; selector++ {
				connected.runReader(shard, selector)
				waitForRetry(connected.lifetime, retryInterval)
			}
		}()
	}
	return connected, nil
}

func (c *client) GetCounters() map[string]float64 { return nil }

func (c *client) Close() { c.cancel() }

// mergeContexts returns a context that ends with either argument.
func mergeContexts(parent, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// runReader keeps one connection to shard until it fails, or its replica lags or stops being readable.
func (c *client) runReader(shard, selector int) {
	route, isReadable := c.cluster.selectReadRoute(shard, selector)
	if !isReadable {
		return
	}
	ctx, cancel := mergeContexts(c.lifetime, route.context)
	defer cancel()
	reader, err := c.cluster.driver.DialReader(ctx, Endpoint{shard, route.node, c.dialer}, c.cache.applyEntry)
	if err != nil {
		return
	}
	defer reader.Close()
	// Publishing first means that a concurrent Watch is in the list below, or uses this connection.
	c.readers[shard].Store(&readerConnection{reader, ctx})
	defer c.readers[shard].Store(nil)
	keys, prefixes, foundKeys := c.cache.listWatches(func(key string) bool { return c.cluster.findShard(key) == shard })
	if c.cluster.IsLagging != nil {
		go func() {
			defer cancel()
			for waitForRetry(ctx, rand.N(2*lagCheckInterval)) && !c.cluster.IsLagging(shard, route.node) {
			}
		}()
	}
	if c.loadWatches(ctx, reader, keys, prefixes, foundKeys) == nil {
		select {
		case <-ctx.Done():
		case <-reader.Done():
		}
	}
}

// loadWatches subscribes, then reads the current values. A key of foundKeys that is now absent was deleted.
func (c *client) loadWatches(ctx context.Context, reader Reader, keys, prefixes, foundKeys []string) error {
	if err := reader.Subscribe(ctx, keys, prefixes); err != nil {
		return err
	}
	loadedKeys := map[string]bool{}
	applyEntries := func(entries []Entry, err error) error {
		for _, entry := range entries {
			if entry.Value != nil {
				loadedKeys[entry.Key] = true
				c.cache.applyEntry(entry)
			}
		}
		return err
	}
	readKeys := func(keys []string) error {
		for batch := range slices.Chunk(keys, readBatchSize) {
			if err := applyEntries(reader.Read(ctx, batch)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := readKeys(keys); err != nil {
		return err
	}
	for _, prefix := range prefixes {
		if err := applyEntries(reader.ReadPrefix(ctx, prefix)); err != nil {
			return err
		}
	}
	// A NATS listing can omit a key that is overwritten meanwhile, so only a read of the key proves its absence.
	foundKeys = slices.DeleteFunc(foundKeys, func(key string) bool { return loadedKeys[key] })
	if err := readKeys(foundKeys); err != nil {
		return err
	}
	for _, key := range foundKeys {
		if !loadedKeys[key] {
			c.cache.applyEntry(Entry{Key: key})
		}
	}
	return nil
}

// useReader repeats use on the current connection to shard until it succeeds or ctx ends.
func (c *client) useReader(ctx context.Context, shard int, use func(context.Context, Reader) error) error {
	return target.RetryUntilSuccess(ctx, retryInterval, func() error {
		connection := c.readers[shard].Load()
		if connection == nil {
			return errDisconnected
		}
		ctx, cancel := mergeContexts(ctx, connection.context)
		defer cancel()
		return use(ctx, connection.Reader)
	})
}

// visitShards calls visit, in parallel, with each shard that has any of keys and their indexes in keys.
func (c *client) visitShards(keys []string, visit func(shard int, shardKeys []string, indexes []int) error) error {
	if len(keys) == 1 {
		return visit(c.cluster.findShard(keys[0]), keys, []int{0})
	}
	shardKeys, indexes := map[int][]string{}, map[int][]int{}
	for index, key := range keys {
		shard := c.cluster.findShard(key)
		shardKeys[shard], indexes[shard] = append(shardKeys[shard], key), append(indexes[shard], index)
	}
	var group errgroup.Group
	for shard := range shardKeys {
		group.Go(func() error { return visit(shard, shardKeys[shard], indexes[shard]) })
	}
	return group.Wait()
}

func (c *client) Watch(ctx context.Context, keys ...string) error {
	c.cache.addWatches(keys, nil)
	err := c.visitShards(keys, func(shard int, shardKeys []string, _ []int) error {
		return c.useReader(ctx, shard, func(ctx context.Context, reader Reader) error {
			return c.loadWatches(ctx, reader, shardKeys, nil, nil)
		})
	})
	if err != nil {
		for _, key := range keys {
			c.Unwatch(key)
		}
	}
	return err
}

func (c *client) WatchPrefix(ctx context.Context, prefix string) error {
	prefixes := []string{prefix}
	c.cache.addWatches(nil, prefixes)
	var group errgroup.Group
	for shard := range c.readers {
		group.Go(func() error {
			return c.useReader(ctx, shard, func(ctx context.Context, reader Reader) error {
				return c.loadWatches(ctx, reader, nil, prefixes, nil)
			})
		})
	}
	return group.Wait()
}

func (c *client) Unwatch(key string) {
	c.cache.removeWatch(key)
	if connection := c.readers[c.cluster.findShard(key)].Load(); connection != nil {
		connection.Unsubscribe(key)
	}
}

func (c *client) ReadLocal(keys []string) func(int) (target.Item, bool) {
	return c.cache.readItems(keys)
}

func (c *client) GetRemote(ctx context.Context, keys ...string) ([]target.Item, error) {
	items := make([]target.Item, len(keys))
	return items, c.visitShards(keys, func(shard int, shardKeys []string, indexes []int) error {
		return c.useReader(ctx, shard, func(ctx context.Context, reader Reader) error {
			entries, err := reader.Read(ctx, shardKeys)
			for position, entry := range entries {
				items[indexes[position]] = convertEntry(entry)
			}
			return err
		})
	})
}
