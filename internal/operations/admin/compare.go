package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	digestRoundCount = 4
	maxSampleKeys    = 10
)

// rangeComparison compares the voters of one range epoch while writes may be in flight.
type rangeComparison struct {
	client *Client
	target *ring.Range
	voters []string
}

// liveRecord is what must be equal on all replicas of a key. It is zero for an absent key.
type liveRecord struct {
	version  record.Version
	checksum uint32
}

// compare fills the counts and the differing keys of result.
//
// A write in flight makes the digests of its slot differ for a moment, so a slot
// passes if its digests are equal in any round. The remaining slots diverge or are
// written continuously, and are compared by key.
func (c *rangeComparison) compare(ctx context.Context, result *RangeVerification) error {
	var differingSlots []ring.Slot
	for slot := int(c.target.First); slot <= int(c.target.Last); slot++ {
		differingSlots = append(differingSlots, ring.Slot(slot))
	}
	for round := 0; round < digestRoundCount && len(differingSlots) > 0; round++ {
		replies, err := callEach(ctx, c.voters, c.readDigests)
		if err != nil {
			return err
		}
		result.KeyCount, result.LiveBytes = replies[0].KeyCount, replies[0].LiveBytes
		differingSlots = slices.DeleteFunc(differingSlots, func(slot ring.Slot) bool {
			index := slot - c.target.First
			return !slices.ContainsFunc(replies, func(reply *wire.InspectDigestsReply) bool {
				return reply.Digests[index] != replies[0].Digests[index]
			})
		})
	}
	for _, slot := range differingSlots {
		keys, err := c.findDivergentKeys(ctx, slot)
		if err != nil {
			return err
		}
		if result.DifferingKeys = append(result.DifferingKeys, keys...); len(result.DifferingKeys) >= maxSampleKeys {
			result.DifferingKeys = result.DifferingKeys[:maxSampleKeys]
			break
		}
	}
	return nil
}

func (c *rangeComparison) readDigests(ctx context.Context, address string) (*wire.InspectDigestsReply, error) {
	reply, err := callWithTimeout[*wire.InspectDigestsReply](ctx, c.client, address, &wire.InspectDigests{RangeEpoch: c.target.Epoch})
	if err != nil {
		return nil, err
	}
	if err := checkStatus(address, reply.Status); err != nil {
		return nil, err
	}
	if slotCount := c.target.CountSlots(); len(reply.Digests) != slotCount {
		return nil, fmt.Errorf("node %s returned %d digests for %d slots", address, len(reply.Digests), slotCount)
	}
	return reply, nil
}

// findDivergentKeys lists slot twice on every voter, each time after a barrier.
func (c *rangeComparison) findDivergentKeys(ctx context.Context, slot ring.Slot) ([]string, error) {
	listSlot := func(ctx context.Context, address string) (map[string]liveRecord, error) {
		return c.listLiveRecords(ctx, address, slot)
	}
	before, err := callEach(ctx, c.voters, listSlot)
	if err != nil {
		return nil, err
	}
	after, err := callEach(ctx, c.voters, listSlot)
	if err != nil {
		return nil, err
	}
	return findStableDifferences(before, after), nil
}

// findStableDifferences returns the sorted keys that differ between the voters in
// before, and that no voter changed until after. The barrier between the two
// listings delivers every write that was in flight, so those keys have diverged.
func findStableDifferences(before, after []map[string]liveRecord) []string {
	divergent := map[string]bool{}
	for _, listing := range before {
		for key, listed := range listing {
			isDifferent, isChanged := false, false
			for index := range before {
				isDifferent = isDifferent || before[index][key] != listed
				isChanged = isChanged || before[index][key] != after[index][key]
			}
			if isDifferent && !isChanged {
				divergent[key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(divergent))
}

func (c *rangeComparison) listLiveRecords(ctx context.Context, address string, slot ring.Slot) (map[string]liveRecord, error) {
	listing := map[string]liveRecord{}
	for position := (wire.ScanPosition{Slot: uint32(slot)}); position.Slot == uint32(slot); {
		reply, err := callWithTimeout[*wire.InspectRecordsReply](ctx, c.client, address, &wire.InspectRecords{RangeEpoch: c.target.Epoch, Start: position, LastSlot: slot})
		if err == nil {
			err = checkStatus(address, reply.Status)
		}
		if err != nil {
			return nil, err
		}
		for _, saved := range reply.Records {
			if saved.IsLive() {
				listing[saved.Key] = liveRecord{version: saved.Version, checksum: saved.Checksum}
			}
		}
		position = reply.Next
	}
	return listing, nil
}
