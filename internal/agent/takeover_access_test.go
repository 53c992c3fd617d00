package agent_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// Each case restricts either the agent's credential or its client's credential.
func TestDeniedTakeoverHasNoEffect(t *testing.T) {
	directory := t.TempDir()
	_, err := security.GenerateCluster(directory, security.IssueOptions{})
	require.NoError(t, err)
	authority, err := security.LoadAuthority(filepath.Join(directory, security.AuthorityFileName))
	require.NoError(t, err)
	fullPath, restrictedPath := filepath.Join(directory, "writer.pem"), filepath.Join(directory, "zones.pem")
	identity := security.Identity{Name: "zones", Role: security.RoleWriter, WriterNames: []string{"zone-*"}, KeyPrefixes: []string{"player/"}}
	require.NoError(t, authority.Issue(restrictedPath, identity, security.IssueOptions{}))
	rootPEM, err := os.ReadFile(filepath.Join(directory, security.AuthorityCertificateFileName))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(rootPEM))
	full := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{CredentialsDirectory: directory}).GetAddresses(), CredentialsFile: fullPath}
	credentials, err := security.Load(filepath.Join(directory, "operator.pem"), nil)
	require.NoError(t, err)
	operator := admin.NewClient(full.Addresses, credentials)
	defer operator.Close()

	for suffix, paths := range map[string][2]string{"agent": {restrictedPath, fullPath}, "client": {fullPath, restrictedPath}} {
		t.Run("restricted "+suffix, func(t *testing.T) {
			certificate, err := tls.LoadX509KeyPair(paths[1], paths[1])
			require.NoError(t, err)
			caller := connectRedis(t, redis.Options{
				Addr:      startAgent(t, agent.Config{Client: ringkv.Config{Addresses: full.Addresses, CredentialsFile: paths[0]}}),
				TLSConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}},
			})
			createKey := func(name, key string) (*ringkv.Writer, record.Writer) {
				owner := openWriter(t, full, name+suffix)
				_, err := owner.Put(t.Context(), key+suffix, []byte("value"))
				require.NoError(t, err)
				return owner, record.Writer{Name: owner.Name(), Epoch: owner.Epoch()}
			}
			requireDenied := func(key string, creator record.Writer, command ...any) {
				require.Regexp(t, "^ERR .*permission denied", caller.Do(t.Context(), command...).Err(), command)
				// Only the first read of a client has every earlier write of other clients.
				reader, err := ringkv.Connect(t.Context(), full)
				require.NoError(t, err)
				defer reader.Close()
				item, err := reader.Get(t.Context(), key+suffix)
				require.NoError(t, err)
				// A node's recovery of a pending record changes its version, but only an acquisition changes its writer.
				owners, err := operator.ReadOwners(t.Context(), []wire.KeyVersion{{Key: item.Key, Version: record.Version(item.Version)}})
				require.NoError(t, err)
				require.Equal(t, creator, owners[item.Key])
			}
			_, ownCreator := createKey("zone-rescuer-", "market/own-")
			requireReply(t, caller, "OK", "RKV.OPEN", "zone-rescuer-"+suffix)
			requireDenied("market/own-", ownCreator, "RKV.OWNED", 0)

			live, liveCreator := createKey("zone-live-", "market/live-")
			requireDenied("market/live-", liveCreator, "RKV.ADOPT", live.Name(), live.Epoch())
			_, err = live.Put(t.Context(), "player/live-"+suffix, []byte("value"))
			require.NoError(t, err, "the target is not fenced")

			closed, closedCreator := createKey("zone-closed-", "market/closed-")
			require.NoError(t, closed.Close())
			requireDenied("market/closed-", closedCreator, "RKV.ADOPT", closed.Name(), closed.Epoch())

			market := openWriter(t, full, "market-"+suffix)
			heir, heirCreator := createKey("zone-heir-", "player/heir-")
			for _, err := range heir.Adopt(t.Context(), market.Name(), market.Epoch()) {
				require.NoError(t, err)
			}
			requireDenied("player/heir-", heirCreator, "RKV.ADOPT", heir.Name(), heir.Epoch())

			permitted := openWriter(t, full, "permitted-"+suffix)
			for _, target := range []*ringkv.Writer{live, closed, heir} {
				keyCount := 0
				for _, err := range permitted.Adopt(t.Context(), target.Name(), target.Epoch()) {
					require.NoError(t, err)
					keyCount++
				}
				require.Positive(t, keyCount, target.Name())
			}
			covered, _ := createKey("zone-covered-", "player/covered-")
			requireReply(t, caller, []any{"player/covered-" + suffix}, "RKV.ADOPT", covered.Name(), covered.Epoch())
			requireReply(t, caller, []any{"0", []any{"player/covered-" + suffix}}, "RKV.OWNED", 0, "MATCH", "player/*")
		})
	}
}
