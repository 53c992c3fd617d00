package wire

import "time"

// ListTimers asks for a page of the source's remaining times to live in a range.
type ListTimers struct {
	PeerRequest
	// End is the End of the last reply, or zero for the first page.
	End int
}

// NewReply implements PeerRequestMessage.
func (*ListTimers) NewReply() PeerReplyMessage { return new(ListTimersReply) }

// Transcode implements Message.
func (m *ListTimers) Transcode(c *Codec) {
	m.transcode(c)
	Integer(c, &m.End)
}

// Timer says that the record of Key with the Expiry of ExpiryID expires within Remaining.
type Timer struct {
	Key       string
	ExpiryID  uint64
	Remaining time.Duration
}

// ListTimersReply answers ListTimers.
type ListTimersReply struct {
	PeerReply
	Timers []Timer
	// End is zero after the last page.
	End int
}

// Transcode implements Message.
func (m *ListTimersReply) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.Timers, func(c *Codec, timer *Timer) {
		c.Key(&timer.Key)
		Integer(c, &timer.ExpiryID)
		Integer(c, &timer.Remaining)
	})
	Integer(c, &m.End)
}
