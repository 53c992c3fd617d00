package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ErrSuperseded reports that another coordinator has published the cut.
var ErrSuperseded = errors.New("another coordinator has published this cut")

// Draft is a cut whose files are stored.
type Draft struct {
	Incarnation uint64
	Number      [2]uint64
	// Time is a result of time.Now, from after all snapshots were opened.
	Time time.Time
	Writers
	LastWriterEpoch, FirstGeneration uint64
	Files                            []File
	// Age is that of the cut, if Progress has clocks. Otherwise it is the result of Publisher.GetAge.
	Age time.Duration
	// The cut is incomplete if Progress has stale slots.
	Progress Progress
}

// Publisher appends cuts to an archive. It is not safe for concurrent use, and is invalid after an error.
type Publisher struct {
	archive *Archive
	last    Cut
	writers Writers
	// ageTime is when the archive had the age of last.
	ageTime time.Time
	// damagedCuts are those that p has taken into account.
	damagedCuts []uint64
	// intact is the newest complete cut that is not known to be damaged.
	intact Cut
	// lastComplete is the Cut.LastComplete of the next cut.
	lastComplete uint64
	progress     Progress
	needsBase    bool
}

// NewPublisher returns a Publisher that continues after the newest cut. It checks the end of the chain, which a bucket is the most likely to have lost.
func (a *Archive) NewPublisher(ctx context.Context) (*Publisher, error) {
	err := a.checkDescriptor(ctx)
	if err == nil {
		_, err = a.markDamage(ctx, (*catalog).planLastCuts, nil)
	}
	if err != nil {
		return nil, err
	}
	var publisher *Publisher
	err = a.useCatalog(ctx, func(current *catalog) (_ uint64, err error) {
		publisher = &Publisher{archive: a, ageTime: time.Now(), damagedCuts: current.damagedCuts, lastComplete: current.newest}
		if publisher.intact, err = current.findIntactCut(ctx); err != nil || current.newest == 0 {
			return 0, err
		}
		if current.isMarkedDamaged(current.newest) {
			return 0, publisher.loadDamagedChain(ctx, current)
		}
		return current.newest, publisher.loadChain(ctx, current)
	})
	return publisher, err
}

func (p *Publisher) loadChain(ctx context.Context, current *catalog) error {
	run, err := p.archive.readManifest(ctx, runID{cutLevel, current.newest})
	if err != nil {
		return err
	}
	if p.last, p.progress = run.Cut, run.Progress; p.last.IsIncomplete {
		p.lastComplete = p.last.LastComplete
	}
	p.writers, err = p.archive.readWriters(ctx, p.last)
	return err
}

// loadDamagedChain takes from the newest readable manifest what a base must continue: the age, the incarnation and the clock's interval.
func (p *Publisher) loadDamagedChain(ctx context.Context, current *catalog) error {
	points := current.listPoints()
	for index := points.getLength() - 1; index >= 0 && p.last.Sequence == 0; index-- {
		cut, err := current.readCut(ctx, points.getSequence(index))
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		p.last = cut
	}
	if p.last.IsIncomplete && p.last.Sequence == current.newest {
		p.lastComplete = p.last.LastComplete
	}
	// No reader, also of 0.5, takes the next cut for a successor of one without an ID.
	p.last.Sequence, p.last.ID, p.last.WritersName, p.needsBase = current.newest, 0, "", true
	return nil
}

// findIntactCut returns the newest complete cut that is not known to be damaged, or the zero Cut.
func (c *catalog) findIntactCut(ctx context.Context) (Cut, error) {
	points := c.listPoints()
	for index := points.getLength() - 1; index >= 0; index-- {
		if c.isMarkedDamaged(points.getSequence(index)) {
			continue
		}
		switch cut, err := c.readCut(ctx, points.getSequence(index)); {
		case errors.Is(err, ErrDamaged):
		case err != nil || !cut.IsIncomplete:
			return cut, err
		default:
			index = min(index, points.findIndex(cut.LastComplete+1))
		}
	}
	return Cut{}, nil
}

// NeedsBase reports whether the last cut cannot be restored. The next draft must then have every key, in files for a Destination with IsBase.
func (p *Publisher) NeedsBase() bool { return p.needsBase }

// GetIntactCut returns the newest complete cut that p does not know to be damaged, or the zero Cut.
func (p *Publisher) GetIntactCut() Cut { return p.intact }

// GetDestination returns where the files of the next cut belong.
func (p *Publisher) GetDestination() Destination {
	return Destination{Sequence: p.last.Sequence + 1, IsBase: p.NeedsBase()}
}

// GetLastCut returns the newest cut that p knows.
func (p *Publisher) GetLastCut() Cut { return p.last }

// GetProgress returns that of the last cut.
func (p *Publisher) GetProgress() Progress { return p.progress }

// GetAge returns the age, by the clock of this process, of a cut at cutTime.
func (p *Publisher) GetAge(cutTime time.Time) time.Duration {
	return p.last.Age + max(0, cutTime.Sub(p.ageTime))
}

// Publish makes draft the cut after the last. After any error but ErrSuperseded that may have happened, so its files must stay.
func (p *Publisher) Publish(ctx context.Context, draft Draft) (Cut, error) {
	cut := Cut{
		Sequence: p.last.Sequence + 1, ID: mathrand.Uint64(), PreviousID: p.last.ID, Incarnation: draft.Incarnation, Number: draft.Number,
		Time: draft.Time.UTC(), ClockStart: p.last.ClockStart, Age: p.GetAge(draft.Time), WritersName: p.last.WritersName,
		LastWriterEpoch: draft.LastWriterEpoch, FirstGeneration: draft.FirstGeneration,
	}
	if len(draft.Progress.Clocks) > 0 {
		cut.Age = draft.Age
	}
	if len(draft.Progress.Stale) > 0 {
		cut.IsIncomplete, cut.LastComplete = true, p.lastComplete
	}
	if cut.ClockStart == 0 || cut.Time.Before(p.last.Time) {
		cut.ClockStart = cut.Sequence
	}
	writers := draft.Writers
	writers.Adoptions = slices.SortedStableFunc(slices.Values(draft.Adoptions), func(first, second record.Adoption) int { return strings.Compare(first.Name, second.Name) })
	if !slices.Equal(writers.Adoptions, p.writers.Adoptions) || !slices.Equal(writers.RetiredNames, p.writers.RetiredNames) {
		cut.WritersName = writersDirectory + "/" + formatSequence(cut.Sequence) + "-" + rand.Text()
		if err := createObject(ctx, p.archive.bucket, cut.WritersName, writers); err != nil && !errors.Is(err, bucket.ErrExists) {
			return Cut{}, err
		}
	}
	if err := p.appendCut(ctx, cut, draft.Files, draft.Progress); err != nil {
		return Cut{}, fmt.Errorf("publish cut %d: %w", cut.Sequence, err)
	}
	p.last, p.progress, p.writers, p.ageTime, p.needsBase = cut, draft.Progress, writers, draft.Time, false
	if !cut.IsIncomplete {
		p.intact, p.lastComplete = cut, cut.Sequence
	}
	return cut, nil
}

// appendCut checks what cut relies on twice: before, so that a bucket which was rolled back keeps an intact chain,
// and afterwards, so that no cut counts as published if the rollback came in between.
func (p *Publisher) appendCut(ctx context.Context, cut Cut, files []File, progress Progress) error {
	before, beforeContext := errgroup.WithContext(ctx)
	before.Go(func() error { return p.archive.checkDescriptor(beforeContext) })
	p.startChecks(beforeContext, before, files)
	err := before.Wait()
	if err == nil {
		err = p.createManifests(ctx, cut, files, progress)
	}
	if errors.Is(err, bucket.ErrExists) {
		return ErrSuperseded
	} else if err != nil {
		return err
	}
	var current horizons
	var after errgroup.Group
	after.Go(func() (err error) {
		current, err = p.archive.readHorizons(ctx)
		return err
	})
	after.Go(func() error {
		return createEmptyObject(ctx, p.archive.bucket, runID{cutLevel, cut.Sequence}.getManifestName()+receiptSuffix)
	})
	p.startChecks(ctx, &after, files)
	if err = after.Wait(); cut.Sequence <= current.getLastObsoleteCut() {
		return ErrSuperseded
	}
	for _, sequence := range current.damagedCuts {
		if err == nil && !slices.Contains(p.damagedCuts, sequence) {
			err = fmt.Errorf("%w from cut %d on", ErrDamaged, sequence)
		}
	}
	return err
}

// startChecks makes group fail unless the bucket has files, and the cut that they continue.
func (p *Publisher) startChecks(ctx context.Context, group *errgroup.Group, files []File) {
	group.Go(func() error { return p.archive.CheckStoredFiles(ctx, p.GetDestination(), files) })
	if p.last.Sequence == 0 || p.NeedsBase() {
		return
	}
	group.Go(func() error {
		err := p.archive.CheckCut(ctx, p.last.Sequence, p.last.ID)
		if errors.Is(err, ErrDamaged) {
			if isTrusted, readError := p.archive.isCutTrusted(ctx, p.last.Sequence+1); !isTrusted {
				return cmp.Or(readError, ErrSuperseded)
			}
		}
		return err
	})
}

// createManifests stores a base after its cut, since only the creation of that decides between two coordinators.
func (p *Publisher) createManifests(ctx context.Context, cut Cut, files []File, progress Progress) error {
	if !p.NeedsBase() {
		return p.archive.createManifest(ctx, manifest{Level: cutLevel, After: p.last.Sequence, Cut: cut, Files: files, Progress: progress})
	}
	// The mark keeps every merge from reaching back past the base, whose cut lists no deletes.
	p.damagedCuts = append(p.damagedCuts, p.last.Sequence)
	if err := createEmptyObject(ctx, p.archive.bucket, getHorizonName(p.last.Sequence, damagedSuffix)); err != nil {
		return err
	}
	if err := p.archive.createManifest(ctx, manifest{Level: cutLevel, After: cut.Sequence, Cut: cut, Progress: progress}); err != nil {
		return err
	}
	return p.archive.createManifest(ctx, manifest{Level: baseLevel, Cut: cut, Files: files})
}
