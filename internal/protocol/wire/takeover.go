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
	// ActionWatchWriters sets CommandReply.Events and Cursor, for the names that start with Name. If the
	// leader knows Cursor, it waits up to a heartbeat interval for later changes. Otherwise it lists every name.
	ActionWatchWriters Action = "watch-writers"
)

// ActionCheckFences goes from a node to the leader. It sets CommandReply.FencedWriters to those of Writers whose writes no range can save.
const ActionCheckFences Action = "check-fences"

// ActionFindAdoptedRecords goes from the leader to the one node of RunningNodes in ClusterID. Each of Writers is the last epoch of an
// adoption, which starts after any earlier element of its name. The node fences them, and sets CommandReply.Adoptions to those
// that cover a saved or pending record of its own.
const ActionFindAdoptedRecords Action = "find-adopted-records"

// FenceBatch asks a node, in its session with the controller leader, to refuse the epochs below those of Fences.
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

// An epoch leaves WriterAlive once. From any other state it can only pass to WriterAdopted.
const (
	WriterAlive WriterState = iota
	WriterClosed
	WriterLeaseLapsed
	WriterAdopted
)

// WriterEvent is the state of a writer name.
type WriterEvent struct {
	Name    string
	Epoch   uint64
	IsAlive bool `json:",omitempty"`
	// State is WriterAlive in every event that a node of format version 2 has sent or forwarded.
	State WriterState `json:",omitempty"`
}

// WriterCursor counts the changes of writer names in the term of one leader. The zero cursor is unknown to all.
type WriterCursor struct {
	LeaderID, ChangeCount uint64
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
