package controller

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// state is what Raft replicates.
type state struct {
	// FormatVersion is the newest wire format that every member has spoken at one time, or zero for version 2.
	// Older replicas ignore the fields that they do not know, so no rule of a later version may decide the state.
	FormatVersion uint8                `json:"FormatVersion,omitempty"`
	Placement     *placement.Placement `json:"Placement"`
	Replicas      []placement.Replica  `json:"Replicas"`
	// Positions holds the last durable log position that each node reported.
	Positions map[ring.NodeID]diskPosition `json:"Positions"`
	// Capacities holds the last that each member reported.
	Capacities map[ring.NodeID]placement.Capacity `json:"Capacities,omitempty"`
	// Outages omits the members that can vote.
	Outages map[ring.NodeID]outage `json:"Outages,omitempty"`
	writers.Table
}

type diskPosition struct {
	DiskID   uint64          `json:"DiskID"`
	Position record.Position `json:"Position"`
}

// entry is the data of a Raft entry. One with only an ID proves leadership.
type entry struct {
	// ID is unique within the entry's term.
	ID        uint64                       `json:"ID"`
	Placement *placement.Change            `json:"Placement,omitempty"`
	Positions map[ring.NodeID]diskPosition `json:"Positions,omitempty"`
	Outages   map[ring.NodeID]outage       `json:"Outages,omitempty"`
	writers.Change
	FormatVersion uint8 `json:"FormatVersion,omitempty"`
	// Capacities has those that have changed.
	Capacities map[ring.NodeID]placement.Capacity `json:"Capacities,omitempty"`
	// QueuedNodes includes every node that is queued for the proposer. Any other leaves the queue, since the proposer may call
	// it safe to stop. A leader of an earlier release has no queue, and one that has restored a snapshot of such a release lacks it.
	QueuedNodes []ring.NodeID `json:"QueuedNodes,omitempty"`
}

func newState(initial *placement.Placement) *state {
	return &state{
		Placement: initial, Positions: map[ring.NodeID]diskPosition{}, Outages: map[ring.NodeID]outage{}, Table: writers.NewTable(),
		Capacities: map[ring.NodeID]placement.Capacity{},
	}
}

// clone returns a copy that later entries do not change. No entry modifies the elements of a slice.
func (s *state) clone() *state {
	copied := *s
	copied.Positions, copied.Outages, copied.Table = maps.Clone(s.Positions), maps.Clone(s.Outages), s.Clone()
	copied.Capacities = maps.Clone(s.Capacities)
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
func (s *state) configureWriters() {
	var recovery ring.Recovery
	if s.Placement != nil && s.Placement.Ring != nil {
		recovery = s.Placement.Ring.Recovery
		s.ConfigureStandby(s.Placement.Ring.Standby)
	}
	s.Configure(s.FormatVersion, recovery)
}

func (s *state) findReplica(id uint64) *placement.Replica {
	if index := slices.IndexFunc(s.Replicas, func(replica placement.Replica) bool { return replica.ID == id }); index >= 0 {
		return &s.Replicas[index]
	}
	return nil
}
