package security

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	// DefaultValidity is the lifetime of a credential.
	DefaultValidity = 365 * 24 * time.Hour
	// AuthorityFileName is the file of [GenerateCluster] that can issue credentials.
	AuthorityFileName = "authority.pem"
	// AuthorityCertificateFileName is its public part, for HTTP and Redis clients.
	AuthorityCertificateFileName = "ca.crt"

	authorityValidity = 20 * DefaultValidity
	// clockSkewAllowance backdates certificates for hosts whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
)

// IssueOptions holds the optional settings of a credential.
type IssueOptions struct {
	// Hosts holds the DNS names and IP addresses, beside loopback, at which HTTP
	// and Redis clients reach the holder. Cluster connections ignore them.
	Hosts []string
	// Validity is the lifetime. Default [DefaultValidity].
	Validity time.Duration
}

// Authority is a cluster's certificate authority.
type Authority struct {
	key         crypto.Signer
	certificate *x509.Certificate
	// trusted holds certificate and, during a rotation, other authorities.
	trusted [][]byte
}

// GenerateCluster creates directory and writes to it a new authority, its public
// certificate, and ROLE.pem for each role. The writer and relay credentials cover every
// name and key. It returns the paths, and overwrites no file.
func GenerateCluster(directory string, options IssueOptions) ([]string, error) {
	paths := []string{filepath.Join(directory, AuthorityFileName), filepath.Join(directory, AuthorityCertificateFileName)}
	for _, role := range allRoles {
		paths = append(paths, filepath.Join(directory, string(role)+".pem"))
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("generate credentials: %s: %w", path, cmp.Or(err, fs.ErrExist))
		}
	}
	if err := vfs.MakeDirectory(directory, syncDirectory); err != nil {
		return nil, fmt.Errorf("generate credentials: %w", err)
	}
	if err := writeClusterFiles(paths[0], paths[1], paths[2:], options); err != nil {
		for _, path := range paths {
			_ = os.Remove(path)
		}
		return nil, fmt.Errorf("generate credentials: %w", err)
	}
	return paths, nil
}

func writeClusterFiles(authorityPath, certificatePath string, rolePaths []string, options IssueOptions) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	// The random suffix keeps the authorities of different clusters apart in errors.
	template := newTemplate("ringkv authority "+rand.Text()[:8], authorityValidity)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	content, err := encodeKeyFile(key, certificate)
	if err != nil {
		return err
	}
	if err := errors.Join(writePrivateFile(authorityPath, content), writePrivateFile(certificatePath, encodeCertificates(certificate))); err != nil {
		return err
	}
	authority, err := LoadAuthority(authorityPath)
	if err != nil {
		return err
	}
	for index, role := range allRoles {
		identity := Identity{Role: role}
		if role.hasWriteLimits() {
			identity.WriterNames, identity.KeyPrefixes = []string{"*"}, []string{""}
		}
		if err := authority.Issue(rolePaths[index], identity, options); err != nil {
			return err
		}
	}
	return nil
}

func newTemplate(name string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(validity),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

// LoadAuthority reads the [AuthorityFileName] file at path.
func LoadAuthority(path string) (*Authority, error) {
	content, err := ReadPrivateFile(path)
	if err != nil {
		return nil, fmt.Errorf("load authority %s: %w", path, err)
	}
	keyPair, otherAuthorities, err := parseKeyFile(content)
	if err != nil {
		return nil, fmt.Errorf("load authority %s: %w", path, err)
	}
	key, isSigner := keyPair.PrivateKey.(crypto.Signer)
	if !isSigner || !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("load authority %s: certificate %q is not an authority; expected %s", path, keyPair.Leaf.Subject.CommonName, AuthorityFileName)
	}
	return &Authority{key: key, certificate: keyPair.Leaf, trusted: slices.Concat(keyPair.Certificate, otherAuthorities)}, nil
}

// Issue writes a credential for identity, with a new key, to path. It replaces an
// earlier credential atomically, and refuses to replace an authority.
func (a *Authority) Issue(path string, identity Identity, options IssueOptions) error {
	content, err := a.encodeCredential(identity, options)
	if err == nil {
		if _, loadErr := LoadAuthority(path); loadErr == nil {
			err = errors.New("the file holds an authority's key")
		} else {
			err = writePrivateFile(path, content)
		}
	}
	if err != nil {
		return fmt.Errorf("issue credential %s: %w", path, err)
	}
	return nil
}

func (a *Authority) encodeCredential(identity Identity, options IssueOptions) ([]byte, error) {
	if err := identity.validate(); err != nil {
		return nil, err
	}
	validity := cmp.Or(options.Validity, DefaultValidity)
	if remaining := time.Until(a.certificate.NotAfter); validity < 0 || validity > remaining {
		return nil, fmt.Errorf("validity %s is negative or exceeds the authority's remaining %s", validity, remaining.Round(time.Hour))
	}
	template := newTemplate(cmp.Or(identity.Name, string(identity.Role)), validity)
	template.URIs = []*url.URL{identity.encodeURI()}
	// Every role can be a server, because an agent serves Redis clients with its own credential.
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	for _, host := range slices.Concat([]string{"localhost", "127.0.0.1", "::1"}, options.Hosts) {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case strings.ContainsAny(host, ":/"):
			return nil, fmt.Errorf("host %q must be a name or an IP address, without a port, brackets or a scheme", host)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	if err != nil {
		return nil, err
	}
	return encodeKeyFile(key, slices.Concat([][]byte{certificate}, a.trusted)...)
}
