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
// settled by FlushCursor.SettleReports of its own source, or ForeignFailureRetention after any other has reported it.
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
	// mergedCount is the number of its writes beyond one.
	mergedCount int
	// settledAt is zero until the failure counts as reported, and may be in the future.
	settledAt time.Time
}

func (f *failure) isSettled(now time.Time) bool {
	return !f.settledAt.IsZero() && !f.settledAt.After(now)
}

// scheduleSettlement settles f at settledAt at the latest.
func (f *failure) scheduleSettlement(settledAt time.Time) {
	if !f.isSettled(settledAt) {
		f.settledAt = settledAt
	}
}

// LogPosition is the position of a write in a FailureLog. The methods of the zero LogPosition do nothing.
type LogPosition struct {
	log      *FailureLog
	sequence uint64
	source   Source
	// hasFailure is set while the log has the write's failure.
	hasFailure bool
}

// AddWrite gives a write the next position. err is its failure, if it has failed already.
func (l *FailureLog) AddWrite(source Source, err error) LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	position := LogPosition{l, l.lastSequence, source, err != nil}
	if err != nil {
		l.insertFailure(position, err)
	}
	return position
}

// AddFailure records that the write has failed with err.
func (p *LogPosition) AddFailure(err error) {
	if p.log != nil {
		p.log.mutex.Lock()
		defer p.log.mutex.Unlock()
		p.hasFailure = true
		p.log.insertFailure(*p, err)
	}
}

// RemoveFailure withdraws the write's failure. A merged entry stays until each of its failures is withdrawn.
func (p *LogPosition) RemoveFailure() {
	if !p.hasFailure {
		return
	}
	p.hasFailure = false
	p.log.mutex.Lock()
	defer p.log.mutex.Unlock()
	index, isFound := p.log.findFailure(p.sequence)
	if !isFound {
		// Merged entries never overlap, since each merge takes the first two entries.
		index = slices.IndexFunc(p.log.failures, func(entry failure) bool {
			return entry.firstSequence <= p.sequence && p.sequence <= entry.lastSequence
		})
	}
	if entry := &p.log.failures[index]; entry.mergedCount > 0 {
		entry.mergedCount--
	} else {
		p.log.failures = slices.Delete(p.log.failures, index, index+1)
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
	merged.mergedCount = older.mergedCount + newer.mergedCount + 1
	return merged
}

// UnsettledFailure is a failure that a new cursor would get.
type UnsettledFailure struct {
	Err error
	// SettledAt is zero if the failure does not count as reported.
	SettledAt time.Time
}

// ListUnsettled returns the failures that a new cursor would get, and reports none.
func (l *FailureLog) ListUnsettled() (unsettled []UnsettledFailure) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	for _, entry := range l.failures {
		if !entry.isSettled(now) {
			unsettled = append(unsettled, UnsettledFailure{entry.err, entry.settledAt})
		}
	}
	return unsettled
}

// AddUnsettled gives the next position to a failure of another log.
func (l *FailureLog) AddUnsettled(source Source, unsettled UnsettledFailure) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	l.insertFailure(LogPosition{l, l.lastSequence, source, true}, unsettled.Err)
	l.failures[len(l.failures)-1].settledAt = unsettled.SettledAt
}

// FlushCursor is what one source has been told of a FailureLog. It is not safe for concurrent use.
type FlushCursor struct {
	log       *FailureLog
	source    Source
	createdAt time.Time
	// sequence is that of the last write that a report has covered.
	sequence uint64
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

// GetCoveredSequence returns the sequence of the last write that ReportFailures has covered.
func (c *FlushCursor) GetCoveredSequence() uint64 { return c.sequence }

// ReportFailures advances the cursor over the writes up to lastSequence, which must be complete.
// It returns the first failure of its own source among them, or else the first of any.
// Those of its own source stay unsettled until SettleReports, since the result may not reach it.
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
		if c.isOwnFailure(entry) {
			ownError = cmp.Or(ownError, entry.err)
		} else if foreignError = cmp.Or(foreignError, entry.err); entry.lastSequence <= lastSequence {
			entry.scheduleSettlement(now.Add(ForeignFailureRetention))
		}
	}
	c.sequence = lastSequence
	return cmp.Or(ownError, foreignError)
}

func (c *FlushCursor) isOwnFailure(entry *failure) bool {
	return entry.source == c.source && c.source != NoSource
}

// SettleReports settles, after delay, the failures of the cursor's source that it has reported.
// A delay of zero requires that the source has received every result of ReportFailures.
func (c *FlushCursor) SettleReports(delay time.Duration) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	settledAt := time.Now().Add(delay)
	for index := range c.log.failures {
		if entry := &c.log.failures[index]; c.isOwnFailure(entry) && entry.lastSequence <= c.sequence {
			entry.scheduleSettlement(settledAt)
		}
	}
}
