package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// NodeReport is the state of a node's disk and ranges.
type NodeReport struct {
	// DiskID is durable. It is zero while the node has no valid one.
	DiskID uint64
	// Position is the end of the durable log.
	Position   record.Position
	IsDiskFull bool
	// IsIndexFull means that the index has no memory for the keys of other replicas.
	IsIndexFull bool
	// IsDiskStalled means that a commit has recently taken as long as a node may be silent.
	IsDiskStalled bool
	// UnreachableNodes lists the present and former neighbors that have been silent for as long, and do not answer a probe.
	UnreachableNodes []ring.NodeID
	// StallingNodes lists the neighbors that answer probes, but whose connections are silent for over a third of the time.
	// StallTime is the longest recent sync or pause of the process, and StallAge the time since the last one like it.
	// EntryRate is the recent log entries in a second.
	// IsOverloaded means that most recent writes had to wait for admission, and HasHeadroom that they met no queue.
	// HeardNodes lists the neighbors that count as down, and were heard within a heartbeat interval. These seven need format version 5.
	StallingNodes, HeardNodes []ring.NodeID
	StallTime, StallAge       time.Duration
	EntryRate                 uint64
	IsOverloaded, HasHeadroom bool
	// FreeBytes is zero or negative if unknown.
	StoredBytes, FreeBytes int64
	// ReclaimableBytes is the garbage, retained log and spare files that yield to further values. It is zero from a node of 0.5.
	ReclaimableBytes int64
	// Ranges has one element for each range in which the node is a voter or a learner.
	Ranges []RangeReport
	// Accepting lists the ranges in which the node can vote for a write now.
	Accepting []AcceptingRange
	// Usage is no part of a Heartbeat.
	Usage NodeUsage
	// DiskWaits travels in a message of its own, before the Heartbeat.
	DiskWaits []DiskWait
}

// IsFull reports whether the node lacks disk space or memory for further keys.
func (r NodeReport) IsFull() bool { return r.IsDiskFull || r.IsIndexFull }

// RangeReport is a node's progress in one range epoch.
type RangeReport struct {
	Epoch                    uint64
	IsCaughtUp               bool
	Lag                      time.Duration
	StoredBytes, CopiedBytes int64
}

func transcodeRangeReport(c *Codec, report *RangeReport) {
	Integer(c, &report.Epoch)
	c.Flags(&report.IsCaughtUp)
	Integer(c, &report.Lag)
	Integer(c, &report.StoredBytes)
	Integer(c, &report.CopiedBytes)
}

// Heartbeat goes from a node to the controller leader. The first one on a
// connection only opens a session; its report does not count.
type Heartbeat struct {
	// ClusterID and Node are zero before the sender has joined.
	ClusterID uint64
	Node      ring.NodeID
	// AdmittedDiskID is the disk ID under which the sender was last Node.
	AdmittedDiskID uint64
	Address, Rack  string
	RingVersion    uint64
	// ReplicaID is the Raft ID that the sender has, or would take.
	ReplicaID uint64
	// Session, CheckedPosition and Probe repeat the last HeartbeatReply.
	Session         uint64
	CheckedPosition record.Position
	Probe           uint64
	// IsConfirmed means that a leader has confirmed Report.DiskID to this process.
	IsConfirmed bool
	Report      NodeReport
}

// Transcode implements Message.
func (m *Heartbeat) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.Node)
	Integer(c, &m.AdmittedDiskID)
	c.String(&m.Address)
	c.String(&m.Rack)
	Integer(c, &m.RingVersion)
	Integer(c, &m.ReplicaID)
	Integer(c, &m.Session)
	c.Position(&m.CheckedPosition)
	Integer(c, &m.Probe)
	c.Flags(&m.IsConfirmed, &m.Report.IsDiskFull, &m.Report.IsDiskStalled, &m.Report.IsIndexFull)
	List(c, &m.Report.UnreachableNodes, Integer)
	Integer(c, &m.Report.DiskID)
	c.Position(&m.Report.Position)
	Integer(c, &m.Report.StoredBytes)
	Integer(c, &m.Report.FreeBytes)
	List(c, &m.Report.Ranges, transcodeRangeReport)
	List(c, &m.Report.Accepting, transcodeAcceptingRange)
	if c.HasOptionalFields() {
		List(c, &m.Report.StallingNodes, Integer)
		Integer(c, &m.Report.StallTime)
		Integer(c, &m.Report.StallAge)
		Integer(c, &m.Report.EntryRate)
		c.Flags(&m.Report.IsOverloaded, &m.Report.HasHeadroom)
		List(c, &m.Report.HeardNodes, Integer)
	}
	if c.HasOptionalFields() {
		Integer(c, &m.Report.ReclaimableBytes)
	}
}

// HeartbeatReply goes to a node when its session is new or it lacks a change such as a newer ring, and otherwise
// after every few heartbeats.
type HeartbeatReply struct {
	Session uint64
	// DiskID is the receiver's disk ID in the leader's ring, and Position is the
	// last position reported for that disk.
	DiskID   uint64
	Position record.Position
	Probe    uint64
	// HeartbeatDelay, unless zero, is the time until the receiver's next periodic Heartbeat.
	HeartbeatDelay time.Duration
	// NeedsReport asks for a Heartbeat at once.
	NeedsReport bool
	// IsConfirmed means that a controller majority has recorded the receiver's position.
	IsConfirmed bool
	// IsUnreachable means that the leader has yet to connect to the receiver's advertised address, or no longer can.
	// Release 0.4 neither sets nor reads its bit.
	IsUnreachable bool `json:",omitempty"`
	// IsReplica is false if the Raft group at AppliedIndex no longer needs the receiver's ReplicaID.
	IsReplica    bool
	AppliedIndex uint64
	RingVersion  uint64
	// Ring, or else Deltas, bring the receiver to RingVersion.
	Ring   *ring.Ring
	Deltas []ring.Delta
}

// Transcode implements Message.
func (m *HeartbeatReply) Transcode(c *Codec) {
	Integer(c, &m.Session)
	Integer(c, &m.DiskID)
	c.Position(&m.Position)
	Integer(c, &m.Probe)
	Integer(c, &m.HeartbeatDelay)
	c.Flags(&m.NeedsReport, &m.IsConfirmed, &m.IsReplica, &m.IsUnreachable)
	Integer(c, &m.AppliedIndex)
	Integer(c, &m.RingVersion)
	c.transcodeRingAndDeltas(&m.Ring, &m.Deltas)
}

// Redirect answers a Heartbeat that the sender does not accept.
type Redirect struct {
	// LeaderAddress is empty if the sender knows no leader.
	LeaderAddress string
	// HasNoCluster means that the sender has neither joined a cluster nor found a leader.
	HasNoCluster bool `json:",omitempty"`
	// Refusal is the leader's reason why the receiver cannot be in its cluster.
	Refusal string
	// OriginalAddress, unless empty, is where another process runs with the receiver's node ID and disk ID.
	OriginalAddress string
	// Conflict, unless empty, says that a recovery has given up the receiver's disk in or before RingVersion.
	// IsFinal accompanies it, and makes a receiver of format version 4 stop too.
	Conflict string `json:",omitempty"`
	IsFinal  bool   `json:",omitempty"`
	// IsRemoved means that the receiver left the cluster in or before RingVersion.
	IsRemoved   bool
	RingVersion uint64
}

// Transcode implements Message.
func (m *Redirect) Transcode(c *Codec) { c.JSON(m) }

// Inspect asks a node for its identity. A leader sends it to announce itself.
type Inspect struct {
	// LeaderAddress is set only by a leader.
	LeaderAddress          string
	ClusterID, RingVersion uint64
	// NeedsRing asks for the receiver's ring, if it is newer than RingVersion.
	NeedsRing bool
	// Recovery, unless nil, asks for InspectReply.Recovery. It needs format version 5.
	Recovery *RecoveryStep `json:",omitempty"`
	// ProbedNode, unless zero, asks the receiver to connect to that member, and to set only ProbedDiskID in its reply.
	ProbedNode ring.NodeID `json:",omitempty"`
	// Padding makes a probe large. A receiver of format version 4 returns it, and an older one ignores it.
	Padding string `json:",omitempty"`
}

// Transcode implements Message.
func (m *Inspect) Transcode(c *Codec) { c.JSON(m) }

// InspectReply answers Inspect.
type InspectReply struct {
	Address, Rack     string
	ClusterID, DiskID uint64
	// Node is the ID under which the sender was last admitted, or zero.
	Node      ring.NodeID
	HasLeader bool
	// ReplicaID is the Raft ID that the sender has, or would take.
	ReplicaID, RingVersion uint64
	// AppliedIndex is zero unless the sender runs a voting controller replica.
	AppliedIndex uint64
	// ProbedDiskID is the disk ID of the node that answered for Inspect.ProbedNode, or zero.
	ProbedDiskID uint64 `json:",omitempty"`
	// Ring answers Inspect.NeedsRing, and the announcement of an incarnation that the sender's has replaced.
	Ring *ring.Ring
	// FormatVersion is the connection's format version.
	FormatVersion uint8 `json:",omitempty"`
	// A sender without a cluster sets its Uptime, and the cluster that its configuration or a running member expects it in, if any.
	Uptime            time.Duration `json:",omitempty"`
	ExpectedClusterID uint64        `json:",omitempty"`
	// IsNewDisk means that no ring has admitted DiskID, as far as the sender knows.
	IsNewDisk bool `json:",omitempty"`
	// AdmittedDiskID is, beside IsNewDisk, the ID under which a ring last admitted the sender's directory, or zero.
	AdmittedDiskID uint64 `json:",omitempty"`
	// Recovery answers Inspect.Recovery, and comes with these two fields of a NodeReport.
	Recovery                *RecoveryReport `json:",omitempty"`
	IsDiskFull, IsIndexFull bool            `json:",omitempty"`
	// Wait says why the sender is stopped, or for which witnesses its controller replica waits, and is otherwise empty.
	Wait    string
	Padding string `json:",omitempty"`
}

// Transcode implements Message.
func (m *InspectReply) Transcode(c *Codec) { c.JSON(m) }

// ForwardedCommand carries a Command between nodes.
type ForwardedCommand struct {
	Command Command
	// FormationAddress, unless empty, is the advertised address of the node chosen to form a
	// Raft group. Only that node accepts the command. Otherwise only the leader does.
	FormationAddress string
}

// Transcode implements Message.
func (m *ForwardedCommand) Transcode(c *Codec) { c.JSON(m) }

// ForwardedReply answers ForwardedCommand.
type ForwardedReply struct {
	Reply CommandReply
}

// Transcode implements Message.
func (m *ForwardedReply) Transcode(c *Codec) {
	c.JSON(m)
	c.transcodeWriterPage(&m.Reply.Page)
}

// WriteCounter says how many Raft writes a controller replica has made durable.
type WriteCounter struct {
	ReplicaID uint64 `json:"ReplicaID"`
	// ProcessID is random for each start of the replica.
	ProcessID  uint64 `json:"ProcessID"`
	WriteCount uint64 `json:"WriteCount"`
}

// RaftEnvelope goes from one controller replica to another.
type RaftEnvelope struct {
	ClusterID uint64
	Sender    NodeAddress
	From, To  uint64
	// Token is random for each connection. EchoedToken is the last one that the sender got from the receiver.
	Token, EchoedToken uint64
	// WriteCounters holds the highest write counter that the sender knows of each replica.
	WriteCounters []WriteCounter
	// LastTerm and LastIndex describe the last entry of the sender's Raft log.
	LastTerm, LastIndex uint64
	// NeedsWriteCounters asks for an envelope in return.
	NeedsWriteCounters bool
	// IsUpToDate means that no majority can have worked without the sender's knowledge, so WriteCounters is complete.
	IsUpToDate bool
	// Payload is a raftpb.Message, or empty.
	Payload []byte
	// Exclusions holds the newest state that the sender knows of each replica. Only an ExtendedRaftEnvelope transfers it.
	Exclusions []Exclusion
	// RestartID is random for each process that has found its replica on its disk, and otherwise zero.
	// HeardRestartIDs has the RestartID of the last envelopes that the sender got. Both need format version 5.
	RestartID       uint64
	HeardRestartIDs []uint64
}

// Transcode implements Message.
func (m *RaftEnvelope) Transcode(c *Codec) {
	m.transcodeLeadingFields(c)
	m.transcodeRestartIDs(c)
}

func (m *RaftEnvelope) transcodeRestartIDs(c *Codec) {
	if c.HasRequiredFields(m.RestartID != 0 || len(m.HeardRestartIDs) > 0) {
		Integer(c, &m.RestartID)
		List(c, &m.HeardRestartIDs, Integer)
	}
}

func (m *RaftEnvelope) transcodeLeadingFields(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.Sender.Node)
	c.String(&m.Sender.Address)
	Integer(c, &m.From)
	Integer(c, &m.To)
	Integer(c, &m.Token)
	Integer(c, &m.EchoedToken)
	List(c, &m.WriteCounters, func(c *Codec, counter *WriteCounter) {
		Integer(c, &counter.ReplicaID)
		Integer(c, &counter.ProcessID)
		Integer(c, &counter.WriteCount)
	})
	Integer(c, &m.LastTerm)
	Integer(c, &m.LastIndex)
	c.Flags(&m.NeedsWriteCounters, &m.IsUpToDate)
	c.Bytes(&m.Payload)
}
