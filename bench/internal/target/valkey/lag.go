package valkey

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

// A Sentinel reports only a replica that stops answering, and a replica with too many subscribers answers while it falls
// seconds behind. So each load process publishes heartbeats on every primary, and times their arrival at the replicas.
const (
	heartbeatInterval = 500 * time.Millisecond
	// A replica is lagging at lagPercent of the other's lag, plus lagMargin, which is about the cost of a move.
	lagPercent, lagMargin = 150, 100 * time.Millisecond
)

// lagMonitor measures the replication lag of every server. Its times count from origin.
type lagMonitor struct {
	*driver
	origin  time.Time
	channel string
	// arrivals has the last heartbeat that each server delivered, by address.
	arrivals map[string]*atomic.Pointer[arrival]
}

type arrival struct{ sentAt, receivedAt time.Duration }

// startLagMonitor runs until ctx ends.
func (d *driver) startLagMonitor(ctx context.Context) *lagMonitor {
	m := &lagMonitor{
		driver: d, origin: time.Now(), channel: "\x00heartbeat/" + strconv.FormatUint(rand.Uint64(), 36),
		arrivals: map[string]*atomic.Pointer[arrival]{},
	}
	for shard := range d.countShards() {
		for _, node := range m.listNodes(shard) {
			last := &atomic.Pointer[arrival]{}
			last.Store(&arrival{})
			m.arrivals[d.getAddress(shard, node)] = last
			go m.receiveHeartbeats(ctx, shard, node, last)
		}
		go m.publishHeartbeats(ctx, shard)
	}
	return m
}

func (m *lagMonitor) listNodes(shard int) []*server.Process {
	return m.Servers.GetNodes()[shard/m.ShardsPerGroup*sharded.ReplicaCount:][:sharded.ReplicaCount]
}

func (m *lagMonitor) getPrimary(shard int) string {
	if m.announcements == nil {
		return m.getFirstPrimary(shard)
	}
	return m.announcements[shard].Load().primary
}

func (m *lagMonitor) publishHeartbeats(ctx context.Context, shard int) {
	for delay := rand.N(heartbeatInterval); ; delay = heartbeatInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		// A heartbeat that fails makes both replicas equally late.
		publishContext, cancel := context.WithTimeout(ctx, heartbeatInterval)
		runCommand(publishContext, m.monitors[m.getPrimary(shard)], "PUBLISH", m.channel, time.Since(m.origin).String())
		cancel()
	}
}

func (m *lagMonitor) receiveHeartbeats(ctx context.Context, shard int, node *server.Process, last *atomic.Pointer[arrival]) {
	// The only error is the end of ctx.
	_ = target.RetryUntilSuccess(ctx, heartbeatInterval, func() error {
		subscriber, err := m.DialReader(ctx, sharded.Endpoint{Shard: shard, Node: node, Dialer: newMonitorDialer()}, func(heartbeat sharded.Entry) {
			if sentAt, err := time.ParseDuration(string(heartbeat.Value)); err == nil {
				last.Store(&arrival{sentAt, time.Since(m.origin)})
			}
		})
		if err != nil {
			return err
		}
		defer subscriber.Close()
		if err := subscriber.Subscribe(ctx, []string{m.channel}, nil); err != nil {
			return err
		}
		<-subscriber.Done()
		return context.Canceled
	})
}

// getLag returns the delay of the last heartbeat through address, or the time for which the next is overdue.
func (m *lagMonitor) getLag(address string) time.Duration {
	last := m.arrivals[address].Load()
	return max(last.receivedAt-last.sentAt, time.Since(m.origin)-last.sentAt-heartbeatInterval)
}

// isLagging implements sharded.Config.IsLagging.
func (m *lagMonitor) isLagging(shard int, node *server.Process) bool {
	lag := m.getLag(m.getAddress(shard, node))
	for _, other := range m.listNodes(shard) {
		if address := m.getAddress(shard, other); address != m.getPrimary(shard) && lag > m.getLag(address)*lagPercent/100+lagMargin {
			return true
		}
	}
	return false
}
