// Package uring is the part of Linux's io_uring that file reads and durable writes need.
// The layouts and constants follow linux/io_uring.h.
package uring

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Opcode selects the system call of a request.
type Opcode uint8

// Read and Write are pread and pwrite, with the flags of preadv2.
const (
	Read  Opcode = 22
	Write Opcode = 23
)

const (
	// featureNativeWorkers came with Linux 5.12, which has everything else used here.
	featureNativeWorkers = 1 << 9
	enterGetEvents       = 1
	submissionsOffset    = 0x10000000
)

// parameters is struct io_uring_params, with the byte offsets of both queues' fields.
type parameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissions                      struct {
		head, tail, mask, _, _, _, array uint32
		_                                [3]uint32
	}
	completions struct {
		head, tail, mask, _, _, entries uint32
		_                               [4]uint32
	}
}

// submission is struct io_uring_sqe.
type submission struct {
	opcode          Opcode
	_               [3]byte
	descriptor      int32
	offset, address uint64
	length, flags   uint32
	id              uint64
	_               [3]uint64
}

// completion is struct io_uring_cqe.
type completion struct {
	id     uint64
	result int32
	_      uint32
}

// Ring is one io_uring instance. It is not safe for concurrent use.
type Ring struct {
	descriptor                     int
	queueMemory, submissionMemory  []byte
	submissionTail                 *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
	// Each request is submitted alone, so every position of the queue refers to this one entry.
	submission  *submission
	completions []completion
}

// New returns a ring for up to maxRequests outstanding requests. It fails where a seccomp
// profile or kernel.io_uring_disabled refuses io_uring, and before Linux 5.12.
func New(maxRequests int) (*Ring, error) {
	var layout parameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(maxRequests), uintptr(unsafe.Pointer(&layout)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r := &Ring{descriptor: int(descriptor)}
	if layout.features&featureNativeWorkers == 0 {
		return nil, errors.Join(errors.New("io_uring lacks features of Linux 5.12"), r.Close())
	}
	mapMemory := func(offset int64, size uint32) ([]byte, error) {
		return unix.Mmap(r.descriptor, offset, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	}
	var queueErr, submissionErr error
	r.queueMemory, queueErr = mapMemory(0, max(layout.submissions.array+4*layout.submissionCount,
		layout.completions.entries+layout.completionCount*uint32(unsafe.Sizeof(completion{}))))
	r.submissionMemory, submissionErr = mapMemory(submissionsOffset, layout.submissionCount*uint32(unsafe.Sizeof(submission{})))
	if err := errors.Join(queueErr, submissionErr); err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), r.Close())
	}
	getField := func(offset uint32) unsafe.Pointer { return unsafe.Pointer(&r.queueMemory[offset]) }
	r.submissionTail = (*atomic.Uint32)(getField(layout.submissions.tail))
	r.completionHead = (*atomic.Uint32)(getField(layout.completions.head))
	r.completionTail = (*atomic.Uint32)(getField(layout.completions.tail))
	r.completions = unsafe.Slice((*completion)(getField(layout.completions.entries)), layout.completionCount)
	r.submission = (*submission)(unsafe.Pointer(&r.submissionMemory[0]))
	return r, nil
}

// GetDescriptor returns a descriptor that is readable while the ring has a completion.
func (r *Ring) GetDescriptor() int { return r.descriptor }

// Submit starts a request and reports whether the kernel took it. The caller must keep
// buffer, which must be on the heap, reachable until it has taken the completion with id.
func (r *Ring) Submit(opcode Opcode, descriptor int, buffer []byte, offset int64, flags uint32, id uint64) bool {
	*r.submission = submission{
		opcode: opcode, descriptor: int32(descriptor), offset: uint64(offset),
		address: uint64(uintptr(unsafe.Pointer(&buffer[0]))), length: uint32(len(buffer)), flags: flags, id: id,
	}
	tail := r.submissionTail.Add(1)
	count, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), 1, 0, 0, 0, 0)
	if errno != 0 || count != 1 {
		// The kernel reads the queue only during that call.
		r.submissionTail.Store(tail - 1)
		return false
	}
	return true
}

// TakeCompletion returns the next completion, if there is one, without a system call.
// result is a byte count or a negated errno.
func (r *Ring) TakeCompletion() (id uint64, result int32, isFound bool) {
	head := r.completionHead.Load()
	if head == r.completionTail.Load() {
		return 0, 0, false
	}
	taken := r.completions[head&uint32(len(r.completions)-1)]
	r.completionHead.Store(head + 1)
	return taken.id, taken.result, true
}

// Wait blocks until the ring has a completion or a signal arrives.
func (r *Ring) Wait() {
	_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), 0, 1, enterGetEvents, 0, 0)
}

// Close frees a ring that has no outstanding request.
func (r *Ring) Close() (err error) {
	for _, memory := range [][]byte{r.queueMemory, r.submissionMemory} {
		if memory != nil {
			err = errors.Join(err, unix.Munmap(memory))
		}
	}
	return errors.Join(err, unix.Close(r.descriptor))
}
