// Package target defines what the benchmark needs from a store.
package target

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// ErrNotApplied marks a write failure after which the write never takes effect.
var ErrNotApplied = errors.New("write was not applied")

// Version orders the values of one key.
type Version struct{ Generation, Counter uint64 }

// Compare returns -1, 0 or 1 if v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Generation, other.Generation), cmp.Compare(v.Counter, other.Counter))
}

// Item is the answer to a read.
type Item struct {
	Key     string
	Value   []byte
	Found   bool
	Version Version
	Lag     time.Duration
}

// Config describes the cluster to start.
type Config struct {
	Workload *workload.Workload
	// Servers creates the processes and owns their directories and ports.
	Servers *server.Group
	// Binary is the server executable, or empty for the store's default.
	Binary string
	// ServerFlags is appended to the command line of every storage process.
	ServerFlags []string
	// Options holds the store's own settings.
	Options Options
}

// StartFunc starts a cluster and returns once it accepts writes.
type StartFunc func(context.Context, Config) (Cluster, error)

// AttachFunc returns the running cluster that has nodes at addresses. Config.Servers is not used.
type AttachFunc func(ctx context.Context, config Config, addresses []string) (Cluster, error)

// Cluster is a running store. Storage node indexes refer to Config.Servers.
type Cluster interface {
	Connect(context.Context, ClientConfig) (Client, error)
	GetPlacement(context.Context) (*Placement, error)
	// CheckConvergence returns nil if every key is on 3 replicas that are identical.
	CheckConvergence(context.Context) error
	// VerifyValues compares the stored bytes of all replicas, if CheckConvergence does not.
	VerifyValues(context.Context) error
	// GetCounters returns the counters of one storage node since its process started.
	GetCounters(ctx context.Context, nodeIndex int) (map[string]float64, error)
	// ReportsLag reports whether reads bound their staleness and reflect the client's own writes.
	ReportsLag() bool
	Close()
}

// The counters of Cluster.GetCounters that the runner interprets.
const (
	// PeerSentBytes is the bytes sent to other storage nodes.
	PeerSentBytes = "peer_sent_bytes"
	// SentMessages is the messages sent to clients and to other storage nodes.
	SentMessages = "sent_messages"
	// ResyncedBytes and FetchedBytes are the values received to catch up.
	ResyncedBytes, FetchedBytes = "resynced_bytes", "fetched_bytes"
	// ClientBytes is the bytes that a client has sent and received, and CrossRackBytes the part that has left its rack.
	ClientBytes, CrossRackBytes = "client_bytes", "cross_rack_bytes"
	// RelayChanges counts the moves of a client's views to another relay, and SourceChanges those of one range to another node.
	RelayChanges, SourceChanges = "relay_changes", "source_changes"
)

// Resizer is a Cluster whose membership can change.
type Resizer interface {
	// AddNode starts an empty storage node and returns its index.
	AddNode() (int, error)
	// RemoveNode returns once the node's data is handed off.
	RemoveNode(ctx context.Context, nodeIndex int) error
}

// PlacementReader is a Cluster whose nodes each report their own placement within a round trip.
type PlacementReader interface {
	// ReadPlacement returns the voters in the newest placement that one of nodeIndexes knows.
	ReadPlacement(ctx context.Context, nodeIndexes []int) (*Placement, error)
}

// ReadinessChecker is a Cluster whose nodes report when the next one may be stopped.
type ReadinessChecker interface {
	CheckReady(ctx context.Context, nodeIndex int) error
}

// Exporter is a Cluster that can write a backup while it runs.
type Exporter interface {
	ExportBackup(ctx context.Context, path string) error
}

// RelayHost is a Cluster whose clients can connect through relays.
type RelayHost interface {
	// StartRelays adds count relays to Config.Servers, which every later Connect uses.
	StartRelays(ctx context.Context, count int) error
	GetRelayCounters(ctx context.Context, relay *server.Process) (map[string]float64, error)
	FetchRelayProfile(ctx context.Context, relay *server.Process, seconds int) ([]byte, error)
}

// Profiler is a Cluster whose nodes can record a CPU profile.
type Profiler interface {
	FetchProfile(ctx context.Context, nodeIndex, seconds int) ([]byte, error)
}

// Placement is a snapshot of the assignment of keys to storage nodes.
type Placement struct {
	// FindShard returns the index in Shards of the shard that holds key.
	FindShard func(key string) int
	Shards    []Shard
	// ControllerLeader is a node index, or -1.
	ControllerLeader int
}

// Shard is a set of keys with the same replicas.
type Shard struct {
	// Share is the fraction of all keys.
	Share float64
	// Voters is in the store's order, which starts with the leader if there is one.
	Voters []int
	// Learners are copying the shard.
	Learners []int
}

// ClientConfig describes the client of one application node.
type ClientConfig struct {
	NodeIndex int
	// LocalAddress is the source IP address of the client's connections, or empty for any.
	LocalAddress string
	// OnChange is called right after a change to a watched key becomes readable.
	OnChange func(Item)
}

// WriterConfig describes one owner of keys.
type WriterConfig struct {
	Name            string
	WritesPerSecond float64
	HasSubscribers  bool
}

// Client is one application node's connections and local copies.
type Client interface {
	OpenWriter(context.Context, WriterConfig) (Writer, error)
	// Watch and WatchPrefix return once the current values are loaded.
	Watch(ctx context.Context, keys ...string) error
	WatchPrefix(ctx context.Context, prefix string) error
	Unwatch(key string)
	// ReadLocal reads keys from memory, the fastest way that the store has. Until
	// the next call, getAnswer returns the item of keys[index], and whether it is watched.
	ReadLocal(keys []string) (getAnswer func(index int) (Item, bool))
	// GetRemote reads from storage nodes and returns one item for each key.
	GetRemote(ctx context.Context, keys ...string) ([]Item, error)
	// GetCounters returns the client's counters, if it has any.
	GetCounters() map[string]float64
	Close()
}

// Writer saves writes to one key in call order.
type Writer interface {
	// Write copies value and returns without waiting. A nil value deletes key.
	// done is called once, with nil if the write is saved on 2 of 3 replicas.
	Write(key string, value []byte, done func(error))
}

// KeyCounter is a Cluster that can count its keys without reading them.
type KeyCounter interface {
	CountKeys(ctx context.Context) (int64, error)
}
