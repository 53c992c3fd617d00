package view

import (
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
)

// orderedKeyBytes approximates what a key costs in orderedKeys, beyond its length.
const orderedKeyBytes = 32

// orderState says whether the keys under a watched prefix are in View.orderedKeys.
type orderState uint8

const (
	orderNone orderState = iota
	// orderFilling means that only changed keys are certain to be.
	orderFilling
	orderComplete
)

// orderedKeys holds the keys with a value under the ordered prefixes. A key whose prefix has ended stays until its entry changes or leaves.
type orderedKeys struct {
	keys btree.Set[string]
	// isUsed spares other views a lookup for each change.
	isUsed bool
}

func (v *View) findOrderState(key string) (state orderState) {
	for watch := range v.listCoveringWatches(key) {
		state = max(state, watch.order)
	}
	return state
}

// updateOrderedKey follows a change of the entry of key.
func (v *View) updateOrderedKey(key string) {
	keys, current := &v.ordered.keys, v.table.lookUp(key).entry
	switch isExpected := current != nil && current.isFound() && v.findOrderState(key) != orderNone; {
	case isExpected == keys.Contains(key):
	case isExpected:
		keys.Insert(strings.Clone(key))
		v.addBytes(int64(orderedKeyBytes + len(key)))
	default:
		keys.Delete(key)
		v.addBytes(-int64(orderedKeyBytes + len(key)))
	}
}

// OrderPrefix makes the view keep the keys under prefix, which is watched, in order, until the last reference to prefix is released.
// call must run its argument on the loop, and report whether it did. OrderPrefix is safe on any goroutine, and occupies the loop in short steps.
func (v *View) OrderPrefix(prefix string, call func(func()) bool) {
	var watch *prefixWatch
	var keys []string
	isListed := false
	call(func() {
		if watch = v.prefixes.watchesByPrefix[prefix]; watch == nil || watch.order == orderComplete {
			watch = nil
			return
		}
		watch.order, v.ordered.isUsed = orderFilling, true
		keys, isListed = v.ListKeys(prefix)
	})
	if watch == nil {
		return
	}
	if !isListed {
		keys = v.listKeys(func(current *entry) bool { return current.isFound() && strings.HasPrefix(current.getKey(), prefix) })
	}
	for step := range slices.Chunk(keys, DefaultStepKeys/4) {
		call(func() {
			for _, key := range step {
				v.updateOrderedKey(key)
			}
		})
	}
	call(func() { watch.order = orderComplete })
}

// listOrderedKeys returns the first options.Limit keys that options selects under prefix, or false if no ordered prefix covers them.
func (v *View) listOrderedKeys(prefix string, options ScanOptions) (keys []string, ok bool) {
	if v.findOrderState(prefix) != orderComplete {
		return nil, false
	}
	end := prefixes.ClampEnd(prefix, options.After)
	visit := func(key string) bool {
		if !strings.HasPrefix(key, prefix) {
			return options.IsReverse && key == end
		}
		if options.isAfterStart(key) {
			keys = append(keys, key)
		}
		return len(keys) < options.Limit
	}
	switch {
	case !options.IsReverse:
		v.ordered.keys.Ascend(max(prefix, options.After), visit)
	case end == "":
		v.ordered.keys.Reverse(visit)
	default:
		v.ordered.keys.Descend(end, visit)
	}
	return keys, true
}

// ScanRange is Scan with options. It is safe on any goroutine, and call is as in OrderPrefix.
func (v *View) ScanRange(prefix string, options ScanOptions, call func(func()) bool) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for page, itemCount, hasMore := options, 0, true; hasMore; {
			if page.Limit = DefaultStepKeys / 4; options.Limit > 0 {
				page.Limit = min(page.Limit, options.Limit-itemCount)
			}
			var keys []string
			keys, hasMore = v.listPage(prefix, page, call)
			for _, key := range keys {
				item, _ := v.Get(key)
				if page.After = key; !item.Found {
					continue
				}
				if options.OmitsValues {
					item.Value = nil
				}
				if itemCount++; !yield(item) || itemCount == options.Limit {
					return
				}
			}
		}
	}
}

// listPage returns the next keys of a scan: page.Limit of them under an ordered prefix, and otherwise all.
func (v *View) listPage(prefix string, page ScanOptions, call func(func()) bool) (keys []string, hasMore bool) {
	isOrdered, isListed := false, false
	call(func() {
		// The empty key cannot be a cursor, so it never ends a page.
		page.Limit = max(page.Limit, 2)
		if keys, isOrdered = v.listOrderedKeys(prefix, page); !isOrdered {
			keys, isListed = v.ListKeys(prefix)
		}
	})
	if isOrdered {
		return keys, len(keys) == page.Limit && keys[len(keys)-1] != ""
	}
	if !isListed {
		keys = v.listKeys(func(current *entry) bool {
			return current.isFound() && strings.HasPrefix(current.getKey(), prefix) && page.isAfterStart(current.getKey())
		})
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return !page.isAfterStart(key) })
	slices.SortFunc(keys, page.compareKeys)
	return keys, false
}
