package writers

import (
	"log/slog"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Host is the node's table of fences.
type Host interface {
	// FenceWriters makes the nodes refuse the epochs below the epochs in fences.
	FenceWriters(fences []record.Writer)
	// ForgetWriters takes one step of a pass that lets the nodes, if they are short of space, drop fences that isForgettable accepts.
	// It reports whether that has ended the pass. listOpen returns the open epochs within its bounds.
	ForgetWriters(maxEpoch uint64, isForgettable func(fence record.Writer) bool, listOpen func(firstEpoch, lastEpoch uint64) []record.Writer) bool
	// GetWriterFence returns the lowest epoch of name that this node accepts, or zero if it has no entry. The node knows every fence
	// that a quorum of every range had stored before the loop time completeAt.
	GetWriterFence(name string) (epoch uint64, completeAt time.Duration)
	// HasForgottenWriters reports whether this node may have dropped the fence of a name.
	HasForgottenWriters() bool
}

// Leader is what a Registry needs of the controller's leader.
type Leader interface {
	// GetRing returns the applied ring.
	GetRing() *ring.Ring
	// GetStepInterval returns the least time between two steps whose cost grows with the node count.
	GetStepInterval() time.Duration
	// ProposeChange passes done the result of change once it is applied, or the failure to propose it. An empty change
	// proves leadership. It does not call done if the leader stops first.
	ProposeChange(change Change, done func(wire.CommandReply))
	// ListReportingNodes returns the members that have a session with a recent heartbeat, and the count of half of the members.
	ListReportingNodes() (reporting []ring.NodeID, requiredCount int)
	// HasRecentQuorum is false from about the earliest time at which a successor can be elected. The leader then still renews leases, but
	// answers StatusUnavailable, so that the clients repeat their renewals through other nodes before a successor ends those leases.
	HasRecentQuorum() bool
	// HasAnnouncedToAll reports whether the leader's first announcement to each member has started.
	HasAnnouncedToAll() bool
	// IsNodeIntact reports whether node id reports, on the disk that the ring has admitted.
	IsNodeIntact(id ring.NodeID) bool
	// FindSession returns the session of node id, with a nil connection if it has none.
	FindSession(id ring.NodeID) (connection eventloop.Connection, progress *FenceProgress, isAdmitted bool)
	// QueryNode sends command to the node at address, once few other queries are open.
	QueryNode(address string, command *wire.Command, timeout time.Duration, done func(*wire.CommandReply, error))
}

// Config holds the dependencies and settings of a Registry.
type Config struct {
	Loop   eventloop.Loop
	Logger *slog.Logger
	// Table is the applied state. The Registry only reads it.
	Table             *Table
	Host              Host
	Leader            Leader
	HeartbeatInterval time.Duration
}

// Registry runs the commands on writer names in one leader's term, times their leases, and spreads their fences.
type Registry struct {
	Config
	changes    *changeQueue
	leases     *leaseTable
	watches    *writerWatches
	fences     *fenceTracker
	openFences *openFencer
	startedAt  time.Duration
	// closingWriters have a close that is not applied yet. Its hedges must not lengthen the queue that has made it late.
	closingWriters map[Identity]bool
	// hasAllFences means that Host has every confirmed fence.
	hasAllFences bool
	// hasLoadedNames means that loadNames has ended.
	hasLoadedNames bool
	isStopped      bool
}

type replyFunc = func(wire.CommandReply)

// NewRegistry starts a Registry for a new leader.
func NewRegistry(config Config) *Registry {
	r := &Registry{Config: config, startedAt: config.Loop.Now(), closingWriters: map[Identity]bool{}}
	r.leases, r.watches, r.fences = newLeaseTable(r), newWriterWatches(r), &fenceTracker{registry: r, sequences: map[string]uint64{}}
	r.changes, r.openFences = &changeQueue{registry: r}, &openFencer{registry: r, waiters: map[record.Writer]replyFunc{}}
	(&adoptionSweep{registry: r}).scheduleQuery()
	r.LoadNames()
	return r
}

// Stop follows the end of the leader's term.
func (r *Registry) Stop() { r.isStopped = true }

// RunCommand calls done with the reply to command, unless the leader stops first.
func (r *Registry) RunCommand(command wire.Command, done func(wire.CommandReply)) {
	switch command.Action {
	case wire.ActionOpenWriter, wire.ActionRetireWriter:
		r.openWriter(command, done)
	case wire.ActionRenewLease:
		if command.NeedsFences && r.renewEpoch(Identity(command.Writer)) == wire.StatusOK {
			r.openFences.fenceOpen(command.Writer, done)
		} else {
			r.renewLease(Identity(command.Writer), command.IsConfirmation, done)
		}
	case wire.ActionCloseWriter:
		r.closeWriter(command, done)
	case wire.ActionCheckFences:
		done(r.checkFences(command.Writers))
	case wire.ActionAdopt:
		r.adoptWriter(command, done)
	case wire.ActionWatchWriters:
		r.watchWriters(command, done)
	case wire.ActionGetStandby, wire.ActionSaveStandby, wire.ActionPromote:
		r.runStandbyCommand(command, done)
	case wire.ActionSkipVersions:
		r.skipVersions(command, done)
	case wire.ActionListWriters, wire.ActionListAdoptions:
		r.Leader.ProposeChange(Change{}, func(reply wire.CommandReply) {
			if reply.Status == wire.StatusOK && command.Action == wire.ActionListWriters {
				r.listWriters(&command, &reply)
			} else if reply.Status == wire.StatusOK {
				// One of the two lists is empty: the promotion moves the second to the first.
				if reply.Adoptions = slices.Concat(r.Table.Adoptions, r.Table.Standby.Adoptions); command.NeedsRetiredNames {
					reply.RetiredNames, reply.Epoch = r.Table.getWriterIndex().retiredNames.Keys(), r.Table.LastWriterEpoch
				}
			}
			done(reply)
		})
	default:
		done(wire.NewFailure(wire.StatusInvalid, "unknown action %q", command.Action))
	}
}

// HandleChange follows a change that the Table has applied without a refusal.
func (r *Registry) HandleChange(change *Change) {
	r.changes.lastApplied = change.Batch
	names := change.ListNames()
	for _, name := range names {
		r.leases.handleChange(name)
		r.fences.updateFence(name)
	}
	r.watches.handleChange(names)
}

// HandleTick must be called a few times in each heartbeat interval.
func (r *Registry) HandleTick() {
	r.fences.scheduleStep()
	r.fences.forgetEndedNames()
}

// HasPendingFences reports whether the fence of an ended epoch may be unconfirmed.
func (r *Registry) HasPendingFences() bool { return r.fences.pending.Len() > 0 || !r.hasLoadedNames }

// LoadNames restarts the lease of every name, and sends each fence that is unconfirmed.
func (r *Registry) LoadNames() { r.loadNames(0) }

// loadNames is LoadNames for the names that have last changed after cursor. It takes one page at a time, since the loop also serves data.
func (r *Registry) loadNames(cursor uint64) {
	var names []string
	next := r.Table.getWriterIndex().changes.VisitPage(cursor, func(_ uint64, event wire.WriterEvent) { names = append(names, event.Name) })
	// A replica that has restarted or got a snapshot has not applied every entry itself.
	r.Table.FenceNames(r.Host, names)
	for _, name := range names {
		// The nodes, which forward the renewals, need up to a heartbeat interval to follow an announcement.
		r.leases.restartLease(name, r.HeartbeatInterval)
		r.fences.updateFence(name)
	}
	if r.hasLoadedNames = next == 0; !r.hasLoadedNames {
		r.Loop.After(time.Millisecond, func() {
			if !r.isStopped {
				r.loadNames(next)
			}
		})
	}
}
