package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const handshakeTimeout = 5 * time.Second

var (
	errNoAuth        = codedError("NOAUTH authentication required")
	errWrongPassword = codedError("WRONGPASS invalid username or password")
	errNoWriter      = errors.New("this connection has no writer: send RKV.OPEN NAME, or start the agent with --writer")
)

// loadPasswordHash returns the hash of the password in the file at path, or nil if path is empty.
func loadPasswordHash(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	contents, err := security.ReadPrivateFile(path)
	if err != nil {
		return nil, fmt.Errorf("read password file %s: %w", path, err)
	}
	password := bytes.TrimSpace(contents)
	if len(password) == 0 {
		return nil, fmt.Errorf("password file %s is empty", path)
	}
	hash := sha256.Sum256(password)
	return hash[:], nil
}

// secureSocket runs the TLS handshake, if the listener has TLS. Otherwise the counter and the identity are nil.
func (s *server) secureSocket(ctx context.Context, socket net.Conn) (net.Conn, *countingSocket, *security.Identity, error) {
	if s.tlsConfig == nil {
		return socket, nil, nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	counted := &countingSocket{Conn: socket}
	secured := tls.Server(counted, s.tlsConfig)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, nil, nil, err
	}
	identity, err := security.GetPeerIdentity(secured.ConnectionState())
	return secured, counted, &identity, err
}

// cancelAtExpiry calls cancel when the certificate of socket's TLS client expires, unless stop is called first.
// The first call of stop reports whether it has expired.
func (s *server) cancelAtExpiry(socket net.Conn, cancel context.CancelFunc) (stop func() (hasExpired bool)) {
	secured, isTLS := socket.(*tls.Conn)
	if !isTLS {
		return func() bool { return false }
	}
	certificate := secured.ConnectionState().PeerCertificates[0]
	timer := time.AfterFunc(time.Until(certificate.NotAfter), func() {
		s.config.Logger.Warn("closing a connection whose credential has expired", "client", socket.RemoteAddr(), "credential", certificate.Subject.CommonName)
		cancel()
	})
	return func() bool { return !timer.Stop() }
}

// authenticate accepts any password if the agent has none, as Redis's default user does.
func (c *connection) authenticate(username, password string) error {
	hash := sha256.Sum256([]byte(password))
	if expected := c.server.passwordHash; username != "default" || expected != nil && subtle.ConstantTimeCompare(hash[:], expected) != 1 {
		return errWrongPassword
	}
	c.markAuthenticated()
	return nil
}

func (c *connection) markAuthenticated() {
	c.isAuthenticated = true
	c.slot.Pin()
	c.input.raiseLimit()
}

// logIfDenied logs the error of a command if it is about access.
func (c *connection) logIfDenied(err error) {
	if errors.Is(err, ringkv.ErrDenied) || errors.Is(err, errWrongPassword) || errors.Is(err, errNoAuth) {
		c.server.denials.LogDenial(c.server.config.Logger, "request denied", c.socket.RemoteAddr(), err)
	}
}

func (c *connection) checkWriterName(name string) error {
	if c.identity != nil && !c.identity.CanUseWriter(name) {
		return fmt.Errorf("%w: credential %q does not cover the writer name %.64q", ringkv.ErrDenied, c.identity.Name, name)
	}
	return nil
}

// getWriter returns the connection's writer, if the connection may write keys with it.
func (c *connection) getWriter(keys ...string) (*ringkv.Writer, error) {
	if c.server.isFenced.Load() {
		return nil, c.server.newFencedError()
	}
	if c.writer == nil {
		return nil, errNoWriter
	}
	for _, key := range keys {
		if c.identity != nil && !c.identity.CanWriteKey(key) {
			return nil, fmt.Errorf("%w: credential %q does not cover the key %.64q", ringkv.ErrDenied, c.identity.Name, key)
		}
	}
	return c.writer, c.checkWriterName(c.writer.Name())
}
