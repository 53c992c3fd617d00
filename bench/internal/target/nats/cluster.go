// Package nats runs NATS JetStream KV as a benchmark target: clusters of 3
// servers with fsync on every write, and buckets of 3 replicas that republish
// each stored write to core subscribers.
package nats

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

const serverConfiguration = `server_name: %q
listen: %q
http: %q
max_payload: 8MB
max_pending: 512MB
jetstream { store_dir: %q, sync_interval: always, max_file_store: 1TB, max_buffered_msgs: 200000, max_buffered_size: 1GB }
cluster { name: bench, listen: %q, routes: ["nats://%s", "nats://%s", "nats://%s"] }
`

// The indexes of a node's addresses.
const (
	clientAddress = iota
	routeAddress
	monitorAddress
	addressCount
)

type driver struct {
	// expectsFaults adds two protections that cost CPU. Message IDs discard a write that a
	// returning server forwards after its retry, and reads go to the leader, not to any replica.
	expectsFaults bool
	// monitors has a connection to each storage node.
	monitors []jetstream.JetStream
}

func formatNodeName(node *server.Process) string { return "node" + strconv.Itoa(node.Index) }
func formatBucket(shard int) string              { return "shard" + strconv.Itoa(shard) }

// Start implements target.StartFunc.
func Start(ctx context.Context, config target.Config) (target.Cluster, error) {
	tuning := sharded.Config{
		Config: config, ReadableCount: 1, ProbeInterval: 200 * time.Millisecond, MaxLaneCount: 4, MaxInFlightCount: 1, RepeatsBatches: true,
	}
	options := tuning.NewOptions("nats")
	options.IntVar(&tuning.ShardsPerGroup, "buckets", 2, "buckets in each cluster of 3 servers")
	processorCount := options.Int("processors", 4, "GOMAXPROCS of each server")
	if err := config.Options.Apply(options); err != nil {
		return nil, err
	}
	nodes, err := sharded.AddNodes(config, addressCount)
	if err != nil {
		return nil, err
	}
	for group := range slices.Chunk(nodes, sharded.ReplicaCount) {
		for _, node := range group {
			path := filepath.Join(node.Directory, "nats.conf")
			configuration := fmt.Sprintf(serverConfiguration, formatNodeName(node), node.Addresses[clientAddress],
				node.Addresses[monitorAddress], node.DataDirectory, node.Addresses[routeAddress],
				group[0].Addresses[routeAddress], group[1].Addresses[routeAddress], group[2].Addresses[routeAddress])
			if err := os.WriteFile(path, []byte(configuration), 0o600); err != nil {
				return nil, err
			}
			node.Command = append([]string{"env", "GOMAXPROCS=" + strconv.Itoa(*processorCount), cmp.Or(config.Binary, "nats-server"), "-c", path},
				config.ServerFlags...)
			if err := node.Start(); err != nil {
				return nil, err
			}
		}
	}
	d := &driver{expectsFaults: len(config.Workload.Faults) > 0}
	if err := d.createBuckets(ctx, nodes, tuning.ShardsPerGroup); err != nil {
		d.Close()
		return nil, err
	}
	return sharded.NewCluster(ctx, tuning, d)
}

func (d *driver) createBuckets(ctx context.Context, nodes []*server.Process, bucketsPerGroup int) error {
	for _, node := range nodes {
		connection, err := nats.Connect(node.Addresses[clientAddress], nats.IgnoreDiscoveredServers(), nats.RetryOnFailedConnect(true),
			nats.MaxReconnects(-1), nats.ReconnectWait(50*time.Millisecond))
		if err != nil {
			return err
		}
		monitor, err := jetstream.New(connection)
		if err != nil {
			return err
		}
		d.monitors = append(d.monitors, monitor)
	}
	for shard := range len(nodes) / sharded.ReplicaCount * bucketsPerGroup {
		bucket := jetstream.KeyValueConfig{
			Bucket: formatBucket(shard), Replicas: sharded.ReplicaCount, History: 1,
			RePublish: &jetstream.RePublish{Source: formatStorePrefix(shard) + ">", Destination: formatChangePrefix(shard) + ">"},
		}
		if err := target.RetryUntilSuccess(ctx, 50*time.Millisecond, func() error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return d.createBucket(ctx, d.monitors[shard/bucketsPerGroup*sharded.ReplicaCount], bucket)
		}); err != nil {
			return fmt.Errorf("create bucket %s: %w", bucket.Bucket, err)
		}
	}
	return nil
}

func (d *driver) createBucket(ctx context.Context, client jetstream.JetStream, bucket jetstream.KeyValueConfig) error {
	if _, err := client.CreateOrUpdateKeyValue(ctx, bucket); err != nil || !d.expectsFaults {
		return err
	}
	stream, err := client.Stream(ctx, "KV_"+bucket.Bucket)
	if err != nil {
		return err
	}
	configuration := stream.CachedInfo().Config
	configuration.AllowDirect = false
	_, err = client.UpdateStream(ctx, configuration)
	return err
}

func (d *driver) getReplication(ctx context.Context, shard int, node *server.Process) (*jetstream.ClusterInfo, error) {
	stream, err := d.monitors[node.Index].Stream(ctx, "KV_"+formatBucket(shard))
	if err != nil {
		return nil, err
	}
	return stream.CachedInfo().Cluster, nil
}

// GetStatus keeps readers on the leader, which is the server that republishes.
func (d *driver) GetStatus(ctx context.Context, shard int, node *server.Process) (sharded.Status, error) {
	replication, err := d.getReplication(ctx, shard, node)
	isLeader := err == nil && replication != nil && replication.Leader == formatNodeName(node)
	return sharded.Status{IsLeader: isLeader, IsReadable: isLeader}, err
}

func (d *driver) CheckShard(ctx context.Context, shard int, nodes []*server.Process) error {
	replication, err := d.getReplication(ctx, shard, nodes[0])
	if err != nil {
		return err
	}
	for _, node := range nodes[1:] {
		if !slices.ContainsFunc(replication.Replicas, func(peer *jetstream.PeerInfo) bool {
			return peer.Name == formatNodeName(node) && peer.Current && peer.Lag == 0
		}) {
			return fmt.Errorf("node %d is not current in bucket %s", node.Index, formatBucket(shard))
		}
	}
	return nil
}

func (d *driver) GetPeerSentBytes(ctx context.Context, node *server.Process) (sentBytes float64, err error) {
	body, err := target.FetchURL(ctx, http.DefaultClient, "http://"+node.Addresses[monitorAddress]+"/routez")
	if err != nil {
		return 0, err
	}
	var report struct {
		Routes []struct {
			SentBytes float64 `json:"out_bytes"`
		} `json:"routes"`
	}
	err = json.Unmarshal(body, &report)
	for _, route := range report.Routes {
		sentBytes += route.SentBytes
	}
	return sentBytes, err
}

func (d *driver) Close() {
	for _, monitor := range d.monitors {
		monitor.Conn().Close()
	}
}
