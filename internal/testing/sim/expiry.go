package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

var (
	errExpiry    = errors.New("a key expired early, or after a newer write")
	errLostTimer = errors.New("a value with a timer has become permanent")
)

// expiryRecord holds the puts with a TTL, and the tombstones that nodes have saved for them.
type expiryRecord struct {
	puts       []timedPut
	tombstones []expiryTombstone
	// timedValues holds the values that were written with a TTL or as ephemeral.
	timedValues []string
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

// drawTimer returns a TTL that may pass within a fault or, for a put of a leased writer, an ephemeral timer.
func (cl *client) drawTimer(kind history.Kind) writer.Timer {
	c := cl.cluster
	if kind == history.Put && cl.writer.HasLease() && c.random.IntN(2) == 0 {
		return writer.Timer{IsEphemeral: true}
	}
	return writer.Timer{TTL: drawDuration(c.random, millisecond, pickElement(c.random, 10*millisecond, 4*c.settings.faultDuration))}
}

func writeWithTimer(cl *client, key string) {
	if c := cl.cluster; cl.writer != nil {
		kind := pickElement(c.random, history.Put, history.Put, history.Put, history.Release, history.ReleaseKeepingValue)
		timer := cl.drawTimer(kind)
		c.recordExpiry(cl.submitTimedWrite(kind, key, timer, c.drawTimeout()), timer.TTL)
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
	if expiry.Expired = put; put.Content.Found {
		c.expiries.timedValues = append(c.expiries.timedValues, put.Content.Value)
	}
	if ttl > 0 {
		expiry.Start += ttl - ttl/100 // A node's clock may be fast.
		c.expiries.puts = append(c.expiries.puts, timedPut{put, expiry.Start})
	}
}

func (c *cluster) observeExpiry(key string, saved record.Header) {
	if saved.IsLive() && !saved.HasTimer() && slices.Contains(c.expiries.timedValues, c.getContent(saved).Value) {
		c.fail(fmt.Errorf("%w: key %q at version %v", errLostTimer, key, saved.Version))
	}
	seen := expiryTombstone{keyVersion{key, saved.Version}, c.Now()}
	// The even ID of an ephemeral value has no deadline.
	if saved.IsExpiry() && saved.Expiry.ID%2 == 1 &&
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
		if !c.isRecovered(tombstone.key) && !slices.ContainsFunc(c.expiries.puts, func(put timedPut) bool {
			return put.Key == tombstone.key && put.earliestExpiry <= tombstone.firstSeen &&
				(put.Write == last || put.Outcome == history.Unknown || isLaterRelease(put.Write, last))
		}) {
			return fmt.Errorf("%w: key %q had the tombstone %v at %v, after the %v", errExpiry, tombstone.key, tombstone.version, tombstone.firstSeen, last)
		}
	}
	return nil
}

// isLaterRelease reports whether write is a saved release that has kept the value of last, which may be nil.
func isLaterRelease(write, last *history.Write) bool {
	return write.Kind == history.ReleaseKeepingValue && write.Outcome == history.Saved && (last == nil || write.Version.Compare(last.Version) > 0)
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
