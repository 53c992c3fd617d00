// Package sharded builds a benchmark target from a store that has one leader for
// each shard and no local copies of its own. It adds what an application would:
// sharding, write batching and coalescing, retries, and a map kept current by
// subscriptions.
package sharded

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

// ReplicaCount is the number of servers in one replication group.
const ReplicaCount = 3

const (
	retryInterval = 10 * time.Millisecond
	dialTimeout   = 2 * time.Second
)

// Entry is a key and its stored value, which is nil for an absent key or a delete.
type Entry struct {
	Key   string
	Value []byte
}

// Endpoint is one shard on one server, as one client reaches it.
type Endpoint struct {
	Shard  int
	Node   *server.Process
	Dialer *net.Dialer
}

// Driver is the part of a target that is specific to one store.
type Driver interface {
	GetStatus(ctx context.Context, shard int, node *server.Process) (Status, error)
	// CheckShard returns nil if nodes, which start with the leader, have applied the same writes.
	CheckShard(ctx context.Context, shard int, nodes []*server.Process) error
	GetPeerSentBytes(ctx context.Context, node *server.Process) (float64, error)
	// DialWriter connects to the leader. The context ends when the connection is abandoned.
	DialWriter(context.Context, Endpoint, WriterConfig) (BatchWriter, error)
	// DialReader returns a connection that passes each change to a subscribed key to apply.
	DialReader(ctx context.Context, endpoint Endpoint, apply func(Entry)) (Reader, error)
	Close()
}

// WriterConfig describes one connection for writes.
type WriterConfig struct {
	target.WriterConfig
	// Reader is the client's connection to the same shard, if Config.ConfirmsThroughReader is set.
	Reader Reader
	// OnResult is called for each batch in order, with nil once it is durable on 2 of 3 replicas.
	OnResult func(error)
}

// BatchWriter is one connection for writes.
type BatchWriter interface {
	// Send starts to save entries, whose keys differ. Batches apply in the order of the calls.
	Send(context.Context, []Entry) error
	Close()
}

// Reader is one connection for reads and subscriptions. It is safe for concurrent use.
type Reader interface {
	// Subscribe returns once every later change will be delivered. Repeating it is harmless.
	Subscribe(ctx context.Context, keys, prefixes []string) error
	Unsubscribe(key string)
	// Read returns one entry for each key.
	Read(ctx context.Context, keys []string) ([]Entry, error)
	ReadPrefix(ctx context.Context, prefix string) ([]Entry, error)
	// Done is closed when changes may have been missed.
	Done() <-chan struct{}
	Close()
}

// Config is the tuning of one store.
type Config struct {
	target.Config
	// ShardsPerGroup is the number of shards that share the same 3 servers.
	ShardsPerGroup int
	// ReadableCount is the number of readable replicas of a healthy shard.
	ReadableCount int
	// ProbeInterval is how often each replica is checked in a run with faults.
	ProbeInterval time.Duration
	// MaxLaneCount bounds the connections of one busy writer to one shard.
	MaxLaneCount int
	// MaxInFlightCount bounds the unconfirmed batches of one connection.
	MaxInFlightCount int
	// ConfirmsThroughReader ties each connection for writes to the client's Reader of its shard.
	ConfirmsThroughReader bool
	// RepeatsBatches sends an unconfirmed batch again unchanged. A store that discards duplicates
	// needs it, or a returning server could forward a write that a later one has replaced.
	RepeatsBatches bool
	IsCompressed   bool
	// GetChangeSignal, unless it is nil, returns a channel that closes when the store next announces a failure
	// or a new leader in shard. A replica that has a role is then probed on that signal, and once a second.
	GetChangeSignal func(shard int) <-chan struct{}
	// IsLagging, unless it is nil, reports whether node delivers the changes of shard clearly later than another replica.
	IsLagging func(shard int, node *server.Process) bool
}

// NewOptions returns the options that all stores share. The current fields of c are the defaults.
func (c *Config) NewOptions(storeName string) *flag.FlagSet {
	options := flag.NewFlagSet(storeName, flag.ContinueOnError)
	options.BoolVar(&c.IsCompressed, "compression", true, "compress values in the client, as ringkv does")
	options.IntVar(&c.MaxLaneCount, "lanes", c.MaxLaneCount, "most connections of one writer to one shard")
	return options
}

// cluster tracks the replicas' roles once for all clients, which is the best case for the store.
type cluster struct {
	Config
	driver Driver
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc

	mutex  sync.Mutex
	routes []shardRoutes
}

// AddNodes creates the storage nodes of config. Each run of 3 is one replication group.
func AddNodes(config target.Config, addressCount int) ([]*server.Process, error) {
	nodeCount := config.Workload.StorageNodeCount
	if nodeCount%ReplicaCount != 0 {
		return nil, fmt.Errorf("storage_node_count is %d, expected a multiple of %d", nodeCount, ReplicaCount)
	}
	for range nodeCount {
		if _, err := config.Servers.AddNode(addressCount); err != nil {
			return nil, err
		}
	}
	return config.Servers.GetNodes(), nil
}

// NewCluster returns once every shard is healthy. It takes ownership of driver.
func NewCluster(ctx context.Context, config Config, driver Driver) (target.Cluster, error) {
	c := &cluster{Config: config, driver: driver}
	c.lifetime, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	c.routes = make([]shardRoutes, config.Workload.StorageNodeCount/ReplicaCount*config.ShardsPerGroup)
	for shard := range c.routes {
		for _, node := range c.getReplicas(shard) {
			go c.monitorReplica(shard, node)
		}
		if err := target.RetryUntilSuccess(ctx, retryInterval, func() error { return c.checkRoutes(shard) }); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

func waitForRetry(ctx context.Context, interval time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(interval):
		return true
	}
}

func (c *cluster) findShard(key string) int { return int(xxh3.HashString(key) % uint64(len(c.routes))) }

// getReplicas returns the servers of shard, the last known leader first.
func (c *cluster) getReplicas(shard int) []*server.Process {
	first := shard / c.ShardsPerGroup * ReplicaCount
	nodes := c.Servers.GetNodes()[first : first+ReplicaCount]
	if index := slices.Index(nodes, c.getLeaderRoute(shard).node); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes
}

func (c *cluster) GetPlacement(context.Context) (*target.Placement, error) {
	placement := &target.Placement{FindShard: c.findShard, ControllerLeader: -1}
	for shard := range c.routes {
		entry := target.Shard{Share: 1 / float64(len(c.routes))}
		for _, node := range c.getReplicas(shard) {
			entry.Voters = append(entry.Voters, node.Index)
		}
		placement.Shards = append(placement.Shards, entry)
	}
	return placement, nil
}

// CheckConvergence compares the running replicas only: these stores replace no node by themselves.
func (c *cluster) CheckConvergence(ctx context.Context) (err error) {
	for shard := range c.routes {
		nodes := slices.DeleteFunc(c.getReplicas(shard), func(node *server.Process) bool {
			_, isRunning := node.GetState()
			return !isRunning
		})
		if len(nodes) == 0 {
			return fmt.Errorf("shard %d has no running replica", shard)
		}
		err = errors.Join(err, c.driver.CheckShard(ctx, shard, nodes))
	}
	return err
}

// VerifyValues has nothing to add: the runner's final read checks the values.
func (c *cluster) VerifyValues(context.Context) error { return nil }

func (c *cluster) GetCounters(ctx context.Context, nodeIndex int) (map[string]float64, error) {
	sentBytes, err := c.driver.GetPeerSentBytes(ctx, c.Servers.GetNodes()[nodeIndex])
	return map[string]float64{target.PeerSentBytes: sentBytes}, err
}

func (c *cluster) ReportsLag() bool { return false }

func (c *cluster) Close() {
	c.cancel()
	c.driver.Close()
}
