package writers

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// sweptAdoptionBytes is the size of Table.Adoptions from which entries are removed.
	sweptAdoptionBytes = MaxAdoptionBytes / 2
	// adoptionWarningBytes is the size at which status warns.
	adoptionWarningBytes = MaxAdoptionBytes / 4 * 3

	// adoptionQueryTimeout bounds the wait for a node, which may visit every key of the names in a query.
	adoptionQueryTimeout = 30 * time.Second

	fullAdoptionsAdvice = "the controller's table of adoptions is nearly full, and a full one delays every Adopt: " +
		"an entry goes once its adopter has acquired all of its keys, as Writer.Scan does, and every voter answers"
)

// adoptionSweep removes the adoptions that cover no record. It asks every voter about one page of the table at a time.
// Each voter fences the page before it looks, and keeps a record until a later one is saved, so none can appear afterwards.
type adoptionSweep struct {
	registry *Registry
	// startIndex is the first index of the next page in Table.Adoptions.
	startIndex int
}

func (s *adoptionSweep) scheduleQuery() {
	s.registry.Loop.After(s.registry.HeartbeatInterval, s.runQuery)
}

// listVoters returns every node that votes in a range, or nil unless all of them are intact.
func (s *adoptionSweep) listVoters() (voters []ring.NodeID) {
	r := s.registry
	for _, current := range r.Leader.GetRing().Ranges {
		voters = append(append(voters, current.Voters...), current.Previous...)
	}
	slices.Sort(voters)
	voters = slices.Compact(voters)
	if slices.ContainsFunc(voters, func(id ring.NodeID) bool {
		return !r.Leader.IsNodeIntact(id)
	}) {
		return nil
	}
	return voters
}

func (s *adoptionSweep) runQuery() {
	r, applied := s.registry, s.registry.Table
	if r.isStopped {
		return
	}
	var voters []ring.NodeID
	if countJSONBytes(applied.Adoptions) >= sweptAdoptionBytes {
		voters = s.listVoters()
	}
	if voters == nil {
		s.scheduleQuery()
		return
	}
	// The newest adoptions stay, since their callers may still repeat them.
	candidates := applied.Adoptions[:len(applied.Adoptions)/4*3]
	if s.startIndex >= len(candidates) {
		s.startIndex = 0
	}
	var page []record.Writer
	for _, adoption := range candidates[s.startIndex:min(len(candidates), s.startIndex+maxWritersPerEntry)] {
		page = append(page, record.Writer{Name: adoption.Name, Epoch: adoption.LastEpoch})
	}
	queried, isHeld, remainingCount, hasFailed := r.Leader.GetRing(), map[record.Writer]bool{}, len(voters), false
	for _, id := range voters {
		command := &wire.Command{Action: wire.ActionFindAdoptedRecords, ClusterID: queried.ClusterID, RunningNodes: []ring.NodeID{id}, Writers: page}
		r.Leader.QueryNode(queried.FindNode(id).Address, command, adoptionQueryTimeout, func(reply *wire.CommandReply, err error) {
			if hasFailed = hasFailed || err != nil || reply.Status != wire.StatusOK; !hasFailed {
				for _, held := range reply.Adoptions {
					isHeld[record.Writer{Name: held.Name, Epoch: held.LastEpoch}] = true
				}
			}
			switch remainingCount--; {
			case remainingCount > 0 || r.isStopped:
			case hasFailed || r.Leader.GetRing().Version != queried.Version || s.listVoters() == nil:
				s.scheduleQuery()
			default:
				s.proposeRemoval(page, isHeld)
			}
		})
	}
}

// proposeRemoval follows the query of page. The next query starts at once if this one has made room.
func (s *adoptionSweep) proposeRemoval(page []record.Writer, isHeld map[record.Writer]bool) {
	var unused []Identity
	for _, adopted := range page {
		if !isHeld[adopted] {
			unused = append(unused, Identity(adopted))
		}
	}
	trial := Table{Adoptions: s.registry.Table.Adoptions}
	trial.removeAdoptions(unused)
	removedCount := len(s.registry.Table.Adoptions) - len(trial.Adoptions)
	if s.startIndex += len(page) - removedCount; removedCount == 0 {
		s.scheduleQuery()
		return
	}
	s.registry.Leader.ProposeChange(Change{UnusedAdoptions: unused}, func(wire.CommandReply) { s.registry.Loop.Defer(s.runQuery) })
}

// removeAdoptions keeps the adoptions in unused that decided an entry that stays, since they identify the winner of a repeated call.
func (t *Table) removeAdoptions(unused []Identity) {
	isUnused, isDeciding := map[Identity]bool{}, map[uint64]bool{}
	for _, adopted := range unused {
		isUnused[adopted] = true
	}
	for _, adoption := range t.Adoptions {
		if !isUnused[Identity{Name: adoption.Name, Epoch: adoption.LastEpoch}] {
			isDeciding[adoption.DecisionEpoch] = true
		}
	}
	t.Adoptions = slices.DeleteFunc(slices.Clone(t.Adoptions), func(adoption record.Adoption) bool {
		return isUnused[Identity{Name: adoption.Name, Epoch: adoption.LastEpoch}] && !isDeciding[adoption.LastEpoch]
	})
}

// listAdoptionWarnings warns before the table delays adoptions.
func (t *Table) listAdoptionWarnings() []string {
	if countJSONBytes(t.Adoptions) < adoptionWarningBytes {
		return nil
	}
	return []string{fullAdoptionsAdvice}
}
