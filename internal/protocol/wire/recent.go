package wire

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// CompareRecent asks for the states of the source's recent keys in a prefix of Slots, and for the digests of the other keys there.
// A key is recent if it changed after the entry After, is purgeable, or has a state that a Transfer did not convey, as after a purge.
// The source may omit any.
type CompareRecent struct {
	PeerRequest
	// Slots is in order.
	Slots []ring.Slot
	After uint64
}

// NewReply implements PeerRequestMessage.
func (*CompareRecent) NewReply() PeerReplyMessage { return new(CompareRecentReply) }

// Transcode implements Message.
func (m *CompareRecent) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.Slots, Integer)
	Integer(c, &m.After)
}

// CompareRecentReply answers a CompareRecent.
type CompareRecentReply struct {
	PeerReply
	// Digests has one element for each covered slot. It leaves out the keys of States.
	Digests []uint64
	States  []KeyState
}

// Transcode implements Message.
func (m *CompareRecentReply) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.Digests, Integer)
	List(c, &m.States, transcodeKeyState)
}
