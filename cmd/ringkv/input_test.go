package main

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInvalidArguments(t *testing.T) {
	t.Parallel()
	unused, directory := allocateAddresses(1)[0], t.TempDir()
	_, port, err := net.SplitHostPort(unused)
	require.NoError(t, err)
	for expectedText, arguments := range map[string][]string{
		"unknown command":           {"gett"},
		"missing argument":          {"get"},
		"missing subcommand":        {"maintenance"},
		`"writer" not set`:          {"put", "key", "value"},
		"either a VALUE":            {"put", "--writer", "w", "key"},
		`"host" is not HOST:PORT`:   {"status", "--cluster", "host"},
		"connection refused":        {"leave", unused},
		"FILE is empty":             {"export", ""},
		"not standard input":        {"import", "-"},
		"expected at least 3":       {"dev", "--nodes", "2"},
		"outside 1 to 65535":        {"dev", "--base-port", "65530"},
		"positive byte count":       {"node", "--data-dir", directory, "--listen", unused, "--log-retention-bytes", "-1"},
		"--insecure":                {"node", "--data-dir", directory, "--listen", "0.0.0.0:" + port},
		"set --advertise":           {"node", "--data-dir", directory, "--listen", "0.0.0.0:" + port, "--insecure"},
		"expected text or json":     {"node", "--data-dir", directory, "--listen", unused, "--log-format", "xml"},
		"no such file or directory": {"status", "--credentials", filepath.Join(directory, "absent.pem")},
	} {
		startProcess(t, []string{clusterVariable + "=" + unused}, arguments...).requireFailure(expectedText)
	}
	startProcess(t, nil, "node", "--data-dir", directory, "--listen", unused, "--http", "0.0.0.0:"+port).requireFailure("--insecure")
	require.Contains(t, startProcess(t, nil, "version").requireSuccess(), "ringkv 0.6 (wire format 6")
	require.Contains(t, startProcess(t, nil, "completion", "bash").requireSuccess(), "__start_ringkv")
}

func TestAddressListsAcceptTheContentsOfEditedFiles(t *testing.T) {
	t.Parallel()
	for _, list := range []string{"a:1,b:2", "a:1, b:2, ", "\uFEFFa:1,b:2\r", "a:1\r\nb:2\r\n", "a:1\tb:2\n\n"} {
		addresses, err := (&clusterFlags{addressList: list}).getAddresses()
		require.NoError(t, err)
		require.Equal(t, []string{"a:1", "b:2"}, addresses, "list %q", list)
	}
}

func TestMisconfiguredNodeIsRefusedAndNothingIsLost(t *testing.T) {
	t.Parallel()
	cluster, other := startCluster(t, 3, ""), startCluster(t, 3, "")
	cluster.writeKeys("zone", 100)
	other.writeKeys("zone", 50)
	expected, otherExpected := cluster.readAll(), other.readAll()
	first, foreign, join := cluster.nodes[0], other.nodes[0], strings.Join(cluster.addresses, ",")

	require.Contains(t, cluster.run("init").requireSuccess(), "already formed")
	cluster.run("init", "--cluster", join+","+foreign.address).requireFailure("already belongs")
	cluster.run("node", "--data-dir", t.TempDir(), "--listen", first.address, "--join", join).requireFailure("address already in use")
	cluster.run("node", "--data-dir", first.directory, "--listen", allocateAddresses(1)[0], "--join", join).requireFailure("locked")
	foreign.kill()
	cluster.run("node", "--data-dir", foreign.directory, "--listen", foreign.address, "--join", join).requireFailure("cluster")
	cluster.run("node", "--data-dir", foreign.directory, "--listen", allocateAddresses(1)[0], "--join", join).requireFailure("cluster")
	other.startNode(foreign)

	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", first.address)
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = connection.Write([]byte("this is not a ringkv frame\r\n"))
	require.NoError(t, err)
	_, err = io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the node must close the connection")
	require.NoError(t, connection.Close())

	cluster.requireConvergence()
	other.requireConvergence()
	require.Len(t, cluster.getStatus().Nodes, 3)
	require.Equal(t, expected, cluster.readAll())
	require.Equal(t, otherExpected, other.readAll())
}

func generateCredentials(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "credentials")
	require.Contains(t, startProcess(t, nil, "credentials", "generate", directory).requireSuccess(), "node.pem")
	return directory
}

// newHTTPSClient trusts the cluster's authority, and presents the credential at path unless that is empty.
func newHTTPSClient(t *testing.T, cluster *testCluster, path string) *http.Client {
	t.Helper()
	authority, err := os.ReadFile(filepath.Join(cluster.credentialsDirectory, "ca.crt"))
	require.NoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	require.True(t, config.RootCAs.AppendCertsFromPEM(authority))
	if path != "" {
		certificate, err := tls.LoadX509KeyPair(path, path)
		require.NoError(t, err)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, generateCredentials(t))
	issue := func(name string, flags ...string) string {
		path := cluster.getCredentials(name)
		cluster.run(append([]string{"credentials", "issue", "--authority", cluster.getCredentials("authority"), "--name", name, path}, flags...)...).requireSuccess()
		return path
	}
	expired, zone := issue("short-lived", "--role", "operator", "--validity", "1ms"), issue("zone", "--role", "writer", "--writer", "zone-*", "--prefix", "player/")
	foreign, readOnly := filepath.Join(generateCredentials(t), "operator.pem"), cluster.getCredentials("read-only")

	cluster.run("put", "--credentials", zone, "--writer", "zone-1", "player/1", "allowed").requireSuccess()
	require.Equal(t, "allowed\n", cluster.run("get", "--credentials", readOnly, "player/1").requireSuccess())
	cluster.run("put", "--credentials", zone, "--writer", "zone-1", "market/1", "v").requireFailure("credential")
	cluster.run("put", "--credentials", zone, "--writer", "market", "--force", "player/2", "v").requireFailure("credential")
	cluster.run("node", "--credentials", zone, "--data-dir", t.TempDir(), "--listen", allocateAddresses(1)[0]).requireFailure("role")
	for path, expectedText := range map[string]string{"": "requires credentials", foreign: "unknown authority", expired: "expired", readOnly: "permission denied"} {
		cluster.run("put", "--credentials", path, "--writer", "zone-1", "--force", "player/1", "v").requireFailure(expectedText)
		cluster.run("maintenance", "start", "--credentials", path, cluster.addresses[0]).requireFailure(expectedText)
		cluster.run("verify", "--credentials", path).requireFailure(expectedText)
	}
	cluster.run("status", "--wait", "--credentials", readOnly).requireSuccess()

	baseURL := "https://" + cluster.nodes[0].httpAddress
	for _, path := range []string{"/", "/metrics", "/debug/pprof/"} {
		for credentials, isAllowed := range map[string]bool{"": false, foreign: false, expired: false, readOnly: true} {
			statusCode, body := fetchURL(t, newHTTPSClient(t, cluster, credentials), baseURL+path)
			require.Equal(t, isAllowed, statusCode == http.StatusOK, "%s with credentials %q: %s", path, credentials, body)
		}
	}
	_, body := fetchURL(t, newHTTPSClient(t, cluster, ""), baseURL+"/health")
	require.Equal(t, "ok\n", body)
	cluster.requireConvergence()
	require.Equal(t, map[string][2]string{"player/1": {"zone-1", "allowed"}}, cluster.readAll())
}
