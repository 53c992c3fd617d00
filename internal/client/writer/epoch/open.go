package epoch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// minConnectDelay is the first wait for a connection to any node.
	minConnectDelay = 500 * time.Microsecond
	// maxInterruptedOpens bounds Registry.interruptedOpens.
	maxInterruptedOpens = 256
)

// PreemptedError is the failure of an open whose name is at Epoch instead of Options.CheckedEpoch.
type PreemptedError struct{ Epoch uint64 }

func (e PreemptedError) Error() string {
	return fmt.Sprintf("the name was opened during the check for a live process, and is at epoch %d", e.Epoch)
}

// opening gets an epoch for a name, and then fences the lower epochs.
type opening struct {
	registry *Registry
	// request is sent in every attempt, under a new RequestID. Its OpenID changes with its SeenEpoch.
	request wire.OpenWriter
	options Options
	// done is nil once it has been called.
	done         func(*Epoch, record.Adoptions, error)
	timer        eventloop.Timer
	connectDelay time.Duration
	// isSent is set once a request has been sent. sendTime is when the first with the present OpenID was.
	isSent   bool
	sendTime time.Duration

	epoch *Epoch
	// adoptions came with epoch.
	adoptions record.Adoptions
	// needsConfirmation is wire.OpenWriterReply.NeedsConfirmation.
	needsConfirmation bool
	fenceDeadline     time.Duration
	fenceStates       map[ring.NodeID]fenceState
	// outstandingCount is the number of nodes in fenceOutstanding.
	outstandingCount int
	// awaitedNode is the last that awaitsReachableNode has found. It spares most replies a search of all nodes.
	awaitedNode ring.NodeID
	// ownNodes, unless nil, are the only nodes that the open fences itself. isFencedByLeader is wire.CommandReply.HasFencedQuorums.
	ownNodes                           []ring.NodeID
	isAwaitingLeader, isFencedByLeader bool
	// arePredecessorsStopped is the controller's answer, for which the next query starts at nextQueryAt.
	arePredecessorsStopped bool
	nextQueryAt            time.Duration
	cancelQuery            func(cause error)
}

type fenceState uint8

const (
	fenceUnsent fenceState = iota
	fenceOutstanding
	fenceFailed
	fenceDone
)

// Open gets a new epoch for name and fences its predecessors. done also gets the adoptions from and to the name. It retries until
// it calls done, never before it returns. cancel fails it with cause, unless it only
// awaits its confirmation: it then succeeds at once. After a request has been sent, that error matches ErrOutcomeUnknown, and the
// Registry withdraws the open. The Session must have a ring.
func (r *Registry) Open(name string, options Options, done func(*Epoch, record.Adoptions, error)) (cancel func(cause error)) {
	o := &opening{registry: r, request: r.newOpenRequest(name, options), options: options, done: done}
	if options.CheckedEpoch != nil {
		o.request.Guard.SeenEpoch = *options.CheckedEpoch
	}
	o.start()
	return o.cancel
}

func (o *opening) start() {
	switch r := o.registry; {
	case !o.needsEpoch():
	case r.isUpgradeUnfinished():
		o.setTimer(control.RetryDelay, o.start)
	case o.options.Epoch == 0:
		o.requestEpoch()
	default:
		r.loop.Defer(func() {
			o.handleEpoch(&wire.OpenWriterReply{Epoch: o.options.Epoch, Adoptions: o.options.Adoptions}, r.loop.Now())
		})
	}
}

// newOpenRequest continues an interrupted open with the same condition. That one may have
// advanced the name to an epoch that no Writer has used, which must not fail its own retry.
func (r *Registry) newOpenRequest(name string, options Options) wire.OpenWriter {
	for index, interrupted := range r.interruptedOpens {
		if options.IsConditional && interrupted.Name == name && interrupted.ExpectedEpoch == options.ExpectedEpoch && interrupted.Lease == options.Lease {
			r.interruptedOpens = slices.Delete(r.interruptedOpens, index, index+1)
			return interrupted
		}
	}
	request := wire.OpenWriter{
		Name: name, OpenID: r.drawID(), Lease: options.Lease, IsConditional: options.IsConditional, ExpectedEpoch: options.ExpectedEpoch,
		Guard: wire.OpenGuard{SeenEpoch: options.ExpectedEpoch, IsTool: options.IsTool, CanConfirm: true},
	}
	if options.IsConditional {
		request.Guard.RetryID = cmp.Or(options.RetryID, request.OpenID)
	}
	return request
}

func (r *Registry) drawID() uint64 { return r.loop.Random().Uint64() | 1 }

func (o *opening) cancel(cause error) {
	r := o.registry
	if o.done == nil {
		return
	}
	if o.epoch != nil && o.epoch.isOpened {
		// The confirmation may have committed, so the open must not fail any more.
		o.finish(o.epoch, nil)
		return
	}
	// A retry gets another OpenID, so that it has neither the epoch that is withdrawn, nor the withdrawal's fence.
	if o.epoch != nil {
		if unfenced := o.findUnfencedRange(); unfenced != nil && !o.isAwaitingLeader && !o.isFencedByLeader {
			cause = fmt.Errorf("slots %d-%d have no quorum that has fenced the name's earlier writer, which may still save there: %w", unfenced.First, unfenced.Last, cause)
		}
		o.epoch.Close(func() {})
		o.request.OpenID = r.drawID()
	} else if o.isSent {
		r.control.WithdrawOpen(wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: o.request.Name}, OpenID: o.request.OpenID, IsUnused: true}, func() {})
		o.request.OpenID = r.drawID()
	} else if r.isUpgradeUnfinished() {
		cause = fmt.Errorf("a client of this release writes only once every node runs it, and ringkv status names those that do not: %w", cause)
	}
	if o.request.IsConditional {
		r.interruptedOpens = append(r.interruptedOpens[max(0, len(r.interruptedOpens)+1-maxInterruptedOpens):], o.request)
	}
	if o.isSent {
		cause = outcome.MarkUnknown(cause)
	}
	o.finish(nil, cause)
}

func (o *opening) finish(opened *Epoch, err error) {
	if done := o.done; done != nil {
		if o.done = nil; o.cancelQuery != nil {
			o.cancelQuery(session.ErrClosed)
		}
		done(opened, o.adoptions, err)
	}
}

func (o *opening) setTimer(delay time.Duration, callback func()) {
	if o.timer != nil {
		o.timer.Stop()
	}
	o.timer = o.registry.loop.After(delay, callback)
}

func (o *opening) needsEpoch() bool {
	return o.done != nil && o.epoch == nil && !o.registry.isClosed
}

// requestEpoch asks a random node. A duplicate request gets the same epoch.
func (o *opening) requestEpoch() {
	if !o.needsEpoch() {
		return
	}
	r := o.registry
	// A request waits for a connection, so that a cancellation before that has a known outcome.
	r.session.Connect(r.control.ChooseNode())
	id := r.control.ChooseNodeAmong(r.session.IsConnected)
	// The open follows the withdrawal of an earlier one, since it records the state that a withdrawal of its own restores.
	if id == 0 || r.control.IsWithdrawing(o.request.Name) {
		o.connectDelay = min(control.RetryDelay, 2*o.connectDelay+minConnectDelay)
		o.setTimer(o.connectDelay, o.requestEpoch)
		return
	}
	request, now := o.request, r.loop.Now()
	o.isSent, o.sendTime = true, cmp.Or(o.sendTime, now)
	r.requests.SendRequest(id, func(requestID uint64) wire.Message {
		request.RequestID = requestID
		return &request
	}, func(message wire.Message) {
		if request.OpenID == o.request.OpenID {
			o.handleEpoch(message, now)
		}
	})
	o.setTimer(r.control.GetHedgeDelay(o.sendTime), o.requestEpoch)
}

func (o *opening) handleEpoch(message wire.Message, sentAt time.Duration) {
	if !o.needsEpoch() {
		return
	}
	reply, isReply := message.(*wire.OpenWriterReply)
	if !isReply {
		reply = &wire.OpenWriterReply{Status: wire.StatusUnknown}
	}
	switch r := o.registry; reply.Status {
	case wire.StatusOK:
		r.control.RecordAnswer(sentAt)
		o.epoch = r.addEpoch(record.Writer{Name: o.request.Name, Epoch: reply.Epoch}, o.options)
		o.adoptions = reply.Adoptions
		if o.needsConfirmation = reply.NeedsConfirmation; o.options.Lease > 0 || o.needsConfirmation {
			o.epoch.startRenewals()
		}
		o.fenceDeadline = r.loop.Now() + r.fenceTimeout
		o.nextQueryAt = o.fenceDeadline
		o.fenceStates = map[ring.NodeID]fenceState{}
		o.requestLeaderFences()
		o.sendFences()
	case wire.StatusPreempted:
		// A name that the controller has evicted has no live process.
		if o.options.CheckedEpoch != nil && reply.Epoch != 0 {
			o.finish(nil, PreemptedError{Epoch: reply.Epoch})
			return
		}
		r.control.RecordAnswer(sentAt)
		o.request.OpenID, o.request.Guard.SeenEpoch, o.sendTime = r.drawID(), reply.Epoch, 0
		o.requestEpoch()
	case wire.StatusOverloaded:
		// The next hedge repeats the request.
	case wire.StatusNoSpace:
		o.finish(nil, fmt.Errorf("%w: the controller holds the maximum of open and retired writer names; close some, or use a name that it holds", session.ErrTooLarge))
	case wire.StatusFenced:
		o.finish(nil, o.newFencedError(reply.Epoch))
	case wire.StatusStandby:
		o.finish(nil, session.ErrStandby)
	case wire.StatusDenied:
		o.finish(nil, fmt.Errorf("%w: the credential does not cover this writer name", session.ErrDenied))
	case wire.StatusInvalid:
		o.finish(nil, fmt.Errorf("the controller rejected the name %q as invalid", o.request.Name))
	default:
		o.setTimer(control.RetryDelay, o.requestEpoch)
	}
}

// newFencedError describes the controller's refusal of a name that is at currentEpoch.
func (o *opening) newFencedError(currentEpoch uint64) error {
	switch {
	case currentEpoch != 0:
		return fmt.Errorf("%w: the name was opened again, retired or adopted, and is at epoch %d", outcome.ErrFenced, currentEpoch)
	case o.request.IsConditional:
		return fmt.Errorf("%w: the name is retired, or is not at epoch %d", outcome.ErrFenced, o.request.ExpectedEpoch)
	default:
		return fmt.Errorf("%w: the name is retired", outcome.ErrFenced)
	}
}

// sendFences runs periodically, past the end of Open if necessary, until every
// range has a quorum that refuses the predecessors.
func (o *opening) sendFences() {
	r := o.registry
	if o.isFencedByLeader && !o.isAnnounced() && r.loop.Now() >= o.fenceDeadline {
		o.ownNodes = nil
	}
	if o.epoch.stopCause == nil && !o.isAwaitingLeader {
		nodes := r.session.GetRing().Nodes
		for index := range nodes {
			id := nodes[index].ID
			if state := o.fenceStates[id]; state != fenceDone && state != fenceOutstanding && nodes[index].State.IsRunning() && (o.ownNodes == nil || slices.Contains(o.ownNodes, id)) {
				o.sendFence(id)
			}
		}
	}
	o.checkFences()
	switch {
	case o.done != nil && !o.epoch.isOpened:
		if o.findUnfencedRange() == nil {
			o.fenceDeadline = min(o.fenceDeadline, r.loop.Now()+wire.MaxSurplusFenceWait)
		}
		o.queryPredecessors()
		o.setTimer(control.RetryDelay, o.sendFences)
	case o.epoch.stopCause == nil && o.findUnfencedRange() != nil:
		o.setTimer(r.fenceTimeout, o.sendFences)
	}
}

// queryPredecessors asks the controller whether the open needs the fences that it lacks. An Options.Epoch may be one that has ended.
func (o *opening) queryPredecessors() {
	loop := o.registry.loop
	if o.cancelQuery != nil || loop.Now() < o.nextQueryAt || o.options.Epoch != 0 || o.ownNodes != nil {
		return
	}
	o.cancelQuery = o.epoch.RunCommand(o.epoch.newRenewalCommand(), func(reply *wire.CommandReply, err error) {
		if errors.Is(err, outcome.ErrFenced) {
			o.epoch.MarkFenced()
		}
		o.cancelQuery, o.nextQueryAt, o.arePredecessorsStopped = nil, loop.Now()+control.HedgeDelay, err == nil && reply.ArePredecessorsStopped
	})
}

func (o *opening) sendFence(id ring.NodeID) {
	o.fenceStates[id] = fenceOutstanding
	o.outstandingCount++
	o.epoch.sendFence(id, !o.options.IsTool, func(reply *wire.FenceReply) {
		o.fenceStates[id] = fenceFailed
		if reply != nil && reply.Status == wire.StatusOK {
			o.fenceStates[id] = fenceDone
			o.epoch.countEmptyOutboxes(reply.EmptyOutboxEpochs)
		} else if reply != nil && reply.Status == wire.StatusNoSpace && o.done != nil {
			o.epoch.Stop(fmt.Errorf("%w: node %d holds the maximum of writer names; use a name that was opened before", session.ErrTooLarge, id))
		}
		o.outstandingCount--
		o.checkFences()
	})
}

// checkFences ends Open once no predecessor can save a write. Until fenceDeadline it also waits for the other reachable nodes.
func (o *opening) checkFences() {
	if o.done == nil || o.epoch.isOpened {
		return
	}
	if cause := o.epoch.stopCause; cause != nil {
		o.epoch.Close(func() {})
		o.finish(nil, outcome.MarkUnknown(cause))
	} else if o.arePredecessorsStopped || (o.registry.loop.Now() >= o.fenceDeadline || !o.awaitsReachableNode()) && o.findUnfencedRange() == nil {
		if o.epoch.isOpened = true; o.needsConfirmation {
			o.epoch.confirmOpen(func() { o.finish(o.epoch, nil) })
		} else {
			o.finish(o.epoch, nil)
		}
	}
}

func (o *opening) awaitsReachableNode() bool {
	if o.outstandingCount == 0 {
		return false
	}
	isAwaited := func(id ring.NodeID) bool {
		return o.fenceStates[id] == fenceOutstanding && !o.registry.session.IsSuspected(id)
	}
	if isAwaited(o.awaitedNode) {
		return true
	}
	// The last fence to be sent tends to be the last one answered.
	for _, node := range slices.Backward(o.registry.session.GetRing().Nodes) {
		if isAwaited(node.ID) {
			o.awaitedNode = node.ID
			return true
		}
	}
	return false
}

// findUnfencedRange returns a range in which no quorum has confirmed the fence, or nil.
func (o *opening) findUnfencedRange() *ring.Range {
	if o.isFencedByLeader && o.isAnnounced() {
		return nil
	}
	return o.registry.session.GetRing().FindRangeWithoutQuorum(func(id ring.NodeID) bool { return o.fenceStates[id] == fenceDone })
}
