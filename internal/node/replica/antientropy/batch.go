package antientropy

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A batch keeps up to maxFetchCount fetches outstanding, each of up to about maxFetchBytes.
const (
	maxFetchBytes    = 1 << 20
	maxFetchKeyCount = 1024
	maxFetchCount    = 8
	// maxFetchKeyBytes limits the keys of one Fetch, since the source is silent until the whole request has arrived.
	maxFetchKeyBytes = 64 << 10
	// maxSmallBatchBytes is the size of the missing values up to which a pull never waits for the other stream's fetches.
	maxSmallBatchBytes = 256 << 10
	// maxUnsyncedBytes is the backlog of the disk at which a batch waits for it.
	maxUnsyncedBytes = 16 << 20
)

// batch is the states of one pull reply, or a run of a resync's missing values, on their way into the store.
type batch struct {
	// states holds those not merged and not yet requested.
	states []wire.KeyState
	// awaited holds the states of a voter's pull that the store may still lack, whether requested or not.
	awaited []wire.KeyState
	// isSmall says that their values are few enough to be fetched by both streams at once.
	isSmall bool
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
		if current.isChecked = true; state.IsVoter && !current.isResync {
			current.awaitStates(e.store)
		}
	} else if len(current.awaited) > 0 && e.mergeAwaited(s) {
		e.completeBatch(s)
		return
	}
	isUrgent := state.Barriers.HasWaiters() || slices.ContainsFunc(state.streams, func(other *stream) bool { return other.peer.IsSuspected() })
	if (now >= current.fetchTime || isUrgent && current.fetchTime < now+e.config.ActivePullInterval) &&
		!s.state.IsFull() && !s.isFetchBlocked() {
		// Fetches after a pull keep up with the incoming writes, so only the fetches of a learner's resync yield to clients.
		fetchBytes, fetchCount := maxFetchBytes, maxFetchCount
		if current.isResync && s.isResyncPaced && !state.IsVoter {
			fetchBytes, fetchCount = pacedChunkBytes, s.countPacedFetches()
		}
		for s.hasUnrequestedValue(now) && current.requestCount < fetchCount {
			e.sendFetch(s, e.takeMissingValues(s, fetchBytes, maxFetchKeyCount, now))
		}
	}
	if !s.hasUnrequestedValue(now) && current.requestCount == 0 {
		e.completeBatch(s)
	}
}

func (b *batch) awaitStates(store *storage.Store) {
	missingBytes := 0
	for index := range b.states {
		missingBytes += resync.NewMissingValue(store, &b.states[index]).ValueBytes
	}
	b.awaited, b.isSmall = slices.Clone(b.states), missingBytes <= maxSmallBatchBytes
}

// mergeAwaited reports whether the store has every state of the batch of s. A proposal
// or the other stream usually brings the values before a fetch does.
func (e *Engine) mergeAwaited(s *stream) bool {
	current := s.batch
	for len(current.awaited) > 0 && e.mergeState(s.state, &current.awaited[0]) {
		current.awaited = current.awaited[1:]
	}
	return len(current.awaited) == 0
}

func (e *Engine) completeBatch(s *stream) {
	completed := s.batch
	if s.batch = nil; completed.requestCount > 0 {
		s.abandonedBatch = completed
	}
	completed.onComplete()
	for _, other := range s.state.streams {
		e.advanceStream(other)
	}
}

func (s *stream) hasUnrequestedValue(now time.Duration) bool {
	current := s.batch
	return len(current.states) > 0 || len(current.retries) > 0 ||
		current.isResync && s.resync.HasMissingValue() && (now < current.earliestEnd || !s.needsPull())
}

// recordAnswer notes a reply that is no refusal. A range with no quorum copies at full speed, since its writes wait for that copy.
func (e *Engine) recordAnswer(s *stream, reply *wire.PeerReply) {
	s.lastAnswer, s.writeSlowdown = e.loop.Now(), reply.WriteSlowdown
	s.isResyncPaced = (reply.HasClientWrites || e.config.WritePath.HasClientWrites()) && !reply.LacksQuorum
}

// roundTripPerPacedFetch is the network round trip that allows one more paced fetch at a time.
const roundTripPerPacedFetch = 400 * time.Microsecond

// countPacedFetches returns how many paced fetches may be outstanding. With only one, a
// longer round trip would slow the copy in proportion. journal/decisions/scale.md has the measurements.
func (s *stream) countPacedFetches() int {
	return min(1+int(s.peer.Link.ShortestRoundTrip/roundTripPerPacedFetch), maxFetchCount)
}

// isFetchBlocked keeps two streams from fetching many values twice, and one stream from piling up fetches that it no longer needs.
func (s *stream) isFetchBlocked() bool {
	return s.abandonedBatch != nil && s.abandonedBatch.requestCount > 0 || !s.batch.isSmall && slices.ContainsFunc(s.state.streams, func(other *stream) bool {
		return other != s && other.batch != nil && other.batch.isChecked && other.batch.requestCount > 0 && !other.peer.IsSuspected()
	})
}

// takeMissingValues removes the next values from the batch: up to keyCount, and up to about fetchBytes.
func (e *Engine) takeMissingValues(s *stream, fetchBytes, keyCount int, now time.Duration) []resync.MissingValue {
	current := s.batch
	var values []resync.MissingValue
	for keyBytes := 0; fetchBytes > 0 && keyBytes < maxFetchKeyBytes && len(values) < keyCount && s.hasUnrequestedValue(now); {
		var value resync.MissingValue
		switch {
		case len(current.retries) > 0:
			value, current.retries = current.retries[0], current.retries[1:]
		case len(current.states) > 0:
			source := &current.states[0]
			if current.states = current.states[1:]; e.mergeState(s.state, source) {
				continue
			}
			value = resync.NewMissingValue(e.store, source)
		default:
			value = s.resync.TakeMissingValue()
		}
		values = append(values, value)
		fetchBytes, keyBytes = fetchBytes-value.ValueBytes, keyBytes+len(value.Key)
	}
	return values
}

func (e *Engine) buildFetch(values []resync.MissingValue) *wire.Fetch {
	request := &wire.Fetch{Keys: make([]wire.HeldKey, len(values))}
	e.store.PrefetchKeys(len(values), func(index int) string { return values[index].Key })
	for index, value := range values {
		held, _ := e.store.Get(value.Key)
		request.Keys[index] = wire.HeldKey{Key: value.Key, Saved: held.Saved.Version, Pending: held.GetNewest().Version}
		if !value.NeedsAnchor {
			request.Keys[index].Anchor = resync.ComputeHeldAnchorTag(held)
		}
	}
	return request
}

func (e *Engine) sendFetch(s *stream, values []resync.MissingValue) {
	if len(values) == 0 {
		return
	}
	current := s.batch
	current.requestCount++
	current.fetches = append(current.fetches, values)
	sendRequest(s, e.buildFetch(values), func(reply *wire.FetchReply) {
		resume := func() {
			current.requestCount--
			e.advanceStream(s)
		}
		if s.batch != current {
			resume() // A state that was read before a full pull must not be applied after it.
			return
		}
		current.fetches = slices.DeleteFunc(current.fetches, func(other []resync.MissingValue) bool { return &other[0] == &values[0] })
		omitted, valueBytes := e.mergeFetched(s, values, reply)
		e.countCopiedBytes(s, valueBytes, current.isResync)
		if current.retries = append(current.retries, omitted...); len(omitted) < len(values) {
			e.recordAnswer(s, &reply.PeerReply)
		} else {
			// The source refused, or cannot read a value until it has repaired it.
			current.fetchTime = e.loop.Now() + e.config.IdlePullInterval
		}
		switch unsyncedBytes := e.store.GetUnsyncedBytes(); {
		case s.isResyncPaced && !s.state.IsVoter && unsyncedBytes >= e.window.getLimit()*pacedChunkBytes:
			e.syncChunks(unsyncedBytes/pacedChunkBytes, resume)
		case unsyncedBytes > maxUnsyncedBytes:
			e.store.Sync(resume)
		default:
			resume()
		}
	})
}

// mergeFetched stores reply, and returns the elements of requested that are still missing, and the value bytes that it took.
func (e *Engine) mergeFetched(s *stream, requested []resync.MissingValue, reply *wire.FetchReply) (omitted []resync.MissingValue, valueBytes int) {
	e.store.PrefetchKeysForChange(len(reply.States), func(index int) string { return reply.States[index].Key })
	for index, value := range requested {
		if index < len(reply.States) && !s.state.IsFull() {
			source := &reply.States[index]
			valueBytes += len(source.SavedValue) + len(source.PendingValue)
			if e.mergeState(s.state, source) {
				continue
			}
			value.NeedsAnchor = value.NeedsAnchor || source.Saved.OmitsAnchor(source.SavedValue) || source.Pending.OmitsAnchor(source.PendingValue)
		}
		omitted = append(omitted, value)
	}
	return omitted, valueBytes
}

func (e *Engine) countCopiedBytes(s *stream, valueBytes int, isResync bool) {
	if s.state.copiedBytes += int64(valueBytes); isResync {
		e.stats.ResyncedBytes += uint64(valueBytes)
	} else {
		e.stats.FetchedBytes += uint64(valueBytes)
	}
}
