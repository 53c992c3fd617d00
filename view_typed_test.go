package ringkv_test

import (
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

type score struct {
	points int
	// The padding keeps a score from sharing its allocation with a live object.
	_ [64]byte
}

func TestTypedViewDecodesOnceForEachChange(t *testing.T) {
	f := startViewFixture(t, ringkv.ViewConfig{})
	var decodeCount atomic.Int64
	scores := ringkv.NewTypedView(f.view, func(value []byte) (*score, error) {
		decodeCount.Add(1)
		points, err := strconv.Atoi(string(value))
		return &score{points: points}, err
	})
	defer scores.Close()
	require.NoError(t, f.view.WatchPrefix(t.Context(), "score/"))
	putValue := func(key, value string) {
		_, err := f.writer.Put(t.Context(), key, []byte(value))
		require.NoError(t, err)
		f.waitForValue(t, key, []byte(value))
	}
	for points := 1; points <= 20; points++ {
		putValue("score/alice", strconv.Itoa(points))
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				item, ok := scores.Get("score/alice")
				assert.True(t, ok && item.Found && item.Err == nil && item.Decoded.points == points)
			})
		}
		readers.Wait()
		require.EqualValues(t, points, decodeCount.Load())
	}
	requireNoAllocations(t, func() { scores.Get("score/alice") })

	putValue("score/bob", "not a number")
	var errs []error
	for item := range scores.Scan("score/") {
		errs = append(errs, item.Err)
	}
	require.Len(t, errs, 2)
	require.NoError(t, errs[0])
	require.ErrorIs(t, errs[1], strconv.ErrSyntax)

	item, _ := scores.Get("score/alice")
	decoded := weak.Make(item.Decoded)
	f.view.UnwatchPrefix("score/")
	require.Eventually(t, func() bool { runtime.GC(); return decoded.Value() == nil }, 10*time.Second, time.Millisecond)
	item, ok := scores.Get("score/alice")
	require.False(t, ok)
	require.Equal(t, ringkv.UnwatchedLag, item.Lag)
}

func TestViewCloseFreesDecodedValues(t *testing.T) {
	f := startViewFixture(t, ringkv.ViewConfig{})
	scores := ringkv.NewTypedView(f.view, func([]byte) (*score, error) { return &score{}, nil })
	defer scores.Close()
	_, err := f.writer.Put(t.Context(), "score", []byte("1"))
	require.NoError(t, err)
	require.NoError(t, f.view.Watch(t.Context(), "score"))
	item, _ := scores.Get("score")
	require.NotNil(t, item.Decoded)
	decoded := weak.Make(item.Decoded)
	f.view.Close()
	require.Eventually(t, func() bool { runtime.GC(); return decoded.Value() == nil }, 10*time.Second, time.Millisecond)
}
