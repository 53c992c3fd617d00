package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// maxPlanCount limits how often one command compares the copies again because the cluster has changed.
const maxPlanCount = 4

// Operator runs the steps of ringkv recover. Each step may be repeated after its process has died.
type Operator struct {
	Admin *admin.Client
	// LostAddresses are the advertised addresses of the members whose admitted disks cannot return.
	LostAddresses []string
	// PreferredSources and AreDisksNotRestored are as in Inputs.
	PreferredSources    []string
	AreDisksNotRestored bool
	// StepTimeout bounds each wait for the cluster, unless it is zero. It does not bound the comparison.
	StepTimeout time.Duration
	OnProgress  admin.ProgressFunc
}

func (o *Operator) withStepTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if o.StepTimeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, o.StepTimeout)
}

func (o *Operator) sendRequest(ctx context.Context, request wire.RecoveryRequest) (wire.RecoveryResult, error) {
	ctx, cancel := o.withStepTimeout(ctx)
	defer cancel()
	return o.Admin.Recover(ctx, request, o.OnProgress)
}

// surveyDisks also replaces each of o.LostAddresses and o.PreferredSources by the spelling that its member advertises.
func (o *Operator) surveyDisks(ctx context.Context) (*admin.DiskSurvey, error) {
	survey, err := o.Admin.SurveyDisks(ctx)
	if err != nil {
		return nil, err
	}
	for _, addresses := range [][]string{o.LostAddresses, o.PreferredSources} {
		for index, address := range addresses {
			if member := survey.Ring.FindNodeByAddress(address); member != nil {
				addresses[index] = member.Address
			}
		}
	}
	o.LostAddresses = slices.Compact(slices.Sorted(slices.Values(o.LostAddresses)))
	return survey, nil
}

// buildRequest returns a request without sources for the ring of survey.
func (o *Operator) buildRequest(survey *admin.DiskSurvey) (wire.RecoveryRequest, error) {
	request := wire.RecoveryRequest{ID: rand.Uint64() | 1, Incarnation: survey.Ring.Incarnation}
	for _, err := range survey.Errors {
		// Such a node has its data directory, and the nodes of another release may have a quorum.
		if strings.Contains(err.Error(), admin.MoveWaitPurpose) || errors.Is(err, transport.ErrOtherRelease) {
			return request, fmt.Errorf("%w, or stop it to recover without it", err)
		}
	}
	for _, address := range o.LostAddresses {
		member := survey.Ring.FindNodeByAddress(address)
		if member == nil {
			return request, fmt.Errorf("--lost has %s, which no member advertises: see ringkv status", address)
		}
		// The nodes check that too, but may only be cut off from it.
		if disk := survey.FindDisk(member.DiskID); disk != nil {
			return request, fmt.Errorf("recover %w: %s", admin.ErrRefused, wire.DescribeRunningDisk(disk.Address))
		}
		request.Lost = append(request.Lost, wire.LostDisk{Node: member.ID, DiskID: member.DiskID})
	}
	return request, nil
}

// RetireDisks gives up the lost disks without a new incarnation, and waits until every range saves writes.
// It fails with admin.ErrNeedsDataLoss if those disks may have had the only copy of a saved write.
func (o *Operator) RetireDisks(ctx context.Context) error {
	survey, err := o.surveyDisks(ctx)
	if err != nil {
		return err
	}
	request, err := o.buildRequest(survey)
	if err == nil {
		_, err = o.sendRequest(ctx, request)
	}
	if err != nil {
		return err
	}
	if err := o.waitUntilWritable(ctx, func(context.Context) error { return nil }); err != nil {
		return fmt.Errorf("the lost disks are given up, but %w", err)
	}
	return nil
}

// Preview is what a recovery would do.
type Preview struct {
	// LosslessRefusal is nil if RetireDisks would succeed, and otherwise matches admin.ErrNeedsDataLoss.
	LosslessRefusal error
	// Ranges and Result describe StartIncarnation.
	Ranges []RangePlan
	Result wire.RecoveryResult
}

// PreviewRecovery compares the copies, and changes nothing.
func (o *Operator) PreviewRecovery(ctx context.Context) (preview Preview, err error) {
	survey, err := o.surveyDisks(ctx)
	if err != nil {
		return preview, err
	}
	request, err := o.buildRequest(survey)
	if err != nil {
		return preview, err
	}
	request.IsDryRun = true
	if _, err = o.sendRequest(ctx, request); errors.Is(err, admin.ErrNeedsDataLoss) {
		preview.LosslessRefusal = err
	} else if silent := ListSilentMembers(survey); errors.Is(err, admin.ErrRefused) && len(o.LostAddresses) == 0 && len(silent) > 0 {
		return preview, fmt.Errorf("%w: pass --lost %s, unless one waits on a new address, and needs --moved-from", err, strings.Join(silent, ","))
	} else if err != nil {
		return preview, err
	}
	if preview.Ranges, preview.Result, err = o.chooseSources(ctx, survey, &request); err != nil {
		return preview, err
	}
	return preview, CountDifferences(ctx, preview.Ranges)
}

// chooseSources completes request for a new incarnation, and has the cluster check it in a dry run.
func (o *Operator) chooseSources(ctx context.Context, survey *admin.DiskSurvey, request *wire.RecoveryRequest) ([]RangePlan, wire.RecoveryResult, error) {
	inputs := Inputs{Ring: survey.Ring, Survivors: listSurvivors(survey, o.PreferredSources), PreferredSources: o.PreferredSources, AreDisksNotRestored: o.AreDisksNotRestored}
	plans, err := ChooseSources(ctx, inputs)
	if err != nil {
		return nil, wire.RecoveryResult{}, err
	}
	request.AcceptsDataLoss, request.Sources = true, ListSources(plans)
	for _, survivor := range inputs.Survivors {
		request.ComparedDiskIDs = append(request.ComparedDiskIDs, survivor.DiskID)
	}
	dryRun := *request
	dryRun.IsDryRun = true
	result, err := o.sendRequest(ctx, dryRun)
	if err != nil {
		return nil, result, err
	}
	// The cluster's check does not cover a node that only this process fails to reach, whose copy would be erased uncompared.
	for _, address := range ListSilentMembers(survey) {
		if !slices.Contains(o.LostAddresses, address) {
			return nil, result, fmt.Errorf("node %s answers the other nodes, but not this command: %w", address, survey.Errors[address])
		}
	}
	for _, address := range o.PreferredSources {
		if !slices.ContainsFunc(plans, func(planned RangePlan) bool {
			return slices.ContainsFunc(planned.Copies, func(held Copy) bool { return held.Address == address })
		}) {
			return nil, result, fmt.Errorf("--source has %s, which is no running member with a copy of a range that needs a source", address)
		}
	}
	return plans, result, nil
}

// listSurvivors returns the disk with which each member answers. The versions on a disk
// that another incarnation has left behind are not comparable, so it counts only if the operator names it.
func listSurvivors(survey *admin.DiskSurvey, preferredSources []string) (survivors []Survivor) {
	for _, member := range survey.Ring.Nodes {
		disk := survey.FindDisk(member.DiskID)
		if other := survey.Disks[member.Address]; disk == nil && other != nil && survey.Ring.FindNodeByDisk(other.DiskID) == nil &&
			(other.ClusterID == 0 || other.Incarnation == survey.Ring.Incarnation || slices.Contains(preferredSources, member.Address)) {
			disk = other
		}
		if disk != nil {
			survivors = append(survivors, Survivor{DiskReader: disk, Node: member.ID, Address: member.Address, DiskID: disk.DiskID, VerifiedEpochs: disk.VerifiedEpochs})
		}
	}
	return survivors
}

// Outcome is a recovery that has started an incarnation.
type Outcome struct {
	Plan *Plan
	// IsRepeated means that an earlier command has started it. Result then lacks LosesWriterTable.
	IsRepeated bool
	Result     wire.RecoveryResult
}

// StartIncarnation saves the differences between the copies under saveDirectory, and only then restarts the ranges from their sources.
// If saveDirectory shows that an earlier call has done so, and no further disk is lost, it changes nothing.
func (o *Operator) StartIncarnation(ctx context.Context, saveDirectory string) (outcome Outcome, err error) {
	if err := (vfs.OS{}).MakeDirectory(saveDirectory); err != nil {
		return outcome, fmt.Errorf("--save-to: %w; nothing was changed", err)
	}
	for planCount := 1; ; planCount++ {
		outcome, err = o.attemptIncarnation(ctx, saveDirectory)
		if planCount == maxPlanCount || !errors.Is(err, admin.ErrPlanOutdated) && !errors.Is(err, errSourceChanged) {
			return outcome, err
		}
		o.OnProgress(0, "comparing the copies again: "+err.Error())
	}
}

func (o *Operator) attemptIncarnation(ctx context.Context, saveDirectory string) (Outcome, error) {
	survey, err := o.surveyDisks(ctx)
	if err != nil {
		return Outcome{}, err
	}
	last := survey.Ring.Recovery
	lastPlan, err := loadPlan(saveDirectory, last.ID)
	switch {
	case err == nil && slices.EqualFunc(lastPlan.LostAddresses, o.LostAddresses, ring.IsSameAddress) && len(ListSilentMembers(survey)) == 0 && !survey.HasStoppedMember():
		return Outcome{Plan: lastPlan, IsRepeated: true, Result: wire.RecoveryResult{IsWriterTableExact: last.IsWriterTableExact()}}, nil
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return Outcome{}, err
	case err != nil && last.HasWithheldKeys:
		return Outcome{}, fmt.Errorf("an earlier recover has yet to delete its withheld keys, and --save-to lacks its files, %s: pass the same --save-to",
			getPlanDirectory(saveDirectory, last.ID))
	}
	request, err := o.buildRequest(survey)
	if err != nil {
		return Outcome{}, err
	}
	plan := &Plan{ID: request.ID, LostAddresses: o.LostAddresses}
	if last.HasWithheldKeys {
		plan.UnfinishedID = last.ID
	}
	if plan.Ranges, _, err = o.chooseSources(ctx, survey, &request); err != nil {
		return Outcome{}, err
	}
	if err := plan.save(ctx, saveDirectory, backup.Header{ClusterID: survey.Ring.ClusterID, Incarnation: survey.Ring.Incarnation}); err != nil {
		return Outcome{}, fmt.Errorf("save the differences between the copies: %w; nothing was changed", err)
	}
	request.HasWithheldKeys = plan.hasWithheldKeys()
	result, err := o.sendRequest(ctx, request)
	return Outcome{Plan: plan, Result: result}, err
}

// DeleteWithheldKeys lets ringkv resume succeed after plan. It passes each backup of deletes that is due to importDeletes, once every range saves writes.
// Meanwhile it deletes the keys that no replica can read, which keep a range from that, and passes each to onUnreadableKey.
func (o *Operator) DeleteWithheldKeys(ctx context.Context, plan *Plan, importDeletes func(path string) error, onUnreadableKey func(key string)) error {
	deleteUnreadableKeys := func(ctx context.Context) error {
		saveCopies := func(address string, keys []string) error { return o.saveIntactCopies(ctx, plan, address, keys) }
		return o.Admin.DeleteUnreadableKeys(ctx, saveCopies, onUnreadableKey)
	}
	survey, err := o.surveyDisks(ctx)
	if err != nil {
		return err
	}
	if last := survey.Ring.Recovery; last.ID != plan.ID {
		return fmt.Errorf("%w by another command: see ringkv status", admin.ErrClusterChanged)
	} else if !last.HasWithheldKeys {
		return deleteUnreadableKeys(ctx)
	}
	plans, err := plan.ListEffectivePlans()
	if err == nil {
		err = o.waitUntilWritable(ctx, deleteUnreadableKeys)
	}
	for _, effective := range plans {
		if err == nil && effective.hasWithheldKeys() {
			err = importDeletes(filepath.Join(effective.Directory, deletesName))
		}
	}
	if err == nil {
		ctx, cancel := o.withStepTimeout(ctx)
		defer cancel()
		err = o.Admin.ConfirmWithheldDeletes(ctx, plan.ID)
	}
	if err != nil {
		return fmt.Errorf("the cluster is recovered, but its withheld keys are not deleted yet, so repeat this command: %w", err)
	}
	return nil
}

// waitUntilWritable calls unblock after each status in which a range cannot save writes.
func (o *Operator) waitUntilWritable(ctx context.Context, unblock func(context.Context) error) error {
	ctx, cancel := o.withStepTimeout(ctx)
	defer cancel()
	return o.Admin.WaitUntilWritable(ctx, func(problem string) error {
		o.OnProgress(0, problem)
		return unblock(ctx)
	})
}
