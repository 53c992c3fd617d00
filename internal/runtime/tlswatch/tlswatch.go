// Package tlswatch connects the owner of a TLS connection with the credentials that its handshake has used,
// so that a later change of those credentials can end the connection.
package tlswatch

import (
	"context"
	"crypto/x509"
)

// WatchFunc calls end at most once, on another goroutine, when the credentials no longer cover the connection with peer.
// The owner of the connection must call stop when it ends.
type WatchFunc func(peer *x509.Certificate, end func(cause error)) (stop func())

// Handshake records the WatchFunc of one TLS handshake.
type Handshake struct{ watch WatchFunc }

type contextKey struct{}

// NewContext returns the context to pass to tls.Conn.HandshakeContext.
func (h *Handshake) NewContext(parent context.Context) context.Context {
	return context.WithValue(parent, contextKey{}, h)
}

// SetWatchFunc is for the callback of a tls.Config that chooses the certificate. It does nothing unless ctx derives from NewContext.
func SetWatchFunc(ctx context.Context, watch WatchFunc) {
	if h, isWatched := ctx.Value(contextKey{}).(*Handshake); isWatched {
		h.watch = watch
	}
}

// WatchConnection calls the WatchFunc of the completed handshake, if it has one.
func (h *Handshake) WatchConnection(peer *x509.Certificate, end func(cause error)) (stop func()) {
	if h.watch == nil {
		return func() {}
	}
	return h.watch(peer, end)
}
