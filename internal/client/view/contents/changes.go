package contents

import (
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Changes yields the current state of each watched key that has changed since the
// last call. The first call yields every key that has a record. Keys that an
// iteration does not reach are kept for the next call.
func (c *Contents) Changes() iter.Seq[query.Item] {
	return func(yield func(query.Item) bool) {
		if c.changes.Enable() {
			c.changes.Add(c.listKeys(func(current *table.Entry) bool { return !current.GetVersion().IsZero() })...)
		}
		pass := c.startChangePass()
		defer c.changes.FinishPass(pass.ids)
		for index, key := range pass.keys {
			if item, ok := c.readChange(&pass, key); ok && !yield(item) {
				c.changes.Add(pass.keys[index+1:]...)
				return
			}
		}
	}
}

// changePass is the keys of one pass over Changes.
type changePass struct {
	// ids has the result of each TakeAll.
	ids  []uint64
	keys []string
	// taggedItems holds the state that the tagged ones had at startTime, at sequence of the publishLock.
	taggedItems map[string]query.Item
	startTime   time.Duration
	sequence    uint64
}

// startChangePass reads, in a second attempt, only the keys that have changed since the first, because the loop waits for it.
func (c *Contents) startChangePass() (pass changePass) {
	pass.startTime = c.loop.Now()
	var firstPositions map[string]int
	var laterKeys []string
	pass.sequence = c.publishLock.RunRead(func() {
		keys, positions, id := c.changes.TakeAll()
		if pass.ids = append(pass.ids, id); len(pass.ids) == 1 {
			pass.keys, firstPositions = keys, positions
		} else {
			laterKeys = keys
		}
		for _, key := range keys {
			if !ring.HasTag(key) {
				continue
			}
			if pass.taggedItems == nil {
				pass.taggedItems = map[string]query.Item{}
			}
			var item query.Item
			c.ReadItem(key, pass.startTime, &item)
			pass.taggedItems[key] = item
		}
	})
	pass.keys = append(pass.keys, slices.DeleteFunc(laterKeys, func(key string) bool { return firstPositions[key] != 0 })...)
	return pass
}

// readChange is Get, unless a publication since the start of pass may have changed key. The next pass has that change.
// For example, a pass has yielded "{a}1" when a commit changes "{a}1" and "{a}2". It then yields "{a}2" as it was before the commit.
func (c *Contents) readChange(pass *changePass, key string) (item query.Item, ok bool) {
	item, ok = c.Get(key)
	if earlier, isTagged := pass.taggedItems[key]; ok && isTagged && earlier.Version != item.Version && c.publishLock.HasPublishedSince(pass.sequence) {
		if ok = earlier.Lag != query.UnwatchedLag; ok {
			earlier.Lag += c.loop.Now() - pass.startTime
		}
		return earlier, ok
	}
	return item, ok
}
