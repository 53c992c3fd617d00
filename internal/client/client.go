// Package client joins a session, its read side and its write side into one deterministic
// state machine, which the root package and the simulator both drive.
package client

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Config configures a Core.
type Config struct {
	Session session.Config
	// Only the tuning fields of these are read.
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
	Session    *session.Session
	Reader     *view.Reader
	Dispatcher *writer.Dispatcher
}

// New returns a Core that has started to look for the ring. A write completes only once
// the client's reads reflect it.
func New(config Config) Core {
	connections := session.New(config.Session)
	config.View.Loop, config.View.Session = config.Session.Loop, connections
	reader := view.NewReader(config.View)
	config.Writer.Loop, config.Writer.Session, config.Writer.OnSaved = config.Session.Loop, connections, reader.HandleOwnWrite
	config.Writer.OnCommitted, config.Writer.GetSource = reader.HandleOwnCommit, reader.GetSource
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
	return Core{Session: connections, Reader: reader, Dispatcher: writer.NewDispatcher(config.Writer)}
}
