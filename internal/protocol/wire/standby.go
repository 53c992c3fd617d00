package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
)

// The actions of a Command that concern a standby. They need format version 5.
const (
	// ActionGetStandby sets CommandReply.Standby, and CommandReply.Epoch to the last one of record.StandbyWriterName.
	ActionGetStandby Action = "get-standby"
	// ActionSaveStandby applies Command.StandbyUpdate, unless the epoch of Command.Writer has ended.
	ActionSaveStandby Action = "save-standby"
	// ActionPromote admits all writers, under the same condition. It is refused while a cut is applied in part.
	ActionPromote Action = "promote"
	// ActionGetStandbyLag sets CommandReply.StandbyLag. The receiver answers it itself.
	ActionGetStandbyLag Action = "get-standby-lag"
	// ActionReportStandbyLag is ActionGetStandbyLag after the receiver has taken Command.StandbyReport.
	ActionReportStandbyLag Action = "report-standby-lag"
)

// StandbyProgress is how far a standby has applied its archive.
type StandbyProgress struct {
	ArchiveURL string `json:"ArchiveURL,omitempty"`
	// Cursor follows the changes that are saved.
	Cursor string `json:"Cursor,omitempty"`
	// AcceptedIncarnation is one of the primary whose loss of data the operator has accepted, or zero.
	AcceptedIncarnation uint64 `json:"AcceptedIncarnation,omitempty"`
	// AppliedSequence is the last cut that is saved whole. StartedSequence is the highest of which a record may have been sent.
	AppliedSequence uint64 `json:"AppliedSequence,omitempty"`
	StartedSequence uint64 `json:"StartedSequence,omitempty"`
	// SourceEpoch is the highest writer epoch of the primary, and SourceFirstGeneration is its ring.Standby.FirstGeneration.
	SourceEpoch           uint64 `json:"SourceEpoch,omitempty"`
	SourceFirstGeneration uint64 `json:"SourceFirstGeneration,omitempty"`
}

// IsAtCut reports whether the standby's keys equal the primary's keys at one cut.
func (p *StandbyProgress) IsAtCut() bool {
	return p.AppliedSequence > 0 && p.AppliedSequence >= p.StartedSequence
}

// StandbyUpdate is the subject of ActionSaveStandby.
type StandbyUpdate struct {
	// Number rises with each update of one epoch, so that a delayed duplicate changes nothing.
	Number   uint64          `json:"Number"`
	Progress StandbyProgress `json:"Progress"`
	// AnnouncesPromotion sets StandbyState.HasPromoter until the epoch ends. The other fields are then ignored.
	AnnouncesPromotion bool `json:"AnnouncesPromotion,omitempty"`
	// Adoptions, unless nil, replaces those that the promotion installs.
	Adoptions *record.Adoptions `json:"Adoptions,omitempty"`
	// OwnerNames and RetiredNames are added to the writer table.
	OwnerNames   []string `json:"OwnerNames,omitempty"`
	RetiredNames []string `json:"RetiredNames,omitempty"`
}

// StandbyState answers ActionGetStandby.
type StandbyState struct {
	Progress StandbyProgress
	// HasFollower means that an epoch of record.StandbyWriterName is open, and HasPromoter that it has announced a promotion.
	HasFollower, HasPromoter, IsPromoted bool
}

// StandbyReport says that the cut Sequence is saved, and has every write that the primary saved more than SourceAge before Reading.
type StandbyReport struct {
	Sequence uint64
	// Reading repeats a StandbyLag.Time. Any other process than its sender ignores the report.
	Reading   ProcessTime
	SourceAge time.Duration
}

// StandbyLag is a node's standbylag.History as of Time.
type StandbyLag struct {
	Time ProcessTime
	Ages []standbylag.Age `json:",omitempty"`
}

// StandbyStatus describes a standby in a ClusterStatus. Without a leader, it is zero.
type StandbyStatus struct {
	ArchiveURL string `json:"archive"`
	// AppliedCut is zero until the first copy is complete.
	AppliedCut  uint64 `json:"applied_cut"`
	HasFollower bool   `json:"has_follower"`
	// Lag is how far the saved keys may be behind the primary, or zero if that is unknown.
	Lag time.Duration `json:"lag_ns,omitempty"`
}
