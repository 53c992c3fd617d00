package ringkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/security"
	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/transport"
	"github.com/helmsgate/ringkv/internal/view"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Connect returns a client once a node has sent it the ring. It retries while the
// nodes are unreachable, and then fails with ErrUnavailable. It fails at once if
// every address rejects the client's credential or format version, or belongs to another cluster than Config.ClusterID.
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
	c := &Client{config: config, closed: make(chan struct{}), writers: map[*Writer]struct{}{}}
	c.loop, c.callbacks = startLoop()
	c.network = transport.NewNetwork(c.loop, transport.Config{ClientTLS: credentials.GetClientTLS(), LocalAddress: config.LocalAddress})
	watcher := &connectWatcher{addresses: config.Addresses, causes: map[string]error{}, result: make(chan error, 1)}
	c.loop.Call(func() {
		core := client.New(client.Config{
			Session: session.Config{
				Loop: c.loop, Network: c.network, Addresses: config.Addresses, ClusterID: config.ClusterID,
				Logger: newLoopLogger(config.Logger, c.callbacks), OnDiscoveryError: watcher.handleError,
			},
			View: view.Config{ReadTimeout: config.Timeout},
		})
		c.session, c.reader, c.dispatcher = core.Session, core.Reader, core.Dispatcher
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
		cause := w.causes[address]
		return !errors.Is(cause, ErrDenied) && !errors.Is(cause, ErrWrongCluster) && !errors.Is(cause, transport.ErrIncompatible)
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
