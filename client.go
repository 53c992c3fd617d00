// Package ringkv is the client of a ringkv cluster: a replicated key-value store in
// which each key has one owning [Writer], and readers keep a [View] in their own memory.
//
// All types are safe for concurrent use. A process normally needs one [Client].
package ringkv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/transport"
	"github.com/helmsgate/ringkv/internal/view"
	"github.com/helmsgate/ringkv/internal/writer"
)

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = 10 * time.Second

var errClientClosed = fmt.Errorf("client is %w", ErrClosed)

// Config configures a Client.
type Config struct {
	// Addresses lists HOST:PORT of one or more nodes. The client learns the others.
	Addresses []string
	// ClusterID, unless zero, is the only cluster that the client may join. "ringkv status --json"
	// shows it. Otherwise the first node that answers decides. A client never changes its cluster.
	ClusterID uint64
	// Logger, if set, receives a warning when a connection to a node fails or is refused.
	// Its handler runs on the callback goroutine.
	Logger *slog.Logger
	// CredentialsFile is the path of a credential from "ringkv credentials". If it is
	// empty, the client uses neither TLS nor authentication.
	CredentialsFile string
	// LocalAddress, if set, is the source IP address of the client's connections.
	LocalAddress string
	// Timeout bounds the wait for an unavailable cluster in Connect, OpenWriter and
	// a Writer's blocking calls, when their context has no deadline. A write that is
	// still unsent or refused after Timeout fails with ErrUnavailable whatever its
	// context. The default is DefaultTimeout.
	Timeout time.Duration
	// DisableCompression stores every value as it is. That saves the writers' and
	// readers' CPU time, and costs network and disk bytes for compressible values.
	// Set it if the values are compressed or encrypted. See journal/compression.md.
	DisableCompression bool
}

// Client is a connection to a cluster.
type Client struct {
	config     Config
	loop       *transport.Loop
	network    *transport.Network
	session    *session.Session
	reader     *view.Reader
	dispatcher *writer.Dispatcher
	callbacks  *callbackQueue
	// closed is closed when Close has flushed the writers.
	closed    chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	// writers holds the open writers. It is nil once Close has begun.
	writers map[*Writer]struct{}
}

// applyTimeout gives ctx a deadline after Config.Timeout, unless it has one.
func (c *Client) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

// Close closes every Writer, which flushes it, and then the connections. It returns
// the writers' errors. It waits up to a second for the queued callbacks. Views keep
// their contents, with growing lag.
func (c *Client) Close() error {
	var err error
	c.closeOnce.Do(func() {
		c.mutex.Lock()
		writers := slices.Collect(maps.Keys(c.writers))
		c.writers = nil
		c.mutex.Unlock()

		writerErrors := make([]error, len(writers))
		var group sync.WaitGroup
		for index, open := range writers {
			group.Go(func() { writerErrors[index] = open.Close() })
		}
		group.Wait()
		err = errors.Join(writerErrors...)

		close(c.closed)
		c.loop.Call(func() {
			c.dispatcher.Close()
			c.reader.Close()
			c.session.Close()
		})
		c.loop.Close()
	})
	c.callbacks.waitUntilDone()
	return err
}

// callLoop runs start on the loop, and returns what it passes to done. If ctx ends
// first, it cancels the operation, which may still report success: a watch must either
// hold its references or fail.
func callLoop[T any](ctx context.Context, client *Client, start func(done func(T, error)) (cancel func(cause error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	var zero T
	if err := ctx.Err(); err != nil {
		return zero, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	outcomes := make(chan outcome, 1)
	var cancel func(cause error)
	client.loop.Call(func() { cancel = start(func(value T, err error) { outcomes <- outcome{value, err} }) })
	for expired := ctx.Done(); ; {
		select {
		case result := <-outcomes:
			return result.value, result.err
		case <-client.closed:
			return zero, errClientClosed
		case <-expired:
			expired = nil
			client.loop.Call(func() { cancel(client.session.Explain(fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err()))) })
		}
	}
}
