package eventloop

import "time"

// Phase is how far a connection is in its setup. The network bounds the duration of each phase but the last.
type Phase uint8

const (
	// PhaseEstablished carries messages.
	PhaseEstablished Phase = iota
	// PhaseResolving waits for the first lookup of the peer's host name.
	PhaseResolving
	// PhaseDialing waits for the first answer of the peer's process.
	PhaseDialing
	// PhaseHandshake follows that answer. It is long only while either side has many other handshakes.
	PhaseHandshake
)

// DescribeWait says, for an error message, what a request in phase p waits for.
func (p Phase) DescribeWait() string {
	return [...]string{
		PhaseEstablished: "the node is connected, but has not answered",
		PhaseResolving:   "the name server has not answered",
		PhaseDialing:     "the node has not accepted the connection",
		PhaseHandshake:   "the TLS handshake is incomplete",
	}[p]
}

// backlogDuration is how long a handshake, or a run of incomplete messages, must have lasted to count as a backlog.
const backlogDuration = 100 * time.Millisecond

// Progress is the state of a connection, which tells a slow link from a dead one. Bytes count from its start.
type Progress struct {
	Phase Phase
	// SentBytes and ReceivedBytes include parts of messages, and acknowledgements of bulk bytes. Only a socket counts SentBytes.
	SentBytes, ReceivedBytes uint64
	// BulkQueuedBytes were passed to SendBulk, and BulkDeliveredBytes of them have reached the peer.
	BulkQueuedBytes, BulkDeliveredBytes uint64
	// BulkReceivedBytes is the part of ReceivedBytes that the peer passed to SendBulk.
	BulkReceivedBytes uint64
	// ReceivedAt is the loop time of the last arrival of bytes. The end of the setup counts as one.
	ReceivedAt time.Duration
	// BackloggedAt is the last time at which the connection advanced behind a queue, or zero: the peer had more
	// to send than the link carried, or the handshake waited for others. An awaited reply may have been in that queue.
	BackloggedAt time.Duration
	// partialSince is the first of the consecutive arrivals that ended inside a message or the handshake, or zero.
	partialSince time.Duration
}

// EnterPhase records that the connection reaches phase at now.
func (p *Progress) EnterPhase(phase Phase, now time.Duration) {
	if p.Phase = phase; phase == PhaseHandshake || phase == PhaseEstablished {
		p.RecordArrival(now, phase == PhaseHandshake)
	}
}

// GetBacklogTime returns BackloggedAt, or now during a slow handshake.
func (p Progress) GetBacklogTime(now time.Duration) time.Duration {
	if p.Phase == PhaseHandshake && now-p.partialSince >= backlogDuration {
		return now
	}
	return p.BackloggedAt
}

// HasPartialMessage reports whether the last arrival ended inside a message.
func (p Progress) HasPartialMessage() bool { return p.Phase == PhaseEstablished && p.partialSince != 0 }

// RecordArrival follows the bytes of one read at now. isPartial says that a message is incomplete after them.
func (p *Progress) RecordArrival(now time.Duration, isPartial bool) {
	if p.ReceivedAt = now; p.partialSince != 0 && now-p.partialSince >= backlogDuration {
		p.BackloggedAt = now
	}
	if !isPartial {
		p.partialSince = 0
	} else if p.partialSince == 0 {
		p.partialSince = now
	}
}

// stallTimer is the Timer of AfterStall and AfterSilence.
type stallTimer struct{ current Timer }

func (t *stallTimer) Stop() { t.current.Stop() }

// AfterStall runs callback once timeout has passed, from now on, since the result of getProgressTime, which is zero
// before the first progress. It calls that only when the timeout would end: after progress at 4 s of 10 s, at 10 s and at 14 s.
func AfterStall(loop Loop, timeout time.Duration, getProgressTime func() time.Duration, callback func()) Timer {
	timer := &stallTimer{}
	var checkProgress func()
	checkProgress = func() {
		if progressTime, now := getProgressTime(), loop.Now(); progressTime != 0 && now-progressTime < timeout {
			timer.current = loop.After(timeout-(now-progressTime), checkProgress)
		} else {
			callback()
		}
	}
	timer.current = loop.After(timeout, checkProgress)
	return timer
}
