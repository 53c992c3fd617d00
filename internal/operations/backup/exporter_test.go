package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

const busyKeyCount = 200

// busySource is a cluster whose keys change while pages are read. A record's TTL is its deadline, and the age rises by a minute with each cut.
type busySource struct {
	random *rand.Rand
	// A page has one record, and changesPerPage keys change during it. A cut needs a successor after snapshotLimit changes, and is lost after four times as many.
	changesPerPage float64
	snapshotLimit  int
	keysPerTag     int
	// failPage may return an error for the page with that number.
	failPage func(number int) error

	records, snapshot map[string]record.Record
	// changedKeys lists all changes, and changeCounts has its length at each cut.
	changedKeys  []string
	changeCounts []int
	pageCount    int
	round        admin.ExportRound
}

func newBusySource(seed uint64, changesPerPage float64) *busySource {
	return newTaggedSource(seed, changesPerPage, 3)
}

func newTaggedSource(seed uint64, changesPerPage float64, keysPerTag int) *busySource {
	s := &busySource{
		random: rand.New(rand.NewPCG(seed, 1)), changesPerPage: changesPerPage, snapshotLimit: 10, keysPerTag: keysPerTag,
		failPage: func(int) error { return nil }, records: map[string]record.Record{}, changeCounts: []int{0},
	}
	for range 2 * busyKeyCount {
		s.changeKey()
	}
	return s
}

func (s *busySource) changeKey() {
	index := s.random.IntN(busyKeyCount)
	changed := record.Record{Key: fmt.Sprintf("{%d}/%d", index/s.keysPerTag, index), Value: fmt.Append(nil, len(s.changedKeys))}
	changed.Header = record.Header{
		Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: "zone", Epoch: 1 + s.random.Uint64N(2)},
		Checksum: record.ComputeChecksum(changed.Value), IsEphemeral: s.random.IntN(8) == 0, Expiry: record.Expiry{TTL: time.Duration(s.random.IntN(2)) * 1000 * time.Hour},
	}
	if s.records[changed.Key], s.changedKeys = changed, append(s.changedKeys, changed.Key); s.random.IntN(5) == 0 {
		delete(s.records, changed.Key)
	}
}

// TakeCut sometimes forgets the changes of a few slots. The first epoch of the owner is adopted after the second cut.
func (s *busySource) TakeCut(_ context.Context, base cut.Round) (admin.ExportRound, error) {
	s.round, s.snapshot = admin.ExportRound{Round: base}, maps.Clone(s.records)
	s.round.Number.Counter, s.round.Age = uint64(len(s.changeCounts)), base.Age+time.Minute
	if s.changeCounts = append(s.changeCounts, len(s.changedKeys)); len(s.changeCounts) > 3 {
		s.round.Adoptions = map[string]record.Adoptions{"zone": {{Name: "zone", LastEpoch: 1, Owner: "adopter"}}}
	}
	if first := ring.Slot(s.random.IntN(ring.SlotCount / 2)); len(s.changeCounts)%10 == 0 {
		s.round.Stale = base.Stale.Union(ring.Span{First: first, Last: first + ring.SlotCount/32})
	}
	return s.round, nil
}

func (s *busySource) DiscardCut(context.Context) {}

func (s *busySource) ResumeCut(_ context.Context, round admin.ExportRound) error {
	if round.Number != s.round.Number || s.random.IntN(2) == 0 {
		return cut.ErrNoQuorum
	}
	return nil
}

func (s *busySource) ReadCut(_ context.Context, selection cut.Selection, writePage func(cut.Page) error) error {
	keys, changeCount := slices.Collect(maps.Keys(s.snapshot)), s.changeCounts[s.round.Number.Counter]
	if selection.Since != (wire.CutNumber{}) {
		keys = slices.Clone(s.changedKeys[s.changeCounts[selection.Since.Counter]:changeCount])
	}
	var positions []wire.ScanPosition
	for _, key := range keys {
		positions = append(positions, wire.GetScanPosition(key))
	}
	slices.SortFunc(positions, wire.ScanPosition.Compare)
	positions = slices.Compact(positions)
	for _, interval := range selection.Intervals {
		for interval.Start != interval.End {
			if s.pageCount++; len(s.changedKeys)-changeCount > 4*s.snapshotLimit {
				return cut.ErrLost
			}
			read := cut.Page{Interval: interval, NeedsNewCut: len(s.changedKeys)-changeCount > s.snapshotLimit}
			if index, _ := slices.BinarySearchFunc(positions, interval.Start, wire.ScanPosition.Compare); index < len(positions) && positions[index].Compare(interval.End) < 0 {
				listed := s.snapshot[positions[index].Key]
				if listed.Key = positions[index].Key; listed.Expiry.TTL > 0 {
					listed.Expiry.TTL -= s.round.Age
				}
				read.Records, read.Interval.End = []record.Record{listed}, wire.ScanPosition{Slot: positions[index].Slot, Key: listed.Key + "\x00"}
				for count := s.changesPerPage; s.random.Float64() < count; count-- {
					s.changeKey()
				}
			}
			if err := s.failPage(s.pageCount); err != nil {
				return err
			}
			if err := writePage(read); err != nil || selection.Yields && read.NeedsNewCut {
				return err
			}
			interval.Start = read.Interval.End
		}
	}
	return nil
}

func (s *busySource) getConfig(path string) ExportConfig {
	return ExportConfig{Path: path, Source: s, MaxResumeAge: maxResumeAge, OnProgress: func(int64) {}, Logger: slog.New(slog.DiscardHandler)}
}

// requireLastCut requires data to have each key of the last cut once, with its owner and its TTL at that cut.
func (s *busySource) requireLastCut(t *testing.T, data []byte) {
	expected, actual := map[string]Entry{}, map[string]Entry{}
	for key, held := range s.snapshot {
		if !held.IsEphemeral {
			entry := Entry{Key: key, Value: held.Value, Owner: s.round.Adoptions["zone"].ResolveOwner(held.Owner), TTL: max(0, held.Expiry.TTL-s.round.Age)}
			if entry.Owner != held.Owner.Name {
				entry.Lineage.FormerOwners[0] = record.HashName(held.Owner.Name)
			}
			expected[key] = entry
		}
	}
	_, err := visitFilePages(t.Context(), io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), func(entries []Entry, _ int64) error {
		for _, entry := range entries {
			require.NotContains(t, actual, entry.Key)
			actual[entry.Key] = entry
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestStreamOfABusyClusterEqualsItsLastCut(t *testing.T) {
	for seed := range uint64(20) {
		source := newBusySource(seed, 0.4)
		source.failPage = func(number int) error { return map[bool]error{true: cut.ErrLost}[number%41 == 0] }
		var output bytes.Buffer
		summary, err := ExportToStream(t.Context(), source.getConfig(""), &output)
		require.NoError(t, err, "seed %d", seed)
		require.Greater(t, summary.RoundCount, uint64(3))
		source.requireLastCut(t, output.Bytes())
	}
}

// No run reads enough pages for a whole backup.
func TestInterruptedExportOfABusyClusterKeepsItsPages(t *testing.T) {
	for seed := range uint64(5) {
		source, path := newBusySource(seed, 0.4), filepath.Join(t.TempDir(), "backup")
		source.failPage = func(number int) error { return map[bool]error{true: errInterrupted}[number%37 == 0] }
		err := errInterrupted
		for runCount := 0; err != nil; runCount++ {
			require.ErrorIs(t, err, errInterrupted)
			require.Less(t, runCount, 50)
			_, err = Export(t.Context(), source.getConfig(path))
		}
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		source.requireLastCut(t, data)
	}
}

func TestExportFailsIfKeysChangeFasterThanTheyAreWritten(t *testing.T) {
	source := newBusySource(1, 2)
	_, err := ExportToStream(t.Context(), source.getConfig(""), io.Discard)
	require.ErrorIs(t, err, errSlowDestination)
}

func TestEveryBitFlipInABackupOfSeveralRoundsIsRefused(t *testing.T) {
	var output bytes.Buffer
	_, err := ExportToStream(t.Context(), newBusySource(1, 0.2).getConfig(""), &output)
	require.NoError(t, err)
	data := output.Bytes()
	// All of the trailer, which says how the file is read, and a sample of the rest.
	for offset := len(data) - 1; offset >= 0; offset -= 1 + (len(data)-offset)/32 {
		flipped := bytes.Clone(data)
		flipped[offset] ^= 1 << (offset % 8)
		_, err := visitFilePages(t.Context(), io.NewSectionReader(bytes.NewReader(flipped), 0, int64(len(data))), func([]Entry, int64) error { return nil })
		require.Error(t, err, "offset %d", offset)
	}
}

// countingReader counts what would be the requests to a bucket.
type countingReader struct {
	io.ReaderAt
	readCount, byteCount int
}

func (r *countingReader) ReadAt(data []byte, offset int64) (int, error) {
	r.readCount, r.byteCount = r.readCount+1, r.byteCount+len(data)
	return r.ReaderAt.ReadAt(data, offset)
}

func TestMergeOfRoundsReadsEachPageOnceMore(t *testing.T) {
	source := newBusySource(1, 0.4)
	for key, held := range source.records {
		held.Value = make([]byte, 20<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(held.Value) // It cannot fail.
		held.Checksum = record.ComputeChecksum(held.Value)
		source.records[key] = held
	}
	var output bytes.Buffer
	summary, err := ExportToStream(t.Context(), source.getConfig(""), &output)
	require.NoError(t, err)
	require.Greater(t, summary.RoundCount, uint64(3))
	input := &countingReader{ReaderAt: bytes.NewReader(output.Bytes())}
	_, err = visitFilePages(t.Context(), io.NewSectionReader(input, 0, summary.FileBytes), func([]Entry, int64) error { return nil })
	require.NoError(t, err)
	require.LessOrEqual(t, input.byteCount, 2*output.Len())
	// The trailer, the whole file, and the pages, which have one entry each.
	require.LessOrEqual(t, input.readCount, 2+int(summary.KeyCount))
}

// oneSlotSource ends no read early, since a reader finishes the slot that it has begun.
type oneSlotSource struct{ *busySource }

func (s oneSlotSource) ReadCut(ctx context.Context, selection cut.Selection, writePage func(cut.Page) error) error {
	selection.Yields = false
	return s.busySource.ReadCut(ctx, selection, writePage)
}

// The same keys and changes are exported if they have many tags.
func TestExportCopiesATagThatOutlastsASnapshot(t *testing.T) {
	source := newTaggedSource(1, 0.4, busyKeyCount)
	config := source.getConfig("")
	config.Source = oneSlotSource{source}
	_, err := ExportToStream(t.Context(), config, io.Discard)
	knownissue.Expect(t, "no progress in 4 rounds", func(t require.TestingT) { require.NoError(t, err) })
}

// stallingDestination is also the source. At every 60th write so many keys change that the nodes drop their snapshots and their changed keys.
type stallingDestination struct {
	*busySource
	writeCount        int
	hasDroppedChanges bool
}

func (d *stallingDestination) Write(data []byte) (int, error) {
	if d.writeCount++; d.writeCount%60 == 0 {
		for range 5 * d.snapshotLimit {
			d.changeKey()
		}
		d.hasDroppedChanges = true
	}
	return len(data), nil
}

func (d *stallingDestination) TakeCut(ctx context.Context, base cut.Round) (admin.ExportRound, error) {
	if d.hasDroppedChanges {
		base.Stale, d.hasDroppedChanges = cut.GetSpans(cut.AllKeys), false
	}
	return d.busySource.TakeCut(ctx, base)
}

func TestExportOutlastsRepeatedStallsOfItsDestination(t *testing.T) {
	destination := &stallingDestination{busySource: newBusySource(1, 0)}
	config := destination.getConfig("")
	config.Source = destination
	_, err := ExportToStream(t.Context(), config, destination)
	knownissue.Expect(t, "no progress in 4 rounds", func(t require.TestingT) { require.NoError(t, err) })
}
