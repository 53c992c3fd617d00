package agent_test

import (
	"crypto/rand"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestReadsOfOneConnection(t *testing.T) {
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, agent.Config){
		"GET after TTL":              testGetFollowsTTL,
		"GET after a condition":      testGetFollowsUnmetCondition,
		"TTL in a transaction":       testTTLInTransaction,
		"invalidation while blocked": testInvalidationWhileBlocked,
		"SCAN after a read":          testScanOmitsAKeyReadAsAbsent,
		"second watch of one prefix": testSecondWatchListsEveryKey,
	} {
		t.Run(name, func(t *testing.T) { test(t, agent.Config{Client: cluster, WriterName: "agent"}) })
	}
}

// testGetFollowsUnmetCondition creates and deletes a key in commits with a large value, which reach the view late.
func testGetFollowsUnmetCondition(t *testing.T, config agent.Config) {
	config.WriterName, config.WriteTimeout = "bidder", testTimeout
	connection, writer := connectRaw(t, startAgent(t, config)), openWriter(t, config.Client, "auctioneer")
	connection.requireLastLine("RKV.WATCH {auction}", "+OK")
	largeValue := make([]byte, 2<<20)
	_, _ = rand.Read(largeValue)
	for _, commands := range []struct{ create, replace string }{
		{"SET {auction}lot 1 NX", "SET {auction}lot 1 XX"},
		{"SETNX {auction}lot 1", "RKV.DEL {auction}lot XX"},
		{"SETNX {auction}lot 1", "GETDEL {auction}lot"},
		{"SETNX {auction}lot 1", "PERSIST {auction}lot"},
		{"SETNX {auction}lot 1", "SET {auction}lot 1 XX GET"},
		{"MULTI; RKV.SET {auction}lot 1 NX; SET {auction}bid 1; EXEC", "MULTI; RKV.SET {auction}lot 1 XX; SET {auction}bid 1; EXEC"},
	} {
		var creation, deletion ringkv.Batch
		creation.Put("{auction}lot", []byte("listed"))
		deletion.Delete("{auction}lot")
		for _, step := range []struct {
			batch             *ringkv.Batch
			command, expected string
		}{{&creation, commands.create, "listed"}, {&deletion, commands.replace, "$-1"}} {
			step.batch.Put("{auction}catalog", largeValue)
			_, err := writer.CommitAsync(step.batch).Wait(t.Context())
			require.NoError(t, err)
			lines := connection.runCommands(step.command + "; GET {auction}lot")
			require.Equal(t, step.expected, lines[len(lines)-1], "%s: %q", step.command, lines)
		}
	}
}

// testGetFollowsTTL deletes a key in a commit with a large value, which reaches the view after a plain read can show it.
func testGetFollowsTTL(t *testing.T, config agent.Config) {
	client, writer := connectRedis(t, redis.Options{Addr: startAgent(t, config)}), openWriter(t, config.Client, "seller")
	requireReply(t, client, "OK", "RKV.WATCH", "{sale}")
	largeValue := make([]byte, 2<<20)
	_, _ = rand.Read(largeValue)
	for range 20 {
		commitValue(t, writer, "listed", "{sale}offer", "{sale}inventory")
		waitForValue(t, client, "{sale}offer", "listed")
		var batch ringkv.Batch
		batch.Delete("{sale}offer")
		batch.Put("{sale}inventory", largeValue)
		commit := writer.CommitAsync(&batch)
		for ttl := int64(-1); ttl != -2; {
			var err error
			ttl, err = client.Do(t.Context(), "TTL", "{sale}offer").Int64()
			require.NoError(t, err)
		}
		requireReply(t, client, nil, "GET", "{sale}offer")
		_, err := commit.Wait(t.Context())
		require.NoError(t, err)
	}
}

func testTTLInTransaction(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	connection.send("SET session 1 EX 950\r\nMULTI\r\nTTL session\r\nSET session 2\r\nTTL session\r\nEXEC\r\n")
	connection.requireLines("+OK", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*3", ":9", "+OK", ":-1")
	connection.send("MULTI\r\nGET session\r\nPTTL session\r\nDEL session\r\nPTTL session\r\nEXEC\r\n")
	connection.requireLines("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "*4", "$1", "2", ":-1", ":1", ":-2")
}

func testInvalidationWhileBlocked(t *testing.T, config agent.Config) {
	connection, writer := connectTracking(t, startAgent(t, config)), openWriter(t, config.Client, "price")
	connection.send("RKV.WRITERS nobody BLOCK 0\r\nGET price\r\nRKV.WRITERS nobody BLOCK 0\r\n")
	connection.requireLines("*0", "_")
	putValue(t, writer, "price", "1")
	connection.requireInvalidation("price")
}

func testSecondWatchListsEveryKey(t *testing.T, config agent.Config) {
	connection := connectRedis(t, redis.Options{Addr: startAgent(t, config)}).Conn()
	requireReply(t, connection, "OK", "SET", "pooled/1", "value")
	for range 2 {
		requireReply(t, connection, "OK", "RKV.WATCH", "pooled/")
		changes, err := connection.Do(t.Context(), "RKV.CHANGES").Slice()
		require.NoError(t, err)
		assert.Len(t, changes, 1)
	}
}

func testScanOmitsAKeyReadAsAbsent(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	for _, key := range []string{"scan/1", "scan/2", "scan/3"} {
		requireReply(t, client, "OK", "SET", key, "value")
	}
	_, cursor, err := client.Scan(t.Context(), 0, "scan/*", 1).Result()
	require.NoError(t, err)
	requireReply(t, client, 1, "DEL", "scan/2")
	requireReply(t, client, 0, "EXISTS", "scan/2")
	keys, _, err := client.Scan(t.Context(), cursor, "scan/*", 10).Result()
	require.NoError(t, err)
	require.Equal(t, []string{"scan/3"}, keys)
}

func TestTransactionReadsLoadedKeysWithoutTheCluster(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	config := ringkv.Config{Addresses: cluster.GetAddresses()}
	writer := openWriter(t, config, "market")
	putValue(t, writer, "price", "10")
	require.NoError(t, writer.Close())
	connection := connectRaw(t, startAgent(t, agent.Config{Client: config, WriteTimeout: 2 * time.Second}))
	connection.send("GET price\r\n")
	connection.requireLines("$2", "10")
	stopNodes(t, cluster)
	for _, command := range []string{"TTL price", "GET unwatched"} {
		connection.send("MULTI\r\nGET price\r\n" + command + "\r\nEXEC\r\n")
		connection.requireLines("+OK", "+QUEUED", "+QUEUED", "*2", "$2", "10", "-UNAVAILABLE")
	}
}

func TestInvalidationsContinueWhileAWriteWaits(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 4})
	config := ringkv.Config{Addresses: cluster.GetAddresses()}
	address, writer := startAgent(t, agent.Config{Client: config, WriterName: "agent", WriteTimeout: time.Hour}), openWriter(t, config, "market")
	require.NoError(t, cluster.StopNode(2))
	require.NoError(t, cluster.StopNode(3))
	availableKeys := make(chan string, 64)
	var asyncWrites, writes, keys string
	for index := range cap(availableKeys) {
		key := strconv.Itoa(index)
		asyncWrites, writes, keys = asyncWrites+"RKV.SETASYNC async/"+key+" 1\r\n", writes+"SET sync/"+key+" 1\r\n", keys+" async/"+key
		go func() {
			if _, err := writer.Put(t.Context(), key, nil); err == nil {
				availableKeys <- key
			}
		}()
	}
	key := <-availableKeys
	// Each list of commands has a write to a range without a quorum, and ends with one that waits for it.
	for _, commands := range []string{asyncWrites + "RKV.FLUSH " + connectRaw(t, address).getMark(), asyncWrites + "MGET" + keys, writes + "SCAN 0"} {
		connection := connectTracking(t, address)
		connection.send("GET " + key + "\r\n")
		connection.requireLines("$", "")
		connection.send(commands + "\r\n")
		// The writes to the other ranges end meanwhile, so that none of them wakes the connection for the invalidation. No reply shows that.
		time.Sleep(500 * time.Millisecond)
		putValue(t, writer, key, "changed")
		for next, err := connection.reader.Peek(1); err == nil && next[0] == '+'; next, err = connection.reader.Peek(1) {
			connection.requireLines("+OK")
		}
		connection.requireInvalidation(key)
	}
	require.NoError(t, cluster.StartNode(2))
	require.NoError(t, cluster.StartNode(3))
}
