package sharded

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
)

// probeTimeout is how long a replica may be silent before readers leave it, in a run with faults.
const probeTimeout = 200 * time.Millisecond

// Status is the role of one replica of a shard.
type Status struct {
	IsLeader bool
	// IsReadable means that the replica delivers every saved write to its subscribers, and no other.
	IsReadable bool
}

// route is a replica in one role. Its context ends when the replica loses the role.
type route struct {
	node    *server.Process
	context context.Context
	cancel  context.CancelFunc
}

func (c *cluster) newRoute(node *server.Process) route {
	ctx, cancel := context.WithCancel(c.lifetime)
	return route{node, ctx, cancel}
}

// shardRoutes is the last known leader of a shard, and its readable replicas.
type shardRoutes struct {
	leader   route
	readable []route
}

// monitorReplica probes one replica until the cluster closes, so that a silent one delays no other.
func (c *cluster) monitorReplica(shard int, node *server.Process) {
	hasFaults := len(c.Workload.Faults) > 0
	for c.lifetime.Err() == nil {
		var changed <-chan struct{}
		if c.GetChangeSignal != nil {
			changed = c.GetChangeSignal(shard)
		}
		ctx, cancel := context.WithTimeout(c.lifetime, probeTimeout)
		status, err := c.driver.GetStatus(ctx, shard, node)
		cancel()
		// Without faults, a timeout means overload, which moving the readers would worsen.
		if err == nil || hasFaults {
			c.applyStatus(shard, node, status)
		}
		interval := c.ProbeInterval
		if changed != nil && status != (Status{}) || changed == nil && !hasFaults && c.checkRoutes(shard) == nil {
			interval = time.Second
		}
		select {
		case <-c.lifetime.Done():
		case <-changed:
		case <-time.After(interval):
		}
	}
}

func (c *cluster) applyStatus(shard int, node *server.Process, status Status) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	routes := &c.routes[shard]
	if status.IsLeader && routes.leader.node != node {
		if routes.leader.node != nil {
			routes.leader.cancel()
		}
		routes.leader = c.newRoute(node)
	}
	index := slices.IndexFunc(routes.readable, func(readable route) bool { return readable.node == node })
	if status.IsReadable && index < 0 {
		routes.readable = append(routes.readable, c.newRoute(node))
	} else if !status.IsReadable && index >= 0 {
		routes.readable[index].cancel()
		routes.readable = slices.Delete(routes.readable, index, index+1)
	}
}

// checkRoutes returns nil if shard has a leader and as many readable replicas as a healthy shard.
func (c *cluster) checkRoutes(shard int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if routes := c.routes[shard]; routes.leader.node == nil || len(routes.readable) < c.ReadableCount {
		return fmt.Errorf("shard %d has %d readable replicas, expected %d and a leader", shard, len(routes.readable), c.ReadableCount)
	}
	return nil
}

func (c *cluster) getLeaderRoute(shard int) route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.routes[shard].leader
}

// selectReadRoute spreads consecutive values of selector over the readable followers of
// shard. It selects the leader only if that is the one readable replica, and reports false if there is none.
func (c *cluster) selectReadRoute(shard, selector int) (route, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	routes := c.routes[shard]
	candidates := slices.DeleteFunc(slices.Clone(routes.readable), func(readable route) bool {
		return readable.node == routes.leader.node && len(routes.readable) > 1
	})
	if len(candidates) == 0 {
		return route{}, false
	}
	return candidates[selector%len(candidates)], true
}
