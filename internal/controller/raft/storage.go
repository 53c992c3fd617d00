package raft

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The names of the metadata that holds a replica.
const (
	raftPrefix      = "controller/raft/"
	HeaderName      = raftPrefix + "header"
	SnapshotName    = raftPrefix + "snapshot"
	raftEntryPrefix = raftPrefix + "entry/"
)

// raftHeader is written last, and makes the writes before it count: entries after
// LastIndex are ignored, and without a header there is no replica.
type raftHeader struct {
	ReplicaID uint64 `json:"ReplicaID"`
	ClusterID uint64 `json:"ClusterID"`
	DiskID    uint64 `json:"DiskID"`
	Group     uint64 `json:"Group"`
	Term      uint64 `json:"Term"`
	Vote      uint64 `json:"Vote"`
	Commit    uint64 `json:"Commit"`
	LastIndex uint64 `json:"LastIndex"`
	// WriteCount counts the writes that other replicas may rely on.
	WriteCount    uint64              `json:"WriteCount"`
	WriteCounters []wire.WriteCounter `json:"Stamps"`
	Exclusion     storedExclusion     `json:"Exclusion,omitzero"`
	// PeerExclusions has the other replicas' states at the last change of Exclusion, so a withdrawal outlasts the disk of its replica.
	PeerExclusions []wire.Exclusion `json:"PeerExclusions,omitempty"`
	// TermLeaders is sorted by term. It lacks the terms that an earlier release led.
	TermLeaders []termLeader `json:"TermLeaders,omitempty"`
}

// raftStorage keeps the Raft log in memory and in the store's metadata.
type raftStorage struct {
	*raft.MemoryStorage
	store         env.Store
	header        raftHeader
	snapshotIndex uint64
	// buildSnapshot returns the applied state.
	buildSnapshot func() (*raftpb.Snapshot, error)
}

func newRaftStorage(store env.Store, header raftHeader) *raftStorage {
	return &raftStorage{MemoryStorage: raft.NewMemoryStorage(), store: store, header: header}
}

// Snapshot implements raft.Storage. A stored snapshot would not do for a new
// member, which accepts only one that lists it.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) { return s.buildSnapshot() }

func getEntryName(index uint64) string { return fmt.Sprintf("%s%016x", raftEntryPrefix, index) }

// encodeProto encodes a Raft message, which cannot fail.
func encodeProto(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	env.PanicOnError(err)
	return data
}

// loadRaftStorage returns the stored log and its snapshot. Either may be nil.
func loadRaftStorage(store env.Store) (*raftStorage, *raftpb.Snapshot, error) {
	data := store.GetMetadata(HeaderName)
	if data == nil {
		return nil, nil, nil
	}
	s := newRaftStorage(store, raftHeader{})
	if err := json.Unmarshal(data, &s.header); err != nil {
		return nil, nil, fmt.Errorf("decode %s: %w", HeaderName, err)
	}
	var snapshot *raftpb.Snapshot
	if data = store.GetMetadata(SnapshotName); data != nil {
		snapshot = &raftpb.Snapshot{}
		if err := proto.Unmarshal(data, snapshot); err != nil {
			return nil, nil, fmt.Errorf("decode %s: %w", SnapshotName, err)
		}
		s.restoreSnapshot(snapshot)
	}
	for index := s.snapshotIndex + 1; index <= s.header.LastIndex; index++ {
		stored := &raftpb.Entry{}
		if err := proto.Unmarshal(store.GetMetadata(getEntryName(index)), stored); err != nil || stored.GetIndex() != index {
			return nil, nil, fmt.Errorf("%s is missing or damaged", getEntryName(index))
		}
		env.PanicOnError(s.Append([]*raftpb.Entry{stored}))
	}
	env.PanicOnError(s.SetHardState(&raftpb.HardState{Term: new(s.header.Term), Vote: new(s.header.Vote), Commit: new(s.header.Commit)}))
	return s, snapshot, nil
}

// restoreSnapshot replaces the log in memory, and brings the header up to snapshot.
func (s *raftStorage) restoreSnapshot(snapshot *raftpb.Snapshot) {
	metadata := snapshot.GetMetadata()
	env.PanicOnError(s.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	s.snapshotIndex = metadata.GetIndex()
	s.header.LastIndex, s.header.Commit = max(s.header.LastIndex, s.snapshotIndex), max(s.header.Commit, s.snapshotIndex)
	if s.header.Term < metadata.GetTerm() {
		s.header.Term, s.header.Vote = metadata.GetTerm(), 0
	}
}

func (s *raftStorage) writeHeader() { s.store.PutMetadata(HeaderName, env.EncodeJSON(&s.header)) }

// truncateFrom drops the entries from index on, which conflict with a leader's log.
func (s *raftStorage) truncateFrom(index uint64) {
	if s.header.LastIndex >= index {
		s.header.LastIndex = index - 1
		s.writeHeader()
	}
}

// saveReady writes what ready asks for, and reports whether it must be durable
// before the messages are sent.
func (s *raftStorage) saveReady(ready *raft.Ready) (needsSync bool) {
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		s.truncateFrom(ready.Snapshot.GetMetadata().GetIndex())
		s.store.PutMetadata(SnapshotName, encodeProto(ready.Snapshot))
		s.restoreSnapshot(ready.Snapshot)
		s.deleteEntriesThrough(s.snapshotIndex)
	}
	for _, appended := range ready.Entries {
		s.truncateFrom(appended.GetIndex())
		s.store.PutMetadata(getEntryName(appended.GetIndex()), encodeProto(appended))
		s.header.LastIndex = appended.GetIndex()
	}
	env.PanicOnError(s.Append(ready.Entries))
	hasHardState := !raft.IsEmptyHardState(ready.HardState)
	if hasHardState {
		s.header.Term, s.header.Vote, s.header.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	if needsSync = ready.MustSync || hasSnapshot; needsSync {
		s.header.WriteCount++
	}
	if needsSync || hasHardState {
		s.writeHeader()
	}
	return needsSync
}

// conflictsWithCommitted reports whether message is an append that gives a committed entry another term.
func (s *raftStorage) conflictsWithCommitted(message *raftpb.Message) bool {
	hasOtherTerm := func(index, term uint64) bool {
		ownTerm, err := s.Term(index)
		return index <= s.header.Commit && err == nil && ownTerm != term
	}
	return message.GetType() == raftpb.MsgApp && (hasOtherTerm(message.GetIndex(), message.GetLogTerm()) ||
		slices.ContainsFunc(message.GetEntries(), func(appended *raftpb.Entry) bool { return hasOtherTerm(appended.GetIndex(), appended.GetTerm()) }))
}

// compactLog stores the encoded snapshot of an applied index, and drops the entries in it. Memory
// keeps those since the snapshot before, for followers that are slightly behind.
func (s *raftStorage) compactLog(index uint64, encoded []byte) {
	if firstIndex, _ := s.FirstIndex(); s.snapshotIndex >= firstIndex {
		env.PanicOnError(s.Compact(s.snapshotIndex))
	}
	s.snapshotIndex = index
	s.store.PutMetadata(SnapshotName, encoded)
	s.deleteEntriesThrough(s.snapshotIndex)
}

func (s *raftStorage) deleteEntriesThrough(index uint64) {
	lastName := getEntryName(index)
	env.DeleteMetadata(s.store, raftEntryPrefix, func(name string) bool { return name <= lastName })
}

// deleteRaftState removes a replica from store, or what a crash left of one.
func deleteRaftState(store env.Store) {
	env.DeleteMetadata(store, HeaderName, func(string) bool { return true })
	env.DeleteMetadata(store, raftPrefix, func(string) bool { return true })
}

// getLastEntry returns the term and the index of the last entry of the log.
func (s *raftStorage) getLastEntry() (term, index uint64) {
	index, err := s.LastIndex()
	env.PanicOnError(err)
	term, err = s.Term(index)
	env.PanicOnError(err)
	return term, index
}
