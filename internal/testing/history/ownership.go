package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// checkOwnership checks P8: an acquisition returns every write saved before it, a
// key changes owner only as the rules allow, and a scan fences and misses nothing, not even a write of unknown outcome that applies later.
func (k *keyHistory) checkOwnership(listings []Listing) error {
	if earlier, later := k.findReversal(func(_, later *savedVersion) bool {
		return later.write != nil && later.write.Kind.isAcquisition()
	}); later != nil {
		return fmt.Errorf("%w: %v misses %v", ErrOwnership, later, earlier)
	}
	var previous *savedVersion
	for index := range k.savedVersions {
		current := &k.savedVersions[index]
		if current.write == nil {
			continue
		}
		if previous != nil && !k.mayTakeOver(current.write, previous) {
			return fmt.Errorf("%w: %v took the key from %v", ErrOwnership, current, previous)
		}
		previous = current
	}
	for _, current := range k.listAppliedWrites() {
		for _, call := range k.adoptions {
			if err := k.checkAdoption(call, current); err != nil {
				return err
			}
		}
		for _, listing := range listings {
			if err := k.checkListing(listing, current); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayTakeOver reports whether write may be the next acknowledged one after previous.
func (k *keyHistory) mayTakeOver(write *Write, previous *savedVersion) bool {
	owner := previous.write.Writer
	if previous.write.Kind.clearsOwner() || k.adoptions.mayInherit(write.Writer.Name, owner, write.End) {
		return true
	}
	if write.Kind != Force && k.adoptions.separates(owner, write.Writer) {
		return slices.ContainsFunc(k.writes, func(other *Write) bool {
			return other != write && (other.Kind == Force || other.Kind.clearsOwner()) && k.mayFollow(other, previous, write.End)
		})
	}
	if owner.Name == write.Writer.Name && !write.Writer.IsFencedBy(owner) || owner.Name != write.Writer.Name && write.Kind == Force {
		return true
	}
	return k.mayLoseOwner(previous, write.End, write)
}

// mayLoseOwner reports whether a write other than ignored may have taken the key
// from the name that wrote owned, by deadline.
func (k *keyHistory) mayLoseOwner(owned *savedVersion, deadline time.Duration, ignored *Write) bool {
	return slices.ContainsFunc(k.writes, func(write *Write) bool {
		isTakeover := write.Writer.Name != owned.write.Writer.Name &&
			(write.Kind == Force || k.adoptions.mayInherit(write.Writer.Name, owned.write.Writer, deadline))
		return write != ignored && (isTakeover || write.Kind.clearsOwner()) && k.mayFollow(write, owned, deadline)
	})
}

func (k *keyHistory) checkListing(listing Listing, saved *savedVersion) error {
	write := saved.write
	isPredecessor := write.Writer.IsFencedBy(listing.Writer)
	if isPredecessor && write.Start > listing.End {
		return fmt.Errorf("%w: %v began after the scan of epoch %d ended at %v", ErrOwnership, write, listing.Writer.Epoch, listing.End)
	}
	isCovered := isPredecessor || write.Writer == listing.Writer && write.Outcome == Saved && write.End < listing.Start
	if isCovered && !write.Kind.clearsOwner() && strings.HasPrefix(k.name, listing.Prefix) &&
		!slices.Contains(listing.Keys, k.name) && !k.mayLoseOwner(saved, listing.End, nil) {
		return fmt.Errorf("%w: the scan of epoch %d (%v to %v) misses %v", ErrOwnership, listing.Writer.Epoch, listing.Start, listing.End, write)
	}
	return nil
}
