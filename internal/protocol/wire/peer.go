package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// PeerHello opens the one connection between two neighbors. Each end sends it first.
type PeerHello struct {
	ClusterID uint64
	From, To  ring.NodeID
	// WriterDigest summarizes the sender's table of writer epochs.
	WriterDigest uint64
	// Address is the sender's advertised address.
	Address     string
	DiskID      uint64
	RingVersion uint64
}

// Transcode implements Message.
func (m *PeerHello) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.From)
	Integer(c, &m.To)
	Integer(c, &m.WriterDigest)
	c.String(&m.Address)
	Integer(c, &m.DiskID)
	Integer(c, &m.RingVersion)
}

// Witness tells the receiver the last durable position that the sender saw in
// its log. A disk that lacks the position was rolled back.
type Witness struct {
	DiskID   uint64
	Position record.Position
}

// Transcode implements Message.
func (m *Witness) Transcode(c *Codec) {
	Integer(c, &m.DiskID)
	c.Position(&m.Position)
}

// WriterEpochs carries the highest known epochs of writer names.
type WriterEpochs struct {
	Writers []record.Writer
}

// Transcode implements Message.
func (m *WriterEpochs) Transcode(c *Codec) { List(c, &m.Writers, (*Codec).Writer) }

// WriterFloor says that every writer name is fenced below Floor, except those in Kept and those with a higher fence.
// A long list comes in parts, of which only the last has a Floor.
type WriterFloor struct {
	Floor uint64
	Kept  []record.Writer
	// Dropped, unless empty, replaces Kept: the receiver keeps its other entries, since the link has carried all of the sender's. It needs format version 5.
	Dropped []record.Writer
}

// Transcode implements Message.
func (m *WriterFloor) Transcode(c *Codec) {
	Integer(c, &m.Floor)
	List(c, &m.Kept, (*Codec).Writer)
	if c.HasRequiredFields(len(m.Dropped) > 0) {
		List(c, &m.Dropped, (*Codec).Writer)
	}
}

// Proposal is a log entry that the sender originated.
type Proposal struct {
	ID uint64
	// PreviousID is the ID of the origin's last earlier record or promise in the range epoch, or zero. A query has none.
	PreviousID uint64
	RangeEpoch uint64
	// Proposer is zero for a voter's own recovery.
	Proposer record.Writer
	// Promise is the generation of a phase 1 proposal, whose Record has only the
	// key and the origin's newest header. It is zero in phase 2.
	Promise uint64
	Record  record.Record
	// Members is as in Write. An intent without any is a recovery's copy, which stays pending.
	Members []record.Record
	Query   Query
	// StageID, unless zero, names the StagedValue that is the value of Record.
	StageID uint64
}

// SetPriority marks a phase 1 proposal whose Proposer has reserved the key. The mark is a value
// of one byte, since format version 4 has no field for it.
func (p *Proposal) SetPriority() { p.Record.Value = []byte{1} }

// HasPriority reports whether a phase 1 proposal has the mark of SetPriority.
func (p *Proposal) HasPriority() bool { return len(p.Record.Value) > 0 }

// ProposalRun is every record from FirstID to LastID that one process of an origin proposed in one range epoch.
type ProposalRun struct {
	// LogEpoch identifies the origin's process.
	LogEpoch        uint64
	FirstID, LastID uint64
}

// Extend adds the record with id. The run starts anew unless previousID, the Proposal.PreviousID, is its last.
func (r *ProposalRun) Extend(previousID, id uint64) {
	if r.LastID == 0 || previousID != r.LastID {
		r.FirstID = id
	}
	r.LastID = id
}

// Contains reports whether r has the record with id from the origin process that has logEpoch.
func (r ProposalRun) Contains(logEpoch, id uint64) bool {
	return id != 0 && logEpoch == r.LogEpoch && r.FirstID <= id && id <= r.LastID
}

func transcodeProposalRun(c *Codec, run *ProposalRun) {
	Integer(c, &run.LogEpoch)
	Integer(c, &run.FirstID)
	Integer(c, &run.LastID)
}

// RangeRun is a ProposalRun with its range epoch.
type RangeRun struct {
	RangeEpoch uint64
	ProposalRun
}

// Vote answers a Proposal. An acceptance is sent only once it is durable.
type Vote struct {
	ID         uint64
	IsAccepted bool
	// PromisedGeneration is the voter's promise, in a rejection.
	PromisedGeneration uint64
	// GenerationFloor is the key's floor, or its slot's floor, in an accepted promise.
	GenerationFloor uint64
	// NewestRecord is the voter's newest record, if it accepted a promise and holds a
	// newer record than the origin.
	NewestRecord *record.Record
}

// Exchange carries the write path between two neighbors, in both roles.
type Exchange struct {
	// Proposals are of the ranges that the receiver has pulled, within its byte credit.
	Proposals []Proposal
	// DurableID says that the sender's proposals up to this ID are durable.
	DurableID uint64
	Votes     []Vote
	// CreditBytes returns the credit of the proposals that the sender has stored.
	CreditBytes int
	// Durable is the durable end of the sender's log.
	Durable record.Position
	// SyncTime is the longest that the sender has recently waited for its disk.
	SyncTime time.Duration
	// HeldStageIDs confirm the receiver's staged values. ReleasedStageIDs name the sender's staged values that no proposal will take.
	HeldStageIDs, ReleasedStageIDs []uint64
	// DurableRuns are what the sender has newly synced of a third voter's proposals.
	DurableRuns []RangeRun
}

// IsEmpty reports whether m has only the fields that every Exchange repeats.
func (m *Exchange) IsEmpty() bool {
	return len(m.Proposals) == 0 && len(m.Votes) == 0 && m.CreditBytes == 0 && len(m.HeldStageIDs) == 0 && len(m.ReleasedStageIDs) == 0 &&
		len(m.DurableRuns) == 0
}

// Transcode implements Message.
func (m *Exchange) Transcode(c *Codec) {
	List(c, &m.Proposals, func(c *Codec, proposal *Proposal) {
		Integer(c, &proposal.ID)
		Integer(c, &proposal.PreviousID)
		Integer(c, &proposal.RangeEpoch)
		c.Writer(&proposal.Proposer)
		Integer(c, &proposal.Promise)
		c.transcodeBorrowedRecord(&proposal.Record)
		if proposal.Promise != 0 {
			Integer(c, &proposal.Query)
		} else {
			c.transcodeMembers(&proposal.Record, &proposal.Members)
		}
		Integer(c, &proposal.StageID)
	})
	Integer(c, &m.DurableID)
	List(c, &m.Votes, transcodeVote)
	Integer(c, &m.CreditBytes)
	c.Position(&m.Durable)
	Integer(c, &m.SyncTime)
	List(c, &m.HeldStageIDs, Integer)
	List(c, &m.ReleasedStageIDs, Integer)
	if c.HasOptionalFields() {
		List(c, &m.DurableRuns, func(c *Codec, run *RangeRun) {
			Integer(c, &run.RangeEpoch)
			transcodeProposalRun(c, &run.ProposalRun)
		})
	}
}

func transcodeVote(c *Codec, vote *Vote) {
	Integer(c, &vote.ID)
	hasNewest := vote.NewestRecord != nil
	c.Flags(&vote.IsAccepted, &hasNewest)
	if vote.IsAccepted {
		Integer(c, &vote.GenerationFloor)
	} else {
		Integer(c, &vote.PromisedGeneration)
	}
	if hasNewest {
		if c.IsDecoding() {
			vote.NewestRecord = new(record.Record)
		}
		c.Record(vote.NewestRecord)
	}
}
