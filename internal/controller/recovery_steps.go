package controller

import (
	"encoding/json"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// processTimeLifetimeMultiple times Config.DemoteAfter is how long a wire.ProcessTime is recent. It allows for a survey and its repetition.
const processTimeLifetimeMultiple = 3

// isRecent keeps a request that was delayed, for example in a paused node, from taking effect long after the operator has given up.
func (c *Controller) isRecent(issued wire.ProcessTime) bool {
	return issued.ProcessID == c.identity.GetProcessTime().ProcessID && c.config.Loop.Now()-issued.Time < processTimeLifetimeMultiple*c.config.DemoteAfter
}

// runRecoveryStep is a survivor's part of a recovery. request has the newest ring version that its sender knows.
func (c *Controller) runRecoveryStep(request *wire.Inspect, done func(*wire.RecoveryReport)) {
	step := request.Recovery
	isTrusted := step.TrustsDisk && c.isRecent(step.SurveyedAt)
	// A node that has formed or joined a later group than the sender knows shows that a concurrent recovery has won.
	isSealed := step.SealVersion > c.seal.Version && c.isRecent(step.SurveyedAt) &&
		!c.hasNewGroup() && placement.GetRecoveryNumber(c.config.GetRingVersion()) <= placement.GetRecoveryNumber(request.RingVersion)
	if isTrusted && !c.identity.SkipsDiskVerification() {
		c.identity.SkipDiskVerification()
		c.config.Host.TrustDisk()
	}
	if isSealed {
		c.applySeal(seal{Version: step.SealVersion, Reason: sealedReason})
	}
	report := &wire.RecoveryReport{Time: c.identity.GetProcessTime(), IsApplied: isTrusted || isSealed, SealVersion: c.seal.Version, IsStopped: c.isSealed()}
	if c.replica != nil {
		report.Replica = c.replica.describeLog(isSealed)
	}
	if isSealed {
		c.config.Store.Sync(func() { done(report) })
	} else {
		done(report)
	}
}

// describeLog returns nil for a replica without a state. Only a stopped replica may set needsState.
func (r *raftReplica) describeLog(needsState bool) *wire.ReplicaReport {
	if r.appliedIndex < r.storage.snapshotIndex && r.isStopped {
		// The replica has stopped between the write and the application of a leader's snapshot.
		snapshot := &raftpb.Snapshot{}
		env.PanicOnError(proto.Unmarshal(r.config.Store.GetMetadata(raftSnapshotName), snapshot))
		restored, err := replicated.DecodeSnapshot(snapshot)
		if err != nil {
			return nil
		}
		r.restoreState(snapshot, restored)
	}
	if r.state == nil {
		return nil
	}
	header := &r.storage.header
	report := &wire.ReplicaReport{ID: r.id, Group: header.Group, VoterSets: [][]uint64{r.state.ListVoterIDs()}, PartnerIDs: header.Exclusion.listPartners()}
	report.LastTerm, report.LastIndex = r.storage.getLastEntry()
	final := &replicated.State{Replicas: r.state.Replicas}
	if needsState {
		final = r.state.Clone()
	}
	// It fails only if no entry follows the applied ones.
	unapplied, _ := r.storage.Entries(r.appliedIndex+1, report.LastIndex+1, math.MaxUint64)
	for _, logged := range unapplied {
		var change replicated.Entry
		if logged.GetType() == raftpb.EntryConfChange {
			if _, err := final.ApplyMembershipChange(logged.GetData()); err == nil {
				if logged.GetIndex() < header.Commit {
					report.VoterSets = nil
				}
				report.VoterSets = append(report.VoterSets, final.ListVoterIDs())
			}
		} else if needsState && json.Unmarshal(logged.GetData(), &change) == nil {
			// Each entry was either confirmed, or has an unknown outcome. Only its placement can fail, which the new ring replaces.
			_, _ = final.ApplyEntry(&change)
		}
	}
	if needsState {
		report.State = replicated.EncodeState(final)
	}
	return report
}
