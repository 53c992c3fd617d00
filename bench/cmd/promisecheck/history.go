package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv"
)

type writeKind string

const (
	kindPut     writeKind = "put"
	kindDelete  writeKind = "delete"
	kindRelease writeKind = "release"
	// kindReleaseKeepingValue is a release without a value. It is recorded without a version.
	kindReleaseKeepingValue writeKind = "disown"
	kindAcquire             writeKind = "acquire"
	kindForce               writeKind = "force"
)

// condition restricts a put. The zero condition is none.
type condition string

const (
	ifExists condition = "if exists"
	ifAbsent condition = "if absent"
)

type outcome string

const (
	outcomeSaved   outcome = "saved"
	outcomeRefused outcome = "refused"
	outcomeUnknown outcome = "unknown"
)

// unknownLag marks a read that reports no lag, such as a key that a scan omits.
const unknownLag = time.Duration(math.MaxInt64 / 2)

// session identifies one OpenWriter call. Epoch increases with each call for Name.
type session struct {
	Name  string
	Epoch int
}

// write is one call on a writer. Times are monotonic offsets from the start of the run.
type write struct {
	Key        string
	Kind       writeKind
	Condition  condition
	Client     string
	Session    session
	Start, End time.Duration
	// ValueID identifies the value written, or the value that Acquire returned. 0 is absent.
	ValueID uint64
	Outcome outcome
	Version ringkv.Version
	Error   string
	// IsNotOwner is set if Error matches ErrNotOwner.
	IsNotOwner bool
	// CommitID is shared by the writes of one commit.
	CommitID    uint64
	TTL         time.Duration
	IsEphemeral bool
	// IsExpiry marks a delete that addExpiries has added.
	IsExpiry bool
	// IsSplit sends a release as a put and a release without a value, in one commit.
	IsSplit bool
}

func (w *write) isRelease() bool { return w.Kind == kindRelease || w.Kind == kindReleaseKeepingValue }

func (w *write) isAcquire() bool { return w.Kind == kindAcquire || w.Kind == kindForce }

// read is one returned item. The reads of one Reader are sequential, and recorded in order.
type read struct {
	Key            string
	Reader, Client string
	// Session is set for the results of Acquire and Writer.Scan, which have no Reader.
	Session    session
	Start, End time.Duration
	ValueID    uint64
	Version    ringkv.Version
	Lag        time.Duration
	// IsPausable marks a reader that may be paused while the cluster is healthy.
	IsPausable bool
	Owner      string
	// IsAtomic marks the reads of a call that must show no part of a commit. They share Reader, Session and Start.
	IsAtomic bool
	// IsAdopted marks an item that Adopt yielded.
	IsAdopted bool
}

type interval struct{ Start, End time.Duration }

// findInterval returns the one of intervals, which are sorted and disjoint, that contains start and end.
func findInterval(intervals []interval, start, end time.Duration) (_ interval, exists bool) {
	count := sort.Search(len(intervals), func(i int) bool { return intervals[i].Start >= start })
	if count == 0 || end >= intervals[count-1].End {
		return interval{}, false
	}
	return intervals[count-1], true
}

func isInsideAny(intervals []interval, start, end time.Duration) bool {
	_, exists := findInterval(intervals, start, end)
	return exists
}

type violation struct{ Check, Key, Detail string }

// history is everything that the clients sent and received.
type history struct {
	mutex sync.Mutex
	// origin is a time of the monotonic clock, which all processes share.
	origin time.Duration
	writes []*write
	reads  []*read
	calls  []call
	timeline
	// eventLog receives the faults, and the violations that are found during the run.
	eventLog   io.Writer
	violations []violation
}

// timeline is the part of a history that the checks of all keys share.
type timeline struct {
	// openTimes holds the time at which each OpenWriter returned, except for servers, which record calls.
	openTimes map[session]time.Duration
	// outages holds the intervals in which fewer than 2 node processes existed.
	outages []interval
	// clientOutages holds the intervals in which a partition left the Go clients with one node.
	clientOutages []interval
	// healthy holds the intervals in which the cluster was healthy and had no fault.
	healthy []interval
	// closeTime is when this process began to close its clients.
	closeTime time.Duration
	// recoveryTime is the start of the first recover that ends every writer, or zero.
	recoveryTime time.Duration
	// fullScans holds the template of each scan of all keys. A key without a read by its Reader was absent.
	fullScans []read
	// writers, lastSavedStarts and backupCut are derived by summarizeKeys and indexCalls.
	writers *writerIndex
	// lastSavedStarts holds the start of each session's last saved put.
	lastSavedStarts map[session]time.Duration
	// backupCut is the start of the last write that the backup has.
	backupCut time.Duration
}

func newHistory() *history {
	return &history{origin: getMonotonicTime(), timeline: timeline{openTimes: map[session]time.Duration{}, lastSavedStarts: map[session]time.Duration{}}}
}

func (h *history) getTime() time.Duration { return getMonotonicTime() - h.origin }

func getMonotonicTime() time.Duration {
	var now unix.Timespec
	requireNoError(unix.ClockGettime(unix.CLOCK_MONOTONIC, &now))
	return time.Duration(now.Nano())
}

// waitInHealthyInterval lets the clients reconnect for 1 s, and then marks duration as healthy.
func (h *history) waitInHealthyInterval(duration time.Duration) {
	time.Sleep(time.Second)
	start := h.getTime()
	time.Sleep(duration)
	h.update(func() { h.healthy = append(h.healthy, interval{start, h.getTime()}) })
}

func (h *history) update(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

func (h *history) addWrite(w *write) { h.update(func() { h.writes = append(h.writes, w) }) }

func (h *history) addCall(c call) { h.update(func() { h.calls = append(h.calls, c) }) }

func (h *history) addRead(r read) { h.update(func() { h.reads = append(h.reads, &r) }) }

// addItem records item, with the reader and the times of template.
func (h *history) addItem(template read, item ringkv.Item) {
	template.Key, template.Version, template.Lag, template.Owner = item.Key, item.Version, item.Lag, item.Owner
	template.ValueID = h.getValueID(item)
	if template.Session.Name != "" {
		template.Lag = 0
	}
	h.addRead(template)
}

func (h *history) getValueID(item ringkv.Item) uint64 {
	if !item.Found {
		return 0
	}
	id, isIntact := decodeValue(item.Value)
	if !isIntact || isMisreadEdit(item.Key, id, item.Value) {
		h.addViolation("checksum", item.Key, "value of %d bytes at version %v is corrupt", len(item.Value), item.Version)
	}
	return id
}

func (h *history) addEvent(format string, arguments ...any) {
	if h.eventLog != nil {
		_, err := fmt.Fprintf(h.eventLog, "%s %9.3f %s\n", time.Now().Format("15:04:05.000"), h.getTime().Seconds(), fmt.Sprintf(format, arguments...))
		requireNoError(err)
	}
}

func (h *history) addViolation(check, key, format string, arguments ...any) {
	h.addEvent("violation %s %s: %s", check, key, fmt.Sprintf(format, arguments...))
	h.update(func() { h.violations = append(h.violations, violation{check, key, fmt.Sprintf(format, arguments...)}) })
}

// valueHeaderBytes covers a checksum and the value's ID.
const valueHeaderBytes = 12

// encodeValue returns size bytes that identify id. Values with an even id are incompressible.
func encodeValue(id uint64, size int) []byte {
	value := make([]byte, max(size, valueHeaderBytes))
	if id%2 == 0 {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], id)
		_, _ = rand.NewChaCha8(seed).Read(value)
	}
	binary.LittleEndian.PutUint64(value[4:], id)
	binary.LittleEndian.PutUint32(value, crc32.ChecksumIEEE(value[4:]))
	return value
}

func decodeValue(value []byte) (id uint64, isIntact bool) {
	if len(value) < valueHeaderBytes {
		return math.MaxUint64, false
	}
	return binary.LittleEndian.Uint64(value[4:]), binary.LittleEndian.Uint32(value) == crc32.ChecksumIEEE(value[4:])
}

// recordRecovery precedes a recover that ends every writer.
func (h *history) recordRecovery() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.recoveryTime == 0 {
		h.recoveryTime = h.getTime()
	}
}

// isCausedByRecovery reports whether errorText, which a call returned at end, names a recovery, and one had begun by then.
func (h *history) isCausedByRecovery(errorText string, end time.Duration) bool {
	return strings.Contains(errorText, ringkv.ErrRecovered.Error()) && h.hasRecoveryBegun(end)
}

func (h *history) hasRecoveryBegun(end time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.recoveryTime != 0 && h.recoveryTime < end
}
