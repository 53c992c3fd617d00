package feed

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// load is the unfinished work of one request. Keys holds the keys not yet compared.
type load struct {
	*wire.StreamRequest
	arrivalTime       time.Duration
	isAwaitingBarrier bool
	// nextKey is where the listing of a prefix continues, if hasMoreToList.
	nextKey       string
	hasMoreToList bool
}

func (l *load) hasWork() bool { return len(l.Keys) > 0 || l.hasMoreToList }

func (f *Feed) addLoad(s *stream, request *wire.StreamRequest) {
	added := &load{
		StreamRequest:     request,
		arrivalTime:       f.loop.Now(),
		isAwaitingBarrier: request.Barrier != wire.BarrierNone,
		hasMoreToList:     request.Operation == wire.WatchPrefix || request.Operation == wire.ReconcilePrefix,
	}
	s.loads, f.subscribingStreams = append(s.loads, added), append(f.subscribingStreams, s)
	f.loadTask.Defer()
	if !added.isAwaitingBarrier {
		return
	}
	f.runBarrier(s.span, request.Barrier, func(mayServe bool) {
		switch {
		case s.isClosed:
		case mayServe:
			added.isAwaitingBarrier = false
			f.scheduleLoad(s)
		default:
			f.failStream(s, wire.StatusUnavailable)
		}
	})
}

// getLoadCredit leaves half of a client's credit to changes.
func (f *Feed) getLoadCredit(c *client) int { return c.getCredit((f.config.CreditBytes + 1) / 2) }

// canLoad reports whether s has a first load that waits for nothing.
func (f *Feed) canLoad(s *stream) bool {
	if s.subscribedCount == 0 || s.loads[0].isAwaitingBarrier {
		return false
	}
	if s.loads[0].hasWork() {
		return f.getLoadCredit(s.client) > 0
	}
	return !s.isReadingFor(s.loads[0])
}

func (s *stream) isReadingFor(target *load) bool {
	return slices.ContainsFunc(s.diskReads, func(read *diskRead) bool { return read.load == target })
}

func (f *Feed) scheduleLoad(s *stream) {
	if !s.isLoading && f.canLoad(s) {
		s.isLoading = true
		f.loadingStreams = append(f.loadingStreams, s)
		f.loadTask.Defer()
	}
}

// Loads get one more slice for each loadSliceInterval that other work took since their
// last turn, so a busy loop slows them by a bounded factor. With one slice in each
// turn, reconciles took seconds there. journal/drain.md has the measurements.
const (
	loadSliceInterval = 500 * time.Microsecond
	maxLoadSliceCount = 64
)

// runLoadSlice advances the waiting streams in turn, and then yields the loop.
func (f *Feed) runLoadSlice() {
	sliceCount := 1
	if f.loadYieldTime != 0 {
		sliceCount = min(1+int((f.loop.Now()-f.loadYieldTime)/loadSliceInterval), maxLoadSliceCount)
	}
	f.loadYieldTime = 0
	remainingKeys, sentBytes := sliceCount*f.config.SliceKeys, f.stats.SentBytes
	// Subscriptions go first, so that a view that fails over gets changes while it waits for its loads.
	for ; remainingKeys > 0 && len(f.subscribingStreams) > 0; f.subscribingStreams = f.subscribingStreams[1:] {
		if s := f.subscribingStreams[0]; f.refreshBarrier(s) {
			next := s.loads[s.subscribedCount]
			s.subscribedCount++
			remainingKeys -= max(len(next.Keys), 1)
			f.applySubscription(s, next)
			f.scheduleLoad(s)
		}
	}
	for remainingKeys > 0 && f.stats.SentBytes-sentBytes < uint64(f.config.CreditBytes) && len(f.loadingStreams) > 0 {
		s := f.loadingStreams[0]
		f.loadingStreams = f.loadingStreams[1:]
		if f.canLoad(s) && f.refreshBarrier(s) {
			remainingKeys -= f.advanceLoad(s)
		}
		if s.isLoading = f.canLoad(s); s.isLoading {
			f.loadingStreams = append(f.loadingStreams, s)
		}
	}
	if len(f.closedStreams) > 0 && f.subscriptions.removeSome(f.closedStreams[0], f.config.SliceKeys) {
		f.closedStreams = slices.Delete(f.closedStreams, 0, 1)
	}
	if len(f.subscribingStreams) > 0 || len(f.loadingStreams) > 0 || len(f.closedStreams) > 0 {
		f.loadYieldTime = f.loop.Now()
		f.loadTask.Yield()
	}
}

// advanceLoad sends the next page of the first load of s. It returns the cost in keys.
func (f *Feed) advanceLoad(s *stream) (cost int) {
	current := s.loads[0]
	s.startedRequest = current.RequestID
	// A page is a fraction of the credit, so that the client applies one while the next is read.
	selected := f.startSelection(min(f.getLoadCredit(s.client), f.config.CreditBytes/8+1))
	if current.hasMoreToList {
		f.selectPrefixPage(s, current, &selected)
		cost = f.config.SliceKeys
	}
	for ; len(current.Keys) > 0 && cost < f.config.SliceKeys && selected.remainingBytes > 0; cost++ {
		held := current.Keys[0]
		current.Keys = current.Keys[1:]
		if saved := f.getSaved(held.Key); held.Version.IsZero() || held.Version != saved.Version {
			f.selectRecord(&selected, saved)
		}
	}
	f.startDiskRead(s, selected.missing, diskRead{load: current})
	if isComplete := s.completeLoad(); isComplete || len(f.records) > 0 {
		f.addUpdate(s, f.records)
		f.sendBatch(s.client)
	}
	return max(cost, 1)
}

func (f *Feed) selectPrefixPage(s *stream, current *load, selected *selection) {
	var page []record.Record
	remainingBytes := selected.remainingBytes
	needsValues := current.Operation == wire.WatchPrefix
	current.nextKey, current.hasMoreToList = f.scanPage(s.span, current.Prefix, current.nextKey, func(saved record.Record) bool {
		if needsValues {
			page = append(page, saved)
			remainingBytes -= computeRecordBytes(saved.Key, saved.ValueLength)
		} else {
			f.records = append(f.records, saved)
			remainingBytes -= computeRecordBytes(saved.Key, 0)
		}
		return remainingBytes > 0
	})
	// Values are looked up after the scan, during which the store must not change.
	for _, saved := range page {
		f.selectRecord(selected, saved)
	}
}

// completeLoad removes the first load of s if it has started and sent everything.
func (s *stream) completeLoad() bool {
	if s.subscribedCount == 0 {
		return false
	}
	first := s.loads[0]
	if first.RequestID != s.startedRequest || first.hasWork() || s.isReadingFor(first) {
		return false
	}
	s.completedRequest = first.RequestID
	s.loads, s.subscribedCount = slices.Delete(s.loads, 0, 1), s.subscribedCount-1
	return true
}
