// Package etcd runs etcd as a benchmark target: one 3-member cluster for each
// shard, writes batched into transactions, and one watch for each key or prefix, on a follower.
package etcd

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

type driver struct {
	// monitors has a connection to each storage node.
	monitors []*grpc.ClientConn
}

// Start implements target.StartFunc.
func Start(ctx context.Context, config target.Config) (target.Cluster, error) {
	tuning := sharded.Config{
		Config: config, ShardsPerGroup: 1, ReadableCount: sharded.ReplicaCount,
		ProbeInterval: 20 * time.Millisecond, MaxLaneCount: 2, MaxInFlightCount: 1,
	}
	// A short timeout can only harm a run without faults, through needless elections.
	electionTimeout := time.Second
	if len(config.Workload.Faults) > 0 {
		electionTimeout = 200 * time.Millisecond
	}
	options := tuning.NewOptions("etcd")
	options.DurationVar(&electionTimeout, "election-timeout", electionTimeout, "Raft election timeout, which is 10 heartbeats")
	processorCount := options.Int("processors", 4, "GOMAXPROCS of each server")
	if err := config.Options.Apply(options); err != nil {
		return nil, err
	}
	nodes, err := sharded.AddNodes(config, 2)
	if err != nil {
		return nil, err
	}
	for group := range slices.Chunk(nodes, sharded.ReplicaCount) {
		for _, node := range group {
			node.Command = slices.Concat(
				[]string{"env", "GOMAXPROCS=" + strconv.Itoa(*processorCount), cmp.Or(config.Binary, "etcd")},
				listFlags(node, group, electionTimeout), config.ServerFlags)
			if err := node.Start(); err != nil {
				return nil, err
			}
		}
	}
	d := &driver{}
	for _, node := range nodes {
		monitor, err := dialNode(node, &net.Dialer{})
		if err != nil {
			d.Close()
			return nil, err
		}
		d.monitors = append(d.monitors, monitor)
	}
	return sharded.NewCluster(ctx, tuning, d)
}

func listFlags(node *server.Process, group []*server.Process, electionTimeout time.Duration) []string {
	var members []string
	for _, member := range group {
		members = append(members, fmt.Sprintf("node%d=http://%s", member.Index, member.Addresses[1]))
	}
	clientURL, peerURL := "http://"+node.Addresses[0], "http://"+node.Addresses[1]
	return []string{
		"--name=node" + strconv.Itoa(node.Index), "--data-dir=" + node.DataDirectory, "--initial-cluster=" + strings.Join(members, ","),
		"--listen-client-urls=" + clientURL, "--advertise-client-urls=" + clientURL,
		"--listen-peer-urls=" + peerURL, "--initial-advertise-peer-urls=" + peerURL,
		fmt.Sprintf("--election-timeout=%d", electionTimeout.Milliseconds()),
		fmt.Sprintf("--heartbeat-interval=%d", electionTimeout.Milliseconds()/10),
		fmt.Sprintf("--quota-backend-bytes=%d", int64(32)<<30),
		fmt.Sprintf("--max-txn-ops=%d", 2*sharded.MaxBatchCount),
		fmt.Sprintf("--max-request-bytes=%d", 10<<20),
		"--log-level=error",
	}
}

func (d *driver) fetchMemberStatus(ctx context.Context, node *server.Process) (*etcdserverpb.StatusResponse, error) {
	return etcdserverpb.NewMaintenanceClient(d.monitors[node.Index]).Status(ctx, &etcdserverpb.StatusRequest{})
}

func (d *driver) GetStatus(ctx context.Context, _ int, node *server.Process) (sharded.Status, error) {
	status, err := d.fetchMemberStatus(ctx, node)
	if err != nil {
		return sharded.Status{}, err
	}
	return sharded.Status{IsLeader: status.Leader == status.Header.MemberId, IsReadable: true}, nil
}

func (d *driver) CheckShard(ctx context.Context, _ int, nodes []*server.Process) error {
	var revisions []int64
	for _, node := range nodes {
		status, err := d.fetchMemberStatus(ctx, node)
		if err != nil {
			return err
		}
		revisions = append(revisions, status.Header.Revision)
	}
	if slices.Min(revisions) != slices.Max(revisions) {
		return fmt.Errorf("revisions differ: %v", revisions)
	}
	return nil
}

func (d *driver) GetPeerSentBytes(ctx context.Context, node *server.Process) (float64, error) {
	counters, err := target.FetchCounters(ctx, http.DefaultClient, "http://"+node.Addresses[0]+"/metrics", "etcd_network_")
	return counters["peer_sent_bytes"], err
}

func (d *driver) Close() {
	for _, monitor := range d.monitors {
		_ = monitor.Close()
	}
}
