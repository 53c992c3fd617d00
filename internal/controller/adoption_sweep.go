package controller

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// sweptAdoptionBytes is the size of state.Adoptions from which entries are removed.
	sweptAdoptionBytes = maxAdoptionBytes / 2
	// adoptionWarningBytes is the size at which status warns.
	adoptionWarningBytes = maxAdoptionBytes / 4 * 3

	// adoptionQueryTimeout bounds the wait for a node, which may visit every key of the names in a query.
	adoptionQueryTimeout = 30 * time.Second

	fullAdoptionsAdvice = "the controller's table of adoptions is nearly full, and a full one delays every Adopt: " +
		"an entry goes once its adopter has acquired all of its keys, as Writer.Scan does, and every voter answers"
)

// adoptionSweep removes the adoptions that cover no record. It asks every voter about one page of the table at a time.
// Each voter fences the page before it looks, and keeps a record until a later one is saved, so none can appear afterwards.
type adoptionSweep struct {
	leader *leader
	window *requestWindow
	// startIndex is that of the next page in state.Adoptions.
	startIndex int
}

func (s *adoptionSweep) scheduleQuery() {
	s.leader.config.Loop.After(s.leader.config.getHeartbeatInterval(), s.runQuery)
}

// listVoters returns every node that votes in a range, or nil unless all of them are intact.
func (s *adoptionSweep) listVoters() (voters []ring.NodeID) {
	l := s.leader
	for _, current := range l.getRing().Ranges {
		voters = append(append(voters, current.Voters...), current.Previous...)
	}
	slices.Sort(voters)
	voters = slices.Compact(voters)
	if slices.ContainsFunc(voters, func(id ring.NodeID) bool {
		return !l.isIntact(l.getRecord(id))
	}) {
		return nil
	}
	return voters
}

func (s *adoptionSweep) runQuery() {
	l, applied := s.leader, s.leader.replica.state
	if l.isStopped {
		return
	}
	var voters []ring.NodeID
	if len(encodeJSON(applied.Adoptions)) >= sweptAdoptionBytes {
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
	queried, isHeld, remainingCount, hasFailed := l.getRing(), map[record.Writer]bool{}, len(voters), false
	for _, id := range voters {
		command := &wire.Command{Action: wire.ActionFindAdoptedRecords, ClusterID: queried.ClusterID, RunningNodes: []ring.NodeID{id}, Writers: page}
		s.window.addRequest(func(finish func()) {
			callNode(l.replica.controller, queried.FindNode(id).Address, command, adoptionQueryTimeout, func(reply *wire.CommandReply, err error) {
				finish()
				if hasFailed = hasFailed || err != nil || reply.Status != wire.StatusOK; !hasFailed {
					for _, held := range reply.Adoptions {
						isHeld[record.Writer{Name: held.Name, Epoch: held.LastEpoch}] = true
					}
				}
				switch remainingCount--; {
				case remainingCount > 0 || l.isStopped:
				case hasFailed || l.getRing().Version != queried.Version || s.listVoters() == nil:
					s.scheduleQuery()
				default:
					s.proposeRemoval(page, isHeld)
				}
			})
		})
	}
}

// proposeRemoval follows the query of page. The next query starts at once if this one has made room.
func (s *adoptionSweep) proposeRemoval(page []record.Writer, isHeld map[record.Writer]bool) {
	var unused []storedWriter
	for _, adopted := range page {
		if !isHeld[adopted] {
			unused = append(unused, storedWriter(adopted))
		}
	}
	trial := state{Adoptions: s.leader.replica.state.Adoptions}
	trial.removeAdoptions(unused)
	removedCount := len(s.leader.replica.state.Adoptions) - len(trial.Adoptions)
	if s.startIndex += len(page) - removedCount; removedCount == 0 {
		s.scheduleQuery()
		return
	}
	s.leader.propose(entry{UnusedAdoptions: unused}, func(wire.CommandReply) { s.leader.config.Loop.Defer(s.runQuery) })
}

// findAdoptedRecords runs wire.ActionFindAdoptedRecords.
func (c *Controller) findAdoptedRecords(command wire.Command, done replyFunc) {
	if c.getClusterID() == 0 || command.ClusterID != c.getClusterID() || !slices.Equal(command.RunningNodes, []ring.NodeID{c.identity.Node}) {
		done(wire.NewFailure(wire.StatusUnavailable, "node %s is not node %v of cluster %d", c.config.Address, command.RunningNodes, command.ClusterID))
		return
	}
	var adoptions record.Adoptions
	lastEpochs := map[string]uint64{}
	for _, adopted := range command.Writers {
		adoptions = append(adoptions, record.Adoption{Name: adopted.Name, AfterEpoch: lastEpochs[adopted.Name], LastEpoch: adopted.Epoch})
		lastEpochs[adopted.Name] = adopted.Epoch
	}
	c.config.Host.FindAdoptedRecords(adoptions, func(held record.Adoptions) { done(wire.CommandReply{IsDone: true, Adoptions: held}) })
}

// removeAdoptions keeps those of unused that decided an entry that stays, since they identify the winner of a repeated call.
func (s *state) removeAdoptions(unused []storedWriter) {
	isUnused, isDeciding := map[storedWriter]bool{}, map[uint64]bool{}
	for _, adopted := range unused {
		isUnused[adopted] = true
	}
	for _, adoption := range s.Adoptions {
		if !isUnused[storedWriter{Name: adoption.Name, Epoch: adoption.LastEpoch}] {
			isDeciding[adoption.DecisionEpoch] = true
		}
	}
	s.Adoptions = slices.DeleteFunc(slices.Clone(s.Adoptions), func(adoption record.Adoption) bool {
		return isUnused[storedWriter{Name: adoption.Name, Epoch: adoption.LastEpoch}] && !isDeciding[adoption.LastEpoch]
	})
}

// listAdoptionWarnings warns before the table delays adoptions.
func (s *state) listAdoptionWarnings() []string {
	if len(encodeJSON(s.Adoptions)) < adoptionWarningBytes {
		return nil
	}
	return []string{fullAdoptionsAdvice}
}
