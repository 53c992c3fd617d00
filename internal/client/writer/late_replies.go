package writer

import "github.com/helmsgate/ringkv/internal/client/writer/flow"

// A call ends with ErrOutcomeUnknown only once one of its Writes is lost or appended. While they are merely outstanding, its failure waits for
// their replies, and phase 1 then runs again. For example, a former owner's put goes to A, and a hedge to B. A refuses it, and phase 1 finds
// another owner. The put fails with ErrNotOwner once B has refused it too. A timeout, a closed connection or a silent node loses a request, which bounds the wait.

// isAwaited implements flow.Config.IsAwaited.
func isAwaited(outstanding *flow.Request) bool {
	queue := outstanding.Key.(*keyState).queue
	return queue != nil && queue.isAwaitingReplies
}

// getSender returns the queue that sends the Writes of the leading operations of q. It is nil before the first proposal of a commit.
func (q *keyQueue) getSender() *keyQueue {
	if q.head != nil && q.head.commit != nil {
		return q.head.commit.sender
	}
	return q
}

// startAwaitingReplies precedes the failure of the leading operations. It reports whether they wait for outstanding Writes instead.
func (q *keyQueue) startAwaitingReplies() bool {
	sender := q.getSender()
	if sender == nil || !sender.batch.isUndecided() {
		return false
	}
	if c := q.head.commit; c != nil {
		// The members wait until the sender restarts the commit.
		c.isSending = true
	}
	sender.isAwaitingReplies = true
	sender.key.dropGeneration()
	sender.startRound()
	return true
}

// continueAwaitingReplies reports whether q has nothing to do until a reply arrives. A fenced writer waits too, and a closed one does not.
func (q *keyQueue) continueAwaitingReplies() bool {
	w, sender := q.writer, q.getSender()
	if sender == nil {
		return false
	}
	isAwaiting := sender.batch.isUndecided() && (w.IsFenced() || sender.isAwaitingReplies && !w.IsStopped())
	sender.isAwaitingReplies = isAwaiting
	return isAwaiting
}

// failAfterReplies is fail, unless the outstanding Writes of c can still make its outcome definite.
func (c *commit) failAfterReplies(w *Writer, cause error) {
	if !c.sender.startAwaitingReplies() {
		c.fail(w, cause)
	}
}

// completeLateSave follows StatusOK for a Write of the batch from an earlier round. If the batch has had only one version, it completes it, and reports true.
func (q *keyQueue) completeLateSave() bool {
	if c := q.head.commit; c != nil {
		// An acquisition forgets its earlier proposals.
		if len(c.proposals) > 1 || c.members[0].Kind == KindAcquire {
			return false
		}
		c.complete(q.writer, c.proposals[0], false)
		return true
	}
	if q.batch.record.Version != q.batch.firstVersion {
		return false
	}
	q.completeBatch()
	return true
}
