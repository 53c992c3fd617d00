package datadir

import "github.com/helmsgate/ringkv/internal/eventloop"

// MaxRequestBytes is the largest I/O for a [Request]. Above it, copying and checksums
// cost the loop more than handing them to a worker does.
const MaxRequestBytes = 128 << 10

// Request is a reusable read or durable write that the loop starts itself, with a pooled buffer.
type Request struct {
	executor *Executor
	done     func(buffer []byte, err error)
	// handleDone is bound once. file and buffer are set while the request is in flight.
	handleDone func(error)
	file       *File
	buffer     []byte
}

// NewRequest returns a request whose result goes to done, even after the store has stopped.
// The error may be [eventloop.ErrIncomplete]. The buffer is valid during the call.
func (e *Executor) NewRequest(done func(buffer []byte, err error)) *Request {
	r := &Request{executor: e, done: done}
	r.handleDone = func(err error) {
		buffer := r.buffer
		r.file.release()
		r.file, r.buffer = nil, nil
		r.done(buffer, err)
		e.Directory.buffers.pushBuffer(buffer)
	}
	return r
}

// Start durably writes size bytes that fill provides, or reads them if fill is nil. It
// reports false, and the caller uses a worker instead, if the loop cannot start that I/O.
func (r *Request) Start(file *File, offset, size int64, fill func(buffer []byte)) bool {
	d := r.executor.Directory
	if size > MaxRequestBytes || r.executor.IsClosed() {
		return false
	}
	opened := d.descriptors.acquire(file, nil)
	if opened == nil {
		return false
	}
	buffer, counter := d.GrowBuffer(d.buffers.popBuffer(), size), &d.readBytes
	if fill != nil {
		fill(buffer)
		counter = &d.writtenBytes
	}
	if !r.executor.Loop.StartFileIO(eventloop.FileRequest{File: opened, IsDurableWrite: fill != nil, Buffer: buffer, Offset: offset, Done: r.handleDone}) {
		file.release()
		d.buffers.pushBuffer(buffer)
		return false
	}
	counter.Add(size)
	r.file, r.buffer = file, buffer
	return true
}
