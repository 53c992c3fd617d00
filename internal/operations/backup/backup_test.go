package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

var errInterrupted = errors.New("interrupted")

// memorySource serves entries in pages, the last page first, and fails after remainingPageCount of them.
type memorySource struct {
	entries            []Entry
	pageLength         int
	remainingPageCount int
}

// getCutID differs between sources with different entries.
func (s *memorySource) getCutID() uint64 {
	return xxh3.HashString(fmt.Sprint(len(s.entries), s.entries[:min(9, len(s.entries))]))
}

// TakeCut knows no changes, as nodes that have restarted.
func (s *memorySource) TakeCut(context.Context, cut.Round) (admin.ExportRound, error) {
	round := cut.NewExport(1)
	round.Number.Nonce = s.getCutID()
	return admin.ExportRound{Round: round}, nil
}

func (s *memorySource) DiscardCut(context.Context) {}

func (s *memorySource) ResumeCut(_ context.Context, round admin.ExportRound) error {
	if round.Number.Nonce != s.getCutID() {
		return cut.ErrNoQuorum
	}
	return nil
}

func comparePosition(entry Entry, position wire.ScanPosition) int {
	return wire.GetScanPosition(entry.Key).Compare(position)
}

func (s *memorySource) ReadCut(_ context.Context, selection cut.Selection, writePage func(cut.Page) error) error {
	for _, interval := range selection.Intervals {
		for interval.Start != interval.End {
			if s.remainingPageCount--; s.remainingPageCount == -1 {
				return errInterrupted
			}
			first, _ := slices.BinarySearchFunc(s.entries, interval.Start, comparePosition)
			end, _ := slices.BinarySearchFunc(s.entries, interval.End, comparePosition)
			read := cut.Page{Interval: interval}
			if end-first > s.pageLength {
				first = end - s.pageLength
				read.Interval.Start = wire.GetScanPosition(s.entries[first].Key)
			}
			for _, entry := range s.entries[first:end] {
				stored, isCompressed := record.CompressValue(entry.Value)
				read.Records = append(read.Records, record.Record{Key: entry.Key, Value: stored, Header: record.Header{
					Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: entry.Owner}, Deleted: entry.IsAbsent,
					Compressed: isCompressed, ValueLength: uint32(len(stored)), Checksum: record.ComputeChecksum(stored),
					Expiry: record.Expiry{TTL: entry.TTL},
				}})
			}
			if err := writePage(read); err != nil {
				return err
			}
			interval.End = read.Interval.Start
		}
	}
	return nil
}

// losingSource loses its cut after the pages of memorySource, and then serves next.
type losingSource struct {
	memorySource
	next memorySource
}

func (s *losingSource) ReadCut(ctx context.Context, selection cut.Selection, writePage func(cut.Page) error) error {
	if s.memorySource.ReadCut(ctx, selection, writePage) == nil {
		return nil
	}
	s.memorySource = s.next
	return cut.ErrLost
}

// memoryDestination collects entries, and fails after remainingPageCount pages.
type memoryDestination struct {
	Destination
	entries            []Entry
	remainingPageCount int
}

func (*memoryDestination) RecordOwners([]Entry)                        {}
func (*memoryDestination) SkipVersions(context.Context, uint64) error  { return nil }
func (*memoryDestination) FenceWriters(context.Context) error          { return nil }
func (*memoryDestination) SettleWrites(context.Context) error          { return nil }
func (*memoryDestination) DeliverMessages(context.Context) error       { return nil }
func (*memoryDestination) WriteMarker(context.Context, Marker) error   { return nil }
func (*memoryDestination) DeleteMarker(context.Context, string) error  { return nil }
func (*memoryDestination) CheckEntries(context.Context, []Entry) error { return nil }
func (*memoryDestination) CheckCluster(context.Context) error          { return nil }

func (*memoryDestination) ListMarkers(context.Context) ([]Marker, error) { return nil, nil }

func (*memoryDestination) ListChanges(context.Context, []Entry) ([]Change, error) { return nil, nil }

func (*memoryDestination) FilterUnsavedEntries(context.Context, []Entry, time.Duration) ([]Entry, error) {
	return nil, nil
}

func (d *memoryDestination) WriteEntries(_ context.Context, entries []Entry) error {
	if d.remainingPageCount--; d.remainingPageCount == -1 {
		return errInterrupted
	}
	d.entries = append(d.entries, entries...)
	return nil
}

const (
	unlimited    = -1
	maxResumeAge = time.Hour
)

func generateEntries(count, maxValueBytes int) []Entry {
	random := rand.New(rand.NewPCG(1, 2))
	entries := make([]Entry, count)
	for index := range entries {
		entries[index] = Entry{Key: fmt.Sprintf("key/\xff%d", index), Owner: []string{"", "zone-1", "zone-2"}[index%3], Value: []byte{}}
		if entries[index].IsAbsent = index%9 == 1; !entries[index].IsAbsent {
			entries[index].Value = bytes.Repeat([]byte{byte(index)}, random.IntN(maxValueBytes+1))
			entries[index].TTL = time.Duration(index%4) * time.Hour
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return comparePosition(a, wire.GetScanPosition(b.Key)) })
	return entries
}

func exportEntries(t testing.TB, path string, clusterID uint64, source Source) (Summary, error) {
	return Export(t.Context(), ExportConfig{
		Path: path, Header: Header{ClusterID: clusterID}, Source: source, MaxResumeAge: maxResumeAge, OnProgress: func(int64) {},
		Logger: slog.New(slog.DiscardHandler),
	})
}

func importEntries(t testing.TB, path string, clusterID uint64, destination Destination) (Summary, error) {
	return Import(t.Context(), ImportConfig{
		Path: path, Cluster: Header{ClusterID: clusterID}, Destination: destination, Logger: slog.New(slog.DiscardHandler),
		MaxResumeAge: maxResumeAge,
		OnProgress:   func(int64, int64) {},
	})
}

func createBackup(t testing.TB, entries []Entry, pageLength int) (path string, data []byte) {
	path = filepath.Join(t.TempDir(), "backup")
	_, err := exportEntries(t, path, 1, &memorySource{entries, pageLength, unlimited})
	require.NoError(t, err)
	data, err = os.ReadFile(path)
	require.NoError(t, err)
	return path, data
}

func requireContents(t *testing.T, path string, expected []Entry) {
	t.Helper()
	destination := &memoryDestination{remainingPageCount: unlimited}
	summary, err := importEntries(t, path, 2, destination)
	require.NoError(t, err)
	require.EqualValues(t, len(expected), summary.KeyCount)
	slices.SortFunc(destination.entries, func(a, b Entry) int { return comparePosition(a, wire.GetScanPosition(b.Key)) })
	require.True(t, slices.EqualFunc(expected, destination.entries, func(a, b Entry) bool {
		return a.Key == b.Key && a.Owner == b.Owner && a.IsAbsent == b.IsAbsent && bytes.Equal(a.Value, b.Value)
	}), "the imported entries differ from the exported ones")
}

func TestRoundTrip(t *testing.T) {
	for name, entries := range map[string][]Entry{
		"empty":                              nil,
		"more entries than fit one page":     generateEntries(maxPageEntries+100, 10),
		"values that expand past a block":    generateEntries(30, record.MaxValueBytes),
		"empty, absent and released entries": generateEntries(50, 1),
	} {
		t.Run(name, func(t *testing.T) {
			path, _ := createBackup(t, entries, len(entries))
			requireContents(t, path, entries)
		})
	}
}

func TestImportRefusesEveryTruncationAndBitFlip(t *testing.T) {
	path, data := createBackup(t, generateEntries(12, 20), 4)
	damagedFiles := [][]byte{append(bytes.Clone(data), 0)}
	for offset := range data {
		flipped := bytes.Clone(data)
		flipped[offset] ^= 1 << (offset % 8)
		damagedFiles = append(damagedFiles, flipped, data[:offset])
	}
	for index, damaged := range damagedFiles {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		destination := &memoryDestination{remainingPageCount: unlimited}
		_, err := importEntries(t, path, 2, destination)
		require.True(t, errors.Is(err, ErrDamaged) || errors.Is(err, ErrFormat), "file %d: error %v", index, err)
		require.Empty(t, destination.entries, "file %d", index)
	}
}

func TestExportResumesFromEveryPrefix(t *testing.T) {
	entries := generateEntries(9, 20)
	path, complete := createBackup(t, entries, 3)
	resumedCounts := map[uint64]bool{}
	for length := range len(complete) + 1 {
		require.NoError(t, os.WriteFile(path+PartialSuffix, complete[:length], 0o600))
		summary, err := exportEntries(t, path, 1, &memorySource{entries, 3, unlimited})
		require.NoError(t, err)
		resumedCounts[summary.ResumedKeyCount] = true
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, complete, actual, "prefix of %d bytes", length)
	}
	require.Equal(t, map[uint64]bool{0: true, 3: true, 6: true, 9: true}, resumedCounts)
}

func TestExportRestartsForAnotherCluster(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	_, err := exportEntries(t, path, 1, &memorySource{generateEntries(40, 20), 5, 3})
	require.ErrorIs(t, err, errInterrupted)
	require.NoFileExists(t, path)

	entries := generateEntries(7, 5)
	summary, err := exportEntries(t, path, 2, &memorySource{entries, 5, unlimited})
	require.NoError(t, err)
	require.Zero(t, summary.ResumedKeyCount)
	requireContents(t, path, entries)
}

func TestExportNeverMixesTwoCuts(t *testing.T) {
	path, entries := filepath.Join(t.TempDir(), "backup"), generateEntries(30, 5)
	_, err := exportEntries(t, path, 1, &memorySource{generateEntries(40, 20), 5, 3})
	require.ErrorIs(t, err, errInterrupted)
	_, err = exportEntries(t, path, 1, &memorySource{entries, 5, unlimited})
	require.NoError(t, err)
	requireContents(t, path, entries)

	_, err = exportEntries(t, path, 1, &losingSource{memorySource{generateEntries(40, 20), 5, 3}, memorySource{entries, 5, unlimited}})
	require.NoError(t, err)
	requireContents(t, path, entries)

	_, err = exportEntries(t, path, 1, &losingSource{memorySource{entries, 5, 3}, memorySource{entries, 5, 3}})
	require.ErrorIs(t, err, cut.ErrLost)
	require.NoFileExists(t, path+PartialSuffix)
	requireContents(t, path, entries)
}

func TestExportWritesOnlyToAPrivateFile(t *testing.T) {
	entries := generateEntries(10, 20)
	path, _ := createBackup(t, entries, 5)
	require.NoError(t, os.Chmod(path, 0o666))
	shared, err := os.Create(path + PartialSuffix)
	require.NoError(t, err)
	defer shared.Close()
	require.NoError(t, shared.Chmod(0o644))

	_, err = exportEntries(t, path, 1, &memorySource{entries, 5, unlimited})
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	leaked, err := io.ReadAll(shared)
	require.NoError(t, err)
	require.Empty(t, leaked)

	require.NoError(t, os.Symlink(path+".target", path+PartialSuffix))
	_, err = exportEntries(t, path, 1, &memorySource{entries, 5, unlimited})
	require.Error(t, err)
	require.NoFileExists(t, path+".target")
}

func TestImportResumesOnlyIntoTheSameCluster(t *testing.T) {
	for clusterID, expectedCount := range map[uint64]int{2: 15, 3: 0} {
		path, _ := createBackup(t, generateEntries(40, 20), 5)
		_, err := importEntries(t, path, 2, &memoryDestination{remainingPageCount: 3})
		require.ErrorIs(t, err, errInterrupted)

		destination := &memoryDestination{remainingPageCount: unlimited}
		summary, err := importEntries(t, path, clusterID, destination)
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, summary.ResumedKeyCount)
		require.Len(t, destination.entries, 40-expectedCount)
		require.NoFileExists(t, path+ProgressSuffix)
	}
}

func TestReleasedImportDoesNotResumeOneThatKeptOwners(t *testing.T) {
	path, _ := createBackup(t, generateEntries(40, 20), 5)
	_, err := importEntries(t, path, 2, &memoryDestination{remainingPageCount: 3})
	require.ErrorIs(t, err, errInterrupted)

	destination := &memoryDestination{remainingPageCount: unlimited}
	_, err = Import(t.Context(), ImportConfig{
		Path: path, Cluster: Header{ClusterID: 2}, Destination: destination, IsReleased: true, MaxResumeAge: maxResumeAge, OnProgress: func(int64, int64) {},
	})
	require.NoError(t, err)
	require.Len(t, destination.entries, 40)
	for _, entry := range destination.entries {
		require.Empty(t, entry.Owner)
	}
}

func TestOldRunsAreNotResumed(t *testing.T) {
	path, oldTime := filepath.Join(t.TempDir(), "backup"), time.Now().Add(-2*maxResumeAge)
	_, err := exportEntries(t, path, 1, &memorySource{generateEntries(40, 20), 5, 3})
	require.ErrorIs(t, err, errInterrupted)
	require.NoError(t, os.Chtimes(path+PartialSuffix, oldTime, oldTime))
	entries := generateEntries(40, 20)
	summary, err := exportEntries(t, path, 1, &memorySource{entries, 5, unlimited})
	require.NoError(t, err)
	require.Zero(t, summary.ResumedKeyCount)

	_, err = importEntries(t, path, 2, &memoryDestination{remainingPageCount: 3})
	require.ErrorIs(t, err, errInterrupted)
	require.NoError(t, os.Chtimes(path+ProgressSuffix, oldTime, oldTime))
	requireContents(t, path, entries)
}

func TestExportThatReadsNothingLeavesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	_, err := exportEntries(t, path, 1, &memorySource{generateEntries(10, 20), 5, 0})
	require.ErrorIs(t, err, errInterrupted)
	require.NoFileExists(t, path+PartialSuffix)
}

func TestExportKeepsTheBackupOfAnotherCluster(t *testing.T) {
	entries := generateEntries(10, 20)
	path, _ := createBackup(t, entries, 5)
	_, err := exportEntries(t, path, 2, &memorySource{nil, 5, unlimited})
	require.ErrorContains(t, err, "is a backup of cluster 1")
	requireContents(t, path, entries)
}

func TestExportReplacesOnlyAnEmptyFileOrABackup(t *testing.T) {
	entries := generateEntries(10, 20)
	path, data := createBackup(t, entries, 5)
	for _, contents := range [][]byte{[]byte("player,gold\n"), []byte("ring"), data[:len(magic)+4]} {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		_, err := exportEntries(t, path, 1, &memorySource{entries, 5, unlimited})
		require.ErrorContains(t, err, "is not a backup of this cluster")
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, contents, kept)
	}
	for _, contents := range [][]byte{nil, data} {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		_, err := exportEntries(t, path, 1, &memorySource{entries[:3], 5, unlimited})
		require.NoError(t, err)
		requireContents(t, path, entries[:3])
	}
}

// FuzzDecoder mutates whole files, and payloads inside valid checksums.
func FuzzDecoder(f *testing.F) {
	_, data := createBackup(f, generateEntries(6, 20), 2)
	f.Add(data)
	f.Add(appendPage(nil, page{entries: generateEntries(3, 5)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, isValid := decodePage(data, formatVersion); isValid {
			again, isValid := decodePage(appendPage(nil, decoded), formatVersion)
			require.True(t, isValid)
			require.Equal(t, decoded, again)
		}
		var wrapped bytes.Buffer
		output := encoder{output: &wrapped}
		require.NoError(t, errors.Join(output.writeHeader(Header{}), output.writeBlock(nil, kindPage, data), output.writeTrailer()))
		for _, file := range [][]byte{data, wrapped.Bytes()} {
			input, err := newDecoder(bytes.NewReader(file))
			for err == nil {
				_, err = input.readPage()
			}
			require.True(t, errors.Is(err, io.EOF) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrFormat), "error %v", err)
		}
	})
}

func TestExportReportsAnEarlierCutAlsoIfItHadNoKey(t *testing.T) {
	entries := generateEntries(3, 20)
	path, complete := createBackup(t, entries, 3)
	const trailerBytes = 25
	for length, isResumed := range map[int]bool{0: false, len(complete) - trailerBytes - 1: true} {
		require.NoError(t, os.WriteFile(path+PartialSuffix, complete[:length], 0o600))
		summary, err := exportEntries(t, path, 1, &memorySource{entries, 3, unlimited})
		require.NoError(t, err)
		require.Zero(t, summary.ResumedKeyCount)
		require.Equal(t, isResumed, summary.HasEarlierCut)
	}
}

// countingDestination counts the entries that it is asked to check.
type countingDestination struct {
	*memoryDestination
	checkedCount int
}

func (d *countingDestination) CheckEntries(_ context.Context, entries []Entry) error {
	d.checkedCount += len(entries)
	return nil
}

func TestResumedImportNeedsSpaceOnlyForWhatItWillWrite(t *testing.T) {
	path, _ := createBackup(t, generateEntries(9, 20), 3)
	destination := &countingDestination{memoryDestination: &memoryDestination{remainingPageCount: 2}}
	_, err := importEntries(t, path, 2, destination)
	require.ErrorIs(t, err, errInterrupted)
	destination.remainingPageCount, destination.checkedCount = unlimited, 0
	_, err = importEntries(t, path, 2, destination)
	require.NoError(t, err)
	require.Equal(t, 3, destination.checkedCount)
}

// The rename would replace the link, and leave the old backup at its target.
func TestExportRefusesASymbolicLink(t *testing.T) {
	entries := generateEntries(10, 20)
	path, _ := createBackup(t, entries, 5)
	for _, target := range []string{path, path + ".absent"} {
		link := target + ".link"
		require.NoError(t, os.Symlink(target, link))
		_, err := exportEntries(t, link, 1, &memorySource{entries[:3], 5, unlimited})
		require.ErrorContains(t, err, "is a symbolic link to "+target)
	}
}

// standbySource is a memorySource before its promotion.
type standbySource struct{ memorySource }

func (s *standbySource) TakeCut(ctx context.Context, base cut.Round) (admin.ExportRound, error) {
	round, err := s.memorySource.TakeCut(ctx, base)
	round.IsOfStandby = true
	return round, err
}

func TestExportAfterAPromotionResumesNoCutOfTheStandby(t *testing.T) {
	entries, path := generateEntries(20, 10), filepath.Join(t.TempDir(), "backup")
	_, err := exportEntries(t, path, 1, &standbySource{memorySource{entries, 4, 2}})
	require.ErrorIs(t, err, errInterrupted)
	summary, err := exportEntries(t, path, 1, &memorySource{entries, 4, unlimited})
	require.NoError(t, err)
	require.False(t, summary.HasEarlierCut)
	requireContents(t, path, entries)
}
