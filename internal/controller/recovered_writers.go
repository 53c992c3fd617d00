package controller

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A recovery restarts the Raft group from one replica. That may have logged a confirmed change of a writer
// name without applying it, which recoverWriters repairs, or have missed it, which checkLostEpochs detects in the nodes' fences.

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

// recoverWriters returns applied after the entries of unapplied. Each was either confirmed, or has an unknown outcome. It omits them
// if a fence in survey shows that the lost group went on differently with one of their names, whose running writer they could then fence.
func recoverWriters(applied *state, unapplied []entry, survey []inspection) *state {
	// isOpened has each fence that the log can have caused, and says whether that is the epoch of a writer.
	recovered, isOpened := applied.clone(), map[record.Writer]bool{}
	addFences := func(names []string) {
		for _, name := range names {
			current := recovered.Writers[name]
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
		recovered = applied.clone()
	}
	for name, current := range recovered.Writers {
		if current.getEndFence() > applied.LastWriterEpoch {
			current.MayHaveSuccessor = true
			recovered.Writers[name] = current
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

// checkLostEpochs passes command to run, unless the nodes' fences show that a recovery has lost a change of its name. It then refuses
// a command that expects another epoch than the fence, and for any other first enters the fence as the name's epoch.
// The refusal needs no commit, since a fence is never withdrawn.
func (l *leader) checkLostEpochs(command wire.Command, run func(wire.Command, replyFunc), done replyFunc) {
	applied := l.replica.state
	current, exists := applied.Writers[command.Name]
	if !exists || current.IsRetired || !applied.isBeforeRecovery(current.Epoch) || !dependsOnLastEpoch(&command, current) {
		run(command, done)
		return
	}
	fence, _ := l.config.Host.GetWriterFence(command.Name)
	finish := func(isOutdated bool) {
		isRestorable := applied.FormatVersion >= wire.FormatVersion3
		switch {
		case isOutdated && command.ExpectedEpoch != nil && *command.ExpectedEpoch != fence:
			if command.Action == wire.ActionAdopt && isRestorable && current.isAbandoned() {
				l.restoreLostLapse(record.Writer{Name: command.Name, Epoch: fence}, done)
			} else {
				done(newLostEpochRefusal(command.Name, fence))
			}
		case isOutdated && isRestorable:
			l.propose(entry{Restoration: &leaseRestoration{Writer: storedWriter{Name: command.Name, Epoch: fence}}}, func(reply wire.CommandReply) {
				if reply.Status == wire.StatusOK {
					run(command, done)
				} else {
					done(reply)
				}
			})
		default:
			run(command, done)
		}
	}
	switch endFence := current.getEndFence(); {
	case !l.checkNodeFences() || fence > endFence && !applied.isBeforeRecovery(fence):
		// A fence of this group that the table lacks comes from a later leader.
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader has yet to pull the writer epochs of its neighbors"))
	case fence == endFence && current.MayHaveSuccessor:
		l.querySuccessor(record.Writer{Name: command.Name, Epoch: fence}, finish, done)
	default:
		finish(fence > endFence)
	}
}

func newLostEpochRefusal(name string, epoch uint64) wire.CommandReply {
	reply := wire.NewFailure(wire.StatusFenced, "writer name %q was opened again or adopted before a recovery, and is at epoch %d", name, epoch)
	reply.Epoch = epoch
	return reply
}

// restoreLostLapse refuses an adoption. Unless a writer has announced the epoch of fence, it first enters the epoch before it with the
// shortest lease, so that watches report a lapse that can be adopted. That lapse fences nobody, since the nodes already have its fence.
func (l *leader) restoreLostLapse(fence record.Writer, done replyFunc) {
	l.querySuccessor(fence, func(hasSuccessor bool) {
		if hasSuccessor {
			done(newLostEpochRefusal(fence.Name, fence.Epoch))
			return
		}
		ended := storedWriter{Name: fence.Name, Epoch: fence.Epoch - 1}
		l.propose(entry{Restoration: &leaseRestoration{Writer: ended, LeaseMilliseconds: 1}}, func(reply wire.CommandReply) {
			if reply.Status == wire.StatusOK {
				reply = newLostEpochRefusal(ended.Name, ended.Epoch)
			}
			done(reply)
		})
	}, done)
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
			l.querySuccessor(record.Writer{Name: writer.Name, Epoch: fence}, func(hasSuccessor bool) {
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

// querySuccessor asks every running member whether a writer has announced the epoch of fence, which may also be only the end of
// the epoch before. It passes the answer to finish, or a failure to fail. One query runs at a time.
func (l *leader) querySuccessor(fence record.Writer, finish func(hasSuccessor bool), fail replyFunc) {
	members := slices.DeleteFunc(slices.Clone(l.getRing().Nodes), func(node ring.Node) bool { return !l.getPlacement().Members[node.ID].MayBeRunning() })
	waiting := wire.NewFailure(wire.StatusUnavailable, "waiting for every running node to tell whether writer name %q had epoch %d", fence.Name, fence.Epoch)
	if l.isQueryingSuccessor || len(members) == 0 {
		fail(waiting)
		return
	}
	l.isQueryingSuccessor = true
	c, window, request := l.replica.controller, newRequestWindow(l.config), &wire.Inspect{WriterNames: []string{fence.Name}}
	remainingCount, hasFailed, hasSuccessor := len(members), false, false
	for _, member := range members {
		window.addRequest(func(finishRequest func()) {
			callNode(c, member.Address, request, l.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
				finishRequest()
				if err != nil || reply.DiskID != member.DiskID {
					hasFailed = true
				} else if len(reply.Fences) == 0 || reply.Fences[0] == (wire.WriterFence{Writer: fence, IsAnnounced: true}) {
					// A node of an earlier release cannot rule it out.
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
