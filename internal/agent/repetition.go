package agent

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/history"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// This file keeps a write that a client repeats from undoing a later transaction with mail. See package history.

const (
	// bytesPerRememberedWrite of Config.MaxBytes add one write to the window of server.history, which so takes up to 2% of them.
	bytesPerRememberedWrite = 16 << 10
	minRememberedWrites     = 4096
)

// appendWrites appends the values that a command with valid argument counts gives to keys with a {tag}. No other key is in a
// commit with mail. An update that derives its value from the key's own, such as INCR, has none. The keys point into arguments.
func appendWrites(writes []history.Write, found *command, name string, arguments [][]byte) []history.Write {
	addPut := func(key, value []byte) {
		if ring.HasTag(borrowKey(key)) {
			writes = append(writes, history.NewPut(borrowKey(key), value))
		}
	}
	switch name {
	case "SET", "SETNX", "RKV.SET", "RKV.SETASYNC":
		addPut(arguments[0], arguments[1])
	case "SETEX", "PSETEX":
		addPut(arguments[0], arguments[2])
	case "RKV.RELEASE":
		if len(arguments)%2 == 0 {
			addPut(arguments[0], arguments[1])
		}
	case "MSET":
		for ; len(arguments) >= 2; arguments = arguments[2:] {
			addPut(arguments[0], arguments[1])
		}
	case "DEL", "UNLINK", "GETDEL", "DELIFEQ", "RKV.DEL":
		for _, key := range arguments[:min(max(found.keyCount, 1), len(arguments))] {
			if ring.HasTag(borrowKey(key)) {
				writes = append(writes, history.NewDelete(borrowKey(key)))
			}
		}
	}
	return writes
}

// selectPermittedWrites keeps a client from affecting the keys that it may not write. It overwrites writes.
func (c *connection) selectPermittedWrites(writes []history.Write) []history.Write {
	return slices.DeleteFunc(writes, func(write history.Write) bool { return c.access.checkKeys(write.Key) != nil })
}

// checkRepetition precedes every other check of a command or a transaction without mail.
func (c *connection) checkRepetition(writes []history.Write) error {
	if writes = c.selectPermittedWrites(writes); len(writes) == 0 {
		return nil
	}
	if key, isRepeated := c.server.history.AddWrites(c.historySource, writes, c.server.isConnectionClosed); isRepeated {
		return c.countRefusal(fmt.Errorf("%w: this write of %.64q repeats one of another connection, and would undo a later transaction with RKV.ACK or RKV.SEND: acquire the key again", ringkv.ErrNotOwner, key))
	}
	return nil
}

// recordMailCommit precedes the submission of a transaction with mail. The history ends with the agent, so the name's next writer blocks the keys that it protects.
func (c *connection) recordMailCommit(writes []history.Write) error {
	if _, err := c.getWriter(); err != nil {
		// The transaction fails for that reason.
		return nil
	}
	return c.countRefusal(c.session.StoreProtectedKeys(c.server.history.AddMailCommit(c.selectPermittedWrites(writes))))
}

// isConnectionClosed reports whether the client of the connection with id has hung up by now.
func (s *server) isConnectionClosed(id int64) bool {
	s.writeOrder.collectHangups()
	isClosing := slices.Contains(s.writeOrder.listClosedIDs(), id)
	_, isServed := s.connectionCancels.Load(id)
	return isClosing || !isServed
}
