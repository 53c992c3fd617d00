package ringkv_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestCommit(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, ringkv.Config){
		"every kind of write":      testCommitKinds,
		"refused batches":          testRefusedBatches,
		"ownership":                testGroupOwnership,
		"order with plain writes":  testCommitOrder,
		"time to live":             testCommitWithTTL,
		"concurrent readers":       testConcurrentReaders,
		"group larger than a read": testLargeGroup,
	} {
		t.Run(name, func(t *testing.T) { test(t, config) })
	}
}

// newBatch returns a batch that puts value under each of keys.
func newBatch(value string, keys ...string) *ringkv.Batch {
	var batch ringkv.Batch
	for _, key := range keys {
		batch.Put(key, []byte(value))
	}
	return &batch
}

func listNumberedKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, prefix+strconv.Itoa(index))
	}
	return keys
}

// describeItems returns "value/owner" for each item.
func describeItems(items []ringkv.Item) (descriptions []string) {
	for _, item := range items {
		descriptions = append(descriptions, string(item.Value)+"/"+item.Owner)
	}
	return descriptions
}

func requireStored(t *testing.T, client *ringkv.Client, keys []string, expected ...string) {
	t.Helper()
	items, err := client.GetMany(t.Context(), keys...)
	require.NoError(t, err)
	require.Equal(t, expected, describeItems(items))
}

func testCommitKinds(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "kinds")
	keys := listNumberedKeys("{kinds}", 6)
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.WatchPrefix(t.Context(), "{kinds}"))
	require.NoError(t, writer.Commit(t.Context(), newBatch("old", keys[:4]...)))

	var batch ringkv.Batch
	buffer := []byte("first")
	batch.Put(keys[0], buffer)
	copy(buffer, "wrong")
	batch.Delete(keys[1])
	batch.Release(keys[2], []byte("final"))
	batch.Release(keys[3], nil)
	batch.Put(keys[4], []byte("kept"))
	batch.Release(keys[4], nil)
	batch.Delete(keys[5])
	batch.Put(keys[5], []byte("last"))
	future := writer.CommitAsync(&batch)
	batch.Reset()
	_, err = future.Wait(t.Context())
	require.NoError(t, err)

	expected := []string{"first/kinds", "/", "final/", "old/", "kept/", "last/kinds"}
	require.Equal(t, expected, describeItems(view.AppendItems(nil, keys...)))
	requireStored(t, client, keys, expected...)
	require.True(t, future.WasKeyFound(keys[1]))
	require.False(t, future.WasKeyFound(keys[5]))
	require.NoError(t, writer.Commit(t.Context(), &batch), "an empty batch")
	require.NoError(t, writer.Commit(t.Context(), newBatch("alone", "one key needs no tag")))
}

func testRefusedBatches(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "refused")
	first := "{refused}0"
	require.ErrorIs(t, writer.Commit(t.Context(), newBatch("x", first, "{other}1")), ringkv.ErrMixedTags)
	require.ErrorIs(t, writer.Commit(t.Context(), newBatch("x", "no tag", "none either")), ringkv.ErrInvalid)
	require.ErrorIs(t, writer.Commit(t.Context(), newBatch("x", listNumberedKeys("{refused}", ringkv.MaxBatchKeys+1)...)), ringkv.ErrTooLarge)
	require.ErrorIs(t, writer.Commit(t.Context(), newBatch(string(make([]byte, ringkv.MaxBatchBytes/2)), first, "{refused}1")), ringkv.ErrTooLarge)
	require.ErrorIs(t, writer.Commit(t.Context(), newBatch("x", first, "{refused}"+string(make([]byte, ringkv.MaxKeyBytes)))), ringkv.ErrTooLarge)
	_, err := writer.AcquireGroup(t.Context(), []string{first, "{other}1"})
	require.ErrorIs(t, err, ringkv.ErrMixedTags)
	requireStored(t, client, []string{first}, "/")
	require.NoError(t, writer.Commit(t.Context(), newBatch("x", listNumberedKeys("{refused}", ringkv.MaxBatchKeys)...)))
}

func testGroupOwnership(t *testing.T, config ringkv.Config) {
	_, first := startWriter(t, config, "first")
	client, second := startWriter(t, config, "second")
	keys := listNumberedKeys("{owned}", 3)
	require.NoError(t, first.Commit(t.Context(), newBatch("1", keys[1:]...)))
	_, err := first.Release(t.Context(), keys[1], nil)
	require.NoError(t, err)

	var notOwner *ringkv.NotOwnerError
	_, err = second.AcquireGroup(t.Context(), keys)
	require.ErrorAs(t, err, &notOwner)
	require.Equal(t, ringkv.NotOwnerError{Key: keys[2], Owner: "first", Found: true}, *notOwner)
	require.ErrorIs(t, second.Commit(t.Context(), newBatch("2", keys[0], keys[2])), ringkv.ErrNotOwner)
	requireStored(t, client, keys, "/", "1/", "1/first")

	items, err := second.AcquireGroup(t.Context(), []string{keys[2], keys[0], keys[1], keys[2]}, ringkv.Force())
	require.NoError(t, err)
	require.Equal(t, []string{"1/second", "/second", "1/second", "1/second"}, describeItems(items))
	require.ErrorIs(t, first.Commit(t.Context(), newBatch("3", keys[2], "{owned}new")), ringkv.ErrNotOwner)
	requireStored(t, client, []string{keys[2], "{owned}new"}, "1/second", "/")
}

func testCommitOrder(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "ordered")
	keys := listNumberedKeys("{ordered}", 3)
	for round := range 20 {
		writer.PutAsync(keys[0], []byte("before"))
		writer.CommitAsync(newBatch(fmt.Sprint("a", round), keys[0], keys[1]))
		writer.CommitAsync(newBatch(fmt.Sprint("b", round), keys[2], keys[1]))
		writer.PutAsync(keys[2], []byte("after"))
	}
	require.NoError(t, writer.Flush(t.Context()))
	requireStored(t, client, keys, "a19/ordered", "b19/ordered", "after/ordered")
}

func testCommitWithTTL(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "timed")
	batch := newBatch("stays", "{timed}0")
	batch.Put("{timed}1", []byte("expires"), ringkv.TTL(50*time.Millisecond))
	require.NoError(t, writer.Commit(t.Context(), batch))
	require.Eventually(t, func() bool {
		item, err := client.Get(t.Context(), "{timed}1")
		return err == nil && !item.Found
	}, time.Minute, 5*time.Millisecond)
	require.NoError(t, writer.Commit(t.Context(), newBatch("again", "{timed}0", "{timed}1")))
}

// checkEqualValues returns an error unless all of items have one value.
func checkEqualValues(source string, items []ringkv.Item) error {
	for _, item := range items {
		if !bytes.Equal(item.Value, items[0].Value) {
			return fmt.Errorf("%s has %.8q for %s, and %.8q for %s", source, items[0].Value, items[0].Key, item.Value, item.Key)
		}
	}
	return nil
}

// testConcurrentReaders reads from other goroutines, which the simulator cannot. Every eighth value is a large one.
func testConcurrentReaders(t *testing.T, config ringkv.Config) {
	ownClient, writer := startWriter(t, config, "racing")
	otherClient, _ := startWriter(t, config, "reading")
	keys := listNumberedKeys("{racing}", 10)
	var isDone atomic.Bool
	group, ctx := errgroup.WithContext(t.Context())
	repeatCheck := func(check func() error) {
		group.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = check()
			}
			return err
		})
	}
	for _, client := range []*ringkv.Client{ownClient, otherClient} {
		view, err := client.NewView(ringkv.ViewConfig{})
		require.NoError(t, err)
		require.NoError(t, view.Watch(ctx, keys...))
		repeatCheck(func() error { return checkEqualValues("AppendItems", view.AppendItems(nil, keys...)) })
		// A pass may yield one key alone, whose value a recovery has stored again under a new version.
		lastYielded := make([]ringkv.Item, len(keys))
		repeatCheck(func() error {
			for item := range view.Changes() {
				lastYielded[slices.Index(keys, item.Key)] = item
				time.Sleep(100 * time.Microsecond) // Commits arrive during the pass.
			}
			time.Sleep(100 * time.Microsecond)
			return checkEqualValues("Changes", lastYielded)
		})
	}
	repeatCheck(func() error {
		items, err := otherClient.GetMany(context.WithoutCancel(ctx), keys...)
		if err != nil {
			return err
		}
		return checkEqualValues("GetMany", items)
	})
	group.Go(func() (err error) {
		defer isDone.Store(true)
		for round := 0; round < 200 && err == nil; round++ {
			value := strconv.Itoa(round)
			if round%8 == 0 {
				value += string(make([]byte, 300<<10))
			}
			err = writer.Commit(ctx, newBatch(value, keys...))
		}
		return err
	})
	require.NoError(t, group.Wait())
}

// testLargeGroup commits the first and the last of more keys than one request takes.
func testLargeGroup(t *testing.T, config ringkv.Config) {
	_, writer := startWriter(t, config, "large")
	client, _ := startWriter(t, config, "reading")
	keys := listNumberedKeys("{large}", 600)
	for round := range 30 {
		future := writer.CommitAsync(newBatch(strconv.Itoa(round), keys[0], keys[len(keys)-1]))
		for isDone := false; !isDone; {
			select {
			case <-future.Done():
				isDone = true
			default:
			}
			items, err := client.GetMany(t.Context(), keys...)
			require.NoError(t, err)
			require.Equal(t, items[0].Value, items[len(keys)-1].Value)
		}
	}
	require.NoError(t, writer.Flush(t.Context()))
}
