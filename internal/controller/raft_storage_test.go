package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func newEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(index)})
	}
	return entries
}

func TestRaftStorageSurvivesCrashAtEveryWrite(t *testing.T) {
	node := newTestCluster(t, 1, 0).addNode()
	node.process, node.disk = node.cluster.operator, node.durableDisk.clone()
	stored := newRaftStorage(node, raftHeader{ReplicaID: 1})
	saveStep := func(term, commit uint64, snapshot *raftpb.Snapshot, entries []*raftpb.Entry) func() {
		return func() {
			stored.saveReady(&raft.Ready{HardState: &raftpb.HardState{Term: &term, Commit: &commit}, Snapshot: snapshot, Entries: entries, MustSync: true})
		}
	}
	// Each step lists the logs that a crash may leave, as the terms of their entries
	// from the snapshot on. The last is the result of the step.
	for _, step := range []struct {
		run  func()
		logs [][]uint64
	}{
		{saveStep(1, 3, replicated.BuildSnapshot(&replicated.State{}, 1, 1), newEntries(1, 2, 6)), [][]uint64{nil, {1, 1, 1, 1, 1, 1}}},
		{func() {
			snapshot := replicated.BuildSnapshot(&replicated.State{}, 3, 1)
			stored.compactLog(snapshot.GetMetadata().GetIndex(), encodeProto(snapshot))
		}, [][]uint64{{1, 1, 1, 1, 1, 1}, {1, 1, 1, 1}}},
		{saveStep(2, 3, nil, newEntries(2, 5, 8)), [][]uint64{{1, 1}, {1, 1, 2, 2, 2, 2}}},
		{saveStep(4, 6, replicated.BuildSnapshot(&replicated.State{}, 6, 3), newEntries(4, 7, 7)), [][]uint64{{1, 1, 2}, {3}, {3, 4}}},
	} {
		step.run()
		var terms []uint64
		for len(node.unsynced) > 0 {
			node.flushMutations(1)
			loaded, _, err := loadRaftStorage(&testNode{disk: node.durableDisk})
			require.NoError(t, err)
			if terms = nil; loaded != nil {
				for index := loaded.snapshotIndex; index <= loaded.header.LastIndex; index++ {
					term, err := loaded.Term(index)
					require.NoError(t, err)
					require.LessOrEqual(t, term, loaded.header.Term)
					terms = append(terms, term)
				}
				require.True(t, loaded.snapshotIndex <= loaded.header.Commit && loaded.header.Commit <= loaded.header.LastIndex)
			}
			require.Contains(t, step.logs, terms)
		}
		require.Equal(t, step.logs[len(step.logs)-1], terms)
	}
}

// FuzzLoadRaftStorage checks that a record that does not decode is an error, not a panic.
func FuzzLoadRaftStorage(f *testing.F) {
	initial := replicated.NewState(placement.NewInitial(1, []ring.Node{{Address: "a", DiskID: 1}, {Address: "b", DiskID: 2}, {Address: "c", DiskID: 3}}))
	f.Add(env.EncodeJSON(raftHeader{LastIndex: 2}), encodeProto(replicated.BuildSnapshot(initial, 1, 1)), encodeProto(&raftpb.Entry{Index: new(uint64(2))}))
	f.Fuzz(func(_ *testing.T, header, snapshot, stored []byte) {
		store := &testNode{disk: testDisk{metadata: map[string][]byte{raftHeaderName: header, raftSnapshotName: snapshot, getEntryName(2): stored}}}
		if _, loaded, err := loadRaftStorage(store); err == nil && loaded != nil {
			_, _ = replicated.DecodeSnapshot(loaded)
		}
	})
}
