package recovery

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// newDiskNode returns a node that has one version of each of keys, and cannot read those whose element is true.
func newDiskNode(diskID uint64, version record.Version, keys map[string]bool, onDelete func()) *scriptedNode {
	disk := newModelDisk(2)
	for key, isUnreadable := range keys {
		if disk.states[key] = (record.State{Saved: newValueHeader(key, version)}); isUnreadable {
			disk.unreadableKeys[key] = true
		}
	}
	return &scriptedNode{diskID: diskID, handleRequest: func(message wire.Message) wire.Message {
		switch request := message.(type) {
		case *wire.ListCopy:
			page, _ := disk.ListPage(context.Background(), request.Start, request.LastSlot) // A modelDisk never fails.
			return page
		case *wire.ReadCopy:
			records, _ := disk.ReadRecords(context.Background(), request.Records)
			return &wire.ReadCopyReply{Records: records}
		case *wire.UnreadableKeys:
			reply := &wire.UnreadableKeysReply{Keys: slices.Sorted(maps.Keys(disk.unreadableKeys))}
			if len(request.KeysToDelete) > 0 {
				clear(disk.unreadableKeys)
				onDelete()
			}
			return reply
		}
		return nil
	}}
}

func TestUnreadableKeysAreDeletedOnlyAfterTheirIntactCopiesAreSaved(t *testing.T) {
	t.Parallel()
	current, older := record.Version{Generation: 2, Counter: 1}, record.Version{Generation: 1, Counter: 1}
	plan := &Plan{ID: 1, Directory: t.TempDir()}
	var recovered *ring.Ring
	savedPaths := make(chan []string, 1)
	client, _ := startScriptedNodes(t, []*scriptedNode{
		newDiskNode(11, current, map[string]bool{"a": true, "b": true, "c": true, "twice corrupt": true, "outdated": true, "intact": false}, func() {
			paths, _ := plan.ListBackups() // An error leaves no path.
			savedPaths <- paths
			recovered.Ranges[0].Voters = []ring.NodeID{1, 2, 3}
		}),
		newDiskNode(13, older, map[string]bool{"a": false, "outdated": false}, nil),
		newDiskNode(15, current, map[string]bool{"a": false, "b": false, "c": false, "twice corrupt": true, "intact": false}, nil),
	}, nil, func(first *ring.Ring) {
		recovered, first.Recovery.ID = first, plan.ID
		first.Ranges[0].Voters = []ring.NodeID{first.FindNodeByDisk(11).ID}
	})

	var deletedKeys []string
	require.NoError(t, (&Operator{Admin: client}).DeleteWithheldKeys(t.Context(), plan, nil, func(key string) { deletedKeys = append(deletedKeys, key) }))
	require.Equal(t, []string{"a", "b", "c", "outdated", "twice corrupt"}, deletedKeys)
	paths := <-savedPaths
	require.Len(t, paths, 1)
	values := map[string]string{}
	for key, entry := range readBackup(t, paths[0]) {
		values[key] = string(entry.Value)
	}
	require.Equal(t, map[string]string{"a": getValue("a", current), "b": getValue("b", current), "c": getValue("c", current)}, values)
}
