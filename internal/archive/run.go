package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Cut describes one consistent cut. The zero Cut is the empty state before the first.
type Cut struct {
	Sequence uint64 `json:"sequence"`
	// ID is random. With PreviousID it shows that two cuts belong to one history.
	ID          uint64 `json:"id,string"`
	PreviousID  uint64 `json:"previous_id,string"`
	Incarnation uint64 `json:"incarnation,string"`
	// Number is the cut number that the nodes know it by.
	Number [2]uint64 `json:"number"`
	// Time is the coordinator's wall clock. It only selects a cut, which has no write that began later.
	Time time.Time `json:"time"`
	// ClockStart is the first of the consecutive cuts, up to this one, whose Time does not go back.
	ClockStart uint64 `json:"clock_start"`
	// Age is monotonic time, by the nodes' clocks or else the coordinators'. TTLs run down by it, and it alone decides thinning and expiry.
	Age time.Duration `json:"age"`
	// WritersName is the object with the Writers, or empty if those are.
	WritersName string `json:"writers,omitempty"`
	// LastWriterEpoch is at least the owner's epoch in every record. FirstGeneration is copied from ring.Standby.
	LastWriterEpoch uint64 `json:"last_writer_epoch,string"`
	FirstGeneration uint64 `json:"first_generation,string,omitempty"`
	// IsIncomplete marks a step of a long copy, which is no restore point. LastComplete is then the cut before the steps, or zero.
	// That cut may be damaged: a reader that went back to an intact one would silently restore an older state than it was asked for.
	IsIncomplete bool   `json:"incomplete,omitempty"`
	LastComplete uint64 `json:"last_complete,omitempty"`
}

// getWritersSequence returns the cut that stored the object WritersName, or zero.
func (c Cut) getWritersSequence() uint64 {
	sequence, _, _ := parseSequence(strings.TrimPrefix(c.WritersName, writersDirectory+"/"))
	return sequence
}

// Writers is what the controller has decided about the writer names, as of a time after the cut's snapshots were opened.
type Writers struct {
	// Adoptions keeps the controller's order among the adoptions of one name.
	Adoptions    record.Adoptions `json:"adoptions,omitempty"`
	RetiredNames []string         `json:"retired_names,omitempty"`
}

// level says how many cuts a run covers.
type level int

const (
	cutLevel level = 0
	// topLevel is the highest that has only changes.
	topLevel  level = 2
	baseLevel level = 3
)

func (l level) String() string {
	if l == baseLevel {
		return "base"
	}
	return strconv.Itoa(int(l))
}

// getCutCount returns the length of the aligned intervals of cuts that the runs of runLevel cover.
func (a *Archive) getCutCount(runLevel level) uint64 {
	count := uint64(1)
	for range runLevel {
		count *= a.descriptor.FanIn
	}
	return count
}

// runID names a run by its last cut.
type runID struct {
	level    level
	sequence uint64
}

// getCoveringRun returns the run of runLevel whose interval has the cut with sequence.
func (a *Archive) getCoveringRun(runLevel level, sequence uint64) runID {
	cutCount := a.getCutCount(runLevel)
	return runID{runLevel, (sequence + cutCount - 1) / cutCount * cutCount}
}

const (
	writersDirectory = "writers"
	sequenceLength   = 16
	// receiptSuffix follows the name of a cut's manifest in the name of an object that is created after it.
	receiptSuffix = "_published"
)

func getRunDirectory(runLevel level) string  { return "runs/" + runLevel.String() }
func getDataDirectory(runLevel level) string { return "data/" + runLevel.String() }

func formatSequence(sequence uint64) string { return fmt.Sprintf("%0*x", sequenceLength, sequence) }

// parseSequence returns the number that starts name, and the rest.
func parseSequence(name string) (sequence uint64, suffix string, isValid bool) {
	if len(name) < sequenceLength {
		return 0, "", false
	}
	sequence, err := strconv.ParseUint(name[:sequenceLength], 16, 64)
	return sequence, name[sequenceLength:], err == nil
}

// getManifestName inverts the sequence number, so that a listing starts with the newest run.
func (r runID) getManifestName() string {
	return getRunDirectory(r.level) + "/" + formatSequence(^r.sequence)
}

func (r runID) getFilePrefix() string {
	return getDataDirectory(r.level) + "/" + formatSequence(r.sequence) + "-"
}

// manifest describes a run.
type manifest struct {
	ArchiveID uint64 `json:"archive_id,string"`
	Level     level  `json:"level"`
	// After is the cut before the first that the run covers. A base has zero. A cut that starts a new chain with its base covers none, and has its own number.
	After uint64 `json:"after"`
	Cut   Cut    `json:"cut"`
	// CutIDs has the IDs of the cuts of a merged run, from After on. 0.5 stored none, which leaves zeros in a run that merges one of its runs.
	CutIDs []uint64 `json:"cut_ids,omitempty"`
	Files  []File   `json:"files"`
	// Progress is stored only for a single cut.
	Progress Progress `json:"progress,omitzero"`
	// downloads is set by Batch.Prefetch.
	downloads downloads
}

func (m *manifest) getID() runID { return runID{m.Level, m.Cut.Sequence} }

// getCutID returns the ID that the cut with sequence has in the history of m, if m says so.
func (m *manifest) getCutID(sequence uint64) (id uint64, isKnown bool) {
	switch {
	case sequence == m.Cut.Sequence:
		return m.Cut.ID, true
	case sequence+1 == m.Cut.Sequence:
		return m.Cut.PreviousID, true
	case sequence >= m.After && sequence-m.After < uint64(len(m.CutIDs)):
		id = m.CutIDs[sequence-m.After]
	}
	return id, id != 0
}

// excludesCut reports whether the history of m has another cut with the sequence number of reference.
func (m *manifest) excludesCut(reference cutReference) bool {
	id, isKnown := m.getCutID(reference.sequence)
	return isKnown && id != reference.id
}

// checkLink returns an ErrDamaged unless m continues the history of previous without a gap. It may start earlier.
func (m *manifest) checkLink(previous Cut) error {
	if m.After > previous.Sequence {
		return fmt.Errorf("%w: no run has cut %d", ErrDamaged, m.After)
	}
	if m.excludesCut(previous.getReference()) {
		return fmt.Errorf("%w: object %s follows another cut %d than the archive has", ErrDamaged, m.getID().getManifestName(), previous.Sequence)
	}
	return nil
}

// checkFiles returns an error unless files have ascending entries.
func checkFiles(files []File) error {
	for index := range files {
		file := &files[index]
		if file.IndexBytes <= 0 || file.IndexBytes >= file.Bytes {
			return fmt.Errorf("file %s has an index of %d bytes, and %d bytes in all", file.Name, file.IndexBytes, file.Bytes)
		}
		if index > 0 && files[index-1].GetLastPosition().Compare(file.GetFirstPosition()) >= 0 {
			return fmt.Errorf("the keys of the files %s and %s overlap", files[index-1].Name, file.Name)
		}
	}
	return nil
}

// createManifest publishes run, or fails with bucket.ErrExists if another process has done so.
func (a *Archive) createManifest(ctx context.Context, run manifest) error {
	run.ArchiveID = a.getManifestID(run.Cut)
	run.Files = slices.SortedFunc(slices.Values(run.Files), func(first, second File) int {
		return first.GetFirstPosition().Compare(second.GetFirstPosition())
	})
	if err := checkFiles(run.Files); err != nil {
		return err
	}
	id := runID{run.Level, run.Cut.Sequence}
	createError := createObject(ctx, a.bucket, id.getManifestName(), run)
	if !errors.Is(createError, bucket.ErrExists) {
		return createError
	}
	// A retried request finds its own manifest.
	existing, err := a.readManifest(ctx, id)
	if err == nil && (existing.Cut.ID != run.Cut.ID || !slices.EqualFunc(existing.Files, run.Files, func(first, second File) bool { return first.Name == second.Name })) {
		return createError
	}
	return err
}

// readManifest reports a missing manifest as both ErrDamaged and bucket.ErrNotFound.
func (a *Archive) readManifest(ctx context.Context, id runID) (run manifest, err error) {
	name := id.getManifestName()
	if err = a.readObject(ctx, name, &run); errors.Is(err, bucket.ErrNotFound) {
		return manifest{}, fmt.Errorf("%w: cut %d: %w", ErrDamaged, id.sequence, err)
	} else if err != nil {
		return manifest{}, err
	}
	if run.ArchiveID != a.getManifestID(run.Cut) || (runID{run.Level, run.Cut.Sequence}) != id || checkFiles(run.Files) != nil {
		return manifest{}, fmt.Errorf("%w: object %s is the manifest of another run or archive", ErrDamaged, name)
	}
	return run, nil
}

func (a *Archive) readManifests(ctx context.Context, ids []runID) ([]manifest, error) {
	runs := make([]manifest, len(ids))
	return runs, runConcurrently(ctx, len(ids), func(ctx context.Context, index int) (err error) {
		runs[index], err = a.readManifest(ctx, ids[index])
		return err
	})
}

func (a *Archive) readWriters(ctx context.Context, cut Cut) (writers Writers, err error) {
	if cut.WritersName == "" {
		return Writers{}, nil
	}
	if err = a.readObject(ctx, cut.WritersName, &writers); errors.Is(err, bucket.ErrNotFound) {
		return Writers{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return writers, err
}

// Destination names the files of a cut that is being written.
type Destination struct {
	Sequence uint64
	// IsBase is set if Publisher.NeedsBase is.
	IsBase bool
}

func (d Destination) getRun() runID {
	if d.IsBase {
		return runID{baseLevel, d.Sequence}
	}
	return runID{cutLevel, d.Sequence}
}

// NewFileWriter returns a writer of files for the cut with sequence. The files of one cut must cover disjoint intervals of the ring.
func (a *Archive) NewFileWriter(sequence uint64) *FileWriter {
	return a.NewWriterFor(Destination{Sequence: sequence})
}

// NewWriterFor is NewFileWriter for a cut that may be a base.
func (a *Archive) NewWriterFor(destination Destination) *FileWriter {
	return datafile.NewWriter(a.bucket, destination.getRun().getFilePrefix(), a.limits)
}
