package ringkv

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// maxTrackedFailures bounds the failed futures that Flush checks for having been reported.
	maxTrackedFailures = 4096
	// maxQueuedCallbacks bounds the failures that await a slow error handler.
	maxQueuedCallbacks = 1 << 16
)

// failureLog passes the failures of a Writer's asynchronous writes to Flush and to the
// error handler.
type failureLog struct {
	handler func(key string, err error)

	mutex   sync.Mutex
	tracked []*Future
	// untrackedError is the first failure that did not fit in tracked.
	untrackedError error
	// queued is non-empty while a goroutine calls handler.
	queued []*Future
}

func (l *failureLog) add(failed *Future) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.tracked) == maxTrackedFailures && l.untrackedError == nil {
		l.removeReported()
	}
	if len(l.tracked) < maxTrackedFailures {
		l.tracked = append(l.tracked, failed)
	} else {
		l.untrackedError = cmp.Or(l.untrackedError, failed.result.Err)
	}
	if l.handler != nil && len(l.queued) < maxQueuedCallbacks {
		if l.queued = append(l.queued, failed); len(l.queued) == 1 {
			go l.callHandler()
		}
	}
}

func (l *failureLog) removeReported() {
	l.tracked = slices.DeleteFunc(l.tracked, func(failed *Future) bool { return failed.isReported.Load() })
}

// takeError returns the first failure since the last call that Future.Wait has not returned.
func (l *failureLog) takeError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := l.untrackedError
	if l.removeReported(); len(l.tracked) > 0 {
		err = l.tracked[0].result.Err
	}
	l.tracked, l.untrackedError = nil, nil
	return err
}

func (l *failureLog) callHandler() {
	l.mutex.Lock()
	for len(l.queued) > 0 {
		failed := l.queued[0]
		l.mutex.Unlock()
		l.handler(failed.operation.Key, failed.result.Err)
		l.mutex.Lock()
		l.queued = l.queued[1:]
	}
	l.queued = nil
	l.mutex.Unlock()
}
