package raft

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// recordingStore keeps its metadata after each mutation, which are the states that a crash can leave.
type recordingStore struct {
	env.Store
	metadata map[string][]byte
	history  []map[string][]byte
}

func (s *recordingStore) PutMetadata(name string, value []byte) {
	s.metadata[name] = value
	s.history = append(s.history, maps.Clone(s.metadata))
}

func (s *recordingStore) DeleteMetadata(name string) {
	delete(s.metadata, name)
	s.history = append(s.history, maps.Clone(s.metadata))
}

func (s *recordingStore) GetMetadata(name string) []byte { return s.metadata[name] }

func (s *recordingStore) ScanMetadata(prefix string, visit func(string, []byte) bool) {
	for _, name := range slices.Sorted(maps.Keys(s.metadata)) {
		if strings.HasPrefix(name, prefix) && !visit(name, s.metadata[name]) {
			return
		}
	}
}

func newEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(index)})
	}
	return entries
}

func TestRaftStorageSurvivesCrashAtEveryWrite(t *testing.T) {
	store := &recordingStore{metadata: map[string][]byte{}}
	stored := newRaftStorage(store, raftHeader{ReplicaID: 1})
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
		store.history = nil
		step.run()
		var terms []uint64
		for _, metadata := range store.history {
			loaded, _, err := loadRaftStorage(&recordingStore{metadata: metadata})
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
		store := &recordingStore{metadata: map[string][]byte{HeaderName: header, SnapshotName: snapshot, getEntryName(2): stored}}
		if _, loaded, err := loadRaftStorage(store); err == nil && loaded != nil {
			_, _ = replicated.DecodeSnapshot(loaded)
		}
	})
}
