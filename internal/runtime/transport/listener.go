package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
)

const (
	// acceptRetryDelay follows a failed accept, which usually means no free descriptor.
	acceptRetryDelay = 50 * time.Millisecond
	// maxAcceptsPerBatch plaintext handshakes take about maxClientReadTime. Further connections wait in the kernel, at no cost.
	maxAcceptsPerBatch = 32
)

// Listener accepts connections. Its methods are safe on any goroutine.
type Listener struct {
	network *Network
	handler eventloop.Handler
	socket  *net.TCPListener
	cancel  context.CancelFunc
	// limiter counts handshakes and established connections.
	limiter connlimit.Limiter
}

// Listen binds address and gives the events of accepted connections to handler.
// It is safe on any goroutine.
func (n *Network) Listen(address string, handler eventloop.Handler) (*Listener, error) {
	ctx, cancel := context.WithCancel(context.Background())
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	socket, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		cancel()
		return nil, err
	}
	listener := &Listener{network: n, handler: handler, cancel: cancel}
	listener.socket, _ = socket.(*net.TCPListener)
	n.loop.goroutines.Go(growDescriptorTable)
	n.loop.goroutines.Go(func() { listener.acceptConnections(ctx) })
	n.loop.goroutines.Go(func() {
		select {
		case <-n.loop.done:
			_ = listener.Close()
		case <-ctx.Done():
		}
	})
	return listener, nil
}

// GetAddress returns the bound address, with the chosen port if 0 was requested.
func (l *Listener) GetAddress() string { return l.socket.Addr().String() }

// Close frees the port and cancels handshakes. Established connections stay open.
func (l *Listener) Close() error {
	l.cancel()
	if err := l.socket.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (l *Listener) acceptConnections(ctx context.Context) {
	for startedCount := 0; ; {
		stream, err := l.socket.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			l.reportRefusal("unknown", err)
			time.Sleep(acceptRetryDelay)
		case isClosedByPeer(stream):
			_ = stream.Close()
		default:
			l.startHandshake(ctx, stream)
			if startedCount++; startedCount%maxAcceptsPerBatch == 0 {
				l.network.loop.postAndWait(func() {})
			}
		}
	}
}

// startHandshake cancels the oldest handshake if the listener is at its limit, and refuses stream if there is none.
func (l *Listener) startHandshake(ctx context.Context, stream *net.TCPConn) {
	limit := l.network.config.MaxConnections
	ctx, cancel := context.WithCancel(ctx)
	slot := l.limiter.AcquireSlot(limit, cancel)
	if slot == nil {
		cancel()
		_, _ = stream.Write(encodePreamble(modeFull)) // fits in an empty send buffer
		_ = stream.Close()
		l.reportRefusal(stream.RemoteAddr().String(), fmt.Errorf("the limit of %d connections is reached", limit))
		return
	}
	l.network.loop.goroutines.Go(func() {
		defer cancel()
		l.admitConnection(ctx, stream, slot)
	})
}

func (l *Listener) admitConnection(ctx context.Context, stream *net.TCPConn, slot *connlimit.Slot) {
	network, remoteAddress := l.network, stream.RemoteAddr().String()
	result, err := network.runHandshake(ctx, stream, network.config.HandshakeTimeout, false, network.config.ServerTLS != nil, network.runServerTLS)
	if err != nil {
		slot.Release()
		// A peer that only connects and leaves is a port probe or a cancelled dial.
		if !errors.Is(err, io.EOF) && !errors.Is(err, oserror.ConnectionReset) && !errors.Is(err, context.Canceled) {
			l.reportRefusal(remoteAddress, err)
		}
		return
	}
	if slot.Pin(); result.isBulk {
		network.newBulkConnection(remoteAddress, l.handler).serve(result, maxDialerFrameBytes)
		slot.Release()
		return
	}
	if !network.loop.postAndWait(func() {
		connection := network.addConnection(remoteAddress, l.handler)
		connection.slot = slot
		connection.establish(result)
	}) {
		_ = stream.Close()
	}
}

func (l *Listener) reportRefusal(remoteAddress string, cause error) {
	l.network.loop.Call(func() { l.network.reportRefusal(remoteAddress, cause) })
}
