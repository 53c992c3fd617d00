package view

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/client/view/commit"
	"github.com/helmsgate/ringkv/internal/client/view/request"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// publisher shows each commit of a stream whole. The transactional records of an update hold each commit whole, together with the
// records that the stream sent before. They are staged, and published in one step once no readable key can be behind the stream.
//
// For example, a view has missed a commit of "{a}1" and "{a}2", and its new stream first sends a later commit of "{a}2" and "{a}3".
// That commit waits until the reconcile has brought "{a}1" up to date. See journal/decisions/atomic-commits.md.
type publisher struct {
	partition *partition
	stage     commit.Stage
	// The staged records wait for the verifications up to lastBlockingID, whose keys may be behind them.
	lastBlockingID uint64
}

func newPublisher(p *partition) publisher {
	if p.view.options.MaxBytes <= 0 {
		return publisher{partition: p}
	}
	return publisher{partition: p, stage: commit.NewStage(p.view.table)}
}

// isBlocked reports whether a readable key may be behind the stream.
func (b *publisher) isBlocked() bool {
	return !b.partition.reconciler.isDone() || b.partition.requests.HasVerificationThrough(b.lastBlockingID)
}

// mustStage reports whether saved waits for publishGroups. A source sends no other record ahead of a commit
// in its slot, but the view may lack commits from before the stream, or hold some back.
func (b *publisher) mustStage(saved *record.Record) bool {
	if saved.Transactional || b.stage.IsEmpty() && !b.isBlocked() {
		return saved.Transactional
	}
	return b.stage.FindRecord(saved.Key) != nil || b.partition.view.overlays.mayFollowCommit(saved)
}

// confirmStaged follows a version of key that came without its value. Only an absence could undo what that confirms.
func (b *publisher) confirmStaged(key string) {
	if staged := b.stage.FindRecord(key); staged != nil && staged.Entry == nil {
		staged.IsDiscarded = true
	}
}

// stageRecord keeps saved, which has its value and may be borrowed memory, for publishGroups. decoded, unless nil, is the entry for it.
func (b *publisher) stageRecord(saved *record.Record, decoded *table.Entry, startedRequest uint64) error {
	staged, err := b.newStagedRecord(saved, decoded, startedRequest)
	if err == nil {
		b.stage.AddRecord(staged)
	}
	return err
}

// newStagedRecord copies saved, which has its value and may be borrowed memory. decoded, unless nil, is the entry for it.
func (b *publisher) newStagedRecord(saved *record.Record, decoded *table.Entry, startedRequest uint64) (staged commit.Record, err error) {
	p := b.partition
	slot := ring.HashKey(saved.Key)
	if !p.route.Span.Contains(slot) {
		return staged, fmt.Errorf("key %q is outside the slots %v of its stream", saved.Key, p.route.Span)
	}
	if p.view.expansion.refusesRecord(p, saved) {
		return staged, ErrFull
	}
	if decoded == nil && !saved.Version.IsZero() {
		if decoded, err = table.NewRecordEntry(saved, p.view.recordFlags); err != nil {
			return staged, err
		}
	}
	return commit.NewRecord(saved, slot, decoded, startedRequest), nil
}

// isInconclusive reports whether the view would go on showing an earlier state of the key after it has applied staged:
// nothing orders an absence against a record from outside the stream, or against one that a later request verifies.
func (b *publisher) isInconclusive(staged *commit.Record) bool {
	if staged.IsDiscarded || staged.Entry != nil {
		return false
	}
	found := b.partition.view.table.LookUp(staged.Key)
	return found.Entry.IsVisible() && (found.GetState().IsOverlay || !request.HasStarted(staged.StartedRequest, found.GetState().MinRequestID))
}

// publishGroups applies the staged records, unless a readable key may be behind them.
func (b *publisher) publishGroups() {
	p := b.partition
	v := p.view
	if v.overlays.streamWaiterCount > 0 {
		v.sendTask.Defer()
	}
	if !p.reconciler.isDone() {
		b.lastBlockingID = v.lastRequestID
	}
	if b.stage.IsEmpty() || b.isBlocked() {
		return
	}
	// An inconclusive absence starts a verification, for which the others wait.
	for staged := range b.stage.ListRecords {
		if b.isInconclusive(staged) {
			b.applyStaged(staged)
			b.lastBlockingID = v.lastRequestID
		}
	}
	if b.isBlocked() {
		return
	}
	v.publishLock.RunPublication(func() {
		for staged := range b.stage.ListRecords {
			b.applyStaged(staged)
		}
	})
	b.stage.RemoveRecords()
}

func (b *publisher) applyStaged(staged *commit.Record) {
	p := b.partition
	if staged.IsDiscarded {
		return
	}
	staged.IsDiscarded = true
	current := p.startedRequest
	p.startedRequest = staged.StartedRequest
	// stageRecord has found the errors that are possible.
	_ = p.applier.applyRecord(&staged.Record, table.ComputeTag(staged.Key), staged.Entry, staged.StartedRequest)
	p.startedRequest = current
}
