package antientropy

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A copy yields to client writes by keeping one small fetch outstanding (journal/secondary-paths.md), and
// waiting for the disk after it. With no writes it keeps several large ones.
const (
	pacedFetchBytes  = 256 << 10
	pacedKeyCount    = 256
	fullFetchBytes   = 1 << 20
	fullKeyCount     = 1024
	fullFetchCount   = 8
	maxCopyDiskBytes = 16 << 20
)

// batch is the states of one pull reply, or a run of a resync's missing values, on their way into the store.
type batch struct {
	// states holds those not merged and not yet requested.
	states []wire.KeyState
	// isChecked says that every element of states needs a value.
	isChecked bool
	// fetches holds the values of each outstanding Fetch, and retries those that a reply omitted.
	fetches [][]resync.MissingValue
	retries []resync.MissingValue
	// requestCount counts outstanding requests and waits for the disk.
	requestCount int
	// fetchTime is the earliest time for a fetch.
	fetchTime time.Duration
	// isResync says that the batch takes the resync's missing values, until a pull is due and earliestEnd has passed.
	isResync    bool
	earliestEnd time.Duration
	onComplete  func()
}

// advanceBatch merges what it can, fetches missing values, and completes the batch.
func (e *Engine) advanceBatch(s *stream) {
	current, state, now := s.batch, s.state, e.loop.Now()
	if !current.isChecked && len(current.states) > 0 {
		e.store.PrefetchKeys(len(current.states), func(index int) string { return current.states[index].Key })
		current.states = slices.DeleteFunc(current.states, func(source wire.KeyState) bool { return e.mergeState(state, &source) })
		current.isChecked = true
	}
	isUrgent := state.Barriers.HasWaiters() || slices.ContainsFunc(state.streams, func(other *stream) bool { return other.peer.IsSuspected() })
	if (now >= current.fetchTime || isUrgent && current.fetchTime < now+e.config.ActivePullInterval) &&
		!e.store.IsFull() && !isOtherStreamFetching(s) {
		fetchBytes, keyCount, fetchCount := fullFetchBytes, fullKeyCount, fullFetchCount
		if s.isFetchPaced() {
			fetchBytes, keyCount, fetchCount = pacedFetchBytes, pacedKeyCount, s.countPacedSteps()
		}
		for s.hasUnrequestedValue(now) && current.requestCount < fetchCount {
			e.sendFetch(s, e.takeMissingValues(s, fetchBytes, keyCount, now))
		}
	}
	if !s.hasUnrequestedValue(now) && current.requestCount == 0 {
		s.batch = nil
		current.onComplete()
		for _, other := range state.streams {
			e.advanceStream(other)
		}
	}
}

func (s *stream) hasUnrequestedValue(now time.Duration) bool {
	current := s.batch
	return len(current.states) > 0 || len(current.retries) > 0 ||
		current.isResync && s.resync.HasMissingValue() && (now < current.earliestEnd || !s.needsPull())
}

// updatePacing lets a range with no quorum copy at full speed, since its writes wait for that copy.
func (e *Engine) updatePacing(s *stream, reply *wire.PeerReply) {
	s.isResyncPaced = (reply.HasClientWrites || e.config.WritePath.HasClientWrites()) && !reply.LacksQuorum
}

// isFetchPaced exempts a voter, whose fetches delay barriers.
func (s *stream) isFetchPaced() bool { return s.isResyncPaced && !s.state.IsVoter }

// pacedStepInterval is the network round trip that allows one more paced step at a time.
const pacedStepInterval = 400 * time.Microsecond

// countPacedSteps returns how many paced steps may be outstanding. With only one, a
// longer round trip would slow the copy in proportion. journal/scale.md has the measurements.
func (s *stream) countPacedSteps() int {
	return min(1+int(s.peer.Link.ShortestRoundTrip/pacedStepInterval), fullFetchCount)
}

// isOtherStreamFetching keeps two streams from fetching the same values at once.
func isOtherStreamFetching(s *stream) bool {
	return slices.ContainsFunc(s.state.streams, func(other *stream) bool {
		return other != s && other.batch != nil && other.batch.isChecked && other.batch.requestCount > 0 && !other.peer.IsSuspected()
	})
}

// takeMissingValues removes the next values from the batch: up to keyCount, and up to about fetchBytes.
func (e *Engine) takeMissingValues(s *stream, fetchBytes, keyCount int, now time.Duration) []resync.MissingValue {
	current := s.batch
	var values []resync.MissingValue
	for fetchBytes > 0 && len(values) < keyCount && s.hasUnrequestedValue(now) {
		var value resync.MissingValue
		switch {
		case len(current.retries) > 0:
			value, current.retries = current.retries[0], current.retries[1:]
		case len(current.states) > 0:
			source := &current.states[0]
			if current.states = current.states[1:]; e.mergeState(s.state, source) {
				continue
			}
			value = resync.NewMissingValue(source)
		default:
			value = s.resync.TakeMissingValue()
		}
		values = append(values, value)
		fetchBytes -= value.ValueBytes
	}
	return values
}

func (e *Engine) sendFetch(s *stream, values []resync.MissingValue) {
	if len(values) == 0 {
		return
	}
	current, request := s.batch, &wire.Fetch{Keys: make([]wire.HeldKey, len(values))}
	e.store.PrefetchKeys(len(values), func(index int) string { return values[index].Key })
	for index, value := range values {
		held, _ := e.store.Get(value.Key)
		request.Keys[index] = wire.HeldKey{Key: value.Key, Saved: held.Saved.Version, Pending: held.GetNewest().Version}
	}
	current.requestCount++
	current.fetches = append(current.fetches, values)
	sendRequest(s, request, func(reply *wire.FetchReply) {
		current.fetches = slices.DeleteFunc(current.fetches, func(other []resync.MissingValue) bool { return &other[0] == &values[0] })
		e.handleFetchReply(s, current, values, reply)
		resume := func() {
			current.requestCount--
			e.advanceStream(s)
		}
		if e.store.GetUnsyncedBytes() > maxCopyDiskBytes || s.isFetchPaced() {
			e.store.Sync(resume)
		} else {
			resume()
		}
	})
}

func (e *Engine) handleFetchReply(s *stream, current *batch, requested []resync.MissingValue, reply *wire.FetchReply) {
	mergedCount, valueBytes := 0, 0
	e.store.PrefetchKeysForChange(len(reply.States), func(index int) string { return reply.States[index].Key })
	for index, value := range requested {
		if index < len(reply.States) && !e.store.IsFull() {
			source := &reply.States[index]
			valueBytes += len(source.SavedValue) + len(source.PendingValue)
			if e.mergeState(s.state, source) {
				mergedCount++
				continue
			}
		}
		current.retries = append(current.retries, value)
	}
	e.updatePacing(s, &reply.PeerReply)
	if mergedCount > 0 {
		s.lastAnswer = e.loop.Now()
	} else {
		// The source refused, or cannot read a value until it has repaired it.
		current.fetchTime = e.loop.Now() + e.config.IdlePullInterval
	}
	s.state.copiedBytes += int64(valueBytes)
	if current.isResync {
		e.stats.ResyncedBytes += uint64(valueBytes)
	} else {
		e.stats.FetchedBytes += uint64(valueBytes)
	}
}
