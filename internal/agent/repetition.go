package agent

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/order"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// After a reset, a client such as ioredis repeats all its unanswered commands in order, at the start of a new connection.
// For example, it repeats SET gold 100, and then a saved transaction that sets 90 and sends 10. The SET cannot be told from
// a new one, so a refusal of the transaction would leave 100. Such a transaction writes its keys again, without its mail.

// maxHistoryKeys bounds a keyHistory at about 300 KB. Past it, each other key counts as written.
const maxHistoryKeys = 1 << 14

// keyHistory follows the tagged keys of one connection. A key is true from the connection's first write of it, and false
// for good after an acquisition or a transaction with new mail, which no repeated command of that key can follow.
type keyHistory map[order.Target]bool

func (h *keyHistory) setKey(target order.Target, mayBeRepeated bool) {
	if *h == nil {
		*h = keyHistory{}
	}
	if _, isKnown := (*h)[target]; isKnown && !mayBeRepeated || !isKnown && len(*h) < maxHistoryKeys {
		(*h)[target] = mayBeRepeated
	}
}

func (h *keyHistory) recordWrites(keys []string) {
	for _, key := range keys {
		if ring.HasTag(key) {
			h.setKey(order.HashKey(key), true)
		}
	}
}

func (h *keyHistory) endRepetition(keys []string) {
	for _, key := range keys {
		if ring.HasTag(key) {
			h.setKey(order.HashKey(key), false)
		}
	}
}

// mayHaveRepeatedWrite reports whether a write of key by the connection may have undone a saved transaction.
func (h *keyHistory) mayHaveRepeatedWrite(key string) bool {
	mayBeRepeated, isKnown := (*h)[order.HashKey(key)]
	return ring.HasTag(key) && (mayBeRepeated || !isKnown && len(*h) == maxHistoryKeys)
}

// detectRepetition reports whether the mail of writes is saved already, and the connection may have repeated an older write of its keys.
func (c *connection) detectRepetition(writes *stagedWrites) (isRepetition bool, err error) {
	if len(writes.inboxKeys) == 0 {
		return false, nil
	}
	if slices.ContainsFunc(writes.keys, c.keyHistory.mayHaveRepeatedWrite) {
		isRepetition, err = c.isMailSaved(writes)
	}
	if err == nil && !isRepetition {
		c.keyHistory.endRepetition(writes.keys)
	}
	return isRepetition, err
}

// isMailSaved first waits for the connection's writes of the keys, which follow an incomplete commit of the original transaction.
func (c *connection) isMailSaved(writes *stagedWrites) (bool, error) {
	var writtenKeys [][]byte
	for _, key := range writes.keys {
		writtenKeys = append(writtenKeys, []byte(key))
	}
	c.stream.WaitForKeys(writes.keys, false)
	// The connection may hold a lock, so the waits below output nothing.
	c.stream.PrepareToBlock()
	ctx, cancel := c.newCallContext()
	defer cancel()
	for _, done := range c.session.ListAsyncWrites(writtenKeys, false) {
		select {
		case <-done:
		case <-ctx.Done():
			return false, fmt.Errorf("%w: the transaction follows an incomplete RKV.SETASYNC of this connection", ringkv.ErrUnavailable)
		}
	}
	var keys []string
	for _, staged := range writes.acknowledgements {
		keys = append(keys, inbox.GetKey(staged.Address, staged.ID))
	}
	for _, staged := range writes.sends {
		keys = append(keys, inbox.GetGuardKey(ring.GetTag(writes.keys[0]), staged.address, staged.id))
	}
	items, err := c.server.client.GetMany(ctx, keys...)
	if err != nil {
		return false, err
	}
	for index, staged := range writes.acknowledgements {
		if !inbox.IsAcknowledged(staged.ID, items[index].Value) {
			return false, nil
		}
	}
	return !slices.ContainsFunc(items[len(writes.acknowledgements):], func(guard ringkv.Item) bool { return !guard.Found }), nil
}
