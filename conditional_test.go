package ringkv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/testing/versiontest"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func connectClient(t testing.TB, config ringkv.Config) *ringkv.Client {
	client, err := ringkv.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func incrementValue(item ringkv.Item) ([]byte, error) {
	count, _ := strconv.Atoi(string(item.Value)) // An absent key counts as zero.
	return strconv.AppendInt(nil, int64(count+1), 10), nil
}

func TestConditionalWrites(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses(), Timeout: time.Minute}
	for name, run := range map[string]func(*testing.T, ringkv.Config){
		"versions": testCompareAndSwap, "owners": testConditionalWritesRespectOwners, "deadlines": testConditionalDeadlines,
		"readers": testNoReaderSeesTheSuffix, "contention": testContendedUpdates, "functions": testFailingFunctions, "limits": testConditionalLimits,
	} {
		t.Run(name, func(t *testing.T) { run(t, config) })
	}
}

func testCompareAndSwap(t *testing.T, config ringkv.Config) {
	client, ctx := connectClient(t, config), t.Context()
	first, err := client.Create(ctx, "name", nil)
	require.NoError(t, err)
	_, err = connectClient(t, config).Create(ctx, "name", []byte("bob"))
	exists, _ := errors.AsType[*ringkv.ExistsError](err)
	require.ErrorIs(t, err, ringkv.ErrExists)
	require.Equal(t, ringkv.Item{Key: "name", Value: []byte{}, Found: true, Version: exists.Item.Version}, exists.Item)
	versiontest.RequireVersionOrCopy(t, first, exists.Item.Version, "")

	second := versiontest.RequireSwap(t, first, func(expected ringkv.Version) (ringkv.Version, error) {
		return client.CompareAndSwap(ctx, "name", expected, []byte("alice"))
	})
	for _, stale := range []ringkv.Version{first, {}} {
		_, err = client.CompareAndDelete(ctx, "name", stale)
		conflict, _ := errors.AsType[*ringkv.ConflictError](err)
		require.ErrorIs(t, err, ringkv.ErrConflict)
		require.Equal(t, ringkv.Item{Key: "name", Value: []byte("alice"), Found: true, Version: conflict.Item.Version}, conflict.Item)
		versiontest.RequireVersionOrCopy(t, second, conflict.Item.Version, "")
	}
	versiontest.RequireSwap(t, second, func(expected ringkv.Version) (ringkv.Version, error) {
		return client.CompareAndDelete(ctx, "name", expected)
	})
	_, err = client.CompareAndSwap(ctx, "name", second, nil)
	require.ErrorIs(t, err, ringkv.ErrConflict)
	_, err = client.CompareAndSwap(ctx, "name", ringkv.Version{}, []byte("carol"))
	require.NoError(t, err)
	previous, current, err := client.Swap(ctx, "name", func(ringkv.Item) (ringkv.Change, error) { return ringkv.Change{}, nil })
	require.NoError(t, err)
	require.True(t, string(previous.Value) == "carol" && !current.Found, "%+v, %+v", previous, current)
}

func testConditionalWritesRespectOwners(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "zone")
	ctx := t.Context()
	requirePut(t, writer, "owned", "1")
	_, err := writer.Acquire(ctx, "reserved")
	require.NoError(t, err)
	_, err = client.Update(ctx, "owned", incrementValue)
	refusal, _ := errors.AsType[*ringkv.NotOwnerError](err)
	require.Equal(t, &ringkv.NotOwnerError{Key: "owned", Owner: "zone", Found: true}, refusal)
	_, err = client.Create(ctx, "owned", nil)
	exists, _ := errors.AsType[*ringkv.ExistsError](err)
	require.True(t, exists.Item.Owner == "zone" && string(exists.Item.Value) == "1", "%+v", exists)
	_, err = client.Create(ctx, "reserved", nil)
	require.ErrorIs(t, err, ringkv.ErrNotOwner)

	version, err := writer.Release(ctx, "owned", nil)
	require.NoError(t, err)
	versiontest.RequireSwap(t, version, func(expected ringkv.Version) (ringkv.Version, error) {
		return client.CompareAndDelete(ctx, "owned", expected)
	})
	_, err = writer.Put(ctx, "owned", nil)
	require.ErrorIs(t, err, ringkv.ErrNotOwner, "the author of the deleted value is a former owner")
}

func testConditionalDeadlines(t *testing.T, config ringkv.Config) {
	client, ctx := connectClient(t, config), t.Context()
	for _, step := range []struct {
		options     []ringkv.UpdateOption
		hasDeadline bool
	}{{[]ringkv.UpdateOption{ringkv.TTL(time.Hour)}, true}, {[]ringkv.UpdateOption{ringkv.KeepTTL()}, true}, {nil, false}} {
		_, err := client.Update(ctx, "timed", incrementValue, step.options...)
		require.NoError(t, err)
		_, ttl, err := client.GetTTL(ctx, "timed")
		require.NoError(t, err)
		require.Equal(t, step.hasDeadline, ttl > 0)
	}
}

func testNoReaderSeesTheSuffix(t *testing.T, config ringkv.Config) {
	client, ctx := connectClient(t, config), t.Context()
	reader, writer := startWriter(t, config, "reader")
	for index, value := range [][]byte{{}, {0}, {0, 0, 0, 0}, bytes.Repeat([]byte("compressible"), 100_000)} {
		key := fmt.Sprint("suffix/", index)
		_, err := client.Create(ctx, key, value)
		require.NoError(t, err)
		acquired, err := writer.Acquire(ctx, key)
		require.NoError(t, err)
		view, err := reader.NewView(ringkv.ViewConfig{})
		require.NoError(t, err)
		require.NoError(t, view.Watch(ctx, key))
		viewed, _ := view.Get(key)
		read, err := reader.Get(ctx, key)
		require.NoError(t, err)
		for _, item := range []ringkv.Item{acquired, viewed, read} {
			require.True(t, item.Found && bytes.Equal(value, item.Value), "value %d has %d bytes", index, len(item.Value))
		}
	}
}

func testContendedUpdates(t *testing.T, config ringkv.Config) {
	const clientCount, callerCount, callCount = 4, 8, 10
	var group errgroup.Group
	var isSeen [clientCount*callerCount*callCount + 1]atomic.Bool
	for range clientCount {
		client := connectClient(t, config)
		for range callerCount {
			group.Go(func() error {
				for range callCount {
					item, err := client.Update(t.Context(), "counter", incrementValue)
					if count, _ := strconv.Atoi(string(item.Value)); err != nil || isSeen[count].Swap(true) {
						return errors.Join(err, fmt.Errorf("count %d", count))
					}
				}
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
}

func testFailingFunctions(t *testing.T, config ringkv.Config) {
	client, errSoldOut := connectClient(t, config), errors.New("sold out")
	_, err := client.Update(t.Context(), "stock", func(ringkv.Item) ([]byte, error) { return []byte("-1"), errSoldOut })
	require.ErrorIs(t, err, errSoldOut)
	require.Panics(t, func() {
		_, _ = client.Update(t.Context(), "stock", func(ringkv.Item) ([]byte, error) { panic("compute") })
	})
	ctx, cancel := context.WithCancel(t.Context())
	_, err = client.Update(ctx, "stock", func(ringkv.Item) ([]byte, error) {
		cancel()
		// This call waits behind the cancelled one.
		_, err := client.Update(t.Context(), "stock", incrementValue)
		return []byte("lost"), err
	})
	require.ErrorIs(t, err, ringkv.ErrUnavailable)
	item, err := client.Get(t.Context(), "stock")
	require.NoError(t, err)
	require.Equal(t, "1", string(item.Value))
}

func testConditionalLimits(t *testing.T, config ringkv.Config) {
	config.DisableCompression = true
	client, ctx := connectClient(t, config), t.Context()
	_, err := client.Create(ctx, "large", make([]byte, ringkv.MaxConditionalValueBytes+1))
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
	_, err = client.Create(ctx, "large", make([]byte, ringkv.MaxConditionalValueBytes))
	require.NoError(t, err)
	_, err = client.Create(ctx, string(make([]byte, ringkv.MaxKeyBytes+1)), nil)
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
	for _, options := range [][]ringkv.UpdateOption{{ringkv.IfExists()}, {ringkv.Ephemeral()}, {ringkv.TTL(0)}, {ringkv.TTL(time.Hour), ringkv.KeepTTL()}} {
		_, err = client.Create(ctx, "invalid", nil, options...)
		require.ErrorIs(t, err, ringkv.ErrInvalid)
	}
	require.NoError(t, client.Close())
	_, err = client.Create(ctx, "closed", nil)
	require.ErrorIs(t, err, ringkv.ErrClosed)
}

func TestUnsentConditionalWriteEndsAtTheTimeoutDespiteALaterDeadline(t *testing.T) {
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: 100 * time.Millisecond})
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, cluster.StopNode(0))
	require.NoError(t, cluster.StopNode(1))
	_, createError := client.Create(ctx, "key", nil)
	_, updateError := client.Update(ctx, "key", incrementValue)
	_, deleteError := client.CompareAndDelete(ctx, "key", ringkv.Version{})
	_, callError := client.Call(ctx, "{address}", "id", nil)
	for _, err := range []error{createError, updateError, deleteError, callError, client.Send(ctx, "{address}", "id", nil)} {
		require.ErrorIs(t, err, ringkv.ErrUnavailable)
	}
	require.NoError(t, ctx.Err())
	require.EqualValues(t, 5, client.Stats().FailedWrites)
}

func TestUnmetConditionIsNoFailedWrite(t *testing.T) {
	client, zone := startWriter(t, ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, "zone")
	requirePut(t, zone, "key", "value")
	_, err := zone.Put(t.Context(), "key", nil, ringkv.IfAbsent())
	require.ErrorIs(t, err, ringkv.ErrExists)
	_, err = zone.Delete(t.Context(), "absent", ringkv.IfExists())
	require.ErrorIs(t, err, ringkv.ErrNotFound)
	_, err = client.Create(t.Context(), "key", nil)
	require.ErrorIs(t, err, ringkv.ErrExists)
	require.Zero(t, client.Stats().FailedWrites)
}
