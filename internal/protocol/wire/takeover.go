package wire

import "github.com/helmsgate/ringkv/internal/protocol/record"

// The actions of a Command that clients send for leases and takeovers.
const (
	// ActionRenewLease restarts the lease of Writer. StatusFenced means that its epoch has ended.
	ActionRenewLease Action = "renew-lease"
	// ActionCloseWriter ends the epoch of Writer. The reply waits until every range has fenced it.
	ActionCloseWriter Action = "close-writer"
	// ActionAdopt fences Name, if it is at ExpectedEpoch, and gives its keys to the name of Writer.
	// It sets CommandReply.Adoptions. StatusFenced means that they are another's.
	ActionAdopt Action = "adopt"
	// ActionWatchWriters gets the last event of each name that starts with Name and has changed after Cursor, or of each such name if the
	// receiver does not know Cursor. It sets CommandReply.Cursor, and Page if IsPaged, or else Events. It waits up to a heartbeat interval for an event.
	ActionWatchWriters Action = "watch-writers"
)

// ActionCheckFences goes from a node to the leader. It sets CommandReply.FencedWriters to the entries of Writers whose writes no range can save.
const ActionCheckFences Action = "check-fences"

// ActionFindAdoptedRecords goes from the leader to the one node of RunningNodes in ClusterID. Each of Writers is the last epoch of an
// adoption, which starts after any earlier element of its name. The node fences them, and sets CommandReply.Adoptions to those
// that cover a saved or pending record of its own.
const ActionFindAdoptedRecords Action = "find-adopted-records"

// FenceBatch asks a node, in its session with the controller leader, to refuse each name of Fences below the epoch that is listed with it.
type FenceBatch struct {
	Sequence uint64
	Fences   []record.Writer
}

// Transcode implements Message.
func (m *FenceBatch) Transcode(c *Codec) {
	Integer(c, &m.Sequence)
	List(c, &m.Fences, (*Codec).Writer)
}

// FenceBatchReply says that the fences of a FenceBatch are durable.
type FenceBatchReply struct {
	Sequence uint64
}

// Transcode implements Message.
func (m *FenceBatchReply) Transcode(c *Codec) { Integer(c, &m.Sequence) }

// WriterState is the controller's decision about an epoch. The values are stored.
type WriterState uint8

// An epoch leaves WriterAlive once. From any other state it can only pass to WriterAdopted, and from WriterRecovered also to WriterLeaseLapsed.
const (
	WriterAlive WriterState = iota
	WriterClosed
	WriterLeaseLapsed
	WriterAdopted
	// WriterRecovered is only reported: a recovery has ended the epoch, whose process may reopen the name.
	WriterRecovered
)

// WriterEvent is the state of a writer name.
type WriterEvent struct {
	Name    string
	Epoch   uint64
	IsAlive bool        `json:",omitempty"`
	State   WriterState `json:",omitempty"`
}

// WriterCursor is a position in the controller's changes of writer names. The zero cursor is unknown to all.
type WriterCursor struct {
	// LeaderID identifies the numbering of ChangeCount. It lasts for one leader's term under format version 4, and until a recovery under 5.
	LeaderID, ChangeCount uint64
}

// NumberedWriterEvent is an event with the WriterCursor.ChangeCount of its change.
type NumberedWriterEvent struct {
	WriterEvent
	Number uint64
}

// WriterPage has events in the order of their changes. It needs format version 5.
type WriterPage struct {
	Events []NumberedWriterEvent
	// IsLast means that the sender has no later change.
	IsLast bool
	// NameCount is the number of names that the sender holds, under any prefix.
	NameCount int
}

// transcodeWriterPage transcodes a page, which may be nil, as the last field of a message. Its JSON would take ten times as long.
func (c *Codec) transcodeWriterPage(pointer **WriterPage) {
	isPresent := *pointer != nil
	if !c.HasOptionalFields() {
		return
	}
	if c.Flags(&isPresent); !isPresent {
		return
	}
	if c.isDecoding {
		*pointer = &WriterPage{}
	}
	page := *pointer
	List(c, &page.Events, func(c *Codec, event *NumberedWriterEvent) {
		c.String(&event.Name)
		Integer(c, &event.Epoch)
		Integer(c, &event.State)
		c.Flags(&event.IsAlive)
		Integer(c, &event.Number)
	})
	c.Flags(&page.IsLast)
	Integer(c, &page.NameCount)
}

// IsTakeover reports whether a is one of the actions above.
func (a Action) IsTakeover() bool {
	return a == ActionRenewLease || a == ActionCloseWriter || a == ActionAdopt || a == ActionWatchWriters
}

func transcodeAdoption(c *Codec, adoption *record.Adoption) {
	c.String(&adoption.Name)
	Integer(c, &adoption.AfterEpoch)
	Integer(c, &adoption.LastEpoch)
	c.String(&adoption.Owner)
	Integer(c, &adoption.DecisionEpoch)
}
