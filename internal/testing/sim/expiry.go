package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/writer"
)

var errExpiry = errors.New("a key expired early, or after a newer write")

// expiryRecord holds the puts with a TTL, and the tombstones that nodes have saved for them.
type expiryRecord struct {
	puts       []timedPut
	tombstones []expiryTombstone
	// ephemeralOwners has every opened writer, also those that their clients no longer use, which still renew their leases.
	ephemeralOwners []ephemeralOwner
}

type ephemeralOwner struct {
	*writer.Writer
	client *client
}

type timedPut struct {
	*history.Write
	earliestExpiry time.Duration
}

type expiryTombstone struct {
	keyVersion
	firstSeen time.Duration
}

func putWithTimer(cl *client, key string) {
	if c := cl.cluster; cl.writer != nil {
		timer := writer.Timer{IsEphemeral: cl.writer.HasLease() && c.random.IntN(2) == 0}
		if !timer.IsEphemeral {
			timer.TTL = drawDuration(c.random, millisecond, pickElement(c.random, 10*millisecond, 4*c.settings.faultDuration))
		}
		cl.submitTimedPut(key, timer)
	}
}

func (cl *client) submitTimedPut(key string, timer writer.Timer) *history.Write {
	put := cl.submitTimedWrite(history.Put, key, timer, 0)
	cl.cluster.recordExpiry(put, timer.TTL)
	return put
}

// recordExpiry records the expiry of put as a delete of unknown outcome, which checkExpiries then restricts. A zero ttl stands for an ephemeral put.
func (c *cluster) recordExpiry(put *history.Write, ttl time.Duration) {
	expiry := c.recordWrite("expiry", record.Writer{Name: "expiry", Epoch: 1}, history.Delete, put.Key)
	if ttl > 0 {
		expiry.Start += ttl - ttl/100 // A node's clock may be fast.
		c.expiries.puts = append(c.expiries.puts, timedPut{put, expiry.Start})
	}
}

func (c *cluster) observeExpiry(key string, saved record.Header) {
	seen := expiryTombstone{keyVersion{key, saved.Version}, c.Now()}
	if saved.Deleted && saved.Expiry.ID != 0 &&
		!slices.ContainsFunc(c.expiries.tombstones, func(known expiryTombstone) bool { return known.keyVersion == seen.keyVersion }) {
		c.expiries.tombstones = append(c.expiries.tombstones, seen)
	}
}

// checkExpiries requires for each tombstone a put whose TTL had passed, with no acknowledged value between the two.
func (c *cluster) checkExpiries() error {
	for _, tombstone := range c.expiries.tombstones {
		var last *history.Write
		for _, write := range c.valueWrites {
			if write.Key == tombstone.key && write.Outcome == history.Saved && write.Version.Compare(tombstone.version) < 0 &&
				(last == nil || write.Version.Compare(last.Version) > 0) {
				last = write
			}
		}
		if !slices.ContainsFunc(c.expiries.puts, func(put timedPut) bool {
			return put.Key == tombstone.key && put.earliestExpiry <= tombstone.firstSeen && (put.Write == last || put.Outcome == history.Unknown)
		}) {
			return fmt.Errorf("%w: key %q had the tombstone %v at %v, after the %v", errExpiry, tombstone.key, tombstone.version, tombstone.firstSeen, last)
		}
	}
	return nil
}

// isAwaitingExpiry reports whether saved has a TTL, or is ephemeral and its writer is gone.
func (c *cluster) isAwaitingExpiry(saved record.Header) bool {
	return saved.Expiry.TTL > 0 || saved.IsEphemeral && !slices.ContainsFunc(c.expiries.ephemeralOwners, func(owner ephemeralOwner) bool {
		return owner.GetIdentity() == saved.Owner && !owner.IsStopped() && !owner.client.process.IsCrashed()
	})
}

// confirmOwnerFenced reports whether saved is ephemeral and its writer is fenced. Nodes may
// delete the key before the writer learns of the fence, which takes at most its next renewal.
func (c *cluster) confirmOwnerFenced(saved record.Header) bool {
	if !saved.IsEphemeral {
		return false
	}
	for deadline := c.Now() + c.getLongestLease(); !c.isAwaitingExpiry(saved) && c.Now() < deadline && c.err == nil; {
		c.advanceTime(millisecond)
	}
	return c.isAwaitingExpiry(saved)
}
