package view

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestFirstLoadOfATaggedKeyPrecedesComparison(t *testing.T) {
	for _, isCursorOutdated := range []bool{false, true} {
		require.True(t, loadAcrossComparison(t, 20_000, isCursorOutdated, "new/{0}"), "one key waited for the comparison of 20,000")
	}
}

// tokenRing is a tag whose commits each move one token to another key, and number themselves in two keys.
type tokenRing struct {
	tag string
	// tokenKeys is nil before the first commit.
	tokenKeys []string
	// The tokens are in the keys that firstIndex and its successors name.
	firstIndex, tokenCount int
	commitTimes            []time.Duration
	// lastNumber is the last commit that the view has shown.
	lastNumber int
}

// getTokenKey reuses keys, so that purged ones are created again.
func (r *tokenRing) getTokenKey(index int) string {
	for len(r.tokenKeys) < 2*r.tokenCount {
		r.tokenKeys = append(r.tokenKeys, fmt.Sprintf("token/{%s}/%d", r.tag, len(r.tokenKeys)))
	}
	return r.tokenKeys[index%len(r.tokenKeys)]
}

func (r *tokenRing) getNumberKey() string { return "token/{" + r.tag + "}/number" }

// getCopyKey is outside the watched prefix.
func (r *tokenRing) getCopyKey() string { return "copy/{" + r.tag + "}" }

func (r *tokenRing) commitNext(c *testClient) {
	number := strconv.AppendInt(nil, int64(len(r.commitTimes)), 10)
	values := map[string][]byte{r.getNumberKey(): number, r.getCopyKey(): number}
	if len(r.commitTimes) == 0 {
		for index := range r.tokenCount {
			values[r.getTokenKey(index)] = newRandomValue(100)
		}
	} else {
		values[r.getTokenKey(r.firstIndex)], values[r.getTokenKey(r.firstIndex+r.tokenCount)] = nil, newRandomValue(100)
		r.firstIndex++
	}
	c.CommitAtOnce(values)
	r.commitTimes = append(r.commitTimes, c.World.Now())
}

// checkView requires that v shows exactly the state after one commit, which its lag allows.
func (r *tokenRing) checkView(c *testClient, v *View) {
	item, _ := v.Get(r.getNumberKey())
	number, err := strconv.Atoi(string(item.Value))
	if err != nil || number < r.lastNumber || number+1 < len(r.commitTimes) && r.commitTimes[number+1] < c.World.Now()-item.Lag {
		c.t.Fatalf("%v: tag %s is at commit %q of %d with a lag of %v, after commit %d", c.World.Now(), r.tag, item.Value, len(r.commitTimes), item.Lag, r.lastNumber)
	}
	r.lastNumber = number
	if copied, ok := v.Get(r.getCopyKey()); ok && string(copied.Value) != string(item.Value) {
		c.t.Fatalf("%v: tag %s is at commit %d, and its copy at %q", c.World.Now(), r.tag, number, copied.Value)
	}
	for offset := range 2 * r.tokenCount {
		if token, _ := v.Get(r.getTokenKey(number + offset)); token.Found != (offset < r.tokenCount) {
			c.t.Fatalf("%v: tag %s is at commit %d, and Found is %v for %s", c.World.Now(), r.tag, number, token.Found, token.Key)
		}
	}
}

// runTokenRings returns the counters of the nodes.
func runTokenRings(t *testing.T, seed uint64) feed.Stats {
	random := rand.New(rand.NewPCG(seed, 0))
	cluster := feedtest.NewCluster(seed, 3, feed.Config{
		CreditBytes: pick(random, 1, 500, 0), MaxChangedKeys: pick(random, 1, 6, 0), MaxUpdateBytes: pick(random, 1, 400, 0), SliceKeys: pick(random, 1, 3, 0),
		ReplayLength: pick(random, 3, 0), LargeValueBytes: pick(random, 50, 0), Limits: feed.Limits{MaxPinnedBytes: pick(random, 1, 0)},
	})
	cluster.DiskReadShare = pick(random, 0, 0.3)
	cluster.World.Config.NetworkDelay = simnet.Delay{Maximum: pick(random, 200*time.Microsecond, 4*time.Millisecond)}
	c := startTunedClient(t, cluster, clientAddress, Config{TombstoneRetention: pick(random, time.Millisecond, 0), StepKeys: pick(random, 1, 0)}, router.Config{RebalanceInterval: 100 * time.Millisecond})
	s := &scenario{testClient: c, random: random}
	rings := make([]*tokenRing, pick(random, 1, 2, 5))
	for index := range rings {
		rings[index] = &tokenRing{tag: fmt.Sprint(seed, "-", index), tokenCount: pick(random, 1, 3, 20)}
		rings[index].commitNext(c)
		for offset := range 2 * rings[index].tokenCount {
			s.keys = append(s.keys, rings[index].getTokenKey(offset))
		}
	}
	v, isWatched := c.startView(), map[string]bool{}
	c.World.RunFor(30 * time.Millisecond)
	require.NoError(t, c.watchPrefix(v, "token/"))
	// The view changes only when a message arrives.
	hasMessage := false
	c.World.OnDeliver = func(_, to string, _ wire.Message) { hasMessage = hasMessage || to == clientAddress }
	checkRings := func() bool {
		for index := 0; hasMessage && index < len(rings); index++ {
			rings[index].checkView(c, v)
		}
		hasMessage = false
		return false
	}
	for range 200 {
		switch chosen := pick(random, rings...); random.IntN(12) {
		case 0:
			s.injectFault()
		case 1:
			s.moveRange()
		case 2:
			s.purge()
		case 3:
			if key := chosen.getCopyKey(); isWatched[key] {
				v.Unwatch([]string{key})
			} else {
				v.Watch([]string{key}, func(error) {})
			}
			isWatched[chosen.getCopyKey()] = !isWatched[chosen.getCopyKey()]
		default:
			for range pick(random, 1, 1, 8) {
				chosen.commitNext(c)
			}
		}
		c.World.RunUntil(time.Duration(random.Int64N(int64(pick(random, time.Millisecond, 8*time.Millisecond)))), checkRings)
	}
	endTime := c.World.Now()
	c.waitUntil("the view has every commit", func() bool { return !checkRings() && v.GetLag() < c.World.Now()-endTime })
	return c.GetStats()
}

func TestCommitsStayWholeInPartsAndWholeSlots(t *testing.T) {
	var splitCount, wholeCount uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount/3; seed++ {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) {
			stats := runTokenRings(t, seed)
			splitCount, wholeCount = splitCount+stats.SplitUpdates, wholeCount+stats.WholeSlots
		}) {
			return
		}
	}
	require.True(t, *seedCount < 100 || min(splitCount, wholeCount) > *seedCount/3, "%d split updates and %d whole slots", splitCount, wholeCount)
}

func TestViewOfFormatVersion4GetsNoPartAndNoWholeSlot(t *testing.T) {
	cluster := feedtest.NewCluster(1, 3, feed.Config{CreditBytes: 1000, MaxChangedKeys: 1, MaxUpdateBytes: 1})
	cluster.Ring.FormatVersion = wire.FormatVersion4
	for _, node := range cluster.Nodes {
		node.Process.FormatVersion = wire.FormatVersion4
	}
	c, tokens := startClient(t, cluster, clientAddress, Config{}), &tokenRing{tag: "tag", tokenCount: record.MaxCommitKeys}
	tokens.commitNext(c)
	v := c.startView()
	require.NoError(t, c.watchPrefix(v, "token/"))
	for range tokens.tokenCount {
		tokens.commitNext(c)
	}
	c.waitUntil("the view has every commit", func() bool {
		tokens.checkView(c, v)
		return tokens.lastNumber == tokens.tokenCount
	})
	require.Positive(t, c.GetStats().Overflows)
	require.Zero(t, c.GetStats().SplitUpdates+c.GetStats().WholeSlots)
}

func TestStalledViewDelaysThePartsOfAnotherOnlyForATimeout(t *testing.T) {
	c := startDefaultClient(t, feed.Config{CreditBytes: 200, MaxUpdateBytes: 200, Limits: feed.Limits{MaxPinnedBytes: 1}})
	stalled, tokens := startClient(t, c.Cluster, "stalled", Config{}), &tokenRing{tag: "tag", tokenCount: 20}
	c.World.Partition([]string{clientAddress, "stalled"}, c.GetAddresses()[1:])
	tokens.commitNext(c)
	v := c.startView()
	require.NoError(t, c.watchPrefix(v, "token/"))
	require.NoError(t, stalled.watchPrefix(stalled.startView(), "token/"))
	stalled.process.Pause()
	for range 2 * tokens.tokenCount {
		tokens.commitNext(c)
		if len(tokens.commitTimes) == tokens.tokenCount {
			c.World.RunFor(time.Second)
		}
	}
	c.World.RunFor(30 * time.Second)
	require.NotEqual(t, "40", readValue(v, tokens.getNumberKey()), "two streams hold values past MaxPinnedBytes")
	c.World.RunFor(31 * time.Second)
	require.Equal(t, "40", readValue(v, tokens.getNumberKey()))
}

func TestPartsOfAnUpdateCountTowardTheEvictionLimit(t *testing.T) {
	c := startDefaultClient(t, feed.Config{CreditBytes: 64 << 10, MaxUpdateBytes: 64 << 10})
	v, values := c.reader.NewView(Options{MaxBytes: 1 << 20}), map[string][]byte{}
	require.NoError(t, c.watchPrefix(v, "hot/"))
	for index := range 200 {
		values[fmt.Sprint("hot/{tag}/", index)] = newRandomValue(100_000)
	}
	c.CommitAtOnce(values)
	c.waitUntil("the eviction", v.HasEvictedWatches)
	require.Less(t, c.GetStats().SentBytes, uint64(4<<20))
}
