package compatibility

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestDirectoryOfAnEarlierReleaseMovesAloneOnlyWithAConfirmation(t *testing.T) {
	lockAddresses(t)
	directory := getDataDirectory(extractNodes(t, "testdata/0.2"), 0)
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

// A build after 0.3 stored its address in node/location, which 0.3 did not update when it moved the node during a rollback.
func TestUpgradeStartsAtTheAddressOfAMoveDuringARollback(t *testing.T) {
	lockAddresses(t)
	directory := getDataDirectory(extractNodes(t, "testdata/0.2"), 0)
	store, err := storage.Open(storage.Config{Loop: simnet.NewWorld(simnet.Config{Seed: 1}).StartProcess("node"), FS: vfs.OS{}, Directory: directory})
	require.NoError(t, err)
	store.PutMetadata("node/location", []byte(`{"Address":"`+nodeAddresses[1]+`","FileFingerprint":"1@1"}`))
	require.NoError(t, store.Close())
	node, err := server.Start(t.Context(), server.Config{DataDirectory: directory, ListenAddress: nodeAddresses[0], Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, node.Close())
}
