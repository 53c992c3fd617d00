package compatibility

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// listenAsFirstRelease answers each connection to address with the preamble of wire format 1.
func listenAsFirstRelease(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() }) // The test may have closed it.
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Write([]byte("ringkv\x01\x00")) // The dialer may have gone.
			time.AfterFunc(time.Second, func() { _ = connection.Close() })
		}
	}()
	return listener
}

func TestDirectoryIsConvertedOnlyOnceTheClusterIsUpgraded(t *testing.T) {
	lockAddresses(t)
	parent := extractNodes(t, "testdata/v1")
	readFormat := func(index int) string {
		contents, err := os.ReadFile(filepath.Join(getDataDirectory(parent, index), "format"))
		require.NoError(t, err)
		return string(contents)
	}
	originalFormats := []string{readFormat(0), readFormat(1)}
	results := make(chan error, 2)
	startNode := func(ctx context.Context, index int) {
		go func() {
			node, err := server.Start(ctx, server.Config{
				DataDirectory: getDataDirectory(parent, index), ListenAddress: nodeAddresses[index], Logger: slog.New(slog.DiscardHandler),
			})
			if err == nil {
				t.Cleanup(func() { require.NoError(t, node.Close()) })
			}
			results <- err
		}()
	}
	waitForRefusal := func(index int, expectedText string) {
		client := admin.NewClient(nodeAddresses[index:index+1], nil)
		defer client.Close()
		require.Eventually(t, func() bool {
			_, err := client.GetStatus(t.Context())
			return err != nil && strings.Contains(err.Error(), expectedText)
		}, waitTimeout, 10*time.Millisecond, "node %d does not say %q", index, expectedText)
		require.Equal(t, originalFormats[index], readFormat(index))
	}

	ctx, interrupt := context.WithCancel(t.Context())
	startNode(ctx, 0)
	waitForRefusal(0, "1 nodes run this release, and 2 must")
	interrupt()
	require.ErrorIs(t, <-results, context.Canceled)

	oldNode := listenAsFirstRelease(t, nodeAddresses[2])
	for index := range 2 {
		startNode(t.Context(), index)
		waitForRefusal(index, "the peer uses wire format 1")
	}

	require.NoError(t, oldNode.Close())
	require.NoError(t, <-results)
	require.NoError(t, <-results)
	require.NotEqual(t, originalFormats[0], readFormat(0))

	// Converted nodes that meet the previous release name it, and advise no override.
	listenAsFirstRelease(t, nodeAddresses[2])
	client := admin.NewClient(nodeAddresses[:2], nil)
	defer client.Close()
	var problems string
	require.Eventually(t, func() bool {
		status, err := client.GetStatus(t.Context())
		if err == nil {
			problems = strings.Join(status.Problems, "\n")
		}
		return strings.Contains(problems, "wire format 1")
	}, waitTimeout, 10*time.Millisecond)
	require.NotContains(t, problems, "--")
}

func TestDirectoryOfAnEarlierReleaseMovesAloneOnlyWithAConfirmation(t *testing.T) {
	lockAddresses(t)
	directory := getDataDirectory(extractNodes(t, "testdata/v2"), 0)
	startAndClose := func(address, formerAddress string) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cancelAtWait := func(_ []string, attribute slog.Attr) slog.Attr {
			if strings.HasSuffix(attribute.Value.String(), "--moved-from "+nodeAddresses[0]) {
				cancel()
			}
			return attribute
		}
		node, err := server.Start(ctx, server.Config{
			DataDirectory: directory, ListenAddress: address, FormerAddress: formerAddress,
			Logger: slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: cancelAtWait})),
		})
		if err != nil {
			return err
		}
		return node.Close()
	}
	require.ErrorIs(t, startAndClose(nodeAddresses[1], ""), context.Canceled)
	require.NoError(t, startAndClose(nodeAddresses[1], nodeAddresses[0]))
	require.ErrorIs(t, startAndClose(nodeAddresses[2], nodeAddresses[1]), context.Canceled, "no leader has recorded the first move")
	require.NoError(t, startAndClose(nodeAddresses[2], server.AnyFormerAddress))
}

// A build after 544aa63 stored its address in node/location, which 544aa63 did not update when it moved the node during a rollback.
func TestUpgradeStartsAtTheAddressOfAMoveDuringARollback(t *testing.T) {
	lockAddresses(t)
	directory := getDataDirectory(extractNodes(t, "testdata/v2"), 0)
	store, err := storage.Open(storage.Config{Loop: simnet.NewWorld(simnet.Config{Seed: 1}).StartProcess("node"), FS: vfs.OS{}, Directory: directory})
	require.NoError(t, err)
	store.PutMetadata("node/location", []byte(`{"Address":"`+nodeAddresses[1]+`","FileFingerprint":"1@1"}`))
	require.NoError(t, store.Close())
	node, err := server.Start(t.Context(), server.Config{DataDirectory: directory, ListenAddress: nodeAddresses[0], Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, node.Close())
}
