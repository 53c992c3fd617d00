package wire

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

func init() {
	register[PeerHello]()
	register[Witness]()
	register[WriterEpochs]()
	register[Exchange]()
	register[Pull]()
	register[Fetch]()
	register[CompareSlots]()
	register[ComparePages]()
	register[PeerReply]()
}

// PeerHello opens the one connection between two neighbors. Each end sends it first.
type PeerHello struct {
	ClusterID   uint64
	From, To    ring.NodeID
	DiskID      uint64
	RingVersion uint64
	// IsCopy says that the sender runs on a copied data directory, which it has not accepted yet.
	IsCopy bool
}

// Kind implements Message.
func (*PeerHello) Kind() Kind { return 40 }

// Transcode implements Message.
func (m *PeerHello) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.From)
	Integer(c, &m.To)
	Integer(c, &m.DiskID)
	Integer(c, &m.RingVersion)
	c.Flags(&m.IsCopy)
}

// Witness tells the receiver the last durable position that the sender saw in
// its log. A disk that lacks the position was rolled back.
type Witness struct {
	DiskID   uint64
	Position record.Position
}

// Kind implements Message.
func (*Witness) Kind() Kind { return 41 }

// Transcode implements Message.
func (m *Witness) Transcode(c *Codec) {
	Integer(c, &m.DiskID)
	c.Position(&m.Position)
}

// WriterEpochs carries the highest known epochs of writer names.
type WriterEpochs struct {
	Writers []record.Writer
}

// Kind implements Message.
func (*WriterEpochs) Kind() Kind { return 42 }

// Transcode implements Message.
func (m *WriterEpochs) Transcode(c *Codec) { List(c, &m.Writers, (*Codec).Writer) }

// Proposal is a log entry that the sender originated.
type Proposal struct {
	ID         uint64
	RangeEpoch uint64
	// Proposer is zero for a voter's own recovery.
	Proposer record.Writer
	// Promise is the generation of a phase 1 proposal, whose Record has only the
	// key and the origin's newest header. It is zero in phase 2.
	Promise uint64
	Record  record.Record
}

// Vote answers a Proposal. An acceptance is sent only once it is durable.
type Vote struct {
	ID         uint64
	IsAccepted bool
	// Promise is the voter's promise in a rejection, and the slot's floor in an accepted promise.
	Promise uint64
	// Newest is the voter's newest record, if it accepted a promise and holds a
	// newer record than the origin.
	Newest *record.Record
}

// Exchange carries the write path between two neighbors, in both roles.
type Exchange struct {
	// Proposals answer the receiver's standing pulls, within its byte credit.
	Proposals []Proposal
	// DurableID says that the sender's proposals up to this ID are durable.
	DurableID uint64
	Votes     []Vote
	// CreditBytes returns the credit of the proposals that the sender has stored.
	CreditBytes int
	// Durable is the durable end of the sender's log.
	Durable record.Position
}

// Kind implements Message.
func (*Exchange) Kind() Kind { return 43 }

// Transcode implements Message.
func (m *Exchange) Transcode(c *Codec) {
	List(c, &m.Proposals, func(c *Codec, proposal *Proposal) {
		Integer(c, &proposal.ID)
		Integer(c, &proposal.RangeEpoch)
		c.Writer(&proposal.Proposer)
		Integer(c, &proposal.Promise)
		c.Record(&proposal.Record)
	})
	Integer(c, &m.DurableID)
	List(c, &m.Votes, func(c *Codec, vote *Vote) {
		Integer(c, &vote.ID)
		Integer(c, &vote.Promise)
		hasNewest := vote.Newest != nil
		c.Flags(&vote.IsAccepted, &hasNewest)
		if hasNewest {
			if c.IsDecoding() {
				vote.Newest = new(record.Record)
			}
			c.Record(vote.Newest)
		}
	})
	Integer(c, &m.CreditBytes)
	c.Position(&m.Durable)
}

// PeerRequest is the common part of the requests that a PeerReply answers.
type PeerRequest struct {
	RequestID  uint64
	RangeEpoch uint64
}

// GetPeerRequest returns the common part of a request.
func (m *PeerRequest) GetPeerRequest() *PeerRequest { return m }

func (m *PeerRequest) transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.RangeEpoch)
}

// PeerRequestMessage is a message that embeds PeerRequest.
type PeerRequestMessage interface {
	Message
	GetPeerRequest() *PeerRequest
}

// Pull asks for the current state of the keys that the source's log names after
// a cursor. A voter's Pull also stands: the source sends it each new Proposal.
type Pull struct {
	PeerRequest
	// After is the cursor. The zero Position asks only for the end of the log.
	After record.Position
	// Held is the position up to which the puller holds every change durably.
	Held record.Position
}

// Kind implements Message.
func (*Pull) Kind() Kind { return 44 }

// Transcode implements Message.
func (m *Pull) Transcode(c *Codec) {
	m.transcode(c)
	c.Position(&m.After)
	c.Position(&m.Held)
}

// HeldKey names a key and the versions whose values the sender has.
type HeldKey struct {
	Key            string
	Saved, Pending record.Version
}

// Fetch asks for the state of keys, with the values that the sender lacks. The
// reply covers a prefix of Keys.
type Fetch struct {
	PeerRequest
	Keys []HeldKey
}

// Kind implements Message.
func (*Fetch) Kind() Kind { return 45 }

// Transcode implements Message.
func (m *Fetch) Transcode(c *Codec) {
	m.transcode(c)
	List(c, &m.Keys, func(c *Codec, held *HeldKey) {
		c.Key(&held.Key)
		c.Version(&held.Saved)
		c.Version(&held.Pending)
	})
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

// Kind implements Message.
func (*CompareSlots) Kind() Kind { return 46 }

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

// Kind implements Message.
func (*ComparePages) Kind() Kind { return 47 }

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
	// SavedValue and PendingValue are set only in the reply to a Fetch.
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

// Cursor is a position in the log of Node.
type Cursor struct {
	Node     ring.NodeID
	Position record.Position
}

// PeerReply answers a Pull, Fetch, CompareSlots or ComparePages.
type PeerReply struct {
	RequestID uint64
	// IsRefused says that the source does not serve the range epoch now.
	IsRefused bool
	// HasClientWrites says that the source has recently saved a write, in any range.
	HasClientWrites bool
	// LacksQuorum says that the source can reach no other voter of the range.
	LacksQuorum bool
	States      []KeyState

	// IsCursorLost says that Pull.After is zero, truncated or unknown. The puller
	// must resync, and follow the log from Cursor.
	IsCursorLost bool
	// IsDrained says that Cursor was the durable end of the log.
	IsDrained bool
	Cursor    record.Position
	// SourceCursors holds the source's cursors in the other voters' logs, for a learner.
	SourceCursors []Cursor

	// DifferingSlots and Floors answer CompareSlots. Floors omits zero floors.
	DifferingSlots []ring.Slot
	Floors         []SlotValue
	// Pages and Locations answer ComparePages. Locations has, for each of States,
	// the position of its value in the source's files, as a hint for the order of fetches.
	Pages     []Page
	Locations []uint64
}

// Kind implements Message.
func (*PeerReply) Kind() Kind { return 48 }

// Transcode implements Message.
func (m *PeerReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	c.Flags(&m.IsRefused, &m.IsCursorLost, &m.IsDrained, &m.HasClientWrites, &m.LacksQuorum)
	List(c, &m.States, func(c *Codec, state *KeyState) {
		c.Key(&state.Key)
		c.Flags(&state.IsAbsent)
		Integer(c, &state.Promise)
		c.Header(&state.Saved)
		c.Header(&state.Pending)
		c.Bytes(&state.SavedValue)
		c.Bytes(&state.PendingValue)
	})
	c.Position(&m.Cursor)
	List(c, &m.SourceCursors, func(c *Codec, cursor *Cursor) {
		Integer(c, &cursor.Node)
		c.Position(&cursor.Position)
	})
	List(c, &m.DifferingSlots, Integer)
	List(c, &m.Floors, transcodeSlotValue)
	List(c, &m.Pages, transcodePage)
	List(c, &m.Locations, Integer)
}
