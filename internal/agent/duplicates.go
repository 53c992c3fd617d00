package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/duplicate"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// This file refuses a copy of a write that would split a transaction with mail. See package duplicate.
// Without --writer, two connections have no writer in common, so no write is recorded.

// probePollInterval is the period at which probeClient asks the kernel for an acknowledgement.
const probePollInterval = time.Millisecond

// appendWrites appends to writes those of the command name that have a {tag}. Commands that store the same value have the same digest.
func (c *connection) appendWrites(writes []duplicate.Write, found *command, name string, arguments [][]byte) []duplicate.Write {
	// A release without a value stores nothing of the client's state.
	if c.server.config.WriterName == "" || name == "RKV.RELEASE" && len(arguments)%2 == 1 {
		return writes
	}
	for index, key := range found.listWrittenKeys(name, arguments) {
		if !ring.HasTag(borrowKey(key)) {
			continue
		}
		kind, applied := name, arguments[1:]
		switch name {
		case "RKV.SET", "RKV.SETASYNC":
			kind = "SET"
		case "MSET":
			kind, applied = "SET", arguments[2*index+1:min(2*index+2, len(arguments))]
		case "DEL", "UNLINK":
			kind, applied = "DEL", nil
		}
		write := duplicate.NewWrite(borrowKey(key), kind, applied)
		// An increment undoes no transaction, however late it is.
		write.IsNew = name == "INCR" || name == "INCRBY" || name == "DECR" || name == "DECRBY"
		writes = append(writes, write)
	}
	return writes
}

// setWrites makes writes those of the current command.
func (c *connection) setWrites(writes []duplicate.Write, hasMail bool) {
	if c.writes, c.hasMail = writes, hasMail; hasMail {
		// Its barrier keeps out a repetition, so no later write counts as one.
		c.duplicates.RecordReceipt(nil)
	} else if len(writes) > 0 {
		c.duplicates.RecordReceipt(writes)
	}
}

// selectDeletes makes the deletes of connection.keys the writes of the current command, which has them among others.
func (c *connection) selectDeletes() {
	c.writes = nil
	for _, key := range c.keys {
		c.writes = c.appendWrites(c.writes, commands["DEL"], "DEL", [][]byte{[]byte(key)})
	}
}

// getReplyPrefix returns the first byte of the reply to the write command name if that succeeds, or zero if that depends on its key.
func getReplyPrefix(name string, arguments [][]byte) byte {
	switch name {
	case "SET":
		if slices.ContainsFunc(arguments[2:], func(word []byte) bool {
			return slices.Contains([]string{"NX", "XX", "IFEQ", "GET"}, parseKeyword(word))
		}) {
			return 0
		}
		return '+'
	case "SETEX", "PSETEX", "MSET", "RKV.SETASYNC", "RKV.RELEASE":
		return '+'
	case "DEL", "UNLINK", "SETNX", "DELIFEQ", "EXPIRE", "PEXPIRE", "PERSIST":
		return ':'
	}
	return 0
}

func (c *connection) mayBeLateOriginal() bool {
	return len(c.writes) > 0 && c.gate.tcpSocket != nil && errors.Is(c.duplicates.CheckWrites(c.writes, c.gate.wasOpenAfter), duplicate.ErrLateOriginal)
}

// probeClient precedes connection.writes of keys, which may be a late original. It waits until the client acknowledges
// some output, which a closed socket never does. That is an earlier reply, or else prefix, the first byte of this one.
//
// An error in place of that wait would reach a pool with no fault, and go-redis repeats a whole pipeline after one that it retries.
// So where no probe is possible, the writes count as new.
func (c *connection) probeClient(keys []string, prefix byte) {
	c.stream.FinishPending()
	c.stream.PrepareToBlock()
	ctx, cancel := c.newCallContext()
	defer cancel()
	for hasSentPrefix := false; ctx.Err() == nil && !c.gate.isClosed(); time.Sleep(probePollInterval) {
		if c.gate.liveness.Update() {
			continue
		}
		if hasSentPrefix || !c.mayBeLateOriginal() {
			return
		}
		// A refusal needs another first byte.
		if prefix == 0 || c.stream.Tracker != nil || c.isRefused(keys) {
			for index := range c.writes {
				c.writes[index].IsNew = true
			}
			return
		}
		c.stream.SendReplyPrefix(prefix)
		hasSentPrefix = true
	}
}

// isRefused reports whether the agent already knows that a write of keys fails.
func (c *connection) isRefused(keys []string) bool {
	writer, err := c.getWriter(keys...)
	return err != nil || c.session.CheckDeliveries(keys, nil, false) != nil || slices.ContainsFunc(keys, client.GetTarget(writer).IsBlocked)
}

// submitUnlessDuplicate calls submit, which starts connection.writes. The caller calls recordSave, unless it is nil, once they are saved.
func (c *connection) submitUnlessDuplicate(submit func() []*ringkv.Future) (futures []*ringkv.Future, recordSave func(), _ error) {
	if len(c.writes) == 0 {
		return submit(), nil, nil
	}
	// A transaction with mail has a barrier instead, and submitBehindBarrier takes the lock.
	if !c.hasMail {
		c.server.barrierSubmissions.RLock()
		defer c.server.barrierSubmissions.RUnlock()
		if err := c.duplicates.CheckWrites(c.writes, c.gate.wasOpenAfter); errors.Is(err, duplicate.ErrLateOriginal) {
			return nil, nil, resp.CodedError(fmt.Sprintf("CONFLICT %v: nothing was written", err))
		} else if err != nil {
			return nil, nil, fmt.Errorf("%w: %w: acquire the key again, and write it on the same connection", ringkv.ErrNotOwner, err)
		}
	}
	if futures = submit(); len(futures) > 0 {
		recordSave = c.duplicates.RecordSubmission(c.writes, c.hasMail, c.gate.order.getUptime())
	}
	return futures, recordSave, nil
}

// selectBlockedKeys returns those of keys that are blocked, and of which the connection may repeat a write.
func (c *connection) selectBlockedKeys(keys []string) (blocked []string) {
	for _, key := range keys {
		if c.duplicates.HasUnsavedWrite(key) && c.session.IsBlocked(key) {
			blocked = append(blocked, key)
		}
	}
	return blocked
}
