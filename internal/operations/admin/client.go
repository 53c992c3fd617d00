// Package admin is the operator's client: it forms, inspects, verifies and
// changes a cluster.
package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	// requestTimeout bounds one request to one node. A barrier takes at most about 1 s.
	requestTimeout = 5 * time.Second
	retryInterval  = 100 * time.Millisecond
	// ringGracePeriod is how long GetRing waits for a newer ring after the first answer.
	ringGracePeriod = 200 * time.Millisecond
)

// Client sends operator requests. It is safe for concurrent use.
type Client struct {
	addresses   []string
	credentials *security.Credentials
	// pinnedClusterID is zero unless PinCluster has set it.
	pinnedClusterID uint64
	// lastRing is the last result of GetRing. It says which node and cluster each address must lead to.
	lastRing atomic.Pointer[ring.Ring]
	// preferredIndex is the index of the address that answered the last command.
	preferredIndex atomic.Int64
	loop           *transport.Loop
	network        *transport.Network
	// relays is nil unless the calls go through relays, in place of network.
	relays *relays.Selector
	// stoppedWriters has each record.Writer for which a writerCheck has waited in vain, so that a command waits once for it, and not for each batch of keys.
	stoppedWriters sync.Map
	// idleCallers belongs to the loop.
	idleCallers map[string][]*eventloop.Caller
}

// NewClient returns a client of the cluster with nodes at addresses, which is not
// empty. Nil credentials select plaintext. The caller must Close the client.
func NewClient(addresses []string, credentials *security.Credentials) *Client {
	loop := transport.NewLoop()
	return &Client{
		addresses:   addresses,
		credentials: credentials,
		loop:        loop,
		network:     transport.NewNetwork(loop, transport.Config{ClientTLS: credentials.GetClientTLS()}),
		idleCallers: map[string][]*eventloop.Caller{},
	}
}

// PinCluster makes the client use only nodes of cluster clusterID. It must precede every other call.
func (c *Client) PinCluster(clusterID uint64) { c.pinnedClusterID = clusterID }

// Close ends all connections. A call that is under way returns when its context ends.
func (c *Client) Close() { c.loop.Close() }

// CheckAddresses returns an error unless every address has the form HOST:PORT.
func CheckAddresses(addresses []string) error {
	for _, address := range addresses {
		_, port, err := net.SplitHostPort(address)
		if number, parseErr := strconv.ParseUint(port, 10, 16); err != nil || parseErr != nil || number == 0 {
			return fmt.Errorf("address %q is not HOST:PORT with a port from 1 to 65535", address)
		}
	}
	return nil
}

// GetRing returns the newest ring that the client's addresses know. It needs no controller.
// It fails if they belong to several clusters.
func (c *Client) GetRing(ctx context.Context) (*ring.Ring, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var newest *ring.Ring
	rings, err := callEach(ctx, c.addresses, func(ctx context.Context, address string) (*ring.Ring, error) {
		received, err := c.getRingFrom(ctx, address)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && (newest == nil || received.Version > newest.Version) {
			newest = received
			time.AfterFunc(ringGracePeriod, cancel)
		}
		return received, err
	})
	if newest == nil {
		return nil, err
	}
	for index, received := range rings {
		if received != nil && received.ClusterID != newest.ClusterID {
			return nil, fmt.Errorf("node %s belongs to cluster %d, and node %s to cluster %d; check --cluster, or set --cluster-id",
				c.addresses[index], received.ClusterID, c.addresses[slices.Index(rings, newest)], newest.ClusterID)
		}
	}
	c.lastRing.Store(newest)
	return newest, nil
}

// WaitForRing repeats GetRing until it succeeds or fails permanently, and passes the first other failure to onWait.
func (c *Client) WaitForRing(ctx context.Context, onWait func(cause error)) (current *ring.Ring, err error) {
	var once sync.Once
	err = retryUntilDone(ctx, func() (err error) {
		if current, err = c.GetRing(ctx); err != nil && !isPermanent(err) {
			once.Do(func() { onWait(err) })
		}
		return err
	})
	return current, err
}

func (c *Client) getRingFrom(ctx context.Context, address string) (*ring.Ring, error) {
	update, err := callWithTimeout[*wire.RingUpdate](ctx, c, address, &wire.Hello{ClusterID: c.pinnedClusterID})
	if errors.Is(err, errNoAnswer) || err == nil && update.Ring == nil {
		return nil, fmt.Errorf("node %s sent no ring: it is unresponsive, or has not joined a cluster (see ringkv init)", address)
	}
	if err != nil {
		return nil, err
	}
	return update.Ring, nil
}

// callEach runs call for all addresses concurrently, and returns the results by index and the joined errors.
func callEach[T any](ctx context.Context, addresses []string, call func(context.Context, string) (T, error)) ([]T, error) {
	results, errs := make([]T, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() { results[index], errs[index] = call(ctx, address) })
	}
	group.Wait()
	return results, errors.Join(errs...)
}

// isPermanent reports whether repeating the request that failed with err cannot help.
func isPermanent(err error) bool {
	return errors.Is(err, ErrRefused) || errors.Is(err, ErrClusterChanged) ||
		errors.Is(err, transport.ErrRefused) || errors.Is(err, transport.ErrCredentials) || errors.Is(err, transport.ErrIncompatible)
}

// retryUntilDone repeats attempt until it succeeds or fails permanently. When ctx
// ends, it returns the last error that was not caused by that.
func retryUntilDone(ctx context.Context, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil || isPermanent(err) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := clock.Sleep(ctx, retryInterval); err != nil {
			if errors.Is(lastErr, err) {
				return lastErr
			}
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}

// getAddresses returns the addresses of the nodes with ids. The result is not nil.
func getAddresses(currentRing *ring.Ring, ids []ring.NodeID) []string {
	addresses := []string{}
	for _, id := range ids {
		if member := currentRing.FindNode(id); member != nil {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
