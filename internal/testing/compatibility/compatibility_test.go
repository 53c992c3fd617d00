package compatibility

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// readSavedRecords returns the saved records of one data directory, with their values.
func readSavedRecords(t *testing.T, directory string) (records []record.Record) {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	store, err := storage.Open(storage.Config{Loop: world.StartProcess("node"), FS: vfs.OS{}, Directory: directory})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	require.False(t, store.IsDamaged())
	require.NotNil(t, store.GetMetadata("controller/raft/header"))
	store.ScanKeys("", func(key string, _ ring.Slot, state record.State) bool {
		records = append(records, record.Record{Key: key, Header: state.Saved})
		return true
	})
	isRead := false
	store.ReadValues(records, func(errors []error) {
		require.Nil(t, errors)
		isRead = true
	})
	require.True(t, world.RunUntil(waitTimeout, func() bool { return isRead }))
	return records
}

// Each directory is read by itself, so that no other replica can repair it.
func TestEachDataDirectoryHoldsEveryKey(t *testing.T) {
	runForEachFixture(t, func(t *testing.T, directory string, expected expectedState) {
		parent := extractNodes(t, directory)
		for index := range nodeAddresses {
			// Values in a data segment, and a log without its start, are readable only through a checkpoint.
			dataDirectory := getDataDirectory(parent, index)
			dataSegments, err := filepath.Glob(filepath.Join(dataDirectory, "data-*"))
			require.NoError(t, err)
			require.NotEmpty(t, dataSegments)
			require.NoFileExists(t, filepath.Join(dataDirectory, "log-0000000001"))

			actual := map[string]expectedKey{}
			for _, saved := range readSavedRecords(t, dataDirectory) {
				// The archive's worker and a delivered payment have left tombstones, and a worker of 0.6 its last cut.
				if _, isExpected := expected.Keys[saved.Key]; saved.Key == archive.LastCutKey || !isExpected && saved.Deleted &&
					(strings.HasPrefix(saved.Key, archive.ReservedPrefix) || strings.HasPrefix(saved.Key, record.OutboxPrefix)) {
					continue
				}
				require.Equal(t, strings.HasSuffix(saved.Key, "/compressed") || saved.GetSuffix() != nil, saved.Compressed, "key %q", saved.Key)
				require.Equal(t, strings.HasSuffix(saved.Key, "/edited"), saved.IsDelta(), "key %q", saved.Key)
				value, err := record.DecompressValue(saved.Header, saved.Value)
				require.NoError(t, err)
				actual[saved.Key] = expectedKey{ring.HashKey(saved.Key), ringkv.Version(saved.Version), saved.Owner.Name, hashValue(value, saved.IsLive())}
			}
			require.Equal(t, expected.Keys, actual, "node %d", index)
		}
	})
}

func hasTTL(key string) bool {
	return strings.HasSuffix(key, "/expiring") || strings.HasSuffix(key, "/"+acknowledgedID)
}

// checkMessages requires that the fixture's pending messages, if it has any, are each delivered and acknowledged once.
func checkMessages(t *testing.T, client *ringkv.Client, expected map[string]expectedKey) {
	if _, hasMessages := expected[payeeAddress]; !hasMessages {
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	reply, err := client.Call(ctx, payeeAddress, acknowledgedID, []byte("duplicate"))
	require.NoError(t, err)
	require.Equal(t, "reply", string(reply))
	payee := openWriter(t, client, "payee")
	openWriter(t, client, payerName)
	_, err = payee.Acquire(ctx, payeeAddress)
	require.NoError(t, err)
	require.NoError(t, payee.Subscribe(ctx, payeeAddress))
	var bodies []string
	for len(bodies) < len(pendingMessages) {
		messages, err := payee.Receive(ctx)
		require.NoError(t, err)
		for _, message := range messages {
			var batch ringkv.Batch
			batch.Put(payeeAddress, message.Body)
			batch.Ack(message, nil)
			require.NoError(t, payee.Commit(ctx, &batch))
			bodies = append(bodies, string(message.Body))
		}
	}
	require.ElementsMatch(t, pendingMessages, bodies)
	require.NoError(t, payee.Subscribe(ctx, payeeAddress))
	require.Empty(t, payee.TakeMessages())
}

// checkKeys compares the values and owners that client reads with expected, and returns the items.
func checkKeys(t *testing.T, client *ringkv.Client, expected map[string]expectedKey) []ringkv.Item {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	items, err := client.GetMany(ctx, slices.Sorted(maps.Keys(expected))...)
	require.NoError(t, err)
	require.Len(t, items, len(expected))
	var expectedLiveKeys, liveKeys []string
	for _, item := range items {
		require.Equal(t, expected[item.Key].ValueHash, hashValue(item.Value, item.Found), "key %q", item.Key)
		require.Equal(t, expected[item.Key].Owner, item.Owner, "key %q", item.Key)
		if item.Found {
			expectedLiveKeys = append(expectedLiveKeys, item.Key)
			_, ttl, err := client.GetTTL(ctx, item.Key)
			require.NoError(t, err)
			require.Equal(t, hasTTL(item.Key), ttl > 0, "key %q", item.Key)
		}
	}
	for item, err := range client.Scan(ctx, "") {
		require.NoError(t, err)
		if item.Found && item.Key != archive.LastCutKey {
			liveKeys = append(liveKeys, item.Key)
		}
	}
	require.ElementsMatch(t, expectedLiveKeys, liveKeys)
	return items
}

func TestClusterRestartsWithItsKeysAndControllerState(t *testing.T) {
	testutil.SkipIfShort(t, "long waits in real time")
	runForEachFixture(t, func(t *testing.T, directory string, expected expectedState) {
		adminClient, _ := startNodes(t, extractNodes(t, directory), server.Config{})
		actual := readControlState(t, adminClient)
		actual.Keys = expected.Keys
		require.Equal(t, expected, actual)

		client := connectClient(t, nodeAddresses)
		writers := map[string]*ringkv.Writer{}
		for _, name := range []string{"zone-1", "zone-2", "other"} {
			writers[name] = openWriter(t, client, name)
		}
		for _, item := range checkKeys(t, client, expected.Keys) {
			stored := expected.Keys[item.Key]
			// A tombstone with no owner may be purged, and then has no version.
			if item.Found || item.Owner != "" {
				require.Equal(t, stored.Version, item.Version, "key %q", item.Key)
			}
			if writers[item.Owner] != nil {
				_, err := writers["other"].Put(t.Context(), item.Key, nil)
				require.ErrorIs(t, err, ringkv.ErrNotOwner, "key %q", item.Key)
				version, err := writers[item.Owner].Put(t.Context(), item.Key, []byte("new"))
				require.NoError(t, err, "key %q", item.Key)
				require.Positive(t, version.Compare(stored.Version), "key %q", item.Key)
			}
		}
		checkMessages(t, client, expected.Keys)
	})
}

func TestBackupImports(t *testing.T) {
	runForEachFixture(t, func(t *testing.T, directory string, expected expectedState) {
		// An import writes its progress beside the file.
		copyDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
		addresses := ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()
		client, adminClient := connectClient(t, addresses), admin.NewClient(addresses, nil)
		defer adminClient.Close()
		_, err := backup.Import(t.Context(), backup.ImportConfig{
			Path: filepath.Join(copyDirectory, backupName), Destination: backup.NewClusterDestination(backup.DestinationConfig{Client: client, Admin: adminClient}),
			PageTimeout: waitTimeout, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int64, int64) {},
		})
		require.NoError(t, err)
		checkKeys(t, client, expected.Keys)
		checkMessages(t, client, expected.Keys)
	})
}

func TestArchiveRestores(t *testing.T) {
	runForEachFixture(t, func(t *testing.T, directory string, expected expectedState) {
		if _, hasArchive := expected.Keys[payeeAddress]; !hasArchive {
			return
		}
		source, err := archive.Open(t.Context(), extractZip(t, filepath.Join(directory, archiveName)))
		require.NoError(t, err)
		state, err := source.OpenStateAt(t.Context(), time.Time{})
		require.NoError(t, err)
		addresses := ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()
		client, adminClient := connectClient(t, addresses), admin.NewClient(addresses, nil)
		defer adminClient.Close()
		_, err = backup.Restore(t.Context(), backup.ImportConfig{
			Destination: backup.NewClusterDestination(backup.DestinationConfig{Client: client, Admin: adminClient}),
			PageTimeout: waitTimeout, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int64, int64) {},
		}, state, source.GetClusterID())
		require.NoError(t, err)
		checkKeys(t, client, expected.Keys)
		checkMessages(t, client, expected.Keys)
	})
}
