package wire

import (
	"math"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// PeerRequest is the common part of the requests that a follower sends to its source.
type PeerRequest struct {
	RequestID  uint64
	RangeEpoch uint64
	// IsRestoring says that the sender or a neighbor of it has just started, and that the sender relies on the reply for no barrier.
	IsRestoring bool
}

// GetPeerRequest returns the common part of a request.
func (m *PeerRequest) GetPeerRequest() *PeerRequest { return m }

func (m *PeerRequest) transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.RangeEpoch)
	c.Flags(&m.IsRestoring)
}

// PeerRequestMessage is a message that embeds PeerRequest.
type PeerRequestMessage interface {
	Message
	GetPeerRequest() *PeerRequest
	// NewReply returns an empty reply of the type that answers the request.
	NewReply() PeerReplyMessage
}

// Pull asks for the current state of the keys that the source's log names after
// a cursor. A voter's Pull also subscribes it to each new Proposal of the source.
type Pull struct {
	PeerRequest
	// After is the cursor. The zero Position asks only for the end of the log.
	After record.Position
	// Held is the position up to which the puller holds every change durably. None of them is still pending there.
	Held record.Position
	// HeldRuns are the proposals whose records the puller has, and which the reply need not list.
	// A run may end at OpenRunEnd.
	HeldRuns []ProposalRun
}

// NewReply implements PeerRequestMessage.
func (*Pull) NewReply() PeerReplyMessage { return new(PullReply) }

// Transcode implements Message.
func (m *Pull) Transcode(c *Codec) {
	m.transcode(c)
	c.Position(&m.After)
	c.Position(&m.Held)
	List(c, &m.HeldRuns, transcodeProposalRun)
}

// OpenRunEnd, as the LastID of a held run, says that the puller expects to have the origin's later proposals when the reply arrives.
const OpenRunEnd = math.MaxUint64

// AssumedRuns precedes the PullReply to a Pull with open runs. The reply is complete only if the puller has Runs by then.
type AssumedRuns struct {
	RequestID uint64
	// Runs are the open runs, each up to the last proposal that the reply omits.
	Runs []ProposalRun
}

// Transcode implements Message.
func (m *AssumedRuns) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	List(c, &m.Runs, transcodeProposalRun)
}

// HeldKey names a key and the versions whose values the sender has.
type HeldKey struct {
	Key            string
	Saved, Pending record.Version
	// Anchor is one that the reply may omit. Format version 5 lacks it.
	Anchor AnchorTag
}

// Fetch asks for the state of keys, with the values that the sender lacks. The
// reply covers a prefix of Keys.
type Fetch struct {
	PeerRequest
	Keys []HeldKey
}

// NewReply implements PeerRequestMessage.
func (*Fetch) NewReply() PeerReplyMessage { return new(FetchReply) }

// Transcode implements Message.
func (m *Fetch) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.Keys, func(c *Codec, held *HeldKey) {
		c.Key(&held.Key)
		c.Version(&held.Saved)
		c.Version(&held.Pending)
	})
	if c.HasOptionalFields() {
		for index := range m.Keys {
			Integer(c, &m.Keys[index].Anchor)
		}
	}
}

// SlotValue is the digest or the floor of one slot.
type SlotValue struct {
	Slot  ring.Slot
	Value uint64
}

func transcodeSlotValue(c *Codec, entry *SlotValue) {
	Integer(c, &entry.Slot)
	Integer(c, &entry.Value)
}

// CompareSlots asks which slots of Span differ from Digests.
type CompareSlots struct {
	PeerRequest
	Span ring.Span
	// Digests is in slot order, and omits empty slots.
	Digests []SlotValue
}

// NewReply implements PeerRequestMessage.
func (*CompareSlots) NewReply() PeerReplyMessage { return new(CompareSlotsReply) }

// Transcode implements Message.
func (m *CompareSlots) Transcode(c *Codec) {
	m.transcode(c)
	c.Span(&m.Span)
	List(c, &m.Digests, transcodeSlotValue)
}

// Page is the keys of one slot from StartKey up to, but without, EndKey. An
// empty EndKey means the end of the slot. Keys are hashed into buckets.
type Page struct {
	Slot             ring.Slot
	StartKey, EndKey string
	// Buckets holds digests in a request, and the indexes of the differing
	// buckets in a reply.
	Buckets []uint64
}

func transcodePage(c *Codec, page *Page) {
	Integer(c, &page.Slot)
	c.Key(&page.StartKey)
	c.Key(&page.EndKey)
	List(c, &page.Buckets, Integer)
}

// ComparePages asks for the states of the keys in differing buckets. The reply
// covers a prefix of Pages, and may shorten the last page that it covers.
type ComparePages struct {
	PeerRequest
	Pages []Page
	// MaxKeyCount limits the keys that the source scans.
	MaxKeyCount int
}

// NewReply implements PeerRequestMessage.
func (*ComparePages) NewReply() PeerReplyMessage { return new(ComparePagesReply) }

// Transcode implements Message.
func (m *ComparePages) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.Pages, transcodePage)
	Integer(c, &m.MaxKeyCount)
}

// KeyState is a replica's state for one key, with only its newest pending record.
type KeyState struct {
	Key string
	// IsAbsent marks a key with no state. Promise is then the slot's floor.
	IsAbsent       bool
	Promise        uint64
	Saved, Pending record.Header
	// SavedValue and PendingValue are set only in the reply to a Fetch. They omit an anchor that it has named.
	SavedValue, PendingValue []byte
}

// NewKeyState describes state without values.
func NewKeyState(key string, state record.State, exists bool) KeyState {
	result := KeyState{Key: key, IsAbsent: !exists, Promise: state.Promise, Saved: state.Saved}
	if len(state.Pending) > 0 {
		result.Pending = state.GetNewest()
	}
	return result
}

// GetSavedRecord returns Saved with its key and value.
func (s *KeyState) GetSavedRecord() record.Record {
	return record.Record{Key: s.Key, Header: s.Saved, Value: s.SavedValue}
}

// GetPendingRecord returns Pending with its key and value.
func (s *KeyState) GetPendingRecord() record.Record {
	return record.Record{Key: s.Key, Header: s.Pending, Value: s.PendingValue}
}

// Cursor is a position in the log of Node.
type Cursor struct {
	Node     ring.NodeID
	Position record.Position
}
