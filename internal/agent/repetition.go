package agent

import (
	"fmt"
	"slices"
	"time"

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
			writes = appendDelete(writes, borrowKey(key))
		}
	}
	return writes
}

func appendDelete(writes []history.Write, key string) []history.Write {
	if !ring.HasTag(key) {
		return writes
	}
	return append(writes, history.NewDelete(key))
}

// listValues returns the writes that would give the keys of items their present values.
func listValues(items []ringkv.Item) (values []history.Write) {
	for index := range items {
		if item := &items[index]; !item.Found {
			values = appendDelete(values, item.Key)
		} else if ring.HasTag(item.Key) {
			values = append(values, history.NewPut(item.Key, item.Value))
		}
	}
	return values
}

// selectPermittedWrites keeps a client from affecting the keys that it may not write. It overwrites writes.
func (c *connection) selectPermittedWrites(writes []history.Write) []history.Write {
	return slices.DeleteFunc(writes, func(write history.Write) bool { return c.access.checkKeys(write.Key) != nil })
}

// setWrites precedes a command or a transaction without mail. Its first submission checks and records writes, or else recordWrites does.
func (c *connection) setWrites(writes []history.Write) {
	c.gate.writes = c.selectPermittedWrites(writes)
}

// checkRepetition needs writeOrder.submissions, until the submission of writeGate.writes.
func (g *writeGate) checkRepetition() error {
	if len(g.writes) == 0 {
		return nil
	}
	if key, isRepeated := g.order.history.CheckWrites(g.historySource, g.writes); isRepeated {
		return fmt.Errorf("%w: this write of %.64q may repeat one of another connection, and would undo a later transaction with RKV.ACK or RKV.SEND: acquire the key again", ringkv.ErrNotOwner, key)
	}
	return nil
}

// recordWrites moves writeGate.writes to the history.
func (g *writeGate) recordWrites() {
	if len(g.writes) > 0 {
		g.order.history.AddWrites(g.historySource, g.writes)
	}
	g.writes = nil
}

// addMailCommit waits for the submission of each write that has passed checkRepetition, so that the commit follows it.
func (g *writeGate) addMailCommit(writes []history.Write) (protectedKeys []string) {
	g.order.submissions.Lock()
	defer g.order.submissions.Unlock()
	return g.order.history.AddMailCommit(g.historySource, writes)
}

// recordMailCommit precedes the submission of a transaction with mail. The history ends with the agent, so the commit gets markers of the keys that it protects.
func (c *connection) recordMailCommit(finished *transaction) error {
	if _, err := c.getWriter(); err != nil {
		// The transaction fails for that reason.
		return nil
	}
	protectedKeys := c.gate.addMailCommit(c.selectPermittedWrites(finished.values))
	writes := &finished.writes
	freeCount := ringkv.MaxBatchKeys - writes.batch.Len() - writes.countMailKeys()
	return c.countRefusal(c.session.AddProtection(&writes.batch, protectedKeys, freeCount, writes.getDeduplication()))
}

// getDeduplication returns the time for which the cluster refuses a repetition of the commit. That of an acknowledgement is unknown, and counts as the default.
func (s *stagedWrites) getDeduplication() (longest time.Duration) {
	if len(s.acknowledgements) > 0 {
		longest = ringkv.DefaultDeduplication
	}
	for _, staged := range s.sends {
		longest = max(longest, staged.deduplication)
	}
	return longest
}
