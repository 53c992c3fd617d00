package ringkv_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	relayserver "github.com/helmsgate/ringkv/internal/relay/server"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// securedCluster is a cluster with the credentials of directory.
type securedCluster struct {
	*ringkvtest.Cluster
	directory string
}

func generateCredentials(t *testing.T) (directory string) {
	directory = t.TempDir()
	_, err := security.GenerateCluster(directory, security.IssueOptions{})
	require.NoError(t, err)
	return directory
}

func startSecuredCluster(t *testing.T) securedCluster {
	directory := generateCredentials(t)
	return securedCluster{ringkvtest.Start(t, ringkvtest.Config{CredentialsDirectory: directory}), directory}
}

// getConfig returns the configuration of a client with writer.pem, which dials the nodes if there are no relays.
func (c securedCluster) getConfig(relays ...string) ringkv.Config {
	config := ringkv.Config{Relays: relays, CredentialsFile: filepath.Join(c.directory, "writer.pem"), Timeout: time.Minute}
	if len(relays) == 0 {
		config.Addresses = c.GetAddresses()
	}
	return config
}

// issueCredential creates or replaces the credential called name, which covers the writer names "zone-*".
func (c securedCluster) issueCredential(t *testing.T, name string, role security.Role, prefixes ...string) (path string) {
	authority, err := security.LoadAuthority(filepath.Join(c.directory, security.AuthorityFileName))
	require.NoError(t, err)
	path = filepath.Join(c.directory, name+".pem")
	require.NoError(t, authority.Issue(path, security.Identity{Name: name, Role: role, WriterNames: []string{"zone-*"}, KeyPrefixes: prefixes}, security.IssueOptions{}))
	return path
}

func (c securedCluster) startRelay(t *testing.T, credentialPath, rack string) (address string) {
	credentials, err := security.Load(credentialPath, nil)
	require.NoError(t, err)
	relay, err := relayserver.Start(relayserver.Config{ListenAddress: "127.0.0.1:0", Addresses: c.GetAddresses(), Rack: rack, Credentials: credentials, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, relay.Close()) })
	return relay.GetAddress()
}

// commitSend acquires key, which an earlier refusal may have blocked, and commits it with a message to address.
func commitSend(t *testing.T, sender *ringkv.Writer, key, address string) error {
	ctx := newSetupContext(t)
	_, err := sender.Acquire(ctx, key)
	require.NoError(t, err)
	var batch ringkv.Batch
	batch.Put(key, []byte("paid"))
	batch.Send(address, []byte("payment"))
	return sender.Commit(ctx, &batch)
}

func TestLimitsOfRelaysAndConnections(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t)
	for name, run := range map[string]func(*testing.T, securedCluster){
		"send": testSendBeyondARelayIsRefused, "standby": testSendBeyondAStandbyRelayIsRefused, "adopt": testAdoptionBeyondARelayIsRefused,
		"widened client": testWidenedClientDelivers, "widened relay": testWidenedRelayDelivers,
	} {
		t.Run(name, func(t *testing.T) { run(t, cluster) })
	}
}

func testSendBeyondARelayIsRefused(t *testing.T, c securedCluster) {
	relay := c.startRelay(t, c.issueCredential(t, "site", security.RoleRelay, "send/", "outbox/", "inbox/send/"), "")
	client, sender := startWriter(t, c.getConfig(relay), "zone-send")
	require.ErrorIs(t, commitSend(t, sender, "send/{payer}", "other/{payee}"), ringkv.ErrDenied)
	item, err := client.Get(t.Context(), "send/{payer}")
	require.NoError(t, err)
	require.False(t, item.Found)

	requireSubscription(t, sender, "send/{payee}")
	require.NoError(t, commitSend(t, sender, "send/{payer}", "send/{payee}"))
	receiveMessage(t, sender)
}

func testSendBeyondAStandbyRelayIsRefused(t *testing.T, c securedCluster) {
	limited := c.startRelay(t, c.issueCredential(t, "fallback", security.RoleRelay, "standby/", "outbox/"), "remote")
	config := c.getConfig(limited, c.startRelay(t, filepath.Join(c.directory, "relay.pem"), "local"))
	config.Rack = "local"
	sender, err := connectClient(t, config).OpenWriter(t.Context(), "zone-standby")
	require.NoError(t, err)
	// The client connects to its standby after its first relay.
	for ctx := newSetupContext(t); err == nil; err = commitSend(t, sender, "standby/{payer}", "standby/{payee}") {
		require.NoError(t, ctx.Err())
	}
	require.ErrorIs(t, err, ringkv.ErrDenied)
	require.ErrorContains(t, err, "fallback")
}

func testAdoptionBeyondARelayIsRefused(t *testing.T, c securedCluster) {
	_, target := startWriter(t, c.getConfig(), "zone-target")
	requirePut(t, target, "adopt/covered", "1")
	requirePut(t, target, "uncovered", "1")
	relay := c.startRelay(t, c.issueCredential(t, "site", security.RoleRelay, "adopt/"), "")
	_, adopter := startWriter(t, c.getConfig(relay), "zone-adopter")
	var err error
	for _, err = range adopter.Adopt(newSetupContext(t), target.Name(), target.Epoch()) {
		require.Error(t, err)
	}
	require.ErrorIs(t, err, ringkv.ErrDenied)
	require.NotErrorIs(t, err, ringkv.ErrOutcomeUnknown)
	requirePut(t, target, "adopt/covered", "2")
}

func testWidenedClientDelivers(t *testing.T, c securedCluster) {
	_, payee := startWriter(t, c.getConfig(), "payee")
	requireSubscription(t, payee, "client/{payee}")
	config := c.getConfig()
	config.CredentialsFile = c.issueCredential(t, "widened", security.RoleWriter, "client/", "outbox/")
	_, sender := startWriter(t, config, "zone-client")
	require.ErrorIs(t, commitSend(t, sender, "client/{payer}", "client/{payee}"), ringkv.ErrDenied)
	c.issueCredential(t, "widened", security.RoleWriter, "client/", "outbox/", "inbox/")
	sendUntilPermitted(t, sender, "client/{payer}", "client/{payee}")
	receiveMessage(t, payee)
}

// sendUntilPermitted repeats commitSend until the connections have followed a widened credential.
func sendUntilPermitted(t *testing.T, sender *ringkv.Writer, key, address string) {
	ctx := newSetupContext(t)
	for err := commitSend(t, sender, key, address); err != nil; err = commitSend(t, sender, key, address) {
		require.NoError(t, ctx.Err())
		require.ErrorIs(t, err, ringkv.ErrDenied)
		time.Sleep(50 * time.Millisecond)
	}
}

func testWidenedRelayDelivers(t *testing.T, c securedCluster) {
	_, payee := startWriter(t, c.getConfig(), "relay-payee")
	requireSubscription(t, payee, "relay/{payee}")
	_, sender := startWriter(t, c.getConfig(c.startRelay(t, c.issueCredential(t, "site", security.RoleRelay, "relay/", "outbox/"), "")), "zone-relay")
	require.ErrorIs(t, commitSend(t, sender, "relay/{payer}", "relay/{payee}"), ringkv.ErrDenied)
	c.issueCredential(t, "site", security.RoleRelay, "relay/", "outbox/", "inbox/")
	sendUntilPermitted(t, sender, "relay/{payer}", "relay/{payee}")
	receiveMessage(t, payee)
}

func TestRotationCutsOffOnlyWithdrawnClients(t *testing.T) {
	t.Parallel()
	cluster, next := startSecuredCluster(t), generateCredentials(t)
	relay := cluster.startRelay(t, filepath.Join(cluster.directory, "relay.pem"), "")
	withdrawnPath := cluster.issueCredential(t, "withdrawn", security.RoleWriter, "")
	var keptWriters []*ringkv.Writer
	var withdrawnClients []*ringkv.Client
	for name, config := range map[string]ringkv.Config{"direct": cluster.getConfig(), "relayed": cluster.getConfig(relay)} {
		_, kept := startWriter(t, config, name)
		config.CredentialsFile = withdrawnPath
		keptWriters, withdrawnClients = append(keptWriters, kept), append(withdrawnClients, connectClient(t, config))
	}
	previous := t.TempDir()
	names := []string{"node.pem", "relay.pem", "writer.pem"}
	for _, name := range append(names, security.AuthorityCertificateFileName) {
		testutil.ConcatenateFiles(t, filepath.Join(previous, name), filepath.Join(cluster.directory, name))
	}
	// Each step takes the credentials of its first directory, and also trusts the authority of its second.
	for _, step := range [][2]string{{previous, next}, {next, previous}, {next, next}} {
		for _, withdrawn := range withdrawnClients {
			_, err := withdrawn.Get(newSetupContext(t), "key")
			require.NoError(t, err)
		}
		for _, name := range names {
			testutil.ConcatenateFiles(t, filepath.Join(cluster.directory, name), filepath.Join(step[0], name), filepath.Join(step[1], security.AuthorityCertificateFileName))
		}
	}
	for _, withdrawn := range withdrawnClients {
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := withdrawn.Get(ctx, "key")
			return err != nil && strings.Contains(err.Error(), "unknown authority")
		}, 30*time.Second, 50*time.Millisecond)
	}
	for _, kept := range keptWriters {
		requirePut(t, kept, kept.Name(), "after the rotation")
	}
}
