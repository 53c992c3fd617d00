package transport

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// One change of a widely watched key is one socket write for each client, and each costs 7 to 20 µs. A
// loop therefore shares a long list of writes with helper goroutines, and goes on when all are made. Only the
// system calls run in parallel, so no state leaves the loop. See journal/batching.md.
const (
	// writesPerHelper is the number of socket writes that pays for the wake-up of one more thread.
	writesPerHelper = 10
	// processorsPerHelper keeps helpers off a small machine, where they would only wait for a core.
	processorsPerHelper = 4
)

// socketWrite is one call of sendto, and its result.
type socketWrite struct {
	descriptor int
	data       []byte
	length     int
	errno      syscall.Errno
}

func (w *socketWrite) run() {
	length, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(w.descriptor),
		uintptr(unsafe.Pointer(&w.data[0])), uintptr(min(len(w.data), 2*chunkBytes)), unix.MSG_NOSIGNAL, 0, 0)
	w.length, w.errno = int(length), errno
}

// fanOut is a list of writes that several goroutines take from.
type fanOut struct {
	writes []*socketWrite
	// untakenCount counts down, and may pass zero. A helper that wakes late thus takes nothing, or joins a later list.
	untakenCount, unfinishedCount atomic.Int32
	wakeups                       chan struct{}
}

func (f *fanOut) runWrites() {
	for {
		remainingCount := f.untakenCount.Add(-1)
		if remainingCount < 0 {
			return
		}
		f.writes[len(f.writes)-1-int(remainingCount)].run()
		f.unfinishedCount.Add(-1)
	}
}

// writeAhead implements parallelWriter.
func (p *epollPoller) writeAhead(connections []*Connection) {
	helperCount := min(len(connections)/writesPerHelper, maxHelpers)
	if helperCount == 0 || !p.startHelpers() {
		return
	}
	f := p.fanOut
	for _, connection := range connections {
		if s, isEpoll := connection.socket.(*epollSocket); isEpoll && !s.isAwaitingOutput {
			if data := connection.prepareWrite(); len(data) > 0 {
				s.finishedWrite = socketWrite{descriptor: s.descriptor, data: data}
				f.writes = append(f.writes, &s.finishedWrite)
			}
		}
	}
	f.unfinishedCount.Store(int32(len(f.writes)))
	f.untakenCount.Store(int32(len(f.writes)))
	for range min(helperCount, cap(f.wakeups)-len(f.wakeups)) {
		f.wakeups <- struct{}{}
	}
	f.runWrites()
	for spinCount := 0; f.unfinishedCount.Load() > 0; spinCount++ {
		if spinCount > 1<<14 {
			_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The helper may have lost its core to this thread.
		}
	}
	clear(f.writes)
	f.writes = f.writes[:0]
}

// startHelpers reports whether the poller has any.
func (p *epollPoller) startHelpers() bool {
	if p.fanOut == nil {
		f := &fanOut{wakeups: make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/processorsPerHelper-1, 0), maxHelpers))}
		p.fanOut = f
		for range cap(f.wakeups) {
			p.loop.goroutines.Go(func() {
				for {
					select {
					case <-f.wakeups:
						f.runWrites()
					case <-p.loop.done:
						return
					}
				}
			})
		}
	}
	return cap(p.fanOut.wakeups) > 0
}
