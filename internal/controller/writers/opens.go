package writers

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// MaxRecentOpens limits Table.RecentOpens. A duplicate of an older open counts as a new one.
const MaxRecentOpens = 4096

// OpenChange opens or retires a name, or withdraws the open with OpenID.
type OpenChange struct {
	Name         string `json:"Name"`
	IsRetirement bool   `json:"IsRetirement"`
	IsWithdrawal bool   `json:"IsWithdrawal,omitempty"`
	// OpenID, ExpectedEpoch and Guard are copied from wire.Command.
	OpenID            uint64          `json:"OpenID,omitempty"`
	ExpectedEpoch     *uint64         `json:"ExpectedEpoch,omitempty"`
	Guard             *wire.OpenGuard `json:"Guard,omitempty"`
	LeaseMilliseconds int64           `json:"Lease,omitempty"`
	// NodeFence is the name's epoch in the table of the leader's node, or zero if that has forgotten it too.
	NodeFence uint64 `json:"NodeFence,omitempty"`
}

// RecentOpen is the epoch that one wire.OpenWriter.OpenID received.
type RecentOpen struct {
	OpenID uint64 `json:"OpenID"`
	Epoch  uint64 `json:"Epoch"`
}

func roundUpToMilliseconds(lease time.Duration) int64 {
	return (lease + time.Millisecond - 1).Milliseconds()
}

// checkNodeFences reports whether the table of this node has every confirmed fence.
func (r *Registry) checkNodeFences() bool {
	_, completeAt := r.Host.GetWriterFence("")
	// This leader passes every later fence to its node itself.
	r.hasAllFences = r.hasAllFences || completeAt > r.startedAt
	return r.hasAllFences
}

// openWriter runs wire.ActionOpenWriter or wire.ActionRetireWriter.
func (r *Registry) openWriter(command wire.Command, done replyFunc) {
	applied := r.Table
	change := &OpenChange{
		Name: command.Name, IsRetirement: command.Action == wire.ActionRetireWriter, OpenID: command.OpenID, ExpectedEpoch: command.ExpectedEpoch,
		LeaseMilliseconds: roundUpToMilliseconds(command.Lease), Guard: command.Guard,
	}
	change.NodeFence, _ = r.Host.GetWriterFence(command.Name)
	if _, exists := applied.Writers.Find(command.Name); !exists && command.ExpectedEpoch != nil && !r.checkNodeFences() {
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader has yet to pull the writer epochs of its neighbors"))
		return
	}
	// This reply only makes the client repeat its request, so it needs no commit.
	if reply, isDecided := applied.checkWriterOpen(change); isDecided && reply.Status == wire.StatusPreempted {
		done(reply)
		return
	}
	r.changes.proposeChange(Change{Writer: change}, done)
}

// findRecentOpen returns the epoch that openID received, or zero.
func (t *Table) findRecentOpen(openID uint64) uint64 {
	if t.getWriterIndex().recentOpenCounts[openID] == 0 {
		return 0
	}
	return t.RecentOpens[slices.IndexFunc(t.RecentOpens, func(open RecentOpen) bool { return open.OpenID == openID })].Epoch
}

func (t *Table) addRecentOpen(open RecentOpen) {
	counts := t.getWriterIndex().recentOpenCounts
	for ; len(t.RecentOpens) >= MaxRecentOpens; t.RecentOpens = t.RecentOpens[1:] {
		oldest := t.RecentOpens[0].OpenID
		if counts[oldest]--; counts[oldest] == 0 {
			delete(counts, oldest)
		}
	}
	t.RecentOpens = append(t.RecentOpens, open)
	counts[open.OpenID]++
}

// findResumableEpoch returns the epoch after which nobody but a tool has opened or adopted the name of change, or zero.
func (t *Table) findResumableEpoch(change *OpenChange) uint64 {
	switch current, exists := t.Writers.Find(change.Name); {
	case exists && current.State != wire.WriterAdopted:
		return cmp.Or(current.ResumableEpoch, current.Epoch)
	case exists || change.NodeFence == 0 || t.mayLackEntry(change.NodeFence):
		return 0
	default:
		// The name was evicted, so the nodes hold the fence of its end.
		return change.NodeFence - 1
	}
}

// isUnchanged reports whether the name of change meets its ExpectedEpoch.
func (t *Table) isUnchanged(change *OpenChange) bool {
	expected := *change.ExpectedEpoch
	current, exists := t.Writers.Find(change.Name)
	switch {
	case t.recovery.RefusesEpoch(expected):
		return false
	case t.mayBeLastEpoch(expected, cmp.Or(current.ResumableEpoch, max(current.Epoch+1, current.AdoptionFence)-1, change.NodeFence)):
		return true
	case current.State == wire.WriterAdopted:
		return false
	case expected == current.Epoch && exists || expected == change.NodeFence && !exists:
		return true
	case change.Guard != nil && change.Guard.RetryID != 0 && change.Guard.RetryID == current.RetryID:
		return true
	default:
		return t.formatVersion >= wire.FormatVersion3 && expected != 0 && expected == t.findResumableEpoch(change)
	}
}

// checkWriterOpen returns the reply to an open that gets no new epoch: a duplicate, or one whose condition or guard fails.
func (t *Table) checkWriterOpen(change *OpenChange) (reply wire.CommandReply, isDecided bool) {
	current, guard, issuedEpoch := t.Writers.Get(change.Name), change.Guard, t.findRecentOpen(change.OpenID)
	switch {
	case issuedEpoch != 0 && issuedEpoch == current.Epoch && current.State != wire.WriterAdopted && (guard == nil || current.isOpen()):
		return t.describeOpen(change.Name), true
	case issuedEpoch != 0 && guard == nil || change.ExpectedEpoch != nil && !t.isUnchanged(change):
		reply = wire.NewFailure(wire.StatusFenced, "writer name %q is at epoch %d", change.Name, current.Epoch)
	case guard != nil && (issuedEpoch != 0 || guard.SeenEpoch != current.Epoch):
		reply = wire.NewFailure(wire.StatusPreempted, "writer name %q is at epoch %d", change.Name, current.Epoch)
	default:
		return wire.CommandReply{}, false
	}
	reply.Epoch = current.Epoch
	return reply, true
}

// areAllEpochsStopped reports whether each epoch of the name of change has stopped by itself, or is fenced in every range.
func (t *Table) areAllEpochsStopped(change *OpenChange) bool {
	// A recovery by release 0.4 may have lost later epochs of a name, and format version 2 evicted open names.
	if current, exists := t.Writers.Find(change.Name); exists {
		return current.State != wire.WriterAlive && (current.ArePriorEpochsInactive || current.UnfencedEpoch == 0) && !t.mayLackEntry(current.Epoch)
	}
	return change.NodeFence == 0 || change.NodeFence > t.LastUntrackedEpoch && !t.mayLackEntry(change.NodeFence)
}

// applyWriterOpen issues at most one epoch for each OpenID.
func (t *Table) applyWriterOpen(change *OpenChange) wire.CommandReply {
	if change.IsWithdrawal {
		t.applyWithdrawal(change)
		return wire.CommandReply{IsDone: true}
	}
	if refusal := t.checkStandbyOpen(change); refusal != nil {
		return *refusal
	}
	if reply, isDecided := t.checkWriterOpen(change); isDecided {
		return reply
	}
	current := t.Writers.Get(change.Name)
	if current.IsRetired && !change.IsRetirement {
		return wire.NewFailure(wire.StatusFenced, "writer name %q is retired", change.Name)
	}
	next := Entry{
		Epoch: t.LastWriterEpoch + 1, IsRetired: change.IsRetirement, LeaseMilliseconds: change.LeaseMilliseconds, UnfencedEpoch: current.UnfencedEpoch,
		IsRecovered: current.IsRecovered, RecoveredLeaseMilliseconds: current.RecoveredLeaseMilliseconds,
	}
	// Any other predecessor is fenced by the client, and so not by an open that has failed.
	if current.LeaseMilliseconds > 0 || change.IsRetirement && current.isOpen() {
		next.UnfencedEpoch = cmp.Or(current.UnfencedEpoch, current.Epoch)
	}
	next.WasAbandoned = change.Guard != nil && current.isAbandoned()
	if guard := change.Guard; guard != nil && guard.IsTool {
		next.IsTool, next.ResumableEpoch, next.RetryID = true, t.findResumableEpoch(change), current.RetryID
	} else if guard != nil {
		next.RetryID = guard.RetryID
		next.IsUnconfirmed = guard.CanConfirm && t.formatVersion >= wire.FormatVersion5
		next.IsRenewed = next.IsUnconfirmed
	}
	if t.formatVersion >= wire.FormatVersion4 {
		next.WasOpen = t.formatVersion == wire.FormatVersion4 && current.Epoch != 0 && current.isPersistent() && next.isPersistent()
		next.ArePriorEpochsInactive = t.areAllEpochsStopped(change)
	}
	if !t.reserveWriterEntry(change.Name, next) {
		reply := wire.NewFailure(wire.StatusInvalid, "open and retired writer names exceed the limit of %d bytes", t.getMaxWriterBytes())
		if change.Guard != nil {
			reply.Status = wire.StatusNoSpace
		}
		return reply
	}
	t.LastWriterEpoch = next.Epoch
	t.setWriter(change.Name, next)
	if change.OpenID != 0 {
		t.addRecentOpen(RecentOpen{OpenID: change.OpenID, Epoch: next.Epoch})
	}
	return t.describeOpen(change.Name)
}

// describeOpen returns the reply to the open that got the last epoch of name.
func (t *Table) describeOpen(name string) wire.CommandReply {
	current := t.Writers.Get(name)
	return wire.CommandReply{IsDone: true, Epoch: current.Epoch, NeedsConfirmation: current.IsRenewed, Adoptions: t.listAdoptions(name)}
}
