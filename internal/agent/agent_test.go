package agent_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestAgent(t *testing.T) {
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, agent.Config){
		"data commands":               testDataCommands,
		"pipeline order":              testPipelineOrder,
		"long pipeline":               testLongPipeline,
		"ownership":                   testOwnership,
		"restart after successor":     testRestartAfterSuccessor,
		"unstored epoch":              testRestartAfterUnstoredEpoch,
		"end of a connection":         testOnlyQuitClosesALease,
		"unusable state":              testUnusableStateFencesNobody,
		"conditional open":            testConditionalOpen,
		"half-closed connection":      testHalfClosedConnectionFinishesWrites,
		"blocking changes":            testBlockingChanges,
		"owners":                      testOwners,
		"transactions":                testTransactions,
		"client-side caching":         testTracking,
		"reply memory":                testReplyMemory,
		"command memory":              testCommandMemory,
		"key set memory":              testKeySetMemory,
		"redis-py":                    testRedisPy,
		"node-redis":                  testNodeRedis,
		"many prefixes":               testManyPrefixes,
		"adoption":                    testAdoption,
		"restart under a lease":       testRestartUnderLease,
		"expiry":                      testExpiry,
		"group ownership":             testGroupOwnership,
		"whole commits":               testReadsShowWholeCommits,
		"large commits in changes":    testLargeCommitsInChanges,
		"commits in a client's cache": testCachedCommits,
		"tracked TTL and EXEC":        testTrackedCommands,
		"growing prefix":              testGrowingPrefix,
		"scan memory":                 testScanMemory,
		"release with a deadline":     testReleaseDeadline,
		"changes":                     testChanges,
		"scan":                        testScan,
		"eviction":                    testEviction,
		"unsupported commands":        testUnsupportedCommands,
		"oversized arguments":         testOversizedArguments,
		"stream endings":              testStreamEndings,
		"StackExchange":               testStackExchangeHandshake,
		"password":                    testPassword,
		"Unix socket":                 testUnixSocket,
		"limit on connections":        testConnectionLimit,
		"address is not public":       testPublicAddressIsRefused,
	} {
		t.Run(name, func(t *testing.T) { test(t, agent.Config{Client: cluster, WriterName: "agent"}) })
	}
}

func testDataCommands(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	for _, protocol := range []int{2, 3} {
		client := connectRedis(t, redis.Options{Addr: address, Protocol: protocol, ClientName: "zone"})
		requireReply(t, client, "zone", "CLIENT", "GETNAME")
		requireReply(t, client, nil, "GET", "a")
		requireReply(t, client, "OK", "set", "a", "1\r\n\x00")
		requireReply(t, client, "OK", "SET", "empty", "")
		requireReply(t, client, []any{"1\r\n\x00", nil, ""}, "MGET", "a", "absent", "empty")
		requireReply(t, client, 3, "EXISTS", "a", "absent", "empty", "a")
		items, err := client.Do(t.Context(), "RKV.MGET", "a", "never written").Slice()
		require.NoError(t, err)
		require.Regexp(t, `^\[\[1\r\n\x00 [1-9]\d*\.1 \d+\] \[<nil> 0\.0 \d+\]\]$`, fmt.Sprint(items))
		requireReply(t, client, 1, "DEL", "a", "absent", "a")
		requireReply(t, client, 1, "UNLINK", "empty")
		requireReply(t, client, nil, "GET", "a")
		require.Contains(t, client.Info(t.Context(), "replication").Val(), "role:master")
	}
}

func testPipelineOrder(t *testing.T, config agent.Config) {
	pipeline := connectRedis(t, redis.Options{Addr: startAgent(t, config)}).Pipeline()
	expected, values := map[*redis.Cmd]any{}, map[string]any{}
	for index := range 1500 {
		key := fmt.Sprint("order/", index%13)
		switch index % 7 {
		case 0, 1, 2:
			values[key] = fmt.Sprint(index)
			expected[pipeline.Do(t.Context(), "SET", key, values[key])] = "OK"
		case 3:
			expected[pipeline.Do(t.Context(), "DEL", key)] = map[bool]int64{true: 1}[values[key] != nil]
			values[key] = nil
		case 4:
			pipeline.Do(t.Context(), "RKV.ACQUIRE", key)
		default:
			expected[pipeline.Do(t.Context(), "GET", key)] = values[key]
		}
	}
	commands, _ := pipeline.Exec(t.Context())
	for _, command := range commands {
		if err := command.Err(); err != nil {
			require.ErrorIs(t, err, redis.Nil, command)
		}
	}
	for command, reply := range expected {
		require.Equal(t, reply, command.Val(), command)
	}
}

// testLongPipeline sends more than the socket buffers hold before it reads any reply.
func testLongPipeline(t *testing.T, config agent.Config) {
	const commandCount = 2000
	connection, argument := connectRaw(t, startAgent(t, config)), strings.Repeat("x", 10_000)
	connection.send(strings.Repeat("ECHO "+argument+"\r\n", commandCount))
	for range commandCount {
		connection.requireLines("$10000", argument)
	}
}

func testOwnership(t *testing.T, config agent.Config) {
	config.WriterName = ""
	options := redis.Options{Addr: startAgent(t, config)}
	first, second, restarted := connectRedis(t, options), connectRedis(t, options), connectRedis(t, options)
	requireErrorCode(t, first, "ERR", "SET", "player", "")
	requireReply(t, first, "OK", "RKV.OPEN", "zone-1")
	requireReply(t, second, "OK", "RKV.OPEN", "zone-2")
	firstMark, secondMark := getMark(t, first), getMark(t, second)
	requireReply(t, first, "OK", "RKV.SETASYNC", "player", "tick")
	requireReply(t, first, "OK", "RKV.FLUSH", firstMark)
	requireErrorCode(t, second, "NOTOWNER", "SET", "player", "")
	requireErrorCode(t, second, "NOTOWNER", "RKV.ACQUIRE", "player")
	requireErrorCode(t, second, "UNKNOWN", "DEL", "unowned", "player")
	requireReply(t, second, "OK", "RKV.FLUSH", secondMark)
	requireReply(t, first, "OK", "RKV.RELEASE", "player", "leaving")
	for _, client := range []*redis.Client{second, first} {
		item, err := client.Do(t.Context(), "RKV.ACQUIRE", "player", "force").Slice()
		require.NoError(t, err)
		require.Equal(t, "leaving", item[0])
	}
	requireReply(t, restarted, "OK", "RKV.OPEN", "zone-1")
	requireErrorCode(t, first, "FENCED", "SET", "player", "")
}

func testChanges(t *testing.T, config agent.Config) {
	options, writer := redis.Options{Addr: startAgent(t, config)}, openWriter(t, config.Client, "market")
	writer.PutAsync("market/1", []byte("old"))
	require.NoError(t, writer.Flush(t.Context()))
	waitForChanges := func(client *redis.Client, expected map[any]any) {
		collected := map[any]any{}
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			changes, err := client.Do(t.Context(), "RKV.CHANGES").Slice()
			require.NoError(collect, err)
			for _, change := range changes {
				collected[change.([]any)[0]] = change.([]any)[1]
			}
			require.Equal(collect, expected, collected)
		}, testTimeout, pollInterval)
	}
	clients := []*redis.Client{connectRedis(t, options), connectRedis(t, options)}
	for _, client := range clients {
		requireReply(t, client, "OK", "RKV.WATCH", "market/")
		requireReply(t, client, nil, "GET", "guild/1")
		waitForChanges(client, map[any]any{"market/1": "old"})
	}
	writer.DeleteAsync("market/1")
	writer.PutAsync("market/2", []byte("new"))
	writer.PutAsync("guild/1", []byte("read"))
	for _, client := range clients {
		waitForChanges(client, map[any]any{"market/1": nil, "market/2": "new"})
		requireReply(t, client, "OK", "RKV.UNWATCH", "market/")
	}
	requireErrorCode(t, connectRedis(t, options), "ERR", "RKV.CHANGES")
}

func testScan(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	var expected []string
	mark := getMark(t, client)
	for index := range 200 {
		key := fmt.Sprintf("scan/%03d", index)
		requireReply(t, client, "OK", "RKV.SETASYNC", key, "")
		if index%10 == 7 {
			expected = append(expected, key)
		}
	}
	requireReply(t, client, "OK", "RKV.FLUSH", mark)
	iterator := client.Scan(t.Context(), 0, "scan/*7", 15).Iterator()
	scanned := slices.Collect(iterator.Vals(t.Context()))
	require.NoError(t, iterator.Err())
	require.Equal(t, expected, scanned)
	requireErrorCode(t, client, "ERR", "SCAN", 12345)
	requireErrorCode(t, client, "ERR", "SCAN", 0, "COUNT", 0)
}

func testEviction(t *testing.T, config agent.Config) {
	var view *ringkv.View
	config.MaxBytes, config.OnConnect = 200_000, func(_ *ringkv.Client, opened *ringkv.View) { view = opened }
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	for index := range 100 {
		key, value := fmt.Sprint("evict/", index), strings.Repeat(fmt.Sprint(index%10), 10_000)
		requireReply(t, client, "OK", "SET", key, value)
		requireReply(t, client, value, "GET", key)
		_, isHotKeyWatched := view.Get("evict/0")
		require.True(t, isHotKeyWatched)
		requireReply(t, client, 1, "EXISTS", "evict/0")
		require.LessOrEqual(t, view.GetBytes(), config.MaxBytes)
	}
	tooLarge := strings.Repeat("x", 300_000)
	requireReply(t, client, "OK", "SET", "evict/large", tooLarge)
	requireReply(t, client, tooLarge, "GET", "evict/large")
	requireErrorCode(t, client, "OVERLOADED", "RKV.WATCH", "evict/")
}

func testUnsupportedCommands(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	for _, command := range []string{
		"MSET refused 1 other 1", "SET refused 1 EX 0", "SET refused 1 EX", "SET refused 1 EX 1 PX 1", "SET refused 1 PX -1", "SET refused 1 EX 99999999999999999",
		"SET refused 1 EPHEMERAL", "RKV.SETASYNC refused 1 EPHEMERAL", "SET refused 1 KEEPTTL EX 1", "EXPIREAT refused 1",
		"SET refused 1 NX XX", "RKV.DEL refused NX", "RKV.RELEASE refused 1 NX XX", "SETEX refused 0 1", "INCRBYFLOAT refused 1", "SET refused", "SELECT 1",
	} {
		connection.send(command + "\r\n")
		connection.requireLines("-ERR ")
	}
	connection.send("RKV.ACQUIRE refused\r\n")
	connection.requireLines("*3", "$-1")
}

func testOversizedArguments(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	id := client.ClientID(t.Context()).Val()
	largest := strings.Repeat("x", ringkv.MaxValueBytes)
	requireReply(t, client, "OK", "SET", "large", largest)
	requireErrorCode(t, client, "ERR", "SET", "large", largest+"x")
	requireErrorCode(t, client, "ERR", "SET", "large", largest+largest)
	requireErrorCode(t, client, "ERR", "GET", largest[:ringkv.MaxKeyBytes+1])
	requireReply(t, client, largest, "GET", "large")
	requireReply(t, client, id, "CLIENT", "ID")
}

func testStreamEndings(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	malformed := connectRaw(t, address)
	malformed.send("SET ending 1\r\n*1\r\n$-7\r\n")
	malformed.requireLines("+OK", "-ERR protocol error")
	malformed.requireClosed()

	quitting := connectRaw(t, address)
	quitting.send("SET ending 2\r\nQUIT\r\nSET ending 3\r\n")
	quitting.requireLines("+OK", "+OK")
	quitting.requireClosed()

	halfClosed := connectRaw(t, address)
	halfClosed.send("GET ending\r\nPING\r\n")
	require.NoError(t, halfClosed.CloseWrite())
	halfClosed.requireLines("$1", "2", "+PONG")
	halfClosed.requireClosed()
}

// testStackExchangeHandshake sends what StackExchange.Redis sends. That client tolerates
// each error here, and is connected once ECHO returns its argument.
func testStackExchangeHandshake(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	hello, err := client.Do(t.Context(), "HELLO", 3).Result()
	require.NoError(t, err)
	require.Subset(t, hello, map[any]any{"proto": int64(3), "mode": "standalone", "role": "master"})
	requireReply(t, client, "OK", "CLIENT", "SETNAME", "host(SE.Redis)")
	requireReply(t, client, "OK", "CLIENT", "SETINFO", "lib-name", "SE.Redis")
	requireErrorCode(t, client, "ERR", "CLIENT", "MAINT_NOTIFICATIONS", "ON")
	requireReply(t, client, map[any]any{"replica-read-only": "yes"}, "CONFIG", "GET", "replica-read-only")
	requireReply(t, client, map[any]any{"databases": "1"}, "CONFIG", "GET", "databases")
	requireErrorCode(t, client, "ERR", "SENTINEL", "MASTERS")
	require.Contains(t, client.Info(t.Context(), "server").Val(), "redis_mode:standalone\r\n")
	requireErrorCode(t, client, "ERR", "CLUSTER", "NODES")
	requireReply(t, client, nil, "GET", "__Booksleeve_TieBreak")
	requireReply(t, client, "\x00\xff", "ECHO", "\x00\xff")
}

func testConnectionLimit(t *testing.T, config agent.Config) {
	config.MaxConnections = 1
	address := startAgent(t, config)
	admitted := connectRaw(t, address)
	admitted.send("PING\r\n")
	admitted.requireLines("+PONG")
	connectRaw(t, address).requireLines("-OVERLOADED")
}

func TestAgentWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "agent", WriteTimeout: 2 * time.Second})
	client := connectRedis(t, redis.Options{Addr: address})
	requireReply(t, client, "OK", "SET", "watched", "saved")
	requireReply(t, client, "saved", "GET", "watched")
	stopNodes(t, cluster)
	requireErrorCode(t, client, "UNAVAILABLE", "GET", "unwatched")
	requireErrorCode(t, client, "UNAVAILABLE", "SET", "watched", "refused")
	item, err := client.Do(t.Context(), "RKV.GET", "watched").Slice()
	require.NoError(t, err)
	require.Equal(t, "saved", item[0])
	require.Greater(t, item[2], (4 * time.Second).Microseconds())

	closing := connectRaw(t, address)
	closing.send("SET watched refused\r\nGET watched\r\nSET watched queued\r\n")
	require.NoError(t, closing.CloseWrite())
	closing.requireLines("-UNAVAILABLE", "$5", "saved", "-UNAVAILABLE")
	closing.requireClosed()
	startNodes(t, cluster)
	item, err = client.Do(t.Context(), "RKV.ACQUIRE", "watched").Slice()
	require.NoError(t, err)
	require.Equal(t, "saved", item[0])
}
