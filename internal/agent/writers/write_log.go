package writers

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/helmsgate/ringkv"
)

// Position is a point in a sequence that the agent keeps in memory. A client holds it as an opaque string,
// and presents it again, so a command that has one can be repeated and can use any connection.
type Position struct {
	// LogID is random. It tells the sequence from those of other writers and of other runs of the agent.
	LogID    string `json:"log_id"`
	Sequence uint64 `json:"sequence"`
}

const logIDLength = 16

func newLogID() string { return rand.Text()[:logIDLength] }

func (p Position) String() string { return p.LogID + "-" + strconv.FormatUint(p.Sequence, 10) }

// ParsePosition reverses Position.String.
func ParsePosition(text string) (_ Position, isValid bool) {
	logID, digits, _ := strings.Cut(text, "-")
	sequence, err := strconv.ParseUint(digits, 10, 64)
	return Position{logID, sequence}, err == nil && len(logID) == logIDLength
}

var errUnknownMark = fmt.Errorf("%w: the writes since the mark may not be saved, because it precedes a restart of the agent or belongs to another writer name", ringkv.ErrOutcomeUnknown)

// writeLog numbers asynchronous writes, and keeps the failure with the highest number. That answers every flush:
// if writes 3 and 7 have failed, a flush since 6 or an earlier position fails, and one since 7 succeeds.
// The zero writeLog is empty. It is safe for concurrent use.
type writeLog struct {
	mutex sync.Mutex
	// last is the position of the newest write.
	last Position
	// failure belongs to the write of failedSequence. isReported is set once a flush has returned it.
	failure        error
	failedSequence uint64
	isReported     bool
	// groups has those with an incomplete write. newestGroup, unless nil, is the one that has no waiter yet.
	groups      map[*writeGroup]struct{}
	newestGroup *writeGroup
}

// writeGroup counts the incomplete writes that have started between two waits.
type writeGroup struct {
	incompleteCount int
	done            chan struct{}
}

// loggedWrite is an incomplete write of a writeLog.
type loggedWrite struct {
	log      *writeLog
	group    *writeGroup
	sequence uint64
}

// getMark returns the position before the next write.
func (l *writeLog) getMark() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.last.LogID == "" {
		l.last.LogID = newLogID()
	}
	return l.last
}

func (l *writeLog) addWrite() loggedWrite {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.groups == nil {
		l.groups = map[*writeGroup]struct{}{}
	}
	if l.newestGroup == nil {
		l.newestGroup = &writeGroup{done: make(chan struct{})}
		l.groups[l.newestGroup] = struct{}{}
	}
	l.newestGroup.incompleteCount++
	l.last.Sequence++
	return loggedWrite{l, l.newestGroup, l.last.Sequence}
}

func (w loggedWrite) recordOutcome(err error) {
	l := w.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil && w.sequence > l.failedSequence {
		l.failure, l.failedSequence, l.isReported = err, w.sequence, false
	}
	if w.group.incompleteCount--; w.group.incompleteCount == 0 {
		close(w.group.done)
		if delete(l.groups, w.group); l.newestGroup == w.group {
			l.newestGroup = nil
		}
	}
}

// addKnownFailure fails the flushes of all earlier marks with err, which the agent has logged.
func (l *writeLog) addKnownFailure(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.last.Sequence++
	l.failure, l.failedSequence, l.isReported = err, l.last.Sequence, true
}

// waitForWrites reports whether the writes so far were complete before ctx ended.
func (l *writeLog) waitForWrites(ctx context.Context) bool {
	var channels []<-chan struct{}
	l.mutex.Lock()
	for group := range l.groups {
		channels = append(channels, group.done)
	}
	l.newestGroup = nil
	l.mutex.Unlock()
	return waitForChannels(ctx, channels)
}

// flushSince returns nil once all writes between mark and the call are saved.
func (l *writeLog) flushSince(ctx context.Context, mark Position) error {
	if last := l.getMark(); mark.LogID != last.LogID || mark.Sequence > last.Sequence {
		return errUnknownMark
	}
	if !l.waitForWrites(ctx) {
		return fmt.Errorf("%w: an RKV.SETASYNC is still incomplete: %w", ringkv.ErrOutcomeUnknown, ctx.Err())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failedSequence <= mark.Sequence {
		return nil
	}
	l.isReported = true
	return l.failure
}

// getUnreportedFailure returns the newest failure, unless a flush has returned it.
func (l *writeLog) getUnreportedFailure() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isReported {
		return nil
	}
	return l.failure
}

// storedWriteLog is a writeLog without an incomplete write, between two runs of the agent.
type storedWriteLog struct {
	Last           Position `json:"last"`
	FailedSequence uint64   `json:"failed_sequence,omitempty"`
}

var errPreviousRun = fmt.Errorf("%w: an RKV.SETASYNC since the mark failed before the agent restarted", ringkv.ErrOutcomeUnknown)

func (l *writeLog) exportState() *storedWriteLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &storedWriteLog{l.last, l.failedSequence}
}

// importState precedes the first use of l.
func (l *writeLog) importState(stored *storedWriteLog) {
	l.last, l.failedSequence, l.failure, l.isReported = stored.Last, stored.FailedSequence, errPreviousRun, true
}

// describeFailure returns the error of a flush for the failure of a write. FENCED would describe the writer that flushes, which may be a later one.
func describeFailure(cause error) error {
	if errors.Is(cause, ringkv.ErrFenced) {
		return fmt.Errorf("%w: an RKV.SETASYNC of an earlier writer of the name may not be saved: %s", ringkv.ErrOutcomeUnknown, cause.Error())
	}
	return cause
}
