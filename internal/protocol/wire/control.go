package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// OpenWriter asks any node for a new epoch of a writer name. It needs no Hello.
type OpenWriter struct {
	RequestID uint64
	Name      string
	// OpenID is random, and the same in every attempt of one open. Unless it is zero,
	// all attempts get one epoch, or StatusFenced once the name has a later one.
	OpenID uint64
	// If IsConditional, the name must be at ExpectedEpoch. An unknown name is at zero.
	ExpectedEpoch uint64
	IsConditional bool
	// Lease, unless zero, is how long the epoch lasts without an ActionRenewLease.
	Lease time.Duration
	Guard OpenGuard
}

// Transcode implements Message.
func (m *OpenWriter) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	c.String(&m.Name)
	Integer(c, &m.OpenID)
	Integer(c, &m.ExpectedEpoch)
	c.Flags(&m.IsConditional)
	Integer(c, &m.Lease)
	TranscodeOpenGuard(c, &m.Guard)
}

// GetCommand returns the equivalent Command.
func (m *OpenWriter) GetCommand() Command {
	command := Command{Action: ActionOpenWriter, Name: m.Name, OpenID: m.OpenID, Lease: m.Lease, Guard: &m.Guard}
	if m.IsConditional {
		command.ExpectedEpoch = &m.ExpectedEpoch
	}
	return command
}

// OpenGuard keeps an open whose caller has given up from taking effect after a later one.
type OpenGuard struct {
	// SeenEpoch must be the name's epoch in the controller's table, or zero if it has none. Otherwise
	// the reply is StatusPreempted with that epoch, and only a caller that still waits tries again.
	SeenEpoch uint64 `json:"SeenEpoch,omitempty"`
	// RetryID, unless zero, is the same in all calls that repeat one conditional open. The
	// epochs that they have received do not count against its condition.
	RetryID uint64 `json:"RetryID,omitempty"`
	// IsTool marks the open of a tool, whose epoch counts against no later condition.
	IsTool bool `json:"IsTool,omitempty"`
	// CanConfirm means that the sender understands OpenWriterReply.NeedsConfirmation.
	CanConfirm bool `json:"CanConfirm,omitempty"`
}

// OpenWriterReply answers OpenWriter. StatusUnavailable and StatusOverloaded ask
// for a retry, StatusFenced means that the name is retired or at another epoch, and
// StatusInvalid that it is empty, too long or not UTF-8. StatusPreempted means that
// Guard.SeenEpoch is outdated, and StatusNoSpace that the controller cannot hold another name.
type OpenWriterReply struct {
	RequestID uint64
	Status    Status
	// Epoch is higher than every epoch issued before the open's first attempt, for any
	// name. With StatusFenced or StatusPreempted it is the name's epoch, if that is the cause.
	Epoch uint64
	// Adoptions has those from and to the name.
	Adoptions []record.Adoption
	// NeedsConfirmation means that the epoch does not change its name's state before an ActionRenewLease with IsConfirmation,
	// and that the writer renews it every UnleasedRenewalInterval if it has no lease.
	NeedsConfirmation bool
}

// UnleasedRenewalInterval is the time between the renewals of a writer without a lease.
const UnleasedRenewalInterval = time.Minute

// Transcode implements Message.
func (m *OpenWriterReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	Integer(c, &m.Epoch)
	List(c, &m.Adoptions, transcodeAdoption)
	if c.HasOptionalFields() {
		c.Flags(&m.NeedsConfirmation)
	}
}

// Action selects what a Command does.
type Action string

// The actions of a Command.
const (
	// ActionInit forms a cluster from Addresses. It is done when all have joined.
	ActionInit Action = "init"
	// ActionStatus sets CommandReply.Cluster.
	ActionStatus Action = "status"
	// ActionDescribeDiskWait sets CommandReply.Message to why the receiver does not vote after its restart, if that needs an operator.
	ActionDescribeDiskWait Action = "describe-disk-wait"
	// ActionLeave moves the arc of the node at Address away. It is done when the node is removed.
	ActionLeave Action = "leave"
	// ActionStartMaintenance is done when the node at Address is safe to stop.
	ActionStartMaintenance Action = "start-maintenance"
	// ActionStopMaintenance lets the node at Address vote, and be replaced, again.
	ActionStopMaintenance Action = "stop-maintenance"
	// ActionOpenWriter does what OpenWriter does, and sets CommandReply.Epoch.
	ActionOpenWriter Action = "open-writer"
	// ActionListWriters sets CommandReply.Writers, to only Name unless that is empty. A page that is not the last also sets Cursor.
	ActionListWriters Action = "list-writers"
	// ActionListAdoptions sets CommandReply.Adoptions to the adoptions of all names.
	ActionListAdoptions Action = "list-adoptions"
	// ActionRetireWriter refuses every later OpenWriter of Name. CommandReply.Epoch
	// is a new epoch, with which the caller fences the name and releases its keys.
	ActionRetireWriter Action = "retire-writer"
)

// Command is an operator's request to the controller. Any node accepts it, with
// no Hello, and answers within about 3 s. Every command may be repeated: the
// caller does so on StatusUnavailable, and on StatusOK until IsDone.
type Command struct {
	RequestID uint64
	Action    Action
	// Address is the advertised address of the node to act on.
	Address string `json:",omitempty"`
	// Addresses lists the nodes of a new cluster.
	Addresses []string `json:",omitempty"`
	// ClusterID is the random, non-zero ID of a new cluster. It tells a repeated
	// ActionInit, which succeeds, from a second one, which gets StatusInvalid.
	ClusterID uint64 `json:",omitempty"`
	// MinUptime is how long each node of ActionInit must have run, so that the members of an existing cluster have found it.
	MinUptime time.Duration `json:",omitempty"`
	// IsStandby makes ActionInit form a standby.
	IsStandby bool `json:",omitempty"`
	// Name is the writer name to act on.
	Name string `json:",omitempty"`
	// OpenID and ExpectedEpoch are copied from OpenWriter. ExpectedEpoch is nil unless IsConditional.
	OpenID        uint64     `json:",omitempty"`
	ExpectedEpoch *uint64    `json:",omitempty"`
	Guard         *OpenGuard `json:",omitempty"`
	// Lease is copied from OpenWriter.Lease. ActionRenewLease has it too.
	Lease time.Duration `json:",omitempty"`
	// IsConfirmation says in ActionRenewLease that the OpenWriter of Writer succeeds. The reply follows the commit of that.
	IsConfirmation bool `json:",omitempty"`
	// NeedsFences asks the leader, in ActionRenewLease, to send the Fence of Writer to every node. It needs format version 6.
	NeedsFences bool `json:",omitempty"`
	// IsLapse makes ActionCloseWriter report a leased Writer as WriterLeaseLapsed.
	IsLapse bool `json:",omitempty"`
	// IsStopped says that ActionCloseWriter comes from Writer itself, which sends no more writes. The reply then waits for the fence only if Lease is set.
	IsStopped bool `json:",omitempty"`
	// IsUnused says in ActionCloseWriter that the open of Writer has failed, so that its name returns to its earlier state.
	// Without an epoch in Writer, OpenID identifies that open.
	IsUnused bool `json:",omitempty"`
	// WriterPatterns makes ActionAdopt fail with StatusDenied unless each list matches every name that Name has adopted.
	WriterPatterns [][]string `json:",omitempty"`
	// NeedsAdoptions makes ActionWatchWriters a query of the one name Name. It sets CommandReply.Events, and Adoptions to those from and to Name.
	NeedsAdoptions bool `json:",omitempty"`
	// IsPaged makes ActionWatchWriters and ActionListWriters return one page of the names that have changed after Cursor.
	IsPaged bool `json:",omitempty"`
	// NeedsPresentState makes the last page of ActionWatchWriters include every change before the request, and not wait for a later one.
	NeedsPresentState bool `json:",omitempty"`
	// Writers is the subject of ActionCheckFences.
	Writers []record.Writer `json:",omitempty"`
	// Writer is the sender of a takeover action.
	Writer record.Writer `json:",omitzero"`
	Cursor WriterCursor  `json:",omitzero"`
	// Recovery is the subject of the actions that satisfy Action.IsRecovery. AcceptsAnyEpoch makes ActionResume set ring.Recovery.AcceptsAnyEpoch.
	Recovery        *RecoveryRequest `json:",omitempty"`
	AcceptsAnyEpoch bool             `json:",omitempty"`
	// NeedsRetiredNames makes ActionListAdoptions also set CommandReply.RetiredNames, and CommandReply.Epoch to the last one issued.
	NeedsRetiredNames bool `json:",omitempty"`
	// StandbyUpdate and StandbyReport are the subjects of ActionSaveStandby and ActionReportStandbyLag.
	StandbyUpdate *StandbyUpdate `json:",omitempty"`
	StandbyReport *StandbyReport `json:",omitempty"`
	// RunningNodes has the receiver of ActionFindAdoptedRecords.
	RunningNodes []ring.NodeID `json:",omitempty"`
	// Token repeats the last CommandReply.Token that was not zero.
	Token CommandToken `json:",omitzero"`
}

// CommandToken orders the commands that are not idempotent: init, leave, maintenance and
// recover. An attempt without a valid token changes nothing and gets one. A command takes
// effect at most once for its token, and never after a conflicting one with a later token.
type CommandToken struct {
	// Nonce is the sum of the IDs of the empty disks on which ActionInit may form a cluster.
	Nonce uint64 `json:"DiskIDSum,omitempty"`
	// RingVersion is the version that the leader created to issue the token.
	RingVersion uint64
	// IssuedAt is the token of ActionRecover, which only the process that has issued it accepts.
	IssuedAt ProcessTime `json:",omitzero"`
}

// Transcode implements Message.
func (m *Command) Transcode(c *Codec) { c.JSON(m) }

// CommandReply answers Command. StatusInvalid is final.
type CommandReply struct {
	RequestID uint64
	Status    Status
	// Message is the reason for a failure, or what an unfinished command waits for.
	Message string `json:",omitempty"`
	IsDone  bool
	// Token, unless zero, asks the caller to repeat the command with it at once.
	Token CommandToken `json:",omitzero"`
	// Recovery and RecoveryRefusal answer ActionRecover.
	Recovery        RecoveryResult  `json:",omitzero"`
	RecoveryRefusal RecoveryRefusal `json:",omitempty"`
	// ReconnectionWait is, for ActionDescribeDiskWait, for how much longer the receiver's InspectWritersReply may lack a running writer.
	ReconnectionWait time.Duration `json:",omitempty"`
	// RemainingSlots counts the slots that a leaving node still has a role in.
	RemainingSlots int            `json:",omitempty"`
	Epoch          uint64         `json:",omitempty"`
	Cluster        *ClusterStatus `json:",omitempty"`
	Writers        []WriterStatus `json:",omitempty"`
	// ArePredecessorsStopped means, for ActionRenewLease, that every earlier epoch of the name has stopped or is fenced in every range.
	ArePredecessorsStopped bool `json:",omitempty"`
	// HasFencedQuorums means, for Command.NeedsFences, that a quorum of every range has stored the fence, and has
	// found no key in the name's outbox, except that UncheckedOutboxSpans still need a listing.
	HasFencedQuorums     bool        `json:",omitempty"`
	UncheckedOutboxSpans []ring.Span `json:",omitempty"`
	// NeedsConfirmation is, for ActionOpenWriter, OpenWriterReply.NeedsConfirmation.
	NeedsConfirmation bool `json:",omitempty"`
	// IsNameKnown means that the Name of ActionListWriters may have been opened, even if Writers lacks it.
	IsNameKnown bool `json:",omitempty"`
	// IsLeased is, for ActionWatchWriters with NeedsAdoptions, the WriterStatus.IsLeased of its Name.
	IsLeased bool `json:",omitempty"`
	// MayBeApplied means that a duplicate of a refused ActionAdopt may have won, before the adopter's epoch ended.
	MayBeApplied bool `json:",omitempty"`
	// Adoptions has those from and to the name that opens, adopts or is retired.
	Adoptions     record.Adoptions `json:",omitempty"`
	Events        []WriterEvent    `json:",omitempty"`
	Cursor        WriterCursor     `json:",omitzero"`
	FencedWriters []record.Writer  `json:",omitempty"`
	RetiredNames  []string         `json:",omitempty"`
	Standby       *StandbyState    `json:",omitempty"`
	StandbyLag    *StandbyLag      `json:",omitempty"`
	// Page follows the JSON.
	Page *WriterPage `json:"-"`
}

// Transcode implements Message.
func (m *CommandReply) Transcode(c *Codec) {
	c.JSON(m)
	c.transcodeWriterPage(&m.Page)
}

// ClusterStatus is the output of `ringkv status --json`. Nodes appear by address.
type ClusterStatus struct {
	// IsHealthy means that every range has 3 voters, no change is under way, and
	// every voter and controller replica answered after the request began, intact
	// and caught up. It is true exactly if Problems is empty.
	IsHealthy bool `json:"healthy"`
	// Problems says what is wrong, and what an operator can do.
	Problems []string `json:"problems"`
	// Warnings says what will go wrong unless an operator acts. The reader of a status adds those that depend on a clock.
	Warnings    []string `json:"warnings"`
	ClusterID   uint64   `json:"cluster_id,string"`
	RingVersion uint64   `json:"ring_version"`
	Incarnation uint64   `json:"incarnation"`
	// Recovery is nil unless a recovery has started an incarnation.
	Recovery *RecoveryStatus `json:"recovery,omitempty"`
	// Standby is nil unless the cluster is a standby that has not been promoted.
	Standby *StandbyStatus `json:"standby,omitempty"`
	// Leader is empty if no controller leader answered. The rest then comes from one node's ring.
	Leader string `json:"controller_leader"`
	// FormatVersion is the wire format whose rules the controller follows, or zero if no leader reported one.
	FormatVersion uint8         `json:"format_version"`
	Nodes         []NodeStatus  `json:"nodes"`
	Ranges        []RangeStatus `json:"ranges"`
}

// NodeStatus describes one node in a ClusterStatus.
type NodeStatus struct {
	ID           ring.NodeID    `json:"id"`
	Address      string         `json:"address"`
	Rack         string         `json:"rack"`
	State        ring.NodeState `json:"state"`
	IsController bool           `json:"controller"`
	// IsSeparated means that a recovery keeps the node from returning with its data directory.
	IsSeparated bool `json:"separated,omitempty"`
	// IsLagging means that the node is demoted, because it cannot keep up with its neighbors.
	IsLagging bool `json:"lagging,omitempty"`
	// HasAnswered means that the node reported after the request began.
	HasAnswered bool `json:"answered"`
	IsDiskFull  bool `json:"disk_full"`
	// IsIndexFull means that the node refuses new keys.
	IsIndexFull bool `json:"index_full"`
	// The next four fields are copied from NodeUsage, and are zero for a node that does not send it.
	IndexBytes       int64     `json:"index_bytes"`
	IndexLimitBytes  int64     `json:"index_limit_bytes"`
	OverdueKeyCount  int       `json:"overdue_keys"`
	CredentialExpiry time.Time `json:"credential_expiry,omitzero"`
	// SlotCount counts the slots in which the node votes.
	SlotCount   int   `json:"slot_count"`
	StoredBytes int64 `json:"stored_bytes"`
	FreeBytes   int64 `json:"free_bytes"`
	// Lag is the highest lag of the ranges in which the node votes.
	Lag time.Duration `json:"lag_ns"`
}

// IsFull reports whether the node lacks disk space or memory for further keys.
func (s NodeStatus) IsFull() bool { return s.IsDiskFull || s.IsIndexFull }

// RangeStatus describes one range in a ClusterStatus.
type RangeStatus struct {
	FirstSlot ring.Slot `json:"first_slot"`
	LastSlot  ring.Slot `json:"last_slot"`
	Epoch     uint64    `json:"epoch"`
	Voters    []string  `json:"voters"`
	// PreviousVoters is empty unless a removal or a swap is under way, which also needs a quorum of them.
	PreviousVoters []string `json:"previous_voters,omitempty"`
	Learners       []string `json:"learners"`
	Target         []string `json:"target"`
	// IsWritable means that a write to the range can be saved now, as package health defines it.
	IsWritable bool `json:"writable"`
	// IsChanging means that a voter is being added or removed.
	IsChanging  bool         `json:"changing"`
	StoredBytes int64        `json:"stored_bytes"`
	Copies      []CopyStatus `json:"copies,omitempty"`
}

// CopyStatus is the progress of one learner.
type CopyStatus struct {
	Address        string `json:"address"`
	CopiedBytes    int64  `json:"copied_bytes"`
	RemainingBytes int64  `json:"remaining_bytes"`
}

// WriterStatus is the last epoch issued for a writer name.
type WriterStatus struct {
	Name      string `json:"name"`
	Epoch     uint64 `json:"epoch"`
	IsRetired bool   `json:"retired"`
	// NeedsClose means that the epoch is open and has no lease, so a crash does not end it.
	NeedsClose bool `json:"needs_close"`
	// IsClosed means that the epoch has ended, and IsLeased that it is an application's, and has a live lease. A leader of release 0.5 sets neither.
	IsClosed bool `json:"closed,omitempty"`
	IsLeased bool `json:"leased,omitempty"`
}
