package security

import (
	"bytes"
	"crypto/x509"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testCluster is a directory of generated credentials.
type testCluster struct {
	t         *testing.T
	directory string
	authority *Authority
}

func generateTestCluster(t *testing.T) *testCluster {
	t.Helper()
	cluster := &testCluster{t: t, directory: filepath.Join(t.TempDir(), "credentials")}
	_, err := GenerateCluster(cluster.directory, IssueOptions{Hosts: []string{"node.example", "192.0.2.1"}})
	require.NoError(t, err)
	cluster.authority, err = LoadAuthority(cluster.getPath("authority"))
	require.NoError(t, err)
	return cluster
}

func (c *testCluster) getPath(name string) string { return filepath.Join(c.directory, name+".pem") }

func (c *testCluster) loadCredentials(name string) *Credentials {
	c.t.Helper()
	credentials, err := Load(c.getPath(name), nil)
	require.NoError(c.t, err)
	return credentials
}

func (c *testCluster) issueCredentials(identity Identity, validity time.Duration) *Credentials {
	c.t.Helper()
	require.NoError(c.t, c.authority.Issue(c.getPath(identity.Name), identity, IssueOptions{Validity: validity}))
	return c.loadCredentials(identity.Name)
}

func TestGenerateClusterWritesPrivateFilesOnce(t *testing.T) {
	cluster := generateTestCluster(t)
	entries, err := os.ReadDir(cluster.directory)
	require.NoError(t, err)
	require.Len(t, entries, 2+len(allRoles))
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.True(t, info.Mode().Perm() == 0o600 || runtime.GOOS == "windows", "%s has mode %s", entry.Name(), info.Mode())
	}
	for _, role := range allRoles {
		credentials := cluster.loadCredentials(string(role))
		require.NoError(t, credentials.RequireRole(role))
		require.NoError(t, credentials.current.keyPair.Leaf.VerifyHostname("node.example"))
		require.NoError(t, credentials.current.keyPair.Leaf.VerifyHostname("192.0.2.1"))
		require.WithinDuration(t, time.Now().Add(DefaultValidity), credentials.GetExpiry(), time.Hour)
	}
	_, err = GenerateCluster(cluster.directory, IssueOptions{})
	require.ErrorIs(t, err, fs.ErrExist)
	require.ErrorContains(t, cluster.authority.Issue(cluster.getPath("authority"), Identity{Role: RoleNode}, IssueOptions{}), "authority's key")
}

func TestIdentityIsInTheCertificateNotTheFileName(t *testing.T) {
	cluster := generateTestCluster(t)
	identity := Identity{Name: "zone", Role: RoleWriter, WriterNames: []string{"zone-*", "a&b=c"}, KeyPrefixes: []string{"player/{", "\x00\xff #?"}}
	cluster.issueCredentials(identity, 0)
	require.NoError(t, os.Rename(cluster.getPath("zone"), cluster.getPath("node")))
	credentials := cluster.loadCredentials("node")
	require.Equal(t, identity, credentials.GetIdentity())
	require.ErrorContains(t, credentials.RequireRole(RoleNode), `have role "writer"`)
}

func TestIssueRefusesInvalidParameters(t *testing.T) {
	cluster := generateTestCluster(t)
	path := cluster.getPath("invalid")
	for _, identity := range []Identity{{Role: "root"}, {Role: RoleWriter, WriterNames: []string{"a"}}, {Role: RoleReadOnly, KeyPrefixes: []string{"a"}}} {
		require.ErrorContains(t, cluster.authority.Issue(path, identity, IssueOptions{}), string(identity.Role))
	}
	require.ErrorContains(t, cluster.authority.Issue(path, Identity{Role: RoleNode}, IssueOptions{Validity: 2 * authorityValidity}), "validity")
	require.NoFileExists(t, path)
	_, err := LoadAuthority(cluster.getPath("node"))
	require.ErrorContains(t, err, "not an authority")
}

func TestLoadRefusesUnusableFiles(t *testing.T) {
	cluster := generateTestCluster(t)
	require.NoError(t, cluster.authority.Issue(cluster.getPath("expired"), Identity{Role: RoleNode}, IssueOptions{Validity: time.Nanosecond}))
	require.NoError(t, os.Truncate(cluster.getPath("writer"), 900))
	expectedTexts := map[string]string{
		cluster.directory: "directory", cluster.getPath("absent"): "absent.pem", cluster.getPath("authority"): "holds an authority",
		cluster.getPath("expired"): "has expired", cluster.getPath("writer"): "private key",
	}
	if runtime.GOOS != "windows" {
		require.NoError(t, os.Chmod(cluster.getPath("node"), 0o644))
		expectedTexts[cluster.getPath("node")] = "chmod 600"
	}
	for path, expectedText := range expectedTexts {
		_, err := Load(path, nil)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestLoadAcceptsByteOrderMarksAndCRLF(t *testing.T) {
	cluster, other := generateTestCluster(t), generateTestCluster(t)
	var plain, edited []byte
	for _, path := range []string{cluster.getPath("node"), filepath.Join(other.directory, AuthorityCertificateFileName)} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		plain = append(plain, content...)
		edited = append(append(edited, byteOrderMark...), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...)
	}
	require.NoError(t, writePrivateFile(cluster.getPath("plain"), plain))
	require.NoError(t, writePrivateFile(cluster.getPath("edited"), edited))
	expected, actual := cluster.loadCredentials("plain"), cluster.loadCredentials("edited")
	require.Equal(t, expected.GetIdentity(), actual.GetIdentity())
	require.True(t, expected.current.authorities.Equal(actual.current.authorities), "both authorities must be trusted")
}

func TestInvalidReplacementKeepsThePreviousCredentials(t *testing.T) {
	cluster := generateTestCluster(t)
	var output bytes.Buffer
	credentials, err := Load(cluster.getPath("node"), slog.New(slog.NewTextHandler(&output, nil)))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(cluster.getPath("node"), 100))
	require.NoError(t, credentials.RequireRole(RoleNode))
	require.NoError(t, credentials.RequireRole(RoleNode))
	require.NoError(t, os.Rename(cluster.getPath("writer"), cluster.getPath("node")))
	require.NoError(t, credentials.RequireRole(RoleNode))
	require.Equal(t, 2, bytes.Count(output.Bytes(), []byte("not reloaded")))
	cluster.issueCredentials(Identity{Name: "node", Role: RoleNode}, time.Hour)
	require.WithinDuration(t, time.Now().Add(time.Hour), credentials.GetExpiry(), time.Minute)
}

func TestCheckListenAddress(t *testing.T) {
	none, err := Load("", nil)
	require.NoError(t, err)
	node := generateTestCluster(t).loadCredentials("node")
	for _, address := range []string{"127.0.0.1:7000", "127.9.9.9:0", "[::1]:7000", "localhost:7000", "unix:/run/agent.sock"} {
		require.NoError(t, none.CheckListenAddress(address, false), address)
	}
	for _, address := range []string{":7000", "0.0.0.0:7000", "[::]:7000", "192.0.2.1:7000", "localhost.example:7000"} {
		require.ErrorContains(t, none.CheckListenAddress(address, false), "--insecure", address)
		require.NoError(t, none.CheckListenAddress(address, true), address)
		require.NoError(t, node.CheckListenAddress(address, false), address)
	}
	require.ErrorContains(t, none.CheckListenAddress("7000", false), "missing port")
}

// FuzzIdentityURI checks that a certificate grants exactly the names and prefixes that were issued.
func FuzzIdentityURI(f *testing.F) {
	f.Add("zone-*", "a&prefix=b;#\xff")
	f.Fuzz(func(t *testing.T, writerName, keyPrefix string) {
		issued := Identity{Role: RoleWriter, WriterNames: []string{writerName}, KeyPrefixes: []string{keyPrefix}}
		uri, err := url.Parse(issued.encodeURI().String())
		require.NoError(t, err)
		parsed, err := parseIdentity(&x509.Certificate{URIs: []*url.URL{uri}})
		require.NoError(t, err)
		require.Equal(t, issued, parsed)
	})
}

func FuzzParseKeyFile(f *testing.F) {
	paths, err := GenerateCluster(f.TempDir(), IssueOptions{})
	require.NoError(f, err)
	content, err := ReadPrivateFile(paths[len(paths)-1])
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(_ *testing.T, content []byte) {
		if keyPair, _, err := parseKeyFile(content); err == nil {
			_, _ = parseIdentity(keyPair.Leaf)
		}
	})
}

func TestHostThatNoClientCouldMatchIsRefused(t *testing.T) {
	for _, host := range []string{"node.example:7000", "[::1]", "https://node.example", "192.0.2.0/24"} {
		directory := filepath.Join(t.TempDir(), "credentials")
		_, err := GenerateCluster(directory, IssueOptions{Hosts: []string{host}})
		require.ErrorContains(t, err, host)
		_, err = GenerateCluster(directory, IssueOptions{Hosts: []string{"*.node.example", "2001:db8::1"}})
		require.NoError(t, err)
	}
}
