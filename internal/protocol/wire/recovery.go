package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The actions of a Command that recover a cluster. They need format version 5.
const (
	// ActionRecover runs Command.Recovery, and sets CommandReply.Recovery.
	ActionRecover Action = "recover-lost-disks"
	// ActionConfirmWithheldDeletes clears ring.Recovery.HasWithheldKeys, if Command.Recovery.ID equals ring.Recovery.ID.
	ActionConfirmWithheldDeletes Action = "confirm-withheld-deletes"
	// ActionResume clears ring.Recovery.IsHeld under the same condition, and takes Command.AcceptsAnyEpoch.
	ActionResume Action = "resume"
)

// IsRecovery reports whether a is one of the actions above, which need Command.Recovery.
func (a Action) IsRecovery() bool {
	return a == ActionRecover || a == ActionConfirmWithheldDeletes || a == ActionResume
}

// RecoveryRequest is the operator's plan.
type RecoveryRequest struct {
	// ID is random and not zero. A request whose ID the ring has is done.
	ID uint64
	// Incarnation is copied from the ring from which the plan was made.
	Incarnation uint64
	// Lost must have every member whose admitted disk does not answer, and no other.
	Lost []LostDisk `json:",omitempty"`
	// AcceptsDataLoss starts a new incarnation. Without it, the operator states that no surviving disk was restored from a copy.
	AcceptsDataLoss bool `json:",omitempty"`
	// Sources must have each range that has lost its quorum.
	Sources []RangeSource `json:",omitempty"`
	// ComparedDiskIDs has the disks from which the Sources were chosen. No other disk that the ring lacks is admitted, since that would erase it.
	// A command of release 0.5 leaves it empty, which allows any.
	ComparedDiskIDs []uint64 `json:",omitempty"`
	// HasWithheldKeys is copied to ring.Recovery.HasWithheldKeys.
	HasWithheldKeys bool `json:",omitempty"`
	// IsDryRun changes nothing, and gets the result or the refusal of the request.
	IsDryRun bool `json:",omitempty"`
}

// LostDisk is a member and its disk ID in the ring.
type LostDisk struct {
	Node   ring.NodeID
	DiskID uint64
}

// RangeSource makes the disk with which Node answers the sole voter of the range with Epoch.
// A Node of zero selects any survivor, and so is only for a range of which none has a key.
type RangeSource struct {
	Epoch  uint64
	Node   ring.NodeID
	DiskID uint64
}

// RecoveryResult says what a new incarnation keeps of the writer names.
type RecoveryResult struct {
	// IsWriterTableExact means that the surviving controller replicas meet every majority.
	IsWriterTableExact bool `json:",omitempty"`
	// LosesWriterTable means that none is left, so all names, retirements and adoptions are lost.
	LosesWriterTable bool `json:",omitempty"`
}

// RecoveryRefusal classifies the StatusInvalid of ActionRecover. Zero is any other cause.
type RecoveryRefusal uint8

const (
	// RecoveryNeedsDataLoss refuses a request without AcceptsDataLoss.
	RecoveryNeedsDataLoss RecoveryRefusal = iota + 1
	// RecoveryPlanOutdated means that the ring has changed since the request was made.
	RecoveryPlanOutdated
	// RecoveryNeedsNewStandby refuses any request to a standby whose recovery would lose keys or progress.
	RecoveryNeedsNewStandby
)

// DescribeRunningDisk returns why the node at address cannot be declared lost. Only the leader knows which of its disks were given up before.
func DescribeRunningDisk(address string) string {
	return "node " + address + " is not lost: it answers with the data directory that the cluster has admitted. If it has rejoined after an earlier " +
		"ringkv recover, that is complete: see ringkv status. Otherwise repair the network between the nodes, or stop it"
}

// NewRecoveryRefusal returns a final failure of ActionRecover.
func NewRecoveryRefusal(refusal RecoveryRefusal, format string, arguments ...any) *CommandReply {
	reply := NewFailure(StatusInvalid, format, arguments...)
	reply.RecoveryRefusal = refusal
	return &reply
}

// RecoveryStatus describes the last new incarnation in a ClusterStatus.
type RecoveryStatus struct {
	ID              uint64 `json:"id,string"`
	IsHeld          bool   `json:"held"`
	HasWithheldKeys bool   `json:"withheld_keys"`
	// LostAddresses is empty in a status without a leader.
	LostAddresses []string `json:"lost"`
}

// ProcessTime is an instant of one node's process. A request that repeats a recent one is no delayed duplicate.
type ProcessTime struct {
	ProcessID uint64
	Time      time.Duration
}

// RecoveryStep is the part of an Inspect that the node which runs ActionRecover sends. The zero value only asks for a RecoveryReport.
type RecoveryStep struct {
	// SurveyedAt repeats RecoveryReport.Time. The receiver ignores the other fields unless it is recent.
	SurveyedAt ProcessTime `json:",omitzero"`
	// TrustsDisk ends the receiver's waits for absent witnesses and holders.
	TrustsDisk bool `json:",omitempty"`
	// SealVersion, unless zero, stops the receiver until it adopts a ring with that version or a higher one.
	SealVersion uint64 `json:",omitempty"`
}

// RecoveryReport answers a RecoveryStep.
type RecoveryReport struct {
	Time ProcessTime
	// IsApplied means that the step has taken effect, and a seal durably.
	IsApplied bool `json:",omitempty"`
	// SealVersion is the highest that has ever stopped the sender. IsStopped means that its ring is older.
	SealVersion uint64 `json:",omitempty"`
	IsStopped   bool   `json:",omitempty"`
	// Replica is nil unless the sender has a controller replica with a state.
	Replica *ReplicaReport `json:",omitempty"`
}

// ReplicaReport describes the log of a controller replica.
type ReplicaReport struct {
	ID, Group, LastTerm, LastIndex uint64
	// VoterSets has the replica IDs of each configuration that may have committed the last entries.
	VoterSets [][]uint64
	// QuorumPeerIDs is empty unless the replica excludes others. Only a quorum peer can end that.
	QuorumPeerIDs []uint64 `json:"PartnerIDs,omitempty"`
	// State is the result of the whole log. Only the answer to a seal has it.
	State []byte `json:",omitempty"`
}
