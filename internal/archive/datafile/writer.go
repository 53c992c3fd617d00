package datafile

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Limits holds the sizes at which a Writer ends a page and a file.
type Limits struct {
	// PageBytes counts headers and values before compression, and FileBytes after it.
	PageBytes, FileBytes int
}

// DefaultLimits keeps the read of one key near 128 KiB for each file, and a manifest near 2 KB for each GB.
var DefaultLimits = Limits{PageBytes: 128 << 10, FileBytes: 64 << 20}

// Writer stores ascending entries in as many files as they need. It holds one file in memory, and is not safe for concurrent use.
type Writer struct {
	bucket     bucket.Bucket
	namePrefix string
	limits     Limits

	// files has those that were sent to the bucket, of which the last may not have arrived.
	files        []File
	lastPosition wire.ScanPosition
	// The sections of the next file.
	next                             File
	valueBlocks, headerBlocks, index []byte
	// The next page.
	firstPosition             wire.ScanPosition
	headers, lineages, values []byte
}

// NewWriter returns a Writer whose files have random names that start with namePrefix.
func NewWriter(target bucket.Bucket, namePrefix string, limits Limits) *Writer {
	return &Writer{bucket: target, namePrefix: namePrefix, limits: limits}
}

// LimitFileBytes makes the files end at fileBytes, unless they end earlier already.
func (w *Writer) LimitFileBytes(fileBytes int64) {
	w.limits.FileBytes = int(min(int64(w.limits.FileBytes), fileBytes))
}

// Add appends entry, which must follow the previous one. It keeps no reference to entry.Value.
func (w *Writer) Add(ctx context.Context, entry Entry) error {
	position := wire.GetScanPosition(entry.Key)
	if position.Compare(w.lastPosition) <= 0 {
		return fmt.Errorf("key %q does not follow %q in the order by slot, then key", entry.Key, w.lastPosition.Key)
	}
	if len(entry.Key) > record.MaxKeyBytes || len(entry.Value) > record.MaxValueBytes || entry.TTL < 0 || entry.TTL+entry.TTLDelay > record.MaxTTL ||
		entry.TTLDelay < 0 || entry.TTLDelay > 0 && entry.TTL == 0 {
		return fmt.Errorf("key %q, its value of %d bytes or its TTL of %v after a delay of %v is out of range", entry.Key, len(entry.Value), entry.TTL, entry.TTLDelay)
	}
	if w.lastPosition = position; len(w.headers) == 0 {
		w.firstPosition = position
	}
	if w.next.EntryCount++; w.next.EntryCount == 1 {
		w.next.FirstKey = []byte(entry.Key)
	}
	w.headers, w.values = appendHeader(w.headers, &entry), append(w.values, entry.Value...)
	if w.lineages = appendLineage(w.lineages, &entry); len(w.headers)+len(w.lineages)+len(w.values) < w.limits.PageBytes {
		return nil
	}
	if w.endPage(); len(w.valueBlocks)+len(w.headerBlocks) < w.limits.FileBytes {
		return nil
	}
	return w.endFile(ctx)
}

func (w *Writer) endPage() {
	headerOffset, valueOffset := len(w.headerBlocks), len(w.valueBlocks)
	w.headerBlocks, w.valueBlocks = AppendBlock(appendLineageFrame(w.headerBlocks, w.lineages), w.headers), AppendBlock(w.valueBlocks, w.values)
	w.index = appendString(appendIntegers(w.index, uint64(w.firstPosition.Slot)), w.firstPosition.Key)
	w.index = appendIntegers(w.index, uint64(len(w.headerBlocks)-headerOffset), uint64(len(w.valueBlocks)-valueOffset))
	w.headers, w.lineages, w.values = w.headers[:0], w.lineages[:0], w.values[:0]
}

func (w *Writer) endFile(ctx context.Context) error {
	indexBlock := AppendBlock(nil, w.index)
	data := append(append(w.valueBlocks, w.headerBlocks...), indexBlock...)
	file := w.next
	file.Name, file.LastKey = w.namePrefix+rand.Text(), []byte(w.lastPosition.Key)
	file.Bytes, file.IndexBytes, file.IndexChecksum = int64(len(data)), int64(len(indexBlock)), record.ComputeChecksum(indexBlock)
	w.files, w.next = append(w.files, file), File{}
	w.valueBlocks, w.headerBlocks, w.index = data[:0], w.headerBlocks[:0], w.index[:0]
	// Only an earlier attempt of this request can have taken a random name.
	if err := w.bucket.Create(ctx, file.Name, data); !errors.Is(err, bucket.ErrExists) {
		return err
	}
	return nil
}

// Close stores the remaining entries, and returns all files in order.
func (w *Writer) Close(ctx context.Context) ([]File, error) {
	if len(w.headers) > 0 {
		w.endPage()
	}
	if w.next.EntryCount > 0 {
		if err := w.endFile(ctx); err != nil {
			return nil, err
		}
	}
	return w.files, nil
}

// Discard deletes the files, which no manifest may list. Thinning deletes those that it misses.
func (w *Writer) Discard(ctx context.Context) {
	for _, file := range w.files {
		if w.bucket.Delete(ctx, file.Name) != nil {
			break
		}
	}
	w.files = nil
}
