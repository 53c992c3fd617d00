package recovery

import (
	"context"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Survivor is a running node, on any data directory of its cluster.
type Survivor struct {
	DiskReader
	Node    ring.NodeID
	Address string
	DiskID  uint64
	// VerifiedEpochs is [wire.InspectDiskReply.VerifiedEpochs].
	VerifiedEpochs []uint64
}

// Inputs is what the choice of sources depends on.
type Inputs struct {
	Ring *ring.Ring
	// Survivors has at most one element for each node.
	Survivors []Survivor
	// PreferredSources lists addresses. A range starts from the first of them that has a copy.
	PreferredSources []string
	// AreDisksNotRestored is the operator's statement that makes every voter a VerifiedVoter.
	AreDisksNotRestored bool
}

// RangePlan is the recovery of one range.
type RangePlan struct {
	FirstSlot ring.Slot `json:"first_slot"`
	LastSlot  ring.Slot `json:"last_slot"`
	Epoch     uint64    `json:"epoch,string"`
	// Copies has the source first. It is empty if the range starts empty.
	Copies []Copy `json:"copies"`
	// Counts has the number of records that the recovery removes, by kind.
	Counts map[DifferenceKind]int `json:"counts"`
}

func (p *RangePlan) getSpan() ring.Span { return ring.Span{First: p.FirstSlot, Last: p.LastSlot} }

// CountWithheldKeys returns the number of the source's keys that the recovery deletes.
func (p *RangePlan) CountWithheldKeys() int { return p.Counts[Suspect] + p.Counts[SameTag] }

// ChooseSources returns, in slot order, the ranges that keep fewer than two voters or no quorum, each with its copies and its source.
func ChooseSources(ctx context.Context, inputs Inputs) (plans []RangePlan, err error) {
	isIntact := func(id ring.NodeID) bool {
		return slices.ContainsFunc(inputs.Survivors, func(survivor Survivor) bool {
			return survivor.Node == id && inputs.Ring.IsAdmitted(id, survivor.DiskID)
		})
	}
	for index := range inputs.Ring.Ranges {
		current := &inputs.Ring.Ranges[index]
		if len(placement.FilterIDs(listCompleteVoters(current), isIntact)) >= ring.QuorumSize && !placement.HasLostQuorum(current, isIntact) {
			continue
		}
		copies, err := inputs.listCopies(ctx, current)
		if err == nil && len(copies) > 1 {
			err = inputs.moveSourceFirst(ctx, current.Span, copies)
		}
		if err != nil {
			return nil, err
		}
		plans = append(plans, RangePlan{FirstSlot: current.First, LastSlot: current.Last, Epoch: current.Epoch, Copies: copies, Counts: map[DifferenceKind]int{}})
	}
	return plans, nil
}

// listCompleteVoters returns the voters since before any change that is under way. The incoming voter of a swap may still lack writes.
func listCompleteVoters(current *ring.Range) []ring.NodeID {
	if len(current.Previous) > 0 {
		return current.Previous
	}
	return current.Voters
}

func (i *Inputs) getCopyKind(current *ring.Range, survivor Survivor) CopyKind {
	switch {
	case !i.Ring.IsAdmitted(survivor.Node, survivor.DiskID):
		return Incomplete
	case !slices.Contains(listCompleteVoters(current), survivor.Node):
		if slices.Contains(current.Learners, survivor.Node) {
			return Incomplete
		}
		return FormerVoter
	case i.AreDisksNotRestored || slices.Contains(survivor.VerifiedEpochs, current.Epoch):
		return VerifiedVoter
	default:
		return UnverifiedVoter
	}
}

// listCopies omits a node that has nothing of current, such as one on an empty disk, since it shows no delete.
// A node that has handed the range off keeps its floors, so those count only for a node that the range names.
func (i *Inputs) listCopies(ctx context.Context, current *ring.Range) (copies []Copy, err error) {
	for _, survivor := range i.Survivors {
		kind := i.getCopyKind(current, survivor)
		isHeld := kind >= UnverifiedVoter
		if !isHeld {
			if isHeld, err = holdsSpan(ctx, survivor, current.Span, slices.Contains(placement.ListInvolvedNodes(current), survivor.Node)); err != nil {
				return nil, err
			}
		}
		if isHeld {
			copies = append(copies, Copy{DiskReader: survivor.DiskReader, Node: survivor.Node, Address: survivor.Address, DiskID: survivor.DiskID, Kind: kind})
		}
	}
	return copies, nil
}

// moveSourceFirst chooses the operator's preference, or else a voter, or else any copy. Among several it takes the one with the most newest records.
func (i *Inputs) moveSourceFirst(ctx context.Context, span ring.Span, copies []Copy) error {
	for _, address := range i.PreferredSources {
		if index := slices.IndexFunc(copies, func(candidate Copy) bool { return candidate.Address == address }); index >= 0 {
			copies[0], copies[index] = copies[index], copies[0]
			return nil
		}
	}
	slices.SortStableFunc(copies, func(a, b Copy) int { return int(b.Kind - a.Kind) })
	candidates := copies
	if voterCount := slices.IndexFunc(copies, func(candidate Copy) bool { return candidate.Kind < UnverifiedVoter }); voterCount == 1 {
		return nil
	} else if voterCount > 1 {
		candidates = copies[:voterCount]
	}
	counts, err := countNewestRecords(ctx, span, candidates)
	index := slices.Index(counts, slices.Max(counts))
	copies[0], copies[index] = copies[index], copies[0]
	return err
}

// compareRanges sets the Counts of plans, and passes each difference to visit.
func compareRanges(ctx context.Context, plans []RangePlan, visit func(difference) error) error {
	for _, plan := range plans {
		if len(plan.Copies) < 2 {
			continue
		}
		err := compareCopies(ctx, plan.getSpan(), plan.Copies, func(found difference) error {
			plan.Counts[found.kind]++
			return visit(found)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// CountDifferences sets the Counts of plans, and saves nothing.
func CountDifferences(ctx context.Context, plans []RangePlan) error {
	return compareRanges(ctx, plans, func(difference) error { return nil })
}
