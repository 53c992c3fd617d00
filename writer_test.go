package ringkv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// newSetupContext returns a context whose deadline replaces Config.Timeout, which a test may have shortened for its later calls.
func newSetupContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// requireSameWrite requires that actual is the version of a write, or the version of its recovery, which has a higher generation.
func requireSameWrite(t *testing.T, expected, actual ringkv.Version) {
	t.Helper()
	if actual.Generation <= expected.Generation {
		require.Equal(t, expected, actual)
	}
}

// startWriter opens name on a client of its own, which ends with the test.
func startWriter(t testing.TB, config ringkv.Config, name string, options ...ringkv.WriterOption) (*ringkv.Client, *ringkv.Writer) {
	t.Helper()
	ctx := newSetupContext(t)
	client, err := ringkv.Connect(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	writer, err := client.OpenWriter(ctx, name, options...)
	require.NoError(t, err)
	return client, writer
}

func requirePut(t testing.TB, writer *ringkv.Writer, key, value string) ringkv.Version {
	t.Helper()
	version, err := writer.Put(newSetupContext(t), key, []byte(value))
	require.NoError(t, err)
	return version
}

func TestWriter(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, ringkv.Config){
		"values round trip":         testValuesRoundTrip,
		"limits":                    testWriteLimits,
		"release and acquire":       testReleaseAndAcquire,
		"restarted owner":           testRestartedOwner,
		"release without a value":   testReleaseWithoutValue,
		"conditional open":          testConditionalOpen,
		"asynchronous order":        testAsynchronousOrder,
		"asynchronous errors":       testAsynchronousErrors,
		"concurrent flushes":        testConcurrentFlushes,
		"flush of a stopped writer": testFlushOfStoppedWriter,
		"close":                     testCloseFlushes,
		"contended key":             testContendedKey,
		"context that has expired":  testExpiredContext,
	} {
		t.Run(name, func(t *testing.T) { test(t, config) })
	}
}

func testValuesRoundTrip(t *testing.T, config ringkv.Config) {
	random := make([]byte, ringkv.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, config.DisableCompression = range []bool{false, true} {
		client, writer := startWriter(t, config, "values")
		for index, value := range [][]byte{{}, {0, 255}, bytes.Repeat([]byte("ab"), 50_000), random} {
			key := fmt.Sprint("values/\x00", index)
			ctx := newSetupContext(t)
			version, err := writer.Put(ctx, key, value)
			require.NoError(t, err)
			read, err := client.Get(ctx, key)
			require.NoError(t, err)
			requireSameWrite(t, version, read.Version)
			acquired, err := writer.Acquire(ctx, key)
			require.NoError(t, err)
			for _, item := range []ringkv.Item{read, acquired} {
				require.True(t, item.Found && item.Owner == "values" && bytes.Equal(value, item.Value), "value %d", index)
			}
		}
	}
}

func testWriteLimits(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "limits")
	requirePut(t, writer, strings.Repeat("k", ringkv.MaxKeyBytes), "v")
	_, err := writer.Put(t.Context(), strings.Repeat("k", ringkv.MaxKeyBytes+1), nil)
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
	_, err = writer.PutAsync("limits", make([]byte, ringkv.MaxValueBytes+1)).Wait(t.Context())
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
	_, err = client.OpenWriter(t.Context(), strings.Repeat("n", ringkv.MaxWriterNameBytes+1))
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
	_, err = client.OpenWriter(t.Context(), "")
	require.ErrorContains(t, err, "empty")
}

func testReleaseAndAcquire(t *testing.T, config ringkv.Config) {
	_, first := startWriter(t, config, "zone-1")
	_, second := startWriter(t, config, "zone-2")
	requirePut(t, first, "player", "in zone 1")
	_, err := second.Acquire(t.Context(), "player")
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	released, err := first.Release(t.Context(), "player", []byte("leaving"))
	require.NoError(t, err)
	for _, writer := range []*ringkv.Writer{first, second} {
		_, err = writer.Put(t.Context(), "player", nil)
		require.ErrorIs(t, err, ringkv.ErrNotOwner)
	}
	item, err := second.Acquire(t.Context(), "player")
	require.NoError(t, err)
	require.Equal(t, "leaving", string(item.Value))
	require.Positive(t, item.Version.Compare(released))

	_, err = first.Acquire(t.Context(), "player", ringkv.Force())
	require.NoError(t, err)
	_, err = first.Delete(t.Context(), "player")
	require.NoError(t, err)
	_, err = second.Put(t.Context(), "player", []byte("revived"))
	require.Error(t, err)
	item, err = first.Acquire(t.Context(), "player")
	require.NoError(t, err)
	require.False(t, item.Found)
}

func testRestartedOwner(t *testing.T, config ringkv.Config) {
	_, predecessor := startWriter(t, config, "market")
	_, other := startWriter(t, config, "other")
	var expected []string
	for index := range 1000 {
		expected = append(expected, fmt.Sprintf("market/%04d", index))
		predecessor.PutAsync(expected[index], []byte(expected[index]))
	}
	predecessor.PutAsync("market/deleted", nil)
	predecessor.DeleteAsync("market/deleted")
	predecessor.PutAsync("outside", nil)
	require.NoError(t, predecessor.Flush(t.Context()))
	requirePut(t, other, "market/foreign", "")

	_, successor := startWriter(t, config, "market")
	_, err := predecessor.Put(t.Context(), expected[0], nil)
	require.ErrorIs(t, err, ringkv.ErrFenced)
	var scanned []string
	for item, err := range successor.Scan(t.Context(), "market/") {
		require.NoError(t, err)
		require.Equal(t, item.Key, string(item.Value))
		scanned = append(scanned, item.Key)
	}
	require.Equal(t, expected, scanned)
}

func testAsynchronousOrder(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "ticks")
	var futures []*ringkv.Future
	var buffer []byte
	for index := range 5000 {
		buffer = fmt.Append(buffer[:0], index)
		futures = append(futures, writer.PutAsync("ticks", buffer))
	}
	clear(buffer)
	var previous ringkv.Version
	for _, future := range futures {
		version, err := future.Wait(t.Context())
		require.NoError(t, err)
		require.Positive(t, version.Compare(previous))
		previous = version
	}
	item, err := client.Get(t.Context(), "ticks")
	require.NoError(t, err)
	require.Equal(t, "4999", string(item.Value))
	stats := client.Stats()
	require.EqualValues(t, len(futures), stats.SavedWrites)
	require.EqualValues(t, len(futures), stats.SaveLatency.GetCount())
}

func testAsynchronousErrors(t *testing.T, config ringkv.Config) {
	_, owner := startWriter(t, config, "owner")
	requirePut(t, owner, "owned", "")
	failedKeys, outcomes := make(chan string, 1), make(chan error, 1)
	_, writer := startWriter(t, config, "intruder", ringkv.WithErrorHandler(func(key string, _ error) { failedKeys <- key }))
	writer.PutAsync("owned", nil).OnDone(func(_ ringkv.Version, err error) { outcomes <- err })
	require.ErrorIs(t, writer.Flush(t.Context()), ringkv.ErrNotOwner)
	require.ErrorIs(t, <-outcomes, ringkv.ErrNotOwner)
	require.Equal(t, "owned", <-failedKeys)
	require.NoError(t, writer.Flush(t.Context()))
}

func testCloseFlushes(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "closing")
	future := writer.PutAsync("closing", []byte("last"))
	require.NoError(t, client.Close())
	_, err := future.Wait(t.Context())
	require.NoError(t, err)
	_, err = writer.Put(t.Context(), "closing", nil)
	require.ErrorIs(t, err, ringkv.ErrClosed)
	require.NotErrorIs(t, err, ringkv.ErrUnavailable)
	_, err = client.OpenWriter(t.Context(), "closing")
	require.ErrorIs(t, err, ringkv.ErrClosed)
	require.ErrorIs(t, writer.Flush(t.Context()), ringkv.ErrClosed)
}

// testContendedKey has writers take one key from each other, and append to its value.
// No acknowledged append may be missing, and none that failed definitely may be present.
func testContendedKey(t *testing.T, config ringkv.Config) {
	var (
		group    sync.WaitGroup
		outcomes sync.Map
		writer   *ringkv.Writer
	)
	for writerIndex := range 3 {
		_, contender := startWriter(t, config, fmt.Sprint("contender-", writerIndex))
		writer = contender
		group.Go(func() {
			for index := range 40 {
				if item, err := contender.Acquire(t.Context(), "contended", ringkv.Force()); err == nil {
					token := fmt.Sprintf("[%d.%d]", writerIndex, index)
					_, err = contender.Put(t.Context(), "contended", append(item.Value, token...))
					outcomes.Store(token, err)
				}
			}
		})
	}
	group.Wait()
	item, err := writer.Acquire(t.Context(), "contended", ringkv.Force())
	require.NoError(t, err)
	require.NotEmpty(t, item.Value)
	for token, outcome := range outcomes.Range {
		if err, _ := outcome.(error); !errors.Is(err, ringkv.ErrOutcomeUnknown) {
			require.Equal(t, err == nil, strings.Contains(string(item.Value), token.(string)), "%s: %v", token, err)
		}
	}
}

func testExpiredContext(t *testing.T, config ringkv.Config) {
	_, writer := startWriter(t, config, "expired")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := writer.Put(ctx, "expired", nil)
	require.ErrorIs(t, err, ringkv.ErrUnavailable)
	require.NotErrorIs(t, err, ringkv.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	item, err := writer.Acquire(t.Context(), "expired")
	require.NoError(t, err)
	require.False(t, item.Found)
}

func TestWritesWithoutAQuorum(t *testing.T) {
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	config := ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: time.Second}
	client, writer := startWriter(t, config, "zone", ringkv.WithMaxPendingBytes(3500))
	require.NoError(t, cluster.StopNode(0))
	requirePut(t, writer, "blocking", "saved on two nodes")
	require.NoError(t, cluster.StopNode(1))

	_, err := writer.Put(t.Context(), "refused", nil)
	require.ErrorIs(t, err, ringkv.ErrUnavailable)
	shortContext, cancelShort := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancelShort()
	_, err = writer.Put(shortContext, "refused", nil)
	require.ErrorIs(t, err, ringkv.ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	// The loop frees the key's queue just after it has ended the call.
	require.Eventually(t, func() bool { return client.Stats().PendingBytes == 0 }, time.Minute, time.Millisecond)
	retried := writer.PutAsync("retried", []byte(strings.Repeat("v", 200)))
	writer.PutAsync("retried too", nil)
	_, err = writer.PutAsync("overloaded", []byte(strings.Repeat("v", 200))).Wait(t.Context())
	require.ErrorIs(t, err, ringkv.ErrOverloaded)
	require.ErrorIs(t, writer.Flush(t.Context()), ringkv.ErrOutcomeUnknown)

	require.NoError(t, cluster.StartNode(0))
	require.NoError(t, cluster.StartNode(1))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err = retried.Wait(ctx)
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntilHealthy(ctx))
	item, err := writer.Acquire(ctx, "refused")
	require.NoError(t, err)
	require.False(t, item.Found)
}

func TestConnectErrors(t *testing.T) {
	_, err := ringkv.Connect(t.Context(), ringkv.Config{})
	require.ErrorContains(t, err, "Config.Addresses is empty")
	_, err = ringkv.Connect(t.Context(), ringkv.Config{Addresses: []string{"127.0.0.1"}})
	require.ErrorContains(t, err, "expected HOST:PORT")

	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, silent.Close()) }()
	_, err = ringkv.Connect(t.Context(), ringkv.Config{Addresses: []string{silent.Addr().String()}, Timeout: 100 * time.Millisecond})
	require.ErrorIs(t, err, ringkv.ErrUnavailable)
	require.ErrorContains(t, err, silent.Addr().String())
}

func testConditionalOpen(t *testing.T, config ringkv.Config) {
	client, first := startWriter(t, config, "conditional", ringkv.IfEpoch(0))
	var (
		group   sync.WaitGroup
		winners = make(chan *ringkv.Writer, 8)
	)
	for range cap(winners) {
		group.Go(func() {
			if opened, err := client.OpenWriter(t.Context(), "conditional", ringkv.IfEpoch(first.Epoch())); err == nil {
				winners <- opened
			} else {
				assert.ErrorIs(t, err, ringkv.ErrFenced)
			}
		})
	}
	group.Wait()
	require.Len(t, winners, 1)
	winner := <-winners
	require.Greater(t, winner.Epoch(), first.Epoch())
	for _, staleEpoch := range []uint64{0, first.Epoch(), winner.Epoch() + 1} {
		_, err := client.OpenWriter(t.Context(), "conditional", ringkv.IfEpoch(staleEpoch))
		require.ErrorIs(t, err, ringkv.ErrFenced)
	}
	requirePut(t, winner, "conditional/key", "a refused open fences nobody")
	_, err := first.Put(t.Context(), "conditional/key", nil)
	require.ErrorIs(t, err, ringkv.ErrFenced)
}

func testReleaseWithoutValue(t *testing.T, config ringkv.Config) {
	_, first := startWriter(t, config, "first holder")
	_, second := startWriter(t, config, "second holder")
	inventory := strings.Repeat("sword,", 500)
	first.PutAsync("inventory", []byte(inventory))
	require.NoError(t, first.Flush(t.Context()))
	_, err := second.Release(t.Context(), "inventory", nil)
	notOwner, isNotOwner := errors.AsType[*ringkv.NotOwnerError](err)
	require.True(t, isNotOwner, "error is %v", err)
	require.Equal(t, ringkv.NotOwnerError{Key: "inventory", Owner: "first holder", Found: true}, *notOwner)

	_, err = first.Release(t.Context(), "inventory", nil)
	require.NoError(t, err)
	item, err := second.AcquireAsync("inventory").WaitItem(t.Context())
	require.NoError(t, err)
	require.Equal(t, inventory, string(item.Value))

	_, err = second.ReleaseAsync("inventory", []byte{}).Wait(t.Context())
	require.NoError(t, err)
	item, err = first.Acquire(t.Context(), "inventory")
	require.NoError(t, err)
	require.True(t, item.Found)
	require.Empty(t, item.Value)

	_, err = first.Release(t.Context(), "never written", nil)
	require.NoError(t, err)
	item, err = second.Acquire(t.Context(), "never written")
	require.NoError(t, err)
	require.False(t, item.Found)
}
