package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/resp"
)

// transaction holds the commands between MULTI and EXEC: reads, then writes, then reads again.
// The writes are one commit, and each run of reads is one read of the view.
type transaction struct {
	state                       transactionState
	leadingReads, trailingReads readList
	writes                      stagedWrites
	mail                        mailKeys
	size                        commandSize
	// snapshot answers the read that is being executed.
	snapshot snapshot
}

type transactionState uint8

const (
	transactionNone     transactionState = iota
	transactionQueueing                  // MULTI was received
	transactionAborted                   // a command was refused, so EXEC runs none
)

var errTransactionAborted = resp.CodedError("EXECABORT the transaction was discarded because one of its commands was refused")

func (t *transaction) isOpen() bool {
	return t.state == transactionQueueing || t.state == transactionAborted
}

// abortIfOpen follows any error. It frees the queue.
func (t *transaction) abortIfOpen() {
	if t.isOpen() {
		*t = transaction{state: transactionAborted, mail: t.mail}
	}
}

func (c *connection) runMulti([][]byte) error {
	c.transaction.state = transactionQueueing
	c.reply.WriteOK()
	return nil
}

func (c *connection) runDiscard([][]byte) error {
	if !c.transaction.isOpen() {
		return errors.New("DISCARD without MULTI")
	}
	c.discardTransaction(c.transaction.state == transactionAborted)
	c.reply.WriteOK()
	return nil
}

// discardTransaction ends the open transaction, if there is one. Unless the client has chosen that, it hasFailed.
func (c *connection) discardTransaction(hasFailed bool) {
	if hasFailed {
		release := c.storeBlocks(&c.transaction.mail)
		c.refuseMail(&c.transaction.mail)
		release(nil)
	}
	c.transaction = transaction{}
}

// queueRequest adds next, which is a found command, to the open transaction.
func (c *connection) queueRequest(next resp.Request, found *command) error {
	open, stage := &c.transaction, stagingFunctions[string(next.Arguments[0])]
	if stage == nil && found.flags&flagRead == 0 {
		return fmt.Errorf("%s is not allowed in MULTI", next.Arguments[0])
	}
	if c.reply.WriteStatus("QUEUED"); open.state == transactionAborted {
		return nil
	}
	for _, argument := range next.Arguments {
		open.size.byteCount += len(argument)
	}
	if open.size.argumentCount += len(next.Arguments); found.readsKeys() {
		open.size.readKeyCount += len(next.Arguments) - 1
	}
	if limit := c.server.getRequestLimits().MaxCommandBytes; open.size.byteCount+open.size.argumentCount*resp.ArgumentOverheadBytes > limit {
		return fmt.Errorf("%w: the transaction exceeds the limit of %d bytes", ringkv.ErrTooLarge, limit)
	}
	if err := c.memory.reserveCommand(open.size, found.readsKeys()); err != nil {
		return err
	}
	switch {
	case stage != nil && len(open.trailingReads) > 0:
		return errors.New("a read between two writes is not allowed in MULTI: move it before the first or after the last, or " + plainPipelineAdvice)
	case stage != nil:
		return stage(&open.writes, next.Arguments[1:])
	case len(open.writes.replies) == 0:
		open.leadingReads.addRequest(next)
	default:
		open.trailingReads.addRequest(next)
	}
	return nil
}

func (c *connection) runExec([][]byte) error {
	finished := c.transaction
	c.transaction = transaction{}
	release := c.storeBlocks(&finished.mail)
	defer func() {
		if finished.writes.done == nil {
			c.refuseMail(&finished.mail)
		}
		release(finished.writes.done)
	}()
	if c.setWrites(finished.mail.writes, finished.mail.hasMail); !c.hasMail {
		for _, key := range finished.mail.keys {
			c.recordWrite(key)
		}
	}
	storeError := c.waitForBlocks(&finished.mail)
	readCount, writeCount := len(finished.leadingReads)+len(finished.trailingReads), len(finished.writes.replies)
	switch finished.state {
	case transactionNone:
		return errors.New("EXEC without MULTI")
	case transactionAborted:
		return errTransactionAborted
	}
	if finished.mail.hasMail {
		if err := cmp.Or(c.checkBarrier(&finished.writes), storeError); err != nil {
			return c.countRefusal(err)
		}
	}
	if readCount == 0 && writeCount > 0 {
		// Pipelined transactions that only write run concurrently. A failure replaces the whole reply.
		return c.startCommit(&finished.writes, true)
	}
	// No invalidation fits inside the reply, so all that it shows is decided before it starts.
	c.stream.FinishPending()
	readKeys, _, ttls := slices.Concat(finished.leadingReads, finished.trailingReads).listKeys()
	succeed := func() {}
	if writeCount > 0 || len(ttls) > 0 || !c.server.cache.HasKeys(readKeys) {
		var err error
		if succeed, err = c.memory.startLoad(readKeys); err != nil {
			return err
		}
	}
	defer c.memory.releaseReply()
	leading, commit, trailing, commitError := c.runTransaction(&finished, readKeys)
	if c.access.logIfDenied(commitError); cmp.Or(leading.err, commitError, trailing.err) == nil {
		succeed()
	}
	if err := c.memory.reserveReply(leading.countBytes() + trailing.countBytes()); err != nil {
		// The commit may have deleted the values of leading, which cannot be read again.
		trailing = snapshot{err: err}
	}
	c.stream.OutputInvalidations(readKeys...)

	c.stream.IsInsideReply = true
	c.output.WriteArray(readCount + writeCount)
	c.executeReads(finished.leadingReads, leading)
	for _, reply := range finished.writes.replies {
		if commitError != nil {
			c.output.WriteError(commitError)
		} else {
			reply.writeTo(c.output, commit)
		}
		c.stream.FlushIfFull()
	}
	c.executeReads(finished.trailingReads, trailing)
	c.stream.IsInsideReply, c.transaction = false, transaction{}
	return nil
}

// runTransaction runs the three parts of finished, and outputs nothing. It commits only after the leading reads have succeeded.
func (c *connection) runTransaction(finished *transaction, readKeys []string) (leading snapshot, commit *ringkv.Future, trailing snapshot, commitError error) {
	writes := &finished.writes
	if _, err := c.getWriter(writes.keys...); err == nil && c.server.config.WriterName != "" && len(writes.keys) > 0 {
		leading.err = c.gate.lockKeys(writes.keys, readKeys)
		defer c.gate.unlockKeys()
	}
	if leading.err == nil {
		leading = c.reader.takeSnapshot(finished.leadingReads)
	}
	if leading.err != nil && len(writes.keys) > 0 {
		// No reply may show a value whose deletion was not committed.
		return snapshot{err: leading.err}, nil, snapshot{err: leading.err}, leading.err
	}
	if commit, commitError = c.runCommit(writes); commit != nil && commitError == nil {
		if err := leading.checkDeletedKeys(writes, commit); err != nil {
			leading = snapshot{err: err}
		}
	}
	return leading, commit, c.reader.takeSnapshot(finished.trailingReads), commitError
}

func (c *connection) executeReads(reads readList, source snapshot) {
	for _, read := range reads {
		c.transaction.snapshot = source.cutItems(len(commands[string(read[0])].listKeys(read[1:])))
		c.executeRequest(resp.Request{Arguments: read})
	}
	c.stream.FinishPending()
}
