package ringkv

import (
	"cmp"
	"context"
	"fmt"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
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
	// Lag is an upper bound: the item reflects every write saved more than Lag ago. In a standby those are
	// the writes of its primary, and an unknown Lag exceeds 100 years.
	Lag time.Duration
}

// getViewItem returns item as a view.Item, so that a read can fill it without a copy.
// The types differ only in the name of their Version. TestItemHasTheLayoutOfViewItem checks that.
func getViewItem(item *Item) *view.Item { return (*view.Item)(unsafe.Pointer(item)) }

func convertItem(source view.Item) (item Item) {
	*getViewItem(&item) = source
	return item
}

// MaxTTL is the limit on a time to live.
const MaxTTL = record.MaxTTL

// PutOption is an option of a put. A release takes all but [Ephemeral], and a delete only [IfExists] and [IfAbsent].
type PutOption struct {
	timer     writer.Timer
	condition writer.Condition
}

// IfExists makes a write fail with ErrNotFound unless the key has a value. So a put never creates the key, however long ago
// another owner deleted it. It adds no round trip to the writes of an owner.
func IfExists() PutOption { return PutOption{condition: writer.IfExists} }

// IfAbsent makes a write fail with ErrExists if the key has a value, whoever owns it. Such a put also creates a key that
// the name has lost. It is never coalesced.
func IfAbsent() PutOption { return PutOption{condition: writer.IfAbsent} }

// TTL makes the cluster delete the key once ttl has passed since the write was saved: never earlier, and in a healthy
// cluster within 2 s, unless over 100,000 keys of its range are due at once. Acquire keeps that deadline, another TTL replaces it, and a Put without one clears it.
func TTL(ttl time.Duration) PutOption {
	if ttl == 0 {
		ttl = -1 // A Timer with no TTL is valid.
	}
	return PutOption{timer: writer.Timer{TTL: ttl}}
}

// Ephemeral makes the cluster delete the key when this writer closes, is fenced or loses its lease.
// The writer must have a lease. Only a Put without this option makes the key persistent again: a release
// of the key, and an acquisition by a writer without a lease, fail with ErrInvalid.
func Ephemeral() PutOption { return PutOption{timer: writer.Timer{IsEphemeral: true}} }

func newOperation(kind writer.Kind, key string, value []byte, options []PutOption) writer.Operation {
	operation := writer.Operation{Kind: kind, Key: key, Value: value}
	for _, option := range options {
		timer := &operation.Timer
		timer.TTL, timer.IsEphemeral = cmp.Or(option.timer.TTL, timer.TTL), timer.IsEphemeral || option.timer.IsEphemeral
		timer.KeptExpiry = cmp.Or(option.timer.KeptExpiry, timer.KeptExpiry)
		operation.Condition |= option.condition
	}
	return operation
}

func (w *Writer) checkOptions(operation *writer.Operation) error {
	switch kind, timer := operation.Kind, operation.Timer; {
	case operation.Condition == writer.IfExists|writer.IfAbsent:
		return fmt.Errorf("%w: IfExists and IfAbsent exclude each other", ErrInvalid)
	case kind == writer.KindDelete && timer != writer.Timer{}:
		return fmt.Errorf("%w: a delete takes neither TTL nor Ephemeral", ErrInvalid)
	case timer.TTL < 0 || timer.TTL > MaxTTL:
		return fmt.Errorf("%w: a TTL must be positive and at most %v", ErrInvalid, MaxTTL)
	case timer.IsEphemeral && kind != writer.KindPut:
		return fmt.Errorf("%w: a released key has no owner, so it cannot be ephemeral", ErrInvalid)
	case timer.IsEphemeral && !w.core.HasLease():
		return fmt.Errorf("%w: Ephemeral needs a writer that was opened with WithLease", ErrInvalid)
	}
	return nil
}

// GetTTL reads key as Get does, and also returns how long it has left to live. That is zero
// if the key is absent or has no TTL, and at least a nanosecond otherwise.
func (c *Client) GetTTL(ctx context.Context, key string) (Item, time.Duration, error) {
	items, ttls, err := c.getManyWithTTL(ctx, []string{key})
	if err != nil {
		return Item{}, 0, fmt.Errorf("get the TTL of %.64q: %w", key, err)
	}
	return items[0], ttls[0], nil
}

func (c *Client) getManyWithTTL(ctx context.Context, keys []string) ([]Item, []time.Duration, error) {
	ttls := make([]time.Duration, len(keys))
	items, err := callLoop(ctx, c, func(done func([]view.Item, error)) func(error) {
		return c.reader.GetWithTimeout(keys, ttls, c.getReadTimeout(ctx), done)
	})
	return convertItemSlice(items), ttls, err
}

func (c *Client) getManyWithHeaders(ctx context.Context, keys []string) ([]Item, []record.Header, error) {
	headers := make([]record.Header, len(keys))
	items, err := callLoop(ctx, c, func(done func([]view.Item, error)) func(error) {
		return c.reader.GetWithHeaders(keys, headers, c.getReadTimeout(ctx), done)
	})
	return convertItemSlice(items), headers, err
}
