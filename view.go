package ringkv

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/view"
)

// DefaultViewMaxBytes is the default of ViewConfig.MaxBytes.
const DefaultViewMaxBytes = 1 << 30

// ErrViewFull means that a watch would take a view past ViewConfig.MaxBytes, or a node past its limit of watched keys.
var ErrViewFull = view.ErrFull

// ViewConfig configures a View.
type ViewConfig struct {
	// MaxBytes is the memory past which Watch and WatchPrefix fail. If writes take the view past twice
	// that size, it evicts its largest watches: see [View.ListEvictedWatches]. The default is DefaultViewMaxBytes.
	MaxBytes int64
	// OnChange, if set, is called after each change becomes readable, the first load of
	// an existing key included. It runs on the client's callback goroutine, and may block
	// or call the client, which delays only later callbacks. Once it is 16 MiB behind, it
	// gets only the newest change of each key. A call may follow the key's Unwatch.
	OnChange func(Item)
}

// viewHandle gives the C library and the agent what they need of a View beyond its methods.
type viewHandle = client.Handle[client.ViewAccess]

// View is a copy of the watched keys in this process's memory. Storage nodes push
// saved writes to it. When a node fails, reads go on and their Lag grows until
// another node has taken over.
//
// A view never returns an older version of a key after a newer one, and reflects
// its client's acknowledged writes. It may skip versions.
type View struct {
	viewHandle
	client  *Client
	core    *view.View
	changes changeQueue
}

// NewView returns a view that watches nothing.
func (c *Client) NewView(config ViewConfig) (*View, error) {
	if config.MaxBytes < 0 {
		return nil, fmt.Errorf("new view: ViewConfig.MaxBytes is %d, expected a positive size", config.MaxBytes)
	}
	options := view.Options{MaxBytes: cmp.Or(config.MaxBytes, DefaultViewMaxBytes)}
	created := &View{client: c, changes: changeQueue{client: c, onChange: config.OnChange}}
	if config.OnChange != nil {
		options.OnChange = created.changes.add
	}
	if !c.loop.Call(func() { created.core = c.reader.NewView(options) }) {
		return nil, fmt.Errorf("new view: %w", errClientClosed)
	}
	created.viewHandle = client.NewHandle[client.ViewAccess](created.core)
	return created, nil
}

// Watch adds one reference to each key, which need not exist, and returns once all
// are loaded. If it fails, it adds none: with ErrViewFull, or with ErrUnavailable when
// ctx ends. If ctx has no deadline, the load may take any time, and fails after Config.Timeout without progress.
func (v *View) Watch(ctx context.Context, keys ...string) error {
	keys = slices.Clone(keys)
	timeout := v.client.getTimeout(ctx)
	if _, err := readOnLoop(ctx, v.client, func(done func(struct{}, error)) func(error) {
		return v.core.WatchWithTimeout(keys, timeout, func(err error) { done(struct{}{}, err) })
	}); err != nil {
		return fmt.Errorf("watch %d keys: %w", len(keys), err)
	}
	return nil
}

// WatchPrefix is Watch for every present and future key under prefix. Its option is [Ordered].
func (v *View) WatchPrefix(ctx context.Context, prefix string, options ...WatchOption) error {
	timeout := v.client.getTimeout(ctx)
	if err := v.client.runOperation(ctx, func(done func(error)) func(error) { return v.core.WatchPrefixWithTimeout(prefix, timeout, done) }); err != nil {
		return fmt.Errorf("watch prefix %.64q: %w", prefix, err)
	}
	if slices.Contains(options, Ordered()) {
		v.core.OrderPrefix(prefix, v.client.loop.Call)
	}
	return nil
}

// Unwatch removes one reference to each key that has any. A key leaves the view with
// its last reference, unless a watched prefix covers it. Unwatch never waits for the network.
func (v *View) Unwatch(keys ...string) {
	for step := range slices.Chunk(keys, view.DefaultStepKeys) {
		v.client.loop.CallAhead(func() { v.core.Unwatch(step) })
	}
}

// UnwatchPrefix removes one reference to prefix, if it has any.
func (v *View) UnwatchPrefix(prefix string) {
	isDone := false
	isOpen := v.client.loop.Call(func() { v.core.UnwatchPrefix(prefix); isDone = v.core.ContinueUnwatching() })
	for isOpen && !isDone {
		isOpen = v.client.loop.Call(func() { isDone = v.core.ContinueUnwatching() })
	}
}

// Get returns the state of key from memory. ok is false if key is not watched, or
// not yet loaded; Lag is then [UnwatchedLag]. For a watched key that is absent or
// deleted, ok is true and Found is false. Get takes no lock and allocates nothing.
// The value is read-only, and stays valid after the key changes.
func (v *View) Get(key string) (item Item, ok bool) {
	ok = v.core.ReadItem(key, v.client.loop.GetTimeUpperBound(), getViewItem(&item))
	return item, ok
}

// UnwatchedLag, the largest duration, is the Lag of a key that is not watched.
const UnwatchedLag = view.UnwatchedLag

// AppendItems appends the item of each key to items. It is faster than a Get for
// each key, because it overlaps their cache misses and reads the clock once. Every
// Lag is as of the start of the call, or [UnwatchedLag]. It shows no part of a commit.
func (v *View) AppendItems(items []Item, keys ...string) []Item {
	now, firstIndex := v.client.loop.GetTimeUpperBound(), len(items)
	items = slices.Grow(items, len(keys))[:firstIndex+len(keys)]
	v.core.ReadItems(keys, now, func(index int) *view.Item { return getViewItem(&items[firstIndex+index]) })
	return items
}

// Changes yields the current state of each watched key that has changed since the
// last call, once for each key. A deleted key has Found false. The first call yields
// every loaded key that has a version. Keys that an iteration does not reach are kept
// for the next call.
//
// A completed pass shows no part of a commit. If one arrives during the pass, a key with a {tag} may
// be yielded as it was when the pass began, and is then yielded again by the next.
//
// From the first call on, the view remembers each changed key until it is yielded. The exception is keys
// that both entered and left the view since the last call, once they take a quarter of MaxBytes.
func (v *View) Changes() iter.Seq[Item] { return convertItems(v.core.Changes()) }

func convertItems(items iter.Seq[view.Item]) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		items(func(item view.Item) bool { return yield(convertItem(item)) })
	}
}

// SetTick trades latency between ticks for fewer messages. It tells the storage nodes that the
// application reads the view at tickTime plus multiples of interval. Each then sends one message
// for each tick, to arrive about 2 ms before it, and at least one every 200 ms. Call it again if
// the ticks shift. A zero interval, the default, asks for each change at once.
func (v *View) SetTick(tickTime time.Time, interval time.Duration) {
	loopTime := v.client.loop.Now() + time.Until(tickTime)%max(interval, 1)
	v.client.loop.Call(func() { v.core.SetTick(loopTime, max(interval, 0)) })
}

// ListEvictedWatches returns the keys and prefixes that the view has stopped watching, since writes took it past twice
// ViewConfig.MaxBytes. Their keys have left the view as after an unwatch, with no change in Changes or OnChange.
// Each stays in the result until Unwatch or UnwatchPrefix has removed the references that it had. It may then be watched again.
func (v *View) ListEvictedWatches() (keys, prefixes []string) {
	v.client.loop.Call(func() { keys, prefixes = v.core.ListEvictedWatches() })
	return keys, prefixes
}

// Lag returns the highest lag of any watched key, or zero if there is none. It is [UnwatchedLag] while ListEvictedWatches has any.
func (v *View) Lag() time.Duration { return v.core.GetLag() }

// GetBytes returns the memory that counts against ViewConfig.MaxBytes.
func (v *View) GetBytes() int64 { return v.core.GetBytes() }

// Close unwatches everything, and drops the queued calls of OnChange.
// Watches in progress, and later ones, fail with ErrClosed.
func (v *View) Close() {
	v.changes.isClosed.Store(true)
	v.client.loop.Call(v.core.Close)
}

const (
	// maxUncoalescedChangeBytes is the backlog past which a change replaces the queued one of its key.
	maxUncoalescedChangeBytes = 16 << 20
	// changeOverheadBytes approximates the memory of a queuedChange.
	changeOverheadBytes = 128
)

// changeQueue passes the changes of one view to ViewConfig.OnChange. Past a fixed
// backlog it holds one change for each key.
type changeQueue struct {
	client   *Client
	onChange func(Item)
	isClosed atomic.Bool
	// spare is the other buffer of changes. Only run uses it.
	spare []queuedChange

	mutex sync.Mutex
	// changes is non-empty while the changeQueue is in the client's callbackQueue.
	changes   []queuedChange
	byteCount int
	// indexes locates the changes that were added past maxUncoalescedChangeBytes.
	indexes map[string]int
}

type queuedChange struct {
	item Item
	// queuedAt is the time as of which item.Lag holds.
	queuedAt time.Duration
}

// add implements view.Options.OnChange.
func (q *changeQueue) add(item view.Item) {
	change := queuedChange{item: convertItem(item), queuedAt: q.client.reader.GetChangeTime()}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.changes) == 0 {
		q.client.callbacks.add(q)
	}
	if q.byteCount += changeOverheadBytes + len(item.Value); q.byteCount > maxUncoalescedChangeBytes {
		if index, isQueued := q.indexes[item.Key]; isQueued {
			q.changes[index] = change
			return
		}
		if q.indexes == nil {
			q.indexes = map[string]int{}
		}
		q.indexes[item.Key] = len(q.changes)
	}
	q.changes = append(q.changes, change)
}

func (q *changeQueue) run() {
	q.mutex.Lock()
	changes := q.changes
	q.changes, q.byteCount, q.indexes = q.spare, 0, nil
	q.mutex.Unlock()
	for index := 0; index < len(changes) && !q.isClosed.Load(); index++ {
		item := changes[index].item
		queueTime := q.client.loop.GetTimeUpperBound() - changes[index].queuedAt
		item.Lag += min(queueTime, UnwatchedLag-item.Lag)
		q.onChange(item)
	}
	clear(changes)
	q.spare = changes[:0]
}
