package transport

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// epollPoller serves every socket of a loop from one goroutine, so that one
// batch holds the events of all of them.
type epollPoller struct {
	loop *Loop
	// file owns outerDescriptor, an epoll instance in Go's network poller that
	// watches epollDescriptor except while the poller blocks on that itself.
	file *os.File
	// isNested says that the poller always waits through file, not only when idle.
	isNested                                                          bool
	outerDescriptor, epollDescriptor, wakeDescriptor, timerDescriptor int
	// sockets is keyed by an ID, not a descriptor: a descriptor can be reused
	// between epoll_wait and the batch.
	sockets    map[int32]*epollSocket
	lastID     int32
	events     [256]unix.EpollEvent
	eventCount int
	readBuffer []byte
	// secondary is nil until the first call of makeSecondary.
	secondary *secondarySockets
	// hasBacklog says that the running batch leaves input or output that is ready.
	hasBacklog bool
	files      fileQueue
}

// Event IDs that are not sockets.
const (
	wakeEventID      = -1
	timerEventID     = -2
	secondaryEventID = -3
	// fileEventID only starts a batch. Every batch looks for completed file I/O.
	fileEventID = -4
)

const (
	// processorsPerBlockingPoller keeps Go processors free for other goroutines.
	processorsPerBlockingPoller = 4
	// yieldInterval is under the 10 ms after which the Go runtime preempts a
	// goroutine, since each preemption makes its monitor thread poll every 20 µs.
	yieldInterval = 4 * time.Millisecond
	// A loop with fewer than busyWaitCount waits in an activityWindow is idle, and
	// does not block in epoll_wait: each such call keeps the monitor thread polling
	// for up to 10 ms, which cost an idle node 1% of a core.
	activityWindow = 50 * time.Millisecond
	busyWaitCount  = 50
	// maxNeighborReadCount reads take half of a neighbor's default credit.
	maxNeighborReadCount = 16
	// acknowledgementMargin allows for the delayed acknowledgement of the request with which a silence began.
	acknowledgementMargin = 250 * time.Millisecond
)

var blockingPollerCount atomic.Int64

// newPlatformPoller prefers to block in epoll_wait, which wakes one thread where
// Go's network poller wakes two. A blocked poller holds a Go processor, so those
// past a share of GOMAXPROCS nest their descriptor in Go's network poller instead.
// See journal/decisions/transport.md.
func newPlatformPoller(loop *Loop) poller {
	isNested := blockingPollerCount.Add(1)*processorsPerBlockingPoller > int64(runtime.GOMAXPROCS(0))
	defer blockingPollerCount.Add(-1) // newEpollPoller has counted itself by then
	return newEpollPoller(loop, isNested)
}

// newEpollPoller falls back to the portable poller if the kernel refuses a descriptor.
func newEpollPoller(loop *Loop, isNested bool) poller {
	outerDescriptor, outerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	epollDescriptor, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	timerDescriptor, timerErr := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	p := &epollPoller{
		loop: loop, isNested: isNested, sockets: map[int32]*epollSocket{}, readBuffer: make([]byte, readBufferBytes),
		outerDescriptor: outerDescriptor, epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor, timerDescriptor: timerDescriptor,
	}
	// Both are edge-triggered, so neither is ever read.
	if errors.Join(outerErr, epollErr, wakeErr, timerErr, unix.SetNonblock(outerDescriptor, true), p.setBlocking(false),
		controlEpoll(epollDescriptor, unix.EPOLL_CTL_ADD, wakeDescriptor, unix.EPOLLIN|unix.EPOLLET, wakeEventID),
		controlEpoll(epollDescriptor, unix.EPOLL_CTL_ADD, timerDescriptor, unix.EPOLLIN|unix.EPOLLET, timerEventID)) != nil {
		closeDescriptors(outerDescriptor, epollDescriptor, wakeDescriptor, timerDescriptor)
		return newPortablePoller(loop)
	}
	p.file = os.NewFile(uintptr(outerDescriptor), "epoll")
	if !isNested {
		blockingPollerCount.Add(1)
	}
	return p
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}

func controlEpoll(epollDescriptor, operation, descriptor int, events uint32, id int32) error {
	event := unix.EpollEvent{Events: events, Fd: id}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epollDescriptor, operation, descriptor, &event))
}

// setBlocking takes epollDescriptor out of the outer instance, so that its events
// wake no thread of Go's, or puts it back.
func (p *epollPoller) setBlocking(isBlocking bool) error {
	operation := unix.EPOLL_CTL_ADD
	if isBlocking {
		operation = unix.EPOLL_CTL_DEL
	}
	return unix.EpollCtl(p.outerDescriptor, operation, p.epollDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN})
}

func (p *epollPoller) run() {
	raw, _ := p.file.SyscallConn() // fails only for a nil file
	pollEvents := func(uintptr) bool { return p.pollEvents() }
	handleEvents := p.handleEvents
	var nextYieldTime, windowEnd time.Duration
	waitCount, isBlocking := 0, false
	setBusy := func(isBusy bool) {
		if isBusy != isBlocking && p.setBlocking(isBusy) == nil {
			isBlocking = isBusy
			p.files.isEnabled.Store(isBlocking)
		}
	}
	for isOpen := true; isOpen; isOpen = p.loop.Call(handleEvents) {
		p.eventCount = 0
		now := readClock()
		if waitCount++; now >= windowEnd {
			// Long batches leave a busy loop few waits.
			setBusy(p.loop.GetBatchInterval() > activityWindow/busyWaitCount/2 || !p.isNested && waitCount >= busyWaitCount && now < windowEnd+activityWindow)
			waitCount, windowEnd = 0, now+activityWindow
		}
		if isBlocking && now > nextYieldTime {
			nextYieldTime = now + yieldInterval
			runtime.Gosched()
		}
		if !isBlocking && raw.Read(pollEvents) == nil {
			continue
		}
		count, _ := unix.EpollWait(p.epollDescriptor, p.events[:], -1) // fails only with EINTR
		p.eventCount = max(count, 0)
	}
	p.closeFiles()
}

func (p *epollPoller) closeFiles() {
	p.files.close()
	closeDescriptors(p.epollDescriptor, p.wakeDescriptor, p.timerDescriptor)
	if p.secondary != nil {
		closeDescriptors(p.secondary.descriptor, p.secondary.interruptDescriptor)
	}
	_ = p.file.Close()
	if !p.isNested {
		blockingPollerCount.Add(-1)
	}
}

// pollEvents collects the ready events without blocking. It reports false if there are none.
func (p *epollPoller) pollEvents() bool {
	count := pollEpoll(p.epollDescriptor, p.events[:])
	p.eventCount = max(count, 0)
	return count != 0
}

// pollEpoll fills events without blocking, and returns their count, or -1 after an error.
func pollEpoll(epollDescriptor int, events []unix.EpollEvent) int {
	count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epollDescriptor),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return int(count)
}

// handleEvents runs timers last, so that a reply that has arrived beats its timeout.
func (p *epollPoller) handleEvents() {
	hasTimerExpired, hasSecondaryEvent := false, false
	for _, event := range p.events[:p.eventCount] {
		if event.Fd == timerEventID {
			hasTimerExpired = true
		} else if event.Fd == secondaryEventID {
			hasSecondaryEvent = true
		} else if ready := p.sockets[event.Fd]; ready != nil {
			ready.handleEvent(event.Events)
		}
	}
	if hasSecondaryEvent {
		p.handleSecondaryEvents()
	}
	p.files.completeRequests()
	if hasTimerExpired {
		p.loop.runExpiredTimers()
	}
}

func (p *epollPoller) wake() { signalEvent(p.wakeDescriptor) }

func (p *epollPoller) setTimer(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	// A raw call does not wake Go's monitor thread. It fails only for invalid arguments.
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timerDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// attach duplicates the descriptor and closes stream, which takes the socket out
// of Go's network poller.
func (p *epollPoller) attach(stream *net.TCPConn, connection *Connection) (socket, error) {
	defer func() { _ = stream.Close() }()
	raw, err := stream.SyscallConn()
	if err != nil {
		return nil, err
	}
	attached := &epollSocket{poller: p, connection: connection, epollDescriptor: p.epollDescriptor}
	controlErr := raw.Control(func(descriptor uintptr) {
		attached.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(controlErr, os.NewSyscallError("dup", err)); err != nil {
		return nil, err
	}
	for isUsed := true; isUsed; isUsed = p.sockets[p.lastID] != nil {
		p.lastID = max(p.lastID+1, 0)
	}
	attached.id = p.lastID
	if err := attached.control(unix.EPOLL_CTL_ADD); err != nil {
		closeDescriptors(attached.descriptor)
		return nil, err
	}
	p.sockets[attached.id] = attached
	return attached, nil
}

// epollSocket makes raw system calls: they never block, so the Go scheduler need
// not know of them.
type epollSocket struct {
	poller     *epollPoller
	connection *Connection
	descriptor int
	// epollDescriptor is the instance that watches the socket.
	epollDescriptor                    int
	id                                 int32
	isAwaitingOutput, isReadingStopped bool
	// hasShortKeepalive is set from checkReachability until the next arrival.
	hasShortKeepalive bool
	// bulkChunkCount counts the chunks that were written ahead of bulk messages since the last wait for output.
	bulkChunkCount int
}

func (s *epollSocket) handleEvent(events uint32) {
	if events&unix.EPOLLOUT != 0 {
		if err := s.setAwaitingOutput(false); err != nil {
			s.connection.handleSocketError(err)
			return
		}
		s.connection.scheduleFlush()
	}
	if events&^unix.EPOLLOUT == 0 {
		return
	}
	// A node finishes the writes that are under way before it takes new ones. If it read a neighbor no faster
	// than each client, a saturated node would queue proposals, votes and pulls in that socket.
	c, startBytes, startTime := s.connection, s.connection.progress.ReceivedBytes, readClockUpperBound()
	fragmentLimit := c.bulk.getReceivedBytes() + uint64(s.poller.loop.getBulkChunkCount()*readBufferBytes/2)
	isFull := s.receiveBytes(c.getReadLimit())
	for isFull && !c.isClosed && c.bulk.getReceivedBytes() < fragmentLimit && s.canReadMore(c.progress.ReceivedBytes-startBytes, startTime) {
		isFull = s.receiveBytes(c.getReadLimit())
	}
	s.poller.hasBacklog = s.poller.hasBacklog || isFull
}

// canReadMore reports whether the running batch may read the socket again, after readBytes since startTime.
func (s *epollSocket) canReadMore(readBytes uint64, startTime time.Duration) bool {
	if s.connection.isClient {
		return !s.isReadingStopped && readBytes < readBufferBytes && readClockUpperBound()-startTime < maxClientReadTime
	}
	return s.poller.loop.meter.isEnabled && readBytes < maxNeighborReadCount*readBufferBytes
}

// receiveBytes reads once, and reports whether that returned maxBytes.
func (s *epollSocket) receiveBytes(maxBytes int) (isFull bool) {
	buffer := s.poller.readBuffer[:maxBytes]
	length, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
	case errno != 0:
		s.connection.handleSocketError(os.NewSyscallError("read", errno))
	case length == 0:
		s.connection.handleSocketError(io.EOF)
	default:
		if s.hasShortKeepalive {
			s.hasShortKeepalive = false
			s.setKeepaliveIdleTime(s.connection.network.config.PeerTimeout / 2)
		}
		s.connection.handleBytes(buffer[:length])
		return int(length) == len(buffer)
	}
	return false
}

func (s *epollSocket) setAwaitingOutput(isAwaiting bool) error {
	s.isAwaitingOutput = isAwaiting
	return s.control(unix.EPOLL_CTL_MOD)
}

func (s *epollSocket) setReading(isReading bool) {
	s.isReadingStopped = !isReading
	_ = s.control(unix.EPOLL_CTL_MOD) // allocates nothing, so it cannot fail
}

func (s *epollSocket) getEvents() (events uint32) {
	if !s.isReadingStopped {
		events |= unix.EPOLLIN
	}
	if s.isAwaitingOutput {
		events |= unix.EPOLLOUT
	}
	return events
}

func (s *epollSocket) control(operation int) error {
	return controlEpoll(s.epollDescriptor, operation, s.descriptor, s.getEvents(), s.id)
}

// write takes about getBulkChunkCount chunks in a batch while bulk messages wait, so that a range copy on a fast network
// does not hold the loop.
func (s *epollSocket) write(data []byte) (int, error) {
	if s.isAwaitingOutput {
		return 0, nil
	}
	length, err := s.sendBytes(data[:min(len(data), 2*chunkBytes)])
	if length >= chunkBytes && s.connection.bulk.getUnsentBytes() > 0 {
		s.bulkChunkCount++
	}
	if err == nil && (length < len(data) || s.bulkChunkCount >= s.poller.loop.getBulkChunkCount()) {
		s.poller.hasBacklog, s.bulkChunkCount = s.poller.hasBacklog || length >= chunkBytes, 0
		err = s.setAwaitingOutput(true)
	}
	return length, err
}

// sendBytes returns how much of data the kernel took without blocking.
func (s *epollSocket) sendBytes(data []byte) (int, error) {
	length, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(length), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	}
	return 0, os.NewSyscallError("write", errno)
}

func (s *epollSocket) getPath() eventloop.Path {
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Min_rtt == math.MaxUint32 {
		return eventloop.Path{}
	}
	return eventloop.Path{
		ShortestRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond, SmoothedRoundTrip: time.Duration(info.Rtt) * time.Microsecond,
		RetransmissionCount: info.Total_retrans,
	}
}

func (s *epollSocket) checkReachability(timeout time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if !s.hasShortKeepalive {
		s.hasShortKeepalive = true
		s.setKeepaliveIdleTime(timeout / 2)
	}
	// Without a retransmission or a keepalive outstanding, an old acknowledgement only means that nothing was sent.
	return err != nil || info.Retransmits == 0 && info.Probes == 0 || time.Duration(info.Last_ack_recv)*time.Millisecond < timeout-acknowledgementMargin
}

func (s *epollSocket) setKeepaliveIdleTime(idleTime time.Duration) {
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, max(int(idleTime/time.Second), 1)) // Config.PeerTimeout remains.
}

func (s *epollSocket) closeWrite() {
	_ = unix.Shutdown(s.descriptor, unix.SHUT_WR) // the next read reports a broken connection
}

func (s *epollSocket) close() {
	delete(s.poller.sockets, s.id)
	// Closing alone leaves the registration while a forked child shares the socket.
	_ = s.control(unix.EPOLL_CTL_DEL)
	closeDescriptors(s.descriptor)
}
