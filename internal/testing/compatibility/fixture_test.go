package compatibility

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	nodesName    = "nodes.zip"
	backupName   = "backup.ringkv"
	archiveName  = "archive.zip"
	expectedName = "expected.json"
	// lockAddress is held while a test uses nodeAddresses.
	lockAddress = "127.0.0.1:11900"
	waitTimeout = 2 * time.Minute
)

// A fixture from 0.5 on has an archive, and these messages.
const (
	payeeAddress, payerName = "player/{payee}", "payer"
	acknowledgedID          = "acknowledged"
)

var pendingMessages = []string{"gift", "gift with a TTL", "payment", "payment in the outbox"}

// nodeAddresses are those that the fixtures' rings and expected states name.
var nodeAddresses = []string{"127.0.0.1:11901", "127.0.0.1:11902", "127.0.0.1:11903"}

// expectedState is the contents of expectedName.
type expectedState struct {
	ClusterID uint64
	DiskIDs   map[string]uint64
	Writers   []wire.WriterStatus
	Keys      map[string]expectedKey
}

type expectedKey struct {
	Slot    ring.Slot
	Version ringkv.Version
	Owner   string
	// ValueHash is empty for a key with no value.
	ValueHash string
}

func hashValue(value []byte, isFound bool) string {
	if !isFound {
		return ""
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(value))
}

func runForEachFixture(t *testing.T, test func(t *testing.T, directory string, expected expectedState)) {
	fixtures, err := os.ReadDir("testdata")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, fixture := range fixtures {
		t.Run(fixture.Name(), func(t *testing.T) {
			directory := filepath.Join("testdata", fixture.Name())
			encoded, err := os.ReadFile(filepath.Join(directory, expectedName))
			require.NoError(t, err)
			var expected expectedState
			require.NoError(t, json.Unmarshal(encoded, &expected))
			test(t, directory, expected)
		})
	}
}

// extractNodes returns a new parent of the fixture's data directories.
func extractNodes(t *testing.T, fixtureDirectory string) string {
	return extractZip(t, filepath.Join(fixtureDirectory, nodesName))
}

func extractZip(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	parent := t.TempDir()
	require.NoError(t, os.CopyFS(parent, archive))
	return parent
}

func getDataDirectory(parent string, index int) string {
	return filepath.Join(parent, "node-"+strconv.Itoa(index))
}

// lockAddresses reserves nodeAddresses until the test ends.
func lockAddresses(t *testing.T) {
	require.Eventually(t, func() bool {
		lock, err := net.Listen("tcp", lockAddress)
		if err == nil {
			t.Cleanup(func() { require.NoError(t, lock.Close()) })
		}
		return err == nil
	}, waitTimeout, 10*time.Millisecond, "%s is in use", lockAddress)
	require.NoError(t, server.CheckAddressesFree(nodeAddresses...))
}

// startNodes runs config on each data directory of parent, until stop or the end of the test.
func startNodes(t *testing.T, parent string, config server.Config) (client *admin.Client, stop func()) {
	lockAddresses(t)
	nodes := make([]*server.Server, len(nodeAddresses))
	stop = func() {
		for _, node := range nodes {
			require.NoError(t, node.Close())
		}
		nodes = nil
	}
	config.JoinAddresses, config.Logger = nodeAddresses, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	// Nodes with directories of an older format wait for each other.
	var group errgroup.Group
	for index, address := range nodeAddresses {
		config := config
		config.DataDirectory, config.ListenAddress = getDataDirectory(parent, index), address
		group.Go(func() (err error) {
			nodes[index], err = server.Start(t.Context(), config)
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Cleanup(stop)
	client = admin.NewClient(nodeAddresses, nil)
	t.Cleanup(client.Close)
	return client, stop
}

func connectClient(t *testing.T, addresses []string) *ringkv.Client {
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: addresses, Timeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() }) // The nodes may have stopped.
	return client
}

func openWriter(t *testing.T, client *ringkv.Client, name string) *ringkv.Writer {
	writer, err := client.OpenWriter(t.Context(), name)
	require.NoError(t, err)
	return writer
}

// readControlState waits until the cluster is healthy, and returns its state without keys.
func readControlState(t *testing.T, client *admin.Client) expectedState {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := client.GetHealthyStatus(ctx)
	require.NoError(t, err)
	current, err := client.GetRing(ctx)
	require.NoError(t, err)
	state := expectedState{ClusterID: current.ClusterID, DiskIDs: map[string]uint64{}}
	for _, node := range current.Nodes {
		state.DiskIDs[node.Address] = node.DiskID
	}
	writers, err := client.ListWriters(ctx)
	require.NoError(t, err)
	for _, writer := range writers {
		writer.NeedsClose, writer.IsClosed, writer.IsLeased = false, false, false // The released fixtures do not record them.
		state.Writers = append(state.Writers, writer.WriterStatus)
	}
	return state
}
