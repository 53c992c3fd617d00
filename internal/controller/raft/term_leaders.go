package raft

import (
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/env"
)

// Raft takes two logs as equal up to an entry with the same index and term, since a term has one leader. After an
// undetected rollback, a term can get a second one. So each replica stores which process led the terms of its log,
// and a leader sends those in the Context of its appends and snapshots, which Raft and earlier releases ignore.
// For example, A leads term 5, A and B are rolled back, and B wins term 5. C has entries of A, sees another process for term 5, and discards its replica.

const (
	// maxTermLeaders limits raftHeader.TermLeaders.
	maxTermLeaders = 64
	// termLeaderBytes is the size of an encoded termLeader: both fields, little-endian.
	termLeaderBytes = 16
)

// termLeader identifies the process that won the election of Term.
type termLeader struct {
	Term      uint64 `json:"Term"`
	ProcessID uint64 `json:"ProcessID"`
}

func carriesLog(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgSnap
}

// attachTermLeaders adds to a leader's append or snapshot the leaders of the terms from the one at which it joins the receiver's log.
func (s *raftStorage) attachTermLeaders(message *raftpb.Message) {
	if !carriesLog(message) {
		return
	}
	firstTerm := max(message.GetLogTerm(), message.GetSnapshot().GetMetadata().GetTerm())
	for _, known := range s.header.TermLeaders {
		if known.Term >= firstTerm {
			message.Context = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(message.Context, known.Term), known.ProcessID)
		}
	}
}

func decodeTermLeaders(message *raftpb.Message) (leaders []termLeader) {
	if !carriesLog(message) {
		return nil
	}
	for data := message.GetContext(); len(data) >= termLeaderBytes; data = data[termLeaderBytes:] {
		leaders = append(leaders, termLeader{Term: binary.LittleEndian.Uint64(data), ProcessID: binary.LittleEndian.Uint64(data[8:])})
	}
	return leaders
}

func (s *raftStorage) findTermLeader(term uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(s.header.TermLeaders, term, func(known termLeader, term uint64) int { return cmp.Compare(known.Term, term) })
}

// hasOtherTermLeader reports whether message names another leader for a term that the log has reached.
func (s *raftStorage) hasOtherTermLeader(message *raftpb.Message) bool {
	lastTerm, _ := s.getLastEntry()
	return slices.ContainsFunc(decodeTermLeaders(message), func(received termLeader) bool {
		index, exists := s.findTermLeader(received.Term)
		return exists && received.Term <= lastTerm && s.header.TermLeaders[index] != received
	})
}

// recordTermLeaders changes the header in memory. It is written with the first entries of those terms.
func (s *raftStorage) recordTermLeaders(leaders ...termLeader) {
	for _, received := range leaders {
		if index, exists := s.findTermLeader(received.Term); exists {
			s.header.TermLeaders[index] = received
		} else {
			s.header.TermLeaders = slices.Insert(s.header.TermLeaders, index, received)
			s.pruneTermLeaders()
		}
	}
}

// pruneTermLeaders drops the terms before the log in memory, and the oldest past maxTermLeaders.
func (s *raftStorage) pruneTermLeaders() {
	firstIndex, err := s.FirstIndex()
	env.PanicOnError(err)
	firstTerm, err := s.Term(firstIndex - 1)
	env.PanicOnError(err)
	compactedCount, _ := s.findTermLeader(firstTerm)
	s.header.TermLeaders = slices.Delete(s.header.TermLeaders, 0, max(compactedCount, len(s.header.TermLeaders)-maxTermLeaders))
}
