package main

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedLogBytes bounds the lines that wait for the destination.
const maxQueuedLogBytes = 1 << 20

// logQueue is a writer that never blocks and never fails, so a log cannot stop the process.
// It drops whole writes while its
// destination is behind or returns errors. It is safe for concurrent use.
type logQueue struct {
	output    io.Writer
	onDropped func(lineCount int)

	mutex  sync.Mutex
	queued []byte
	// droppedCount counts the lines lost since the last call of onDropped.
	droppedCount int
	// emptied is closed when the goroutine that writes to output ends. It is nil while there is none.
	emptied chan struct{}
}

// newLogQueue returns a queue in front of output. It calls onDropped, which may write to the queue,
// once output accepts lines again after some were lost.
func newLogQueue(output io.Writer, onDropped func(lineCount int)) *logQueue {
	return &logQueue{output: output, onDropped: onDropped}
}

// Write implements io.Writer.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) >= maxQueuedLogBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.queued = append(q.queued, line...)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

func (q *logQueue) writeLines() {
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
func (q *logQueue) takeLines() (lines []byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) == 0 {
		close(q.emptied)
		q.emptied = nil
		return nil, 0
	}
	lines, droppedCount, q.queued, q.droppedCount = q.queued, q.droppedCount, nil, 0
	return lines, droppedCount
}

// Flush waits until the queue is empty, or for timeout.
func (q *logQueue) Flush(timeout time.Duration) {
	q.mutex.Lock()
	emptied := q.emptied
	q.mutex.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(timeout):
		}
	}
}
