package controller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// maxRemovedAddresses limits how many removed nodes a repeated leave still finds.
	maxRemovedAddresses = 256
	// maxWriterBytes limits the encoded writer table, which is part of each snapshot.
	maxWriterBytes = 4 << 20
	// groupShift splits every counter in two. The high bits count the times that
	// the Raft group was lost and formed again, so that no value repeats.
	groupShift = 32
)

// state is what Raft replicates.
type state struct {
	Placement *placement      `json:"Placement"`
	Replicas  []replicaMember `json:"Replicas"`
	// Positions holds the last durable log position that each node reported.
	Positions       map[ring.NodeID]diskPosition `json:"Positions"`
	LastWriterEpoch uint64                       `json:"LastWriterEpoch"`
	// Writers is for listing, retirement and conditional opens. New epochs do not depend on it.
	Writers     map[string]writerEntry `json:"Writers"`
	WriterBytes int                    `json:"WriterBytes"`
	// RecentOpens holds the last opens that got an epoch, oldest first.
	RecentOpens []writerOpen `json:"RecentOpens,omitempty"`
}

// placement is the ring and what the controller needs to change it. It is immutable.
type placement struct {
	Ring *ring.Ring `json:"Ring"`
	// Members may omit a node whose member is zero.
	Members          map[ring.NodeID]member `json:"Members"`
	LastNodeID       ring.NodeID            `json:"LastNodeID"`
	LastRangeEpoch   uint64                 `json:"LastRangeEpoch"`
	RemovedAddresses []string               `json:"RemovedAddresses"`
	LastRecovery     recovery               `json:"LastRecovery"`
}

// recovery is a recover command that took effect. A duplicate gets the same Ranges.
type recovery struct {
	TokenVersion uint64                `json:"TokenVersion"`
	Ranges       []wire.RecoveredRange `json:"Ranges"`
}

// member holds the independent flags that ring.NodeState summarizes.
type member struct {
	IsDown          bool `json:"IsDown"`
	IsLeaving       bool `json:"IsLeaving"`
	IsInMaintenance bool `json:"IsInMaintenance"`
	IsReplaced      bool `json:"IsReplaced"`
	// PreviousArc is what a replaced node takes back if it returns.
	PreviousArc ring.Arc `json:"PreviousArc"`
	// MinTokenVersion is the lowest token with which a command may still change the node.
	MinTokenVersion uint64 `json:"MinTokenVersion,omitempty"`
}

// replicaMember is a member of the Raft group. Its ID is random, and is lost
// together with the replica's state.
type replicaMember struct {
	ID        uint64      `json:"ID"`
	Node      ring.NodeID `json:"Node"`
	IsLearner bool        `json:"IsLearner"`
}

type diskPosition struct {
	DiskID   uint64          `json:"DiskID"`
	Position record.Position `json:"Position"`
}

type writerEntry struct {
	Epoch     uint64 `json:"Epoch"`
	IsRetired bool   `json:"IsRetired"`
}

// entry is the data of a Raft entry. One with only an ID proves leadership.
type entry struct {
	// ID is unique within the entry's term.
	ID        uint64                       `json:"ID"`
	Placement *placementChange             `json:"Placement,omitempty"`
	Positions map[ring.NodeID]diskPosition `json:"Positions,omitempty"`
	Writer    *writerChange                `json:"Writer,omitempty"`
}

type placementChange struct {
	Delta          ring.Delta             `json:"Delta"`
	Members        map[ring.NodeID]member `json:"Members,omitempty"`
	LastNodeID     ring.NodeID            `json:"LastNodeID"`
	LastRangeEpoch uint64                 `json:"LastRangeEpoch"`
	Recovery       *recovery              `json:"Recovery,omitempty"`
}

type writerChange struct {
	Name         string `json:"Name"`
	IsRetirement bool   `json:"IsRetirement"`
	// OpenID and ExpectedEpoch are those of wire.Command.
	OpenID        uint64  `json:"OpenID,omitempty"`
	ExpectedEpoch *uint64 `json:"ExpectedEpoch,omitempty"`
}

func newState(initial *placement) *state {
	return &state{Placement: initial, Positions: map[ring.NodeID]diskPosition{}, Writers: map[string]writerEntry{}}
}

func getGroup(ringVersion uint64) uint64 { return ringVersion >> groupShift }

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
		next, err := s.Placement.applyChange(change.Placement)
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
	if change.Writer != nil {
		return s.applyWriterOpen(change.Writer), nil
	}
	return wire.CommandReply{IsDone: true}, nil
}

func (p *placement) applyChange(change *placementChange) (*placement, error) {
	nextRing, err := p.Ring.ApplyDeltas(change.Delta)
	if err != nil {
		return nil, err
	}
	next := &placement{
		Ring: nextRing, Members: map[ring.NodeID]member{}, RemovedAddresses: slices.Clone(p.RemovedAddresses),
		LastNodeID: change.LastNodeID, LastRangeEpoch: change.LastRangeEpoch,
		LastRecovery: *cmp.Or(change.Recovery, &p.LastRecovery),
	}
	maps.Copy(next.Members, p.Members)
	maps.Copy(next.Members, change.Members)
	for _, id := range change.Delta.RemovedNodes {
		delete(next.Members, id)
		next.RemovedAddresses = append(next.RemovedAddresses, p.Ring.FindNode(id).Address)
	}
	maps.DeleteFunc(next.Members, func(_ ring.NodeID, flags member) bool { return flags == member{} })
	next.RemovedAddresses = next.RemovedAddresses[max(0, len(next.RemovedAddresses)-maxRemovedAddresses):]
	return next, nil
}

// isPlanned reports whether the node is to have an arc.
func (m member) isPlanned() bool { return !m.IsLeaving && !m.IsReplaced }

func (m member) getNodeState() ring.NodeState {
	switch {
	case m.IsLeaving:
		return ring.NodeLeaving
	case m.IsReplaced:
		return ring.NodeReplaced
	case m.IsInMaintenance:
		return ring.NodeMaintenance
	case m.IsDown:
		return ring.NodeDown
	default:
		return ring.NodeUp
	}
}

func (p *placement) countPlannedNodes() (count int) {
	for _, node := range p.Ring.Nodes {
		if p.Members[node.ID].isPlanned() {
			count++
		}
	}
	return count
}

func (s *state) findReplica(id uint64) *replicaMember {
	if index := slices.IndexFunc(s.Replicas, func(replica replicaMember) bool { return replica.ID == id }); index >= 0 {
		return &s.Replicas[index]
	}
	return nil
}

// listVotingNodes returns the nodes that run a voting replica, sorted.
func listVotingNodes(replicas []replicaMember) (nodes []ring.NodeID) {
	for _, replica := range replicas {
		if !replica.IsLearner {
			nodes = addID(nodes, replica.Node)
		}
	}
	return nodes
}

func getWriterEntryBytes(name string) int { return len(encodeJSON(name)) + 52 }

func (s *state) applyWriterChange(change *writerChange) wire.CommandReply {
	current, exists := s.Writers[change.Name]
	if current.IsRetired && !change.IsRetirement {
		return newFailure(wire.StatusFenced, "writer name %q is retired", change.Name)
	}
	if !exists {
		entryBytes := getWriterEntryBytes(change.Name)
		if s.WriterBytes+entryBytes > maxWriterBytes {
			s.evictOldWriters()
		}
		if change.IsRetirement && s.WriterBytes+entryBytes > maxWriterBytes {
			return newFailure(wire.StatusInvalid, "retired writer names exceed the limit of %d bytes", maxWriterBytes)
		}
		s.WriterBytes += entryBytes
	}
	s.LastWriterEpoch++
	s.Writers[change.Name] = writerEntry{Epoch: s.LastWriterEpoch, IsRetired: change.IsRetirement}
	return wire.CommandReply{IsDone: true, Epoch: s.LastWriterEpoch}
}

// evictOldWriters removes the older half of the names that are not retired.
func (s *state) evictOldWriters() {
	writers := slices.DeleteFunc(s.listWriters(), func(writer wire.WriterStatus) bool { return writer.IsRetired })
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

func newFailure(status wire.Status, format string, arguments ...any) wire.CommandReply {
	return wire.CommandReply{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

// addID returns the sorted set ids with id. It does not modify ids.
func addID(ids []ring.NodeID, id ring.NodeID) []ring.NodeID {
	index, exists := slices.BinarySearch(ids, id)
	if exists {
		return ids
	}
	return slices.Insert(slices.Clone(ids), index, id)
}

// removeID returns ids without id. It does not modify ids.
func removeID(ids []ring.NodeID, id ring.NodeID) []ring.NodeID {
	return filterIDs(ids, func(other ring.NodeID) bool { return other != id })
}

func filterIDs(ids []ring.NodeID, shouldKeep func(ring.NodeID) bool) (kept []ring.NodeID) {
	for _, id := range ids {
		if shouldKeep(id) {
			kept = append(kept, id)
		}
	}
	return kept
}

// listInvolvedNodes returns the nodes with any role in current, some more than once.
func listInvolvedNodes(current *ring.Range) []ring.NodeID {
	return slices.Concat(current.Voters, current.Previous, current.Learners, current.Target)
}
