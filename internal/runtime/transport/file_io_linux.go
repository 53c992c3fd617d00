package transport

import (
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/uring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// maxFileRequests is more than the syncs and reads that a store keeps in flight.
const maxFileRequests = 64

// fileQueue submits a loop's file I/O through io_uring, which spares each request
// the wake-up of a worker and a hand-over of its Go processor.
type fileQueue struct {
	// isEnabled is set while the poller blocks in epoll_wait. Through Go's network poller a
	// completion wakes more threads than a worker does, and is 0.1 to 1 ms later.
	isEnabled atomic.Bool
	// ring is created for the first request. It stays nil if isRefused.
	ring      *uring.Ring
	isRefused bool
	// requests is indexed by ID, and keeps the buffers that the kernel uses reachable.
	requests []eventloop.FileRequest
	freeIDs  []uint64
}

// StartFileIO implements [eventloop.Loop]. It takes only files with direct I/O,
// because the kernel may run a buffered durable write inside the submission.
func (l *Loop) StartFileIO(request eventloop.FileRequest) bool {
	p, hasEpoll := l.poller.(*epollPoller)
	file, isDirect := request.File.(vfs.DirectFile)
	if !hasEpoll || !isDirect || l.isClosed.Load() || !p.files.isEnabled.Load() || !p.openFileQueue() {
		return false
	}
	q, opcode, flags := &p.files, uring.Read, uint32(0)
	if request.IsDurableWrite {
		opcode, flags = uring.Write, unix.RWF_DSYNC
	}
	last := len(q.freeIDs) - 1
	if last < 0 || !q.ring.Submit(opcode, file.GetDescriptor(), request.Buffer, request.Offset, flags, q.freeIDs[last]) {
		return false
	}
	q.requests[q.freeIDs[last]], q.freeIDs = request, q.freeIDs[:last]
	return true
}

// openFileQueue reports whether the poller has a ring.
func (p *epollPoller) openFileQueue() bool {
	q := &p.files
	if q.ring != nil || q.isRefused {
		return !q.isRefused
	}
	ring, err := uring.New(maxFileRequests)
	if err == nil {
		if err = controlEpoll(p.epollDescriptor, unix.EPOLL_CTL_ADD, ring.GetDescriptor(), unix.EPOLLIN, fileEventID); err != nil {
			_ = ring.Close() // it has no request
		}
	}
	if q.isRefused = err != nil; q.isRefused {
		return false
	}
	q.ring, q.requests = ring, make([]eventloop.FileRequest, maxFileRequests)
	for id := range uint64(maxFileRequests) {
		q.freeIDs = append(q.freeIDs, id)
	}
	return true
}

// WaitForFileIO implements [eventloop.Loop].
func (l *Loop) WaitForFileIO() {
	if p, hasEpoll := l.poller.(*epollPoller); hasEpoll {
		p.files.waitForRequests()
	}
}

func (q *fileQueue) waitForRequests() {
	for q.completeRequests(); len(q.freeIDs) < len(q.requests); q.completeRequests() {
		q.ring.Wait()
	}
}

// completeRequests runs the callbacks of the requests that have ended.
func (q *fileQueue) completeRequests() {
	for q.ring != nil {
		id, result, isFound := q.ring.TakeCompletion()
		if !isFound {
			return
		}
		request := q.requests[id]
		q.requests[id], q.freeIDs = eventloop.FileRequest{}, append(q.freeIDs, id)
		request.Done(convertResult(result, len(request.Buffer)))
	}
}

func convertResult(result int32, expectedBytes int) error {
	errno := unix.Errno(-result)
	switch {
	case int(result) == expectedBytes:
		return nil
	// The kernel cancels the requests of a thread that exits.
	case result >= 0, errno == unix.ECANCELED, errno == unix.EINTR, errno == unix.EAGAIN, errors.Is(errno, errors.ErrUnsupported):
		return eventloop.ErrIncomplete
	}
	return os.NewSyscallError("io_uring request", errno)
}

// close waits until the kernel has finished with every buffer, and runs no callback.
func (q *fileQueue) close() {
	if q.ring != nil {
		for id := range q.requests {
			q.requests[id].Done = func(error) {}
		}
		q.waitForRequests()
		_ = q.ring.Close() // it has no request
		q.ring = nil
	}
}
