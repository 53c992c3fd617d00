//go:build cgo && (linux || windows)

package main

import (
	"context"
	"sync"
	"time"

	internalclient "github.com/helmsgate/ringkv/internal/client"
)

// namelessWrites runs the conditional writes and the sends of one client, in call order for each key, and keeps their failures for its close.
type namelessWrites struct {
	// timeout bounds each call from its start, so that the calls of a key do not add up their timeouts.
	timeout time.Duration
	// incomplete counts the writes whose outcome is not in failures yet.
	incomplete sync.WaitGroup
	failures   internalclient.FailureLog

	mutex sync.Mutex
	// lastWrites has a channel for each key with an incomplete write, which the newest closes.
	lastWrites map[string]chan struct{}
}

// startWrite calls write after the earlier writes of key, and completes result. If write returns a function, that precedes
// the completion and gives its error, but neither later writes nor a close wait for it.
func (n *namelessWrites) startWrite(key string, result future, write func(context.Context) (rest func() error, _ error)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous, done, position := n.lastWrites[key], make(chan struct{}), n.failures.AddWrite(0, nil)
	n.lastWrites[key] = done
	n.incomplete.Add(1)
	ctx, cancel := context.WithTimeout(context.Background(), n.timeout)
	go func() {
		defer cancel()
		if previous != nil {
			<-previous
		}
		rest, err := write(ctx)
		if err != nil {
			if position.AddFailure(err); result.native != nil {
				failureReports.addReport(result, position.RemoveFailure)
			}
		}
		if rest == nil {
			result.complete(err)
		}
		if n.finishWrite(key, done); rest != nil {
			result.complete(rest())
		}
	}()
}

func (n *namelessWrites) finishWrite(key string, done chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if close(done); n.lastWrites[key] == done {
		delete(n.lastWrites, key)
	}
	n.incomplete.Done()
}

// waitForAll follows the last startWrite. It returns the first failure that ringkv_wait has not returned.
func (n *namelessWrites) waitForAll() error {
	n.incomplete.Wait()
	failureReports.settleObserved()
	cursor := n.failures.NewCursor(0)
	return cursor.ReportFailures(cursor.GetLastSequence())
}
