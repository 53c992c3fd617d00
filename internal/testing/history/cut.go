package history

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ErrInconsistentCut is the error that CheckCuts wraps.
var ErrInconsistentCut = errors.New("backup is no consistent cut")

// CutRecord is what a Cut has for one key.
type CutRecord struct {
	Content Content
	Version record.Version
}

// Cut is the contents of one complete backup.
type Cut struct {
	// Start and End bound the call that took the cut, which was read later.
	Start, End time.Duration
	// Records lacks the keys that have neither value nor owner.
	Records map[string]CutRecord
}

// CheckCuts checks that each of cuts has only writes that were issued by its End and not
// refused. It must also reflect every write that was saved before its Start, or before
// any of its own writes was issued.
func (h *History) CheckCuts(cuts []Cut) error {
	keys := h.splitByKey()
	for _, cut := range cuts {
		lastIssue, cause := cut.Start, "its start"
		for _, key := range keys {
			source, err := key.findCutWrite(cut)
			if err != nil {
				return fmt.Errorf("key %q: %w", key.name, err)
			}
			if source != nil && source.Start > lastIssue {
				lastIssue, cause = source.Start, fmt.Sprintf("its %v to key %q", source, key.name)
			}
		}
		for _, key := range keys {
			held, bound := cut.Records[key.name], key.findNewestVersion(lastIssue)
			if !key.reflects(held.Content, held.Version, cut.End, bound) {
				return fmt.Errorf("key %q: %w: the cut from %v to %v has %v at version %v, and lacks %v, which was saved before %s",
					key.name, ErrInconsistentCut, cut.Start, cut.End, held.Content, held.Version, bound, cause)
			}
		}
	}
	return nil
}

// findCutWrite returns the write that cut has for the key, or nil if that is unknown.
func (k *keyHistory) findCutWrite(cut Cut) (*Write, error) {
	held := cut.Records[k.name]
	source, known := k.writesByValue[held.Content.Value], k.findVersion(held.Version)
	switch {
	case known != nil && known.content != held.Content:
		return nil, fmt.Errorf("%w: the cut has %v in place of %v", ErrInconsistentCut, held.Content, known)
	case known != nil && known.write != nil:
		source = known.write
	case !held.Content.Found:
		return nil, nil
	}
	if source == nil || source.Outcome == Refused || source.Start > cut.End {
		return nil, fmt.Errorf("%w: the cut that was taken by %v has %v, from the write %v", ErrInconsistentCut, cut.End, held.Content, source)
	}
	return source, nil
}
