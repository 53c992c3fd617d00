package contents

import (
	"iter"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/table"
)

// Scan yields the watched keys under prefix that have a value, in key order. It examines
// every key of the view. It reads each key when it yields it, so it is not a snapshot.
func (c *Contents) Scan(prefix string) iter.Seq[query.Item] {
	return c.ScanRange(prefix, query.ScanOptions{}, func(func()) bool { return false })
}

// ScanRange is Scan with options. It is safe on any goroutine, and call is as in OrderPrefix.
func (c *Contents) ScanRange(prefix string, options query.ScanOptions, call func(func()) bool) iter.Seq[query.Item] {
	return func(yield func(query.Item) bool) {
		for page, itemCount, hasMore := options, 0, true; hasMore; {
			if page.Limit = query.DefaultStepKeys / 4; options.Limit > 0 {
				page.Limit = min(page.Limit, options.Limit-itemCount)
			}
			var keys []string
			keys, hasMore = c.listPage(prefix, page, call)
			for _, key := range keys {
				item, _ := c.Get(key)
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
func (c *Contents) listPage(prefix string, page query.ScanOptions, call func(func()) bool) (keys []string, hasMore bool) {
	isOrdered, isListed := false, false
	call(func() {
		// The empty key cannot be a cursor, so it never ends a page.
		page.Limit = max(page.Limit, 2)
		if keys, isOrdered = c.listOrderedKeys(prefix, page); !isOrdered {
			keys, isListed = c.ListKeys(prefix)
		}
	})
	if isOrdered {
		return keys, len(keys) == page.Limit && keys[len(keys)-1] != ""
	}
	if !isListed {
		keys = c.listKeys(func(current *table.Entry) bool {
			return current.IsFound() && strings.HasPrefix(current.GetKey(), prefix) && page.IsAfterStart(current.GetKey())
		})
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return !page.IsAfterStart(key) })
	slices.SortFunc(keys, page.CompareKeys)
	return keys, false
}

func (c *Contents) listKeys(isIncluded func(*table.Entry) bool) []string {
	var keys []string
	for found := range c.table.ListEntries(query.AllSlots) {
		if current := found.Entry; current.IsVisible() && isIncluded(current) {
			// A key that the caller retains must not keep an old value in memory.
			keys = append(keys, strings.Clone(current.GetKey()))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// ListKeys returns the keys under prefix that have a value, in no order, if a loaded prefix
// covers them and that takes at most one step. Otherwise it reports false.
func (c *Contents) ListKeys(prefix string) (keys []string, ok bool) {
	memberCount := 0
	for watch := range c.prefixes.ListCoveringWatches(prefix) {
		memberCount += watch.GetMemberCount()
	}
	if memberCount > c.editor.config.StepKeys || c.prefixes.HasClosingWatches() || !c.prefixes.IsUnderLoaded(prefix) {
		return nil, false
	}
	for key := range c.prefixes.ListKeys(prefix) {
		keys = append(keys, strings.Clone(key))
	}
	return keys, true
}

// ListWatchedKeys returns the keys with a value under prefix, which is watched and loaded, in order. Unlike ListKeys, it takes any
// number of steps, in proportion to the keys of the prefixes that cover prefix or are being unwatched.
func (c *Contents) ListWatchedKeys(prefix string) []string {
	return slices.Sorted(c.prefixes.ListKeys(prefix))
}
