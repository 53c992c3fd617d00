package history

import (
	"fmt"
	"time"
)

// CheckArchivedCuts checks the consecutive cuts of an archive. Each has only writes that were issued by its End and not refused.
// It must reflect every write that was saved before its Start, the cut before it, and what the client of each of its writes
// had saved or read before that write.
func (h *History) CheckArchivedCuts(cuts []Cut) error {
	keys := h.splitByKey()
	// archivedVersions has the newest version of each key in the cuts so far.
	archivedVersions := map[string]*savedVersion{}
	for _, cut := range cuts {
		var sources []*Write
		for _, key := range keys {
			source, err := key.findCutWrite(cut)
			if err != nil {
				return fmt.Errorf("key %q: %w", key.name, err)
			}
			if source != nil {
				sources = append(sources, source)
			}
		}
		for _, key := range keys {
			err := key.checkCutReflects(cut, key.findNewestVersion(cut.Start), "was saved before its start")
			if err == nil {
				err = key.checkCutReflects(cut, archivedVersions[key.name], "an earlier cut has")
			}
			for index := 0; index < len(sources) && err == nil; index++ {
				source := sources[index]
				if bound := key.findNewestKnownTo(source.Client, source.Start); !key.isReflected(cut, bound) {
					err = key.checkCutReflects(cut, bound, fmt.Sprintf("%s knew before its %v to key %q", source.Client, source, source.Key))
				}
			}
			if err != nil {
				return err
			}
			if held, archived := cut.Records[key.name], archivedVersions[key.name]; archived == nil || held.Version.Compare(archived.version) > 0 {
				archivedVersions[key.name] = &savedVersion{version: held.Version, content: held.Content, knownAt: cut.End}
			}
		}
	}
	return nil
}

func (k *keyHistory) isReflected(cut Cut, bound *savedVersion) bool {
	held := cut.Records[k.name]
	return k.reflects(held.Content, held.Version, cut.End, bound)
}

// checkCutReflects fails unless cut has bound, which may be nil, or something newer. reason ends the sentence about bound.
func (k *keyHistory) checkCutReflects(cut Cut, bound *savedVersion, reason string) error {
	if k.isReflected(cut, bound) {
		return nil
	}
	held := cut.Records[k.name]
	return fmt.Errorf("key %q: %w: the cut from %v to %v has %v at version %v, and lacks %v, which %s",
		k.name, ErrInconsistentCut, cut.Start, cut.End, held.Content, held.Version, bound, reason)
}

// findNewestKnownTo returns the newest version that client had saved or read before deadline, or nil.
func (k *keyHistory) findNewestKnownTo(client string, deadline time.Duration) (newest *savedVersion) {
	consider := func(known *savedVersion) {
		if known != nil && (newest == nil || known.version.Compare(newest.version) > 0) {
			newest = known
		}
	}
	for _, write := range k.writes {
		if write.Client == client && write.Outcome == Saved && write.End < deadline {
			consider(k.findVersion(write.Version))
		}
	}
	for _, read := range k.reads {
		if read.Client == client && read.End < deadline {
			consider(k.findVersion(read.Version))
		}
	}
	return newest
}
