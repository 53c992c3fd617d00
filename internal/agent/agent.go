// Package agent serves a view and writers to local processes over RESP2 and RESP3,
// so that any language's Redis client can use ringkv.
//
// This package has the server and the commands. Four state machines make their decisions, and each is tested by seeded simulation:
// order for writes, cache for the view's contents, notify for changes and invalidations, and budget for memory.
package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/redcon"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/barrier"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/cache"
	"github.com/helmsgate/ringkv/internal/agent/cursors"
	"github.com/helmsgate/ringkv/internal/agent/duplicate"
	"github.com/helmsgate/ringkv/internal/agent/notify"
	"github.com/helmsgate/ringkv/internal/agent/order"
	"github.com/helmsgate/ringkv/internal/agent/socket"
	"github.com/helmsgate/ringkv/internal/agent/writers"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// Defaults of Config.
const (
	DefaultWriteTimeout   = 5 * time.Second
	DefaultMaxBytes       = 1 << 30
	DefaultMaxConnections = 4096
)

const (
	// acceptRetryDelay is the pause after a failed accept, such as at the descriptor limit.
	acceptRetryDelay = 50 * time.Millisecond
	// maxReservedDescriptors bounds the quarter of the descriptor limit that is kept for the nodes, the state files and HTTP.
	maxReservedDescriptors = 4096
	// maintenanceInterval is the period of runMaintenance.
	maintenanceInterval = time.Second
	// minOverflowBytes is the growth past the limit that one commit may cause before runMaintenance has evicted.
	minOverflowBytes = ringkv.MaxValueBytes
	// refusalTimeout bounds the attempt to tell a client why it is refused.
	refusalTimeout = 100 * time.Millisecond
)

// Config configures an agent. A zero limit or duration selects its default.
type Config struct {
	// Client configures the connection to the cluster. With a CredentialsFile, a TCP
	// listener requires TLS and a credential of the same cluster.
	Client ringkv.Config
	// ListenAddress is HOST:PORT or unix:PATH.
	ListenAddress string
	// WriterName, if set, is the writer of every connection. StateDirectory then holds its
	// epoch, and a later start reopens the name only if no other process has opened it since.
	WriterName     string
	StateDirectory string
	// UnownedPrefixes covers the keys that are written conditionally, with no owner and no writer.
	UnownedPrefixes []string
	// Lease, unless zero, is the lease of WriterName, which the agent renews.
	Lease time.Duration
	// ShouldTakeOver opens WriterName whatever the stored epoch, and even if a live process holds it.
	ShouldTakeOver bool
	// WriteTimeout bounds each command's wait for the cluster.
	WriteTimeout time.Duration
	// MaxBytes limits the agent's view together with the buffers of its connections and writers.
	MaxBytes       int64
	MaxConnections int
	// PasswordFile, if set, holds the password that clients must send with AUTH.
	PasswordFile string
	// IsInsecure allows an address beyond loopback without credentials.
	IsInsecure bool
	Logger     *slog.Logger
	// OnConnect, if set, is given the agent's client and view, for metrics.
	OnConnect func(*ringkv.Client, *ringkv.View)
	// OnReady, if set, is called with the bound address once commands are served.
	// checkReady returns an error while the agent is fenced or cut off from the cluster.
	OnReady func(address string, checkReady func() error)

	// initialEncryptedBytes counts toward the usage limit of every TLS connection. Only tests set it.
	initialEncryptedBytes int64
	// supersededTargetLimit is order.Config.MaxSupersededTargets. Only tests set it.
	supersededTargetLimit int
}

// server is the state that all connections share.
type server struct {
	config     Config
	client     *ringkv.Client
	view       *ringkv.View
	budget     *budget.Budget
	cache      *cache.Cache
	feed       *notify.Feed
	writeOrder writeOrder
	barriers   *barrier.Table
	duplicates *duplicate.Table
	// barrierSubmissions is held for reading from the last check of a barrier or of duplicates until that write's submission, and for writing while an acquisition is submitted.
	barrierSubmissions sync.RWMutex
	sharedWriter       *writers.Shared
	writerNames        *writers.Names
	cursors            *cursors.Table
	ownedCursors       ownedCursorTable
	keyCounter         keyCounter
	ownedScans         scanLimiter
	// overflowed wakes runMaintenance when a change has taken the view past the limit.
	overflowed chan struct{}
	// refusedRecords gives it the sizes, by key, of unpublished records that did not fit.
	refusedRecords chan map[string]int64
	// tlsConfig is nil for a listener without TLS, and passwordHash without a password.
	tlsConfig    *tls.Config
	passwordHash []byte
	// cutOffCause is nil while the probes reach the cluster.
	cutOffCause atomic.Pointer[error]

	startedAt   time.Time
	connections connlimit.Limiter
	// maxSocketCount limits the open and the closed connections together, so that they leave descriptors for the cluster.
	maxSocketCount  int
	connectionGroup connectionGroup
	// connectionCancels has the context.CancelFunc of each connection, by its ID.
	connectionCancels sync.Map
	denials           security.DenialLog
}

// Run serves until ctx ends, and then flushes the writers. It returns an error if the
// agent cannot start, or if that flush fails.
func Run(ctx context.Context, config Config) (err error) {
	config.WriteTimeout = cmp.Or(config.WriteTimeout, DefaultWriteTimeout)
	config.MaxBytes = cmp.Or(config.MaxBytes, DefaultMaxBytes)
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Client.Logger = config.Logger
	if config.WriteTimeout < 0 || config.MaxBytes < 0 {
		return fmt.Errorf("write timeout %v and byte limit %d must be positive", config.WriteTimeout, config.MaxBytes)
	}
	descriptorLimit := connlimit.GetDescriptorLimit()
	maxSocketCount := descriptorLimit - min(descriptorLimit/4, maxReservedDescriptors)
	if config.MaxConnections > maxSocketCount {
		config.Logger.Warn("the limit on open files lowers --max-connections", "open_files", descriptorLimit, "max_connections", maxSocketCount)
		config.MaxConnections = maxSocketCount
	}
	s := &server{config: config, maxSocketCount: maxSocketCount, startedAt: time.Now(), overflowed: make(chan struct{}, 1), refusedRecords: make(chan map[string]int64, 1)}
	s.cursors = cursors.NewTable(int(min(max(config.MaxBytes/cursorDivisor, minCursorBytes), maxCursorBytes)))
	rememberedKeyCount := int(max(config.MaxBytes/bytesPerRememberedKey, minRememberedKeys))
	s.barriers, s.duplicates = barrier.NewTable(rememberedKeyCount), duplicate.NewTable(rememberedKeyCount/2)
	s.ownedScans.slots = make(chan struct{}, maxOwnedScans)
	if s.passwordHash, err = loadPasswordHash(config.PasswordFile); err != nil {
		return err
	}
	credentials, err := security.Load(config.Client.CredentialsFile, config.Logger)
	if err != nil {
		return err
	}
	if err := credentials.CheckListenAddress(config.ListenAddress, config.IsInsecure); err != nil {
		return err
	}
	watchContext, stopWatch := context.WithCancel(ctx)
	defer stopWatch()
	go credentials.WatchExpiry(watchContext)
	// Listening comes first, so that an agent that cannot start fences no running one.
	listener, address, err := socket.OpenListener(config.ListenAddress)
	if err != nil {
		return err
	}
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	hangups, err := socket.NewHangupPoller(listener)
	if err != nil {
		return err
	}
	defer hangups.Close()
	isTCP := listener.Addr().Network() == "tcp"
	if isTCP {
		s.tlsConfig = credentials.GetServerTLS()
	}
	s.writeOrder = writeOrder{hangups: hangups, startedAt: s.startedAt, timeout: config.WriteTimeout, table: order.New(order.Config{
		HasDelayedCloses: isTCP, StallTimeout: config.WriteTimeout, MaxSupersededTargets: config.supersededTargetLimit,
	})}

	if s.client, err = ringkv.Connect(ctx, config.Client); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.client.Close()) }()
	if err := s.openViewAndWriter(ctx, credentials); err != nil {
		return err
	}
	config.Logger.Info("agent is ready", "address", address, "writer", config.WriterName, "tls", s.tlsConfig != nil)
	if config.OnReady != nil {
		config.OnReady(address, s.checkReady)
	}
	context.AfterFunc(ctx, closeListener)
	s.acceptConnections(ctx, listener)
	return s.sharedWriter.Close()
}

func (s *server) openViewAndWriter(ctx context.Context, credentials *security.Credentials) error {
	config := &s.config
	view, err := s.client.NewView(ringkv.ViewConfig{MaxBytes: s.config.MaxBytes, OnChange: s.handleChange})
	if err != nil {
		return err
	}
	client.GetTarget(s.client).Call(func() {
		client.GetTarget(view).SetExpansionLimit(s.config.MaxBytes+max(s.config.MaxBytes/8, minOverflowBytes), s.handleRefusal)
		client.GetTarget(view).OrderPlainReads()
	})
	s.view, s.budget = view, budget.New(config.MaxBytes, config.WriteTimeout, func() int64 { return s.cache.GetUsedBytes() })
	s.feed = notify.New(view, s.budget.GetShare(budget.KeySets))
	s.cache = cache.New(view, s.budget, s.feed)
	client.GetTarget(view).SetOnUnwatch(s.feed.RecordUnwatch)
	s.keyCounter.client, s.keyCounter.config, s.keyCounter.credentials = s.client, config.Client, credentials
	s.keyCounter.lastCount.Store(-1)
	if config.OnConnect != nil {
		config.OnConnect(s.client, view)
	}
	s.writerNames, s.sharedWriter = writers.NewNames(), writers.NewShared(s.client, writers.SharedConfig{
		Name: config.WriterName, StateDirectory: config.StateDirectory, ListenAddress: config.ListenAddress, Lease: config.Lease, ShouldTakeOver: config.ShouldTakeOver,
		Addresses: config.Client.Addresses, Relays: config.Client.Relays, Credentials: credentials, OpenTimeout: cmp.Or(config.Client.Timeout, config.WriteTimeout),
		Option: s.configureWriter, RefusesRepetitions: s.duplicates.RefusesRepetitions, Logger: config.Logger,
	})
	return s.sharedWriter.Open(ctx)
}

// handleChange is the view's OnChange. That only signals: View.Changes has the keys, and has them before a write is acknowledged.
func (s *server) handleChange(ringkv.Item) {
	if s.feed.HandleChange(); s.view.GetBytes() > s.config.MaxBytes {
		select {
		case s.overflowed <- struct{}{}:
		default:
		}
	}
}

// handleRefusal may drop stagedBytes, since the stream repeats its records.
func (s *server) handleRefusal(stagedBytes map[string]int64) {
	select {
	case s.refusedRecords <- stagedBytes:
	default:
	}
}

// runMaintenance bounds the memory that grows without any command: values that other
// processes write, and changes that no client collects.
func (s *server) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		var stagedBytes map[string]int64
		select {
		case stagedBytes = <-s.refusedRecords:
		case <-ticker.C:
			s.feed.RunMaintenance()
			s.sharedWriter.RemoveEndedBlocks()
		case <-s.overflowed:
		case <-ctx.Done():
		}
		targetBytes := s.cache.GetTargetBytes()
		for _, byteCount := range stagedBytes {
			targetBytes -= byteCount
		}
		s.cache.EvictTo(targetBytes)
		for prefix, isDropped := s.cache.DropExcessPrefix(stagedBytes); isDropped; prefix, isDropped = s.cache.DropExcessPrefix(stagedBytes) {
			s.config.Logger.Warn("dropped a watched prefix that outgrew --max-bytes", "prefix", prefix)
		}
	}
}

// acceptConnections returns when ctx has ended and so has every connection.
func (s *server) acceptConnections(ctx context.Context, listener *socket.Listener) {
	var group sync.WaitGroup
	group.Go(func() { s.runMaintenance(ctx) })
	group.Go(func() { s.runProbes(ctx) })
	s.connectionGroup.resetContext(ctx)
	group.Go(func() {
		s.sharedWriter.Supervise(ctx, func(task func()) {
			s.connectionGroup.runExclusively(ctx, func() {
				// The view serves values that the recovery has undone until it has reloaded them.
				s.cache.EvictTo(-1)
				task()
			})
		})
	})
	for id := int64(order.BacklogID + 1); ctx.Err() == nil; id++ {
		var (
			accepted net.Conn
			gate     *writeGate
		)
		err := listener.WaitForConnection()
		if err == nil {
			accepted, gate, err = s.writeOrder.acceptConnection(listener, id)
		}
		if err != nil {
			if ctx.Err() == nil {
				s.config.Logger.Warn("accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
			}
			continue
		}
		slot := s.connections.AcquireSlot(min(s.config.MaxConnections+s.limitClosedConnections(id), s.maxSocketCount), func() { _ = accepted.Close() })
		if slot == nil {
			cause := fmt.Errorf("the agent has its limit of %d connections", s.config.MaxConnections)
			s.denials.LogDenial(s.config.Logger, "connection refused", accepted.RemoteAddr(), cause)
			_ = accepted.SetDeadline(time.Now().Add(refusalTimeout))
			_, _ = accepted.Write(redcon.AppendError(nil, "OVERLOADED "+cause.Error()))
			_ = accepted.Close()
			gate.close()
			continue
		}
		if s.tlsConfig == nil && s.passwordHash == nil {
			slot.Pin()
		}
		group.Go(func() {
			defer slot.Release()
			defer gate.close()
			s.connectionGroup.runConnection(func(ctx context.Context) { s.serveConnection(ctx, accepted, gate, slot) })
		})
	}
	group.Wait()
	s.ownedCursors.closeAll()
}

// limitClosedConnections ends the oldest closed connections past Config.MaxConnections. It returns how many slots those
// before newID hold, which count beside that limit: in an outage, clients that time out and reconnect would otherwise fill it.
func (s *server) limitClosedConnections(newID int64) (slotCount int) {
	ids := slices.DeleteFunc(s.writeOrder.listClosedIDs(), func(id int64) bool { return id == newID })
	for _, id := range ids[:max(len(ids)-s.config.MaxConnections, 0)] {
		if cancel, isServed := s.connectionCancels.Load(id); isServed {
			cancel.(context.CancelFunc)()
		}
	}
	return min(len(ids), 2*s.config.MaxConnections)
}
