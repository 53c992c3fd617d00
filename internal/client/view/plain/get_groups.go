package plain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/commit"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxPassCount bounds the passes over the keys of a slot that do not fit one reply.
const maxPassCount = 16

// groupRead is what a keyRead needs to show no part of a commit. The tagged keys of
// a slot go in one request. If they do not fit, they are read until two passes agree.
// For example, "{a}1" comes in one reply and "{a}2" in the next. A commit of both may lie between them, unless a second pass finds the same versions.
type groupRead struct {
	// slots has an element for each key: its slot if another tagged key shares it, and otherwise -1. It is nil if none does.
	slots []int
	// splitSlots took several replies in this pass. In changedSlots, a key may have been in a commit since the last.
	splitSlots, changedSlots map[int]bool
	// lastVersions holds the versions of the last pass, by index.
	lastVersions []record.Version
	passCount    int
}

// sortBySlot makes the elements of indexes adjacent whose keys may be in one commit.
func (k *keyRead) sortBySlot(indexes []int) {
	if len(k.keys) < 2 || !slices.ContainsFunc(k.keys, ring.HasTag) {
		return
	}
	slots, counts := make([]int, len(k.keys)), map[int]int{}
	for index, key := range k.keys {
		if slots[index] = -1; ring.HasTag(key) {
			slots[index] = int(ring.HashKey(key))
			counts[slots[index]]++
		}
	}
	for index, slot := range slots {
		if counts[slot] < 2 {
			slots[index] = -1
		}
	}
	k.groupRead = groupRead{slots: slots, splitSlots: map[int]bool{}, changedSlots: map[int]bool{}, lastVersions: make([]record.Version, len(k.keys))}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(slots[a], slots[b]) })
}

// isSplitAt reports whether a reply with the first count of indexes ends within a slot.
func (g *groupRead) isSplitAt(indexes []int, count int) bool {
	return g.slots != nil && count < len(indexes) && g.slots[indexes[count]] >= 0 && g.slots[indexes[count]] == g.slots[indexes[count-1]]
}

// planRequest returns how many of indexes the next request takes, and its wire.Read.IsAtomic.
func (g *groupRead) planRequest(indexes []int) (count int, isAtomic bool) {
	limit := min(len(indexes), wire.MaxKeysPerRequest)
	for count = limit; count > 0 && g.isSplitAt(indexes, count); {
		count--
	}
	count = cmp.Or(count, limit)
	return count, g.slots != nil && g.slots[indexes[count-1]] >= 0
}

// finishPage follows a reply with records for the first of indexes. After the last one of a pass, it may start another.
func (k *keyRead) finishPage(indexes []int, records []record.Record) error {
	if k.slots == nil {
		return nil
	}
	for position := range records {
		saved, index := &records[position], indexes[position]
		if last := k.lastVersions[index]; k.passCount == 0 || saved.Version != last && commit.MayFollow(saved, last) {
			k.changedSlots[k.slots[index]] = true
		}
		k.lastVersions[index] = saved.Version
	}
	if k.isSplitAt(indexes, len(records)) {
		k.splitSlots[k.slots[indexes[len(records)]]] = true
	}
	if len(k.calls) > 0 || len(k.splitSlots) == 0 {
		return nil
	}
	var repeated []int
	for index, slot := range k.slots {
		if k.splitSlots[slot] && k.changedSlots[slot] {
			repeated = append(repeated, index)
		}
	}
	if k.passCount++; len(repeated) > 0 && k.passCount == maxPassCount {
		return fmt.Errorf("%w: the keys with the tag of %.64q exceed one reply, and changed in each of %d passes", session.ErrUnavailable, k.keys[repeated[0]], maxPassCount)
	}
	clear(k.splitSlots)
	clear(k.changedSlots)
	slices.SortStableFunc(repeated, func(a, b int) int { return cmp.Compare(k.slots[a], k.slots[b]) })
	k.distribute(repeated)
	return nil
}
