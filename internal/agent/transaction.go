package agent

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv"
)

// transaction holds the commands between MULTI and EXEC. Only reads are allowed, because
// writes to several keys cannot be atomic.
type transaction struct {
	state     transactionState
	requests  []request
	byteCount int
}

type transactionState uint8

const (
	transactionNone      transactionState = iota
	transactionQueueing                   // MULTI was received
	transactionAborted                    // a command was refused, so EXEC runs none
	transactionExecuting                  // the replies are elements of the reply to EXEC
)

var errTransactionAborted = codedError("EXECABORT the transaction was discarded because one of its commands was refused")

func (t *transaction) isOpen() bool {
	return t.state == transactionQueueing || t.state == transactionAborted
}

// abortIfOpen follows any error. It frees the queue.
func (t *transaction) abortIfOpen() {
	if t.isOpen() {
		*t = transaction{state: transactionAborted}
	}
}

func (c *connection) runMulti([][]byte) error {
	c.transaction.state = transactionQueueing
	c.reply.writeOK()
	return nil
}

// queueRequest adds next, whose command has flags, to the open transaction.
func (c *connection) queueRequest(next request, flags commandFlags) error {
	open := &c.transaction
	if flags&flagRead == 0 {
		return fmt.Errorf("%s is not allowed in MULTI, and nothing was written: ringkv has no atomicity across keys, "+
			"so a transaction can only read. Use a plain pipeline, such as redis-py's pipeline(transaction=False)", next.arguments[0])
	}
	if open.state == transactionQueueing {
		queued := request{arguments: make([][]byte, len(next.arguments))}
		for index, argument := range next.arguments {
			queued.arguments[index] = bytes.Clone(argument)
			open.byteCount += len(argument) + argumentOverheadBytes
		}
		if limit := authenticatedLimits.maxCommandBytes; open.byteCount > limit {
			return fmt.Errorf("%w: the transaction exceeds the limit of %d bytes", ringkv.ErrTooLarge, limit)
		}
		open.requests = append(open.requests, queued)
	}
	c.reply.writeStatus("QUEUED")
	return nil
}

func (c *connection) runDiscard([][]byte) error {
	if !c.transaction.isOpen() {
		return errors.New("DISCARD without MULTI")
	}
	c.transaction = transaction{}
	c.reply.writeOK()
	return nil
}

func (c *connection) runExec([][]byte) error {
	finished := c.transaction
	c.transaction = transaction{}
	switch finished.state {
	case transactionNone:
		return errors.New("EXEC without MULTI")
	case transactionAborted:
		return errTransactionAborted
	}
	c.transaction.state = transactionExecuting
	c.output.writeArray(len(finished.requests))
	for _, queued := range finished.requests {
		c.executeRequest(queued)
	}
	c.finishPendingReplies()
	c.transaction.state = transactionNone
	return nil
}
