package compatibility

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive/worker"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/ringkvarchive"
)

var newFixtureName = flag.String("fixture", "", "name of the fixture that TestGenerateFixture adds to testdata")

// workload writes keys and records what the cluster acknowledged.
type workload struct {
	t      *testing.T
	random *rand.ChaCha8
	keys   map[string]expectedKey
}

func (w *workload) makeValue(size int) []byte {
	value := make([]byte, size)
	_, _ = w.random.Read(value) // never returns an error
	return value
}

func (w *workload) recordKey(key, owner, valueHash string, version ringkv.Version, err error) {
	require.NoError(w.t, err, "key %q", key)
	w.keys[key] = expectedKey{Slot: ring.HashKey(key), Version: version, Owner: owner, ValueHash: valueHash}
}

func (w *workload) putValue(writer *ringkv.Writer, key string, value []byte) {
	version, err := writer.Put(w.t.Context(), key, value)
	w.recordKey(key, writer.Name(), hashValue(value, true), version, err)
}

// writeEveryKind writes one key of each kind under prefix.
func (w *workload) writeEveryKind(prefix string, writer, other *ringkv.Writer) {
	ctx := w.t.Context()
	w.putValue(writer, prefix+"plain", w.makeValue(300))
	w.putValue(writer, prefix+"empty", nil)
	w.putValue(writer, prefix+"compressed", bytes.Repeat([]byte(prefix), 2000))
	w.putValue(writer, prefix+"{tag}/é\x00", w.makeValue(10))
	w.putValue(writer, prefix+strings.Repeat("k", 900), w.makeValue(10))

	w.putValue(writer, prefix+"deleted", w.makeValue(10))
	version, err := writer.Delete(ctx, prefix+"deleted")
	w.recordKey(prefix+"deleted", "", "", version, err)

	value := w.makeValue(10)
	version, err = writer.Release(ctx, prefix+"released", value)
	w.recordKey(prefix+"released", "", hashValue(value, true), version, err)

	item, err := writer.Acquire(ctx, prefix+"acquired")
	w.recordKey(item.Key, writer.Name(), "", item.Version, err)

	version, err = writer.Put(ctx, prefix+"expiring", value, ringkv.TTL(ringkv.MaxTTL))
	w.recordKey(prefix+"expiring", writer.Name(), hashValue(value, true), version, err)

	var batch ringkv.Batch
	members := []string{prefix + "{" + prefix + "}/gold", prefix + "{" + prefix + "}/items"}
	for _, key := range members {
		batch.Put(key, value)
	}
	committed, err := writer.CommitAsync(&batch).WaitItems(ctx, members...)
	require.NoError(w.t, err)
	for index, key := range members {
		w.recordKey(key, writer.Name(), hashValue(value, true), committed[index].Version, nil)
	}

	edited := w.makeValue(2000)
	for index := range 3 {
		edited[index]++
		w.putValue(writer, prefix+"edited", edited)
	}

	w.putValue(writer, prefix+"forced", value)
	item, err = other.Acquire(ctx, prefix+"forced", ringkv.Force())
	w.recordKey(item.Key, other.Name(), hashValue(value, true), item.Version, err)
}

// writeMessages leaves the pendingMessages, a receipt and a key without an owner.
func (w *workload) writeMessages(client *ringkv.Client) {
	ctx, payee, payer := w.t.Context(), openWriter(w.t, client, "payee"), openWriter(w.t, client, payerName)
	w.putValue(payee, payeeAddress, w.makeValue(10))
	require.NoError(w.t, payee.Subscribe(ctx, payeeAddress))
	require.NoError(w.t, client.Send(ctx, payeeAddress, acknowledgedID, []byte("acknowledged")))
	messages, err := payee.Receive(ctx)
	require.NoError(w.t, err)
	var acknowledgement, payment ringkv.Batch
	acknowledgement.Put(payeeAddress, w.makeValue(10))
	acknowledgement.Ack(messages[0], []byte("reply"))
	require.NoError(w.t, payee.Commit(ctx, &acknowledgement))
	require.NoError(w.t, payee.Close())

	require.NoError(w.t, client.Send(ctx, payeeAddress, "plain", []byte("gift")))
	require.NoError(w.t, client.Send(ctx, payeeAddress, "expiring", []byte("gift with a TTL"), ringkv.TTL(ringkv.MaxTTL)))
	payment.Put("player/{payer}", w.makeValue(10))
	payment.Send(payeeAddress, []byte("payment"))
	require.NoError(w.t, payer.Commit(ctx, &payment))
	require.Eventually(w.t, func() bool { return client.Stats().OutboxEntries == 0 }, waitTimeout, 10*time.Millisecond)
	// Only a commit or an open starts a delivery, so this entry stays as after a crash.
	entry, err := inbox.NewEntry("payer", "undelivered", payeeAddress, []byte("payment in the outbox"))
	require.NoError(w.t, err)
	w.putValue(payer, entry.Key, entry.Value)
	require.NoError(w.t, payer.Close())
	_, err = client.Create(ctx, "name/unique", w.makeValue(10))
	require.NoError(w.t, err)

	for _, prefix := range []string{"inbox/", "name/", "player/"} {
		for item, err := range client.Scan(ctx, prefix) {
			w.recordKey(item.Key, item.Owner, hashValue(item.Value, true), item.Version, err)
		}
	}
}

// startArchive runs a worker until stop, which first waits for a cut with every saved write.
func startArchive(t *testing.T, directory string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	archiver, err := worker.Open(ctx, worker.Config{
		URL: directory, Client: ringkv.Config{Addresses: nodeAddresses}, Interval: 250 * time.Millisecond,
		Retention: ringkv.MaxTTL, ThinAfter: ringkv.MaxTTL, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	var group errgroup.Group
	group.Go(func() error { return archiver.Run(ctx) })
	return func() {
		startTime := time.Now()
		reader, err := ringkvarchive.Open(ctx, directory)
		require.NoError(t, err)
		for batch, err := range reader.Changes(ctx, ringkvarchive.ChangesConfig{}) {
			if require.NoError(t, err); batch.Time.After(startTime) {
				break
			}
		}
		cancel()
		require.NoError(t, group.Wait())
		require.NoError(t, archiver.Close())
	}
}

func writeZip(t *testing.T, path, directory string) {
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(path, archive.Bytes(), 0o600))
}

// writeKeys leaves keys of every kind both in a checkpoint and in the log after it.
func (w *workload) writeKeys(client *ringkv.Client) {
	require.NoError(w.t, openWriter(w.t, client, "zone-1").Close())
	first, second := openWriter(w.t, client, "zone-1"), openWriter(w.t, client, "zone-2")
	w.writeEveryKind("old/", first, second)
	w.putValue(second, "larger-than-a-segment", w.makeValue(40<<10))
	for count := range 600 {
		w.putValue(first, fmt.Sprint("hot/", count%5), w.makeValue(200))
		if count%20 == 0 {
			w.putValue(second, fmt.Sprint("cold/", count), w.makeValue(100))
		}
	}
	w.writeMessages(client)
	// The nodes delete their spare segment files after 5 s.
	time.Sleep(12 * time.Second)
	w.writeEveryKind("new/", second, first)
	require.NoError(w.t, first.Close())
	require.NoError(w.t, second.Close())
}

func TestGenerateFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("-fixture is not set")
	}
	ctx, directory, parent := t.Context(), filepath.Join("testdata", *newFixtureName), t.TempDir()
	require.NoDirExists(t, directory, "a released fixture never changes")
	require.NoError(t, os.MkdirAll(directory, 0o750))
	adminClient, stopNodes := startNodes(t, parent, server.Config{SegmentBytes: 32 << 10, LogRetentionBytes: 4 << 10})
	require.NoError(t, adminClient.InitCluster(ctx, 0, nil))
	client := connectClient(t, nodeAddresses)
	require.NoError(t, openWriter(t, client, "retired").Close())
	_, err := adminClient.RetireWriter(ctx, "retired")
	require.NoError(t, err)
	written := workload{t: t, random: rand.NewChaCha8([32]byte{}), keys: map[string]expectedKey{}}
	archiveDirectory := t.TempDir()
	stopArchive := startArchive(t, archiveDirectory)
	written.writeKeys(client)
	stopArchive()
	writeZip(t, filepath.Join(directory, archiveName), archiveDirectory)

	current, err := adminClient.GetRing(ctx)
	require.NoError(t, err)
	_, err = backup.Export(ctx, backup.ExportConfig{
		Path: filepath.Join(directory, backupName), Header: backup.Header{ClusterID: current.ClusterID, Incarnation: current.Incarnation},
		Source: adminClient.NewCutReader(current, 0, waitTimeout), OnProgress: func(int64) {},
	})
	require.NoError(t, err)
	// The third replica of each key marks it as saved, and logs that.
	time.Sleep(time.Second)
	expected := readControlState(t, adminClient)
	expected.Keys = written.keys
	stopNodes()

	encoded, err := json.MarshalIndent(expected, "", "\t")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectedName), append(encoded, '\n'), 0o600))
	writeZip(t, filepath.Join(directory, nodesName), parent)
}
