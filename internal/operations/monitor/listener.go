package monitor

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
)

// limitedListener closes the oldest connection that is not pinned by pinConnections, to accept one past maxCount.
type limitedListener struct {
	net.Listener
	maxCount int
	limiter  connlimit.Limiter
}

type limitedConnection struct {
	net.Conn
	slot *connlimit.Slot
}

type slotKey struct{}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if slot := l.limiter.AcquireSlot(l.maxCount, func() { _ = socket.Close() }); slot != nil {
			return &limitedConnection{socket, slot}, nil
		}
		_ = socket.Close()
	}
}

func (c *limitedConnection) Close() error {
	c.slot.Release()
	return c.Conn.Close()
}

// addSlotToContext is the http.Server.ConnContext of a limitedListener, with or without TLS.
func addSlotToContext(ctx context.Context, socket net.Conn) context.Context {
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	return context.WithValue(ctx, slotKey{}, socket.(*limitedConnection).slot)
}

// pinConnections keeps a connection open while handler serves it any path but publicPaths.
func pinConnections(handler http.Handler, publicPaths ...string) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		slot := request.Context().Value(slotKey{}).(*connlimit.Slot)
		if slot.Unpin(); !slices.Contains(publicPaths, request.URL.Path) {
			slot.Pin()
			defer slot.Unpin()
		}
		handler.ServeHTTP(response, request)
	})
}
