package security

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Credentials is one credential file, which every TLS handshake reads again. It ends the connections that a new
// version does not cover (connections.go). A nil *Credentials means none, and all of its methods work. They are safe for concurrent use.
type Credentials struct {
	path   string
	logger *slog.Logger

	mutex   sync.Mutex
	current *credentialFile
	// lastFailure is the last logged reload error, so that each is logged once.
	lastFailure string
	// warningTime is when the expiry was last logged. loadedExpiry is when current expires.
	warningTime  time.Time
	loadedExpiry atomic.Pointer[time.Time]

	open connectionSet
}

// credentialFile is one immutable version of the file.
type credentialFile struct {
	content     []byte
	keyPair     tls.Certificate
	authorities *x509.CertPool
	identity    Identity
}

// Load reads the credential file at path. It returns nil and no error if path is
// empty. logger, which may be nil, gets reloads and their failures.
func Load(path string, logger *slog.Logger) (*Credentials, error) {
	if path == "" {
		return nil, nil
	}
	credentials := &Credentials{path: path, logger: cmp.Or(logger, slog.New(slog.DiscardHandler))}
	var err error
	if credentials.current, err = credentials.readFile(); err != nil {
		return nil, fmt.Errorf("load credentials %s: %w", path, err)
	}
	credentials.checkExpiry()
	return credentials, nil
}

func (c *Credentials) readFile() (*credentialFile, error) {
	content, err := ReadPrivateFile(c.path)
	if err != nil {
		return nil, err
	}
	if c.current != nil && bytes.Equal(content, c.current.content) {
		return c.current, nil
	}
	keyPair, authorities, err := parseKeyFile(content)
	if err != nil {
		return nil, err
	}
	if keyPair.Leaf.IsCA {
		return nil, errors.New("the file holds an authority, not a credential that it issued")
	}
	file := &credentialFile{content: content, keyPair: keyPair, authorities: x509.NewCertPool()}
	file.authorities.AppendCertsFromPEM(encodeCertificates(authorities...))
	if file.identity, err = file.verifyCertificate(keyPair.Leaf); err != nil {
		return nil, err
	}
	if c.current != nil && file.identity.Role != c.current.identity.Role {
		return nil, fmt.Errorf("the role changed from %q to %q, which needs a restart", c.current.identity.Role, file.identity.Role)
	}
	return file, nil
}

func (f *credentialFile) verifyCertificate(certificate *x509.Certificate) (Identity, error) {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: f.authorities}); err != nil {
		return Identity{}, err
	}
	return parseIdentity(certificate)
}

// reloadFile returns the newest valid version of the file.
func (c *Credentials) reloadFile() *credentialFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.checkExpiry()
	file, err := c.readFile()
	if err != nil {
		if err.Error() != c.lastFailure {
			c.lastFailure = err.Error()
			c.logger.Error("credentials not reloaded; using the previous ones", "path", c.path, "error", err)
		}
		return c.current
	}
	if file != c.current {
		c.logger.Info("credentials reloaded", "path", c.path, "expiry", file.keyPair.Leaf.NotAfter)
	}
	c.current, c.lastFailure = file, ""
	return file
}

// GetIdentity returns the holder's identity, which is zero without credentials.
func (c *Credentials) GetIdentity() Identity {
	if c == nil {
		return Identity{}
	}
	return c.reloadFile().identity
}

// RequireRole returns an error if there are credentials and they have none of roles.
func (c *Credentials) RequireRole(roles ...Role) error {
	if role := c.GetIdentity().Role; c != nil && !slices.Contains(roles, role) {
		return fmt.Errorf("credentials %s have role %q, expected one of %q", c.path, role, roles)
	}
	return nil
}

// GetClientTLS returns the configuration for dialing nodes, or nil without
// credentials. It accepts any node of the cluster, whatever its address.
func (c *Credentials) GetClientTLS() *tls.Config { return c.newClientTLS(RoleNode) }

// GetRelayClientTLS is GetClientTLS for dialing relays.
func (c *Credentials) GetRelayClientTLS() *tls.Config { return c.newClientTLS(RoleRelay) }

func (c *Credentials) newClientTLS(serverRole Role) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, //nolint:gosec // verifyServer checks the chain, and the role in place of the host name.
		VerifyConnection:            func(state tls.ConnectionState) error { return c.verifyServer(state, serverRole) },
		GetClientCertificate: func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.loadForHandshake(request.Context(), true).keyPair, nil
		},
	}
}

func (c *Credentials) verifyServer(state tls.ConnectionState, expected Role) error {
	identity, err := c.reloadFile().verifyCertificate(state.PeerCertificates[0])
	if err == nil && identity.Role != expected {
		err = fmt.Errorf("certificate %q has role %q, expected %q", identity.Name, identity.Role, expected)
	}
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}

// GetServerTLS returns the configuration for the listener of a node, a relay or an agent, or
// nil without credentials. It requires a credential of the cluster from every client.
func (c *Credentials) GetServerTLS() *tls.Config {
	return c.newServerTLS(tls.RequireAndVerifyClientCert)
}

// GetHTTPTLS is like GetServerTLS, but leaves a client without a certificate to
// [Credentials.AuthorizeHTTP], which the server must use.
func (c *Credentials) GetHTTPTLS() *tls.Config { return c.newServerTLS(tls.VerifyClientCertIfGiven) }

func (c *Credentials) newServerTLS(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			file := c.loadForHandshake(hello.Context(), false)
			return &tls.Config{
				MinVersion:                  tls.VersionTLS13,
				DynamicRecordSizingDisabled: true,
				SessionTicketsDisabled:      true,
				Certificates:                []tls.Certificate{file.keyPair},
				ClientAuth:                  clientAuth,
				ClientCAs:                   file.authorities,
			}, nil
		},
	}
}

// CheckListenAddress returns an error if other hosts could reach address, there
// are no credentials, and isInsecure is false. address is HOST:PORT or unix:PATH.
func (c *Credentials) CheckListenAddress(address string, isInsecure bool) error {
	if c != nil || isInsecure || strings.HasPrefix(address, "unix:") {
		return nil
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("listen address %q: %w", address, err)
	}
	if !isLoopbackHost(host) {
		return fmt.Errorf("listen address %q is not a loopback address: pass --credentials, or --insecure to accept unauthenticated connections", address)
	}
	return nil
}

// isLoopbackHost trusts no name but localhost, since DNS can change before the bind.
func isLoopbackHost(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil || !strings.EqualFold(host, "localhost") {
		return address.IsLoopback()
	}
	addresses, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
	return err == nil && !slices.ContainsFunc(addresses, func(address netip.Addr) bool { return !address.IsLoopback() })
}
