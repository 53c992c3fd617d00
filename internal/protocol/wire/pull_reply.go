package wire

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// PeerReply is the common part of the replies to a PeerRequest.
type PeerReply struct {
	RequestID uint64
	// IsRefused says that the source does not serve the range epoch now.
	IsRefused bool
	// HasClientWrites says that the source has recently saved a write, in any range.
	HasClientWrites bool
	// WriteSlowdown is the p99 of the source's recent saves, in percent of what is acceptable there. A learner gets the highest of all voters.
	WriteSlowdown int
	// LacksQuorum says that the source can reach no other voter of the range.
	LacksQuorum bool
}

// GetPeerReply returns the common part of a reply.
func (m *PeerReply) GetPeerReply() *PeerReply { return m }

func (m *PeerReply) transcode(c *Codec) {
	Integer(c, &m.RequestID)
	c.Flags(&m.IsRefused, &m.HasClientWrites, &m.LacksQuorum)
	Integer(c, &m.WriteSlowdown)
}

// PeerReplyMessage is a message that embeds PeerReply.
type PeerReplyMessage interface {
	Message
	GetPeerReply() *PeerReply
}

func transcodeKeyState(c *Codec, state *KeyState) {
	c.Key(&state.Key)
	c.Flags(&state.IsAbsent)
	Integer(c, &state.Promise)
	c.Header(&state.Saved)
	c.Header(&state.Pending)
	c.Bytes(&state.SavedValue)
	c.Bytes(&state.PendingValue)
}

// PullReply answers a Pull.
type PullReply struct {
	PeerReply
	States []KeyState
	// IsCursorLost says that Pull.After is zero, truncated or unknown. The puller
	// must resync, and follow the log from Cursor.
	IsCursorLost bool
	// IsAtEnd says that Cursor was the durable end of the log.
	IsAtEnd bool
	Cursor  record.Position
	// SourceCursors holds the source's cursors in the other voters' logs, for a learner or a restoring pull.
	SourceCursors []Cursor
	// DurableRuns are the proposals that the source has accepted durably.
	DurableRuns []ProposalRun
}

// Transcode implements Message.
func (m *PullReply) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.States, transcodeKeyState)
	c.Flags(&m.IsCursorLost, &m.IsAtEnd)
	c.Position(&m.Cursor)
	List(c, &m.DurableRuns, transcodeProposalRun)
	List(c, &m.SourceCursors, func(c *Codec, cursor *Cursor) {
		Integer(c, &cursor.Node)
		c.Position(&cursor.Position)
	})
}

// FetchReply answers a Fetch.
type FetchReply struct {
	PeerReply
	States []KeyState
}

// Transcode implements Message.
func (m *FetchReply) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.States, transcodeKeyState)
}

// CompareSlotsReply answers a CompareSlots.
type CompareSlotsReply struct {
	PeerReply
	DifferingSlots []ring.Slot
	// Floors omits zero floors.
	Floors []SlotValue
	// KeyCount counts the source's keys in the compared slots. The other two describe those in DifferingSlots.
	KeyCount, DifferingKeyCount, DifferingBytes int64
}

// Transcode implements Message.
func (m *CompareSlotsReply) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.DifferingSlots, Integer)
	List(c, &m.Floors, transcodeSlotValue)
	Integer(c, &m.KeyCount)
	Integer(c, &m.DifferingKeyCount)
	Integer(c, &m.DifferingBytes)
}

// ComparePagesReply answers a ComparePages.
type ComparePagesReply struct {
	PeerReply
	Pages  []Page
	States []KeyState
	// Locations has, for each of States, the position of its value in the source's files, as a hint for the order of fetches.
	Locations []uint64
}

// Transcode implements Message.
func (m *ComparePagesReply) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.Pages, transcodePage)
	List(c, &m.States, transcodeKeyState)
	List(c, &m.Locations, Integer)
}
