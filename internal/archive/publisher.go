package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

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
}

// Publisher appends cuts to an archive. It is not safe for concurrent use, and is invalid after an error.
type Publisher struct {
	archive *Archive
	last    Cut
	writers Writers
	// ageTime is when the archive had the age of last.
	ageTime time.Time
}

// NewPublisher returns a Publisher that continues after the newest cut.
func (a *Archive) NewPublisher(ctx context.Context) (*Publisher, error) {
	publisher := &Publisher{archive: a, ageTime: time.Now()}
	err := a.useCatalog(ctx, func(current *catalog) (_ uint64, err error) {
		if current.newest > 0 {
			publisher.last, err = current.readCut(ctx, current.newest)
		}
		if err == nil {
			publisher.writers, err = a.readWriters(ctx, publisher.last)
		}
		return current.newest, err
	})
	return publisher, err
}

// GetLastCut returns the newest cut that p knows.
func (p *Publisher) GetLastCut() Cut { return p.last }

// Publish makes draft the cut after the last. After any error but ErrSuperseded that may have happened, so its files must stay.
func (p *Publisher) Publish(ctx context.Context, draft Draft) (Cut, error) {
	cut := Cut{
		Sequence: p.last.Sequence + 1, ID: mathrand.Uint64(), PreviousID: p.last.ID, Incarnation: draft.Incarnation, Number: draft.Number,
		Time: draft.Time.UTC(), ClockStart: p.last.ClockStart, Age: p.last.Age + max(0, draft.Time.Sub(p.ageTime)), WritersName: p.last.WritersName,
		LastWriterEpoch: draft.LastWriterEpoch, FirstGeneration: draft.FirstGeneration,
	}
	if cut.Sequence == 1 || cut.Time.Before(p.last.Time) {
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
	err := p.archive.createManifest(ctx, manifest{Level: cutLevel, After: p.last.Sequence, Cut: cut, Files: draft.Files})
	if errors.Is(err, bucket.ErrExists) {
		err = ErrSuperseded
	}
	if err == nil {
		var isTrusted bool
		if isTrusted, err = p.archive.isCutTrusted(ctx, cut.Sequence); err == nil && !isTrusted {
			err = ErrSuperseded
		}
	}
	if err != nil {
		return Cut{}, fmt.Errorf("publish cut %d: %w", cut.Sequence, err)
	}
	p.last, p.writers, p.ageTime = cut, writers, draft.Time
	return cut, nil
}
