package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/helmsgate/ringkv"
)

// minCompactionLength is the least length at which keyLocks.writes is compacted.
const minCompactionLength = 16

// keyLocks isolates the transactions of the shared writer that read and write. Such a transaction locks its keys, and
// waits for their earlier writes. It shares the lock of a key that it only reads.
// Any other write takes a lock only if one of its keys has one, and only to be submitted.
// A lock joins the queues of all its keys in one step, so locks cannot deadlock.
type keyLocks struct {
	// mutex guards newest. A write that needs no lock holds it for reading until it is in writes.
	mutex  sync.RWMutex
	newest map[string]newestLocks

	writesMutex sync.Mutex
	// writes has every incomplete write, and the complete ones since the last compaction.
	writes           []keyWrite
	compactionLength int
}

// newestLocks has the last exclusive lock of a key, or nil, and the shared ones after it. None is released.
type newestLocks struct {
	exclusive *keyLock
	shared    map[*keyLock]struct{}
}

type keyLock struct {
	keys []string
	// predecessors has the released channel of each earlier lock that may not be released yet.
	predecessors []<-chan struct{}
	released     chan struct{}
}

type keyWrite struct {
	key    string
	future *ringkv.Future
}

func (n newestLocks) isEmpty() bool { return n.exclusive == nil && len(n.shared) == 0 }

// runIfUnlocked calls run, which must not block, unless one of keys has a lock.
func (l *keyLocks) runIfUnlocked(keys []string, run func()) (hasRun bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if slices.ContainsFunc(keys, func(key string) bool { return !l.newest[key].isEmpty() }) {
		return false
	}
	run()
	return true
}

// acquireLock returns a lock for releaseLock, or nil if ctx ends first. It is exclusive for keys, and shared for the other readKeys.
func (l *keyLocks) acquireLock(ctx context.Context, keys []string, readKeys ...string) *keyLock {
	lock := &keyLock{keys: slices.Concat(keys, readKeys), released: make(chan struct{})}
	l.mutex.Lock()
	if l.newest == nil {
		l.newest = map[string]newestLocks{}
	}
	for index, key := range lock.keys {
		newest := l.newest[key]
		if newest.exclusive == lock {
			continue
		}
		if newest.exclusive != nil {
			lock.predecessors = append(lock.predecessors, newest.exclusive.released)
		}
		switch {
		case index < len(keys):
			for reader := range newest.shared {
				lock.predecessors = append(lock.predecessors, reader.released)
			}
			l.newest[key] = newestLocks{exclusive: lock}
		case newest.shared == nil:
			l.newest[key] = newestLocks{newest.exclusive, map[*keyLock]struct{}{lock: {}}}
		default:
			newest.shared[lock] = struct{}{}
		}
	}
	l.mutex.Unlock()
	if waitForChannels(ctx, lock.predecessors) {
		return lock
	}
	// Its successors rely on it to follow its predecessors.
	go func() {
		waitForChannels(context.WithoutCancel(ctx), lock.predecessors)
		l.releaseLock(lock)
	}()
	return nil
}

func (l *keyLocks) releaseLock(lock *keyLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range lock.keys {
		newest := l.newest[key]
		if delete(newest.shared, lock); newest.exclusive == lock {
			newest.exclusive = nil
		}
		if newest.isEmpty() {
			delete(l.newest, key)
		} else {
			l.newest[key] = newest
		}
	}
	if close(lock.released); len(l.newest) == 0 {
		// A map never shrinks.
		l.newest = nil
	}
}

// waitForChannels reports whether all of channels were closed before ctx ended.
func waitForChannels(ctx context.Context, channels []<-chan struct{}) bool {
	for _, channel := range channels {
		select {
		case <-channel:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// addWrites records futures, which has one element for all of keys, or one for each.
func (l *keyLocks) addWrites(keys []string, futures []*ringkv.Future) {
	l.writesMutex.Lock()
	defer l.writesMutex.Unlock()
	if len(l.writes) >= l.compactionLength {
		l.compactWrites()
	}
	for index, key := range keys {
		l.writes = append(l.writes, keyWrite{key, futures[min(index, len(futures)-1)]})
	}
}

// compactWrites removes the complete writes. The caller holds writesMutex.
func (l *keyLocks) compactWrites() {
	l.writes = slices.DeleteFunc(l.writes, func(write keyWrite) bool { return isClosed(write.future.Done()) })
	l.compactionLength = max(2*len(l.writes), minCompactionLength)
}

// runMaintenance frees what the last writes have left.
func (l *keyLocks) runMaintenance() {
	l.writesMutex.Lock()
	defer l.writesMutex.Unlock()
	l.compactWrites()
	l.writes = slices.Clone(l.writes)
}

// listIncompleteWrites returns the Done channel of each incomplete write of keys.
func (l *keyLocks) listIncompleteWrites(keys []string) (channels []<-chan struct{}) {
	keys = slices.Sorted(slices.Values(keys))
	l.writesMutex.Lock()
	defer l.writesMutex.Unlock()
	for _, write := range l.writes {
		if _, isListed := slices.BinarySearch(keys, write.key); isListed {
			channels = append(channels, write.future.Done())
		}
	}
	return channels
}

// lockKeys returns with a lock of keys and readKeys, and with the earlier writes of readKeys complete. The
// connection must output nothing until unlockKeys, since a client that does not read would keep the lock.
func (c *connection) lockKeys(keys, readKeys []string) error {
	locks := &c.server.keyLocks
	c.finishPendingReplies()
	c.prepareToBlock()
	ctx, cancel := c.newCallContext()
	defer cancel()
	if c.keyLock = locks.acquireLock(ctx, keys, readKeys...); c.keyLock != nil && (len(readKeys) == 0 || waitForChannels(ctx, locks.listIncompleteWrites(readKeys))) {
		return nil
	}
	c.unlockKeys()
	return fmt.Errorf("%w: an earlier transaction or write of the keys is incomplete after %v", ringkv.ErrUnavailable, c.server.config.WriteTimeout)
}

func (c *connection) unlockKeys() {
	if c.keyLock != nil {
		c.server.keyLocks.releaseLock(c.keyLock)
		c.keyLock = nil
	}
}

// submitSharedWrite calls submit for connection.keys, after the transactions that have locked any of them.
func (c *connection) submitSharedWrite(submit func() []*ringkv.Future) (err error) {
	locks := &c.server.keyLocks
	run := func() {
		err = c.submitOrderedWrite(func() []*ringkv.Future {
			futures := submit()
			locks.addWrites(c.keys, futures)
			return futures
		})
	}
	isLocked := c.keyLock != nil
	for {
		if c.keyLock != nil {
			run()
		} else if !locks.runIfUnlocked(c.keys, run) {
			if err := c.lockKeys(c.keys, nil); err != nil {
				return err
			}
			continue
		}
		if !errors.Is(err, errUnverifiedWrite) {
			break
		}
		c.verifyOpen()
	}
	if !isLocked {
		c.unlockKeys()
	}
	return err
}
