package view

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestUncollectedChangesStayWithinMaxBytes(t *testing.T) {
	const maxBytes = 50_000
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{MaxBytes: maxBytes})
	require.NoError(t, c.watchPrefix(v, "k/"))
	require.Empty(t, formatItems(v.Changes()))
	droppedCount := 0
	v.SetOnUnwatch(func(string, bool) { droppedCount++ })
	for round := range 20 {
		for _, key := range c.putKeys("k/"+strings.Repeat("x", 500+round), 20, nil) {
			c.Delete(key, "")
		}
		c.World.RunFor(11 * time.Second)
	}
	require.Zero(t, v.GetBytes())
	keyBytes := 0
	for item := range v.Changes() {
		keyBytes += len(item.Key)
	}
	require.LessOrEqual(t, keyBytes, maxBytes/4, "the set of changes is past its limit")
	require.Greater(t, droppedCount, 380)
	require.Zero(t, getFieldLength(v, "changes", "keysByPass"))
}

func TestUnwatchedKeysLeaveTheChangeSet(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{MaxBytes: 50_000})
	require.Empty(t, formatItems(v.Changes()))
	for round := range 40 {
		keys := c.putKeys(fmt.Sprint(round/2, "/"), 50, nil)
		require.NoError(t, c.watchKeys(v, keys...))
		v.Unwatch(keys)
	}
	require.Less(t, max(getFieldLength(v, "changes", "keys"), getFieldLength(v, "changes", "positions"), getFieldLength(v, "changes", "unreportedKeys")), 100)
}

func TestChangesYieldsACreatedAndDeletedKeyWithinTheLimit(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{MaxBytes: 4000})
	require.NoError(t, c.watchPrefix(v, "k/"))
	require.Empty(t, formatItems(v.Changes()))
	for range 10 {
		for _, key := range c.putKeys("k/", 5, nil) {
			c.Delete(key, "")
		}
		c.World.RunFor(11 * time.Second)
		require.Equal(t, 5, getFieldLength(v, "changes", "keys"))
	}
	require.Len(t, formatItems(v.Changes()), 5)
}

func TestCopyFromChangesStaysExactPastTheLimit(t *testing.T) {
	c, random := startDefaultClient(t, feed.Config{}), rand.New(rand.NewPCG(1, 0))
	v, copiedKeys := c.reader.NewView(Options{MaxBytes: 600}), map[string]bool{}
	require.NoError(t, c.watchPrefix(v, "k/"))
	changeKeys := func(roundCount int) {
		for range roundCount {
			for index := range 6 {
				if item, _ := v.Get(fmt.Sprint("k/", index)); item.Found && random.IntN(3) > 0 {
					c.Delete(item.Key, "")
				} else {
					c.Put(item.Key, nil)
				}
			}
			c.World.RunFor(11 * time.Second)
		}
	}
	copyChanges := func(afterItem func() (isDone bool)) {
		for item := range v.Changes() {
			if copiedKeys[item.Key] = true; !item.Found {
				delete(copiedKeys, item.Key)
			}
			if afterItem() {
				return
			}
		}
	}
	for range 20 {
		changeKeys(random.IntN(3))
		copyChanges(func() bool { changeKeys(random.IntN(2)); return random.IntN(6) == 0 })
		changeKeys(random.IntN(6))
		copyChanges(func() bool { return false })
		expectedKeys := map[string]bool{}
		for item := range v.Scan("") {
			expectedKeys[item.Key] = true
		}
		require.Equal(t, expectedKeys, copiedKeys)
	}
}

func TestTableShrinksAfterRemovals(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	keys := c.putKeys("{tag}/", 2000, nil)
	v := c.startView(keys...)
	v.Unwatch(keys)
	require.NoError(t, c.watchKeys(v, keys[0]))
	const minCellCount = 8
	require.Equal(t, minCellCount, getFieldLength(new(v.table.LookUp(keys[0])), "shard", "cells"))
}

func TestPassThatOverlapsACommitYieldsEachOfItsKeysOnce(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	keys := c.putKeys("{tag}/", 200, nil)
	v := c.startView(keys...)
	require.Len(t, formatItems(v.Changes()), len(keys))
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		for round := range 50_000 {
			v.publishLock.RunPublication(func() {
				for _, key := range []string{keys[round%100], keys[round%100+100]} {
					found := v.table.LookUp(key)
					value := fmt.Append(nil, round)
					header := record.Header{Version: record.Version{Generation: uint64(round + 1000)}, ValueLength: uint32(len(value))}
					replacement, _ := table.NewRecordEntry(&record.Record{Key: key, Header: header, Value: value}, 0)
					v.editor.ReplaceEntry(&found, replacement)
					v.findPartition(found.Tag).announceChange(found.Entry)
				}
			})
		}
	}()
	values := map[string]string{}
	for isLast := false; !isLast; {
		isLast = isDone.Load()
		isYielded := map[string]bool{}
		for item := range v.Changes() {
			require.False(t, isYielded[item.Key])
			isYielded[item.Key], values[item.Key] = true, string(item.Value)
		}
		for index := range 100 {
			require.Equal(t, values[keys[index]], values[keys[index+100]])
		}
	}
	require.Equal(t, readValue(v, keys[99]), values[keys[99]])
	require.Zero(t, getFieldLength(v, "changes", "keysByPass"))
}
