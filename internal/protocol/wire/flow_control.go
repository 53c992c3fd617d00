package wire

import "time"

// requestOverheadCost stands for the CPU time and memory of a request beyond its value.
const requestOverheadCost = 4 << 10

// GetRequestCost returns what a Prepare or Write with a value of valueBytes counts against
// a window. Requests with a value above BulkValueBytes have a window of their own.
func GetRequestCost(valueBytes int) int { return requestOverheadCost + valueBytes }

// WindowRequest asks for a window of Cost, and gets a WindowGrant at once. With a Cost of zero it
// returns an unused WindowGrant, and gets no reply. Only a node that has sent RingUpdate.IdleWindow accepts it.
type WindowRequest struct {
	RequestID uint64
	Cost      int
	// IsLarge selects the window of the values above BulkValueBytes.
	IsLarge bool
}

// Transcode implements Message.
func (m *WindowRequest) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Cost)
	c.Flags(&m.IsLarge)
}

// WindowGrant sets a client's window. It needs format version 6.
type WindowGrant struct {
	// RequestID is zero unless it answers a WindowRequest.
	RequestID uint64
	// Window is as in WriteReply. The client must use or return it at once.
	// Zero pauses the client until the node sends another WindowGrant, or until PauseTimeout has passed.
	Window       int
	PauseTimeout time.Duration
	// IsLarge is as in WindowRequest.
	IsLarge bool
}

// Transcode implements Message.
func (m *WindowGrant) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Window)
	Integer(c, &m.PauseTimeout)
	c.Flags(&m.IsLarge)
}
