// Package server runs a storage node with real sockets and disks, and serves its
// metrics and status page.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/replica"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/monitor"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	// drainPeriod lets appended writes finish, and exceeds the 200 ms between an idle view's pulls.
	drainPeriod = 300 * time.Millisecond
)

// spareGarbageBytes is storage.Config.SpareGarbageBytes. It has no effect on cleaning above 1.6 GB of values.
const spareGarbageBytes = 1 << 30

// Config configures a Server. Zero tuning fields select the defaults of the node.
type Config struct {
	DataDirectory string
	ListenAddress string
	// AdvertiseAddress is the address that others dial. Default: ListenAddress.
	AdvertiseAddress string
	// HTTPAddress serves metrics, health checks and the status page, unless it is empty.
	HTTPAddress   string
	JoinAddresses []string
	Rack          string
	// ClusterID, unless zero, is the existing cluster that the node must be in.
	ClusterID uint64
	// OnCluster, if set, runs once, on its own goroutine, when the node has a ring of its cluster. Close waits for it.
	OnCluster func(clusterID uint64)
	// FormerAddress confirms that DataDirectory was moved from the node at that address, or at AnyFormerAddress, and that its source never starts again.
	FormerAddress string

	ReplaceAfter      time.Duration
	LogRetentionBytes int64
	CacheBytes        int64
	// TombstoneRetention is the time for which a deleted key refuses its former owners. Zero selects record.MinTombstoneRetention.
	TombstoneRetention time.Duration
	// MemoryBytes is what the queues, caches and index of the node must fit in. Zero gives each its own default.
	MemoryBytes int64
	// SegmentBytes has no flag. It keeps the data directories of test fixtures small.
	SegmentBytes int64

	// Credentials is nil for plaintext.
	Credentials *security.Credentials
	// IsInsecure allows plaintext on addresses other than loopback.
	IsInsecure bool
	Logger     *slog.Logger
}

// Server is a running storage node.
type Server struct {
	callbacks   sync.WaitGroup
	config      Config
	descriptors descriptorBudget
	memory      memoryBudget
	loop        *transport.Loop
	network     *transport.Network
	// node belongs to the loop, until it is closed.
	node *node.Node

	// monitor and adminClient are nil without an HTTP address.
	monitor     *monitor.Server
	adminClient *admin.Client
	failures    chan error
}

// Start opens the data directory and listens. With a directory that has moved to another address, it first waits
// until the move is safe or ctx ends. The caller must Close the result.
func Start(ctx context.Context, config Config) (*Server, error) {
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = config.ListenAddress
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	// A process whose address is in use must not report its disk under that
	// address. The port stays closed during recovery, so that clients fail over.
	if err := CheckAddressesFree(config.ListenAddress, config.HTTPAddress); err != nil {
		return nil, err
	}
	s := &Server{
		config: config, descriptors: computeDescriptorBudget(connlimit.GetDescriptorLimit()), memory: getMemoryBudget(config.MemoryBytes),
		loop: transport.NewLoop(), failures: make(chan error, 1),
	}
	s.network = transport.NewNetwork(s.loop, transport.Config{
		ClientTLS:        config.Credentials.GetClientTLS(),
		ServerTLS:        config.Credentials.GetServerTLS(),
		IsTrustedDialer:  security.IsTrustedWithCutNumbers,
		Logger:           config.Logger,
		MaxConnections:   s.descriptors.acceptedCount,
		MaxBufferedBytes: s.memory.connectionBytes,
	})
	var err error
	s.loop.Call(func() { err = s.openNode(ctx) })
	if err == nil && config.HTTPAddress != "" {
		err = s.startHTTP()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) openNode(ctx context.Context) error {
	s.loop.EnableServerMode()
	recorder := newActivityRecorder(s.loop, s.getPageURL())
	opened, err := node.New(node.Config{
		Loop:                s.loop,
		Network:             s.network,
		FS:                  vfs.OS{},
		Directory:           s.config.DataDirectory,
		Address:             s.config.AdvertiseAddress,
		Rack:                s.config.Rack,
		JoinAddresses:       s.config.JoinAddresses,
		ClusterID:           s.config.ClusterID,
		Logger:              s.config.Logger,
		MaxClients:          s.descriptors.clientCount,
		Feed:                feed.Config{GetBatchInterval: s.loop.GetBatchInterval, OnDelivery: recorder.deliveries.AddRecord, OnRead: recorder.reads.AddRecord, Limits: s.memory.feed},
		Replica:             replica.Config{Admission: s.memory.admission},
		CheckStoredNode:     func(stored *ring.Ring, diskID uint64) error { return s.checkMove(ctx, stored, diskID) },
		AuthorizeChannels:   s.authorize,
		OnFailure:           s.reportFailure,
		OnRing:              s.handleRing,
		OnWrite:             recorder.writes.AddRecord,
		GetCredentialExpiry: s.config.Credentials.GetLoadedExpiry,
		OnSaved:             recorder.savedCounts.AddEvent,
		Storage: storage.Config{
			LogRetentionBytes: s.config.LogRetentionBytes, CacheBytes: s.config.CacheBytes, SegmentBytes: s.config.SegmentBytes,
			SpareGarbageBytes:  spareGarbageBytes,
			TombstoneRetention: s.config.TombstoneRetention,
			MaxOpenFiles:       s.descriptors.segmentFileCount, MemoryBytes: s.memory.storageBytes,
		},
		Controller: env.Config{ReplaceAfter: s.config.ReplaceAfter},
	})
	if err != nil {
		return err
	}
	recorder.start(opened)
	if _, err := s.network.Listen(s.config.ListenAddress, s.authorize(opened)); err != nil {
		return errors.Join(err, opened.Close())
	}
	s.node = opened
	return nil
}

func (s *Server) authorize(handler eventloop.Handler) eventloop.Handler {
	return s.config.Credentials.Authorize(handler, s.config.Logger)
}

func (s *Server) handleRing(current *ring.Ring, self ring.NodeID) {
	if onCluster := s.config.OnCluster; onCluster != nil {
		s.config.OnCluster = nil
		s.callbacks.Go(func() { onCluster(current.ClusterID) })
	}
	s.resolveRing(current, self)
}

// maxResolvedRingNodes is the size up to which every node looks up every other. The lookups grow with its square.
const maxResolvedRingNodes = 128

// resolveRing looks up the nodes that self may have to dial after a failure: any, for a leader, and otherwise the next leader.
func (s *Server) resolveRing(current *ring.Ring, self ring.NodeID) {
	nodes := current.Nodes
	if len(nodes) > maxResolvedRingNodes && !slices.Contains(current.Controllers, self) {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(member ring.Node) bool { return !slices.Contains(current.Controllers, member.ID) })
	}
	s.network.ResolveAhead(nodes)
}

func (s *Server) reportFailure(cause error) {
	select {
	case s.failures <- cause:
	default:
	}
}

// Failures delivers the first error after which the node cannot continue.
func (s *Server) Failures() <-chan error { return s.failures }

// Drain directs clients to other nodes and lets the appended writes finish. The
// node keeps replicating until Close.
func (s *Server) Drain() {
	s.loop.Call(s.node.Drain)
	time.Sleep(drainPeriod)
}

// Close stops the node and frees its ports and its data directory.
func (s *Server) Close() error {
	defer s.callbacks.Wait()
	var httpErr, nodeErr error
	if s.monitor != nil {
		httpErr = s.monitor.Close()
	}
	if s.adminClient != nil {
		s.adminClient.Close()
	}
	// The connections end first: a node that is silent while it flushes its store
	// would cost its clients and neighbors a timeout.
	s.loop.Close()
	if s.node != nil {
		nodeErr = s.node.Close()
		s.node = nil
	}
	return errors.Join(httpErr, nodeErr)
}

// CheckAddressesFree returns an error if a non-empty address cannot be bound now.
func CheckAddressesFree(addresses ...string) error {
	for _, address := range addresses {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Config) validate() error {
	if c.DataDirectory == "" {
		return errors.New("the data directory is empty")
	}
	if err := admin.CheckAddresses(append([]string{c.AdvertiseAddress}, c.JoinAddresses...)); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(c.AdvertiseAddress); host == "" || net.ParseIP(host).IsUnspecified() {
		if err := c.Credentials.CheckListenAddress(c.ListenAddress, c.IsInsecure); err != nil {
			return err
		}
		return fmt.Errorf("other nodes cannot connect to %q: set --advertise to this node's HOST:PORT", c.AdvertiseAddress)
	}
	if c.ReplaceAfter < 0 || c.LogRetentionBytes < 0 || c.CacheBytes < 0 {
		return fmt.Errorf("--replace-after (%v), --log-retention-bytes (%d) and --cache-bytes (%d) must not be negative",
			c.ReplaceAfter, c.LogRetentionBytes, c.CacheBytes)
	}
	if c.TombstoneRetention != 0 && (c.TombstoneRetention < record.MinTombstoneRetention || c.TombstoneRetention > record.MaxTTL) {
		return fmt.Errorf("--tombstone-retention is %v, expected %v to %v", c.TombstoneRetention, record.MinTombstoneRetention, record.MaxTTL)
	}
	if c.MemoryBytes != 0 && c.MemoryBytes < MinMemoryBytes {
		return fmt.Errorf("--memory-bytes is %d, expected at least %d MiB", c.MemoryBytes, MinMemoryBytes>>20)
	}
	if c.HTTPAddress != "" {
		if err := c.Credentials.CheckListenAddress(c.HTTPAddress, c.IsInsecure); err != nil {
			return err
		}
	}
	return errors.Join(c.Credentials.CheckListenAddress(c.ListenAddress, c.IsInsecure), c.Credentials.RequireRole(security.RoleNode))
}
