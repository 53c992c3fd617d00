// Package server runs a relay with real sockets, and serves its metrics.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/operations/monitor"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	// MinMemoryBytes is the least memory in which a relay can pass on a burst of the largest values.
	MinMemoryBytes = 256 << 20
	// Of its memory, a relay gives 2/5 to records and watches, an eighth to connections, a sixteenth to unsent changes, and half of that to the keys of recent ones.
	// The rest is for the program and the garbage collector, since each change of a record leaves the old one behind.
	cachePercent, connectionDivisor, changeDivisor, historyDivisor = 40, 8, 16, 32

	// maxClients is the limit of a process that has descriptors to spare.
	maxClients = 16384
	// drainPeriod lets the clients see that the relay is shutting down, and change to another.
	drainPeriod = 500 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	ListenAddress string
	// HTTPAddress serves metrics and health checks, unless it is empty.
	HTTPAddress string
	// Addresses and ClusterID are passed to relay.Config.
	Addresses []string
	ClusterID uint64
	// Rack, if set, is the rack of the nodes that the relay prefers as sources, and of the clients that prefer it.
	Rack string
	// LocalAddress, if set, is the source IP address of the connections to nodes.
	LocalAddress string
	// MemoryBytes is what the relay must fit in. Zero gives each part its own default.
	MemoryBytes int64

	// Credentials is nil for plaintext.
	Credentials *security.Credentials
	// IsInsecure allows plaintext on addresses other than loopback.
	IsInsecure bool
	Logger     *slog.Logger
}

// Server is a running relay.
type Server struct {
	loop     *transport.Loop
	network  *transport.Network
	listener *transport.Listener
	// relay belongs to the loop.
	relay *relay.Relay
	// monitor is nil without an HTTP address.
	monitor *monitor.Server
}

func (c *Config) validate() error {
	if c.MemoryBytes != 0 && c.MemoryBytes < MinMemoryBytes {
		return fmt.Errorf("--memory-bytes is %d, expected at least %d MiB", c.MemoryBytes, MinMemoryBytes>>20)
	}
	return errors.Join(c.Credentials.CheckListenAddress(c.ListenAddress, c.IsInsecure), c.Credentials.RequireRole(security.RoleRelay))
}

// Start listens at once, and takes clients as soon as a node has sent the ring. The caller must Close the result.
func Start(config Config) (*Server, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	s := &Server{loop: transport.NewLoop()}
	s.network = transport.NewNetwork(s.loop, transport.Config{
		ClientTLS: config.Credentials.GetClientTLS(), ServerTLS: config.Credentials.GetServerTLS(), LocalAddress: config.LocalAddress, Logger: config.Logger,
		MaxConnections: min(connlimit.GetDescriptorLimit()/2, maxClients), MaxBufferedBytes: int(config.MemoryBytes / connectionDivisor),
	})
	host, _ := os.Hostname() // It only labels the relay for operators.
	var err error
	s.loop.Call(func() {
		s.loop.EnableServerMode()
		s.relay = relay.New(relay.Config{
			Loop: s.loop, Network: s.network, Addresses: config.Addresses, ClusterID: config.ClusterID, Logger: config.Logger,
			Session: session.Config{Rack: config.Rack}, View: view.Config{Process: fmt.Sprintf("relay@%.64s:%d", host, os.Getpid())},
			Authorize: func(handler eventloop.Handler) eventloop.Handler {
				return config.Credentials.Authorize(handler, config.Logger)
			},
			OnRing:   func(current *ring.Ring) { s.network.ResolveAhead(current.Nodes) },
			MaxBytes: config.MemoryBytes / 100 * cachePercent,
			Feed: feed.Config{Limits: feed.Limits{
				MaxUnsentChanges: int(config.MemoryBytes / changeDivisor / wire.WatchBytes), MaxHistoryKeyBytes: int(config.MemoryBytes / historyDivisor),
			}},
		})
		if s.listener, err = s.network.Listen(config.ListenAddress, s.relay); err == nil {
			s.relay.SetListenAddress(formatListenAddress(s.listener.GetAddress(), host))
		}
	})
	if err == nil && config.HTTPAddress != "" {
		err = s.startHTTP(config)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// formatListenAddress adds hostName to a bound address that relays on other hosts may have too.
func formatListenAddress(address, hostName string) string {
	switch bound, _ := netip.ParseAddrPort(address); {
	case bound.Addr().IsUnspecified():
		return fmt.Sprintf("%.64s:%d", hostName, bound.Port())
	case bound.Addr().IsLoopback():
		return fmt.Sprintf("%s on %.64s", address, hostName)
	default:
		return address
	}
}

func (s *Server) startHTTP(config Config) (err error) {
	s.monitor, err = monitor.Start(monitor.Config{
		Address: config.HTTPAddress, Credentials: config.Credentials, IsInsecure: config.IsInsecure, Logger: config.Logger,
		CheckHealth: func(ctx context.Context) error { return s.runOnLoop(ctx, func() error { return nil }) },
		CheckReady:  func(ctx context.Context) error { return s.runOnLoop(ctx, s.relay.FindProblem) },
	})
	if err != nil {
		return err
	}
	return s.monitor.Registry.Register(s.newCollector())
}

func (s *Server) runOnLoop(ctx context.Context, check func() error) error {
	problem, err := transport.ReadOnLoop(ctx, s.loop, check)
	return errors.Join(problem, err)
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() string { return s.listener.GetAddress() }

// Drain returns once the clients that have another relay have changed to it.
func (s *Server) Drain() {
	s.loop.Call(s.relay.Drain)
	time.Sleep(drainPeriod)
}

// Close ends all connections, and frees the ports.
func (s *Server) Close() (err error) {
	if s.monitor != nil {
		err = s.monitor.Close()
	}
	s.loop.Close()
	return err
}
