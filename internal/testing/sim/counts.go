package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// Counter names one kind of event in a run.
type Counter int

// The counters. A handoff is the promotion of a learner to voter, and a takeover an
// acknowledged write whose predecessor was owned by another writer or epoch.
const (
	SavedWrites Counter = iota
	UnknownWrites
	RefusedWrites
	Reads
	Takeovers
	Adoptions
	Recoveries
	Expiries
	Purges
	Resyncs
	Transfers
	DroppedKeys
	TranslatedCursors
	Handoffs
	Demotions
	Splits
	Merges
	Replacements
	Joins
	Leaves
	AddressChanges
	Faults
	Crashes
	DiskLosses
	SecondLosses
	OutageRollbacks
	UnmountedStarts
	CorruptValues
	DelayedStarts
	AvailabilityChecks
	FailuresDuringMoves
	LosslessRecoveries
	AcceptedLosses
	Backups
	ResumedBackups
	ContinuedBackups
	IncompleteCuts
	ArchivedCuts
	ArchiveResyncs
	RepeatedRounds
	AppliedCuts
	InterruptedCuts
	StandbyLagChecks
	Commits
	CompletedCommits
	AbortedCommits
	GroupReads
	RefusedFormerOwners
	AcquisitionsAtOrigin
	CheckedAcknowledgements
	RelayFaults
	RelayChanges
	DeltaWrites
	DeltaCommits
	DeltaChanges
	MissingAnchors
	ConditionalWrites
	AcknowledgedMessages
	SplitUpdates
	WholeSlots
	Events
	SimulatedMilliseconds
	counterCount
)

var counterNames = [counterCount]string{
	"saved writes", "unknown writes", "refused writes", "reads", "takeovers", "adoptions", "recovered records", "expired keys", "purges", "resyncs",
	"bulk transfers", "keys dropped by resync", "translated cursors", "handoffs", "demotions", "splits", "merges", "replacements",
	"joins", "leaves", "address changes", "faults", "crashes", "disk losses", "second disk losses", "rollbacks during an outage", "starts on unmounted volumes",
	"corrupt values", "starts delayed by a full disk", "availability checks", "failures during planned moves", "lossless recoveries",
	"recoveries with data loss", "backups", "resumed backups", "backups of several rounds", "incomplete cuts of the archive",
	"archived cuts", "archived cuts with a resync", "repeated rounds of the archive",
	"cuts applied to a standby", "cuts continued by another follower", "reads of a standby with a known lag",
	"commits", "commits completed by a recovery", "commits aborted by a recovery", "reads of a whole group",
	"refusals of an absent key", "forced acquisitions at an origin", "acknowledgements checked against the disks", "relay faults", "changes of relay",
	"writes without their anchor", "commits without an anchor", "changes without their anchor", "anchors missing at an origin", "conditional writes", "acknowledged messages",
	"updates in parts", "whole slots", "events", "simulated ms",
}

// String returns the name of the counter in a report.
func (c Counter) String() string { return counterNames[c] }

// Counts holds a total for each Counter.
type Counts [counterCount]uint64

// Add adds other to c.
func (c *Counts) Add(other *Counts) {
	for index, count := range other {
		c[index] += count
	}
}

// String returns one line for each Counter.
func (c *Counts) String() string {
	var lines strings.Builder
	for index, count := range c {
		fmt.Fprintf(&lines, "%14d %s\n", count, Counter(index))
	}
	return lines.String()
}

func (c *Counts) addNode(stopped *node.Node) {
	stats := stopped.GetReplica().GetStats()
	c[Recoveries] += stats.Recoveries
	c[CompletedCommits] += stats.CommitsCompleted
	c[AbortedCommits] += stats.CommitsAborted
	c[Expiries] += stats.Expiries
	c[Purges] += stats.Purges
	c[Resyncs] += stats.Resyncs
	c[Transfers] += stats.Transfers
	c[DroppedKeys] += stats.DroppedKeys
	c[TranslatedCursors] += stats.TranslatedCursors
	c[SplitUpdates] += stopped.GetFeed().GetStats().SplitUpdates
	c[WholeSlots] += stopped.GetFeed().GetStats().WholeSlots
}

func (c *Counts) addRingChange(previous, current *ring.Ring) {
	c[Splits] += uint64(max(0, len(current.Ranges)-len(previous.Ranges)))
	c[Merges] += uint64(max(0, len(previous.Ranges)-len(current.Ranges)))
	for _, placement := range current.Ranges {
		before := previous.FindRange(placement.First)
		if before.Joining != 0 && placement.HasVoter(before.Joining) {
			c[Handoffs]++
		} else if len(placement.Voters) < len(before.Voters) {
			c[Demotions]++
		}
	}
	for _, member := range current.Nodes {
		if before := previous.FindNode(member.ID); member.State == ring.NodeReplaced && before != nil && before.State != member.State {
			c[Replacements]++
		}
	}
}

func (c *Counts) addHistory(recorded *history.History) {
	c[Reads] += uint64(len(recorded.Reads))
	var saved []*history.Write
	for _, write := range recorded.Writes {
		switch write.Outcome {
		case history.Saved:
			saved = append(saved, write)
		case history.Unknown:
			c[UnknownWrites]++
		case history.Refused:
			c[RefusedWrites]++
		}
	}
	c[SavedWrites] += uint64(len(saved))
	slices.SortFunc(saved, func(a, b *history.Write) int { return a.Version.Compare(b.Version) })
	lastWrites := map[string]*history.Write{}
	for _, write := range saved {
		if last := lastWrites[write.Key]; last != nil && last.Writer != write.Writer && last.Kind != history.Delete && last.Kind != history.Release && last.Kind != history.ReleaseKeepingValue {
			c[Takeovers]++
		}
		lastWrites[write.Key] = write
	}
}
