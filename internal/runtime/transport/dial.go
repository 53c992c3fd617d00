package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// firstDialTimeout is below the 1 s after which the kernel repeats a lost SYN.
	firstDialTimeout = 200 * time.Millisecond
	// maxAwaitedLookupAge is the age of a lookup up to which a failed dial of the previous addresses waits for it.
	maxAwaitedLookupAge = 200 * time.Millisecond
)

// Dial implements [eventloop.Network].
func (n *Network) Dial(address string, handler eventloop.Handler) eventloop.Connection {
	ctx, cancel := context.WithCancel(context.Background())
	connection := n.addConnection(address, handler)
	connection.cancelDial = cancel
	connection.progress.EnterPhase(eventloop.PhaseDialing, readClock())
	n.loop.goroutines.Go(func() {
		defer cancel()
		result, err := n.connect(ctx, address, false, func(phase eventloop.Phase) {
			n.loop.Call(func() { connection.progress.EnterPhase(phase, readClock()) })
		}, func() { connection.hasConnected.Store(true) })
		if err != nil {
			n.loop.Call(func() { connection.fail(err) })
		} else if !n.loop.Call(func() { connection.establish(result) }) {
			_ = result.stream.Close()
		}
	})
	return connection
}

// ResolveAhead looks up, in the background and one at a time, the host names of nodes that the previous call lacked.
// A name server that fails later then stops no first dial to them. It may be called only on the loop.
func (n *Network) ResolveAhead(nodes []ring.Node) {
	var added []string
	previous := n.aheadAddresses
	n.aheadAddresses = make(map[string]bool, len(nodes))
	for _, node := range nodes {
		if n.aheadAddresses[node.Address] = true; !previous[node.Address] {
			added = append(added, node.Address)
		}
	}
	if len(added) > 0 {
		n.loop.goroutines.Go(func() {
			for _, address := range added {
				n.WaitForLookup(n.loop.context, address)
			}
		})
	}
}

// WaitForLookup returns once a dial of address would not wait for a name server, or ctx has ended. It is safe on any goroutine.
func (n *Network) WaitForLookup(ctx context.Context, address string) {
	if host, _, _ := net.SplitHostPort(address); isHostName(host) && !n.resolver.hasIPs(host) && ctx.Err() == nil {
		select {
		case <-n.resolver.refreshHost(host).done:
		case <-ctx.Done():
		}
	}
}

// connect blocks until a connection to address is ready for frames. It reports the phases before that to onPhase,
// and calls onConnect when the peer's kernel has answered.
func (n *Network) connect(ctx context.Context, address string, isBulk bool, onPhase func(eventloop.Phase), onConnect func()) (handshakeResult, error) {
	stream, err := n.dialAddress(ctx, address, onPhase)
	if err != nil {
		return handshakeResult{}, err
	}
	tcpStream, _ := stream.(*net.TCPConn)
	onConnect()
	// The peer is reachable, and another dial would only join the end of its queue of connections to accept.
	preambleTimeout := eventloop.ReachableTimeoutFactor * n.config.HandshakeTimeout
	return n.runHandshake(ctx, tcpStream, preambleTimeout, isBulk, n.config.ClientTLS != nil, func(ctx context.Context, cipher *cipherStream) error {
		onPhase(eventloop.PhaseHandshake)
		return n.runClientTLS(ctx, cipher)
	})
}

// dialAddress connects to the last known IP addresses of address at once, and to the new ones if its lookup finds others.
// For example, after a node has moved and a prompt name server knows that, the first dial already reaches it.
func (n *Network) dialAddress(ctx context.Context, address string, onPhase func(eventloop.Phase)) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if !isHostName(host) {
		return n.dialIPs(ctx, []string{host}, port)
	}
	lookup := n.resolver.refreshHost(host)
	if len(lookup.previousIPs) > 0 && !lookup.isDone() {
		stream, err := n.dialPreviousIPs(ctx, lookup, port)
		if err == nil || !lookup.isDone() || !lookup.hasChanged() {
			return stream, err
		}
	}
	if !lookup.isDone() {
		onPhase(eventloop.PhaseResolving)
		select {
		case <-lookup.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		onPhase(eventloop.PhaseDialing)
	}
	if len(lookup.ips) == 0 {
		return nil, lookup.err
	}
	return n.dialIPs(ctx, lookup.ips, port)
}

// dialPreviousIPs ends early if lookup finds other addresses.
func (n *Network) dialPreviousIPs(ctx context.Context, lookup *hostLookup, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.loop.goroutines.Go(func() {
		select {
		case <-lookup.done:
			if lookup.hasChanged() {
				cancel()
			}
		case <-ctx.Done():
		}
	})
	stream, err := n.dialIPs(ctx, lookup.previousIPs, port)
	if err != nil {
		select {
		case <-lookup.done:
		case <-ctx.Done():
		case <-time.After(lookup.startTime + maxAwaitedLookupAge - readClock()):
		}
	}
	return stream, err
}

func (n *Network) dialIPs(ctx context.Context, ips []string, port string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if n.config.LocalAddress != "" {
		source, err := netip.ParseAddr(n.config.LocalAddress)
		if err != nil {
			return nil, fmt.Errorf("local address: %w", err)
		}
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	addresses := make([]string, len(ips))
	for index, ip := range ips {
		addresses[index] = net.JoinHostPort(ip, port)
	}
	ctx, cancel := context.WithTimeout(ctx, n.config.HandshakeTimeout)
	defer cancel()
	return dialWithRetries(ctx, dialer, addresses)
}

// dialWithRetries connects to one of addresses, which it tries in turn. It finds a machine
// that has just come back sooner than the kernel would, and fails if all of addresses refuse.
func dialWithRetries(ctx context.Context, dialer net.Dialer, addresses []string) (net.Conn, error) {
	for dialer.Timeout = firstDialTimeout; ; dialer.Timeout += dialer.Timeout / 2 {
		var errs []error
		hasTimedOut := false
		for _, address := range addresses {
			stream, err := dialer.DialContext(ctx, "tcp", address)
			if err == nil || ctx.Err() != nil {
				return stream, err
			}
			cause, isNetworkError := errors.AsType[net.Error](err)
			errs, hasTimedOut = append(errs, err), hasTimedOut || isNetworkError && cause.Timeout()
		}
		if !hasTimedOut {
			return nil, errors.Join(errs...)
		}
	}
}
