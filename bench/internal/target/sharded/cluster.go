// Package sharded builds a benchmark target from a store that has one leader for
// each shard and no local copies of its own. It adds what an application would:
// sharding, write batching and coalescing, retries, and a map kept current by
// subscriptions.
package sharded

import (
	"context"
	"errors"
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
	probeTimeout  = 250 * time.Millisecond
)

// Entry is a key and its value, which is nil for an absent key or a delete.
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
	// IsLeader reports whether node is the current leader of shard.
	IsLeader(ctx context.Context, shard int, node *server.Process) bool
	// CheckShard returns nil if nodes, which start with the leader, have applied the same writes.
	CheckShard(ctx context.Context, shard int, nodes []*server.Process) error
	GetPeerSentBytes(ctx context.Context, node *server.Process) (float64, error)
	DialWriter(context.Context, Endpoint, target.WriterConfig) (BatchWriter, error)
	// DialReader returns a connection that passes each change to a subscribed key to apply.
	DialReader(ctx context.Context, endpoint Endpoint, apply func(Entry)) (Reader, error)
	Close()
}

// BatchWriter is one connection for writes.
type BatchWriter interface {
	// Save returns nil once the entries, whose keys differ, are durable on 2 of 3 replicas.
	Save(context.Context, []Entry) error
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
	// ProbeInterval is how often leaders are checked in a run with faults.
	ProbeInterval time.Duration
	// MaxLaneCount bounds the connections of one busy writer to one shard.
	MaxLaneCount int
}

// route is the leader of a shard. Its context ends when the leader changes.
type route struct {
	leader  *server.Process
	context context.Context
	cancel  context.CancelFunc
}

// cluster tracks the leaders once for all clients, which is the best case for the store.
type cluster struct {
	Config
	driver Driver
	cancel context.CancelFunc

	mutex  sync.Mutex
	routes []route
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

// NewCluster returns once every shard has a leader. It takes ownership of driver.
func NewCluster(ctx context.Context, config Config, driver Driver) (target.Cluster, error) {
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	c := &cluster{Config: config, driver: driver, cancel: cancel}
	c.routes = make([]route, config.Workload.StorageNodeCount/ReplicaCount*config.ShardsPerGroup)
	if len(config.Workload.Faults) == 0 {
		c.ProbeInterval = time.Second
	}
	for shard := range c.routes {
		if err := target.RetryUntilSuccess(ctx, retryInterval, func() error { return c.updateRoute(lifetime, shard) }); err != nil {
			c.Close()
			return nil, err
		}
		go func() {
			for waitForRetry(lifetime, c.ProbeInterval) {
				_ = c.updateRoute(lifetime, shard) // The route stays until there is a new leader.
			}
		}()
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
	if index := slices.Index(nodes, c.getRoute(shard).leader); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes
}

func (c *cluster) getRoute(shard int) route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.routes[shard]
}

// updateRoute asks all replicas at once, so that a silent one delays nothing.
func (c *cluster) updateRoute(lifetime context.Context, shard int) error {
	ctx, cancel := context.WithTimeout(lifetime, probeTimeout)
	defer cancel()
	answers := make(chan *server.Process, ReplicaCount)
	for _, node := range c.getReplicas(shard) {
		go func() {
			if !c.driver.IsLeader(ctx, shard, node) {
				node = nil
			}
			answers <- node
		}()
	}
	for range ReplicaCount {
		if leader := <-answers; leader != nil {
			c.setLeader(lifetime, shard, leader)
			return nil
		}
	}
	return fmt.Errorf("shard %d has no leader", shard)
}

func (c *cluster) setLeader(lifetime context.Context, shard int, leader *server.Process) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := &c.routes[shard]
	if current.leader == leader {
		return
	}
	if current.cancel != nil {
		current.cancel()
	}
	current.leader = leader
	current.context, current.cancel = context.WithCancel(lifetime)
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

// VerifyValues has nothing to add: the runner's final read checks the leaders' values.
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
