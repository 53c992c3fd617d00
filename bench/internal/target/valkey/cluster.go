// Package valkey runs Valkey as a benchmark target: one primary and two replicas
// for each shard, fsync on every write, WAITAOF, publish after the save, and Sentinel.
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
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

const serverConfiguration = `save ""
appendonly yes
appendfsync always
auto-aof-rewrite-percentage 0
repl-diskless-sync-delay 0
repl-backlog-size 256mb
client-output-buffer-limit replica 4gb 0 0
client-output-buffer-limit pubsub 1gb 0 0
`

type driver struct {
	target.Config
	sendsWait bool
	// monitors has a connection to each storage node, and sentinels one to each Sentinel.
	monitors, sentinels []valkey.Client
}

// Start implements target.StartFunc.
func Start(ctx context.Context, config target.Config) (target.Cluster, error) {
	d, tuning := &driver{Config: config}, sharded.Config{Config: config, ShardsPerGroup: 1, ProbeInterval: 20 * time.Millisecond}
	options := flag.NewFlagSet("valkey", flag.ContinueOnError)
	options.BoolVar(&d.sendsWait, "wait", true, "send WAIT before WAITAOF; without it, an idle replica acknowledges up to 1 s late")
	options.IntVar(&tuning.MaxLaneCount, "lanes", 1, "most connections of one writer to one shard")
	ioThreadCount := options.Int("io-threads", 1, "I/O threads of each server")
	downAfter := options.Duration("down-after", 500*time.Millisecond, "Sentinel's failure detection time")
	if err := config.Options.Apply(options); err != nil {
		return nil, err
	}
	err := d.startNodes(ctx, *ioThreadCount)
	if err == nil && len(config.Workload.Faults) > 0 {
		err = d.startSentinels(ctx, *downAfter)
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return sharded.NewCluster(ctx, tuning, d)
}

// formatAddress returns the address of process as the two words of a configuration line.
func formatAddress(process *server.Process) string {
	return strings.Replace(process.Addresses[0], ":", " ", 1)
}

func (d *driver) startProcess(ctx context.Context, process *server.Process, configuration string, flags ...string) (client valkey.Client, err error) {
	path := filepath.Join(process.Directory, "valkey.conf")
	host, port, _ := strings.Cut(process.Addresses[0], ":")
	configuration = fmt.Sprintf("bind %s\nport %s\ndir %q\n%s", host, port, process.DataDirectory, configuration)
	if err := os.WriteFile(path, []byte(configuration), 0o600); err != nil {
		return nil, err
	}
	process.Command = append([]string{cmp.Or(d.Binary, "valkey-server"), path}, flags...)
	if err := process.Start(); err != nil {
		return nil, err
	}
	err = target.RetryUntilSuccess(ctx, 20*time.Millisecond, func() error {
		client, err = dialNode(process, &net.Dialer{Timeout: time.Second})
		return err
	})
	return client, err
}

func (d *driver) startNodes(ctx context.Context, ioThreadCount int) error {
	nodes, err := sharded.AddNodes(d.Config, 1)
	if err != nil {
		return err
	}
	for group := range slices.Chunk(nodes, sharded.ReplicaCount) {
		for _, node := range group {
			configuration := serverConfiguration + fmt.Sprintf("io-threads %d\n", ioThreadCount)
			if node != group[0] {
				configuration += "replicaof " + formatAddress(group[0]) + "\n"
			}
			monitor, err := d.startProcess(ctx, node, configuration, d.ServerFlags...)
			if err != nil {
				return err
			}
			d.monitors = append(d.monitors, monitor)
		}
		if err := target.RetryUntilSuccess(ctx, 20*time.Millisecond, func() error { return d.CheckShard(ctx, 0, group) }); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) startSentinels(ctx context.Context, downAfter time.Duration) error {
	nodes, configuration := d.Servers.GetNodes(), ""
	shardCount := len(nodes) / sharded.ReplicaCount
	for shard := range shardCount {
		configuration += fmt.Sprintf("sentinel monitor shard%[1]d %[2]s 2\nsentinel down-after-milliseconds shard%[1]d %[3]d\nsentinel failover-timeout shard%[1]d 2000\n",
			shard, formatAddress(nodes[shard*sharded.ReplicaCount]), downAfter.Milliseconds())
	}
	for range sharded.ReplicaCount {
		process, err := d.Servers.AddAuxiliary("sentinel")
		if err != nil {
			return err
		}
		sentinel, err := d.startProcess(ctx, process, configuration, "--sentinel")
		if err != nil {
			return err
		}
		d.sentinels = append(d.sentinels, sentinel)
	}
	return target.RetryUntilSuccess(ctx, 100*time.Millisecond, func() error {
		for _, sentinel := range d.sentinels {
			if info, _ := runCommand(ctx, sentinel, "INFO", "sentinel").ToString(); strings.Count(info, "slaves=2,sentinels=3") < shardCount {
				return fmt.Errorf("a Sentinel has not discovered every replica: %s", info)
			}
		}
		return nil
	})
}

func runCommand(ctx context.Context, client valkey.Client, words ...string) valkey.ValkeyResult {
	return client.Do(ctx, client.B().Arbitrary(words...).Build())
}

func (d *driver) getInfo(ctx context.Context, node *server.Process, section string) (map[string]string, error) {
	text, err := runCommand(ctx, d.monitors[node.Index], "INFO", section).ToString()
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields, err
}

func (d *driver) IsLeader(ctx context.Context, shard int, node *server.Process) bool {
	if len(d.sentinels) == 0 {
		return node.Index%sharded.ReplicaCount == 0
	}
	address, err := runCommand(ctx, d.sentinels[0], "SENTINEL", "GET-MASTER-ADDR-BY-NAME", "shard"+strconv.Itoa(shard)).AsStrSlice()
	return err == nil && strings.Join(address, ":") == node.Addresses[0]
}

func (d *driver) CheckShard(ctx context.Context, _ int, nodes []*server.Process) error {
	var positions []string
	for _, node := range nodes {
		info, err := d.getInfo(ctx, node, "replication")
		if err != nil {
			return err
		}
		if node != nodes[0] && info["master_link_status"] != "up" {
			return fmt.Errorf("node %d is not replicating", node.Index)
		}
		positions = append(positions, info["master_replid"]+"@"+info["master_repl_offset"])
	}
	if len(slices.Compact(slices.Clone(positions))) > 1 {
		return fmt.Errorf("replication offsets differ: %v", positions)
	}
	return nil
}

func (d *driver) GetPeerSentBytes(ctx context.Context, node *server.Process) (float64, error) {
	info, err := d.getInfo(ctx, node, "stats")
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(info["total_net_repl_output_bytes"], 64)
}

func (d *driver) Close() {
	for _, client := range slices.Concat(d.monitors, d.sentinels) {
		client.Close()
	}
}
