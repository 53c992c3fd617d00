// Package node joins storage, replication, the read path and the controller into
// one deterministic state machine, which the server and the simulator both drive.
package node

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	"github.com/helmsgate/ringkv/internal/controller"
	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/replica"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	identityMetadataName = "node/identity"
	ringMetadataName     = "node/ring"
	// maxReadyLag is the lag past which a voter is not ready.
	maxReadyLag = time.Second
)

// Config describes a node.
type Config struct {
	Loop      eventloop.Loop
	Network   eventloop.Network
	FS        vfs.FS
	Directory string
	// Address is the advertised address. It may have changed since the last start.
	Address       string
	Rack          string
	JoinAddresses []string
	// ClusterID, unless zero, is the existing cluster that the node must be in.
	ClusterID uint64
	// MaxClients, unless zero, limits the connections of clients, which leaves room for the connections of nodes and operators.
	MaxClients int
	// PassTimePerClient (20 µs) is the time to read a request from a client's socket and to answer it. See wire.RingUpdate.PassTime.
	PassTimePerClient time.Duration
	Logger            *slog.Logger
	// CheckStoredNode, if set, gets the stored ring, or nil, and the disk ID before the node sends anything.
	// It may block, and its error fails New.
	CheckStoredNode func(stored *ring.Ring, diskID uint64) error
	// AuthorizeChannels, if set, returns the handler that checks the messages in the channels of relays before the node gets them.
	AuthorizeChannels func(eventloop.Handler) eventloop.Handler
	// OnFailure is called once if the node cannot go on. The caller must then close it.
	OnFailure func(error)
	// OnRing, unless nil, gets each ring that the node applies, and its ID there.
	OnRing func(current *ring.Ring, self ring.NodeID)
	// GetCredentialExpiry, if set, gives the time that status shows. It must not block.
	GetCredentialExpiry func() time.Time
	// OnWrite, if set, observes each record that a client asks to write.
	OnWrite func(connection eventloop.Connection, key string, byteCount int)
	// OnSaved, if set, sees the slot of each record that becomes saved where the node votes.
	OnSaved func(ring.Slot)

	// ChangeSetBytes, unless zero, replaces the store's limit on the keys that have changed since the archive's last cut.
	ChangeSetBytes int64
	// Only the tuning fields of these are read.
	Storage    storage.Config
	Replica    replica.Config
	Controller env.Config
	Feed       feed.Config
}

// identity is stored with the data that it names.
type identity struct {
	// DiskID is random, and changes whenever the data directory has lost data.
	DiskID uint64 `json:"DiskID"`
}

// Node is a storage node. It handles the connections that its server accepts.
type Node struct {
	config     Config
	store      *storage.Store
	replica    *replica.Replica
	feed       *feed.Feed
	controller *controller.Controller
	router     eventloop.Router
	cut        *cut.Participant

	identity identity
	// durableDiskID is the disk ID that reports may carry, or zero until it is durable.
	durableDiskID uint64
	ring          *ring.Ring
	// id is the node's ID in ring, or zero.
	id          ring.NodeID
	clients     clientSet
	broadcaster *broadcaster
	channels    *channel.Acceptor
	readers     map[uint64]Reader
	relays      relaySet
	writers     connectedWriters
	// announcementTimer is set while the clients have not been told of the newest ring.
	announcementTimer eventloop.Timer
	isDraining        bool
	isStopped         bool
}

// New opens the data directory and starts the node. It must run on the loop.
func New(config Config) (*Node, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	n := &Node{config: config, readers: map[uint64]Reader{}, relays: newRelaySet(), writers: newConnectedWriters()}
	n.broadcaster = newBroadcaster(config.Loop, &n.clients)
	var channelHandler eventloop.Handler = n
	if config.AuthorizeChannels != nil {
		channelHandler = config.AuthorizeChannels(n)
	}
	n.channels = channel.NewAcceptor(config.Loop, channelHandler)
	callbacks := host{n}

	storageConfig := config.Storage
	storageConfig.Loop, storageConfig.FS, storageConfig.Directory = config.Loop, config.FS, config.Directory
	storageConfig.Logger, storageConfig.OnFailure = config.Logger, callbacks.Fail
	storageConfig.PurgeDelay = config.Replica.PurgeDelay
	storageConfig.OnCorruptValue = func(key string) { n.replica.HandleCorruptValue(key) }
	var err error
	if n.store, err = storage.Open(storageConfig); err != nil {
		return nil, err
	}
	if err = n.loadMetadata(); err == nil && config.CheckStoredNode != nil {
		err = config.CheckStoredNode(n.ring, n.identity.DiskID)
	}
	if err == nil {
		err = n.startCuts()
	}
	if err != nil {
		_ = n.store.Close() // Nothing was written, and err has the cause.
		return nil, fmt.Errorf("open data directory %s: %w", config.Directory, err)
	}

	replicaConfig := config.Replica
	replicaConfig.Loop, replicaConfig.Network, replicaConfig.Logger = config.Loop, n.cut.WrapNetwork(config.Network), config.Logger
	replicaConfig.Store, replicaConfig.Host = n.store, callbacks
	replicaConfig.Address = config.Address
	replicaConfig.OnReply = func(connection eventloop.Connection) { n.feed.HandleReply(connection) }
	replicaConfig.ExchangeWatchRoom = func(neighborRoom int) int { return n.feed.ExchangeWatchRoom(neighborRoom) }
	n.replica = replica.New(replicaConfig)

	feedConfig := config.Feed
	feedConfig.Loop, feedConfig.Store, feedConfig.Replica = config.Loop, n.store, n.replica
	feedConfig.IsOverloaded = n.replica.IsOverloaded
	n.feed = feed.New(feedConfig)

	if n.store.IsDamaged() {
		config.Logger.Error("data directory is corrupt; the node will copy its ranges from its neighbors", "directory", config.Directory)
	}
	if n.identity.DiskID == 0 || n.store.IsDamaged() {
		n.replaceDiskID()
		n.store.ClearDamage()
	}

	controllerConfig := config.Controller
	controllerConfig.Loop, controllerConfig.Network, controllerConfig.Logger = config.Loop, config.Network, config.Logger
	controllerConfig.Store, controllerConfig.Host = n.store, callbacks
	controllerConfig.Address, controllerConfig.Rack, controllerConfig.JoinAddresses = config.Address, config.Rack, config.JoinAddresses
	controllerConfig.ClusterID = config.ClusterID
	n.controller = controller.New(controllerConfig)
	n.addRoutes()
	n.applyRing()
	return n, nil
}

func (n *Node) loadMetadata() error {
	if stored := n.store.GetMetadata(identityMetadataName); stored != nil {
		if err := json.Unmarshal(stored, &n.identity); err != nil {
			return fmt.Errorf("decode metadata %q: %w", identityMetadataName, err)
		}
		n.durableDiskID = n.identity.DiskID
	}
	var err error
	n.ring, err = ReadStoredRing(n.store)
	return err
}

// ReadStoredRing returns the last ring that the node of store adopted, or nil if it has not joined a cluster.
func ReadStoredRing(store *storage.Store) (*ring.Ring, error) {
	stored := store.GetMetadata(ringMetadataName)
	if stored == nil {
		return nil, nil
	}
	decoded, err := ring.DecodeStored(stored)
	if err != nil {
		return nil, fmt.Errorf("decode metadata %q: %w", ringMetadataName, err)
	}
	return decoded, nil
}

func (n *Node) putMetadata(name string, value any) {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode metadata %q: %v", name, err))
	}
	n.store.PutMetadata(name, encoded)
}

// replaceDiskID takes the node out of every range, until the controller admits the new ID.
func (n *Node) replaceDiskID() {
	diskID := n.config.Loop.Random().Uint64() | 1
	n.identity.DiskID, n.durableDiskID = diskID, 0
	n.putMetadata(identityMetadataName, n.identity)
	n.store.Sync(func() {
		if !n.isStopped {
			n.durableDiskID = diskID
			n.controller.ReportNow()
		}
	})
}

// applyRing gives the ring and the disk ID to the parts of the node.
func (n *Node) applyRing() {
	if n.ring == nil {
		return
	}
	if n.ring.FormatVersion >= wire.FormatVersion5 {
		n.store.UpgradeFormat()
	}
	n.id = n.controller.FindSelf(n.ring, n.identity.DiskID)
	diskID := n.identity.DiskID
	if n.controller.DescribeStop() != "" {
		// No ring admits this ID, so the node has no role, and drops no slot.
		diskID = 0
	}
	n.config.Network.GetCutClock().SetCluster(n.ring.ClusterID)
	n.replica.SetRing(n.ring, n.id, diskID)
	n.cut.HandleRing(n.ring.IsAdmitted(n.id, diskID))
	n.feed.HandleRing()
	if n.config.OnRing != nil {
		n.config.OnRing(n.ring, n.id)
	}
}

// addRoutes fills the one table by which the node dispatches the messages of accepted connections.
func (n *Node) addRoutes() {
	eventloop.AddRoute(&n.router, n.handleHello)
	eventloop.AddRoute(&n.router, n.handleLagReport)
	n.router.AddRoutes(wire.Kind.IsChannel, n.channels.HandleMessage)
	n.addWriterRoutes()
	(&inspector{node: n}).addRoutes(&n.router)
	n.replica.AddRoutes(&n.router)
	n.feed.AddRoutes(&n.router)
	n.controller.AddRoutes(&n.router)
	n.cut.AddRoutes(&n.router)
}

// HandleMessage implements eventloop.Handler.
func (n *Node) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if n.isStopped || n.cut.HoldMessage(n, connection, message) {
		return
	}
	if n.isDraining && n.id != 0 && message.Kind().IsClient() {
		connection.Send(&wire.Suspicion{Node: n.id})
	}
	if n.router.Dispatch(connection, message) {
		return
	}
	n.refuse(connection, &wire.Refusal{Reason: fmt.Sprintf("a node does not accept a message of kind %d on this connection", message.Kind())})
}

// HandleClose implements eventloop.Handler.
func (n *Node) HandleClose(connection eventloop.Connection, cause error) {
	if n.isStopped || n.cut.HoldClose(n, connection, cause) {
		return
	}
	n.channels.HandleClose(connection, cause)
	n.removeReader(connection, cause)
	delete(n.relays.addresses, connection)
	n.clients.remove(connection)
	n.writers.removeConnection(connection)
	n.replica.HandleClose(connection)
	n.feed.HandleClose(connection)
	n.controller.HandleClose(connection)
}

func (n *Node) refuse(connection eventloop.Connection, refusal *wire.Refusal) {
	connection.Send(refusal)
	connection.Close()
	n.HandleClose(connection, nil)
}

func (n *Node) stop() {
	if !n.isStopped {
		n.isStopped = true
		n.controller.Close()
		n.replica.Close()
		n.cut.Close()
	}
}

// Drain makes the node direct its clients to other voters. It goes on replicating.
func (n *Node) Drain() { n.isDraining = true }

// IsDraining reports whether Drain was called.
func (n *Node) IsDraining() bool { return n.isDraining }

// GetRouter returns the table of the node's routes, to which its server may add.
func (n *Node) GetRouter() *eventloop.Router { return &n.router }

// Close stops the node and closes its store.
func (n *Node) Close() error {
	n.stop()
	return n.store.Close()
}

// GetRing returns the adopted ring, or nil before the node has joined.
func (n *Node) GetRing() *ring.Ring { return n.ring }

// GetID returns the node's ID in the ring of [Node.GetRing], or zero if it has none.
func (n *Node) GetID() ring.NodeID { return n.id }

// GetStore returns the node's store.
func (n *Node) GetStore() *storage.Store { return n.store }

// GetReplica returns the node's replication state.
func (n *Node) GetReplica() *replica.Replica { return n.replica }

// GetFeed returns the node's read path.
func (n *Node) GetFeed() *feed.Feed { return n.feed }

// GetController returns the node's part of the control plane.
func (n *Node) GetController() *controller.Controller { return n.controller }

// GetReport returns the state of the disk and of each range.
func (n *Node) GetReport() wire.NodeReport {
	stats := n.store.GetStats()
	report := wire.NodeReport{
		DiskID: n.durableDiskID, Position: n.store.GetDurable(), IsDiskFull: n.store.IsDiskFull(), IsIndexFull: n.store.IsIndexExhausted(),
		StoredBytes: stats.LiveBytes, FreeBytes: stats.FreeBytes, ReclaimableBytes: n.store.GetReclaimableBytes(),
		Accepting: n.replica.ListAcceptingRanges(), DiskWaits: n.replica.ListDiskWaits(),
		StallTime: n.replica.GetStallTime(), StallAge: n.replica.GetStallAge(), EntryRate: n.replica.GetEntryRate(),
		IsOverloaded: n.replica.IsOverloaded(), HasHeadroom: n.replica.HasHeadroom(),
		Usage: wire.NodeUsage{
			IndexBytes: stats.IndexBytes, IndexLimitBytes: stats.IndexLimitBytes, RangeIndexBytes: map[uint64]int64{},
			OverdueKeyCount: n.replica.GetStats().OverdueKeys, UnreadableKeyCount: len(n.replica.ListUnreadableKeys()),
			CorruptValueCount: n.replica.GetStats().CorruptValues,
		},
	}
	if n.config.GetCredentialExpiry != nil {
		report.Usage.CredentialExpiry = n.config.GetCredentialExpiry()
	}
	for _, status := range n.replica.GetRangeStatuses() {
		report.Ranges = append(report.Ranges, wire.RangeReport{
			Epoch: status.Range.Epoch, IsCaughtUp: status.IsCaughtUp, Lag: status.Lag, CopiedBytes: status.CopiedBytes,
			StoredBytes: n.store.GetLiveBytes(status.Range.Span),
		})
		report.Usage.RangeIndexBytes[status.Range.Epoch] = n.store.EstimateSpanIndexBytes(status.Range.Span)
	}
	return report
}

// IsReady reports whether the node is admitted and not down, has been reached at its advertised address,
// has no copy to finish, and has ranges, all of which it serves with a small lag.
func (n *Node) IsReady() bool {
	if n.ring == nil || n.isStopped || n.controller.DescribeStop() != "" || !n.controller.HasBeenReached() {
		return false
	}
	member := n.ring.FindNode(n.id)
	if member == nil || member.DiskID != n.identity.DiskID || !member.State.IsRunning() {
		return false
	}
	statuses := n.replica.GetRangeStatuses()
	for _, status := range statuses {
		if !status.IsServing || status.Lag > maxReadyLag {
			return false
		}
	}
	// A replaced node that returns is up before it gets the ranges that it must copy.
	return len(statuses) > 0
}
