package recovery

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

var seedCount = flag.Uint64("seeds", 300, "number of random recoveries")

var wholeRing = ring.Span{Last: ring.SlotCount - 1}

// collidingKey has no tag, and the slot of the key "tag0".
var collidingKey = func() string {
	for index := 0; ; index++ {
		if key := fmt.Sprint("key", index); ring.HashKey(key) == ring.HashKey("tag0") {
			return key
		}
	}
}()

// modelDisk is a data directory in memory. A value is its key and version, so each is unique.
type modelDisk struct {
	states map[string]record.State
	floors map[ring.Slot]uint64
	// deletedVersions is what an oracle knows: the last tombstone of each key that the disk has applied, even if it has purged or lost it since.
	deletedVersions map[string]record.Version
	unreadableKeys  map[string]bool
	pageKeyCount    int
}

func newModelDisk(pageKeyCount int) *modelDisk {
	return &modelDisk{
		states: map[string]record.State{}, floors: map[ring.Slot]uint64{}, deletedVersions: map[string]record.Version{},
		unreadableKeys: map[string]bool{}, pageKeyCount: pageKeyCount,
	}
}

func getValue(key string, version record.Version) string { return key + "@" + version.String() }

func newValueHeader(key string, version record.Version) record.Header {
	value := []byte(getValue(key, version))
	return record.Header{Version: version, Owner: record.Writer{Name: "zone", Epoch: 1}, ValueLength: uint32(len(value)), Checksum: record.ComputeChecksum(value)}
}

func (d *modelDisk) ListPage(_ context.Context, start wire.ScanPosition, lastSlot ring.Slot) (*wire.ListCopyReply, error) {
	keysBySlot := map[ring.Slot][]string{}
	for slot := range d.floors {
		keysBySlot[slot] = nil
	}
	for _, key := range slices.Sorted(maps.Keys(d.states)) {
		if wire.GetScanPosition(key).Compare(start) >= 0 {
			keysBySlot[ring.HashKey(key)] = append(keysBySlot[ring.HashKey(key)], key)
		}
	}
	page, remainingCount := &wire.ListCopyReply{Next: wire.ScanPosition{Slot: uint32(lastSlot) + 1}}, d.pageKeyCount
	for _, slot := range slices.Sorted(maps.Keys(keysBySlot)) {
		if uint32(slot) < start.Slot || slot > lastSlot {
			continue
		}
		page.Slots = append(page.Slots, wire.ListedSlot{Slot: slot, Floor: d.floors[slot]})
		for _, key := range keysBySlot[slot] {
			if remainingCount--; remainingCount < 0 {
				page.Next = wire.GetScanPosition(key)
				return page, nil
			}
			listed := &page.Slots[len(page.Slots)-1]
			listed.Keys = append(listed.Keys, wire.ListedKey{Key: key, Saved: d.states[key].Saved, Pending: d.states[key].Pending})
		}
	}
	return page, nil
}

func (d *modelDisk) listHeaders(key string) []record.Header {
	return slices.DeleteFunc(append([]record.Header{d.states[key].Saved}, d.states[key].Pending...), func(header record.Header) bool { return header.Version.IsZero() })
}

func (d *modelDisk) ReadRecords(_ context.Context, keys []wire.KeyVersion) (records []wire.CopiedRecord, _ error) {
	for _, requested := range keys {
		copied := wire.CopiedRecord{Record: record.Record{Key: requested.Key}, IsReplaced: true}
		for _, header := range d.listHeaders(requested.Key) {
			if header.Version == requested.Version {
				copied.IsReplaced, copied.IsUnreadable, copied.Header = false, header.IsLive() && d.unreadableKeys[requested.Key], header
				if header.IsLive() {
					copied.Value = []byte(getValue(requested.Key, header.Version))
				}
			}
		}
		records = append(records, copied)
	}
	return records, nil
}

// event is a write or, with a zero header, the purge of the tombstone at index deleteIndex.
type event struct {
	key         string
	header      record.Header
	floor       uint64
	deleteIndex int
}

// generateHistory follows the protocol: a purge raises its slot's floor above the tombstone, and a new key starts above that floor.
func generateHistory(random *rand.Rand) (events []event) {
	keys := []string{collidingKey}
	for index := range 2 + random.IntN(5) {
		// The untagged key shares its slot with the tag.
		keys = append(keys, fmt.Sprintf("tag%d", index))
		for suffix := range random.IntN(4) {
			keys = append(keys, fmt.Sprintf("{tag%d}/%d", index, suffix))
		}
	}
	lastIndexes, floors := map[string]int{}, map[ring.Slot]uint64{}
	for range random.IntN(80) {
		key := keys[random.IntN(len(keys))]
		slot, last := ring.HashKey(key), record.Header{}
		if index, exists := lastIndexes[key]; exists {
			last = events[index].header
		}
		version := record.Version{Generation: last.Version.Generation, Counter: last.Version.Counter + 1}
		if !last.IsLive() || random.IntN(5) == 0 {
			version = record.Version{Generation: max(last.Version.Generation, floors[slot]) + 1, Counter: 1}
		}
		next := event{key: key, header: newValueHeader(key, version)}
		switch choice := random.IntN(10); {
		case last.Deleted && choice < 7:
			floors[slot] = max(floors[slot], last.Version.Generation+1)
			next = event{key: key, floor: floors[slot], deleteIndex: lastIndexes[key]}
		case last.IsLive() && choice < 4:
			next.header = record.Header{Version: version, Deleted: true}
		case choice == 9:
			next.header.IsEphemeral = true
		}
		lastIndexes[key], events = len(events), append(events, next)
	}
	return events
}

// replayHistory applies events. Those from pendingIndex stay pending, and are purged by nobody.
func (d *modelDisk) replayHistory(events []event, pendingIndex int) {
	for index, next := range events {
		state := d.states[next.key]
		switch {
		case next.floor != 0 && index < pendingIndex:
			delete(d.states, next.key)
			d.floors[ring.HashKey(next.key)] = next.floor
		case next.floor != 0:
		case index < pendingIndex:
			d.states[next.key] = record.State{Saved: next.header}
		default:
			d.states[next.key] = record.State{Saved: state.Saved, Pending: append(state.Pending, next.header)}
		}
		if next.header.Deleted {
			d.deletedVersions[next.key] = next.header.Version
		}
	}
}

// damageKeys loses random keys and floors, as a corrupt file or an unfinished copy does.
func (d *modelDisk) damageKeys(random *rand.Rand) {
	lossPercent := random.IntN(60)
	for _, key := range slices.Sorted(maps.Keys(d.states)) {
		if d.unreadableKeys[key] = random.IntN(20) == 0; random.IntN(100) < lossPercent {
			delete(d.states, key)
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(d.floors)) {
		if random.IntN(2) == 0 {
			delete(d.floors, slot)
		}
	}
}

type scenario struct {
	Inputs
	disks map[ring.NodeID]*modelDisk
}

// generateScenario returns one range of the voters 1 to 3, of which at most one survives on its admitted disk, and up to four other copies.
func generateScenario(random *rand.Rand) scenario {
	events := generateHistory(random)
	// A voter has each tombstone before any node purges it.
	minVoterLength := 0
	for _, purge := range events {
		if purge.floor != 0 {
			minVoterLength = max(minVoterLength, purge.deleteIndex+1)
		}
	}
	s := scenario{disks: map[ring.NodeID]*modelDisk{}}
	s.Ring = &ring.Ring{Ranges: []ring.Range{{Span: wholeRing, Epoch: 9, Voters: []ring.NodeID{1, 2, 3}, Learners: []ring.NodeID{4}, Target: []ring.NodeID{5}}}}
	for id := ring.NodeID(1); id <= 5; id++ {
		address := fmt.Sprintf("node-%d:7000", id)
		s.Ring.Nodes = append(s.Ring.Nodes, ring.Node{ID: id, Address: address, DiskID: uint64(id)})
		if random.IntN(5) < 2 {
			continue
		}
		disk, length, minLength := newModelDisk(1+random.IntN(8)), random.IntN(len(events)+1), 0
		survivor := Survivor{DiskReader: disk, Node: id, Address: address, DiskID: uint64(id)}
		if id == 1 && random.IntN(2) == 0 {
			minLength, length = minVoterLength, max(length, minVoterLength)
			if s.AreDisksNotRestored = random.IntN(2) == 0; !s.AreDisksNotRestored {
				survivor.VerifiedEpochs = []uint64{9}
			}
		}
		disk.replayHistory(events[:length], max(minLength, length-random.IntN(4)))
		if id == 2 || id == 3 {
			survivor.DiskID += 100
		}
		if id >= 2 && id <= 4 {
			disk.damageKeys(random)
		}
		if s.disks[id], s.Survivors = disk, append(s.Survivors, survivor); random.IntN(8) == 0 {
			s.PreferredSources = append(s.PreferredSources, address)
		}
	}
	return s
}

// collectingDestination keeps the entries of an import.
type collectingDestination struct {
	backup.Destination
	entries map[string]backup.Entry
}

func (collectingDestination) RecordOwners([]backup.Entry)                        {}
func (collectingDestination) SkipVersions(context.Context, uint64) error         { return nil }
func (collectingDestination) DeliverMessages(context.Context) error              { return nil }
func (collectingDestination) CheckEntries(context.Context, []backup.Entry) error { return nil }
func (collectingDestination) CheckCluster(context.Context) error                 { return nil }

func (collectingDestination) ListMarkers(context.Context) ([]backup.Marker, error) { return nil, nil }
func (collectingDestination) WriteMarker(context.Context, backup.Marker) error     { return nil }
func (collectingDestination) DeleteMarker(context.Context, string) error           { return nil }

func (collectingDestination) ListChanges(context.Context, []backup.Entry) ([]backup.Change, error) {
	return nil, nil
}

func (d collectingDestination) WriteEntries(_ context.Context, entries []backup.Entry) error {
	for _, entry := range entries {
		d.entries[entry.Key] = entry
	}
	return nil
}

// readBackup returns the entries of the file at path, or none if it does not exist.
func readBackup(t *testing.T, path string) map[string]backup.Entry {
	destination := collectingDestination{entries: map[string]backup.Entry{}}
	_, err := backup.Import(t.Context(), backup.ImportConfig{Path: path, Destination: destination, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int64, int64) {}})
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
	return destination.entries
}

// outcome is what a recovery leaves in its directory.
type outcome struct {
	plan        RangePlan
	deletes     map[string]backup.Entry
	savedValues map[string]bool
	keyList     string
}

func runScenario(t *testing.T, s scenario, directory string) outcome {
	plans, err := ChooseSources(t.Context(), s.Inputs)
	require.NoError(t, err)
	require.Len(t, plans, 1)
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, SaveDifferences(t.Context(), plans, directory, backup.Header{ClusterID: 1}))
	keyList, err := os.ReadFile(filepath.Join(directory, KeyListName))
	require.NoError(t, err)
	result := outcome{plan: plans[0], deletes: readBackup(t, filepath.Join(directory, deletesName)), savedValues: map[string]bool{}, keyList: string(keyList)}
	paths, err := filepath.Glob(filepath.Join(directory, "*.backup"))
	require.NoError(t, err)
	for _, path := range paths {
		for key, entry := range readBackup(t, path) {
			require.Contains(t, result.keyList, fmt.Sprintf("\t%q\n", key))
			result.savedValues[string(entry.Value)] = true
		}
	}
	require.NoError(t, os.RemoveAll(directory))
	return result
}

func isServable(header record.Header) bool { return header.IsLive() && !header.IsEphemeral }

func getGroup(key string) string {
	if tag := ring.GetTag(key); tag != "" {
		return "{" + tag + "}"
	}
	return key
}

// checkWithheldTags checks that the range is its source less whole tags, and that no tag is withheld while every copy has the source's values.
func checkWithheldTags(t *testing.T, s scenario, source *modelDisk, result outcome) {
	withheldGroups, conflictingGroups := map[string]bool{}, map[string]bool{}
	for key, entry := range result.deletes {
		require.True(t, entry.IsAbsent && entry.Owner == "", key)
		require.Contains(t, source.states, key)
		withheldGroups[getGroup(key)] = true
	}
	for key := range source.states {
		if !slices.ContainsFunc(source.listHeaders(key), isServable) {
			continue
		}
		_, isWithheld := result.deletes[key]
		require.Equal(t, withheldGroups[getGroup(key)], isWithheld, "key %q and its tag", key)
		for _, other := range result.plan.Copies[1:] {
			headers := s.disks[other.Node].listHeaders(key)
			hasTombstone := slices.ContainsFunc(headers, func(header record.Header) bool { return !isServable(header) })
			conflictingGroups[getGroup(key)] = conflictingGroups[getGroup(key)] || hasTombstone || len(headers) == 0 && result.plan.Copies[0].Kind != VerifiedVoter
		}
	}
	for group := range withheldGroups {
		require.True(t, conflictingGroups[group], "%q is withheld without a cause", group)
	}
}

// checkNoDeletedKeyIsServed checks each value that the source can serve against each delete that a surviving copy has applied and not superseded.
func checkNoDeletedKeyIsServed(t *testing.T, s scenario, source *modelDisk, result outcome) (preventedCount int) {
	for id, other := range s.disks {
		if other == source || len(other.states) == 0 && len(other.floors) == 0 {
			continue
		}
		for key, deleted := range other.deletedVersions {
			isRevived := slices.ContainsFunc(source.listHeaders(key), func(header record.Header) bool {
				return isServable(header) && header.Version.Compare(deleted) < 0
			})
			if isRecreated := other.states[key].GetNewest().Version.Compare(deleted) > 0; !isRevived || isRecreated {
				continue
			}
			// No surviving byte shows a delete whose tombstone was lost unpurged, and a voter that has not been restored needs no such suspicion.
			if _, hasKey := other.states[key]; !hasKey && result.plan.Copies[0].Kind == VerifiedVoter {
				continue
			}
			require.Contains(t, result.deletes, key, "node %d has deleted the key at version %v", id, deleted)
			preventedCount++
		}
	}
	return preventedCount
}

// checkEveryValueSurvives checks the newest readable value that each disk has of each key.
func checkEveryValueSurvives(t *testing.T, s scenario, source *modelDisk, result outcome) {
	for id, disk := range s.disks {
		for key := range disk.states {
			values := slices.DeleteFunc(disk.listHeaders(key), func(header record.Header) bool { return !isServable(header) })
			if len(values) == 0 {
				continue
			}
			newest := values[len(values)-1]
			_, isWithheld := result.deletes[key]
			isInCluster := !isWithheld && (disk == source || source.states[key].Saved.Version == newest.Version)
			if isInCluster || result.savedValues[getValue(key, newest.Version)] {
				continue
			}
			require.True(t, disk.unreadableKeys[key], "version %v of key %q on node %d is lost", newest.Version, key, id)
			require.Regexp(t, `unreadable\t\S+\t-\t`+regexp.QuoteMeta(strconv.Quote(key)), result.keyList)
		}
	}
}

func checkChoice(t *testing.T, s scenario, copies []Copy) {
	for _, address := range s.PreferredSources {
		if slices.ContainsFunc(copies, func(held Copy) bool { return held.Address == address }) {
			require.Equal(t, address, copies[0].Address)
			return
		}
	}
	if s.disks[1] != nil {
		require.EqualValues(t, 1, copies[0].Node, "a surviving voter is the source")
		return
	}
	countNewest := func(disk *modelDisk) (count int) {
		for key, state := range disk.states {
			if !slices.ContainsFunc(copies, func(other Copy) bool {
				return s.disks[other.Node].states[key].GetNewest().Version.Compare(state.GetNewest().Version) > 0
			}) {
				count++
			}
		}
		return count
	}
	for _, other := range copies {
		require.GreaterOrEqual(t, countNewest(s.disks[copies[0].Node]), countNewest(s.disks[other.Node]))
	}
}

func TestRandomRecoveriesKeepTheContract(t *testing.T) {
	t.Parallel()
	var preventedCount, servedCount int
	sourceKinds := map[CopyKind]bool{}
	for seed := range testutil.GetSeedCount(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := generateScenario(rand.New(rand.NewPCG(seed, 1)))
			result := runScenario(t, s, filepath.Join(t.TempDir(), "recovery"))
			if len(result.plan.Copies) == 0 {
				for _, disk := range s.disks {
					require.Empty(t, disk.states)
				}
				return
			}
			source := s.disks[result.plan.Copies[0].Node]
			checkChoice(t, s, result.plan.Copies)
			checkWithheldTags(t, s, source, result)
			preventedCount += checkNoDeletedKeyIsServed(t, s, source, result)
			checkEveryValueSurvives(t, s, source, result)
			require.Len(t, result.deletes, result.plan.CountWithheldKeys())
			require.Equal(t, result.plan.Counts[Newer], strings.Count("\n"+result.keyList, "\nnewer\t"))
			sourceKinds[result.plan.Copies[0].Kind], servedCount = true, servedCount+len(source.states)-len(result.deletes)
		})
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Len(t, sourceKinds, 4)
	require.Positive(t, preventedCount)
	require.Positive(t, servedCount)
}
