package monitor

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/helmsgate/ringkv/internal/runtime/tlswatch"
)

// trustWatcher closes the HTTP connections whose certificate the credentials no longer trust.
type trustWatcher struct {
	// connections maps each open *tls.Conn to its *watchedConnection.
	connections sync.Map
}

// watchedConnection is used only by the goroutine that serves the connection.
type watchedConnection struct {
	handshake tlswatch.Handshake
	// stopWatch is nil until the first request of a client with a certificate.
	stopWatch func()
}

// addConnection returns the context in which the server runs the handshake of connection.
func (w *trustWatcher) addConnection(ctx context.Context, connection net.Conn) context.Context {
	if _, isTLS := connection.(*tls.Conn); !isTLS {
		return ctx
	}
	added := &watchedConnection{}
	w.connections.Store(connection, added)
	return added.handshake.NewContext(ctx)
}

// handleState implements http.Server.ConnState.
func (w *trustWatcher) handleState(connection net.Conn, state http.ConnState) {
	value, isWatched := w.connections.Load(connection)
	if !isWatched {
		return
	}
	switch watched, secured := value.(*watchedConnection), connection.(*tls.Conn); {
	case state == http.StateActive && watched.stopWatch == nil:
		if certificates := secured.ConnectionState().PeerCertificates; len(certificates) > 0 {
			// Closing secured itself would wait for the client to take an alert.
			watched.stopWatch = watched.handshake.WatchConnection(certificates[0], func(error) { _ = secured.NetConn().Close() })
		}
	case state == http.StateClosed:
		if w.connections.Delete(connection); watched.stopWatch != nil {
			watched.stopWatch()
		}
	}
}
