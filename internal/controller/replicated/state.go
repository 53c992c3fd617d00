// Package replicated defines the state that the controller replicas agree on, its entries and its snapshots. It does no I/O.
package replicated

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// State is what Raft replicates.
type State struct {
	// FormatVersion is the newest wire format that every member has spoken at one time, or zero for version 2.
	// Older replicas ignore the fields that they do not know, so no rule of a later version may decide the state.
	FormatVersion uint8                `json:"FormatVersion,omitempty"`
	Placement     *placement.Placement `json:"Placement"`
	Replicas      []placement.Replica  `json:"Replicas"`
	// Positions holds the last durable log position that each node reported.
	Positions map[ring.NodeID]DiskPosition `json:"Positions"`
	// Capacities holds the last that each member reported.
	Capacities map[ring.NodeID]placement.Capacity `json:"Capacities,omitempty"`
	// Outages omits the members that can vote.
	Outages map[ring.NodeID]Outage `json:"Outages,omitempty"`
	writers.Table
}

// DiskPosition is the last durable log position of one disk.
type DiskPosition struct {
	DiskID   uint64          `json:"DiskID"`
	Position record.Position `json:"Position"`
}

// Entry is the data of a Raft entry. One with only an ID proves leadership.
type Entry struct {
	// ID is unique within the entry's term.
	ID        uint64                       `json:"ID"`
	Placement *placement.Change            `json:"Placement,omitempty"`
	Positions map[ring.NodeID]DiskPosition `json:"Positions,omitempty"`
	Outages   map[ring.NodeID]Outage       `json:"Outages,omitempty"`
	writers.Change
	FormatVersion uint8 `json:"FormatVersion,omitempty"`
	// Capacities has those that have changed.
	Capacities map[ring.NodeID]placement.Capacity `json:"Capacities,omitempty"`
	// QueuedNodes includes every node that is queued for the proposer. Any other leaves the queue, since the proposer may call
	// it safe to stop. A leader of an earlier release has no queue, and one that has restored a snapshot of such a release lacks it.
	QueuedNodes []ring.NodeID `json:"QueuedNodes,omitempty"`
}

// NewState returns the state of a new group, whose first placement is initial.
func NewState(initial *placement.Placement) *State {
	return &State{
		Placement: initial, Positions: map[ring.NodeID]DiskPosition{}, Outages: map[ring.NodeID]Outage{}, Table: writers.NewTable(),
		Capacities: map[ring.NodeID]placement.Capacity{},
	}
}

// Clone returns a copy that later entries do not change. No entry modifies the elements of a slice.
func (s *State) Clone() *State {
	copied := *s
	copied.Positions, copied.Outages, copied.Table = maps.Clone(s.Positions), maps.Clone(s.Outages), s.Table.Clone()
	copied.Capacities = maps.Clone(s.Capacities)
	return &copied
}

// ApplyEntry returns the result for the proposer, or an error if the log is not
// one that a leader could have written.
func (s *State) ApplyEntry(change *Entry) (wire.CommandReply, error) {
	if change.Placement != nil {
		next, err := s.Placement.ApplyChange(change.Placement)
		if err != nil {
			return wire.CommandReply{}, err
		}
		s.Placement = next
		for _, id := range change.Placement.Delta.RemovedNodes {
			delete(s.Positions, id)
			delete(s.Outages, id)
			delete(s.Capacities, id)
		}
	}
	if s.Placement != nil {
		s.Placement = s.Placement.RestrictQueue(change.QueuedNodes)
	}
	for id, position := range change.Positions {
		if s.Placement.Ring.FindNode(id) != nil {
			s.Positions[id] = position
		}
	}
	s.applyOutages(change.Outages)
	s.applyCapacities(change.Capacities)
	if change.FormatVersion > s.FormatVersion {
		s.applyFormatVersion(change.FormatVersion)
	}
	s.configureWriters()
	return s.ApplyChange(&change.Change), nil
}

// configureWriters passes the table the parts of s that its rules depend on.
func (s *State) configureWriters() {
	var recovery ring.Recovery
	if s.Placement != nil && s.Placement.Ring != nil {
		recovery = s.Placement.Ring.Recovery
		s.ConfigureStandby(s.Placement.Ring.Standby)
	}
	s.Configure(s.FormatVersion, recovery)
}

// FindReplica returns the member of the Raft group with id, or nil.
func (s *State) FindReplica(id uint64) *placement.Replica {
	if index := slices.IndexFunc(s.Replicas, func(replica placement.Replica) bool { return replica.ID == id }); index >= 0 {
		return &s.Replicas[index]
	}
	return nil
}

// Outage is for how long a member has been unable to vote. It is replicated as durations, since leaders share no clock.
type Outage struct {
	// Down is the time since it last reported with its admitted disk, and without an impairment.
	Down time.Duration `json:"Down,omitempty"`
	// Unusable is the time since it also had free disk space, and no range lacked its vote.
	Unusable time.Duration `json:"Unusable,omitempty"`
	// Demoted is the time since its demotion for lag.
	Demoted time.Duration `json:"Demoted,omitempty"`
}

func (s *State) applyOutages(changed map[ring.NodeID]Outage) {
	for id, current := range changed {
		if s.Outages[id] = current; current == (Outage{}) || s.Placement.Ring.FindNode(id) == nil {
			delete(s.Outages, id)
		}
	}
}

func (s *State) applyCapacities(changed map[ring.NodeID]placement.Capacity) {
	for id, capacity := range changed {
		if s.Placement.Ring.FindNode(id) != nil {
			s.Capacities[id] = capacity
		}
	}
}

// ApplyMembershipChange applies the data of a raftpb.EntryConfChange to Replicas, and returns it for the RawNode.
func (s *State) ApplyMembershipChange(data []byte) (*raftpb.ConfChange, error) {
	var change raftpb.ConfChange
	var replica placement.Replica
	if err := proto.Unmarshal(data, &change); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(change.GetContext(), &replica); err != nil {
		return nil, err
	}
	s.Replicas = slices.DeleteFunc(slices.Clone(s.Replicas), func(other placement.Replica) bool { return other.ID == replica.ID })
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		s.Replicas = append(s.Replicas, replica)
	}
	return &change, nil
}

// ListVoterIDs returns the IDs of the voting replicas, sorted.
func (s *State) ListVoterIDs() (ids []uint64) {
	for _, replica := range s.Replicas {
		if !replica.IsLearner {
			ids = append(ids, replica.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// GetFormatVersion returns the version of the wire format whose rules s follows.
func (s *State) GetFormatVersion() uint8 { return max(s.FormatVersion, wire.MinFormatVersion) }

// GetRingFormatVersion returns the ring.Ring.FormatVersion that tells nodes and clients of s.FormatVersion.
func (s *State) GetRingFormatVersion() uint8 {
	if s.FormatVersion < wire.FormatVersion5 {
		return 0
	}
	return s.FormatVersion
}

func (s *State) applyFormatVersion(version uint8) {
	s.RaiseFormatVersion(s.FormatVersion, version)
	s.FormatVersion = version
	s.configureWriters()
}

// StartIncarnation turns s, the state of the longest surviving log, into the first state of next.
func (s *State) StartIncarnation(next placement.Incarnation) (err error) {
	if s.Placement, err = s.Placement.StartIncarnation(next); err != nil {
		return err
	}
	if version := s.Placement.Ring.FormatVersion; s.FormatVersion < version {
		s.applyFormatVersion(version)
	}
	s.configureWriters()
	s.EndEarlierWriters()
	return nil
}
