// Package ringkvarchive reads the changes of a cluster from the archive that "ringkv archive run" writes. It needs no cluster.
//
// A batch has the newest record of each key that changed between two consistent cuts, so a table to which whole batches
// are applied has whole commits, and no write without those that its client had seen. Versions between two cuts are coalesced: a program that
// needs every event writes each under a key of its own. A change may repeat.
package ringkvarchive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// MaxPartitionCount is the limit on ChangesConfig.PartitionCount.
const MaxPartitionCount = ring.SlotCount

var (
	// ErrNoArchive reports a URL at which no archive was created.
	ErrNoArchive = archive.ErrNoArchive
	// ErrDamaged reports an object that is missing, truncated or corrupt.
	ErrDamaged = archive.ErrDamaged
	// ErrCursorExpired reports a cursor that is past the retention. Start again without one.
	ErrCursorExpired = archive.ErrCursorExpired
	// ErrCursorInvalid reports a cursor that is malformed, or belongs to another archive, Prefix or partition.
	ErrCursorInvalid = archive.ErrCursorInvalid
	// ErrNoRestorePoint reports a StartTime outside the archive, or a batch that was thinned while it was read. Continue such a batch from the last cursor.
	ErrNoRestorePoint = archive.ErrNoRestorePoint
	// ErrRecovered matches a [RecoveredError].
	ErrRecovered = archive.ErrRecovered
)

// RecoveredError ends the changes before the first batch after "ringkv recover --accept-data-loss". That batch deletes the
// lost keys and returns others to older versions, so the consumer's table may be their best copy. Its field Incarnation,
// as ChangesConfig.Incarnation, continues.
type RecoveredError = archive.RecoveredError

// Cursor is a position in the changes, as printable text. It is valid only with the same Prefix and partition.
type Cursor string

// Archive is safe for concurrent use, and needs no Close.
type Archive struct {
	core *archive.Archive
}

// Open opens the archive at url, which is s3://BUCKET/PREFIX or a directory. The endpoint and the credentials of a bucket come from the AWS_* variables.
func Open(ctx context.Context, url string) (*Archive, error) {
	core, err := archive.Open(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	return &Archive{core}, nil
}

// ChangesConfig configures [Archive.Changes]. Its zero value follows all keys.
type ChangesConfig struct {
	// After continues an earlier call. If it is empty, the first batch is a snapshot.
	After Cursor
	// StartTime selects the restore point of that snapshot, by default the newest.
	StartTime time.Time
	Prefix    string
	// Partition, from 0, selects one of PartitionCount equal shares of the keys. Keys with one {tag} share a partition.
	Partition, PartitionCount int
	// EndsAtNewestCut ends at the cut that is the newest at the call, instead of waiting for more.
	EndsAtNewestCut bool
	// Incarnation accepts the recovery that a [RecoveredError] has reported.
	Incarnation uint64
}

// Change is the state of one key at the end of a batch.
type Change struct {
	Key   string
	Value []byte
	// IsDeleted marks a key that was deleted or has expired, or that has an owner and no value.
	IsDeleted bool
	// Version is zero for a delete whose tombstone the cluster had already purged.
	Version     ringkv.Version
	Owner       string
	IsEphemeral bool
	// TTL is what remained at the cut, or zero for none.
	TTL time.Duration
}

// Batch leads from one consistent cut to a later one.
type Batch struct {
	// Cursor is the position after the batch. Store it atomically with the results.
	Cursor Cursor
	// Time is when the later cut was taken, by the clock of an archive worker.
	Time time.Time
	// IsSnapshot marks a batch of all keys that have a value. Without a cursor it replaces what the consumer has.
	IsSnapshot bool

	ctx  context.Context
	core *archive.Batch
}

// Changes yields a batch for each cut, also an empty one, until ctx ends. Where cuts were thinned, one batch covers many.
// An error is the last element, and a new call with the last cursor continues without a gap.
func (a *Archive) Changes(ctx context.Context, config ChangesConfig) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		count := cmp.Or(config.PartitionCount, 1)
		if count > MaxPartitionCount || config.Partition < 0 || config.Partition >= count {
			yield(Batch{}, fmt.Errorf("%w: partition %d of %d, expected 0 <= partition < count <= %d", ringkv.ErrInvalid, config.Partition, count, MaxPartitionCount))
			return
		}
		for core, err := range a.core.ReadChanges(ctx, archive.ChangesConfig{
			After: string(config.After), StartTime: config.StartTime, Follows: !config.EndsAtNewestCut, Incarnation: config.Incarnation, IncludesAdoptedKeys: true,
			Selection: archive.Selection{Prefix: config.Prefix, Interval: archive.GetPartition(config.Partition, count)},
		}) {
			var batch Batch
			if err == nil {
				batch = Batch{Cursor: Cursor(core.GetCursor()), Time: core.GetCut().Time, IsSnapshot: core.IsSnapshot, ctx: ctx, core: core}
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}

// All reads the changes of b from the archive, with the context of Changes. Each key appears once, and keys with one {tag} come in ascending order.
// An error is the last element.
func (b Batch) All() iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for entry, err := range b.core.Scan(b.ctx) {
			change := Change{
				Key: entry.Key, Value: entry.Value, IsDeleted: entry.IsDeleted, Version: ringkv.Version(entry.Version),
				Owner: b.core.ResolveOwner(entry), IsEphemeral: entry.IsEphemeral, TTL: entry.TTL,
			}
			if (!b.IsSnapshot || !change.IsDeleted) && !yield(change, err) {
				return
			}
		}
	}
}

// GetCursorAfter returns the position after change, from which a large batch continues. A table is no consistent state there.
func (b Batch) GetCursorAfter(change Change) Cursor { return Cursor(b.core.GetCursorAfter(change.Key)) }
