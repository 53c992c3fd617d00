package archive

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
)

const (
	horizonDirectory = "horizons"
	thinnedSuffix    = "-thinned"
	expiredSuffix    = "-expired"
	damagedSuffix    = "-damaged"
	// announcedInfix precedes the suffix of a horizon that may rise at any time. It sorts before each suffix, so a listing has the announcement or the horizon.
	announcedInfix = "-announced"
)

// horizons say which objects are obsolete. They only rise, and are stored before any deletion.
//
// A paused coordinator can create a cut again after it was deleted, with other content. So a reader trusts the manifest
// of a cut only if the horizons that it reads afterwards are still below that cut.
// For example, a coordinator pauses before it publishes cut 70. Another publishes 70, and thinning later raises its horizon to 128 and
// deletes that manifest. The first one's creation of 70 now succeeds, but a reader finds the horizon 128, and ignores it.
type horizons struct {
	// thinned is the last cut whose own run is obsolete.
	thinned uint64
	// expired is the oldest base. Every earlier one is obsolete, and so is every other run up to it.
	expired uint64
	// damagedCuts ascends. No cut can be restored from one of them on, up to the next base after it.
	damagedCuts []uint64
}

// getLastObsoleteCut returns the cut after which every cut has its own run.
func (h horizons) getLastObsoleteCut() uint64 { return max(h.thinned, h.expired) }

func (a *Archive) readHorizons(ctx context.Context) (horizons, error) {
	return a.listHorizons(ctx, false)
}

func (a *Archive) listHorizons(ctx context.Context, includesAnnounced bool) (read horizons, err error) {
	for object, err := range a.bucket.List(ctx, horizonDirectory) {
		if err != nil {
			return horizons{}, err
		}
		sequence, suffix, _ := parseSequence(object.Name)
		if includesAnnounced {
			suffix = strings.TrimPrefix(suffix, announcedInfix)
		}
		switch suffix {
		case thinnedSuffix:
			read.thinned = max(read.thinned, sequence)
		case expiredSuffix:
			read.expired = max(read.expired, sequence)
		case damagedSuffix:
			read.damagedCuts = append(read.damagedCuts, sequence)
		}
	}
	return read, nil
}

// isCutTrusted reports whether the manifests of sequence and later cuts, as read or created before this call, are genuine. Zero names no cut.
func (a *Archive) isCutTrusted(ctx context.Context, sequence uint64) (bool, error) {
	if sequence == 0 {
		return true, nil
	}
	current, err := a.readHorizons(ctx)
	return err == nil && sequence > current.getLastObsoleteCut(), err
}

// raiseHorizon stores the sequence of the last of replacements under suffix, unless a repair holds the horizons. replacements has the runs
// that stand for what becomes obsolete, and may be empty. The new object sorts after the old one and is created before that is deleted,
// so a listing has at least one of them.
//
// A repair creates its hold, reads the announcements, deletes a run, and releases the hold. This announces, reads the holds, and then
// reads the replacements. So the repair finds the announcement, or this finds the hold, or the delete has ended before the last step.
func (a *Archive) raiseHorizon(ctx context.Context, suffix string, replacements []runID) error {
	if len(replacements) == 0 {
		return nil
	}
	sequence := replacements[len(replacements)-1].sequence
	// The first check only spares a repair a useless announcement.
	if isHeld, err := a.areHorizonsHeld(ctx); isHeld || err != nil {
		return err
	}
	if err := createEmptyObject(ctx, a.bucket, getHorizonName(sequence, announcedInfix+suffix)); err != nil {
		return err
	}
	if isHeld, err := a.areHorizonsHeld(ctx); isHeld || err != nil {
		return err
	}
	if _, err := a.readManifests(ctx, replacements); err != nil {
		return err
	}
	if err := createEmptyObject(ctx, a.bucket, getHorizonName(sequence, suffix)); err != nil {
		return err
	}
	for object, err := range a.bucket.List(ctx, horizonDirectory) {
		if listed, listedSuffix, _ := parseSequence(object.Name); err == nil &&
			(listed < sequence && listedSuffix == suffix || listed <= sequence && listedSuffix == announcedInfix+suffix) {
			err = a.bucket.Delete(ctx, horizonDirectory+"/"+object.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// createHorizonDirectory takes the block of horizonDirectory while a file system still has one. Listings of the horizons ignore its probe.
func createHorizonDirectory(ctx context.Context, target bucket.Bucket) error {
	name := getHorizonName(rand.Uint64(), "-probe")
	if err := createEmptyObject(ctx, target, name); err != nil {
		return err
	}
	return target.Delete(ctx, name)
}

func getHorizonName(sequence uint64, suffix string) string {
	return horizonDirectory + "/" + formatSequence(sequence) + suffix
}
