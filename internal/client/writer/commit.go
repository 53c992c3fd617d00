package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/client/writer/retry"
	"github.com/helmsgate/ringkv/internal/client/writer/values"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Each member of a commit waits in its key's queue, and runs phase 1 there if it must. Once all lead their
// queues with a generation, a queue of the commit's own, the sender, runs phase 2. For example, a commit of {p}/gold and
// {p}/bag waits for an earlier put of the gold, runs phase 1 only for the bag, and then sends both records in one Write. See journal/decisions/atomic-commits.md.
const (
	// maxUncertainProposals bounds the proposals of one commit whose outcome is unknown.
	maxUncertainProposals = 256
	// yieldFactor times the hedge delay is about how long another writer needs to take transactional keys.
	yieldFactor = 6
)

var errOutcomeHidden = errors.New("later writes hide whether the commit was applied")

// commit is the state of an Operation with members.
type commit struct {
	operation *Operation
	members   []Operation
	// sender is set from the first proposal on. Its key has a version while the last proposal is being sent.
	sender *keyQueue
	// batchID is the batch.id of all proposals, whose unanswered Writes add up.
	batchID uint64
	// proposals holds the last one, and the earlier ones that may yet be committed.
	proposals []commitProposal
	// isSending is set while the members wait for the sender.
	isSending bool
	// isUnapplied says that phase 1 has shown, since the last proposal, that none was applied.
	isUnapplied bool
	// laterOwner, unless nil, is a member of an acquisition that has passed to another name since the last proposal.
	laterOwner *MemberError
	results    []Result
	// isChecking is set while checkOwners waits. firstMember, unless nil, is expected to be refused, and runs phase 1 before the others.
	isChecking  bool
	firstMember *Operation
	contention  retry.Contention
	// blocksKeys is set by Operation.BlockKeysOnFailure.
	blocksKeys bool
}

// commitProposal is the members of a commit under one set of versions.
type commitProposal struct {
	records   []record.Record
	results   []Result
	startTime time.Duration
	// replacedExpiryIDs holds the Expiry.ID that each member ends, or zero.
	replacedExpiryIDs []uint64
}

// SetMembers makes o, whose Handler gets the outcome, write two or more members atomically. Their keys must differ and
// have one tag, and their handlers are not called. It may be called from any goroutine, before Reserve.
func (o *Operation) SetMembers(members []Operation) error {
	o.Kind, o.Key = KindCommit, members[0].Key
	totalBytes := 0
	for index := range members {
		totalBytes += len(members[index].Key) + len(members[index].Value)
	}
	if err := checkCommitSize(len(members), totalBytes); err != nil {
		return err
	}
	o.commit = &commit{operation: o, members: members}
	return nil
}

func checkCommitSize(keyCount, totalBytes int) error {
	if keyCount > record.MaxCommitKeys || totalBytes > record.MaxCommitBytes {
		return fmt.Errorf("%w: %d keys with %d bytes exceed the limits of %d and %d", session.ErrTooLarge, keyCount, totalBytes, record.MaxCommitKeys, record.MaxCommitBytes)
	}
	return nil
}

// ListMembers yields the members of o, or o itself if it has none.
func (o *Operation) ListMembers(yield func(*Operation) bool) {
	if o.commit == nil {
		yield(o)
		return
	}
	for index := 0; index < len(o.commit.members) && yield(&o.commit.members[index]); index++ {
	}
}

// FindMemberResult returns the result for key of a saved commit, and reports whether key is a member.
func (o *Operation) FindMemberResult(key string) (Result, bool) {
	for index := 0; o.commit != nil && index < len(o.commit.results); index++ {
		if o.commit.members[index].Key == key {
			return o.commit.results[index], true
		}
	}
	return Result{}, false
}

// countBytes returns the memory of c, which may be nil, and of its members.
func (c *commit) countBytes() int {
	if c == nil {
		return 0
	}
	total := int(unsafe.Sizeof(*c))
	for index := range c.members {
		total += OperationOverheadBytes + len(c.members[index].Key) + c.members[index].countValueBytes()
	}
	return total
}

func (w *Writer) submitCommit(c *commit) {
	var started []*keyQueue
	for index := range c.members {
		member := &c.members[index]
		member.commit, member.sequence, member.submittedAt = c, w.newSequence(), c.operation.submittedAt
		if queue := w.enqueueOperation(member); queue != nil {
			started = append(started, queue)
		}
		if w.keys.findQueue(member.Key).key.isRefused {
			c.firstMember = member
		}
	}
	if w.IsStopped() {
		c.fail(w, w.GetStopCause())
		return
	}
	if c.members[0].getMode() == record.AcquireExplicit {
		c.checkOwners(w)
	}
	for _, queue := range started {
		queue.Advance()
	}
}

func (c *commit) getQueue(w *Writer, index int) *keyQueue {
	return w.keys.findQueue(c.members[index].Key)
}

func (c *commit) findMember(key string) int {
	return slices.IndexFunc(c.proposals[0].records, func(proposed record.Record) bool { return proposed.Key == key })
}

func (c *commit) isUncertain() bool { return c.sender != nil && c.sender.batch.isUncertain() }

// advanceCommit is the start of Advance for a queue that a commit or a member leads. It reports whether q has nothing to send.
func (q *keyQueue) advanceCommit() (isWaiting bool) {
	w, c := q.writer, q.head.commit
	isSender := q == c.sender
	if isSender && !q.key.version.IsZero() || !isSender && !c.isSending && q.key.version.IsZero() && c.canPrepare(q.head) {
		return false
	}
	w.dispatcher.requests.ClearDeadline(&q.waiter)
	if q.head == c.firstMember && !q.key.version.IsZero() {
		c.firstMember = nil
		c.resumeMembers(w)
	}
	switch {
	case isSender && c.isSending:
		c.restart(w)
	case !isSender && !c.isSending && c.areMembersReady(w):
		c.propose(w)
	}
	return true
}

func (c *commit) areMembersReady(w *Writer) bool {
	for index := range slices.Backward(c.members) {
		if queue := c.getQueue(w, index); queue.head != &c.members[index] || queue.key.version.IsZero() {
			return false
		}
	}
	return true
}

// restart follows a preempted proposal. Every member runs phase 1 again, after the preempting writer has had its turn.
func (c *commit) restart(w *Writer) {
	c.isSending, c.isUnapplied, c.laterOwner = false, false, nil
	deadline := w.dispatcher.drawYieldDeadline()
	for index := range c.members {
		queue := c.getQueue(w, index)
		queue.startNextBatch(false)
		w.dispatcher.requests.SetDeadline(&queue.waiter, deadline)
	}
}

// drawYieldDeadline returns when a preempted write of transactional keys may run phase 1. Without the
// wait, a busy owner would preempt every acquisition, whose phase 1 takes several round trips.
func (d *Dispatcher) drawYieldDeadline() time.Duration {
	delay := min(yieldFactor*d.router.GetUsualWriteLimit(), d.router.GetConfig().MaxRetryDelay)
	return d.loop.Now() + eventloop.DrawDuration(d.loop, delay, 2*delay)
}

// propose gives the members their versions and intent chains, and has the sender run phase 2.
func (c *commit) propose(w *Writer) {
	mayBeApplied := c.isUncertain() && !c.isUnapplied
	switch {
	case mayBeApplied && c.laterOwner != nil:
		c.failAfterReplies(w, c.laterOwner)
		return
	case !c.isUncertain() || c.members[0].Kind == KindAcquire:
		// Repeating an acquisition changes no value.
		c.proposals, mayBeApplied = nil, false
	case mayBeApplied && !c.deletesOnly() || len(c.proposals) == maxUncertainProposals:
		c.failAfterReplies(w, errOutcomeHidden)
		return
	}
	count := len(c.members)
	next := commitProposal{records: make([]record.Record, count), results: make([]Result, count), replacedExpiryIDs: make([]uint64, count), startTime: w.dispatcher.loop.Now()}
	for index := range c.members {
		queue := c.getQueue(w, index)
		invariant.Check(queue.head == &c.members[index] && !queue.key.version.IsZero(), "member %q is proposed out of turn, or without a generation", queue.key.name)
		queue.key.setTransactional(true)
		queue.formBatch(next.startTime)
		next.records[index], next.results[index] = queue.batch.record, Result{Version: queue.batch.record.Version, WasLive: queue.key.isLive}
		if mayBeApplied && !queue.key.isLive {
			first := &c.proposals[0]
			next.results[index].WasLive = first.results[index].WasLive && !queue.key.mayHaveExpired(first.replacedExpiryIDs[index], next.startTime)
		}
		if queue.head.Kind.RewritesNewest() {
			next.results[index].Acquired = &next.records[index]
		} else {
			next.replacedExpiryIDs[index] = queue.key.expiryID
		}
		queue.clearBatch()
	}
	for index := range next.records {
		chain, following := next.records[index].Chain, &next.records[(index+1)%count]
		chain.NextKey, chain.NextVersion = following.Key, following.Version
	}
	if err := fitCommitSize(next.records); err != nil {
		c.fail(w, err)
		return
	}
	if c.sender == nil {
		c.sender, c.batchID = &keyQueue{writer: w}, w.newSequence()
		c.sender.appendOperation(c.operation)
		c.sender.waiter = flow.NewWaiter(c.sender)
		c.sender.key = &keyState{slot: ring.HashKey(c.operation.Key), queue: c.sender}
		w.activeQueues.PushBack(&c.sender.activeLink, c.sender)
	}
	c.proposals, c.isSending = append(c.proposals, next), true
	c.sender.batch.setFinalRecords(c.operation, c.batchID, next.records[0], next.records[1:], next.startTime)
	c.sender.key.setVersion(next.records[0].Version)
	c.sender.startRound()
	c.sender.Advance()
}

// deletesOnly reports whether c has only deletes. Had it been applied, its keys would be absent unless another name has
// them, which phase 1 refuses. So its repetition changes nothing.
func (c *commit) deletesOnly() bool {
	return !slices.ContainsFunc(c.members, func(member Operation) bool { return member.Kind != KindDelete })
}

// inspectNewest learns from phase 1 of the member that leads q what became of uncertain
// proposals. It reports true if one was committed, which completes the commit.
func (c *commit) inspectNewest(q *keyQueue, call *ownership.Call, reply *wire.PrepareReply) (isComplete bool) {
	if !c.isUncertain() || c.members[0].Kind == KindAcquire {
		return false
	}
	newest, index := reply.Newest, c.findMember(q.key.name)
	for _, proposed := range c.proposals {
		if newest.ProvesCommit(proposed.records[index].Version) || call.ProvesSave(newest, &proposed.records[index]) {
			c.complete(q.writer, proposed, false)
			return true
		}
	}
	c.isUnapplied = c.isUnapplied || call.ProvesUnappliedCommit(reply, &c.proposals[0].records[index], c.proposals[0].replacedExpiryIDs[index])
	return false
}

// removeMembers takes the commit out of all queues, and returns those that its members led. They
// advance at once, but not within this call, whose caller may be using one.
func (c *commit) removeMembers(w *Writer) (led []*keyQueue) {
	d := w.dispatcher
	for index := range c.members {
		queue := c.getQueue(w, index)
		if queue.head == &c.members[index] {
			led = append(led, queue)
			queue.waiter.StopWaiting()
			d.requests.SetDeadline(&queue.waiter, d.loop.Now())
		}
		queue.removeOperation(&c.members[index])
	}
	if sender := c.sender; sender != nil {
		sender.unlinkOperation(c.operation)
		sender.key.setQueue(nil)
		sender.isRetired = true
		sender.activeLink.Unlink()
		sender.waiter.StopWaiting()
		d.requests.ClearDeadline(&sender.waiter)
	}
	c.sender, c.proposals = nil, nil
	w.releaseBytes(c.operation, c.operation.reservedBytes)
	return led
}

// complete has the commit acknowledged as saved. Only the sender's own reply shows that the generations still hold.
func (c *commit) complete(w *Writer, saved commitProposal, isAnswered bool) {
	buffers := make([]*values.Buffer, len(c.members))
	for index := range c.members {
		buffers[index] = c.members[index].buffer
	}
	queues := c.removeMembers(w)
	invariant.Check(len(queues) == len(c.members), "only %d of the %d members of a saved commit led their queues", len(queues), len(c.members))
	for index, queue := range queues {
		keepsKey := w.applySaved(queue.key, &saved.records[index], &c.members[index])
		queue.startNextBatch(isAnswered && keepsKey)
	}
	c.results, c.operation.isSaved = saved.results, true
	acknowledge := func() { w.completeOperation(c.operation, Result{Version: saved.results[0].Version}) }
	if onCommitted := w.dispatcher.config.OnCommitted; onCommitted != nil {
		onCommitted(saved.records, saved.startTime, acknowledge)
	} else {
		acknowledge()
	}
	for index, queue := range queues {
		if buffers[index].Free(); isAnswered {
			queue.Advance()
		}
	}
}

// fail completes the commit with cause, or with ErrOutcomeUnknown if a proposal may have been appended.
func (c *commit) fail(w *Writer, cause error) {
	if c.isUncertain() {
		cause = outcome.NewUnknownError(cause)
		for index := range c.members {
			queue := c.getQueue(w, index)
			queue.key.setUpdateOnlyUntil(queue.getUpdateOnlyUntil())
		}
	}
	if c.blocksKeys {
		w.blockKeys(c.members, c.members[len(c.members)-1].sequence)
	}
	for _, queue := range c.removeMembers(w) {
		queue.startNextBatch(false)
	}
	w.completeOperation(c.operation, Result{Err: cause})
}

// failCommit is failBatch for a queue that a commit or a member leads.
func (q *keyQueue) failCommit(cause error) {
	if outcome.IsRefusal(cause) || errors.Is(cause, ErrBlocked) {
		cause = &MemberError{Key: q.key.name, Cause: cause}
	}
	q.head.commit.fail(q.writer, cause)
}

// observeHolder follows phase 1 of the member that leads q, in an uncertain acquisition. That takes all keys or none,
// so one key that another name still has as before shows for every key that no proposal was applied.
func (c *commit) observeHolder(q *keyQueue, reply *wire.PrepareReply) {
	w, newest, resolved := q.writer, &reply.Newest, q.writer.adoptions.ResolveOwner(reply.Newest)
	switch isUnchanged := q.replacedHolder.IsUnchanged(newest, w.identity.Name); {
	case isUnchanged:
		c.isUnapplied = c.isUnapplied || newest.Owner.Name != w.identity.Name
	case !w.identity.CanAcquire(resolved, record.AcquireExplicit):
		c.laterOwner = &MemberError{Key: q.key.name, Cause: &NotOwnerError{Owner: resolved.Owner.Name, IsLive: resolved.IsLive()}}
	}
	q.replacedHolder = ownership.GetHolder(reply)
}

// fitCommitSize returns an error if records exceed the limits of a commit. It first resolves their deltas if need be.
func fitCommitSize(records []record.Record) error {
	return checkCommitSize(len(records), wire.FitCommitSize(records))
}
