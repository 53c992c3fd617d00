package writers

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// markerPrefix starts the key of each marker, which continues with a hash of the name, the {tag} of the marked key and a hash of the marker.
	markerPrefix = "outbox/ringkv-blocked/"
	// minCompactedMarkers is the growth of a markerSet below which it is not compacted.
	minCompactedMarkers = 1024
	// maxMarkerCalls bounds the concurrent writes of one call, and maxMarkerReadKeys the keys of one read.
	maxMarkerCalls    = 256
	maxMarkerReadKeys = 1024
	// maxLoadedTags bounds markerSet.loadedTags.
	maxLoadedTags = 1 << 16
	// markerRetryDelay follows a failed listing.
	markerRetryDelay = time.Second
	// markerCompactionTimeout bounds the delay that a compaction adds to a command or a close.
	markerCompactionTimeout = 2 * time.Second
)

// markerKind is the reason for a marker.
type markerKind string

const (
	// kindDelivery marks an address with a delivered message, whose acknowledgement may be lost.
	kindDelivery markerKind = "delivery"
	// kindProtection marks a key of a commit with mail, which a repeated write could undo.
	kindProtection markerKind = "protection"
)

// marker makes the next writer of a name block key.
type marker struct {
	kind markerKind
	key  string
}

type markerState struct {
	version ringkv.Version
	// isDurable is set from this writer's save of the marker until its attempt to delete it. No other writer deletes that version.
	isDurable bool
	// isInherited is set if only an earlier writer has saved it.
	isInherited bool
}

// markerSet has the markers of one writer's name. They are keys without an owner, so the name's next writer finds them at any agent. Each is
// in the range of the key that it marks, so an outage holds up only its own tags. It is safe for concurrent use.
type markerSet struct {
	client *ringkv.Client
	// prefix starts the keys of the name's markers, and their values start with authorID if this writer has saved them.
	name, prefix, authorID string
	// onInherit gets each marker of an earlier writer once, before loadTag returns for its tag.
	onInherit func([]marker)
	// stopListing ends listMarkers, and isListed is set once that has succeeded.
	stopListing context.CancelFunc
	isListed    atomic.Bool
	// hasFailedLoad is set once loadTag has failed.
	hasFailedLoad atomic.Bool

	// compaction is held for reading during addMarkers, and is taken before mutex.
	compaction sync.RWMutex
	mutex      sync.Mutex
	states     map[marker]markerState
	// compactedCount is the number of markers that the last compaction has left, or that were inherited since.
	compactedCount int
	// Until isListed, inherited has the arguments of onInherit, and loadedTags the tags that need no further read.
	inherited  map[marker]bool
	loadedTags map[string]bool
}

func newMarkerSet(cluster *ringkv.Client, name string, onInherit func([]marker)) *markerSet {
	digest := sha256.Sum256([]byte(name))
	return &markerSet{
		client: cluster, name: name, prefix: fmt.Sprintf("%s%x/", markerPrefix, digest[:12]), authorID: newLogID(), onInherit: onInherit, stopListing: func() {},
		states: map[marker]markerState{}, inherited: map[marker]bool{}, loadedTags: map[string]bool{},
	}
}

func (s *markerSet) getTagPrefix(tag string) string { return s.prefix + "{" + tag + "}/" }

func (s *markerSet) getKey(m marker) string {
	digest := sha256.Sum256([]byte(m.key))
	return fmt.Sprintf("%s%s-%x", s.getTagPrefix(ring.GetTag(m.key)), m.kind, digest[:16])
}

// listMarkers loads the markers of all tags, and repeats that until it succeeds, ctx ends or writer stops.
func (s *markerSet) listMarkers(ctx context.Context, writer *ringkv.Writer) {
	for s.loadPrefix(ctx, s.prefix) != nil {
		select {
		case <-time.After(markerRetryDelay):
		case <-ctx.Done():
			return
		case <-writer.Done():
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isListed.Store(true)
	s.inherited, s.loadedTags = nil, nil
}

// loadTag returns nil once onInherit has had the markers of tag. After a failure it waits for a tenth of timeout, since its callers are pipelines.
func (s *markerSet) loadTag(ctx context.Context, timeout time.Duration, tag string) error {
	s.mutex.Lock()
	isLoaded := s.isListed.Load() || s.loadedTags[tag]
	s.mutex.Unlock()
	// No commit with mail has a longer tag.
	if isLoaded || len(tag) > ringkv.MaxAddressBytes {
		return nil
	}
	if s.hasFailedLoad.Load() {
		timeout /= 10
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := s.loadPrefix(ctx, s.getTagPrefix(tag)); err != nil && !s.isListed.Load() {
		s.hasFailedLoad.Store(true)
		return fmt.Errorf("%w: the blocked keys of the tag %.64q are unknown: %s", ringkv.ErrUnavailable, tag, err.Error())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.loadedTags) == maxLoadedTags {
		clear(s.loadedTags)
	}
	if !s.isListed.Load() {
		s.loadedTags[tag] = true
	}
	return nil
}

// loadPrefix finds every marker under prefix that was saved before the call.
func (s *markerSet) loadPrefix(ctx context.Context, prefix string) error {
	var keys []string
	for item, err := range client.GetTarget(s.client).ScanSavedKeys(ctx, prefix) {
		if err != nil {
			return err
		}
		keys = append(keys, item.Key)
	}
	for chunk := range slices.Chunk(keys, maxMarkerReadKeys) {
		items, err := s.client.GetMany(ctx, chunk...)
		if err != nil {
			return err
		}
		s.inheritMarkers(items)
	}
	return nil
}

func (s *markerSet) inheritMarkers(items []ringkv.Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var markers []marker
	for _, item := range items {
		fields := strings.SplitN(string(item.Value), " ", 3)
		if s.isListed.Load() || len(fields) < 3 || fields[0] == s.authorID {
			continue
		}
		if found := (marker{markerKind(fields[1]), fields[2]}); s.getKey(found) == item.Key && !s.inherited[found] {
			s.inherited[found], s.states[found], markers = true, markerState{version: item.Version, isInherited: true}, append(markers, found)
		}
	}
	if s.compactedCount += len(markers); len(markers) > 0 {
		s.onInherit(markers)
	}
}

// addMarkers returns nil once each of keys has a saved marker of kind. Their tags must be loaded.
func (s *markerSet) addMarkers(ctx context.Context, kind markerKind, keys []string) error {
	s.compaction.RLock()
	defer s.compaction.RUnlock()
	missing := map[marker]bool{}
	s.mutex.Lock()
	for _, key := range keys {
		if added := (marker{kind, key}); !s.states[added].isDurable {
			missing[added] = true
		}
	}
	s.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(maxMarkerCalls)
	for added := range missing {
		group.Go(func() error { return s.saveMarker(ctx, added) })
	}
	err := group.Wait()
	if errors.Is(err, ringkv.ErrOutcomeUnknown) {
		// The command that needs the markers has done nothing.
		return fmt.Errorf("%w: %s", ringkv.ErrUnavailable, err.Error())
	}
	return err
}

func (s *markerSet) saveMarker(ctx context.Context, added marker) error {
	value := fmt.Appendf(nil, "%s %s %s", s.authorID, added.kind, added.key)
	item, err := s.client.Update(ctx, s.getKey(added), func(ringkv.Item) ([]byte, error) { return value, nil })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && (!s.states[added].isDurable || item.Version.Compare(s.states[added].version) > 0) {
		s.states[added] = markerState{version: item.Version, isDurable: true}
	}
	return err
}

func (s *markerSet) listHeldMarkers() []marker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.states))
}

func (s *markerSet) isDueForCompaction() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.states) > 2*s.compactedCount+minCompactedMarkers
}

// compactMarkers deletes the markers that selectNeeded omits, and the inherited ones whose keys the name does not own. A marker
// that it fails to delete only blocks a key needlessly. It does nothing unless isFinal or isDueForCompaction.
func (s *markerSet) compactMarkers(isFinal bool, selectNeeded func([]marker) map[marker]bool) error {
	if !isFinal && !s.isDueForCompaction() {
		return nil
	}
	s.compaction.Lock()
	defer s.compaction.Unlock()
	if !isFinal && !s.isDueForCompaction() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), markerCompactionTimeout)
	defer cancel()
	s.mutex.Lock()
	states := maps.Clone(s.states)
	s.mutex.Unlock()
	var (
		group     errgroup.Group
		isNeeded  = selectNeeded(slices.Collect(maps.Keys(states)))
		inherited []marker
	)
	group.SetLimit(maxMarkerCalls)
	startDelete := func(deleted marker) {
		group.Go(func() error { return s.deleteMarker(ctx, deleted, states[deleted].version) })
	}
	for held, state := range states {
		if !isNeeded[held] {
			startDelete(held)
		} else if state.isInherited {
			inherited = append(inherited, held)
		}
	}
	for _, held := range inherited {
		group.Go(func() error {
			item, err := s.client.Get(ctx, held.key)
			if err != nil || item.Owner == s.name {
				return err
			}
			return s.deleteMarker(ctx, held, states[held].version)
		})
	}
	err := group.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.compactedCount = len(s.states)
	return err
}

// deleteMarker leaves a later version, which a successor of the writer may need.
func (s *markerSet) deleteMarker(ctx context.Context, deleted marker, version ringkv.Version) error {
	_, err := s.client.CompareAndDelete(ctx, s.getKey(deleted), version)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && !errors.Is(err, ringkv.ErrConflict) {
		s.states[deleted] = markerState{version: version, isInherited: s.states[deleted].isInherited}
		return err
	}
	delete(s.states, deleted)
	return nil
}
