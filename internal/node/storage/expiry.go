package storage

import (
	"encoding/binary"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A deadline is a value of the store's uptime, which is stored now and then and continues from there after a restart.
// It never runs faster than real time, so a deadline can be late but not early.
// For example, a put with a TTL of 60 s at uptime 100 s has the deadline 160 s. If the node is then down for 30 s, it is due 30 s late.

const (
	uptimeMetadataName = "storage/uptime"
	// uptimeSaveInterval is the most uptime that a crash loses.
	uptimeSaveInterval = time.Second
	// A deadline is stored again only if it moves by minDeadlineGain.
	minDeadlineGain = 250 * time.Millisecond
)

// uptimeClock is the uptime less the loop's time, and the last stored uptime.
type uptimeClock struct {
	offset, saved time.Duration
	// startedCount counts the deadlines set since Open.
	startedCount int
}

// Timer is a replica's bound on the time to live of a key.
type Timer struct {
	Key       string
	ExpiryID  uint64
	Remaining time.Duration
}

func (s *Store) loadUptime() {
	if stored := s.GetMetadata(uptimeMetadataName); len(stored) == 8 {
		s.uptime.saved = time.Duration(binary.LittleEndian.Uint64(stored))
	}
	s.uptime.offset = s.uptime.saved - s.config.Loop.Now()
}

func (s *Store) getUptime() time.Duration { return s.config.Loop.Now() + s.uptime.offset }

// SaveUptime must be called several times a second while the store has timers.
func (s *Store) SaveUptime() {
	if now := s.getUptime(); now-s.uptime.saved >= uptimeSaveInterval {
		s.uptime.saved = now
		s.PutMetadata(uptimeMetadataName, binary.LittleEndian.AppendUint64(nil, uint64(now)))
	}
}

// setDeadline completes change, whose saved record has a deadline and follows previous.
func (s *Store) setDeadline(previous *index.State, change *wal.Operation) {
	if change.Kind == wal.OperationSaved {
		change.Kind = wal.OperationEntry // The short form has no deadline.
	}
	switch next := &change.State; {
	case next.Deadline != 0:
	case next.Saved.IsRetained():
		s.SaveUptime()
		next.Deadline = s.getUptime() + s.config.TombstoneRetention
	case next.Saved.Expiry == previous.Saved.Expiry:
		next.Deadline = previous.Deadline
	default:
		s.SaveUptime()
		s.uptime.startedCount++
		next.Deadline = s.getUptime() + next.Saved.Expiry.TTL
	}
}

// HasRetentionPassed reports whether the saved record of key is a retained tombstone with version, and past its deadline.
func (s *Store) HasRetentionPassed(handle Handle, key string, version record.Version) bool {
	var lookup index.Lookup
	s.index.FindKeyAt(handle, key, &lookup)
	return lookup.State.Saved.Version == version && lookup.State.Saved.IsRetained() && lookup.State.Deadline <= s.getUptime()
}

// isHiddenTombstone reports whether the saved record of state is of no use to readers: a retained
// tombstone at the age at which any other is purged, or the one that has ended its retention.
func (s *Store) isHiddenTombstone(state *index.State) bool {
	return state.Saved.IsRetentionEnd() ||
		state.Saved.IsRetained() && state.Deadline-s.config.TombstoneRetention+s.config.PurgeDelay <= s.getUptime()
}

// GetTimerCount returns the number of keys whose saved record has a timer.
func (s *Store) GetTimerCount() int { return s.index.GetTimerCount() }

// GetRemainingTTL returns an upper bound, from a nanosecond on, of what remains of expiry, which a record of key has.
func (s *Store) GetRemainingTTL(key string, expiry record.Expiry) time.Duration {
	return s.GetRemainingTTLAt(0, key, expiry)
}

// GetRemainingTTLAt is [Store.GetRemainingTTL] with a handle of key.
func (s *Store) GetRemainingTTLAt(handle Handle, key string, expiry record.Expiry) time.Duration {
	var lookup index.Lookup
	s.index.FindKeyAt(handle, key, &lookup)
	return computeRemainingTTL(&lookup.State, expiry, s.getUptime())
}

// computeRemainingTTL returns what remained of expiry at uptime, for a key in state.
func computeRemainingTTL(state *index.State, expiry record.Expiry, uptime time.Duration) time.Duration {
	switch saved := state.Saved; {
	case expiry.TTL == 0 || saved.Expiry.ID != expiry.ID:
		return expiry.TTL
	case saved.Deleted:
		return 1
	}
	return min(max(1, state.Deadline-uptime), expiry.TTL)
}

// GetTimerStart returns the loop's time from which the TTL of key counts. The saved record of key must have one.
func (s *Store) GetTimerStart(key string) time.Duration {
	var lookup index.Lookup
	s.index.FindKey(key, &lookup)
	return lookup.State.Deadline - lookup.State.Saved.Expiry.TTL - s.uptime.offset
}

// GetStartedTimerCount returns the number of TTLs that have begun here since [Open].
func (s *Store) GetStartedTimerCount() int { return s.uptime.startedCount }

// DueKey is a key whose time has come.
type DueKey = index.DueKey

// ScanDueKeys is [index.Index.ScanDueTimers] for deadlines that are at least delay old. claim must not mutate the store.
func (s *Store) ScanDueKeys(end, maxCount int, delay time.Duration, needsOnlyEphemeral bool, isFenced func(record.Writer) bool, claim func(DueKey) bool) int {
	return s.index.ScanDueTimers(end, maxCount, max(1, s.getUptime()-delay), needsOnlyEphemeral, isFenced, claim)
}

// ReleaseClaim ends the claim of ScanDueKeys on a key.
func (s *Store) ReleaseClaim(handle Handle) { s.index.ReleaseClaim(handle) }

// ListTimers returns the TTLs of span among maxCount timers below position end, and the end for the next call, as ScanDueKeys does.
func (s *Store) ListTimers(span ring.Span, end, maxCount int) (timers []Timer, nextEnd int) {
	now := s.getUptime()
	nextEnd = s.index.ScanDeadlines(span, end, maxCount, func(id index.CellID, expiryID uint64, deadline time.Duration) {
		timers = append(timers, Timer{Key: s.index.GetKey(id), ExpiryID: expiryID, Remaining: max(0, deadline-now)})
	})
	return timers, nextEnd
}

// ShortenTimer lowers the deadline of a key to another replica's deadline, if both hold the same Expiry. It fails as [Store.CheckSpace] does.
func (s *Store) ShortenTimer(other Timer) error {
	var lookup index.Lookup
	s.index.FindKey(other.Key, &lookup)
	held, deadline := lookup.State.Saved.Expiry, s.getUptime()+min(max(1, other.Remaining), record.MaxTTL)
	if held.ID == other.ExpiryID && held.TTL > 0 && deadline <= lookup.State.Deadline-min(minDeadlineGain, held.TTL/16) {
		if err := s.CheckSpace(other.Key, 0); err != nil {
			return err
		}
		change := wal.Operation{Kind: wal.OperationState, State: lookup.State}
		change.State.Deadline = deadline
		s.SaveUptime()
		s.changeKey(&lookup, &change, appendedValue{})
	}
	return nil
}
