package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

func callDirectly(call func()) bool {
	call()
	return true
}

// collectKeys returns the keys of a scan, and the number of its calls of Next. beforePage precedes each.
func (c *testClient) collectKeys(t *testing.T, prefix string, options ScanOptions, beforePage func()) (keys []string, pageCount int) {
	scanner := c.reader.NewRangeScanner(prefix, options)
	for hasMore := true; hasMore; pageCount++ {
		beforePage()
		require.NoError(t, c.waitForResult(func(done func(error)) {
			scanner.Next(func(items []Item, hasNextPage bool, err error) {
				for _, item := range items {
					require.Equal(t, options.OmitsValues, item.Value == nil)
					keys = append(keys, item.Key)
				}
				hasMore = hasNextPage
				done(err)
			})
		}))
	}
	return keys, pageCount
}

func TestRangeScansMatchAModelAcrossSplitsAndMerges(t *testing.T) {
	c, random := startDefaultClient(t, feed.Config{SliceKeys: 4}), rand.New(rand.NewPCG(1, 2))
	prefixes := []string{"", "k", "k/", "k/{a}", "k0", "k\xff", "\xff"}
	var live []string
	for _, prefix := range prefixes[1:] {
		live = append(live, c.putKeys(prefix, 40, []byte("value"))...)
	}
	for _, key := range prefixes {
		c.Put(key, []byte("value"))
	}
	live = slices.Compact(slices.Sorted(slices.Values(append(live, prefixes...))))
	cursors := slices.Clone(live)
	live = slices.DeleteFunc(live, func(key string) bool {
		isDeleted := key != "" && random.IntN(4) == 0
		if isDeleted {
			c.Delete(key, "")
		}
		return isDeleted
	})
	plain, ordered := c.reader.NewView(Options{}), c.reader.NewView(Options{})
	for _, v := range []*View{plain, ordered} {
		require.NoError(t, c.waitForResult(func(done func(error)) { v.WatchPrefix("", done) }))
	}
	ordered.OrderPrefix("", callDirectly)

	for range 400 {
		prefix := prefixes[random.IntN(len(prefixes))]
		options := ScanOptions{Limit: random.IntN(3) * random.IntN(30), IsReverse: random.IntN(2) == 0, OmitsValues: random.IntN(2) == 0}
		if random.IntN(3) > 0 {
			options.After = cursors[random.IntN(len(cursors))]
		}
		var expected []string
		for _, key := range live {
			if strings.HasPrefix(key, prefix) && (options.After == "" || key != options.After && key < options.After == options.IsReverse) {
				expected = append(expected, key)
			}
		}
		if options.IsReverse {
			slices.Reverse(expected)
		}
		if options.Limit > 0 {
			expected = expected[:min(len(expected), options.Limit)]
		}
		description := fmt.Sprintf("prefix %q, %#v", prefix, options)
		scanned, _ := c.collectKeys(t, prefix, options, func() {
			if random.IntN(8) == 0 {
				c.Repartition(1+random.IntN(7), random.IntN(9))
			}
		})
		require.Equal(t, expected, scanned, description)
		for _, v := range []*View{plain, ordered} {
			var viewed []string
			for item := range v.ScanRange(prefix, options, callDirectly) {
				viewed = append(viewed, item.Key)
			}
			require.Equal(t, expected, viewed, description)
		}
	}
}

func TestScanReadsItsRangesInParallel(t *testing.T) {
	const keyCount, sliceKeys = 4000, 16
	c := startDefaultClient(t, feed.Config{SliceKeys: sliceKeys})
	c.Repartition(12, 0)
	c.putKeys("k/", keyCount, []byte("value"))
	keys, pageCount := c.collectKeys(t, "k/", ScanOptions{}, func() {})
	require.Len(t, keys, keyCount)
	require.Less(t, pageCount, keyCount/sliceKeys/2, "each round trip reads too few ranges")
}
