package standby

import (
	"context"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func mergeBatches(batches []foundBatch) (merged *archive.Batch) {
	for _, batch := range batches {
		merged = merged.Append(batch.Batch)
	}
	return merged
}

// countMergeable returns how many of batches to apply as one: up to maxCount if that splits no tag, and never under minCount.
// A predecessor that has started the first minCount has made this check of them.
func countMergeable(ctx context.Context, batches []foundBatch, minCount, maxCount int) (int, error) {
	for count := min(len(batches), maxCount); count > minCount; count /= 2 {
		if isWhole, err := keepsTagsWhole(ctx, mergeBatches(batches[:count])); isWhole || err != nil {
			return count, err
		}
	}
	return minCount, nil
}

// tagSize is the size of the changes of one tag.
type tagSize struct{ keyCount, byteCount int }

func (s tagSize) add(key string, value []byte) tagSize {
	return tagSize{s.keyCount + 1, s.byteCount + len(key) + len(value)}
}

func (s tagSize) fitsInCommit() bool {
	return s.keyCount <= record.MaxCommitKeys && s.byteCount <= record.MaxCommitBytes
}

// keepsTagsWhole reports whether the changes of each tag of batch fit in one commit of the standby.
// Otherwise a reader could see a part of a commit of the primary, however small that was.
func keepsTagsWhole(ctx context.Context, batch *archive.Batch) (bool, error) {
	tags, slot := map[string]tagSize{}, ring.HashKey("")
	for entry, err := range batch.Scan(ctx) {
		if err != nil {
			return false, err
		}
		if next := ring.HashKey(entry.Key); next != slot {
			clear(tags)
			slot = next
		}
		tag := ring.GetTag(entry.Key)
		// A value is stored in at most its own length.
		if tags[tag] = tags[tag].add(entry.Key, entry.Value); tag != "" && !tags[tag].fitsInCommit() {
			return false, nil
		}
	}
	return true, nil
}

// separateSmallTags returns as small the entries of those tags of slot that still fit in one commit, which later keys of slot may continue.
func separateSmallTags(entries []follower.Entry, slot ring.Slot) (others, small []follower.Entry) {
	tags := map[string]tagSize{}
	for _, entry := range entries {
		if tag := ring.GetTag(entry.Key); tag != "" && ring.HashKey(entry.Key) == slot {
			tags[tag] = tags[tag].add(entry.Key, entry.Value)
		}
	}
	for _, entry := range entries {
		if size, isInSlot := tags[ring.GetTag(entry.Key)]; isInSlot && size.fitsInCommit() {
			small = append(small, entry)
		} else {
			others = append(others, entry)
		}
	}
	return others, small
}
