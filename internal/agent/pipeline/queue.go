package pipeline

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
)

// A connection starts no further command while its pending replies exceed these limits.
const (
	MaxPendingReplies = 1024
	maxPendingBytes   = 32 << 20
)

const (
	// maxEncodedBytes bounds the values in a connection's finished replies that wait for an earlier one.
	maxEncodedBytes = 1 << 20
	// minExpectedValueBytes is the least that a key of unknown size counts toward maxPendingBytes.
	minExpectedValueBytes = 16 << 10
	// callOverheadBytes and replyOverheadBytes approximate a Pending with and without a goroutine.
	callOverheadBytes, replyOverheadBytes = 8 << 10, 1 << 10
)

// closedChannel is the done of a call that has nothing to wait for.
var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// queue holds the replies that wait for the cluster, or for an earlier reply, in
// command order. Their commands run concurrently, except on the same key.
type queue struct {
	replies []*Pending
	// share counts their memory.
	share *budget.Share
	// byteCount is the sum of their byteCount, and encodedBytes the length of their encoded.
	byteCount, encodedBytes int
	keyUses                 map[string]keyUse
	// expectedValueBytes estimates a value that has yet to arrive from the cluster. It
	// starts at the maximum, so that a connection's concurrency grows only with small values.
	expectedValueBytes int
}

// keyUse counts the pending replies for one key. The Writer keeps asynchronous writes
// in order itself; calls, which have a goroutine each, need the key to themselves.
type keyUse struct {
	writeCount, callCount int
}

// Pending is a reply that waits for its turn, for a call or for writes.
type Pending struct {
	// Output writes the reply to Stream.Output when its turn comes, unless the call or a write has failed.
	Output func() error
	// Keys has those that later commands of the connection must not overtake it on.
	Keys []string
	// ByteCount is the size of its values, which limits the connection's concurrency.
	ByteCount int
	// HoldsValues is set for a call that keeps ByteCount until its output. A write's bytes are in another share, and a read's in the view.
	HoldsValues bool
	// OutputUnmet, if set, replies to the unmet condition of a write, in place of its error.
	OutputUnmet func()
	// Undo, if set, reverses a call that succeeded but whose connection ended before Output.
	Undo func()

	// encoded is a finished reply, which has no Output.
	encoded []byte
	// done is nil except for a call. It is closed once err is set.
	done chan struct{}
	err  error
	// futures[completeCount:] are the incomplete writes, which are cancelled at deadline.
	futures       []*ringkv.Future
	completeCount int
	deadline      time.Time
}

// getWaitChannel returns a channel to wait on, or nil if the reply is complete.
func (p *Pending) getWaitChannel() <-chan struct{} {
	for ; p.completeCount < len(p.futures); p.completeCount++ {
		if done := p.futures[p.completeCount].Done(); !IsClosed(done) {
			return done
		}
	}
	if p.done != nil && !IsClosed(p.done) {
		return p.done
	}
	return nil
}

// IsClosed reports whether a receive from channel would not block.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// countReply adds delta to the use count of each key of pending.
func (q *queue) countReply(pending *Pending, delta int) {
	if q.keyUses == nil {
		q.keyUses = map[string]keyUse{}
	}
	for _, key := range pending.Keys {
		use := q.keyUses[key]
		if pending.done == nil {
			use.writeCount += delta
		} else {
			use.callCount += delta
		}
		if use == (keyUse{}) {
			delete(q.keyUses, key)
		} else {
			q.keyUses[key] = use
		}
	}
	q.byteCount += delta * pending.ByteCount
	q.encodedBytes += delta * len(pending.encoded)
	q.share.UsedBytes.Add(int64(delta * pending.countHeldBytes()))
}

func (p *Pending) countHeldBytes() int {
	switch {
	case p.HoldsValues:
		return callOverheadBytes + p.ByteCount
	case p.done != nil && p.done != closedChannel:
		return callOverheadBytes
	default:
		return replyOverheadBytes + len(p.encoded)
	}
}

func (s *Stream) pushReply(pending *Pending) {
	s.queue.replies = append(s.queue.replies, pending)
	s.queue.countReply(pending, 1)
}

// QueueReply moves the reply to the current command, if it has one yet, behind the earlier ones.
func (s *Stream) QueueReply() {
	defer s.Reply.Reset()
	switch {
	case len(s.Reply.Bytes) == 0:
	case len(s.queue.replies) == 0:
		s.OutputInvalidations()
		s.writeOutput(s.Reply.Bytes)
	default:
		s.pushReply(&Pending{encoded: slices.Clone(s.Reply.Bytes)})
	}
}

func (s *Stream) writeOutput(reply []byte) {
	s.Output.Bytes = append(s.Output.Bytes, reply...)
	s.FlushIfFull()
}

// HasPending reports whether a reply waits.
func (s *Stream) HasPending() bool { return len(s.queue.replies) > 0 }

// CanEncode reports whether a finished reply of byteCount may wait in memory for the earlier ones.
func (s *Stream) CanEncode(byteCount int) bool {
	return s.queue.encodedBytes+byteCount <= maxEncodedBytes
}

// GetExpectedValueBytes estimates a value that has yet to arrive from the cluster.
func (s *Stream) GetExpectedValueBytes() int { return s.queue.expectedValueBytes }

// ObserveValue adjusts that estimate for a value of byteCount.
func (s *Stream) ObserveValue(byteCount int) {
	s.queue.expectedValueBytes = max(s.queue.expectedValueBytes/2, byteCount, minExpectedValueBytes)
}

// WaitForCapacity waits until the connection may start another command.
func (s *Stream) WaitForCapacity() {
	q := &s.queue
	s.WaitWhile(func() bool {
		return len(q.replies) >= MaxPendingReplies || q.byteCount >= maxPendingBytes || q.encodedBytes > maxEncodedBytes ||
			len(q.replies) > 0 && !q.share.HasCapacity(0)
	})
}

// StartWrites makes the current command's reply wait for futures.
func (s *Stream) StartWrites(pending *Pending, futures []*ringkv.Future) {
	pending.futures, pending.deadline = futures, time.Now().Add(s.config.Timeout)
	s.pushReply(pending)
}

// StartCall makes the current command's reply wait for call, which gets a goroutine of its own, or only for its turn if call is nil.
func (s *Stream) StartCall(pending *Pending, call func() error) {
	if pending.done = closedChannel; call != nil {
		pending.done = make(chan struct{})
		s.calls.Go(func() {
			defer close(pending.done)
			pending.err = call()
		})
	}
	s.pushReply(pending)
}

// OutputOK is the Pending.Output of a command whose reply is OK.
func (s *Stream) OutputOK() error {
	s.Output.WriteOK()
	return nil
}

// WaitForKeys waits until a command may use keys. An asynchronous write need not
// wait for the earlier ones.
func (s *Stream) WaitForKeys(keys []string, isAsyncWrite bool) {
	if len(s.queue.replies) == 0 {
		return
	}
	for _, key := range keys {
		s.WaitWhile(func() bool {
			use := s.queue.keyUses[key]
			return use.callCount > 0 || use.writeCount > 0 && !isAsyncWrite
		})
	}
}

// FinishPending outputs all pending replies.
func (s *Stream) FinishPending() {
	s.WaitWhile(func() bool { return len(s.queue.replies) > 0 })
}

// WaitWhile outputs pending replies until isBlocked is false or the connection ends.
func (s *Stream) WaitWhile(isBlocked func() bool) {
	for isBlocked() && s.config.Context.Err() == nil {
		if s.Tracker == nil {
			s.waitForProgress(nil)
		} else {
			s.OutputInvalidations()
			s.waitForProgress(s.config.Input.Ready)
		}
	}
}

// waitForProgress outputs the leading replies that are complete. If there are none, it
// flushes the output and waits for the first, or for wake.
func (s *Stream) waitForProgress(wake <-chan struct{}) {
	if s.outputCompleteReplies() {
		return
	}
	s.Flush()
	var (
		first   *Pending
		done    <-chan struct{}
		expired <-chan time.Time
	)
	if len(s.queue.replies) > 0 {
		first = s.queue.replies[0]
		if done = first.getWaitChannel(); done == nil {
			return
		}
		s.config.Input.ReadAhead()
		if !first.deadline.IsZero() {
			timer := time.NewTimer(time.Until(first.deadline))
			defer timer.Stop()
			expired = timer.C
		}
	}
	select {
	case <-wake:
	case <-done:
	case <-s.config.Context.Done():
	case <-expired:
		first.cancelWrites()
	}
}

func (p *Pending) cancelWrites() {
	p.deadline = time.Time{}
	for _, future := range p.futures {
		future.Cancel()
	}
}

// outputCompleteReplies reports whether it output any.
func (s *Stream) outputCompleteReplies() bool {
	initialCount := len(s.queue.replies)
	for len(s.queue.replies) > 0 && s.queue.replies[0].getWaitChannel() == nil {
		first := s.queue.replies[0]
		s.queue.replies[0], s.queue.replies = nil, s.queue.replies[1:]
		s.queue.countReply(first, -1)
		s.outputReply(first)
	}
	return len(s.queue.replies) < initialCount
}

func (s *Stream) outputReply(complete *Pending) {
	if s.OutputInvalidations(); complete.Output == nil {
		s.writeOutput(complete.encoded)
		return
	}
	err := cmp.Or(complete.err, joinWriteErrors(complete.futures))
	if err == nil {
		err = complete.Output()
	}
	if complete.OutputUnmet != nil && !errors.Is(err, ringkv.ErrOutcomeUnknown) && (errors.Is(err, ringkv.ErrNotFound) || errors.Is(err, ringkv.ErrExists)) {
		complete.OutputUnmet()
	} else if err != nil {
		s.Output.WriteError(err)
	}
	s.FlushIfFull()
}
