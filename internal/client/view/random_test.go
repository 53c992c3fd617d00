package view

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomHistories")
	seedCount = flag.Uint64("seed-count", 300, "number of seeds of TestRandomHistories")
	isTracing = flag.Bool("trace-messages", false, "log every message of TestRandomHistories")
)

var watchedPrefixes = []string{"a/", "a/b/", "c/", "c/{t}/"}

// positions maps each key to the number of its writes that a reader is known to have passed.
type positions map[string]int

// checkedView is a view, with what it has shown so far and what it must watch.
type checkedView struct {
	*View
	seen positions
	// watched holds a key or prefix for each successful watch; prefixes end in "/".
	watched []string
	// announced holds the last item that OnChange gave for each key.
	announced map[string]Item
}

// scenario drives one client through random writes, reads, watches and faults, and
// checks P3, P4, P5 and read-your-writes after every event.
type scenario struct {
	*testClient
	random *rand.Rand
	keys   []string
	views  []*checkedView
	// seen is the client's progress by any means; later plain reads must not be behind it.
	seen      positions
	openCalls int
	purges    int
	// hasDeltas makes most writes edits, as delta records.
	hasDeltas bool
}

func TestRandomHistories(t *testing.T) {
	var total Stats
	purges := 0
	for seed := *firstSeed; seed < *firstSeed+testutil.GetSeedCount(*seedCount); seed++ {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := runScenario(t, seed)
			stats := s.reader.GetStats()
			total.Reconciles += stats.Reconciles
			total.Comparisons += stats.Comparisons
			total.Refreshes += stats.Refreshes
			total.HedgedReads += stats.HedgedReads
			purges += s.purges
		}) {
			return
		}
	}
	t.Logf("%d reconciles, %d comparisons, %d refreshes, %d hedged reads, %d purges",
		total.Reconciles, total.Comparisons, total.Refreshes, total.HedgedReads, purges)
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	if *seedCount >= 100 {
		require.NotZero(t, min(total.Reconciles-total.Comparisons, total.Comparisons, total.Refreshes, total.HedgedReads, uint64(purges)))
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	require.Equal(t, runScenario(t, 7).World.GetTraceHash(), runScenario(t, 7).World.GetTraceHash())
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func runScenario(t *testing.T, seed uint64) *scenario { return runScenarioWithDeltas(t, seed, false) }

func runScenarioWithDeltas(t *testing.T, seed uint64, hasDeltas bool) *scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	minLargeBytes := 2
	if hasDeltas {
		minLargeBytes = editedValueBytes / 2
	}
	cluster := feedtest.NewCluster(seed, 3+random.IntN(2), feed.Config{
		CreditBytes: pick(random, 1, 200, 0), MaxChangedKeys: pick(random, 2, 0), ReplayLength: pick(random, 3, 30, 0), LargeValueBytes: pick(random, minLargeBytes, 0),
		MaxHeartbeat: pick(random, 20*time.Millisecond, 0),
		SliceKeys:    pick(random, 1, 3, 0), StaleAfter: pick(random, 100*time.Millisecond, 0),
	})
	drawDelay := func() simnet.Delay {
		return simnet.Delay{Maximum: time.Millisecond, TailProbability: pick(random, 0, 0.05, 0.5), Tail: 40 * time.Millisecond}
	}
	cluster.ReplicationDelay, cluster.DiskDelay, cluster.DiskReadShare = drawDelay(), drawDelay(), pick(random, 0, 0.3, 1)
	cluster.BarrierInterval = pick(random, 5*time.Millisecond, 50*time.Millisecond)
	cluster.World.Config.BlockingDelay = drawDelay()
	cluster.World.Config.NetworkDelay = simnet.Delay{Maximum: pick(random, 200*time.Microsecond, 4*time.Millisecond)}
	s := &scenario{hasDeltas: hasDeltas, random: random, seen: positions{}, testClient: startTunedClient(t, cluster, clientAddress, Config{
		TombstoneRetention:   pick(random, time.Millisecond, 0),
		BackgroundValueBytes: pick(random, 1, 100, 0), StepKeys: pick(random, 1, 0),
	}, router.Config{
		RebalanceInterval: 100 * time.Millisecond, AvoidDuration: pick(random, 50*time.Millisecond, 0), MinReadHedgeDelay: pick(random, time.Millisecond, 0),
	})}
	if *isTracing {
		cluster.World.OnDeliver = func(from, to string, message wire.Message) {
			t.Logf("%v (client %v) %s to %s: %T%v", cluster.World.Now(), s.process.Now(), from, to, message, message)
		}
	}
	for index := range pick(random, 2, 6, 12) {
		s.keys = append(s.keys, fmt.Sprintf("%s%d", pick(random, watchedPrefixes...), index))
	}
	for range 1 + random.IntN(2) {
		added := &checkedView{seen: positions{}, announced: map[string]Item{}}
		added.View = s.reader.NewView(Options{OnChange: func(item Item) {
			s.checkViewItem(added, item)
			added.announced[item.Key] = item
		}})
		added.SetTick(0, pick(random, 0, 0, 10*time.Millisecond))
		s.views = append(s.views, added)
	}

	// Each seed favors other actions.
	var actions []func()
	for _, action := range []func(){s.write, s.write, s.write, s.purge, s.get, s.scan, s.watch, s.unwatch, s.injectFault, s.moveRange} {
		actions = append(actions, slices.Repeat([]func(){action}, pick(random, 1, 3, 9))...)
	}
	for range 400 {
		pick(random, actions...)()
		s.run(time.Duration(random.Int64N(int64(pick(random, time.Millisecond, 6*time.Millisecond)))))
	}
	s.checkConvergence()
	return s
}

func (s *scenario) run(duration time.Duration) {
	s.World.RunUntil(duration, func() bool {
		s.checkViews()
		return false
	})
}

func (s *scenario) checkViews() {
	for _, v := range s.views {
		for _, prefix := range watchedPrefixes {
			s.checkListing(v, prefix)
		}
		for _, key := range s.keys {
			item, ok := v.Get(key)
			if ok {
				s.checkViewItem(v, item)
			} else if v.isWatching(key) {
				s.t.Fatalf("%v: watched key %s is unreadable", s.World.Now(), key)
			}
		}
	}
}

// checkListing requires that ListKeys, unless it declines, has exactly the keys with a value.
func (s *scenario) checkListing(v *checkedView, prefix string) {
	listed, isListed := v.ListKeys(prefix)
	if isListed && prefix == "a/b/" && !slices.Equal(formatItems(v.Scan(prefix)), formatItems(v.ScanRange(prefix, ScanOptions{}, callDirectly))) {
		s.t.Fatalf("%v: prefix %s lists %q, and Scan yields %q", s.World.Now(), prefix, listed, formatItems(v.Scan(prefix)))
	}
	for _, key := range s.keys {
		if item, _ := v.Get(key); isListed && slices.Contains(listed, key) != (item.Found && strings.HasPrefix(key, prefix)) {
			s.t.Fatalf("%v: prefix %s lists %q, and Get returns %+v", s.World.Now(), prefix, listed, item)
		}
	}
}

func (v *checkedView) isWatching(key string) bool {
	return slices.ContainsFunc(v.watched, func(name string) bool {
		return name == key || strings.HasSuffix(name, "/") && strings.HasPrefix(key, name)
	})
}

func (s *scenario) checkViewItem(v *checkedView, item Item) {
	v.seen[item.Key] = s.checkItem("view", item, v.seen[item.Key])
	s.seen[item.Key] = max(s.seen[item.Key], v.seen[item.Key])
}

// checkItem returns the earliest position that explains item, from minPosition on.
func (s *scenario) checkItem(reader string, item Item, minPosition int) int {
	writes := s.History[item.Key]
	requiredPosition := minPosition
	for requiredPosition < len(writes) && writes[requiredPosition].Time < s.World.Now()-item.Lag {
		requiredPosition++
	}
	if requiredPosition == 0 && item.Version.IsZero() {
		return 0
	}
	for position := max(requiredPosition, 1); position <= len(writes); position++ {
		write := writes[position-1]
		if item.Version.IsZero() && write.IsPurgeable() {
			return position
		}
		if write.Version == item.Version {
			value, _ := record.DecompressValue(write.Header, write.Value)
			if item.Found != write.IsLive() || item.Owner != write.Owner.Name || !bytes.Equal(item.Value, value) {
				s.t.Fatalf("%v: %s returned %+v for %+v", s.World.Now(), reader, item, write)
			}
			return position
		}
	}
	s.t.Fatalf("%v: %s returned version %v of %s with lag %v; it had passed write %d, and its lag implies write %d, version %v",
		s.World.Now(), reader, item.Version, item.Key, item.Lag, minPosition, requiredPosition, writes[max(requiredPosition, 1)-1].Version)
	return 0
}

func (s *scenario) write() {
	key, startTime := pick(s.random, s.keys...), s.process.Now()
	var saved record.Record
	if s.hasDeltas && s.random.IntN(8) > 0 {
		saved = s.editValue(key)
	} else if s.random.IntN(2) == 0 {
		saved = s.Delete(key, pick(s.random, "", "", "", "owner"))
	} else {
		saved = s.Put(key, bytes.Repeat([]byte{byte(s.random.Uint32())}, pick(s.random, 0, 5, 300)))
	}
	if s.random.IntN(2) == 0 {
		return
	}
	position := len(s.History[key])
	s.openCalls++
	acknowledgementDelay := simnet.Delay{Maximum: time.Millisecond, TailProbability: 0.3, Tail: 200 * time.Millisecond}
	s.process.After(acknowledgementDelay.Draw(s.random), func() {
		s.reader.HandleOwnWrite(saved, startTime, func() {
			s.openCalls--
			s.seen[key] = max(s.seen[key], position)
			for _, v := range s.views {
				v.seen[key] = max(v.seen[key], position)
			}
		})
	})
}

func (s *scenario) purge() {
	for _, key := range s.keys {
		if s.Purge(key) {
			s.purges++
		}
	}
}

func (s *scenario) get() {
	keys := []string{pick(s.random, s.keys...), pick(s.random, s.keys...)}[:1+s.random.IntN(2)]
	minPositions := []int{s.seen[keys[0]], s.seen[keys[len(keys)-1]]}
	s.openCalls++
	s.reader.Get(keys, func(items []Item, _ error) {
		s.openCalls--
		for index, item := range items {
			s.seen[item.Key] = max(s.seen[item.Key], s.checkItem("get", item, minPositions[index]))
		}
	})
}

func (s *scenario) scan() {
	prefix, minPositions, startTime := pick(s.random, "", "a/"), positions{}, s.World.Now()
	for _, key := range s.keys {
		minPositions[key] = s.seen[key]
	}
	scanner, lastKey := s.reader.NewScanner(prefix), ""
	var handlePage func([]Item, bool, error)
	handlePage = func(items []Item, hasMore bool, err error) {
		for _, item := range items {
			require.Greater(s.t, item.Key, lastKey)
			require.True(s.t, item.Found && strings.HasPrefix(item.Key, prefix))
			lastKey = item.Key
			s.seen[item.Key] = max(s.seen[item.Key], s.checkItem("scan", item, minPositions[item.Key]))
			delete(minPositions, item.Key)
		}
		if hasMore {
			scanner.Next(handlePage)
			return
		}
		s.openCalls--
		for key, minPosition := range minPositions {
			if err == nil && minPosition > 0 && strings.HasPrefix(key, prefix) &&
				!slices.ContainsFunc(s.History[key][minPosition-1:], func(write feedtest.Write) bool { return write.Deleted }) {
				s.t.Fatalf("%v: the scan from %v missed %s", s.World.Now(), startTime, key)
			}
		}
	}
	s.openCalls++
	scanner.Next(handlePage)
}

func (s *scenario) watch() {
	v, name := pick(s.random, s.views...), pick(s.random, pick(s.random, s.keys...), pick(s.random, watchedPrefixes...))
	if len(v.watched) > 4 {
		return
	}
	s.openCalls++
	done := func(err error) {
		if s.openCalls--; err == nil {
			v.watched = append(v.watched, name)
		}
	}
	var cancel func(error)
	if strings.HasSuffix(name, "/") {
		cancel = v.WatchPrefix(name, done)
	} else {
		cancel = v.Watch([]string{name}, done)
	}
	if s.random.IntN(5) == 0 {
		s.process.After(time.Duration(s.random.Int64N(int64(5*time.Millisecond))), func() { cancel(errors.New("canceled")) })
	}
}

func (s *scenario) unwatch() {
	if v := pick(s.random, s.views...); len(v.watched) > 0 {
		v.removeWatch(s.random.IntN(len(v.watched)))
	}
}

func (v *checkedView) removeWatch(index int) {
	name := v.watched[index]
	v.watched = slices.Delete(v.watched, index, index+1)
	if strings.HasSuffix(name, "/") {
		v.UnwatchPrefix(name)
	} else {
		v.Unwatch([]string{name})
	}
}

func (s *scenario) injectFault() {
	target := pick(s.random, s.Nodes...)
	process, duration := target.Process, time.Duration(s.random.Int64N(int64(150*time.Millisecond)))
	if process.IsCrashed() || process.IsPaused() {
		return
	}
	switch s.random.IntN(12) {
	case 0:
		pick(s.random, process.Kill, process.PowerOff)()
		s.World.After(duration, target.Start)
	case 1:
		process.Pause()
		s.World.After(duration, process.Resume)
	case 2:
		target.IsIsolated = true
		s.World.After(duration, func() { target.IsIsolated = false })
	case 3:
		target.ExtraBarrierDelay = duration / 4
		s.World.After(duration, func() { target.ExtraBarrierDelay = 0 })
	case 4:
		target.IsDiskFailing = true
		s.World.After(duration, func() { target.IsDiskFailing = false })
	case 5:
		s.Repartition(1+s.random.IntN(4), s.random.IntN(2))
	case 6:
		process.ResetConnections("")
	case 7:
		target.SendHint(pick(s.random, s.Nodes...).ID)
	case 8, 9:
		pick(s.random, process, s.process).StallRandomConnection(duration)
	}
}

// moveRange changes a source that has not failed, so that both streams deliver for a while.
func (s *scenario) moveRange() {
	if moved := s.reader.routes.FindRoute(ring.HashKey(pick(s.random, s.keys...))); moved.GetSource() != 0 {
		if id := pick(s.random, s.reader.session.GetRing().FindRange(moved.Span.First).Voters...); id != moved.GetSource() {
			s.reader.router.MoveRange(moved.Range, id)
		}
	}
}

func (s *scenario) checkConvergence() {
	s.run(300 * time.Millisecond)
	s.waitUntil("every call completes and every view is fresh", func() bool {
		s.checkViews()
		return s.openCalls == 0 && !slices.ContainsFunc(s.views, func(v *checkedView) bool { return v.GetLag() > 250*time.Millisecond })
	})
	for _, v := range s.views {
		for _, key := range s.keys {
			if item, _ := v.Get(key); item.Found {
				require.Equal(s.t, item.Version, v.announced[key].Version, "OnChange missed a change of %s", key)
			}
		}
		for len(v.watched) > 0 {
			v.removeWatch(0)
		}
		s.waitUntil("the view is empty", func() bool { return v.GetBytes() == 0 })
	}
	s.waitUntil("the nodes release every subscription", func() bool {
		stats := s.GetStats()
		return stats.Streams == 0 && stats.Subscriptions == 0
	})
}
