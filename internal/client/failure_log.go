package client

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// maxFailures bounds a FailureLog, which then merges its two oldest entries.
	maxFailures = 4096
	// ForeignFailureRetention is how long new cursors still get a failure that only other sources have been given.
	// Its own source may be a connection that has broken, and whose client will ask on a new one.
	ForeignFailureRetention = 10 * time.Minute
	// NoSource is the source of a failure that no cursor owns, and of a cursor that owns no failure.
	NoSource Source = -1
)

// Source identifies who issued a write, or who asks for its outcome.
type Source int64

// FailureLog holds the failures of asynchronous writes, for any number of cursors. No cursor takes a failure
// from another: each gets every failure that was not settled before the cursor was created. A failure is
// settled once a cursor of its own source has reported it, or ForeignFailureRetention after any other has.
// It is safe for concurrent use.
type FailureLog struct {
	mutex        sync.Mutex
	lastSequence uint64
	// failures is ordered by sequence.
	failures []failure
}

// failure describes one write, or after a merge several from firstSequence to lastSequence.
type failure struct {
	firstSequence, lastSequence uint64
	source                      Source
	err                         error
	// settledAt is zero until the first report, and may be in the future.
	settledAt time.Time
}

func (f *failure) isSettled(now time.Time) bool {
	return !f.settledAt.IsZero() && !f.settledAt.After(now)
}

// LogPosition is the position of a write in a FailureLog. The methods of the zero LogPosition do nothing.
type LogPosition struct {
	log      *FailureLog
	sequence uint64
	source   Source
}

// AddWrite gives a write the next position. err is its failure, if it has failed already.
func (l *FailureLog) AddWrite(source Source, err error) LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	position := LogPosition{l, l.lastSequence, source}
	if err != nil {
		l.insertFailure(position, err)
	}
	return position
}

// AddFailure records that the write has failed with err.
func (p LogPosition) AddFailure(err error) {
	if p.log != nil {
		p.log.mutex.Lock()
		defer p.log.mutex.Unlock()
		p.log.insertFailure(p, err)
	}
}

// RemoveFailure withdraws the write's failure, unless it has been merged with another.
func (p LogPosition) RemoveFailure() {
	if p.log != nil {
		p.log.mutex.Lock()
		defer p.log.mutex.Unlock()
		if index, isFound := p.log.findFailure(p.sequence); isFound && p.log.failures[index].lastSequence == p.sequence {
			p.log.failures = slices.Delete(p.log.failures, index, index+1)
		}
	}
}

func (l *FailureLog) findFailure(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.failures, sequence, func(entry failure, sequence uint64) int { return cmp.Compare(entry.firstSequence, sequence) })
}

func (l *FailureLog) insertFailure(position LogPosition, err error) {
	index, _ := l.findFailure(position.sequence)
	l.failures = slices.Insert(l.failures, index, failure{firstSequence: position.sequence, lastSequence: position.sequence, source: position.source, err: err})
	if len(l.failures) > maxFailures {
		l.failures[1] = mergeFailures(l.failures[0], l.failures[1])
		l.failures[0], l.failures = failure{}, l.failures[1:]
	}
}

// mergeFailures returns an entry that is reported wherever older or newer would be.
func mergeFailures(older, newer failure) failure {
	merged := newer
	if older.settledAt.IsZero() || !newer.settledAt.IsZero() && older.settledAt.After(newer.settledAt) {
		merged = older
	}
	if now := time.Now(); older.source != newer.source && !older.isSettled(now) && !newer.isSettled(now) {
		merged.source = NoSource
	}
	merged.firstSequence, merged.lastSequence = older.firstSequence, max(older.lastSequence, newer.lastSequence)
	return merged
}

// ListUnreported returns the failures that no cursor has reported.
func (l *FailureLog) ListUnreported() (errs []error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.failures {
		if l.failures[index].settledAt.IsZero() {
			errs = append(errs, l.failures[index].err)
		}
	}
	return errs
}

// FlushCursor is what one source has been told of a FailureLog. It is not safe for concurrent use.
type FlushCursor struct {
	log       *FailureLog
	source    Source
	createdAt time.Time
	// sequence is that of the last write that a report has covered.
	sequence uint64
	// previousSequence is its value before the last report.
	previousSequence uint64
}

// NewCursor returns a cursor that has reported nothing.
func (l *FailureLog) NewCursor(source Source) *FlushCursor {
	return &FlushCursor{log: l, source: source, createdAt: time.Now()}
}

// GetLastSequence returns the sequence of the newest write of the cursor's log.
func (c *FlushCursor) GetLastSequence() uint64 {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	return c.log.lastSequence
}

// ReportFailures advances the cursor over the writes up to lastSequence, which must be complete.
// It returns the first failure of its own source among them, or else the first of any.
func (c *FlushCursor) ReportFailures(lastSequence uint64) error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	var ownError, foreignError error
	now := time.Now()
	for index := range c.log.failures {
		entry := &c.log.failures[index]
		if entry.firstSequence > lastSequence || entry.lastSequence <= c.sequence || entry.isSettled(c.createdAt) {
			continue
		}
		settledAt := now
		if entry.source == c.source && c.source != NoSource {
			ownError = cmp.Or(ownError, entry.err)
		} else {
			foreignError, settledAt = cmp.Or(foreignError, entry.err), now.Add(ForeignFailureRetention)
		}
		if entry.lastSequence <= lastSequence && !entry.isSettled(settledAt) {
			entry.settledAt = settledAt
		}
	}
	c.previousSequence, c.sequence = c.sequence, lastSequence
	return cmp.Or(ownError, foreignError)
}

// RevokeReport treats the last report as that of another source, because its own may not have received it.
func (c *FlushCursor) RevokeReport() {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	for index := range c.log.failures {
		if entry := &c.log.failures[index]; entry.source == c.source && entry.lastSequence > c.previousSequence && !entry.settledAt.IsZero() {
			entry.settledAt = time.Now().Add(ForeignFailureRetention)
		}
	}
}
