package agent_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/runtime/security"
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
	chat := openWriter(t, narrow, "chat")
	_, err = chat.Put(t.Context(), entry.Key, entry.Value)
	require.ErrorIs(t, err, ringkv.ErrDenied)

	// The credential still sends to its own inboxes, also a body that is compressed.
	for _, body := range []string{"hello", strings.Repeat("hello", 10_000)} {
		var batch ringkv.Batch
		batch.Put("inbox/chat/{0}", nil)
		batch.Send("chat/{1}", []byte(body))
		require.NoError(t, chat.Commit(t.Context(), &batch))
	}

	client := connectRedis(t, redis.Options{Addr: startAgent(t, agent.Config{Client: wide, WriteTimeout: testTimeout}), TLSConfig: loadClientTLS(t, narrow.CredentialsFile)})
	requireReply(t, client, "OK", "RKV.OPEN", "chat")
	require.Eventually(t, func() bool {
		keys, err := client.Do(t.Context(), "RKV.SCAN", inbox.OutboxPrefix).Slice()
		return err == nil && len(keys) == 0
	}, testTimeout, pollInterval)
	for prefix, expectedCount := range map[string]int{"inbox/guild/": 0, "inbox/chat/{1}/": 2} {
		messages, err := client.Do(t.Context(), "RKV.SCAN", prefix).Slice()
		require.NoError(t, err)
		require.Equal(t, expectedCount, len(messages), prefix)
	}
}
