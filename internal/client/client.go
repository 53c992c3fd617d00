// Package client joins a session, its read side and its write side into one deterministic
// state machine, which the root package and the simulator both drive.
package client

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Config configures a Core.
type Config struct {
	// If Session.UsesRelay, its Addresses, Network and OnDiscoveryError refer to relays.
	Session session.Config
	Router  router.Config
	// Only the tuning fields of these are read.
	Relays relays.Config
	View   view.Config
	Writer writer.Config
	// OnSaved, if set, observes each record that the client has saved.
	OnSaved func(saved record.Record)
}

// WriterOptions is what the options of the public OpenWriter set. This module's packages can write options of their own with it.
type WriterOptions struct {
	writer.Options
	ErrorHandler func(key string, err error)
	// HasLease tells an invalid Lease of zero from none.
	HasLease bool
	// IsUntracked keeps the failures of asynchronous writes from Flush and Close. The caller has a FailureLog of its own.
	IsUntracked bool
}

// Core is the protocol state of one client. Use it only on the loop.
type Core struct {
	// Relays is nil for a client that dials the nodes.
	Relays     *relays.Selector
	Session    *session.Session
	Router     *router.Router
	Reader     *view.Reader
	Dispatcher *writer.Dispatcher
	Control    *control.Client
	StandbyLag *StandbyLagPoller
}

// New returns a Core that has started to look for the ring. A write completes only once
// the client's reads reflect it.
func New(config Config) Core {
	var reader *view.Reader
	config.Relays.ListLargePrefixes = func() []string { return reader.ListLargePrefixes() }
	config.Relays.CountReloadKeys = func() int { return reader.CountReloadKeys() }
	config.Relays.IsAwaitingFirstData = func() bool { return reader.IsAwaitingFirstData() }
	connections, selector := newSession(config.Session, config.Relays)
	routes := router.New(config.Session.Loop, connections, config.Router)
	config.View.Loop, config.View.Session, config.View.Router = config.Session.Loop, connections, routes
	reader = view.NewReader(config.View)
	config.Writer.Loop, config.Writer.Session, config.Writer.OnSaved = config.Session.Loop, connections, reader.HandleOwnWrite
	config.Writer.OnCommitted, config.Writer.Router = reader.HandleOwnCommit, routes
	config.Writer.ObserveRefusal = reader.ObserveRefusal
	if observe := config.OnSaved; observe != nil {
		config.Writer.OnCommitted = func(records []record.Record, startTime time.Duration, done func()) {
			for _, saved := range records {
				observe(saved)
			}
			reader.HandleOwnCommit(records, startTime, done)
		}
		config.Writer.OnSaved = func(saved record.Record, startTime time.Duration, done func()) {
			observe(saved)
			reader.HandleOwnWrite(saved, startTime, done)
		}
	}
	config.Writer.Control = control.NewClient(config.Session.Loop, connections)
	core := Core{Relays: selector, Session: connections, Router: routes, Reader: reader, Dispatcher: writer.NewDispatcher(config.Writer), Control: config.Writer.Control}
	// It follows the listeners that take most messages.
	connections.AddListener(core.Control)
	core.StandbyLag = &StandbyLagPoller{core: core, loop: config.Session.Loop}
	connections.AddListener(core.StandbyLag)
	return core
}

func newSession(config session.Config, tuning relays.Config) (connections *session.Session, selector *relays.Selector) {
	if config.UsesRelay {
		tuning.Loop, tuning.Network, tuning.Addresses = config.Loop, config.Network, config.Addresses
		tuning.Rack, tuning.Logger, tuning.OnError = config.Rack, config.Logger, config.OnDiscoveryError
		tuning.NewProbe = func() *wire.RelayProbe { return connections.NewRelayProbe() }
		tuning.OnActivate = func() { connections.EndBackoffs() }
		selector = relays.New(tuning)
		config.Network, config.Addresses, config.OnDiscoveryError = selector, []string{wire.RelayAddress}, nil
	}
	return session.New(config), selector
}

// AcquireOptions holds the fields of a writer.Operation that the options of an acquisition set.
type AcquireOptions struct {
	Mode        record.AcquireMode
	CanDisplace func(owner record.Writer, version record.Version) bool
	// Timeout, unless zero, is the least time after which the caller gives up. See writer.ForceLimits.Deadline.
	Timeout time.Duration
}
