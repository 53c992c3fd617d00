package agent

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/barrier"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// This file refuses a transaction with mail behind a write that its client may repeat, which would undo it. See package barrier.

const (
	// bytesPerRememberedKey of Config.MaxBytes add one key to server.barriers, and half of one to server.duplicates. Together they take up to 5% of them.
	bytesPerRememberedKey = 8 << 10
	minRememberedKeys     = 8192
	// maxTransactionWrites bounds mailKeys.writes, which an aborted transaction keeps.
	maxTransactionWrites = 4 * ringkv.MaxBatchKeys
)

// barrierAdvice ends the error of each refusal, which blocks the transaction's keys and ends their subscriptions.
const barrierAdvice = "acquire the keys and subscribe again, and then send RKV.BARRIER and the transaction on one connection"

var (
	errMissingBarrier = errors.New("a transaction with RKV.ACK or RKV.SEND needs RKV.AFTER barrier, with the reply of an RKV.BARRIER that follows the connection's other writes of its keys: nothing was written, so " + barrierAdvice)
	errForeignBarrier = fmt.Errorf("%w: the barrier is of another connection or an earlier writer, which may have saved this transaction: %s", ringkv.ErrOutcomeUnknown, barrierAdvice)
)

// runBarrier need not wait for the earlier commands, since its reply follows theirs.
func (c *connection) runBarrier([][]byte) error {
	writerID, err := c.getWriterID()
	if err == nil {
		c.barrierWriterID = writerID
		c.reply.WriteString(c.barriers.NewBarrier(writerID).String())
	}
	return err
}

func (c *connection) getWriterID(keys ...string) (string, error) {
	if _, err := c.getWriter(keys...); err != nil {
		return "", err
	}
	return c.session.GetWriterID()
}

func (*connection) runAfter([][]byte) error {
	return errors.New("RKV.AFTER is allowed only in MULTI, beside RKV.ACK or RKV.SEND")
}

// stageBarrier takes the argument of RKV.AFTER.
func (s *stagedWrites) stageBarrier(arguments [][]byte) error {
	parsed, isValid := barrier.Parse(string(arguments[0]))
	if !isValid {
		return fmt.Errorf("%w: the barrier is %.64q, expected a reply of RKV.BARRIER", errSyntax, arguments[0])
	}
	s.barrier, s.replies = &parsed, append(s.replies, stagedReply{})
	return nil
}

// recordWrite ignores a key without a {tag}, which is in no commit with mail.
func (c *connection) recordWrite(key string) {
	if ring.HasTag(key) {
		c.barriers.RecordWrite(key)
	}
}

// recordCommand precedes every check of a command, since its repetition may pass that. found is nil for an unknown name.
// The reader has dropped arguments if isTruncated is set.
func (c *connection) recordCommand(found *command, name string, arguments [][]byte, isTruncated bool) {
	if isTruncated && (found == nil || found.flags&flagRead == 0) {
		c.barriers.RecordUnknownWrite()
	}
	switch c.writes, c.hasMail = nil, false; {
	case found == nil:
	case c.transaction.isOpen():
		mail := &c.transaction.mail
		if mail.addCommand(found, name, arguments); len(mail.writes) < maxTransactionWrites {
			mail.writes = c.appendWrites(mail.writes, found, name, arguments)
		}
	case name != "RKV.ACQUIRE" && name != "RKV.MACQUIRE":
		for _, key := range found.listWrittenKeys(name, arguments) {
			c.recordWrite(borrowKey(key))
		}
		c.setWrites(c.appendWrites(nil, found, name, arguments), false)
	}
}

// submitAcquisition calls submit, which acquires keys and so ends their blocks, and invalidates the earlier barriers of writerID for them.
// blocked is the result of selectBlockedKeys.
func (c *connection) submitAcquisition(writerID string, keys, blocked []string, submit func()) {
	s := c.server
	s.barrierSubmissions.Lock()
	defer s.barrierSubmissions.Unlock()
	for _, key := range keys {
		if ring.HasTag(key) {
			s.barriers.RecordAcquisition(writerID, key)
			c.duplicates.RecordAcquisition(key, slices.Contains(blocked, key))
		}
	}
	submit()
}

// checkBarrier precedes the waits of writes, which have mail.
//
// A new writer lacks the blocks of its predecessor, so it refuses an earlier barrier: the transaction may build on one that has failed.
func (c *connection) checkBarrier(writes *stagedWrites) error {
	writerID, err := c.getWriterID()
	switch {
	case writes.barrier != nil && (writes.barrier.WriterID != c.barrierWriterID || !c.barriers.HasIssued(*writes.barrier)):
		// The original may be saved, even if this connection cannot write.
		return errForeignBarrier
	case err != nil:
		return err
	case writes.barrier == nil:
		return errMissingBarrier
	case writes.barrier.WriterID != writerID:
		return errForeignBarrier
	}
	return c.checkBarrierKeys(writes)
}

func (c *connection) checkBarrierKeys(writes *stagedWrites) error {
	if err := c.barriers.CheckKeys(*writes.barrier, writes.keys); err != nil {
		return resp.CodedError(fmt.Sprintf("CONFLICT %v: nothing was written, so %s", err, barrierAdvice))
	}
	return nil
}

// submitBehindBarrier calls submit, which commits writes, unless they have mail and an acquisition has overtaken them since checkBarrier.
func (c *connection) submitBehindBarrier(writes *stagedWrites, submit func()) error {
	if writes.countMailKeys() > 0 {
		c.server.barrierSubmissions.RLock()
		defer c.server.barrierSubmissions.RUnlock()
		if err := c.checkBarrierKeys(writes); err != nil {
			return err
		}
	}
	submit()
	return nil
}
