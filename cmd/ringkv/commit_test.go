package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
)

const (
	tradingZoneVariable = "RINGKV_TEST_TRADING_ZONE"
	traderCount         = 40
	accountCount        = 4
)

// listAccountKeys returns the keys of one trader. Their balances sum to zero, and an absent key has none.
func listAccountKeys(trader int) (keys []string) {
	for index := range accountCount {
		keys = append(keys, fmt.Sprintf("trader/{%d}/%d", trader, index))
	}
	return keys
}

// sumBalances adds the balance that starts each value. It also returns the highest of the sequence numbers that follow.
func sumBalances(items []ringkv.Item) (balances []int, total, lastSequence int) {
	for _, item := range items {
		var balance, sequence int
		_, _ = fmt.Sscan(string(item.Value), &balance, &sequence) // An absent key leaves both zero.
		balances, total, lastSequence = append(balances, balance), total+balance, max(lastSequence, sequence)
	}
	return balances, total, lastSequence
}

// runTrader takes the keys of trader, and moves amounts between them until ctx ends. It prints every eighth saved sequence number.
func runTrader(ctx context.Context, zone *ringkv.Writer, trader int) error {
	keys, random := listAccountKeys(trader), rand.New(rand.NewPCG(zone.Epoch(), uint64(trader)))
	items, err := zone.AcquireGroup(ctx, keys, ringkv.Force())
	balances, total, sequence := sumBalances(items)
	if total != 0 {
		return fmt.Errorf("partial commit: trader %d was acquired with the balances %v", trader, balances)
	}
	for batch := new(ringkv.Batch); err == nil; batch.Reset() {
		order := random.Perm(accountCount)
		from, to, amount := order[0], order[1], 1+random.IntN(1000)
		sequence++
		if random.IntN(8) == 0 {
			amount = balances[from]
		}
		balances[from], balances[to] = balances[from]-amount, balances[to]+amount
		batch.Put(keys[to], fmt.Appendf(nil, "%d %d", balances[to], sequence))
		if balances[from] == 0 {
			batch.Delete(keys[from])
		} else {
			batch.Put(keys[from], fmt.Appendf(nil, "%d %d", balances[from], sequence))
		}
		future := zone.CommitAsync(batch)
		if random.IntN(4) == 0 {
			zone.PutAsync(keys[to], fmt.Appendf(nil, "%d %d", balances[to], sequence))
		}
		if _, err = future.Wait(ctx); err == nil && sequence%8 == 0 {
			fmt.Println("saved", trader, sequence)
		}
	}
	return err
}

// TestTradingZoneProcess is the child process of the test below.
func TestTradingZoneProcess(t *testing.T) {
	if os.Getenv(tradingZoneVariable) == "" {
		t.Skip("runs only as a child process")
	}
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: strings.Split(os.Getenv(clusterVariable), ",")})
	require.NoError(t, err)
	zone, err := client.OpenWriter(t.Context(), os.Getenv(tradingZoneVariable))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for trader := range traderCount {
		group.Go(func() error { return runTrader(ctx, zone, trader) })
	}
	fmt.Println("failed:", group.Wait())
}

// checkTraders reads every trader with read, and returns the first partial commit.
func checkTraders(source string, read func(keys []string) []ringkv.Item) error {
	for trader := range traderCount {
		if balances, total, _ := sumBalances(read(listAccountKeys(trader))); total != 0 {
			return fmt.Errorf("%s shows the balances %v for trader %d", source, balances, trader)
		}
	}
	return nil
}

// startTraderChecks checks each kind of read that promises whole commits, until the returned function is called.
func (c *testCluster) startTraderChecks() (finish func() error) {
	ctx, cancel := context.WithCancel(c.t.Context())
	client := c.connect()
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(c.t, err)
	require.NoError(c.t, view.WatchPrefix(ctx, "trader/"))
	changed := map[string]ringkv.Item{}
	reads := map[string]func(keys []string) []ringkv.Item{
		"AppendItems": func(keys []string) []ringkv.Item { return view.AppendItems(nil, keys...) },
		"GetMany": func(keys []string) []ringkv.Item {
			items, _ := client.GetMany(ctx, keys...) // A failed read shows nothing.
			return items
		},
		"Changes": func(keys []string) (items []ringkv.Item) {
			for item := range view.Changes() {
				changed[item.Key] = item
			}
			for _, key := range keys {
				items = append(items, changed[key])
			}
			return items
		},
	}
	var group errgroup.Group
	group.Go(func() error {
		for ctx.Err() == nil {
			for source, read := range reads {
				if err := checkTraders(source, read); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return func() error {
		cancel()
		return group.Wait()
	}
}

func TestCommitsStayWholeWhenZonesAndNodesAreKilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, "")
	finishChecks, lastSaved := c.startTraderChecks(), map[int]int{}
	for round := range 12 {
		zone := startProcess(t, []string{runMainVariable + "=", tradingZoneVariable + "=zone-" + strconv.Itoa(round%2), clusterVariable + "=" + strings.Join(c.addresses, ",")},
			"-test.run=^TestTradingZoneProcess$")
		waitForCommits := func() {
			startCount := strings.Count(zone.stdout.String(), "saved")
			waitUntil(t, "commits", func() bool {
				require.NotContains(t, zone.stdout.String(), "failed")
				return strings.Count(zone.stdout.String(), "saved") > startCount+traderCount
			})
		}
		waitForCommits()
		node := c.nodes[round/3]
		switch round % 3 {
		case 0:
			path := filepath.Join(t.TempDir(), "backup")
			c.run("export", path).requireSuccess()
			zone.kill()
			restored := startCluster(t, 3, "")
			restored.run("import", path).requireSuccess()
			restored.requireConvergence()
			contents := restored.readAll()
			restored.stopNodes(restored.nodes...)
			require.NotEmpty(t, contents)
			require.NoError(t, checkTraders("the backup", func(keys []string) (items []ringkv.Item) {
				for _, key := range keys {
					items = append(items, ringkv.Item{Value: []byte(contents[key][1])})
				}
				return items
			}))
		case 1:
			node.kill()
			waitForCommits()
			c.startNode(node)
			waitForCommits()
			zone.kill()
		default:
			// The zone and an origin die together, which leaves commits to recovery.
			c.getStatus("--wait")
			node.kill()
			zone.kill()
			c.startNode(node)
		}
		require.NotContains(t, zone.stdout.String(), "failed")
		for line := range strings.Lines(zone.stdout.String()) {
			var trader, sequence int
			if _, err := fmt.Sscanf(line, "saved %d %d\n", &trader, &sequence); err == nil {
				require.Greater(t, sequence, lastSaved[trader], "trader %d lost an acknowledged commit", trader)
				lastSaved[trader] = sequence
			}
		}
	}
	c.requireConvergence()
	require.NoError(t, finishChecks())
}
