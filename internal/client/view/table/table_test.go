package table

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestTagHoldsTheSlot(t *testing.T) {
	for _, key := range []string{"", "plain", "a{b}c", "a{}c", "a{b", "{x}{y}"} {
		require.Equal(t, ring.HashKey(key), ComputeTag(key).GetSlot(), key)
	}
}

func TestChurnDoesNotLengthenSearches(t *testing.T) {
	var tested Table
	tested.Clear()
	random, present := rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	for step := range 200_000 {
		key := fmt.Sprint("{one shard}", random.IntN(1000)+step/100)
		if step%2 == 0 {
			key = "{one shard}rewatched"
		}
		found := tested.LookUp(key)
		require.Equal(t, present[key], found.Entry != nil)
		if present[key] = !present[key]; present[key] {
			tested.Insert(found.Tag, NewAbsentEntry(key, 0), State{})
		} else {
			found.Remove()
		}
	}
	probeCount, entryCount := 0, 0
	for found := range tested.ListEntries(ring.Span{Last: ring.SlotCount - 1}) {
		probeCount += 1 + (found.index-found.shard.getHomeIndex(found.Tag))&(len(found.shard.cells)-1)
		entryCount++
	}
	require.Less(t, probeCount, 2*entryCount)
	rewatched := tested.LookUp("{one shard}rewatched")
	require.Less(t, (rewatched.index-rewatched.shard.getHomeIndex(rewatched.Tag))&(len(rewatched.shard.cells)-1), 20)
}

func TestReadersAlwaysFindAKeyWhileOthersComeAndGo(t *testing.T) {
	var tested Table
	tested.Clear()
	addKey := func(key string) { tested.Insert(ComputeTag(key), NewAbsentEntry(key, 0), State{}) }
	var stableKeys []string
	for index := range 200 {
		addKey(fmt.Sprint("{one shard}churning", index))
		stableKeys = append(stableKeys, fmt.Sprint("{one shard}stable", index))
		addKey(stableKeys[index])
	}
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				key := stableKeys[index%len(stableKeys)]
				if found := tested.LookUp(key).Entry; found == nil || found.GetKey() != key {
					t.Errorf("key %q was not found", key)
					return
				}
			}
		})
	}
	for index := range 100_000 {
		removed := tested.LookUp(fmt.Sprint("{one shard}churning", index))
		removed.Remove()
		addKey(fmt.Sprint("{one shard}churning", index+200))
	}
	isStopped.Store(true)
	readers.Wait()
}
