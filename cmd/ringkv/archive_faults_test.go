package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
)

var archiveCutCount = flag.Int("archive-cuts", 300, "least number of cuts that TestEveryCutUnderFaultsConservesGold checks")

// Each player pays the next one, in a ring. Neighbors are in different zones.
const purseCount, startingGold = 12, 1000

// purse is the three keys of a player, which one commit writes. The next player credits itself with what sent shows.
type purse struct{ gold, sent, received int }

func getPurseKey(player int, field string) string {
	return fmt.Sprintf("player/{%d}/%s", player, field)
}

// runPlayer returns the last purse of player. It repeats a commit until that succeeds, which is harmless.
func runPlayer(ctx context.Context, zone *redis.Client, player int) purse {
	own, random := purse{gold: startingGold}, rand.New(rand.NewPCG(uint64(player), 0))
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if offered, err := zone.Get(ctx, getPurseKey((player+purseCount-1)%purseCount, "sent")).Int(); err == nil && offered > own.received {
			own.gold, own.received = own.gold+offered-own.received, offered
		}
		amount := random.IntN(min(own.gold, 10) + 1)
		own.gold, own.sent = own.gold-amount, own.sent+amount
		for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			commit := zone.TxPipeline()
			for field, value := range map[string]int{"gold": own.gold, "sent": own.sent, "received": own.received} {
				commit.Set(ctx, getPurseKey(player, field), value, 0)
			}
			if _, err := commit.Exec(context.WithoutCancel(ctx)); err == nil {
				break
			}
		}
	}
	return own
}

// checkPurses requires whole commits, and no credit without its debit. The gold, with that in transit, then has its initial sum.
func checkPurses(table, previous map[string]int) error {
	for player := range purseCount {
		gold, hasGold := table[getPurseKey(player, "gold")]
		sent, received := table[getPurseKey(player, "sent")], table[getPurseKey(player, "received")]
		paid := table[getPurseKey((player+purseCount-1)%purseCount, "sent")]
		switch {
		case (hasGold || sent+received > 0) && gold+sent-received != startingGold:
			return fmt.Errorf("player %d has part of a commit: gold %d, sent %d, received %d", player, gold, sent, received)
		case received > paid:
			return fmt.Errorf("player %d has received %d, of which only %d were sent", player, received, paid)
		case sent < previous[getPurseKey(player, "sent")]:
			return fmt.Errorf("player %d has gone back to %d sent", player, sent)
		}
	}
	return nil
}

// checkEveryCut follows the archive until ctx ends, and counts the cuts that have any change.
func checkEveryCut(ctx context.Context, source *archive.Archive, checkedCount *atomic.Int64) error {
	table, lastSequence := map[string]int{}, uint64(0)
	for batch, err := range source.ReadChanges(ctx, archive.ChangesConfig{Follows: true}) {
		if err != nil {
			return err
		}
		if lastSequence++; !batch.IsSnapshot && batch.GetCut().Sequence != lastSequence {
			return fmt.Errorf("cut %d follows cut %d", batch.GetCut().Sequence, lastSequence-1)
		}
		lastSequence = batch.GetCut().Sequence
		previous := map[string]int{}
		for entry, err := range batch.Scan(ctx) {
			if err != nil {
				return err
			}
			if previous[entry.Key] = table[entry.Key]; entry.IsDeleted {
				delete(table, entry.Key)
			} else if table[entry.Key], err = strconv.Atoi(string(entry.Value)); err != nil {
				return err
			}
		}
		if err := checkPurses(table, previous); err != nil {
			return fmt.Errorf("cut %d: %w", lastSequence, err)
		}
		if len(previous) > 0 {
			checkedCount.Add(1)
		}
	}
	return ctx.Err()
}

// The zones are agents, so each has a cut number of its own, and one of them reaches the nodes through a relay.
func TestEveryCutUnderFaultsConservesGold(t *testing.T) {
	t.Parallel()
	c, url := startCluster(t, 6, ""), t.TempDir()
	_, relays := c.startRelays(1)
	var zones []*redis.Client
	for index, flags := range [][]string{nil, nil, {"--relays", relays[0]}} {
		address := allocateAddresses(1)[0]
		c.run(append([]string{"agent", "--listen", address, "--writer", fmt.Sprint("zone-", index), "--state-dir", t.TempDir()}, flags...)...).waitForLog("agent is ready")
		zones = append(zones, redis.NewClient(&redis.Options{Addr: address, ReadTimeout: waitTimeout, MaxRetries: -1}))
		defer zones[index].Close()
	}
	var allWorkers []*testWorker
	startWorker := func() *testWorker {
		allWorkers = append(allWorkers, c.startWorker(url, "--interval", "5ms"))
		return allWorkers[len(allWorkers)-1]
	}
	workers := []*testWorker{startWorker(), startWorker(), startWorker()}
	waitForArchive(t, url, map[string][2]string{})
	source, err := archive.Open(t.Context(), url)
	require.NoError(t, err)

	ctx, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	var checkedCount atomic.Int64
	group.Go(func() {
		if err := checkEveryCut(ctx, source, &checkedCount); ctx.Err() == nil {
			assert.NoError(t, err)
		}
	})
	purses := make([]purse, purseCount)
	for player := range purseCount {
		group.Go(func() { purses[player] = runPlayer(ctx, zones[player%len(zones)], player) })
	}

	random := rand.New(rand.NewPCG(1, 0))
	awaitCuts := func() {
		expected := checkedCount.Load() + 20
		waitUntil(t, "further cuts", func() bool { return checkedCount.Load() >= expected || t.Failed() })
	}
	pauseProcess := func(paused *process) {
		paused.sendSignal(syscall.SIGSTOP)
		awaitCuts()
		paused.sendSignal(syscall.SIGCONT)
	}
	restartNodes := func(count int, whileDown func()) {
		restarted := random.Perm(len(c.nodes))[:count]
		for _, index := range restarted {
			c.nodes[index].kill()
		}
		whileDown()
		for _, index := range restarted {
			c.startNode(c.nodes[index])
		}
	}
	findCoordinator := func() (index int) {
		waitUntil(t, "a worker is the coordinator", func() bool {
			index = (index + 1) % len(workers)
			return workers[index].getMetric("coordinator") == 1
		})
		return index
	}
	replaceWorker := func(index int) {
		workers[index].kill()
		workers[index] = startWorker()
	}
	faults := []func(){
		func() { restartNodes(1, awaitCuts) },
		func() { pauseProcess(c.nodes[random.IntN(len(c.nodes))].process) },
		func() { pauseProcess(workers[findCoordinator()].process) },
		func() { restartNodes(len(c.nodes)-1, func() {}) },
		func() { replaceWorker(findCoordinator()) },
		func() { pauseProcess(workers[(findCoordinator()+1)%len(workers)].process) },
		func() {
			if len(c.nodes) < 8 {
				c.addNode(allocateAddresses(1)[0]).waitForLog("node started")
			}
			replaceWorker(random.IntN(len(workers)))
		},
	}
	faultCount := 0
	for ; !t.Failed() && (faultCount < len(faults) || checkedCount.Load() < int64(*archiveCutCount)); faultCount++ {
		faults[faultCount%len(faults)]()
		awaitCuts()
		c.getStatus("--wait")
	}
	stop()
	group.Wait()

	expected, paidGold := map[string][2]string{}, 0
	for player, last := range purses {
		for field, value := range map[string]int{"gold": last.gold, "sent": last.sent, "received": last.received} {
			expected[getPurseKey(player, field)] = [2]string{fmt.Sprint("zone-", player%len(zones)), strconv.Itoa(value)}
		}
		require.Positive(t, last.received)
		paidGold += last.received
	}
	waitForArchive(t, url, expected)
	resyncCount := 0
	for _, worker := range allWorkers {
		resyncCount += strings.Count(worker.stderr.String(), "comparing ranges")
	}
	require.Positive(t, resyncCount)
	t.Logf("%d cuts with changes, %d faults, %d resyncs, %d gold paid", checkedCount.Load(), faultCount, resyncCount, paidGold)
}
