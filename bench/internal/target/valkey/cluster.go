// Package valkey runs Valkey as a benchmark target: one primary and two replicas
// for each shard, fsync on every write, subscribers on the replicas, and Sentinel.
package valkey

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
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
	serverConfiguration = `save ""
appendonly yes
appendfsync always
auto-aof-rewrite-percentage 0
repl-diskless-sync-delay 0
client-output-buffer-limit replica 4gb 0 0
client-output-buffer-limit pubsub 1gb 0 0
`
	// faultConfiguration spares a paused replica a full resync. It costs CPU and tail latency; see journal/measurements/peers.md.
	faultConfiguration = "repl-backlog-size 256mb\n"
	// shardNamePrefix and the shard's number are its name in a Sentinel.
	shardNamePrefix = "shard"
	// nodeScript runs one server for each address, with the executable $0 and the flags $@. It ends with the first of them.
	nodeScript = `for file in valkey*.conf; do setpriv --pdeathsig KILL "$0" "$PWD/$file" "$@" & done; wait -n`
)

// driver runs ShardsPerGroup servers on each storage node, one for each shard of the node's group.
type driver struct {
	sharded.Config
	// monitors maps the address of each server to a connection.
	monitors  map[string]valkey.Client
	sentinels []valkey.Client
	// announcements is indexed by shard. It is nil unless the cluster is attached and has Sentinels.
	announcements []atomic.Pointer[announcement]
	// stopFollowing ends the goroutines of an attached driver.
	stopFollowing context.CancelFunc
}

// newDriver also returns the options that Start and Attach share.
func newDriver(config target.Config) (*driver, *flag.FlagSet) {
	d := &driver{monitors: map[string]valkey.Client{}, Config: sharded.Config{
		Config: config, ReadableCount: sharded.ReplicaCount - 1, ProbeInterval: 20 * time.Millisecond, MaxLaneCount: 8, ConfirmsThroughReader: true,
	}}
	options := d.NewOptions("valkey")
	options.IntVar(&d.ShardsPerGroup, "primaries", 1, "primaries on each 3 storage nodes; each node runs this many servers")
	options.IntVar(&d.MaxInFlightCount, "in-flight", 64, "most unconfirmed batches of one connection")
	return d, options
}

// Start implements target.StartFunc.
func Start(ctx context.Context, config target.Config) (target.Cluster, error) {
	d, options := newDriver(config)
	downAfter := options.Duration("down-after", 500*time.Millisecond, "Sentinel's failure detection time")
	if err := config.Options.Apply(options); err != nil {
		return nil, err
	}
	err := d.startNodes(ctx)
	if err == nil && len(config.Workload.Faults) > 0 {
		err = d.startSentinels(ctx, *downAfter)
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return sharded.NewCluster(ctx, d.Config, d)
}

func (d *driver) getAddress(shard int, node *server.Process) string {
	return node.Addresses[shard%d.ShardsPerGroup]
}

func (d *driver) countShards() int {
	return d.Workload.StorageNodeCount / sharded.ReplicaCount * d.ShardsPerGroup
}

// getFirstPrimary returns the address of the primary that shard starts with. A group's primaries rotate over its nodes.
func (d *driver) getFirstPrimary(shard int) string {
	group, position := shard/d.ShardsPerGroup, shard%d.ShardsPerGroup
	return d.getAddress(shard, d.Servers.GetNodes()[group*sharded.ReplicaCount+position%sharded.ReplicaCount])
}

// formatAddress returns address as the two words of a configuration line.
func formatAddress(address string) string { return strings.Replace(address, ":", " ", 1) }

// writeDurably creates a file that survives a power loss of the node's volume.
func writeDurably(path, text string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return cmp.Or(err, file.Sync(), file.Close())
}

// startServers starts one server for each of configurations, at the addresses of process, and connects to them.
func (d *driver) startServers(ctx context.Context, process *server.Process, configurations []string, flags ...string) (clients []valkey.Client, err error) {
	for index, configuration := range configurations {
		host, port, _ := strings.Cut(process.Addresses[index], ":")
		configuration = fmt.Sprintf("bind %s\nport %s\ndir %q\nappenddirname log%[4]d\ndbfilename dump%[4]d.rdb\n%s",
			host, port, process.DataDirectory, index, configuration)
		if err := writeDurably(filepath.Join(process.Directory, fmt.Sprintf("valkey%d.conf", index)), configuration); err != nil {
			return nil, err
		}
	}
	process.Command = append([]string{"bash", "-c", nodeScript, cmp.Or(d.Binary, "valkey-server")}, flags...)
	if err := process.Start(); err != nil {
		return nil, err
	}
	return dialServers(ctx, process.Addresses)
}

func newMonitorDialer() *net.Dialer { return &net.Dialer{Timeout: time.Second} }

// dialServers waits for each of addresses to accept a connection. With an error, it also returns the connections so far.
func dialServers(ctx context.Context, addresses []string) (clients []valkey.Client, err error) {
	for _, address := range addresses {
		if err := target.RetryUntilSuccess(ctx, 20*time.Millisecond, func() error {
			client, err := dialServer(address, newMonitorDialer())
			if err == nil {
				clients = append(clients, client)
			}
			return err
		}); err != nil {
			return clients, err
		}
	}
	return clients, nil
}

func (d *driver) startNodes(ctx context.Context) error {
	nodes, err := sharded.AddNodes(d.Config.Config, d.ShardsPerGroup)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		configurations := make([]string, d.ShardsPerGroup)
		for position := range configurations {
			configurations[position] = serverConfiguration
			if len(d.Workload.Faults) > 0 {
				configurations[position] += faultConfiguration
			}
			if primary := d.getFirstPrimary(node.Index/sharded.ReplicaCount*d.ShardsPerGroup + position); primary != node.Addresses[position] {
				configurations[position] += "replicaof " + formatAddress(primary) + "\n"
			}
		}
		monitors, err := d.startServers(ctx, node, configurations, d.ServerFlags...)
		for position, monitor := range monitors {
			d.monitors[node.Addresses[position]] = monitor
		}
		if err != nil {
			return err
		}
	}
	// A Sentinel learns of the replicas only every 10 s, so they must be connected before it starts.
	return target.RetryUntilSuccess(ctx, 20*time.Millisecond, func() error {
		for shard := range d.countShards() {
			if info, err := d.getInfo(ctx, d.getFirstPrimary(shard), "replication"); info["connected_slaves"] != "2" {
				return fmt.Errorf("the primary of shard %d has %q replicas, expected 2: %w", shard, info["connected_slaves"], err)
			}
		}
		return nil
	})
}

func (d *driver) startSentinels(ctx context.Context, downAfter time.Duration) error {
	var configuration string
	for shard := range d.countShards() {
		configuration += fmt.Sprintf("sentinel monitor shard%[1]d %[2]s 2\nsentinel down-after-milliseconds shard%[1]d %[3]d\nsentinel failover-timeout shard%[1]d 2000\n",
			shard, formatAddress(d.getFirstPrimary(shard)), downAfter.Milliseconds())
	}
	for range sharded.ReplicaCount {
		process, err := d.Servers.AddAuxiliary("sentinel")
		if err != nil {
			return err
		}
		clients, err := d.startServers(ctx, process, []string{configuration}, "--sentinel")
		if d.sentinels = append(d.sentinels, clients...); err != nil {
			return err
		}
		// By default, a Sentinel that asks another before that one has seen the failure asks again only after 1 s.
		if err := runCommand(ctx, clients[0], "SENTINEL", "DEBUG", "ASK-PERIOD", "100").Error(); err != nil {
			return err
		}
	}
	return d.waitForSentinels(ctx)
}

func (d *driver) waitForSentinels(ctx context.Context) error {
	return target.RetryUntilSuccess(ctx, 100*time.Millisecond, func() error {
		for _, sentinel := range d.sentinels {
			if info, _ := runCommand(ctx, sentinel, "INFO", "sentinel").ToString(); strings.Count(info, "slaves=2,sentinels=3") < d.countShards() {
				return fmt.Errorf("a Sentinel has not discovered every replica: %s", info)
			}
		}
		return nil
	})
}

func runCommand(ctx context.Context, client valkey.Client, words ...string) valkey.ValkeyResult {
	return client.Do(ctx, client.B().Arbitrary(words...).Build())
}

func (d *driver) getInfo(ctx context.Context, address string, sections ...string) (map[string]string, error) {
	text, err := runCommand(ctx, d.monitors[address], append([]string{"INFO"}, sections...)...).ToString()
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields, err
}

// findPrimary returns the address of the primary of shard in the newest configuration of any Sentinel.
func (d *driver) findPrimary(ctx context.Context, shard int) (address string, err error) {
	address, newestEpoch := d.getFirstPrimary(shard), 0
	name := shardNamePrefix + strconv.Itoa(shard)
	for _, sentinel := range d.sentinels {
		builder := sentinel.B()
		// During a failover, only the second command already returns the promoted replica.
		results := sentinel.DoMulti(ctx, builder.Arbitrary("SENTINEL", "PRIMARY", name).Build(),
			builder.Arbitrary("SENTINEL", "GET-PRIMARY-ADDR-BY-NAME", name).Build())
		state, stateError := results[0].AsStrMap()
		hostAndPort, addressError := results[1].AsStrSlice()
		if err := cmp.Or(stateError, addressError); err != nil {
			return "", err
		}
		if epoch, _ := strconv.Atoi(state["config-epoch"]); epoch > newestEpoch {
			address, newestEpoch = strings.Join(hostAndPort, ":"), epoch
		}
	}
	return address, nil
}

// GetStatus reports a replica as readable while it follows the primary and appends to a complete log.
func (d *driver) GetStatus(ctx context.Context, shard int, node *server.Process) (sharded.Status, error) {
	primary, downAddresses, err := d.getRoles(ctx, shard)
	address := d.getAddress(shard, node)
	if err != nil || primary == address || slices.Contains(downAddresses, address) {
		return sharded.Status{IsLeader: primary == address}, err
	}
	info, err := d.getInfo(ctx, address, "replication", "persistence")
	return sharded.Status{IsReadable: info["master_host"]+":"+info["master_port"] == primary && info["master_link_status"] == "up" &&
		info["aof_rewrite_in_progress"] == "0" && info["aof_rewrite_scheduled"] == "0"}, err
}

// CheckShard accepts a replica that has passed the offset which its primary had before, since heartbeats never stop.
func (d *driver) CheckShard(ctx context.Context, shard int, nodes []*server.Process) error {
	var primaryID string
	var primaryOffset int64
	for index, node := range nodes {
		info, infoError := d.getInfo(ctx, d.getAddress(shard, node), "replication")
		offset, parseError := strconv.ParseInt(info["master_repl_offset"], 10, 64)
		switch err := cmp.Or(infoError, parseError); {
		case err != nil:
			return err
		case index == 0:
			primaryID, primaryOffset = info["master_replid"], offset
		case info["master_link_status"] != "up":
			return fmt.Errorf("node %d is not replicating shard %d", node.Index, shard)
		case info["master_replid"] != primaryID || offset < primaryOffset:
			return fmt.Errorf("node %d is at %s@%d in shard %d, expected %s@%d", node.Index, info["master_replid"], offset, shard, primaryID, primaryOffset)
		}
	}
	return nil
}

func (d *driver) GetPeerSentBytes(ctx context.Context, node *server.Process) (sentBytes float64, err error) {
	for _, address := range node.Addresses {
		info, infoError := d.getInfo(ctx, address, "stats")
		byteCount, parseError := strconv.ParseFloat(info["total_net_repl_output_bytes"], 64)
		sentBytes, err = sentBytes+byteCount, cmp.Or(err, infoError, parseError)
	}
	return sentBytes, err
}

func (d *driver) Close() {
	if d.stopFollowing != nil {
		d.stopFollowing()
	}
	for _, client := range d.monitors {
		client.Close()
	}
	for _, client := range d.sentinels {
		client.Close()
	}
}
