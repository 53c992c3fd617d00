package agent_test

import (
	"path/filepath"
	"testing"
	"time"

	"crypto/tls"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestAgentEndsOnlyTheConnectionsOfARemovedAuthority(t *testing.T) {
	kept, removed := t.TempDir(), t.TempDir()
	for _, directory := range []string{kept, removed} {
		_, err := security.GenerateCluster(directory, security.IssueOptions{})
		require.NoError(t, err)
	}
	agentPath, writerPath := filepath.Join(kept, "agent.pem"), filepath.Join(kept, "writer.pem")
	testutil.ConcatenateFiles(t, agentPath, writerPath, filepath.Join(removed, security.AuthorityCertificateFileName))
	addresses := ringkvtest.Start(t, ringkvtest.Config{CredentialsDirectory: kept}).GetAddresses()
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: addresses, CredentialsFile: agentPath}})
	connect := func(directory string) *redis.Client {
		path := filepath.Join(directory, "writer.pem")
		certificate, err := tls.LoadX509KeyPair(path, path)
		require.NoError(t, err)
		//nolint:gosec // The test is about the agent's check of its clients.
		return connectRedis(t, redis.Options{Addr: address, TLSConfig: &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}})
	}
	keptClient, removedClient := connect(kept), connect(removed)
	requireReply(t, removedClient, "PONG", "PING")
	connectionID, err := keptClient.ClientID(t.Context()).Result()
	require.NoError(t, err)

	testutil.ConcatenateFiles(t, agentPath, writerPath)
	require.Eventually(t, func() bool { return removedClient.Ping(t.Context()).Err() != nil }, 30*time.Second, 50*time.Millisecond)
	requireReply(t, keptClient, connectionID, "CLIENT", "ID")
}
