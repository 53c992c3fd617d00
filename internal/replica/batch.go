package replica

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/wire"
)

// A copy yields to client traffic by keeping one small fetch outstanding, and
// waiting for the disk after it. With no traffic it keeps several large ones.
const (
	pacedFetchBytes  = 256 << 10
	fullFetchBytes   = 1 << 20
	fullFetchCount   = 8
	maxKeysPerFetch  = 1024
	maxCopyDiskBytes = 16 << 20
)

// batch is the states of one reply, on their way into the store.
type batch struct {
	// states holds those not merged and not being fetched.
	states []wire.KeyState
	// isChecked says that every element of states needs a value.
	isChecked bool
	// requestCount counts outstanding requests and waits for the disk.
	requestCount int
	// fetchTime is the earliest time for a fetch.
	fetchTime  time.Duration
	isResync   bool
	onComplete func()
}

// advanceBatch merges what it can, fetches missing values, and completes the batch.
func (r *Replica) advanceBatch(s *stream) {
	current, state, now := s.batch, s.state, r.loop.Now()
	if !current.isChecked && len(current.states) > 0 {
		current.states = slices.DeleteFunc(current.states, func(source wire.KeyState) bool { return r.mergeState(state, &source) })
		current.isChecked = true
	}
	isUrgent := len(state.waiters) > 0 || state.hasSuspectedVoter()
	if (now >= current.fetchTime || isUrgent && current.fetchTime < now+r.config.ActivePullInterval) &&
		!r.store.IsFull() && !isOtherStreamFetching(s) {
		fetchBytes, fetchCount := fullFetchBytes, fullFetchCount
		if r.hasClientTraffic(s, now) && !state.isVoter {
			fetchBytes, fetchCount = pacedFetchBytes, 1
		}
		for len(current.states) > 0 && current.requestCount < fetchCount {
			r.sendFetch(s, fetchBytes)
		}
	}
	if len(current.states) == 0 && current.requestCount == 0 {
		s.batch = nil
		current.onComplete()
		for _, other := range state.streams {
			r.advanceStream(other)
		}
	}
}

func (r *Replica) hasClientTraffic(s *stream, now time.Duration) bool {
	return s.lastChange != 0 && now-s.lastChange < r.config.RequestTimeout
}

// isOtherStreamFetching keeps two streams from fetching the same values at once.
func isOtherStreamFetching(s *stream) bool {
	return slices.ContainsFunc(s.state.streams, func(other *stream) bool {
		return other != s && other.batch != nil && other.batch.isChecked && other.batch.requestCount > 0 && !other.peer.liveness.isSuspected
	})
}

// sendFetch requests the next values of the batch, up to about fetchBytes.
func (r *Replica) sendFetch(s *stream, fetchBytes int) {
	current, request := s.batch, &wire.Fetch{}
	var requested []wire.KeyState
	for len(current.states) > 0 && fetchBytes > 0 && len(requested) < maxKeysPerFetch {
		source := current.states[0]
		current.states = current.states[1:]
		if r.mergeState(s.state, &source) {
			continue
		}
		held, _ := r.store.Get(source.Key)
		request.Keys = append(request.Keys, wire.HeldKey{Key: source.Key, Saved: held.Saved.Version, Pending: held.GetNewest().Version})
		requested = append(requested, source)
		fetchBytes -= int(source.Saved.ValueLength + source.Pending.ValueLength)
	}
	if len(requested) == 0 {
		return
	}
	current.requestCount++
	r.sendRequest(s, request, func(reply *wire.PeerReply) {
		r.handleFetchReply(s, current, requested, reply)
		resume := func() {
			current.requestCount--
			r.advanceStream(s)
		}
		if r.store.GetUnsyncedBytes() > maxCopyDiskBytes || !s.state.isVoter && r.hasClientTraffic(s, r.loop.Now()) {
			r.store.Sync(resume)
		} else {
			resume()
		}
	})
}

func (r *Replica) handleFetchReply(s *stream, current *batch, requested []wire.KeyState, reply *wire.PeerReply) {
	mergedCount, valueBytes := 0, 0
	for index, source := range requested {
		if index < len(reply.States) && !r.store.IsFull() {
			// The fetched state is newer than the batch's, and replaces it.
			source = reply.States[index]
			valueBytes += len(source.SavedValue) + len(source.PendingValue)
			if r.mergeState(s.state, &source) {
				mergedCount++
				continue
			}
		}
		current.states = append(current.states, source)
	}
	if mergedCount > 0 {
		s.lastAnswer = r.loop.Now()
	} else {
		// The source refused, or cannot read a value until it has repaired it.
		current.fetchTime = r.loop.Now() + r.config.IdlePullInterval
	}
	s.state.copiedBytes += int64(valueBytes)
	if current.isResync {
		r.stats.ResyncedBytes += uint64(valueBytes)
	} else {
		r.stats.FetchedBytes += uint64(valueBytes)
	}
}
