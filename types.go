package ringkv

import (
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/view"
)

// Size limits, in bytes.
const (
	MaxKeyBytes        = record.MaxKeyBytes
	MaxValueBytes      = record.MaxValueBytes
	MaxWriterNameBytes = record.MaxWriterNameBytes
)

// Version orders the values of one key: by Generation, then by Counter. The zero
// Version means that the key has no record.
type Version struct {
	// Generation rises when a writer acquires the key.
	Generation uint64
	// Counter rises with each write within Generation.
	Counter uint64
}

// Compare returns -1, 0 or 1 as v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int { return record.Version(v).Compare(record.Version(other)) }

// IsZero reports whether v is the zero Version.
func (v Version) IsZero() bool { return v == Version{} }

// String returns "generation.counter".
func (v Version) String() string { return record.Version(v).String() }

// Item is the state of one key.
type Item struct {
	Key   string
	Value []byte
	// Found is false if the key is absent or deleted. An empty value is found.
	Found   bool
	Version Version
	// Owner is the name of the writer that owns the key, or empty.
	Owner string
	// Lag is an upper bound: the item reflects every write saved more than Lag ago.
	Lag time.Duration
}

// getViewItem returns item as a view.Item, so that a read can fill it without a copy.
// The types differ only in the name of their Version. TestItemHasTheLayoutOfViewItem checks that.
func getViewItem(item *Item) *view.Item { return (*view.Item)(unsafe.Pointer(item)) }

func convertItem(source view.Item) (item Item) {
	*getViewItem(&item) = source
	return item
}
