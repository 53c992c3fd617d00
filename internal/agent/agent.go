// Package agent serves a view and writers to local processes over RESP2 and RESP3,
// so that any language's Redis client can use ringkv.
package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/redcon"

	"github.com/helmsgate/ringkv"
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
	// supersededTargetLimit is writeOrder.targetLimit. Only tests set it.
	supersededTargetLimit int
}

// server is the state that all connections share.
type server struct {
	config Config
	client *ringkv.Client
	// writer is nil without Config.WriterName, and if the agent started fenced. It changes only while no connection is served.
	writer *ringkv.Writer
	// failures is the log of writer, and epochFile its file.
	failures    writerFailures
	epochFile   *epochFile
	writerNames writerNames
	writeOrder  writeOrder
	keyLocks    keyLocks
	// writeStamps is nil except on TCP.
	writeStamps *writeStamps
	cache       *cache
	budget      *budget
	changes     *changeFeed
	cursors     cursorTable
	ownedScans  scanLimiter
	// overflowed wakes runMaintenance when a change has taken the view past the limit.
	overflowed chan struct{}
	// refusedRecords gives it the sizes, by key, of unpublished records that did not fit.
	refusedRecords chan map[string]int64
	// tlsConfig is nil for a listener without TLS, and passwordHash without a password.
	tlsConfig    *tls.Config
	passwordHash []byte

	isFenced atomic.Bool
	// hasFailedProbe is set from a failed probe until one succeeds.
	hasFailedProbe atomic.Bool
	// stalledLoadCount counts the loads that have exceeded loadStallTimeout.
	stalledLoadCount atomic.Int64
	// cutOffCause is nil while the probes reach the cluster.
	cutOffCause atomic.Pointer[error]

	startedAt   time.Time
	connections connlimit.Limiter
	// maxSocketCount limits the open and the draining connections together, so that they leave descriptors for the cluster.
	maxSocketCount  int
	connectionGroup connectionGroup
	// connectionCancels has the context.CancelFunc of each connection, by its ID.
	connectionCancels sync.Map
	// writeScanners has the *writeScanner of each connection under --writer, by its ID.
	writeScanners sync.Map
	denials       security.DenialLog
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
	listener, address, err := openListener(config.ListenAddress)
	if err != nil {
		return err
	}
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	if s.writeOrder.hangups, err = newHangupPoller(listener.file); err != nil {
		return err
	}
	defer s.writeOrder.hangups.close()
	s.writeOrder.active, s.writerNames.entries = map[int64]struct{}{}, map[string]*writerName{}
	s.writeOrder.hasSharedWriter, s.writeOrder.targetLimit = config.WriterName != "", config.supersededTargetLimit
	if listener.Addr().Network() == "tcp" {
		s.tlsConfig, s.writeStamps = credentials.GetServerTLS(), &writeStamps{}
	}

	config.Client.Logger = config.Logger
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
	return s.closeSharedWriter()
}

func (s *server) openViewAndWriter(ctx context.Context, credentials *security.Credentials) error {
	view, err := s.client.NewView(ringkv.ViewConfig{MaxBytes: s.config.MaxBytes, OnChange: s.handleChange})
	if err != nil {
		return err
	}
	client.GetTarget(s.client).Call(func() {
		client.GetTarget(view).SetExpansionLimit(s.config.MaxBytes+max(s.config.MaxBytes/8, minOverflowBytes), s.handleRefusal)
		client.GetTarget(view).OrderPlainReads()
	})
	s.budget = newBudget(view, s.config.MaxBytes)
	s.changes = newChangeFeed(view, &s.budget.keySets)
	s.cache = newCache(s.budget, s.changes)
	if s.config.OnConnect != nil {
		s.config.OnConnect(s.client, view)
	}
	if s.config.WriterName == "" {
		return nil
	}
	return s.openSharedWriter(ctx, credentials)
}

// handleChange is the view's OnChange.
func (s *server) handleChange(item ringkv.Item) {
	if !item.Found && s.cache.isUsed(item.Key) {
		s.cache.recordAbsentKey(item.Key)
	}
	if s.changes.handleChange(); s.cache.view.GetBytes() > s.config.MaxBytes {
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
			s.changes.runMaintenance()
			s.keyLocks.runMaintenance()
			s.writeOrder.runMaintenance()
		case <-s.overflowed:
		case <-ctx.Done():
		}
		targetBytes := s.cache.getTargetBytes()
		for _, byteCount := range stagedBytes {
			targetBytes -= byteCount
		}
		s.cache.evictEntries(targetBytes)
		for prefix, isDropped := s.cache.dropExcessPrefix(stagedBytes); isDropped; prefix, isDropped = s.cache.dropExcessPrefix(stagedBytes) {
			s.config.Logger.Warn("dropped a watched prefix that outgrew --max-bytes", "prefix", prefix)
		}
	}
}

// acceptConnections returns when ctx has ended and so has every connection.
func (s *server) acceptConnections(ctx context.Context, listener *listener) {
	var group sync.WaitGroup
	group.Go(func() { s.runMaintenance(ctx) })
	group.Go(func() { s.runProbes(ctx) })
	s.connectionGroup.resetContext(ctx)
	group.Go(func() { s.superviseSharedWriter(ctx) })
	for id := int64(backlogID + 1); ctx.Err() == nil; id++ {
		var socket net.Conn
		err := listener.waitForConnection()
		if err == nil {
			socket, err = s.writeOrder.acceptConnection(id, listener.acceptWaiting)
		}
		if err != nil {
			if ctx.Err() == nil {
				s.config.Logger.Warn("accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
			}
			continue
		}
		slot := s.connections.AcquireSlot(min(s.config.MaxConnections+s.limitDrainingConnections(id), s.maxSocketCount), func() { _ = socket.Close() })
		if slot == nil {
			cause := fmt.Errorf("the agent has its limit of %d connections", s.config.MaxConnections)
			s.denials.LogDenial(s.config.Logger, "connection refused", socket.RemoteAddr(), cause)
			_ = socket.SetDeadline(time.Now().Add(refusalTimeout))
			_, _ = socket.Write(redcon.AppendError(nil, "OVERLOADED "+cause.Error()))
			_ = socket.Close()
			s.writeOrder.removeConnection(id)
			continue
		}
		if s.tlsConfig == nil && s.passwordHash == nil {
			slot.Pin()
		}
		group.Go(func() {
			defer slot.Release()
			defer s.writeOrder.removeConnection(id)
			s.connectionGroup.runConnection(func(ctx context.Context) { s.serveConnection(ctx, socket, id, slot) })
		})
	}
	group.Wait()
	s.cursors.closeAll()
}
