package writer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	hashedCheckShardCount = 1024
	// maxScannedChecksPerStep bounds the time of takeDueChecks, beyond that for one shard.
	maxScannedChecksPerStep = 1 << 16
)

// hashedCheck is an expiryCheck of an evicted key in 16 bytes, whatever the length of the key. The key's claim has its generation.
type hashedCheck struct {
	hash uint64
	// dueAtAndSlot has the slot in its low 16 bits, which round the due time up by at most 66 µs.
	dueAtAndSlot time.Duration
}

func newHashedCheck(hash uint64, slot ring.Slot, dueAt time.Duration) hashedCheck {
	return hashedCheck{hash, dueAt&^math.MaxUint16 | time.Duration(slot)}
}

func (c hashedCheck) getSlot() ring.Slot { return ring.Slot(c.dueAtAndSlot) }

func (c hashedCheck) getDueTime() time.Duration { return c.dueAtAndSlot | math.MaxUint16 }

type hashedCheckShard struct {
	// checks is sorted by hash.
	checks []hashedCheck
	// earliest is at most the due time of each check.
	earliest time.Duration
}

// hashedChecks is a set of hashedCheck by hash. Passes over its shards find those that are due. The zero value is empty.
type hashedChecks struct {
	// shards is nil while count is zero.
	shards []hashedCheckShard
	count  int
	// nextShard is the index at which the pass continues. The next pass starts at nextPassAt.
	nextShard  int
	nextPassAt time.Duration
}

// findCheck returns the check with hash, or nil. It is valid until the next change of c.
func (c *hashedChecks) findCheck(hash uint64) *hashedCheck {
	if c.count > 0 {
		if shard, index, exists := c.searchShard(hash); exists {
			return &shard.checks[index]
		}
	}
	return nil
}

func (c *hashedChecks) searchShard(hash uint64) (shard *hashedCheckShard, index int, exists bool) {
	shard = &c.shards[hash%hashedCheckShardCount]
	index, exists = slices.BinarySearchFunc(shard.checks, hash, func(check hashedCheck, hash uint64) int { return cmp.Compare(check.hash, hash) })
	return shard, index, exists
}

// addCheck requires that c has no check with the hash of added.
func (c *hashedChecks) addCheck(added hashedCheck) {
	if c.count++; c.shards == nil {
		c.shards = make([]hashedCheckShard, hashedCheckShardCount)
	}
	shard, index, _ := c.searchShard(added.hash)
	if length := len(shard.checks); length == cap(shard.checks) {
		// All shards grow at about the same time, so append would double the memory of the set.
		shard.checks = append(make([]hashedCheck, 0, length+length/8+4), shard.checks...)
	}
	shard.checks, shard.earliest = slices.Insert(shard.checks, index, added), min(shard.earliest, added.getDueTime())
}

func (c *hashedChecks) removeCheck(hash uint64) {
	if c.count == 0 {
		return
	}
	shard, index, exists := c.searchShard(hash)
	if !exists {
		return
	}
	shard.checks = slices.Delete(shard.checks, index, index+1)
	if c.count--; c.count == 0 {
		*c = hashedChecks{}
	}
}

// takeDueChecks continues the pass, or starts one if that is due. It returns up to maxChecksPerStep checks that are due
// at now, and postpones them by checkDelay. A pass is in progress afterwards unless nextPassAt is later than now.
func (c *hashedChecks) takeDueChecks(now, checkDelay time.Duration) (due []hashedCheck) {
	if now < c.nextPassAt {
		return nil
	}
	for scannedCount := 0; c.nextShard < len(c.shards); c.nextShard++ {
		shard := &c.shards[c.nextShard]
		if shard.earliest > now {
			continue
		}
		if scannedCount >= maxScannedChecksPerStep {
			return due
		}
		earliest := time.Duration(math.MaxInt64)
		for index := range shard.checks {
			check := &shard.checks[index]
			if check.getDueTime() <= now {
				if len(due) == maxChecksPerStep {
					return due
				}
				due, *check = append(due, *check), newHashedCheck(check.hash, check.getSlot(), now+checkDelay)
			}
			earliest = min(earliest, check.getDueTime())
		}
		shard.earliest, scannedCount = earliest, scannedCount+len(shard.checks)
	}
	c.nextShard, c.nextPassAt = 0, now+checkDelay/passesPerCheckDelay
	return due
}
