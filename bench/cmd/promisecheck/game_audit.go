package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/cmd/promisecheck/game"
	"github.com/helmsgate/ringkv/ringkvarchive"
)

const (
	markerKey = "audit/marker"
	// absentAddress has no owner, so its gifts keep their TTLs.
	absentAddress = "absent/{player}"
	// maxTTLExcess is what a cut may add to a TTL, plus the difference between two replicas' deadlines.
	maxTTLExcess = 2 * time.Second
)

// gameModel is what the run expects beyond the game's own invariants. A restore of all keys also restores it.
type gameModel struct {
	imbalance     game.Imbalance
	imbalanceGold int
	// deadlines has the earliest time at which each key of addTimedKeys may expire.
	deadlines map[string]time.Time
}

// postponeDeadlines returns a copy of m after a duration that no TTL counts.
func (m gameModel) postponeDeadlines(duration time.Duration) gameModel {
	m.deadlines = maps.Clone(m.deadlines)
	for key, deadline := range m.deadlines {
		m.deadlines[key] = deadline.Add(duration)
	}
	return m
}

// cutReader follows the change stream of one archive.
type cutReader struct {
	url     string
	cursor  ringkvarchive.Cursor
	records map[string]game.Record
	// state is that of the last checked cut, or nil after an unchecked one.
	state *game.State
	// outageDuration sums the stops of the whole primary, which a standby counts in its TTLs.
	outageDuration time.Duration
}

// visitBatches applies the batches after cursor, up to the newest cut, to records. Without a cursor the first is a snapshot.
func (c *cutReader) visitBatches(ctx context.Context, cursor ringkvarchive.Cursor, records map[string]game.Record, visit func(ringkvarchive.Batch)) error {
	archive, err := ringkvarchive.Open(ctx, c.url)
	if err != nil {
		return err
	}
	for batch, err := range archive.Changes(ctx, ringkvarchive.ChangesConfig{After: cursor, EndsAtNewestCut: true}) {
		if err != nil {
			return err
		}
		for change, err := range batch.All() {
			if err != nil {
				return err
			}
			if records[change.Key] = (game.Record{Value: bytes.Clone(change.Value), TTL: change.TTL}); change.IsDeleted {
				delete(records, change.Key)
			}
		}
		visit(batch)
	}
	return nil
}

// readCuts reads the new cuts. Those that may show a part of a restore are not checked.
func (r *gameRun) readCuts(ctx context.Context, isChecked bool) error {
	c := r.cuts
	if c.cursor == "" {
		c.records = map[string]game.Record{}
	}
	return c.visitBatches(ctx, c.cursor, c.records, func(batch ringkvarchive.Batch) {
		previous := c.state
		if c.cursor, c.state = batch.Cursor, nil; isChecked {
			c.state = r.checkCut(batch.Time, c.records, previous)
		}
	})
}

// checkCut checks the invariants in records, and that they follow previous, unless that is nil.
func (r *gameRun) checkCut(cutTime time.Time, records map[string]game.Record, previous *game.State) *game.State {
	r.checkedCutCount++
	state, violations := game.ParseState(records)
	violations = append(violations, state.CheckTransfers(r.model.imbalance, r.model.imbalanceGold)...)
	if previous != nil {
		violations = append(violations, previous.CheckSuccessor(state)...)
	}
	r.reportViolations("in the cut of "+cutTime.Format(time.RFC3339Nano), violations...)
	return state
}

// waitForCut reads up to a cut that has every write that was saved before the call.
func (r *gameRun) waitForCut(isChecked bool) {
	// The round of the cut with the first marker may have begun before the call.
	for range 2 {
		marker := []byte(strconv.Itoa(r.getNextSequence()))
		r.putUnownedKey(markerKey, marker)
		r.repeatUntilSuccess("cut", func(ctx context.Context) error {
			if err := r.readCuts(ctx, isChecked); err != nil || bytes.Equal(r.cuts.records[markerKey].Value, marker) {
				return err
			}
			return fmt.Errorf("no cut has the marker %s", marker)
		})
	}
}

// readRecords returns the keys that have a value, with every write that was saved before the call.
func (r *gameRun) readRecords(keys ...string) map[string]game.Record {
	records, callTime := map[string]game.Record{}, time.Now()
	for _, key := range keys {
		r.repeatUntilSuccess("read "+key, func(ctx context.Context) error {
			maxLag := time.Since(callTime)
			item, ttl, err := r.client.GetTTL(ctx, key)
			if err == nil && item.Lag >= maxLag {
				return errors.New("the replica's lag reaches back before the call")
			}
			if item.Found {
				records[key] = game.Record{Value: item.Value, Owner: item.Owner, TTL: ttl}
			}
			return err
		})
	}
	return records
}

// readState returns the players and the orders among keys.
func (r *gameRun) readState(keys ...string) *game.State {
	state, records := &game.State{Players: map[string]*game.Player{}}, r.readRecords(keys...)
	for _, key := range keys {
		var destination any = &state.Orders
		if key != game.OrdersKey {
			state.Players[key] = &game.Player{}
			destination = state.Players[key]
		}
		if err := json.Unmarshal(records[key].Value, destination); err != nil {
			r.reportViolations(key, game.Violation{Check: "lost-value", Detail: fmt.Sprintf("the value is %.80q: %v", records[key].Value, err)})
		}
	}
	return state
}

func listStateKeys() []string {
	keys := []string{game.OrdersKey}
	for index := range game.PlayerCount {
		keys = append(keys, game.FormatAddress(index))
	}
	return keys
}

// addTimedKeys creates a conditional key and a pending gift, each with a TTL.
func (r *gameRun) addTimedKeys() {
	id, deadline := strconv.Itoa(r.getNextSequence()), time.Now().Add(game.LongTTL)
	r.putUnownedKey("listing/"+id, []byte("a sword"), ringkv.TTL(game.LongTTL))
	r.repeatUntilSuccess("send", func(ctx context.Context) error {
		return r.client.Send(ctx, absentAddress, id, []byte("a shield"), ringkv.TTL(game.LongTTL))
	})
	r.model.deadlines["listing/"+id], r.model.deadlines["inbox/"+absentAddress+"/"+id] = deadline, deadline
}

// checkTTLs checks records, which were read before the call, against deadlines, and against the TTLs of earlier, which may be nil.
// Only the lower bound holds on a machine of any speed.
func (r *gameRun) checkTTLs(source string, records map[string]game.Record, deadlines map[string]time.Time, earlier map[string]game.Record) {
	var violations []game.Violation
	for key, deadline := range deadlines {
		ttl, earlierTTL := records[key].TTL, earlier[key].TTL
		if minTTL := time.Until(deadline); ttl < minTTL {
			violations = append(violations, game.Violation{Check: "ttl", Detail: fmt.Sprintf("%s has %v left, expected at least %v", key, ttl, minTTL)})
		} else if earlierTTL != 0 && ttl > earlierTTL+maxTTLExcess {
			violations = append(violations, game.Violation{Check: "late-expiry", Detail: fmt.Sprintf("%s has %v left, and had %v earlier", key, ttl, earlierTTL)})
		}
	}
	r.reportViolations(source, violations...)
}

// checkLiveTTLs returns the keys of addTimedKeys in the primary.
func (r *gameRun) checkLiveTTLs(earlier map[string]game.Record) map[string]game.Record {
	records := r.readRecords(slices.Collect(maps.Keys(r.model.deadlines))...)
	r.checkTTLs("in the cluster", records, r.model.deadlines, earlier)
	return records
}

// takeSavedEntries returns the address and the ID of each entry that a zone has logged since the last call.
func (r *gameRun) takeSavedEntries() (entries [][]string) {
	for _, zone := range r.getZones() {
		content, err := os.ReadFile(filepath.Join(zone.Directory, game.SavedEntriesFile))
		if !errors.Is(err, fs.ErrNotExist) {
			requireNoError(err)
		}
		end := bytes.LastIndexByte(content, '\n') + 1
		for line := range strings.Lines(string(content[zone.savedEntriesOffset:end])) {
			entries = append(entries, strings.Fields(line))
		}
		zone.savedEntriesOffset = end
	}
	return entries
}

// checkSavedEntries checks every cut up to now, and that the last has each entry whose commit a zone has seen succeed.
func (r *gameRun) checkSavedEntries() {
	entries := r.takeSavedEntries()
	r.waitForCut(true)
	for _, entry := range entries {
		if r.entryCount++; !r.cuts.state.Players[entry[0]].HasEntry(entry[1]) {
			r.reportViolations(entry[0], game.Violation{Check: "lost-value", Detail: "the ledger lacks the saved transfer " + entry[1]})
		}
	}
}

// auditGame stops the trades and the orders, and requires that the running programs then apply every message.
func (r *gameRun) auditGame() {
	r.instructPrograms(game.Instructions{IsDraining: true})
	r.repeatUntilSuccess("deliver all messages", func(context.Context) error {
		if r.checkSavedEntries(); len(r.cuts.state.Pending) > 0 {
			keys := slices.Sorted(maps.Keys(r.cuts.state.Pending))
			return fmt.Errorf("%d are pending, such as %s, whose owner is %q", len(keys), keys[0], r.readRecords(keys[0])[keys[0]].Owner)
		}
		return nil
	})
	r.reportViolations("in the cluster", r.cuts.state.CheckSuccessor(r.readState(listStateKeys()...))...)
}
