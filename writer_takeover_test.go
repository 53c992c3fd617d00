package ringkv_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// putKeys writes keyCount keys under prefix, each with its key as the value, and returns them in order.
func putKeys(t *testing.T, writer *ringkv.Writer, prefix string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
		writer.PutAsync(keys[index], []byte(keys[index]))
	}
	require.NoError(t, writer.Flush(t.Context()))
	return keys
}

// takeKeys returns the keys of the first maxCount items, or of all if that is zero.
func takeKeys(items iter.Seq2[ringkv.Item, error], maxCount int) (keys []string, err error) {
	for item, err := range items {
		if err != nil {
			return keys, err
		}
		if string(item.Value) != item.Key {
			return keys, fmt.Errorf("key %q has the value %q", item.Key, item.Value)
		}
		if keys = append(keys, item.Key); len(keys) == maxCount {
			break
		}
	}
	return keys, nil
}

func requireKeys(t *testing.T, expected []string, items iter.Seq2[ringkv.Item, error], maxCount int) {
	t.Helper()
	keys, err := takeKeys(items, maxCount)
	require.NoError(t, err)
	require.Equal(t, expected, keys)
}

func TestTakeover(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, ringkv.Config){
		"one rescuer wins":                 testOneRescuerWins,
		"interrupted adoption":             testInterruptedAdoption,
		"key lost during an interruption":  testKeyRemovedDuringAnInterruptedAdoption,
		"lost keys without a value":        testAdoptionEndsNoLossOfAnAbsentKey,
		"reopened name":                    testReopenedNameOwnsNoAdoptedKey,
		"adoption of a name that moved on": testAdoptionOfReopenedNameFails,
		"events":                           testWriterEvents,
		"an idle writer is done":           testIdleWriterIsDone,
		"scan window":                      testScanWindow,
		"lease limits":                     testLeaseLimits,
	} {
		t.Run(name, func(t *testing.T) { test(t, config) })
	}
}

// testScanWindow counts the keys that a scan has acquired ahead of its consumer. It scans adopted keys and compares
// their owner, since the recovery of a slow write also raises a version.
func testScanWindow(t *testing.T, config ringkv.Config) {
	const consumedCount = 500
	_, owner := startWriter(t, config, "scanning")
	countReadAhead := func(name string) (acquiredCount int) {
		client, adopter := startWriter(t, config, name)
		_, err := takeKeys(adopter.Adopt(t.Context(), owner.Name(), owner.Epoch()), 1)
		require.NoError(t, err)
		owner = adopter
		for item, err := range adopter.Scan(t.Context(), "scanned/") {
			if require.NoError(t, err); item.Key == fmt.Sprintf("scanned/%04d", consumedCount) {
				require.NoError(t, adopter.Flush(t.Context()))
				break
			}
		}
		for item, err := range client.Scan(t.Context(), "scanned/") {
			if require.NoError(t, err); item.Owner == name {
				acquiredCount++
			}
		}
		return acquiredCount - consumedCount
	}
	putKeys(t, owner, "scanned/", 3000)
	require.Equal(t, 2048, countReadAhead("scanning-small"))

	large := make([]byte, ringkv.MaxValueBytes)
	_, _ = rand.Read(large)
	_, err := owner.Put(t.Context(), "scanned/large", large)
	require.NoError(t, err)
	require.Equal(t, 256, countReadAhead("scanning-large"))
}

func testOneRescuerWins(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "contested", ringkv.WithLease(time.Minute))
	expected := putKeys(t, zone, "contested/", 300)
	var group sync.WaitGroup
	rescuers, keys, errs := make([]*ringkv.Writer, 4), make([][]string, 4), make([]error, 4)
	for index := range rescuers {
		_, rescuers[index] = startWriter(t, config, fmt.Sprint("contender-", index))
	}
	for index, rescuer := range rescuers {
		group.Go(func() { keys[index], errs[index] = takeKeys(rescuer.Adopt(t.Context(), zone.Name(), zone.Epoch()), 0) })
	}
	group.Wait()
	winnerCount := 0
	for index, rescuer := range rescuers {
		if errs[index] == nil {
			winnerCount++
			require.Equal(t, expected, keys[index])
		} else {
			require.ErrorIs(t, errs[index], ringkv.ErrFenced)
			require.Empty(t, keys[index])
		}
		requirePut(t, rescuer, "own/"+rescuer.Name(), "a loser is not fenced")
	}
	require.Equal(t, 1, winnerCount)
	_, err := zone.Put(t.Context(), "contested/late", nil)
	require.ErrorIs(t, err, ringkv.ErrFenced)
}

func testInterruptedAdoption(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "first")
	keys := putKeys(t, zone, "first/", 1000)
	_, second := startWriter(t, config, "second")
	requireKeys(t, keys[:10], second.Adopt(t.Context(), "first", zone.Epoch()), 10)
	requireKeys(t, keys[10:20], second.Adopt(t.Context(), "first", zone.Epoch()), 10)
	requirePut(t, second, keys[999], keys[999])

	_, third := startWriter(t, config, "third")
	requireKeys(t, keys[:1], third.Adopt(t.Context(), "second", second.Epoch()), 1)
	_, err := takeKeys(second.Adopt(t.Context(), "first", zone.Epoch()), 0)
	require.ErrorIs(t, err, ringkv.ErrFenced)
	// The third writer has the keys of the first, but did not win its epoch.
	_, err = takeKeys(third.Adopt(t.Context(), "first", zone.Epoch()), 0)
	require.ErrorIs(t, err, ringkv.ErrFenced)

	_, restarted := startWriter(t, config, "third")
	requireKeys(t, keys, restarted.Scan(t.Context(), ""), 0)
}

// The first call acquires keys ahead of its consumer. The second must not silently omit one that the adopter had lost, and still yields the others.
func testKeyRemovedDuringAnInterruptedAdoption(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "interrupted")
	_, adopter := startWriter(t, config, "interrupted-adopter")
	_, err := adopter.Acquire(t.Context(), "interrupted/0002")
	require.NoError(t, err)
	_, err = zone.Acquire(t.Context(), "interrupted/0002", ringkv.Force())
	require.NoError(t, err)
	keys := putKeys(t, zone, "interrupted/", 4)
	_, taker := startWriter(t, config, "interrupted-taker")
	for _, err := range adopter.Adopt(t.Context(), zone.Name(), zone.Epoch()) {
		require.NoError(t, err)
		require.NoError(t, adopter.Flush(t.Context()))
		break
	}
	for _, key := range keys[1:3] {
		_, err = taker.Acquire(t.Context(), key, ringkv.Force())
		require.NoError(t, err)
	}
	remaining, err := takeKeys(adopter.Adopt(t.Context(), zone.Name(), zone.Epoch()), 0)
	require.NoError(t, err)
	require.Equal(t, keys[3:], remaining)
	_, err = taker.Delete(t.Context(), keys[2])
	require.NoError(t, err)
	_, err = adopter.Put(t.Context(), keys[2], []byte("outdated"))
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	requireKeys(t, nil, adopter.Adopt(t.Context(), zone.Name(), zone.Epoch()), 0)
}

// Neither key has a value, so Adopt yields neither. It acquires the one that the adopted name owns.
func testAdoptionEndsNoLossOfAnAbsentKey(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "absent")
	_, adopter := startWriter(t, config, "absent-adopter")
	keys := putKeys(t, adopter, "absent/", 2)
	ownedKey, unownedKey := keys[0], keys[1]
	for _, key := range keys {
		_, err := zone.Acquire(t.Context(), key, ringkv.Force())
		require.NoError(t, err)
		_, err = zone.Delete(t.Context(), key)
		require.NoError(t, err)
	}
	_, err := zone.Acquire(t.Context(), ownedKey)
	require.NoError(t, err)
	requireKeys(t, nil, adopter.Adopt(t.Context(), zone.Name(), zone.Epoch()), 0)
	_, err = adopter.Put(t.Context(), unownedKey, []byte("outdated"))
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	_, err = adopter.Put(t.Context(), ownedKey, []byte("outdated"), ringkv.IfExists())
	require.ErrorIs(t, err, ringkv.ErrNotFound)
	_, err = adopter.Put(t.Context(), ownedKey, []byte("outdated"))
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	_, err = adopter.Put(t.Context(), ownedKey, []byte("new"), ringkv.IfAbsent())
	require.NoError(t, err)
}

func testReopenedNameOwnsNoAdoptedKey(t *testing.T, config ringkv.Config) {
	client, zone := startWriter(t, config, "returning")
	keys := putKeys(t, zone, "returning/", 600)
	_, rescuer := startWriter(t, config, "rescuer")
	requireKeys(t, keys[:1], rescuer.Adopt(t.Context(), "returning", zone.Epoch()), 1)
	_, err := client.OpenWriter(t.Context(), "returning", ringkv.IfEpoch(zone.Epoch()))
	require.ErrorIs(t, err, ringkv.ErrFenced)

	_, reopened := startWriter(t, config, "returning")
	requireKeys(t, nil, reopened.Scan(t.Context(), ""), 0)
	_, err = reopened.Put(t.Context(), keys[599], nil)
	var notOwner *ringkv.NotOwnerError
	require.ErrorAs(t, err, &notOwner)
	require.Equal(t, "rescuer", notOwner.Owner)
	newKeys := putKeys(t, reopened, "returning/new/", 5)

	requireKeys(t, keys[1:], rescuer.Adopt(t.Context(), "returning", zone.Epoch()), 0)
	requireKeys(t, newKeys, reopened.Scan(t.Context(), ""), 0)
}

func testAdoptionOfReopenedNameFails(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "restarting")
	keys := putKeys(t, zone, "restarting/", 3)
	_, restarted := startWriter(t, config, "restarting")
	_, rescuer := startWriter(t, config, "late")
	for _, name := range []string{"restarting", "unknown"} {
		_, err := takeKeys(rescuer.Adopt(t.Context(), name, zone.Epoch()), 0)
		require.ErrorIs(t, err, ringkv.ErrFenced)
	}
	requireKeys(t, keys, restarted.Scan(t.Context(), ""), 0)
}

func testWriterEvents(t *testing.T, config ringkv.Config) {
	client, present := startWriter(t, config, "watched-1", ringkv.WithLease(time.Minute))
	next, stop := iter.Pull2(client.WatchWriters(t.Context(), "watched-"))
	defer stop()
	// The state of an end may precede the event in which IsAlive is false.
	requireEvent := func(writer *ringkv.Writer, state ringkv.WriterState) {
		t.Helper()
		event, err, _ := next()
		require.NoError(t, err)
		require.Equal(t, ringkv.WriterEvent{Name: writer.Name(), Epoch: writer.Epoch(), IsAlive: event.IsAlive, State: state}, event)
		if event.IsAlive && state != ringkv.WriterAlive {
			event, err, _ = next()
			require.NoError(t, err)
		}
		require.Equal(t, ringkv.WriterEvent{Name: writer.Name(), Epoch: writer.Epoch(), IsAlive: state == ringkv.WriterAlive, State: state}, event)
	}
	requireEvent(present, ringkv.WriterAlive)
	_, unwatched := startWriter(t, config, "unwatched")
	_, later := startWriter(t, config, "watched-2")
	requireEvent(later, ringkv.WriterAlive)
	assert.NoError(t, present.Close())
	requireEvent(present, ringkv.WriterClosed)
	requireKeys(t, nil, unwatched.Adopt(t.Context(), later.Name(), later.Epoch()), 0)
	requireEvent(later, ringkv.WriterAdopted)

	_, reopened := startWriter(t, config, "watched-1", ringkv.IfEpoch(present.Epoch()))
	requireEvent(reopened, ringkv.WriterAlive)
	assert.NoError(t, reopened.Close())
	requireEvent(reopened, ringkv.WriterClosed)
}

func testIdleWriterIsDone(t *testing.T, config ringkv.Config) {
	_, idle := startWriter(t, config, "idle")
	require.NoError(t, idle.Err())
	_, successor := startWriter(t, config, "idle")
	select {
	case <-idle.Done():
	case <-time.After(time.Minute):
		t.Fatal("the fenced writer is not done")
	}
	require.NoError(t, idle.Close())
	require.ErrorIs(t, idle.Err(), ringkv.ErrFenced)

	require.NoError(t, successor.Err())
	require.NoError(t, successor.Close())
	<-successor.Done()
	require.ErrorIs(t, successor.Err(), ringkv.ErrClosed)
}

func testLeaseLimits(t *testing.T, config ringkv.Config) {
	client, _ := startWriter(t, config, "limits")
	for _, lease := range []time.Duration{-time.Second, 0, 5, ringkv.MaxLease + 1} {
		_, err := client.OpenWriter(t.Context(), "limits", ringkv.WithLease(lease))
		require.ErrorContains(t, err, "the lease is")
	}
}

func TestUnavailableRangeHoldsUpOnlyItsOwnKeys(t *testing.T) {
	testutil.SkipIfShort(t, "long waits in real time")
	const nodeCount, keyCount = 8, 200
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: nodeCount})
	config := ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: 3 * time.Second}
	_, rescuer := startWriter(t, config, "rescuer")
	var keys []string
	owners := map[string]*ringkv.Writer{}
	for _, name := range []string{"dead", "early", "late"} {
		_, owners[name] = startWriter(t, config, name)
		keys = append(keys, putKeys(t, owners[name], name+"/", keyCount)...)
	}
	operator := admin.NewClient(config.Addresses, nil)
	defer operator.Close()
	current, err := operator.GetRing(t.Context())
	require.NoError(t, err)
	var stoppedIndexes []int
	for _, id := range current.Ranges[0].Voters[:2] {
		stoppedIndexes = append(stoppedIndexes, slices.Index(config.Addresses, current.FindNode(id).Address))
	}
	isAvailable := func(key string) bool {
		voters := current.FindRange(ring.HashKey(key)).Voters
		return !slices.Contains(voters, current.Ranges[0].Voters[0]) || !slices.Contains(voters, current.Ranges[0].Voters[1])
	}
	requireAvailableKeys := func(expected []string, items iter.Seq2[ringkv.Item, error], afterFirstKey func()) (yielded []string) {
		var lastError error
		for item, err := range items {
			if lastError = err; err == nil {
				if yielded = append(yielded, item.Key); len(yielded) == 1 {
					afterFirstKey()
				}
			}
		}
		require.ErrorIs(t, lastError, ringkv.ErrUnavailable)
		require.ErrorContains(t, lastError, fmt.Sprintf("%d-%d", current.Ranges[0].First, current.Ranges[0].Last))
		require.Subset(t, yielded, slices.DeleteFunc(slices.Clone(expected), func(key string) bool { return !isAvailable(key) }))
		return yielded
	}

	// The first scan loses the ranges after its listing, and the other calls before.
	requireAvailableKeys(keys[keyCount:2*keyCount], owners["early"].Scan(t.Context(), ""), func() {
		for _, index := range stoppedIndexes {
			require.NoError(t, cluster.StopNode(index))
		}
	})
	require.IsIncreasing(t, requireAvailableKeys(keys[2*keyCount:], owners["late"].Scan(t.Context(), ""), func() {}))
	adopted := requireAvailableKeys(keys[:keyCount], rescuer.Adopt(t.Context(), "dead", owners["dead"].Epoch()), func() {})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lastError error
	for _, lastError = range owners["late"].Scan(ctx, "") {
		cancel()
	}
	require.ErrorIs(t, lastError, ringkv.ErrUnavailable)
	require.ErrorIs(t, lastError, context.Canceled)

	for _, index := range stoppedIndexes {
		require.NoError(t, cluster.StartNode(index))
	}
	require.NoError(t, cluster.WaitUntilHealthy(t.Context()))
	remaining, err := takeKeys(rescuer.Adopt(t.Context(), "dead", owners["dead"].Epoch()), 0)
	require.NoError(t, err)
	require.ElementsMatch(t, keys[:keyCount], append(adopted, remaining...))
}
