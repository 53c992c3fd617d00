package agent_test

import (
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestOutboxEntryOfANarrowCredentialStaysWithinItsPrefixes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := security.GenerateCluster(directory, security.IssueOptions{})
	require.NoError(t, err)
	authority, err := security.LoadAuthority(filepath.Join(directory, security.AuthorityFileName))
	require.NoError(t, err)
	wide := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3, CredentialsDirectory: directory}).GetAddresses(), CredentialsFile: filepath.Join(directory, "writer.pem")}
	narrow := wide
	narrow.CredentialsFile = filepath.Join(directory, "chat.pem")
	identity := security.Identity{Name: "chat", Role: security.RoleWriter, WriterNames: []string{"chat"}, KeyPrefixes: []string{"inbox/chat/", "outbox/"}}
	require.NoError(t, authority.Issue(narrow.CredentialsFile, identity, security.IssueOptions{}))

	entry, err := inbox.NewEntry("1", "id", "guild/{1}", []byte("gold"))
	require.NoError(t, err)
	_, putError := openWriter(t, narrow, "chat").Put(t.Context(), entry.Key, entry.Value)
	client := connectRedis(t, redis.Options{Addr: startAgent(t, agent.Config{Client: wide, WriteTimeout: testTimeout}), TLSConfig: loadClientTLS(t, narrow.CredentialsFile)})
	requireReply(t, client, "OK", "RKV.OPEN", "chat")
	require.Eventually(t, func() bool {
		keys, err := client.Do(t.Context(), "RKV.SCAN", inbox.OutboxPrefix).Slice()
		return err == nil && len(keys) == 0
	}, testTimeout, pollInterval)
	messages, err := client.Do(t.Context(), "RKV.SCAN", "inbox/guild/").Slice()
	require.NoError(t, err)
	knownissue.Expect(t, "a message beyond the prefixes", func(t require.TestingT) {
		require.Empty(t, messages, "a message beyond the prefixes, after a put with the error %v", putError)
	})
}
