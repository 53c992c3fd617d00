package cache

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

var simulatedPrefixes = []string{"a", "ab", "abc", "b", "c"}

// simulation interleaves reads, loads, watches, expiries and evictions, as the goroutines of Cache do, beside a view that only counts references.
type simulation struct {
	t       *testing.T
	random  *rand.Rand
	entries entries
	// keyCounts and prefixCounts are the view's references.
	keyCounts, prefixCounts map[string]int
	loads                   [][]string
	holds                   []*Prefix
	// served has the keys that a read has served since they were last evicted.
	served map[string]bool
	// batch is the expiry in progress, which has finished roundCount rounds. watching is nil between those.
	batch      expiry
	roundCount int
	watching   []string
}

func (s *simulation) pickKey() string {
	return fmt.Sprint(simulatedPrefixes[s.random.IntN(len(simulatedPrefixes))], s.random.IntN(40))
}

func (s *simulation) addReferences(keys []string) []string {
	for _, key := range keys {
		s.keyCounts[key]++
	}
	return keys
}

func (s *simulation) release(released references) {
	for counts, names := range map[*map[string]int][]string{&s.keyCounts: released.keys, &s.prefixCounts: released.prefixes} {
		for _, name := range names {
			require.Positive(s.t, (*counts)[name], "%q has no reference", name)
			if (*counts)[name]--; (*counts)[name] == 0 {
				delete(*counts, name)
			}
		}
	}
}

func (s *simulation) readKey() {
	key := s.pickKey()
	if !s.entries.index.markUsed(hashKey(key)) && !s.entries.isCached(key) {
		s.loads = append(s.loads, s.addReferences([]string{key, s.pickKey()}))
		return
	}
	s.entries.addCoveredKey(key)
	s.served[key] = true
}

func (s *simulation) finishLoad() {
	index := s.random.IntN(len(s.loads))
	keys := s.loads[index]
	if s.loads = slices.Delete(s.loads, index, index+1); s.random.IntN(3) == 0 {
		s.release(references{keys: keys})
		return
	}
	s.release(s.entries.addLoadedKeys(keys))
	s.served[keys[0]] = true
}

func (s *simulation) advanceExpiry() {
	switch {
	case s.batch == nil:
		s.batch, s.roundCount = s.entries.startExpiry(time.Time{}), 0
	case s.roundCount == 2:
		s.release(s.entries.finishExpiry(s.batch))
		s.batch = nil
	case s.watching == nil:
		s.watching = s.addReferences(append([]string{}, s.entries.listExpiringKeys(s.batch)...))
	case s.random.IntN(4) == 0:
		s.release(references{keys: s.watching})
		s.batch.setState(prefixOpen)
		s.batch, s.watching = nil, nil
	default:
		s.release(s.entries.addLoadedKeys(s.watching))
		s.batch.setState(prefixClosing)
		s.watching, s.roundCount = nil, s.roundCount+1
	}
}

// forgetEvictedKeys follows the only events that may uncache a served key.
func (s *simulation) forgetEvictedKeys() {
	maps.DeleteFunc(s.served, func(key string, _ bool) bool { return !s.entries.index.contains(hashKey(key)) })
}

func (s *simulation) runStep() {
	switch choice := s.random.IntN(40); {
	case choice < 16:
		s.readKey()
	case choice < 24 && len(s.loads) > 0:
		s.finishLoad()
	case choice == 24:
		name := simulatedPrefixes[s.random.IntN(len(simulatedPrefixes))]
		s.prefixCounts[name]++
		held, surplus := s.entries.holdPrefix(name, nil)
		s.release(surplus)
		s.holds = append(s.holds, held)
	case choice < 27 && len(s.holds) > 0:
		s.entries.releasePrefix(s.holds[0], time.Time{}.Add(time.Duration(s.random.IntN(4)/3)))
		s.holds = s.holds[1:]
	case choice == 27:
		evicted, _ := s.entries.evictBatch(1 + s.random.IntN(12))
		s.release(evicted)
		s.forgetEvictedKeys()
	case choice == 28 && len(s.holds) > 2 && !s.holds[0].IsDropped():
		s.entries.removePrefix(s.holds[0])
		s.release(references{prefixes: []string{s.holds[0].name}})
		s.forgetEvictedKeys()
	case choice > 30:
		s.advanceExpiry()
	}
}

// checkServedKeys requires that each stays in the view if every load in progress fails.
func (s *simulation) checkServedKeys() {
	loading := slices.Concat(append(slices.Clone(s.loads), s.watching)...)
	for key := range s.served {
		count := s.keyCounts[key]
		for _, other := range loading {
			if other == key {
				count--
			}
		}
		if count == 0 && !slices.ContainsFunc(simulatedPrefixes, func(name string) bool { return s.prefixCounts[name] > 0 && strings.HasPrefix(key, name) }) {
			s.t.Fatalf("key %q was served and not evicted, but has left the view", key)
		}
	}
}

func TestSimulatedCacheKeepsEachServedKeyUntilItsEviction(t *testing.T) {
	for seed := range testutil.GetSeedCount(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), keyCounts: map[string]int{}, prefixCounts: map[string]int{}, served: map[string]bool{}}
			s.entries.initialize()
			for range 1000 {
				s.runStep()
				s.checkServedKeys()
			}
			s.release(references{keys: slices.Concat(append(s.loads, s.watching)...)})
			for _, held := range s.holds {
				s.entries.releasePrefix(held, time.Time{})
			}
			evicted, _ := s.entries.evictBatch(math.MaxInt)
			s.release(evicted)
			require.Empty(t, s.keyCounts)
			require.Empty(t, s.prefixCounts)
			e := &s.entries
			require.Equal(t, make([]int64, 7), []int64{e.usedBytes.Load(), e.readBytes.Load(), e.prefixCount.Load(), e.heldBytes, int64(e.index.count), int64(e.covered.Len()), int64(e.released.Len())})
		})
	}
}

func TestIndexMatchesASet(t *testing.T) {
	var index keyIndex
	index.resize(minCellCount)
	random, isUsed := rand.New(rand.NewPCG(1, 0)), map[keyHash]bool{}
	for step := range 200_000 {
		hash := hashKey(fmt.Sprint(random.IntN(2000)))
		wasUsed, isPresent := isUsed[hash]
		require.Equal(t, isPresent, index.contains(hash))
		// The set grows and shrinks in turns.
		switch isGrowing := step/20_000%2 == 0; {
		case isPresent && isGrowing:
			isUsed[hash] = index.markUsed(hash)
		case isPresent:
			require.Equal(t, wasUsed, index.clearUsed(hash))
			index.remove(hash)
			delete(isUsed, hash)
		case isGrowing:
			index.add(hash)
			isUsed[hash] = false
		}
	}
	require.Len(t, *index.cells.Load(), minCellCount)
}
