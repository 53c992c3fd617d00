// Package request holds the incomplete requests of one stream of a view, and limits the stream's watermark by them.
//
// A verification is a request that readable keys wait for. For example, at watermark 100 the stream names a newer version of a key without
// its value. The view asks for the value, and reports no watermark past 100 until it has arrived, or it would understate the key's lag.
//
// Call every method on the loop.
package request

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Request is a wire.StreamRequest that its source has not completed.
type Request struct {
	wire.StreamRequest
	// MayHaveUnwatchedKeys marks a request that was unsent when a node refused a watch.
	MayHaveUnwatchedKeys bool
	// NamesAnchors says that the answer may omit anchors. DeltaKeys are the keys that it loads for a delta without its anchor.
	NamesAnchors bool
	DeltaKeys    []string
	// Watches are the prefixes that the request lists for the first time.
	Watches []*prefix.Watch
	// OwnWriteClock is the last of the client's own writes that the source must have. SentClock is when the request was sent.
	OwnWriteClock, SentClock uint64

	isVerification bool
	// maxWatermark is the stream's watermark from before the verification became necessary.
	// It is zero if the key has been in doubt since an earlier stream.
	maxWatermark time.Duration
}

// HasStarted reports whether a stream at startedRequest has passed the barrier of requestID. A zero requestID stands for any request.
func HasStarted(startedRequest, requestID uint64) bool { return startedRequest >= max(requestID, 1) }

// Queue holds requests in the order of their IDs, in which they are sent and completed. The zero Queue is empty.
type Queue struct {
	// The first sentCount of requests are sent.
	requests          []*Request
	sentCount         int
	verificationCount int
}

// Len returns the number of incomplete requests.
func (q *Queue) Len() int { return len(q.requests) }

// HasSent reports whether a request waits for its answer.
func (q *Queue) HasSent() bool { return q.sentCount > 0 }

// GetFirst requires a request.
func (q *Queue) GetFirst() *Request { return q.requests[0] }

// GetLast requires a request.
func (q *Queue) GetLast() *Request { return q.requests[len(q.requests)-1] }

// ListUnsent returns a read-only list.
func (q *Queue) ListUnsent() []*Request { return q.requests[q.sentCount:] }

// Find returns nil unless the request with requestID is incomplete.
func (q *Queue) Find(requestID uint64) *Request {
	if index := slices.IndexFunc(q.requests, func(open *Request) bool { return open.RequestID == requestID }); index >= 0 {
		return q.requests[index]
	}
	return nil
}

// Add returns a new last request.
func (q *Queue) Add(requestID uint64, operation wire.StreamOperation) *Request {
	invariant.Check(len(q.requests) == 0 || q.GetLast().RequestID < requestID, "request %d follows a later one", requestID)
	added := &Request{StreamRequest: wire.StreamRequest{RequestID: requestID, Operation: operation}}
	q.requests = append(q.requests, added)
	return added
}

// FindExtensible returns the last request if it is unsent, has operation and has room for a key, or else nil.
func (q *Queue) FindExtensible(operation wire.StreamOperation) *Request {
	if len(q.requests) == q.sentCount || q.GetLast().Operation != operation || len(q.GetLast().Keys) == wire.MaxKeysPerRequest {
		return nil
	}
	return q.GetLast()
}

// FindSendable returns the first unsent request, or nil if there is none, or wire.MaxOpenStreamRequests are sent.
func (q *Queue) FindSendable() *Request {
	if q.sentCount >= min(len(q.requests), wire.MaxOpenStreamRequests) {
		return nil
	}
	return q.requests[q.sentCount]
}

// MarkSent follows the sending of the result of FindSendable, and frees its keys.
func (q *Queue) MarkSent() {
	q.requests[q.sentCount].Keys = nil
	q.sentCount++
}

// HasCompleted reports whether the source's completedRequest covers a request that TakeCompleted has yet to remove.
func (q *Queue) HasCompleted(completedRequest uint64) bool {
	return q.sentCount > 0 && q.requests[0].RequestID <= completedRequest
}

// TakeCompleted removes and returns the first request, which is sent.
func (q *Queue) TakeCompleted() *Request {
	completed := q.requests[0]
	q.requests[0] = nil
	if q.requests, q.sentCount = q.requests[1:], q.sentCount-1; completed.isVerification {
		q.verificationCount--
	}
	invariant.Check(q.sentCount >= 0 && q.verificationCount >= 0, "request %d completes unsent, or as a verification that was not counted", completed.RequestID)
	return completed
}

// HasRequestThrough reports whether any request up to requestID is incomplete.
func (q *Queue) HasRequestThrough(requestID uint64) bool {
	return len(q.requests) > 0 && q.requests[0].RequestID <= requestID
}

// MarkVerification makes target a verification of a key that became doubtful while the stream was at watermark and startedRequest.
func (q *Queue) MarkVerification(target *Request, watermark time.Duration, startedRequest uint64) {
	for _, open := range q.requests[:q.sentCount] {
		// The answer to one verification can make another necessary.
		if open.isVerification && open.RequestID == startedRequest || open.mayOmitAnchors(startedRequest) {
			watermark = min(watermark, open.maxWatermark)
		}
	}
	q.SetMaxWatermark(target, watermark)
}

func (r *Request) mayOmitAnchors(startedRequest uint64) bool {
	return r.NamesAnchors && r.RequestID <= startedRequest
}

// MayOmitAnchors reports whether a record without its anchor, of a stream at startedRequest, may be the answer to a request.
func (q *Queue) MayOmitAnchors(startedRequest uint64) bool {
	return slices.ContainsFunc(q.requests[:q.sentCount], func(open *Request) bool { return open.mayOmitAnchors(startedRequest) })
}

// SetMaxWatermark makes target a verification that allows no watermark past maxWatermark.
func (q *Queue) SetMaxWatermark(target *Request, maxWatermark time.Duration) {
	if target.isVerification {
		target.maxWatermark = min(target.maxWatermark, maxWatermark)
		return
	}
	target.isVerification, target.maxWatermark = true, maxWatermark
	q.verificationCount++
}

// LimitWatermark returns what the verifications allow of the stream's watermark.
func (q *Queue) LimitWatermark(watermark time.Duration) time.Duration {
	for index := 0; q.verificationCount > 0 && index < len(q.requests); index++ {
		if open := q.requests[index]; open.isVerification {
			watermark = min(watermark, open.maxWatermark)
		}
	}
	return watermark
}

// HasVerifications reports whether any verification is incomplete.
func (q *Queue) HasVerifications() bool { return q.verificationCount > 0 }

// HasVerificationThrough ignores the verifications after requestID, which on a slow cluster may always be open.
func (q *Queue) HasVerificationThrough(requestID uint64) bool {
	return q.verificationCount > 0 && slices.ContainsFunc(q.requests, func(open *Request) bool { return open.isVerification && open.RequestID <= requestID })
}

// HasInheritedVerification reports whether a key has been in doubt since an earlier stream.
func (q *Queue) HasInheritedVerification() bool {
	return slices.ContainsFunc(q.requests, func(open *Request) bool { return open.isVerification && open.maxWatermark == 0 })
}
