package cut

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// capture is a node's part of one cut: a snapshot, and the slots for which that is valid.
//
// A snapshot has pending records, which may never take effect. So it is valid for a slot only once each of them, or a later
// record of the same generation, is saved here. For example, pending version 5.2 is settled by 5.2 or 5.3, while a saved 6.1
// makes the slot invalid: its phase 1 may have missed 5.2. An intent also needs the next member of its commit in the snapshot,
// since a pull copies single keys. Two valid snapshots then have each commit whole or not at all.
type capture struct {
	loop     eventloop.Loop
	target   wire.SnapshotTarget
	snapshot Snapshot
	// ranges holds those in which the node voted at the snapshot.
	ranges   []wire.SnapshotRange
	openTime time.Duration

	// isDurable says that the disk has the snapshot, and the cut number.
	isDurable bool
	// unsettled has the version of each pending record of the snapshot, until its slot is valid or invalid.
	unsettled map[string]record.Version
	// saveDelays has the time from the snapshot to the save of each record that has left unsettled.
	saveDelays   map[string]time.Duration
	invalidSlots []ring.Slot
	intentSlots  []ring.Slot
	// onSettled is set while a coordinator waits, and settleTimer until that wait has timed out.
	onSettled   func()
	settleTimer eventloop.Timer
}

func (p *Participant) openCapture(target wire.SnapshotTarget) *capture {
	c := &capture{
		loop: p.loop, target: target, ranges: p.listVotedRanges(), openTime: p.loop.Now(),
		unsettled: map[string]record.Version{}, saveDelays: map[string]time.Duration{},
	}
	c.snapshot = p.host.OpenSnapshot(func() {
		c.isDurable = true
		c.checkSettlement()
	})
	p.host.ScanUnsettled(func(key string) {
		slot := ring.HashKey(key)
		if !c.hasSpan(ring.Span{First: slot, Last: slot}) || c.snapshot.Check(ring.Span{First: slot, Last: slot}) != nil {
			return
		}
		pending := c.snapshot.FindRecord(slot, key)
		isIntent := pending.IsIntent()
		if isIntent {
			c.intentSlots = append(c.intentSlots, slot)
		}
		if isIntent && c.snapshot.FindRecord(slot, pending.Chain.NextKey).Version.Compare(pending.Chain.NextVersion) < 0 {
			c.invalidSlots = append(c.invalidSlots, slot)
		} else {
			c.unsettled[key] = pending.Version
		}
	})
	slices.Sort(c.intentSlots)
	c.intentSlots = slices.Compact(c.intentSlots)
	return c
}

// hasSpan reports whether span is within one of the ranges.
func (c *capture) hasSpan(span ring.Span) bool {
	return slices.ContainsFunc(c.ranges, func(voted wire.SnapshotRange) bool { return voted.Contains(span.First) && voted.Contains(span.Last) })
}

// handleSaved takes the version of each record that the node saves after the snapshot.
func (c *capture) handleSaved(slot ring.Slot, key string, saved record.Version) {
	pending, isUnsettled := c.unsettled[key]
	if !isUnsettled || saved.Compare(pending) < 0 {
		return
	}
	if saved.Generation != pending.Generation {
		c.invalidSlots = append(c.invalidSlots, slot)
	}
	c.saveDelays[strings.Clone(key)] = c.loop.Now() - c.openTime
	if delete(c.unsettled, key); len(c.unsettled) == 0 {
		c.loop.Defer(c.checkSettlement)
	}
}

// describeTTLs gives each record of reply the TTL that remained at the snapshot, and lists those that only a later save has started.
func (c *capture) describeTTLs(reply *wire.SnapshotReply) {
	for index := range reply.Records {
		listed := &reply.Records[index]
		if listed.Expiry.TTL == 0 {
			continue
		}
		remaining := c.snapshot.GetRemainingTTL(listed.Key, listed.Expiry)
		if delay := c.saveDelays[listed.Key]; delay > 0 && remaining >= listed.Expiry.TTL {
			reply.SaveDelays = append(reply.SaveDelays, wire.SaveDelay{Key: listed.Key, Delay: delay})
		}
		listed.Expiry.TTL = remaining
	}
}

// awaitSettlement calls onSettled once the snapshot is durable, and either no record is unsettled or timeout has passed.
// It replaces an earlier wait.
func (c *capture) awaitSettlement(timeout time.Duration, onSettled func()) {
	c.endWait()
	c.onSettled = onSettled
	c.settleTimer = c.loop.After(timeout, func() {
		c.settleTimer = nil
		c.checkSettlement()
	})
	c.checkSettlement()
}

func (c *capture) checkSettlement() {
	if c.isDurable && (len(c.unsettled) == 0 || c.settleTimer == nil) {
		c.endWait()
	}
}

func (c *capture) endWait() {
	if c.settleTimer != nil {
		c.settleTimer.Stop()
	}
	onSettled := c.onSettled
	if c.onSettled, c.settleTimer = nil, nil; onSettled != nil {
		onSettled()
	}
}

// describeValidity sets the ranges of reply, the slots for which the snapshot is not known to be valid, and those with an intent.
func (c *capture) describeValidity(reply *wire.SnapshotReply) {
	if !c.isDurable {
		return
	}
	reply.InvalidSlots, reply.IntentSlots = slices.Clone(c.invalidSlots), c.intentSlots
	for key := range maps.Keys(c.unsettled) {
		reply.InvalidSlots = append(reply.InvalidSlots, ring.HashKey(key))
	}
	slices.Sort(reply.InvalidSlots)
	reply.InvalidSlots = slices.Compact(reply.InvalidSlots)
	reply.Ranges = slices.DeleteFunc(slices.Clone(c.ranges), func(voted wire.SnapshotRange) bool {
		return c.snapshot.Check(voted.Span) != nil
	})
}

// close frees the snapshot. A waiting coordinator gets a reply with no range.
func (c *capture) close() {
	c.snapshot.Close()
	c.endWait()
}
