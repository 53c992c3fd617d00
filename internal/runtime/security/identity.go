// Package security issues credentials, authenticates peers with mutual TLS, and
// authorizes their messages.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Role is the kind of access that a credential gives.
type Role string

const (
	// RoleNode may send every message. Only this role can accept the connections of nodes.
	RoleNode Role = "node"
	// RoleOperator may read and write every key and run every operator command.
	RoleOperator Role = "operator"
	// RoleRelay is a RoleWriter that may also accept the clients of a relay, and forward their messages.
	RoleRelay Role = "relay"
	// RoleWriter may read every key, and write its KeyPrefixes: under its WriterNames, and by conditional writes.
	RoleWriter Role = "writer"
	// RoleReadOnly may read every key.
	RoleReadOnly Role = "read-only"
)

var allRoles = []Role{RoleNode, RoleOperator, RoleRelay, RoleWriter, RoleReadOnly}

// hasWriteLimits reports whether r writes within Identity.WriterNames and Identity.KeyPrefixes.
func (r Role) hasWriteLimits() bool { return r == RoleWriter || r == RoleRelay }

// ParseRole returns the role called name.
func ParseRole(name string) (Role, error) {
	if !slices.Contains(allRoles, Role(name)) {
		return "", fmt.Errorf("unknown role %q: expected one of %q", name, allRoles)
	}
	return Role(name), nil
}

// Identity is what a certificate says about its holder. The zero Identity may do nothing.
type Identity struct {
	// Name identifies the credential in logs.
	Name string
	Role Role
	// WriterNames holds the writer names of a RoleWriter or a RoleRelay. A trailing "*" matches any suffix.
	WriterNames []string
	// KeyPrefixes holds the prefixes that those roles may write. "" matches every key.
	KeyPrefixes []string
}

// CanOperate reports whether i may run operator commands.
func (i Identity) CanOperate() bool { return i.Role == RoleOperator || i.Role == RoleNode }

// CanUseWriter reports whether i may open, and write as, the writer called name.
func (i Identity) CanUseWriter(name string) bool {
	return i.CanOperate() || i.Role.hasWriteLimits() && name != record.StandbyWriterName && record.MatchWriterName(i.WriterNames, name)
}

// CanUseAllWriters reports whether i restricts no writer name.
func (i Identity) CanUseAllWriters() bool {
	return i.CanOperate() || i.Role.hasWriteLimits() && slices.Contains(i.WriterNames, "*")
}

// CheckWriterName returns an ErrDenied unless i may use the writer called name.
func (i Identity) CheckWriterName(name string) error {
	if !i.CanUseWriter(name) {
		return fmt.Errorf("%w: credential %q does not cover the writer name %.64q", ErrDenied, i.Name, name)
	}
	return nil
}

// CheckKey returns an ErrDenied unless i may write key.
func (i Identity) CheckKey(key string) error {
	if !i.CanWriteKey(key) {
		return fmt.Errorf("%w: credential %q does not cover the key %.64q", ErrDenied, i.Name, key)
	}
	return nil
}

// CanWriteKey reports whether i may acquire, write and delete key.
func (i Identity) CanWriteKey(key string) bool {
	return i.CanOperate() || i.Role.hasWriteLimits() && slices.ContainsFunc(i.KeyPrefixes, func(prefix string) bool {
		return strings.HasPrefix(key, prefix)
	})
}

func (i Identity) validate() error {
	if _, err := ParseRole(string(i.Role)); err != nil {
		return err
	}
	if i.Role.hasWriteLimits() && len(i.KeyPrefixes) == 0 {
		return fmt.Errorf(`role %q needs at least one key prefix ("" for any)`, i.Role)
	}
	if !i.Role.hasWriteLimits() && len(i.WriterNames)+len(i.KeyPrefixes) > 0 {
		return fmt.Errorf(`writer names and key prefixes apply only to the roles "writer" and "relay", not %q`, i.Role)
	}
	return nil
}

// A certificate carries its identity as a URI in its subject alternative names:
// ringkv:ROLE?prefix=PREFIX&writer=NAME.
const identityScheme = "ringkv"

func (i Identity) encodeURI() *url.URL {
	query := url.Values{"writer": i.WriterNames, "prefix": i.KeyPrefixes}
	return &url.URL{Scheme: identityScheme, Opaque: string(i.Role), RawQuery: query.Encode()}
}

func findIdentityURI(certificate *x509.Certificate) *url.URL {
	for _, uri := range certificate.URIs {
		if uri.Scheme == identityScheme {
			return uri
		}
	}
	return nil
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	if certificate == nil {
		return Identity{}, errors.New("the peer presented no certificate")
	}
	name := certificate.Subject.CommonName
	uri := findIdentityURI(certificate)
	if uri == nil {
		return Identity{}, fmt.Errorf("certificate %q has no %s: URI", name, identityScheme)
	}
	query, err := url.ParseQuery(uri.RawQuery)
	identity := Identity{Name: name, Role: Role(uri.Opaque), WriterNames: query["writer"], KeyPrefixes: query["prefix"]}
	if err = errors.Join(err, identity.validate()); err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", name, err)
	}
	return identity, nil
}

// GetCertificateIdentity returns the identity in a verified certificate, or the zero Identity if it has no valid one.
func GetCertificateIdentity(certificate *x509.Certificate) Identity {
	identity, _ := parseIdentity(certificate)
	return identity
}

// GetPeerIdentity returns the identity of the client of a connection that was
// accepted with [Credentials.GetServerTLS] or [Credentials.GetHTTPTLS].
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return parseIdentity(nil)
	}
	certificate := state.VerifiedChains[0][0]
	if time.Now().After(certificate.NotAfter) {
		return Identity{}, fmt.Errorf("certificate %q expired at %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339))
	}
	return parseIdentity(certificate)
}
