package controller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// maxWriterBytes limits the encoded writer table, which is part of each snapshot.
	maxWriterBytes = 4 << 20
)

// state is what Raft replicates.
type state struct {
	Placement *placement.Placement `json:"Placement"`
	Replicas  []placement.Replica  `json:"Replicas"`
	// Positions holds the last durable log position that each node reported.
	Positions       map[ring.NodeID]diskPosition `json:"Positions"`
	LastWriterEpoch uint64                       `json:"LastWriterEpoch"`
	// Writers is for listing, retirement and conditional opens. New epochs do not depend on it.
	Writers     map[string]writerEntry `json:"Writers"`
	WriterBytes int                    `json:"WriterBytes"`
	// RecentOpens holds the last opens that got an epoch, oldest first.
	RecentOpens []writerOpen     `json:"RecentOpens,omitempty"`
	Adoptions   record.Adoptions `json:"Adoptions,omitempty"`
}

type diskPosition struct {
	DiskID   uint64          `json:"DiskID"`
	Position record.Position `json:"Position"`
}

type writerEntry struct {
	Epoch     uint64     `json:"Epoch"`
	IsRetired bool       `json:"IsRetired"`
	State     epochState `json:"State,omitempty"`
	// LeaseMilliseconds is zero unless the epoch is open and has a lease.
	LeaseMilliseconds int64 `json:"Lease,omitempty"`
	// FollowsLease means that the epoch before had a lease or was adopted. The controller then fences it, even if this epoch's client dies first.
	FollowsLease bool `json:"Follows,omitempty"`
}

// entry is the data of a Raft entry. One with only an ID proves leadership.
type entry struct {
	// ID is unique within the entry's term.
	ID        uint64                       `json:"ID"`
	Placement *placement.Change            `json:"Placement,omitempty"`
	Positions map[ring.NodeID]diskPosition `json:"Positions,omitempty"`
	Writer    *writerChange                `json:"Writer,omitempty"`
	Adoption  *adoptionChange              `json:"Adoption,omitempty"`
	// EndedWriters were closed, or have lost their lease.
	EndedWriters []storedWriter `json:"EndedWriters,omitempty"`
}

type writerChange struct {
	Name         string `json:"Name"`
	IsRetirement bool   `json:"IsRetirement"`
	// OpenID and ExpectedEpoch are those of wire.Command.
	OpenID            uint64  `json:"OpenID,omitempty"`
	ExpectedEpoch     *uint64 `json:"ExpectedEpoch,omitempty"`
	LeaseMilliseconds int64   `json:"Lease,omitempty"`
}

func newState(initial *placement.Placement) *state {
	return &state{Placement: initial, Positions: map[ring.NodeID]diskPosition{}, Writers: map[string]writerEntry{}}
}

// clone returns a copy that later entries do not change. No entry modifies the elements of a slice.
func (s *state) clone() *state {
	copied := *s
	copied.Positions, copied.Writers = maps.Clone(s.Positions), maps.Clone(s.Writers)
	return &copied
}

// encodeJSON encodes a value of this package, which cannot fail.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("controller: encode %T: %v", value, err))
	}
	return data
}

// applyEntry returns the result for the proposer, or an error if the log is not
// one that a leader could have written.
func (s *state) applyEntry(change *entry) (wire.CommandReply, error) {
	if change.Placement != nil {
		next, err := s.Placement.ApplyChange(change.Placement)
		if err != nil {
			return wire.CommandReply{}, err
		}
		s.Placement = next
		for _, id := range change.Placement.Delta.RemovedNodes {
			delete(s.Positions, id)
		}
	}
	for id, position := range change.Positions {
		if s.Placement.Ring.FindNode(id) != nil {
			s.Positions[id] = position
		}
	}
	for _, writer := range change.EndedWriters {
		s.applyEpochEnd(writer)
	}
	if change.Adoption != nil {
		return s.applyAdoption(change.Adoption), nil
	}
	if change.Writer != nil {
		return s.applyWriterOpen(change.Writer), nil
	}
	return wire.CommandReply{IsDone: true}, nil
}

func (s *state) findReplica(id uint64) *placement.Replica {
	if index := slices.IndexFunc(s.Replicas, func(replica placement.Replica) bool { return replica.ID == id }); index >= 0 {
		return &s.Replicas[index]
	}
	return nil
}

func getWriterEntryBytes(name string) int { return len(encodeJSON(name)) + 52 }

func (s *state) applyWriterChange(change *writerChange) wire.CommandReply {
	current, exists := s.Writers[change.Name]
	if current.IsRetired && !change.IsRetirement {
		return wire.NewFailure(wire.StatusFenced, "writer name %q is retired", change.Name)
	}
	if !exists {
		entryBytes := getWriterEntryBytes(change.Name)
		if s.WriterBytes+entryBytes > maxWriterBytes {
			s.evictOldWriters()
		}
		if (change.IsRetirement || change.LeaseMilliseconds > 0) && s.WriterBytes+entryBytes > maxWriterBytes {
			return wire.NewFailure(wire.StatusInvalid, "retired and leased writer names exceed the limit of %d bytes", maxWriterBytes)
		}
		s.WriterBytes += entryBytes
	}
	s.LastWriterEpoch++
	s.Writers[change.Name] = writerEntry{
		Epoch: s.LastWriterEpoch, IsRetired: change.IsRetirement, LeaseMilliseconds: change.LeaseMilliseconds,
		FollowsLease: current.LeaseMilliseconds > 0 || current.State == epochFenced || current.State == epochAdopted,
	}
	return wire.CommandReply{IsDone: true, Epoch: s.LastWriterEpoch, Adoptions: s.listAdoptions(change.Name)}
}

// evictOldWriters removes the older half of the names that are not retired and have no lease.
func (s *state) evictOldWriters() {
	writers := slices.DeleteFunc(s.listWriters(), func(writer wire.WriterStatus) bool {
		return writer.IsRetired || s.Writers[writer.Name].LeaseMilliseconds > 0
	})
	slices.SortFunc(writers, func(a, b wire.WriterStatus) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, writer := range writers[:(len(writers)+1)/2] {
		delete(s.Writers, writer.Name)
		s.WriterBytes -= getWriterEntryBytes(writer.Name)
	}
}

func (s *state) listWriters() (writers []wire.WriterStatus) {
	for _, name := range slices.Sorted(maps.Keys(s.Writers)) {
		writers = append(writers, wire.WriterStatus{Name: name, Epoch: s.Writers[name].Epoch, IsRetired: s.Writers[name].IsRetired})
	}
	return writers
}
