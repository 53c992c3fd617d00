package standby

import (
	"context"

	"github.com/helmsgate/ringkv/internal/archive"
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

// keepsTagsWhole reports whether the changes of each tag of batch fit in one commit of the standby, and in one page.
// Otherwise a reader could see a part of a commit of the primary, however small that was.
func keepsTagsWhole(ctx context.Context, batch *archive.Batch) (bool, error) {
	type tagSize struct{ keyCount, byteCount int }
	tags, slot, slotBytes := map[string]tagSize{}, ring.HashKey(""), 0
	for entry, err := range batch.Scan(ctx) {
		if err != nil {
			return false, err
		}
		if next := ring.HashKey(entry.Key); next != slot {
			clear(tags)
			slot, slotBytes = next, 0
		}
		if slotBytes += getPageBytes(&entry); slotBytes > maxPageBytes-targetPageBytes {
			return false, nil
		}
		tag := ring.GetTag(entry.Key)
		// A value is stored in at most its own length.
		size := tagSize{tags[tag].keyCount + 1, tags[tag].byteCount + len(entry.Key) + len(entry.Value)}
		if tags[tag] = size; tag != "" && (size.keyCount > record.MaxCommitKeys || size.byteCount > record.MaxCommitBytes) {
			return false, nil
		}
	}
	return true, nil
}
