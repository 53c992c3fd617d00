package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Proposer decides what a Proposal writes. HandleResult ends the Proposal: its record is saved, or it has failed for good.
type Proposer interface {
	Handler
	// HandleNewest gets the answer to each Proposal.Prepare, and to its repetition after a preempted write. It is a promise
	// if its status is wire.StatusOK, and otherwise a read of a saved record. The Proposal then waits for Prepare, Write or Stop.
	HandleNewest(reply *wire.PrepareReply)
	// HidesOutcome reports whether HandleNewest would end with an unknown outcome for reply, if a node has appended the last Write.
	HidesOutcome(reply *wire.PrepareReply) bool
}

// Query is the part of a wire.Prepare that a Proposer chooses.
type Query struct {
	Mode                   record.AcquireMode
	NeedsValue, IsReadOnly bool
}

// Proposal runs both phases for one key as record.NamelessWriter, with the routing, hedges and backoff of any write.
// A key has at most one at a time.
type Proposal struct {
	Proposer
	operation Operation
	writer    *Writer
	query     Query
	// isWaiting is set until the Proposer's next call.
	isWaiting     bool
	mayBeAppended bool
}

// NewProposal returns a Proposal for key, which starts with Prepare.
func (d *Dispatcher) NewProposal(key string, proposer Proposer) *Proposal {
	p := &Proposal{Proposer: proposer, writer: d.nameless, isWaiting: true}
	p.operation = Operation{Kind: KindProposal, Key: key, Handler: p}
	return p
}

// getProposal returns the Proposal that leads q, or nil.
func (q *keyQueue) getProposal() *Proposal {
	if q.head == nil || q.head.Kind != KindProposal {
		return nil
	}
	return q.head.Handler.(*Proposal)
}

func (p *Proposal) getQueue() *keyQueue { return p.writer.keys.findQueue(p.operation.Key) }

// Prepare runs phase 1, or a read.
func (p *Proposal) Prepare(query Query) {
	if p.query, p.isWaiting = query, false; p.operation.sequence == 0 {
		p.writer.Submit(&p.operation)
	} else {
		p.getQueue().Advance()
	}
}

func (p *Proposal) fillPrepare(prepare *wire.Prepare) {
	prepare.Mode, prepare.NeedsValue, prepare.IsReadOnly = p.query.Mode, p.query.NeedsValue, p.query.IsReadOnly
	prepare.HasPriority = prepare.HasPriority && !prepare.IsReadOnly
}

// handleNewest passes reply to the Proposer, once the queue has finished with it.
func (p *Proposal) handleNewest(q *keyQueue, reply wire.PrepareReply) {
	p.mayBeAppended, p.isWaiting = p.mayBeAppended || q.batch.isUncertain(), true
	q.clearBatch()
	q.startRound()
	q.key.setTransactional(reply.Newest.Transactional)
	q.batch.setPrepared(&reply.Newest)
	p.writer.dispatcher.loop.Defer(func() {
		if !p.operation.isDone {
			p.HandleNewest(&reply)
		}
	})
}

// Write runs phase 2 for written, whose version is in the generation that HandleNewest got last. If that is preempted, it prepares with query.
func (p *Proposal) Write(written record.Record, query Query) {
	q := p.getQueue()
	p.query, p.isWaiting = query, false
	q.batch.setFinalRecords(&p.operation, p.writer.newSequence(), written, nil, p.writer.dispatcher.loop.Now())
	q.batch.chainRecord(q.key)
	q.key.setVersion(written.Version)
	q.Advance()
}

// IsUncertain reports whether a node may have appended the record of a Write since the last TakeUncertainty. p must not have ended.
func (p *Proposal) IsUncertain() bool { return p.mayBeAppended || !p.writer.CanWithdraw(&p.operation) }

// TakeUncertainty reports whether a node may have appended the record of a Write since the last call. Call it in HandleNewest, or after Stop.
func (p *Proposal) TakeUncertainty() (mayBeAppended bool) {
	mayBeAppended, p.mayBeAppended = p.mayBeAppended, false
	return mayBeAppended
}

// Stop ends p without a result.
func (p *Proposal) Stop() {
	w, operation := p.writer, &p.operation
	if operation.isDone || operation.sequence == 0 {
		return
	}
	operation.isDone = true
	w.incomplete.RemoveOperation()
	w.memory.AddOverheadBytes(-w.getFutureBytes())
	if operation.isSaved {
		p.mayBeAppended = true
		return
	}
	q := p.getQueue()
	p.mayBeAppended = p.mayBeAppended || q.batch.isUncertain()
	q.removeOperation(operation)
	q.startNextBatch(false)
	q.Advance()
}

// PublishSaved calls done once the client's reads reflect saved, which was the newest record at some time after startTime.
func (d *Dispatcher) PublishSaved(saved record.Record, startTime time.Duration, done func()) {
	if d.config.OnSaved == nil {
		done()
	} else {
		d.config.OnSaved(saved, startTime, done)
	}
}
