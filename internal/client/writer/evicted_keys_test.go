package writer_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestSweepKeepsLostKeys(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{MaxCachedKeys: 1})
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		request, isList := message.(*wire.ListOwned)
		if isList {
			keys := slices.DeleteFunc(slices.Sorted(maps.Keys(c.registers)), func(key string) bool { return c.registers[key].newest.Owner.Name != "zone" })
			connection.Send(&wire.ListOwnedReply{RequestID: request.RequestID, Keys: keys})
		}
		return isList
	}
	require.NoError(t, c.run(w, "put kept a").Err)
	const keyCount = 4000
	for index := range keyCount {
		require.NoError(t, c.run(w, fmt.Sprintf("put lost%d a", index)).Err)
		c.deleteAndPurge(fmt.Sprint("lost", index))
	}
	c.deleteAndPurge("kept")
	requireOnly(t, c.run(w, "put kept b").Err, writer.ErrNotOwner)
	requireOnly(t, c.run(w, fmt.Sprintf("put lost%d b", keyCount-1000)).Err, writer.ErrNotOwner)
	requireOnly(t, c.run(w, "put lost0 b").Err, writer.ErrNotOwner)
}

func TestLostKeyIsRefusedAfterManyLaterOnes(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{MaxCachedKeys: 1})
	for index := range 2 * writer.MinLostKeys {
		require.NoError(t, c.run(w, fmt.Sprintf("release lost%d a", index)).Err)
		c.writes = nil
	}
	lastRemembered := fmt.Sprint("lost", writer.MinLostKeys)
	c.deleteAndPurge(lastRemembered)
	c.deleteAndPurge("lost0")
	requireOnly(t, c.run(w, "put "+lastRemembered+" b").Err, writer.ErrNotOwner)
	err := c.run(w, "put lost0 b").Err
	knownissue.Expect(t, "the put created the key", func(t require.TestingT) {
		require.Error(t, err, "the put created the key")
	})
}
