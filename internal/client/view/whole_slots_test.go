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
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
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
	for seed := *firstSeed; seed < *firstSeed+testutil.GetSeedCount(*seedCount/3); seed++ {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) {
			stats := runTokenRings(t, seed)
			splitCount, wholeCount = splitCount+stats.SplitUpdates, wholeCount+stats.WholeSlots
		}) {
			return
		}
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.True(t, *seedCount < 100 || min(splitCount, wholeCount) > *seedCount/3, "%d split updates and %d whole slots", splitCount, wholeCount)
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

// reconcilingView is a view of goldKey and offerKey whose new stream has subscribed, and gets only the updates of sendSlot.
type reconcilingView struct {
	*testClient
	*View
	partition *partition
}

func startReconcilingView(t *testing.T) reconcilingView {
	c := startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	c.CommitAtOnce(map[string][]byte{goldKey: []byte("old"), offerKey: []byte("old")})
	c.World.RunFor(100 * time.Millisecond)
	v := c.startView()
	require.NoError(t, c.watchPrefix(v, "{player}"))
	c.World.HoldMessages(func(_, to string, _ wire.Message) bool { return to == clientAddress })
	p := v.partitions[0]
	p.closeStreams()
	v.sendTask.Defer()
	c.waitUntil("the subscriptions", func() bool { return p.reconciler.phase > phaseSubscribing })
	return reconcilingView{c, v, p}
}

func encodeTransactional(key string, counter uint64, presence wire.ValuePresence) []byte {
	header := record.Header{Version: record.Version{Generation: 1, Counter: counter}, Transactional: presence == wire.ValueIncluded, ValueLength: 3}
	return wire.AppendFeedRecord(nil, &record.Record{Key: key, Header: header, Value: []byte("new")}, presence)
}

func (r reconcilingView) sendRecords(records []byte, wholeSlots ...ring.Slot) {
	update := &wire.StreamUpdate{StartedRequest: r.partition.reconciler.firstRequestID, Records: records, GroupExtent: wire.GroupExtent{WholeSlots: wholeSlots}}
	require.NoError(r.t, r.partition.handleUpdate(update))
}

// sendSlot sends a whole slot that has only a new goldKey, and returns what the view then reads for goldKey and offerKey.
func (r reconcilingView) sendSlot() string {
	r.sendRecords(encodeTransactional(goldKey, 2, wire.ValueIncluded), ring.HashKey(goldKey))
	return readValue(r.View, goldKey) + " " + readValue(r.View, offerKey)
}

func TestWholeSlotReplacesWhatItsStreamSentBefore(t *testing.T) {
	r := startReconcilingView(t)
	r.sendRecords(append(encodeTransactional("{player}staged", 1, wire.ValueIncluded), encodeTransactional("{player}large", 1, wire.ValueFollows)...))
	require.Equal(t, "new <absent>", r.sendSlot())
	r.testClient.reader.sources.handleValue(r.partition.source.id, &wire.FeedValue{StreamID: r.partition.streamID, Value: []byte("new")})
	require.Equal(t, "<absent>", readValue(r.View, "{player}staged"))
	require.Nil(t, r.partition.publisher.stage.FindRecord("{player}large"))
}

func TestWholeSlotWaitsForTheVerificationOfAnOmittedOwnWrite(t *testing.T) {
	r := startReconcilingView(t)
	own := r.Put(offerKey, []byte("own"))
	require.True(t, r.overlays.applyOverlay(&own, r.process.Now()))
	require.Equal(t, "old own", r.sendSlot())
}

func TestWholeSlotBeforeTheLastSubscriptionProvesNoAbsence(t *testing.T) {
	r := startReconcilingView(t)
	r.sendRecords(encodeTransactional(offerKey, 1, wire.ValueOmitted))
	r.partition.reconciler.subscribedRequestID++
	require.Equal(t, "old old", r.sendSlot())
	require.Nil(t, r.partition.publisher.stage.FindRecord(offerKey))
	found := r.table.LookUp(offerKey)
	require.Zero(t, found.GetState().ConfirmedRequestID, "the sweep would skip the key")
}

func TestWholeSlotHasAKeyThatIsCreatedBehindItsListing(t *testing.T) {
	c := startDefaultClient(t, feed.Config{MaxChangedKeys: 1, SliceKeys: 1})
	tokens := &tokenRing{tag: "tag", tokenCount: 200}
	tokens.commitNext(c)
	v := c.startView()
	require.NoError(t, c.watchPrefix(v, "token/"))
	c.World.RunUntil(50*time.Millisecond, func() bool {
		if tokens.checkView(c, v); len(tokens.commitTimes) < 2000 {
			tokens.commitNext(c)
		}
		return false
	})
	c.waitUntil("the last commit", func() bool {
		tokens.checkView(c, v)
		return tokens.lastNumber == len(tokens.commitTimes)-1
	})
	require.Positive(t, c.GetStats().WholeSlots)
}

func TestListingCoversAKeyWhoseDeleteWaitsInAWholeSlot(t *testing.T) {
	c := startDefaultClient(t, feed.Config{CreditBytes: 1, MaxChangedKeys: 1})
	c.Repartition(1, 0)
	keys := []string{"{a}", "{b}", "k/{c}"}
	c.Put(keys[2], []byte("old"))
	v := c.startView(keys...)
	c.World.HoldMessages(holdPulls)
	c.CommitAtOnce(map[string][]byte{keys[0]: {1}})
	c.World.RunFor(10 * time.Millisecond)
	c.CommitAtOnce(map[string][]byte{keys[1]: {1}, keys[2]: nil})
	require.True(t, c.Purge(keys[2]))
	c.World.RunFor(10 * time.Millisecond)
	v.WatchPrefix("k/", func(err error) { require.NoError(t, err) })
	c.World.RunFor(10 * time.Millisecond)
	c.World.Heal()
	c.waitUntil("the listing", func() bool { return v.prefixes.IsUnderLoaded("k/") })
	require.Equal(t, "old", readValue(v, keys[2]))
	listed, _ := v.ListKeys("k/")
	require.Equal(t, keys[2:], listed)
}
