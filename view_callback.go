package ringkv

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/view"
)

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
