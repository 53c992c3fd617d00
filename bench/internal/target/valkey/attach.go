package valkey

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

const (
	attachTimeout = time.Minute
	// attachedProbeInterval is longer than on one machine, because every load process probes a replica that has no role.
	attachedProbeInterval = 50 * time.Millisecond
)

// announcement is what the Sentinels last said about one shard.
type announcement struct {
	primary string
	// downAddresses are the replicas that most Sentinels cannot reach.
	downAddresses []string
	// replaced closes when a newer announcement is stored.
	replaced chan struct{}
}

// Attach implements target.AttachFunc. addresses lists the first server of every storage node, in the order of
// the groups, and a node's other servers have the following ports. The roles must be those that Start assigns.
func Attach(ctx context.Context, config target.Config, addresses []string) (target.Cluster, error) {
	d, options := newDriver(config)
	sentinelAddresses := options.String("sentinels", "", "addresses of 3 Sentinels, separated by spaces")
	if err := config.Options.Apply(options); err != nil {
		return nil, err
	}
	d.ProbeInterval = attachedProbeInterval
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	d.stopFollowing = stop
	err := d.attachNodes(ctx, addresses)
	if err == nil && *sentinelAddresses != "" {
		err = d.attachSentinels(ctx, lifetime, strings.Fields(*sentinelAddresses))
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	d.IsLagging = d.startLagMonitor(lifetime).isLagging
	return sharded.NewCluster(ctx, d.Config, d)
}

// attachNodes connects to every server, and refuses one that would acknowledge a write before its fsync.
func (d *driver) attachNodes(ctx context.Context, addresses []string) error {
	if nodeCount := d.Workload.StorageNodeCount; len(addresses) != nodeCount || nodeCount%sharded.ReplicaCount != 0 || d.ShardsPerGroup < 1 {
		return fmt.Errorf("%d addresses, %d storage nodes and %d primaries, expected one address for each node, a multiple of %d nodes and at least 1 primary",
			len(addresses), nodeCount, d.ShardsPerGroup, sharded.ReplicaCount)
	}
	nodeAddresses := make([][]string, len(addresses))
	for index, address := range addresses {
		host, portText, splitError := net.SplitHostPort(address)
		port, parseError := strconv.Atoi(portText)
		if err := cmp.Or(splitError, parseError); err != nil {
			return fmt.Errorf("address %q: %w", address, err)
		}
		for position := range d.ShardsPerGroup {
			nodeAddresses[index] = append(nodeAddresses[index], net.JoinHostPort(host, strconv.Itoa(port+position)))
		}
		monitors, err := dialServers(ctx, nodeAddresses[index])
		for position, monitor := range monitors {
			d.monitors[nodeAddresses[index][position]] = monitor
		}
		if err != nil {
			return err
		}
	}
	d.Servers = server.NewRemoteGroup(nodeAddresses)
	for address, monitor := range d.monitors {
		settings, err := runCommand(ctx, monitor, "CONFIG", "GET", "appendonly", "appendfsync").AsStrMap()
		if err != nil {
			return fmt.Errorf("read the configuration of %s: %w", address, err)
		}
		if settings["appendonly"] != "yes" || settings["appendfsync"] != "always" {
			return fmt.Errorf("server %s has %v, expected appendonly yes and appendfsync always", address, settings)
		}
	}
	return nil
}

// attachSentinels follows the Sentinels' events, as their clients do. Polling from every load process would overload them.
func (d *driver) attachSentinels(ctx, lifetime context.Context, addresses []string) (err error) {
	if d.sentinels, err = dialServers(ctx, addresses); err != nil {
		return err
	}
	if err := d.waitForSentinels(ctx); err != nil {
		return err
	}
	d.announcements = make([]atomic.Pointer[announcement], d.countShards())
	d.GetChangeSignal = func(shard int) <-chan struct{} { return d.announcements[shard].Load().replaced }
	events := map[string]chan struct{}{}
	for shard := range d.announcements {
		d.announcements[shard].Store(&announcement{primary: d.getFirstPrimary(shard), replaced: make(chan struct{})})
		shardEvents := make(chan struct{}, 1)
		events[shardNamePrefix+strconv.Itoa(shard)] = shardEvents
		go d.followShard(lifetime, shard, shardEvents)
	}
	handleEvent := func(message valkey.PubSubMessage) {
		for word := range strings.FieldsSeq(message.Message) {
			select {
			case events[word] <- struct{}{}:
			default:
			}
		}
	}
	for _, sentinel := range d.sentinels {
		subscriber, _ := sentinel.Dedicate()
		context.AfterFunc(lifetime, subscriber.Close)
		subscriber.SetPubSubHooks(valkey.PubSubHooks{OnMessage: handleEvent})
		command := sentinel.B().Subscribe().Channel("+sdown", "-sdown", "+promoted-slave", "+switch-master").Build()
		if err := subscriber.Do(ctx, command).Error(); err != nil {
			return fmt.Errorf("subscribe to a Sentinel's events: %w", err)
		}
	}
	return nil
}

// followShard stores a new announcement after each of events, until ctx ends.
func (d *driver) followShard(ctx context.Context, shard int, events <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-events:
		}
		// The only error is the end of ctx.
		_ = target.RetryUntilSuccess(ctx, attachedProbeInterval, func() error {
			primary, primaryError := d.findPrimary(ctx, shard)
			downAddresses, replicaError := d.listDownReplicas(ctx, shard)
			if err := cmp.Or(primaryError, replicaError); err != nil {
				return err
			}
			close(d.announcements[shard].Swap(&announcement{primary, downAddresses, make(chan struct{})}).replaced)
			return nil
		})
	}
}

func (d *driver) listDownReplicas(ctx context.Context, shard int) (addresses []string, err error) {
	voteCounts := map[string]int{}
	for _, sentinel := range d.sentinels {
		replicas, err := runCommand(ctx, sentinel, "SENTINEL", "REPLICAS", shardNamePrefix+strconv.Itoa(shard)).ToArray()
		if err != nil {
			return nil, err
		}
		for _, replica := range replicas {
			state, err := replica.AsStrMap()
			if err != nil {
				return nil, err
			}
			if address := net.JoinHostPort(state["ip"], state["port"]); strings.Contains(state["flags"], "s_down") {
				if voteCounts[address]++; voteCounts[address] == len(d.sentinels)/2+1 {
					addresses = append(addresses, address)
				}
			}
		}
	}
	return addresses, nil
}

// getRoles returns the primary of shard, and the replicas that are announced as down.
func (d *driver) getRoles(ctx context.Context, shard int) (primary string, downAddresses []string, err error) {
	if d.announcements == nil {
		primary, err = d.findPrimary(ctx, shard)
		return primary, nil, err
	}
	current := d.announcements[shard].Load()
	return current.primary, current.downAddresses, nil
}
