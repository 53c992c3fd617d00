package contents

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
)

// orderedKeyBytes approximates what a key costs in orderedKeys, beyond its length.
const orderedKeyBytes = 32

// orderedKeys holds the keys with a value under the ordered prefixes. A key whose prefix has ended stays until its entry changes or leaves.
type orderedKeys struct {
	keys btree.Set[string]
	// isUsed spares other views a lookup for each change.
	isUsed bool
}

func (c *Contents) findOrderState(key string) (state prefix.Order) {
	for watch := range c.prefixes.ListCoveringWatches(key) {
		state = max(state, watch.Order)
	}
	return state
}

// updateOrderedKey follows a change of the entry of key.
func (c *Contents) updateOrderedKey(key string) {
	keys, current := &c.ordered.keys, c.table.LookUp(key).Entry
	switch isExpected := current != nil && current.IsFound() && c.findOrderState(key) != prefix.OrderNone; {
	case isExpected == keys.Contains(key):
	case isExpected:
		keys.Insert(strings.Clone(key))
		c.editor.AddBytes(int64(orderedKeyBytes + len(key)))
	default:
		keys.Delete(key)
		c.editor.AddBytes(-int64(orderedKeyBytes + len(key)))
	}
}

// OrderPrefix makes the view keep the keys under the prefix name, which is watched, in order, until the last reference to it is released.
// call must run its argument on the loop, and report whether it did. OrderPrefix is safe on any goroutine, and occupies the loop in short steps.
func (c *Contents) OrderPrefix(name string, call func(func()) bool) {
	var watch *prefix.Watch
	var keys []string
	isListed := false
	call(func() {
		if watch = c.prefixes.FindWatch(name); watch == nil || watch.Order == prefix.OrderComplete {
			watch = nil
			return
		}
		watch.Order, c.ordered.isUsed = prefix.OrderFilling, true
		keys, isListed = c.ListKeys(name)
	})
	if watch == nil {
		return
	}
	if !isListed {
		keys = c.listKeys(func(current *table.Entry) bool { return current.IsFound() && strings.HasPrefix(current.GetKey(), name) })
	}
	for step := range slices.Chunk(keys, query.DefaultStepKeys/4) {
		call(func() {
			for _, key := range step {
				c.updateOrderedKey(key)
			}
		})
	}
	call(func() { watch.Order = prefix.OrderComplete })
}

// listOrderedKeys returns the first options.Limit keys that options selects under the prefix name, or false if no ordered prefix covers them.
func (c *Contents) listOrderedKeys(name string, options query.ScanOptions) (keys []string, ok bool) {
	if c.findOrderState(name) != prefix.OrderComplete {
		return nil, false
	}
	end := prefixes.ClampEnd(name, options.After)
	visit := func(key string) bool {
		if !strings.HasPrefix(key, name) {
			return options.IsReverse && key == end
		}
		if options.IsAfterStart(key) {
			keys = append(keys, key)
		}
		return len(keys) < options.Limit
	}
	switch {
	case !options.IsReverse:
		c.ordered.keys.Ascend(max(name, options.After), visit)
	case end == "":
		c.ordered.keys.Reverse(visit)
	default:
		c.ordered.keys.Descend(end, visit)
	}
	return keys, true
}
