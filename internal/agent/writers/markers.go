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
	// markerPrefix starts the key of each marker, which continues with a hash of the name, the {tag} of the marked address and a hash of it.
	markerPrefix = "outbox/ringkv-blocked/"
	// minCompactedMarkers is the growth of a markerSet below which it is not compacted.
	minCompactedMarkers = 1024
	// maxMarkerCalls bounds the concurrent writes of one call, and maxMarkerReadKeys the keys of one read.
	maxMarkerCalls    = 256
	maxMarkerReadKeys = 1024
	// maxLoadedTags bounds markerSet.loadedTags.
	maxLoadedTags = 1 << 16
	// markerRetryDelay follows a failed listing or save.
	markerRetryDelay = time.Second
	// markerCompactionTimeout bounds the delay that a compaction adds to a command or a close.
	markerCompactionTimeout = 2 * time.Second
)

type markerState struct {
	version ringkv.Version
	// isDurable is set from this writer's save of it until its attempt to delete it. No other writer deletes that version.
	isDurable bool
	// isInherited is set if only an earlier writer has saved it.
	isInherited bool
}

// markerSet has the markers of one writer's name. Each makes the name's next writer block an address with a delivered message, whose
// acknowledgement may be lost. They are keys without an owner, so that writer finds them at any agent. Each is saved before the
// delivery, and in the range of its address, so an outage holds up only its own tags. It is safe for concurrent use.
type markerSet struct {
	client *ringkv.Client
	// prefix starts the keys of the name's markers, and their values start with authorID if this writer has saved them.
	name, prefix, authorID string
	// onInherit gets the address of each marker of an earlier writer once, before loadTag returns for its tag.
	onInherit func([]string)
	// ctx ends the retries in the background. isListed is set once listMarkers has succeeded.
	ctx      context.Context
	cancel   context.CancelFunc
	isListed atomic.Bool

	// compaction is held for reading during saveDeliveryMarkers, and is taken before mutex.
	compaction sync.RWMutex
	mutex      sync.Mutex
	states     map[string]markerState
	// compactedCount is the number of markers that the last compaction has left, or that were inherited since.
	compactedCount int
	// Until isListed, inherited has the arguments of onInherit, and loadedTags the tags that need no further read.
	inherited  map[string]bool
	loadedTags map[string]bool
	// failedLoads has the error of each range in which loadTag has failed, until probeRange succeeds.
	failedLoads map[ring.Span]error
}

func newMarkerSet(cluster *ringkv.Client, name string, onInherit func([]string)) *markerSet {
	digest := sha256.Sum256([]byte(name))
	ctx, cancel := context.WithCancel(context.Background())
	return &markerSet{
		client: cluster, name: name, prefix: fmt.Sprintf("%s%x/", markerPrefix, digest[:12]), authorID: newLogID(), onInherit: onInherit, ctx: ctx, cancel: cancel,
		states: map[string]markerState{}, inherited: map[string]bool{}, loadedTags: map[string]bool{}, failedLoads: map[ring.Span]error{},
	}
}

func (s *markerSet) getTagPrefix(tag string) string { return s.prefix + "{" + tag + "}/" }

func (s *markerSet) getKey(address string) string {
	digest := sha256.Sum256([]byte(address))
	return fmt.Sprintf("%s%x", s.getTagPrefix(ring.GetTag(address)), digest[:16])
}

// waitForRetry returns false once markerSet.ctx has ended or writer has stopped.
func (s *markerSet) waitForRetry(writer *ringkv.Writer) bool {
	select {
	case <-time.After(markerRetryDelay):
		return true
	case <-s.ctx.Done():
	case <-writer.Done():
	}
	return false
}

// listMarkers loads the markers of all tags, and repeats that until it succeeds.
func (s *markerSet) listMarkers(writer *ringkv.Writer) {
	for s.loadPrefix(s.ctx, s.prefix) != nil {
		if !s.waitForRetry(writer) {
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isListed.Store(true)
	s.inherited, s.loadedTags = nil, nil
}

// loadTag returns nil once onInherit has had the markers of tag. Its callers are pipelines, so it
// fails at once in a range that has failed, and meanwhile waits for a tenth of timeout in the others.
func (s *markerSet) loadTag(ctx context.Context, writer *ringkv.Writer, timeout time.Duration, tag string) error {
	s.mutex.Lock()
	isLoaded := s.isListed.Load() || s.loadedTags[tag]
	s.mutex.Unlock()
	// No commit with mail has a longer tag.
	if isLoaded || len(tag) > ringkv.MaxAddressBytes {
		return nil
	}
	prefix := s.getTagPrefix(tag)
	span := client.GetTarget(s.client).FindSpan(s.client, prefix)
	s.mutex.Lock()
	err := s.failedLoads[span]
	if len(s.failedLoads) > 0 {
		timeout /= 10
	}
	s.mutex.Unlock()
	if err == nil {
		loadContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err = s.loadPrefix(loadContext, prefix); err != nil && ctx.Err() == nil {
			s.probeRange(writer, span, prefix, err)
		}
	}
	if err != nil && !s.isListed.Load() {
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

// probeRange keeps cause in failedLoads until a load of prefix, which is in span, has succeeded in the background.
func (s *markerSet) probeRange(writer *ringkv.Writer, span ring.Span, prefix string, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failedLoads[span] != nil {
		return
	}
	s.failedLoads[span] = cause
	go func() {
		for !s.isListed.Load() && s.loadPrefix(s.ctx, prefix) != nil {
			if !s.waitForRetry(writer) {
				return
			}
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.failedLoads, span)
	}()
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
	var addresses []string
	for _, item := range items {
		authorID, address, _ := strings.Cut(string(item.Value), " ")
		if !s.isListed.Load() && authorID != s.authorID && s.getKey(address) == item.Key && !s.inherited[address] {
			s.inherited[address], s.states[address], addresses = true, markerState{version: item.Version, isInherited: true}, append(addresses, address)
		}
	}
	if s.compactedCount += len(addresses); len(addresses) > 0 {
		s.onInherit(addresses)
	}
}

// selectMarked returns the set of those addresses that have a saved delivery marker.
func (s *markerSet) selectMarked(addresses []string) map[string]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isMarked := map[string]bool{}
	for _, address := range addresses {
		if s.states[address].isDurable {
			isMarked[address] = true
		}
	}
	return isMarked
}

// saveDeliveryMarkers returns nil once each of addresses has one. Their tags must have been loaded.
func (s *markerSet) saveDeliveryMarkers(ctx context.Context, timeout time.Duration, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s.compaction.RLock()
	defer s.compaction.RUnlock()
	missing := map[string]bool{}
	s.mutex.Lock()
	for _, address := range addresses {
		if !s.states[address].isDurable {
			missing[address] = true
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

func (s *markerSet) saveMarker(ctx context.Context, added string) error {
	value := []byte(s.authorID + " " + added)
	item, err := s.client.Update(ctx, s.getKey(added), func(ringkv.Item) ([]byte, error) { return value, nil })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && (!s.states[added].isDurable || item.Version.Compare(s.states[added].version) > 0) {
		s.states[added] = markerState{version: item.Version, isDurable: true}
	}
	return err
}

func (s *markerSet) listHeldMarkers() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.states))
}

func (s *markerSet) isDueForCompaction() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.states) > 2*s.compactedCount+minCompactedMarkers
}

// compactMarkers deletes the markers that selectNeeded omits, and the inherited ones whose address the name does not own.
// A marker that it fails to delete only blocks a key needlessly. It does nothing unless isFinal or isDueForCompaction.
func (s *markerSet) compactMarkers(isFinal bool, selectNeeded func([]string) map[string]bool) error {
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
		inherited []string
	)
	group.SetLimit(maxMarkerCalls)
	startDelete := func(deleted string) {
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
			if item, err := s.client.Get(ctx, held); err != nil || item.Owner == s.name {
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
func (s *markerSet) deleteMarker(ctx context.Context, deleted string, version ringkv.Version) error {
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
