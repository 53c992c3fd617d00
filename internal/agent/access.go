package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/agent/socket"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/tlswatch"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const handshakeTimeout = 5 * time.Second

var (
	errNoAuth        = resp.CodedError("NOAUTH authentication required")
	errWrongPassword = resp.CodedError("WRONGPASS invalid username or password")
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

// access is a connection's socket, with what its client may do.
type access struct {
	server *server
	socket net.Conn
	// slot is pinned once the connection is authenticated.
	slot *connlimit.Slot
	// counted, identity and handshake are nil without TLS.
	counted         *socket.Counting
	identity        *security.Identity
	handshake       *tlswatch.Handshake
	isAuthenticated bool
}

// secureSocket runs the TLS handshake, if the listener has TLS.
func (s *server) secureSocket(ctx context.Context, accepted net.Conn, slot *connlimit.Slot) (access, error) {
	if s.tlsConfig == nil {
		return access{server: s, socket: accepted, slot: slot}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	counted := &socket.Counting{Conn: accepted}
	secured, handshake := tls.Server(counted, s.tlsConfig), &tlswatch.Handshake{}
	if err := secured.HandshakeContext(handshake.NewContext(ctx)); err != nil {
		return access{}, err
	}
	identity, err := security.GetPeerIdentity(secured.ConnectionState())
	return access{server: s, socket: secured, slot: slot, counted: counted, identity: &identity, handshake: handshake}, err
}

// cancelWhenUntrusted calls cancel when the certificate of a TLS client expires, or the agent's credentials no longer cover
// the connection, unless stop is called first. stop reports whether that has happened.
func (a *access) cancelWhenUntrusted(cancel context.CancelFunc) (stop func() (isUntrusted bool)) {
	secured, isTLS := a.socket.(*tls.Conn)
	if !isTLS {
		return func() bool { return false }
	}
	certificate := secured.ConnectionState().PeerCertificates[0]
	var isUntrusted atomic.Bool
	end := func(cause error) {
		a.server.config.Logger.Warn("closing a connection", "client", secured.RemoteAddr(), "credential", certificate.Subject.CommonName, "error", cause)
		isUntrusted.Store(true)
		cancel()
	}
	timer := time.AfterFunc(time.Until(certificate.NotAfter), func() { end(errors.New("its credential has expired")) })
	stopWatch := a.handshake.WatchConnection(certificate, end)
	return func() bool {
		timer.Stop()
		stopWatch()
		return isUntrusted.Load()
	}
}

// isKeyExhausted reports whether the connection must end, because its TLS keys have reached their usage limit.
func (a *access) isKeyExhausted() bool {
	return a.counted != nil && a.counted.ByteCount.Load() >= transport.MaxEncryptedBytes-a.server.config.initialEncryptedBytes
}

// logIfDenied logs the error of a command if it is about access.
func (a *access) logIfDenied(err error) {
	if errors.Is(err, ringkv.ErrDenied) || errors.Is(err, errWrongPassword) || errors.Is(err, errNoAuth) {
		a.server.denials.LogDenial(a.server.config.Logger, "request denied", a.socket.RemoteAddr(), err)
	}
}

func (a *access) checkWriterName(name string) error {
	if a.identity != nil && !a.identity.CanUseWriter(name) {
		return fmt.Errorf("%w: credential %q does not cover the writer name %.64q", ringkv.ErrDenied, a.identity.Name, name)
	}
	return nil
}

// checkKeys returns an error unless the client may write keys itself. The agent delivers an entry of the outbox
// with its own credential, to any address, so only a client that may write every inbox may write those keys.
func (a *access) checkKeys(keys ...string) error {
	for _, key := range keys {
		if a.identity != nil && strings.HasPrefix(key, inbox.OutboxPrefix) && !a.identity.CanWriteKey(inbox.MessagePrefix) {
			return fmt.Errorf("%w: credential %q does not cover %q, which a write of the key %.64q needs", ringkv.ErrDenied, a.identity.Name, inbox.MessagePrefix, key)
		}
	}
	return a.checkPrefixes(keys...)
}

// checkPrefixes returns an error unless the client's credential covers each of keys.
func (a *access) checkPrefixes(keys ...string) error {
	for _, key := range keys {
		if a.identity != nil && !a.identity.CanWriteKey(key) {
			return fmt.Errorf("%w: credential %q does not cover the key %.64q", ringkv.ErrDenied, a.identity.Name, key)
		}
	}
	return nil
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
	c.access.isAuthenticated = true
	c.access.slot.Pin()
	c.input.RaiseLimit()
}

// getWriter returns the connection's writer, if the connection may write keys with it.
func (c *connection) getWriter(keys ...string) (*ringkv.Writer, error) {
	if err := c.server.sharedWriter.CheckFenced(); err != nil {
		return nil, err
	}
	writer := c.session.GetWriter()
	if writer == nil {
		return nil, errNoWriter
	}
	return writer, cmp.Or(c.access.checkKeys(keys...), c.access.checkWriterName(writer.Name()))
}
