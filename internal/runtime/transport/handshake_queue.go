package transport

import (
	"container/list"
	"context"
	"runtime"
	"sync"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// handshakePriority orders the TLS handshakes that wait for a CPU. The lowest goes first.
type handshakePriority int

const (
	// priorityNode is for a connection between two nodes, which writes wait for.
	priorityNode handshakePriority = iota
	// priorityStarted is for a later step, so that a handshake does not pass through the queue twice.
	priorityStarted
	priorityNew
	priorityCount
)

// maxRunningHandshakes complete several thousand handshakes a second.
const maxRunningHandshakes = 4

// processHandshakes is shared by all networks, since it divides the process's CPUs. It leaves at least half of them to the loops.
var processHandshakes = &handshakeQueue{freeCount: min(max(runtime.GOMAXPROCS(0)/2, 1), maxRunningHandshakes)}

// handshakeQueue bounds the TLS handshakes that compute at once. A handshake holds no permit while it waits for its
// peer, so a paused or distant peer delays no other. It is safe for concurrent use. See journal/decisions/handshakes.md.
type handshakeQueue struct {
	mutex     sync.Mutex
	freeCount int
	// waiters holds a channel for each waiting handshake, oldest first. All are empty unless freeCount is zero.
	waiters [priorityCount]list.List
}

// acquirePermit blocks until the caller has a permit, or ctx ends.
func (q *handshakeQueue) acquirePermit(ctx context.Context, priority handshakePriority) error {
	q.mutex.Lock()
	if q.freeCount > 0 {
		q.freeCount--
		q.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	element := q.waiters[priority].PushBack(granted)
	q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
		q.waiters[priority].Remove(element)
		return ctx.Err()
	}
}

func (q *handshakeQueue) releasePermit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority := range q.waiters {
		if oldest := q.waiters[priority].Front(); oldest != nil {
			invariant.Check(q.freeCount == 0, "a handshake waits although %d permits are free", q.freeCount)
			close(q.waiters[priority].Remove(oldest).(chan struct{}))
			return
		}
	}
	q.freeCount++
}
