package wire

import "github.com/helmsgate/ringkv/internal/record"

// The actions of a Command that clients send for leases and takeovers.
const (
	// ActionRenewLease restarts the lease of Writer. StatusFenced means that its epoch has ended.
	ActionRenewLease Action = "renew-lease"
	// ActionCloseWriter ends the epoch of Writer, and fences it if it has a lease.
	ActionCloseWriter Action = "close-writer"
	// ActionAdopt fences Name, if it is at ExpectedEpoch, and gives its keys to the name of Writer.
	// It sets CommandReply.Adoptions. StatusFenced means that they are another's.
	ActionAdopt Action = "adopt"
	// ActionWatchWriters sets CommandReply.Events and Cursor, for the names that start with Name. If the
	// leader knows Cursor, it waits up to a heartbeat interval for later changes. Otherwise it lists every name.
	ActionWatchWriters Action = "watch-writers"
)

// WriterEvent is the state of a writer name.
type WriterEvent struct {
	Name    string
	Epoch   uint64
	IsAlive bool `json:",omitempty"`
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
