// Package logqueue keeps a slow, blocked or closed log destination from stopping a process.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes bounds the lines that wait for the destination.
const maxQueuedBytes = 1 << 20

// Queue is a writer that never blocks and never fails. It drops whole writes while its
// destination is behind or returns errors. It is safe for concurrent use.
type Queue struct {
	output    io.Writer
	onDropped func(lineCount int)

	mutex  sync.Mutex
	queued []byte
	// droppedCount counts the lines lost since the last call of onDropped.
	droppedCount int
	// drained is closed when the goroutine that writes to output ends. It is nil while there is none.
	drained chan struct{}
}

// New returns a queue in front of output. It calls onDropped, which may write to the queue,
// once output accepts lines again after some were lost.
func New(output io.Writer, onDropped func(lineCount int)) *Queue {
	return &Queue{output: output, onDropped: onDropped}
}

// Write implements io.Writer.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) >= maxQueuedBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.queued = append(q.queued, line...)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drainQueue()
	}
	return len(line), nil
}

func (q *Queue) drainQueue() {
	for lines, droppedCount := q.takeLines(); lines != nil; lines, droppedCount = q.takeLines() {
		writtenBytes, err := q.output.Write(lines)
		if err == nil && droppedCount > 0 {
			q.onDropped(droppedCount)
		} else if err != nil {
			q.mutex.Lock()
			q.droppedCount += droppedCount + bytes.Count(lines[writtenBytes:], []byte("\n"))
			q.mutex.Unlock()
		}
	}
}

// takeLines empties the queue. If it was empty, the caller's goroutine must end.
func (q *Queue) takeLines() (lines []byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) == 0 {
		close(q.drained)
		q.drained = nil
		return nil, 0
	}
	lines, droppedCount, q.queued, q.droppedCount = q.queued, q.droppedCount, nil, 0
	return lines, droppedCount
}

// Flush waits until the queue is empty, or for timeout.
func (q *Queue) Flush(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
