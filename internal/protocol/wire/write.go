package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Prepare asks a voter to run phase 1 for a key.
type Prepare struct {
	RequestID   uint64
	Incarnation uint64
	Key         string
	Writer      record.Writer
	Mode        record.AcquireMode
	// NeedsValue asks for the value of the newest record.
	NeedsValue bool
	// NeedsSaved asks for a newest record that is known to be saved, as a commit needs.
	NeedsSaved bool
	// HasBacklog is as in Write.
	HasBacklog bool
	// NeedsGap, which only a tool of format version 4 sets, asks for a record.DisplacementGap above a newest record that has an owner.
	NeedsGap bool
	// IsReadOnly asks for no promise, but for StatusNotOwner with the origin's saved record and floor after a barrier.
	IsReadOnly bool
	// HasPriority says that other writers have preempted this one repeatedly.
	HasPriority bool
	// EndsPriority only ends the writer's reservation of the key. Writers set IsReadOnly with it.
	EndsPriority bool
}

// Transcode implements Message.
func (m *Prepare) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	c.Key(&m.Key)
	c.Writer(&m.Writer)
	Integer(c, &m.Mode)
	c.Flags(&m.NeedsValue, &m.NeedsSaved, &m.HasBacklog, &m.NeedsGap, &m.IsReadOnly, &m.HasPriority, &m.EndsPriority)
}

// PrepareReply answers Prepare. With StatusOK, Generation belongs to this
// request alone, and the client must still check Newest with CanAcquire.
// With StatusPreempted, it is the origin's last promise if that followed the request's own.
type PrepareReply struct {
	RequestID  uint64
	Status     Status
	Generation uint64
	// Floor is the higher of the two voters' generation floors for the key's slot.
	// A record of the key that they have purged has a lower generation.
	Floor uint64
	// Newest is the newest record, saved or pending. StatusNotOwner sets it too.
	Newest record.Header
	Value  []byte
	// Window is as in WriteReply.
	Window int
	// IsSaved, with StatusOK, says that the origin knows Newest to be saved.
	IsSaved bool
	// IsOverdue, with StatusOK, says that the deadline of Newest has passed at the origin. Only a refusal has the remaining TTL in Newest.
	IsOverdue bool
}

// Transcode implements Message.
func (m *PrepareReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	Integer(c, &m.Generation)
	Integer(c, &m.Floor)
	c.Header(&m.Newest)
	c.Bytes(&m.Value)
	Integer(c, &m.Window)
	if c.HasOptionalFields() {
		c.Flags(&m.IsSaved, &m.IsOverdue)
	}
}

// Write asks a voter to run phase 2 for a record. Repeating it is harmless.
type Write struct {
	RequestID   uint64
	Incarnation uint64
	Writer      record.Writer
	Record      record.Record
	// Members, if Record is an intent, are the other records of its commit, in the order of their cycle.
	Members []record.Record
	// HasBacklog says that further requests wait in the client for room in its window.
	HasBacklog bool
}

// Transcode implements Message.
func (m *Write) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	c.Writer(&m.Writer)
	c.transcodeBorrowedRecord(&m.Record)
	c.transcodeMembers(&m.Record, &m.Members)
	c.Flags(&m.HasBacklog)
}

// WriteReply answers Write. StatusOK means that the record is saved.
type WriteReply struct {
	RequestID uint64
	Status    Status
	// Window, if positive, is the cost of requests like this one at which the client should
	// send no more until a reply arrives. See GetRequestCost.
	Window int
	// DeltaLimits applies to the writer's next puts. A client of 0.5 ignores it.
	DeltaLimits record.DeltaLimits
}

// Transcode implements Message.
func (m *WriteReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	if Integer(c, &m.Window); c.HasRequiredFields(m.DeltaLimits != 0) {
		Integer(c, &m.DeltaLimits)
	}
}

// Fence makes a node refuse, durably, every lower epoch of Writer's name.
type Fence struct {
	RequestID uint64
	Writer    record.Writer
	// Following has up to MaxFollowingFences further writers, whose fences the node stores and checks too. It needs format version 5.
	Following []record.Writer
	// ChecksOutbox asks for FenceReply.EmptyOutboxEpochs. It needs format version 5.
	ChecksOutbox bool
}

// MaxFollowingFences limits the time for which one Fence occupies a node.
const MaxFollowingFences = 1023

// Transcode implements Message.
func (m *Fence) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	if c.Writer(&m.Writer); c.HasRequiredFields(len(m.Following) > 0 || m.ChecksOutbox) {
		if List(c, &m.Following, (*Codec).Writer); len(m.Following) > MaxFollowingFences {
			c.Fail("%d following fences exceed the limit of %d", len(m.Following), MaxFollowingFences)
		}
		c.Flags(&m.ChecksOutbox)
	}
}

// FenceReply answers Fence.
type FenceReply struct {
	RequestID uint64
	Status    Status
	// FencedIndexes has the indexes in Fence.Following of the writers that are fenced.
	FencedIndexes []uint64
	// EmptyOutboxEpochs has the range epochs in which the node would answer a ListOwned of record.OutboxPrefix at once, and with no key.
	EmptyOutboxEpochs []uint64
}

// Transcode implements Message.
func (m *FenceReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	if Integer(c, &m.Status); c.HasRequiredFields(len(m.FencedIndexes)+len(m.EmptyOutboxEpochs) > 0) {
		List(c, &m.FencedIndexes, Integer)
		List(c, &m.EmptyOutboxEpochs, Integer)
	}
}

// ListOwned fences as Fence does, then lists the keys under Prefix, from StartKey
// on, that have a saved or pending record owned by Writer's name. The union of
// the lists of two voters in one range epoch misses no acknowledged key.
type ListOwned struct {
	RequestID        uint64
	Writer           record.Writer
	RangeEpoch       uint64
	Prefix, StartKey string
	// Adopted, unless zero, asks instead for the records of its name up to its epoch, and fences those epochs.
	Adopted record.Writer
	// Following has further adopted writers, which the voter fences too, and whose records it looks for.
	Following []record.Writer
	// OmitsEphemeral leaves out ephemeral records, as Adopted does. A node or a relay of release 0.5 ignores it.
	OmitsEphemeral bool
}

// Transcode implements Message.
func (m *ListOwned) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	c.Writer(&m.Writer)
	Integer(c, &m.RangeEpoch)
	c.Key(&m.Prefix)
	c.Key(&m.StartKey)
	c.Writer(&m.Adopted)
	if List(c, &m.Following, (*Codec).Writer); c.HasOptionalFields() {
		c.Flags(&m.OmitsEphemeral)
	}
}

// ListOwnedReply answers ListOwned with one page of keys, in order.
type ListOwnedReply struct {
	RequestID uint64
	Status    Status
	Keys      []string
	// NextKey is the StartKey of the next page, if HasMore.
	NextKey string
	HasMore bool
}

// Transcode implements Message.
func (m *ListOwnedReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	List(c, &m.Keys, (*Codec).Key)
	c.Key(&m.NextKey)
	c.Flags(&m.HasMore)
}

// ExtendedListOwnedReply answers ListOwned. On the last page, the lists of the first EmptyCount writers of Following are empty.
type ExtendedListOwnedReply struct {
	ListOwnedReply
	EmptyCount int
	// LargestValueBytes is the stored length of the largest saved value of Keys.
	LargestValueBytes uint32
}

// Transcode implements Message.
func (m *ExtendedListOwnedReply) Transcode(c *Codec) {
	m.ListOwnedReply.Transcode(c)
	Integer(c, &m.EmptyCount)
	Integer(c, &m.LargestValueBytes)
}

// CloseWriter removes Writer from the advisory list of the writers that use this
// connection. It has no reply and no effect on fencing or ownership.
type CloseWriter struct {
	Writer record.Writer
}

// Transcode implements Message.
func (m *CloseWriter) Transcode(c *Codec) { c.Writer(&m.Writer) }

// ReadHeaders asks a voter for its saved records of Keys, which share a range, without their values.
// It changes nothing and waits for nothing, so the answer may be stale.
type ReadHeaders struct {
	RequestID   uint64
	Incarnation uint64
	Keys        []string
}

// Transcode implements Message.
func (m *ReadHeaders) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	List(c, &m.Keys, (*Codec).Key)
}

// ReadHeadersReply answers ReadHeaders.
type ReadHeadersReply struct {
	RequestID uint64
	// Headers has one for each key, with what remains of its TTL. It is empty if the node cannot answer.
	Headers []record.Header
	// Clock is the time on the node's clock, for ForceAcquire.Deadline. It is zero if the node or a relay has format version 5.
	Clock time.Duration
}

// Transcode implements Message.
func (m *ReadHeadersReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	if List(c, &m.Headers, (*Codec).Header); c.HasOptionalFields() {
		Integer(c, &m.Clock)
	}
}
