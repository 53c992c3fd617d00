package datadir

import (
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxReadBytes is the largest read for a [Request]. Above it, copying and checksums
// cost the loop more than handing them to a worker does.
const maxReadBytes = 128 << 10

// Request is a reusable read or durable write that the loop starts itself. Its methods
// report false, and the caller uses a worker instead, if the loop cannot start that I/O.
type Request struct {
	executor *Executor
	done     func(buffer []byte, err error)
	// handleDone is bound once. file is set while the request is in flight, and readBuffer if that is a read.
	handleDone func(error)
	file       *File
	readBuffer []byte
}

// NewRequest returns a request whose result goes to done, even after the store has stopped.
// The error may be [eventloop.ErrIncomplete]. The buffer of a read is valid during the call.
func (e *Executor) NewRequest(done func(buffer []byte, err error)) *Request {
	r := &Request{executor: e, done: done}
	r.handleDone = func(err error) {
		buffer := r.readBuffer
		r.file.release()
		r.file, r.readBuffer = nil, nil
		if r.done(buffer, err); buffer != nil {
			e.Directory.buffers.pushBuffer(buffer)
		}
	}
	return r
}

// StartWrite durably writes buffer, which must not change until the result.
func (r *Request) StartWrite(file *File, offset int64, buffer []byte) bool {
	return r.startIO(file, eventloop.FileRequest{IsDurableWrite: true, Buffer: buffer, Offset: offset}, &r.executor.Directory.writtenBytes)
}

// StartRead reads size bytes into a pooled buffer.
func (r *Request) StartRead(file *File, offset, size int64) bool {
	if size > maxReadBytes {
		return false
	}
	d := r.executor.Directory
	buffer := d.GrowBuffer(d.buffers.popBuffer(size), size)
	if !r.startIO(file, eventloop.FileRequest{Buffer: buffer, Offset: offset}, &d.readBytes) {
		d.buffers.pushBuffer(buffer)
		return false
	}
	r.readBuffer = buffer
	return true
}

func (r *Request) startIO(file *File, request eventloop.FileRequest, byteCounter *atomic.Int64) bool {
	if r.executor.IsClosed() {
		return false
	}
	if request.File, request.Done = file.directory.descriptors.acquire(file, nil), r.handleDone; request.File == nil {
		return false
	}
	if !r.executor.Loop.StartFileIO(request) {
		file.release()
		return false
	}
	byteCounter.Add(int64(len(request.Buffer)))
	r.file = file
	return true
}
