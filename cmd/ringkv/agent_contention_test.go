package main

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const contenderCount = 16

// runContenders runs contend on contenderCount connections at once, spread over agents.
func runContenders(t *testing.T, agents []*redis.Client, contend func(index int, client *redis.Client)) {
	var group sync.WaitGroup
	for index := range contenderCount {
		client := redis.NewClient(&redis.Options{Addr: agents[index%len(agents)].Options().Addr, PoolSize: 1, MaxRetries: -1, ReadTimeout: 4 * waitTimeout})
		t.Cleanup(func() { _ = client.Close() })
		group.Go(func() { contend(index, client) })
	}
	group.Wait()
}

func startAgentsWithoutWriters(cluster *testCluster) (agents []*redis.Client) {
	for range 2 {
		_, client := cluster.connectAgent("--unowned-prefix", "name/", "--unowned-prefix", "stock/")
		agents = append(agents, client)
	}
	return agents
}

func TestEachNameHasOneWinnerOnTwoAgents(t *testing.T) {
	t.Parallel()
	cluster, names := startCluster(t, 3, ""), formatKeys("name/%d", 1000)
	var winners sync.Map
	runContenders(t, startAgentsWithoutWriters(cluster), func(index int, client *redis.Client) {
		for _, name := range names {
			hasWon, err := client.SetNX(t.Context(), name, index, 0).Result()
			if !assert.NoError(t, err) {
				return
			}
			if hasWon {
				_, hasOtherWinner := winners.LoadOrStore(name, strconv.Itoa(index))
				assert.False(t, hasOtherWinner, name)
			}
		}
	})
	cluster.requireConvergence()
	stored := cluster.readAll()
	for _, name := range names {
		winner, _ := winners.Load(name)
		require.Equal(t, winner, stored[name][1], name)
	}
}

func TestStockOfOneHundredSellsOneHundred(t *testing.T) {
	t.Parallel()
	const stock, ordersPerBuyer = 100, 20
	cluster := startCluster(t, 3, "")
	agents := startAgentsWithoutWriters(cluster)
	_, zone := cluster.connectAgent("--writer", "zone")
	for key, sellers := range map[string][]*redis.Client{"stock/sword": agents, "owned/sword": {zone}} {
		var soldCount atomic.Int64
		require.NoError(t, sellers[0].Set(t.Context(), key, stock, 0).Err())
		runContenders(t, sellers, func(_ int, client *redis.Client) {
			for range ordersPerBuyer {
				if remaining, err := client.Decr(t.Context(), key).Result(); assert.NoError(t, err) && remaining >= 0 {
					soldCount.Add(1)
				}
			}
		})
		require.EqualValues(t, stock, soldCount.Load(), key)
		require.EqualValues(t, stock-contenderCount*ordersPerBuyer, sellers[0].IncrBy(t.Context(), key, 0).Val(), key)
	}
}

// serveShop sells the stock at address, one for each message, until ctx ends.
func serveShop(ctx context.Context, t *testing.T, pool *redis.Client, address string, stock int) {
	zone := pool.Conn()
	defer zone.Close()
	var cursor any = 0
	barrier := zone.Do(t.Context(), "RKV.BARRIER").Val()
	for ctx.Err() == nil {
		received, err := zone.Do(t.Context(), "RKV.RECEIVE", cursor, "BLOCK", 50).Slice()
		if !assert.NoError(t, err) {
			return
		}
		cursor = received[0]
		for _, message := range received[1].([]any) {
			reply := "sold out"
			if stock > 0 {
				stock, reply = stock-1, "sold"
			}
			transaction := zone.TxPipeline()
			transaction.Set(t.Context(), address, stock, 0)
			transaction.Do(t.Context(), "RKV.ACK", address, message.([]any)[1], reply)
			transaction.Do(t.Context(), "RKV.AFTER", barrier)
			_, err := transaction.Exec(t.Context())
			assert.NoError(t, err)
		}
	}
}

func TestShopSellsItsStockOnceToRepeatedCalls(t *testing.T) {
	t.Parallel()
	const address, stock = "shop/{sword}", 100
	cluster := startCluster(t, 3, "")
	_, zone := cluster.connectAgent("--writer", "zone")
	require.NoError(t, zone.Set(t.Context(), address, stock, 0).Err())
	require.NoError(t, zone.Do(t.Context(), "RKV.SUBSCRIBE", address).Err())
	ctx, closeShop := context.WithCancel(t.Context())
	var shop sync.WaitGroup
	shop.Go(func() { serveShop(ctx, t, zone, address, stock) })
	var replies sync.Map
	runContenders(t, startAgentsWithoutWriters(cluster), func(index int, client *redis.Client) {
		for order := range 20 {
			// Two buyers on different agents repeat each order.
			id := fmt.Sprint(index/2, "/", order)
			reply, err := client.Do(t.Context(), "RKV.CALL", address, id, "buy").Text()
			assert.NoError(t, err)
			firstReply, _ := replies.LoadOrStore(id, reply)
			assert.Equal(t, firstReply, reply)
		}
	})
	closeShop()
	shop.Wait()
	counts := map[any]int{}
	for _, reply := range replies.Range {
		counts[reply]++
	}
	require.Equal(t, map[any]int{"sold": stock, "sold out": contenderCount/2*20 - stock}, counts)
	require.Equal(t, "0", zone.Get(t.Context(), address).Val())
}

func TestIncrementsCountOnceThroughNodeKills(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	_, zone := cluster.connectAgent("--writer", "zone")
	agents, keys := append(startAgentsWithoutWriters(cluster), zone), []string{"stock/counter", "stock/counter", "owned/counter"}
	for index, key := range keys {
		require.NoError(t, agents[index].Set(t.Context(), key, 0, time.Hour).Err())
	}
	var (
		counts     [3]atomic.Int64
		replies    sync.Map
		isStopped  atomic.Bool
		contenders sync.WaitGroup
	)
	contenders.Go(func() {
		runContenders(t, agents, func(index int, client *redis.Client) {
			for key := keys[index%len(keys)]; !isStopped.Load(); counts[index%len(keys)].Add(1) {
				sum, err := client.Incr(t.Context(), key).Result()
				if _, isRepeated := replies.LoadOrStore(fmt.Sprint(key, sum), true); !assert.NoError(t, err) || !assert.False(t, isRepeated, "%s is %d twice", key, sum) {
					return
				}
			}
		})
	})
	stop := func() {
		isStopped.Store(true)
		contenders.Wait()
	}
	defer stop()
	waitForIncrements := func() {
		for index := range counts {
			target := counts[index].Load() + 50
			waitUntil(t, "the increments go on", func() bool { return counts[index].Load() >= target })
		}
	}
	for _, node := range cluster.nodes {
		waitForIncrements()
		node.kill()
		waitForIncrements()
		cluster.startNode(node)
		cluster.getStatus("--wait")
	}
	stop()
	require.Equal(t, counts[0].Load()+counts[1].Load(), agents[0].IncrBy(t.Context(), keys[0], 0).Val())
	require.Equal(t, counts[2].Load(), zone.IncrBy(t.Context(), keys[2], 0).Val())
	require.Positive(t, zone.TTL(t.Context(), keys[2]).Val())
}
