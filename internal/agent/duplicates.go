package agent

import (
	"fmt"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/duplicate"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// This file refuses a repeated write that may hold the effect of a failed transaction with mail. See package duplicate.
// Without --writer, two connections have no writer in common, so no write is recorded.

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
		writes = append(writes, duplicate.NewWrite(borrowKey(key), kind, applied))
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

// submitUnlessDuplicate calls submit, which starts connection.writes. The caller calls recordSave, unless it is nil, once they are saved.
func (c *connection) submitUnlessDuplicate(submit func() []*ringkv.Future) (futures []*ringkv.Future, recordSave func(), _ error) {
	if len(c.writes) == 0 {
		return submit(), nil, nil
	}
	// A transaction with mail has a barrier instead, and submitBehindBarrier takes the lock.
	if !c.hasMail {
		c.server.barrierSubmissions.RLock()
		defer c.server.barrierSubmissions.RUnlock()
		if err := c.duplicates.CheckWrites(c.writes); err != nil {
			return nil, nil, fmt.Errorf("%w: %w: acquire the key again, and write it on the same connection", ringkv.ErrNotOwner, err)
		}
	}
	if futures = submit(); len(futures) > 0 {
		recordSave = c.duplicates.RecordSubmission(c.writes)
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
