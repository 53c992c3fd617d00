package controller

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A recovery restarts the Raft group from one replica. That may have logged a confirmed change of a writer
// name without applying it, or have missed one that another node's writerHistory has. recoverWriters repairs both.
// If only the fence of a change has survived, checkLostEpochs detects that.

// maxSurveyedNames keeps the fences in a wire.InspectReply under the size of a message.
const maxSurveyedNames = 8192

// listUnappliedWriterEntries returns the entries after the applied index of this node's replica, reduced to what decides the writer table.
func (c *Controller) listUnappliedWriterEntries() (changes []entry) {
	if c.replica == nil {
		return nil
	}
	_, lastIndex := c.replica.storage.getLastEntry()
	// It fails only if the log is empty, or starts with a snapshot that is not applied yet.
	logged, _ := c.replica.storage.Entries(c.replica.appliedIndex+1, lastIndex+1, math.MaxUint64)
	for _, stored := range logged {
		var change entry
		if stored.GetType() == raftpb.EntryNormal && json.Unmarshal(stored.GetData(), &change) == nil {
			change.Placement, change.Positions, change.Outages, change.Capacities = nil, nil, nil, nil
			changes = append(changes, change)
		}
	}
	return changes
}

// listChangedNames returns up to maxSurveyedNames of the writer names in changes.
func listChangedNames(changes []entry) (names []string) {
	for index := range changes {
		names = append(names, changes[index].listWriterNames()...)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return names[:min(len(names), maxSurveyedNames)]
}

// listWriterOutcomes decodes this node's history after position.
func (c *Controller) listWriterOutcomes(position wire.RaftPosition) (outcomes []writerOutcome) {
	for _, change := range c.history.listChanges(position, math.MaxInt) {
		var outcome writerOutcome
		if json.Unmarshal(change.Data, &outcome) == nil {
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

// recoverWriters returns applied after the entries of unapplied, and then after committed, which follows applied too.
func recoverWriters(applied *state, unapplied []entry, committed []writerOutcome, survey []inspection) *state {
	recovered := replayUnappliedEntries(applied, unapplied, committed, survey)
	if applied.FormatVersion >= wire.FormatVersion3 {
		for _, outcome := range committed {
			recovered.restoreWriterOutcome(outcome)
		}
	}
	for name, current := range recovered.Writers {
		if current.getEndFence() > applied.LastWriterEpoch {
			current.MayHaveSuccessor = true
			recovered.Writers[name] = current
		}
	}
	recovered.AreSuccessorsMarked = applied.AreSuccessorsMarked || placement.GetGroup(applied.LastWriterEpoch) == 0
	return recovered
}

// restoreWriterOutcome enters the elements of outcome, except for the names that the log has taken further.
func (s *state) restoreWriterOutcome(outcome writerOutcome) {
	getRank := func(e writerEntry) []uint64 { return []uint64{e.Epoch, uint64(e.State)} }
	for _, name := range slices.Sorted(maps.Keys(outcome.Writers)) {
		restored := outcome.Writers[name]
		if slices.Compare(getRank(s.Writers[name]), getRank(restored)) > 0 || !s.reserveWriterEntry(name, restored) {
			continue
		}
		if outcome.Adopter != "" && (s.Writers[name].Epoch != restored.Epoch || s.Writers[name].State != wire.WriterAdopted) {
			// If the table of adoptions is full, the epoch still counts as adopted, so it has no second winner.
			s.addAdoption(storedWriter{Name: name, Epoch: restored.Epoch}, outcome.Adopter)
		}
		s.setWriter(name, restored)
	}
}

// mayHaveUnmarkedSuccessor reports whether a recovery by an earlier release may have lost an open that got the end fence of current.
// That needs current to be the last known open of its group.
func (s *state) mayHaveUnmarkedSuccessor(current writerEntry) bool {
	if s.AreSuccessorsMarked {
		return false
	}
	fence := current.getEndFence()
	group := placement.GetGroup(fence)
	for _, open := range slices.Backward(s.RecentOpens) {
		if placement.GetGroup(open.Epoch) == group {
			return fence > open.Epoch && !s.collectWriterEpochs()[fence]
		}
	}
	// The table is less exact, since it also has the lost epochs that were restored.
	for _, other := range s.Writers {
		if other.Epoch >= fence && placement.GetGroup(other.Epoch) == group {
			return false
		}
	}
	return true
}

// replayUnappliedEntries returns applied after the entries of unapplied. Each was either confirmed, or has an unknown outcome. It omits them if
// committed, or a fence in survey, shows that the lost group may have gone on differently with one of their names, whose running writer they could then fence.
func replayUnappliedEntries(applied *state, unapplied []entry, committed []writerOutcome, survey []inspection) *state {
	// loggedEntries has each entry that a name has had in the log, without the fields that only follow from its earlier ones.
	loggedEntries := map[string][]writerEntry{}
	reduceEntry := func(e writerEntry) writerEntry {
		return writerEntry{Epoch: e.Epoch, IsRetired: e.IsRetired, State: e.State, LeaseMilliseconds: e.LeaseMilliseconds, AdopterEpoch: e.AdopterEpoch}
	}
	// isOpened has each fence that the log can have caused, and says whether that is the epoch of a writer.
	recovered, isOpened := applied.clone(), map[record.Writer]bool{}
	addFences := func(names []string) {
		for _, name := range names {
			current := recovered.Writers[name]
			loggedEntries[name] = append(loggedEntries[name], reduceEntry(current))
			isOpened[record.Writer{Name: name, Epoch: current.Epoch + 1}] = false
			isOpened[record.Writer{Name: name, Epoch: current.AdoptionFence}] = false
			isOpened[record.Writer{Name: name, Epoch: current.Epoch}] = true
		}
	}
	for index := range unapplied {
		change := &unapplied[index]
		addFences(change.listWriterNames())
		_, _ = recovered.applyEntry(change) // Only a placement change can fail.
		addFences(change.listWriterNames())
	}
	isConflicting := func(fence wire.WriterFence) bool {
		hasWriter, isExpected := isOpened[fence.Writer]
		return fence.Epoch > applied.LastWriterEpoch && (!isExpected || fence.IsAnnounced && !hasWriter)
	}
	if slices.ContainsFunc(survey, func(result inspection) bool { return slices.ContainsFunc(result.reply.Fences, isConflicting) }) {
		return applied.clone()
	}
	for _, outcome := range committed {
		for name, current := range outcome.Writers {
			if logged, isLogged := loggedEntries[name]; isLogged && !slices.Contains(logged, reduceEntry(current)) {
				return applied.clone()
			}
		}
	}
	return recovered
}

// dependsOnLastEpoch reports whether the result of an open or adoption would be wrong if its name had a later epoch than that of current.
func dependsOnLastEpoch(command *wire.Command, current writerEntry) bool {
	if command.Action == wire.ActionAdopt {
		// The winner of a recorded adoption may repeat it, whatever followed.
		return *command.ExpectedEpoch > current.Epoch || *command.ExpectedEpoch == current.Epoch && current.State != wire.WriterAdopted
	}
	// A tool's open records the epoch that may resume after it.
	return command.ExpectedEpoch != nil || command.Guard != nil && command.Guard.IsTool
}

// checkLostEpochs passes command to run, unless the nodes' fences show that a recovery has lost a change of its name. It then enters the
// fence as the name's open epoch, and refuses a command that expects another. An open's refusal needs no commit, since a fence is never withdrawn.
// The entered epoch has no lease until its writer renews one: a lapse would let an adopter fence a running writer that no member has heard.
func (l *leader) checkLostEpochs(command wire.Command, run func(wire.Command, replyFunc), done replyFunc) {
	applied := l.replica.state
	current, exists := applied.Writers[command.Name]
	if !exists || current.IsRetired || !applied.isBeforeRecovery(current.Epoch) || !dependsOnLastEpoch(&command, current) {
		run(command, done)
		return
	}
	fence, _ := l.config.Host.GetWriterFence(command.Name)
	finish := func(isOutdated bool) {
		isRestorable, next := applied.FormatVersion >= wire.FormatVersion3, run
		if isOutdated && command.ExpectedEpoch != nil && *command.ExpectedEpoch != fence {
			// After a refused adoption, watches report the epoch that can be adopted.
			isRestorable = isRestorable && command.Action == wire.ActionAdopt
			next = func(wire.Command, replyFunc) { done(newLostEpochRefusal(command.Name, fence)) }
		}
		switch {
		case isOutdated && isRestorable:
			l.propose(entry{Restoration: &leaseRestoration{Writer: storedWriter{Name: command.Name, Epoch: fence}}}, func(reply wire.CommandReply) {
				if reply.Status == wire.StatusOK {
					next(command, done)
				} else {
					done(reply)
				}
			})
		default:
			next(command, done)
		}
	}
	switch endFence := current.getEndFence(); {
	case !l.checkNodeFences() || fence > endFence && !applied.isBeforeRecovery(fence):
		// A fence of this group that the table lacks comes from a later leader.
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader has yet to pull the writer epochs of its neighbors"))
	case fence == endFence && current.MayHaveSuccessor:
		l.querySuccessor(record.Writer{Name: command.Name, Epoch: fence}, mayShowSuccessor, finish, done)
	case fence == endFence && applied.mayHaveUnmarkedSuccessor(current):
		// The earlier release has also stored the fence, which so counts as announced whatever caused it.
		l.querySuccessor(record.Writer{Name: command.Name, Epoch: fence}, provesSuccessor, finish, done)
	default:
		finish(fence > endFence)
	}
}

func newLostEpochRefusal(name string, epoch uint64) wire.CommandReply {
	reply := wire.NewFailure(wire.StatusFenced, "writer name %q was opened again or adopted before a recovery, and is at epoch %d", name, epoch)
	reply.Epoch = epoch
	return reply
}

// listRecoveredWriters returns the open epochs from before a recovery, sorted by name.
func (s *state) listRecoveredWriters() (writers []storedWriter) {
	for name, current := range s.Writers {
		if current.isOpen() && s.isBeforeRecovery(current.Epoch) {
			writers = append(writers, storedWriter{Name: name, Epoch: current.Epoch})
		}
	}
	slices.SortFunc(writers, func(first, second storedWriter) int { return cmp.Compare(first.Name, second.Name) })
	return writers
}

// collectWriterEpochs returns the last epoch of every name.
func (s *state) collectWriterEpochs() map[uint64]bool {
	epochs := make(map[uint64]bool, len(s.Writers))
	for _, current := range s.Writers {
		epochs[current.Epoch] = true
	}
	return epochs
}

// restoreLostCloses closes those of uncheckedWriters that the nodes have fenced although they have no successor.
// It leaves an epoch with a lease to lapse, since a lost lapse has the same fence.
func (l *leader) restoreLostCloses() {
	if len(l.uncheckedWriters) == 0 {
		return
	}
	var closed []storedWriter
	getIssuedEpochs := sync.OnceValue(l.replica.state.collectWriterEpochs)
	for count := min(len(l.uncheckedWriters), maxWritersPerEntry); count > 0 && l.checkNodeFences(); count-- {
		writer := l.uncheckedWriters[0]
		l.uncheckedWriters = l.uncheckedWriters[1:]
		current := l.replica.state.Writers[writer.Name]
		switch fence, _ := l.config.Host.GetWriterFence(writer.Name); {
		case fence != writer.Epoch+1 || current.LeaseMilliseconds > 0:
		case !getIssuedEpochs()[fence]:
			// MayHaveSuccessor cannot decide this, since a recovery by an earlier release has not set it.
			l.querySuccessor(record.Writer{Name: writer.Name, Epoch: fence}, mayShowSuccessor, func(hasSuccessor bool) {
				if !hasSuccessor {
					l.proposeLostCloses(writer)
				}
			}, func(wire.CommandReply) { l.uncheckedWriters = append(l.uncheckedWriters, writer) })
		default:
			closed = append(closed, writer)
		}
	}
	l.proposeLostCloses(closed...)
}

// proposeLostCloses leaves writers to the next leader if its entry fails.
func (l *leader) proposeLostCloses(writers ...storedWriter) {
	if len(writers) > 0 {
		l.propose(entry{EndedWriters: writers, EndCause: endByClose}, func(wire.CommandReply) {})
	}
}

// successorCheck decides from a member's reply whether fence is the epoch of a writer.
type successorCheck func(reply *wire.InspectReply, fence record.Writer) bool

// mayShowSuccessor is true unless reply rules a writer out, which a node of an earlier release cannot.
func mayShowSuccessor(reply *wire.InspectReply, fence record.Writer) bool {
	return len(reply.Fences) == 0 || reply.Fences[0].Writer == fence && reply.Fences[0].IsAnnounced
}

// provesSuccessor is true only if the member's process has had a request of that writer.
func provesSuccessor(reply *wire.InspectReply, fence record.Writer) bool {
	return len(reply.Fences) > 0 && reply.Fences[0].Writer == fence && reply.Fences[0].IsUsed
}

// querySuccessor asks every running member whether a writer has announced the epoch of fence, which may also be only the end of
// the epoch before. It passes to finish whether a reply satisfies check, or a failure to fail. One query runs at a time.
func (l *leader) querySuccessor(fence record.Writer, check successorCheck, finish func(hasSuccessor bool), fail replyFunc) {
	members := slices.DeleteFunc(slices.Clone(l.getRing().Nodes), func(node ring.Node) bool { return !l.getPlacement().Members[node.ID].MayBeRunning() })
	waiting := wire.NewFailure(wire.StatusUnavailable, "waiting for every running node to tell whether writer name %q had epoch %d", fence.Name, fence.Epoch)
	if l.isQueryingSuccessor || len(members) == 0 {
		fail(waiting)
		return
	}
	l.isQueryingSuccessor = true
	window, request := newRequestWindow(l.config), &wire.Inspect{WriterNames: []string{fence.Name}}
	remainingCount, hasFailed, hasSuccessor := len(members), false, false
	for _, member := range members {
		window.addRequest(func(finishRequest func()) {
			l.inspectMember(member, request, func(reply *wire.InspectReply, err error) {
				finishRequest()
				if err != nil || reply.DiskID != member.DiskID {
					hasFailed = true
				} else if check(reply, fence) {
					hasSuccessor = true
				}
				if remainingCount--; remainingCount > 0 || l.isStopped {
					return
				}
				if l.isQueryingSuccessor = false; hasFailed && !hasSuccessor {
					fail(waiting)
				} else {
					finish(hasSuccessor)
				}
			})
		})
	}
}
