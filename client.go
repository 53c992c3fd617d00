// Package ringkv is the client of a ringkv cluster: a replicated key-value store in
// which each key has one owning [Writer], and readers keep a [View] in their own memory.
//
// All types are safe for concurrent use. A process normally needs one [Client].
package ringkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/security"
	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/transport"
	"github.com/helmsgate/ringkv/internal/view"
	"github.com/helmsgate/ringkv/internal/wire"
	"github.com/helmsgate/ringkv/internal/writer"
)

// Size limits, in bytes.
const (
	MaxKeyBytes        = record.MaxKeyBytes
	MaxValueBytes      = record.MaxValueBytes
	MaxWriterNameBytes = record.MaxWriterNameBytes
)

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = 10 * time.Second

// Version orders the values of one key: by Generation, then by Counter. It has the
// methods Compare, IsZero and String, which returns "generation.counter".
type Version = record.Version

// Item is the state of one key.
type Item struct {
	Key   string
	Value []byte
	// Found is false if the key is absent or deleted. An empty value is found.
	Found   bool
	Version Version
	// Owner is the name of the writer that owns the key, or empty.
	Owner string
	// Lag is an upper bound: the item reflects every write saved more than Lag ago.
	Lag time.Duration
}

// Config configures a Client.
type Config struct {
	// Addresses lists HOST:PORT of one or more nodes. The client learns the others.
	Addresses []string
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
	// closed is closed when Close has flushed the writers.
	closed    chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	// writers holds the open writers. It is nil once Close has begun.
	writers map[*Writer]struct{}
}

// Connect returns a client once a node has sent it the ring. It retries while the
// nodes are unreachable, and then fails with ErrUnavailable. It fails at once if
// every address rejects the client's credential or format version.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	credentials, err := security.Load(config.CredentialsFile, nil)
	if err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	config.Addresses = slices.Compact(slices.Sorted(slices.Values(config.Addresses)))
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	c := &Client{config: config, loop: transport.NewLoop(), closed: make(chan struct{}), writers: map[*Writer]struct{}{}}
	c.network = transport.NewNetwork(c.loop, transport.Config{ClientTLS: credentials.GetClientTLS(), LocalAddress: config.LocalAddress})
	watcher := &connectWatcher{addresses: config.Addresses, causes: map[string]error{}, result: make(chan error, 1)}
	c.loop.Call(func() {
		c.session = session.New(session.Config{Loop: c.loop, Network: c.network, Addresses: config.Addresses, OnDiscoveryError: watcher.handleError})
		c.reader = view.NewReader(view.Config{Loop: c.loop, Session: c.session, ReadTimeout: config.Timeout})
		c.dispatcher = writer.NewDispatcher(writer.Config{Loop: c.loop, Session: c.session, OnSaved: c.reader.HandleOwnWrite})
		c.session.AddListener(watcher)
	})
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	select {
	case err = <-watcher.result:
	case <-ctx.Done():
		c.loop.Call(func() { err = fmt.Errorf("%w: %w: %w", ErrUnavailable, ctx.Err(), watcher.joinCauses()) })
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("connect: %w", err), c.Close())
	}
	return c, nil
}

func (c Config) validate() error {
	if len(c.Addresses) == 0 {
		return errors.New("Config.Addresses is empty")
	}
	for _, address := range c.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("Config.Addresses has %q, expected HOST:PORT: %w", address, err)
		}
	}
	if c.LocalAddress != "" && net.ParseIP(c.LocalAddress) == nil {
		return fmt.Errorf("Config.LocalAddress is %q, expected an IP address", c.LocalAddress)
	}
	if c.Timeout < 0 {
		return fmt.Errorf("Config.Timeout is %v, expected a positive duration", c.Timeout)
	}
	return nil
}

// applyTimeout gives ctx a deadline after Config.Timeout, unless it has one.
func (c *Client) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

// Close closes every Writer, which flushes it, and then the connections. It returns
// the writers' errors. Views keep their contents, with growing lag.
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
	return err
}

// connectWatcher waits for the first ring, and keeps each address's last error.
type connectWatcher struct {
	addresses []string
	causes    map[string]error
	result    chan error
	isDone    bool
}

func (w *connectWatcher) finish(err error) {
	if !w.isDone {
		w.isDone = true
		w.result <- err
	}
}

func (w *connectWatcher) handleError(address string, cause error) {
	if w.isDone {
		return
	}
	if errors.Is(cause, transport.ErrCredentials) {
		cause = fmt.Errorf("%w: %w", ErrDenied, cause)
	}
	w.causes[address] = cause
	mayRecover := slices.ContainsFunc(w.addresses, func(address string) bool {
		return !errors.Is(w.causes[address], ErrDenied) && !errors.Is(w.causes[address], transport.ErrIncompatible)
	})
	if !mayRecover {
		w.finish(w.joinCauses())
	}
}

func (w *connectWatcher) joinCauses() error {
	causes := make([]error, len(w.addresses))
	for index, address := range w.addresses {
		cause := cmp.Or(w.causes[address], errors.New("no ring yet: the node is unreachable or has not joined a cluster"))
		causes[index] = fmt.Errorf("%s: %w", address, cause)
	}
	return errors.Join(causes...)
}

func (w *connectWatcher) HandleRing(_, _ *ring.Ring)                 { w.finish(nil) }
func (*connectWatcher) HandleMessage(ring.NodeID, wire.Message) bool { return false }
func (*connectWatcher) HandleDisconnect(ring.NodeID)                 {}
func (*connectWatcher) HandleSuspicion(ring.NodeID)                  {}
