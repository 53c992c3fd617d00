package controller

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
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
	Outages         map[ring.NodeID]outage `json:"Outages,omitempty"`
	LastWriterEpoch uint64                 `json:"LastWriterEpoch"`
	// LastUntrackedEpoch is the last one issued before FormatVersion was set. Until then Writers also evicted open names.
	LastUntrackedEpoch uint64 `json:"LastUntrackedEpoch,omitempty"`
	// AreSuccessorsMarked means that every recovery has set writerEntry.MayHaveSuccessor. An earlier release neither sets nor keeps both.
	AreSuccessorsMarked bool `json:"SuccessorsMarked,omitempty"`
	// Writers is for listing, retirement and conditional opens. New epochs do not depend on it.
	Writers     map[string]writerEntry `json:"Writers"`
	WriterBytes int                    `json:"WriterBytes"`
	// WriterChangeCount is the last writerEntry.ChangeNumber. writerIndex is nil before getWriterIndex.
	WriterChangeCount uint64 `json:"WriterChangeCount,omitempty"`
	writerIndex       *writerIndex
	// RecentOpens holds the last opens that got an epoch, oldest first.
	RecentOpens []writerOpen     `json:"RecentOpens,omitempty"`
	Adoptions   record.Adoptions `json:"Adoptions,omitempty"`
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
	Writer    *writerChange                `json:"Writer,omitempty"`
	Adoption  *adoptionChange              `json:"Adoption,omitempty"`
	// EndedWriters were closed if they have no lease. Otherwise the lease has lapsed or, from format version 3, EndCause decides.
	EndedWriters []storedWriter `json:"EndedWriters,omitempty"`
	EndCause     epochEnd       `json:"EndCause,omitempty"`
	// ConfirmedOpen is an epoch whose OpenWriter is certain to succeed.
	ConfirmedOpen *storedWriter `json:"ConfirmedOpen,omitempty"`
	// ConfirmedFences are stored by a quorum of every range.
	ConfirmedFences []storedWriter    `json:"ConfirmedFences,omitempty"`
	Restoration     *leaseRestoration `json:"Restoration,omitempty"`
	FormatVersion   uint8             `json:"FormatVersion,omitempty"`
	// UnusedAdoptions has the name and last epoch of adoptions that cover no record of any voter.
	UnusedAdoptions []storedWriter `json:"UnusedAdoptions,omitempty"`
	// Capacities has those that have changed.
	Capacities map[ring.NodeID]placement.Capacity `json:"Capacities,omitempty"`
	// QueuedNodes includes every node that is queued for the proposer. Any other leaves the queue, since the proposer may call
	// it safe to stop. A leader of an earlier release has no queue, and one that has restored a snapshot of such a release lacks it.
	QueuedNodes []ring.NodeID `json:"QueuedNodes,omitempty"`
}

// listWriterNames returns the names whose entries e may alter.
func (e *entry) listWriterNames() (names []string) {
	if e.Writer != nil {
		names = append(names, e.Writer.Name)
	}
	if e.Adoption != nil {
		names = append(names, e.Adoption.Target.Name)
	}
	if e.ConfirmedOpen != nil {
		names = append(names, e.ConfirmedOpen.Name)
	}
	if e.Restoration != nil {
		names = append(names, e.Restoration.Writer.Name)
	}
	for _, writer := range slices.Concat(e.EndedWriters, e.ConfirmedFences) {
		names = append(names, writer.Name)
	}
	return names
}

func newState(initial *placement.Placement) *state {
	return &state{
		Placement: initial, Positions: map[ring.NodeID]diskPosition{}, Outages: map[ring.NodeID]outage{}, Writers: map[string]writerEntry{},
		Capacities: map[ring.NodeID]placement.Capacity{},
	}
}

// clone returns a copy that later entries do not change. No entry modifies the elements of a slice.
func (s *state) clone() *state {
	copied := *s
	copied.Positions, copied.Outages, copied.Writers = maps.Clone(s.Positions), maps.Clone(s.Outages), maps.Clone(s.Writers)
	copied.Capacities, copied.writerIndex = maps.Clone(s.Capacities), nil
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
	for _, writer := range change.EndedWriters {
		if s.FormatVersion >= wire.FormatVersion3 {
			s.applyEpochEnd(writer, change.EndCause)
		} else {
			s.applyEpochEnd(writer, endByLapse)
		}
	}
	if change.ConfirmedOpen != nil {
		s.applyConfirmedOpen(*change.ConfirmedOpen)
	}
	for _, fence := range change.ConfirmedFences {
		s.applyConfirmedFence(fence)
	}
	if len(change.UnusedAdoptions) > 0 {
		s.removeAdoptions(change.UnusedAdoptions)
	}
	if change.Restoration != nil {
		s.applyLeaseRestoration(change.Restoration)
	}
	if change.FormatVersion > s.FormatVersion {
		s.applyFormatVersion(change.FormatVersion)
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
