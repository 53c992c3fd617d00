// Package epoch is the life cycle of a writer name's epoch in a client: its open and fences (open.go), its lease (lease.go),
// the checks that tell an idle writer of a fence (check.go), and its end. It knows nothing of keys.
//
// For example, zone-1 restarts and gets epoch 8. Its open returns once a quorum of every range refuses epoch 7. The old
// process, if it still runs, gets StatusFenced for its next write or check, and its Epoch stops with ErrFenced.
package epoch

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Config configures a Registry.
type Config struct {
	Loop     eventloop.Loop
	Session  *session.Session
	Control  *control.Client
	Requests *flow.Table
	// FenceTimeout bounds the wait of an open for the nodes that it does not need, and separates two checks of an epoch.
	FenceTimeout time.Duration
	// MaxOwnFences is the number of nodes past which an open leaves its fences to the controller's leader.
	MaxOwnFences int
}

// Registry holds the epochs of one Session, from the controller's answer until their Close.
type Registry struct {
	loop         eventloop.Loop
	session      *session.Session
	control      *control.Client
	requests     *flow.Table
	fenceTimeout time.Duration
	maxOwnFences int
	epochs       []*Epoch
	// hasEpochCheckTimer is set while a check of epochs is scheduled.
	hasEpochCheckTimer bool
	// unannouncedNodes have lost the connection that told them of epochs.
	unannouncedNodes []ring.NodeID
	// interruptedOpens holds the most recent conditional opens that were cancelled, oldest first.
	interruptedOpens []wire.OpenWriter
	isClosed         bool
}

// NewRegistry returns an empty Registry.
func NewRegistry(config Config) *Registry {
	return &Registry{
		loop: config.Loop, session: config.Session, control: config.Control, requests: config.Requests, fenceTimeout: config.FenceTimeout, maxOwnFences: config.MaxOwnFences,
	}
}

// Close ends the opens that wait for an epoch, and closes every Epoch.
func (r *Registry) Close() {
	for r.isClosed = true; len(r.epochs) > 0; {
		r.epochs[0].Close(func() {})
	}
}

// HandleRing stops the epochs that precede the incarnation of current. A recovery closes every connection, so
// that ring arrives before any node's refusal.
func (r *Registry) HandleRing(current *ring.Ring) {
	for _, e := range r.epochs {
		if e.identity.Epoch < current.Recovery.FirstWriterEpoch {
			e.Stop(fmt.Errorf("%w: saved writes of name %q may be lost; reopen it at epoch %d, and scan its keys", outcome.ErrRecovered, e.identity.Name, e.identity.Epoch))
		}
	}
}

// isUpgradeUnfinished reports whether a node may still run a release that stores neither former owners nor delta records.
// An open waits for the end of that, and a ring's format never falls, so no write needs this check.
func (r *Registry) isUpgradeUnfinished() bool {
	return r.session.GetRing().FormatVersion < wire.FormatVersion5
}

// Options is the part of writer.Options that concerns the epoch. That type describes the fields.
type Options struct {
	Epoch, ExpectedEpoch, RetryID               uint64
	CheckedEpoch                                *uint64
	Adoptions                                   record.Adoptions
	Lease                                       time.Duration
	IsConditional, IsTool, RefusesEphemeralKeys bool
	HasCrashed, ShouldKeepLease                 func() bool
}

// Epoch is one opening of a writer name.
type Epoch struct {
	registry *Registry
	identity record.Writer
	options  Options
	// stopRenewals does nothing before startRenewals.
	stopRenewals func()
	// isRegistered is set while the Epoch is in Registry.epochs.
	isRegistered bool
	// isOpened is set once the open can no longer fail, and isUnconfirmed during confirmOpen.
	isOpened, isUnconfirmed bool
	// emptyOutboxCounts has, for each range epoch, the voters that found no key in the name's outbox at their fence. It is nil once taken.
	emptyOutboxCounts map[uint64]uint8
	// stopCause is set once the writer is fenced or closed. stopped is closed then, and never before.
	stopCause error
	stopped   chan struct{}
}

// NewNameless returns the Epoch of record.NamelessWriter, which needs no open, no check and no Close.
func (r *Registry) NewNameless() *Epoch {
	return &Epoch{registry: r, identity: record.NamelessWriter, stopped: make(chan struct{}), stopRenewals: func() {}}
}

func (r *Registry) addEpoch(identity record.Writer, options Options) *Epoch {
	added := &Epoch{
		registry: r, identity: identity, options: options, isRegistered: true, emptyOutboxCounts: map[uint64]uint8{}, stopped: make(chan struct{}), stopRenewals: func() {},
	}
	r.epochs = append(r.epochs, added)
	r.scheduleEpochChecks()
	return added
}

// Close stops e and tells the controller. It then calls failOperations, and tells the nodes after the messages of that.
func (e *Epoch) Close(failOperations func()) {
	r := e.registry
	if !e.isRegistered {
		return
	}
	index := slices.Index(r.epochs, e)
	invariant.Check(index >= 0, "the registered epoch %v is not in its registry", e.identity)
	r.epochs, e.isRegistered = slices.Delete(r.epochs, index, index+1), false
	// The renewals go on until the controller has the close, so that a late one does not make the name lapse.
	stopRenewals := e.stopRenewals
	e.stopRenewals = func() {}
	e.Stop(fmt.Errorf("writer %q is %w", e.identity.Name, session.ErrClosed))
	r.control.CancelCommands(e, e.stopCause)
	r.control.WithdrawOpen(e.newCloseCommand(), stopRenewals)
	failOperations()
	for _, node := range r.session.GetRing().Nodes {
		r.session.SendAfterEarlier(node.ID, &wire.CloseWriter{Writer: e.identity})
	}
}

func (e *Epoch) countEmptyOutboxes(rangeEpochs []uint64) {
	for index := 0; index < len(rangeEpochs) && e.emptyOutboxCounts != nil; index++ {
		e.emptyOutboxCounts[rangeEpochs[index]]++
	}
}

// TakeEmptyOutboxCounts returns how many voters of each range epoch have found no key in the name's own outbox. A later call returns nil.
func (e *Epoch) TakeEmptyOutboxCounts() (counts map[uint64]uint8) {
	counts, e.emptyOutboxCounts = e.emptyOutboxCounts, nil
	return counts
}

// IsFenced reports whether e is stopped, and not closed.
func (e *Epoch) IsFenced() bool { return e.stopCause != nil && e.isRegistered }

// IsUnconfirmed reports whether the writer must send no write yet, because the controller has not committed its open.
func (e *Epoch) IsUnconfirmed() bool { return e.isUnconfirmed }

// GetStopCause is Err for a caller on the loop.
func (e *Epoch) GetStopCause() error { return e.stopCause }

// GetIdentity returns the writer's name and epoch.
func (e *Epoch) GetIdentity() record.Writer { return e.identity }

// IsStopped reports whether the writer is closed, or knows that it is fenced.
func (e *Epoch) IsStopped() bool { return e.stopCause != nil }

// MarkFenced stops the writer. Each key fails at its next reply or deadline, so
// that an attempt that is about to be refused still fails definitely.
func (e *Epoch) MarkFenced() {
	if e.stopCause == nil {
		e.Stop(fmt.Errorf("%w: name %q was opened again, retired or adopted after epoch %d, or its lease lapsed", outcome.ErrFenced, e.identity.Name, e.identity.Epoch))
	}
}

// Stop sets stopCause, unless the writer has one.
func (e *Epoch) Stop(cause error) {
	if e.stopCause == nil {
		e.stopCause = cause
		close(e.stopped)
		e.stopRenewals()
	}
}

// Done returns a channel that is closed once the writer IsStopped. It may be called from any goroutine.
func (e *Epoch) Done() <-chan struct{} { return e.stopped }

// Err returns the first cause that stopped the writer, or nil. It may be called from any goroutine.
func (e *Epoch) Err() error {
	select {
	case <-e.stopped:
		return e.stopCause
	default:
		return nil
	}
}
