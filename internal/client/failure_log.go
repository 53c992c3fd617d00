package client

import (
	"cmp"
	"slices"
	"sync"
)

// maxFailures bounds a FailureLog, which then merges its two oldest entries.
const maxFailures = 4096

// Source identifies who issued a write, or who asks for its outcome.
type Source int64

// FailureLog holds the failures of asynchronous writes, for any number of cursors. A cursor reports a failure until that cursor
// settles it, and gets every failure that no cursor had settled before it was created. For example, if cursors A and B exist
// when A settles a failure, B still reports it, and a later cursor C does not. It is safe for concurrent use.
type FailureLog struct {
	mutex        sync.Mutex
	lastSequence uint64
	// settlementCount numbers the calls that settle failures.
	settlementCount uint64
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
	// settlement is the FailureLog.settlementCount at which a cursor first settled the failure, or zero.
	settlement uint64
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
	if older.settlement == 0 || newer.settlement != 0 && older.settlement > newer.settlement {
		merged = older
	}
	merged.firstSequence, merged.lastSequence = older.firstSequence, max(older.lastSequence, newer.lastSequence)
	merged.mergedCount = older.mergedCount + newer.mergedCount + 1
	return merged
}

// FlushCursor is what one source has been told of a FailureLog. It is safe for concurrent use.
type FlushCursor struct {
	log    *FailureLog
	source Source
	// priorSettlementCount is the FailureLog.settlementCount at the cursor's creation.
	priorSettlementCount uint64
	// reportedSequence is the sequence of the last write that a report has covered, and settledSequence of the last that a settled report has.
	reportedSequence, settledSequence uint64
}

// NewCursor returns a cursor that has reported nothing.
func (l *FailureLog) NewCursor(source Source) *FlushCursor {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &FlushCursor{log: l, source: source, priorSettlementCount: l.settlementCount}
}

// GetLastSequence returns the sequence of the newest write of the cursor's log.
func (c *FlushCursor) GetLastSequence() uint64 {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	return c.log.lastSequence
}

// ReportFailures covers the writes up to lastSequence, which must be complete. Of their failures that the cursor has
// not settled, it returns the first of its own source, or else the first of any.
func (c *FlushCursor) ReportFailures(lastSequence uint64) error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	var ownError, firstError error
	for index := range c.log.failures {
		entry := &c.log.failures[index]
		isSettled := entry.lastSequence <= c.settledSequence || entry.settlement != 0 && entry.settlement <= c.priorSettlementCount
		if isSettled || entry.firstSequence > lastSequence {
			continue
		}
		firstError = cmp.Or(firstError, entry.err)
		if entry.source == c.source {
			ownError = cmp.Or(ownError, entry.err)
		}
	}
	c.reportedSequence = lastSequence
	return cmp.Or(ownError, firstError)
}

// SettleReports settles the failures that the cursor has reported. The source must have received the last result of ReportFailures.
func (c *FlushCursor) SettleReports() {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	lastSequence := c.reportedSequence
	c.settledSequence = max(c.settledSequence, lastSequence)
	c.log.settlementCount++
	for index := range c.log.failures {
		if entry := &c.log.failures[index]; entry.lastSequence <= lastSequence && entry.settlement == 0 {
			entry.settlement = c.log.settlementCount
		}
	}
}
