package agent_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
)

func putValue(t *testing.T, writer *ringkv.Writer, key, value string) {
	t.Helper()
	_, err := writer.Put(t.Context(), key, []byte(value))
	require.NoError(t, err)
}

func waitForValue(t *testing.T, client *redis.Client, key, expected string) {
	t.Helper()
	require.Eventually(t, func() bool { return client.Get(t.Context(), key).Val() == expected }, testTimeout, pollInterval)
}

func testBlockingChanges(t *testing.T, config agent.Config) {
	connection, writer := connectRaw(t, startAgent(t, config)), openWriter(t, config.Client, "blocking")
	connection.send("RKV.WATCH blocking/\r\nGET other\r\nRKV.CHANGES BLOCK 1\r\nRKV.CHANGES BLOCK -1\r\nRKV.CHANGES BLOCK 0 WITHOWNER\r\nPING\r\n")
	connection.requireLines("+OK", "$-1", "*0", "-ERR syntax")
	putValue(t, writer, "other", "watched, but not under the prefix")
	putValue(t, writer, "blocking/1", "a")
	connection.requireLines("*1", "*5", "$10", "blocking/1", "$1", "a", "$", "", ":", "$8", "blocking", "+PONG")

	connection.send("RKV.WATCH blocking/1\r\nRKV.UNWATCH blocking/1\r\nRKV.UNWATCH blocking/\r\nRKV.CHANGES BLOCK 0\r\n")
	require.NoError(t, connection.CloseWrite())
	connection.requireLines("+OK", "+OK", "+OK", "*0")
	connection.requireClosed()
}

func testOwners(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	putValue(t, openWriter(t, config.Client, "neighbor"), "owned/theirs", "1")
	waitForValue(t, client, "owned/theirs", "1")
	var expected []any
	for index := range 25 {
		expected = append(expected, fmt.Sprintf("owned/%02d", index))
		requireReply(t, client, "OK", "SET", expected[index], "2")
	}
	requireReply(t, client, "OK", "SET", "owned/released", "3")
	requireReply(t, client, "OK", "RKV.RELEASE", "owned/released")
	require.Regexp(t, `^\[1 \S+ \d+ neighbor\]$`, fmt.Sprint(client.Do(t.Context(), "RKV.GET", "owned/theirs", "withowner").Val()))
	require.Regexp(t, `^\[\[2 \S+ \d+ agent\] \[3 \S+ \d+ <nil>\]\]$`, fmt.Sprint(client.Do(t.Context(), "RKV.ITEMS", "owned/00", "owned/released").Val()))
	require.Regexp(t, `^NOTOWNER .*"neighbor"`, client.Set(t.Context(), "owned/theirs", "", 0).Err())

	var listed []any
	for cursor := any("0"); listed == nil || cursor != "0"; {
		page, err := client.Do(t.Context(), "RKV.OWNED", cursor, "MATCH", "owned/*").Slice()
		require.NoError(t, err)
		if cursor, listed = page[0], append(listed, page[1].([]any)...); cursor != "0" {
			requireErrorCode(t, client, "ERR", "SCAN", cursor, "MATCH", "owned/*")
		}
	}
	require.Equal(t, expected, listed)
}

func testTracking(t *testing.T, config agent.Config) {
	config.MaxBytes = 100_000
	connection, writer := connectRaw(t, startAgent(t, config)), openWriter(t, config.Client, "tracked")
	requireInvalidation := connection.requireInvalidation
	other := connectRedis(t, redis.Options{Addr: connection.RemoteAddr().String()})
	putValue(t, writer, "tracked/a", "1")
	waitForValue(t, other, "tracked/a", "1")
	connection.send("CLIENT TRACKING ON\r\nHELLO 3\r\nCLIENT TRACKING ON BCAST\r\nCLIENT TRACKING ON\r\nRKV.ACQUIRE tracked/own\r\n")
	connection.requireLines(slices.Concat([]string{"-ERR CLIENT TRACKING needs RESP3", "%7"}, make([]string, 25), []string{"-ERR", "+OK", "*3", "_", "$", "", ":"})...)

	connection.send("RKV.WATCH tracked/a\r\nGET tracked/a\r\nGET tracked/own\r\n")
	connection.requireLines("+OK", "$1", "1", "_")
	putValue(t, writer, "tracked/a", "2")
	requireInvalidation("tracked/a")
	connection.send("SET tracked/own 1\r\n")
	requireInvalidation("tracked/own")
	connection.requireLines("+OK")

	// A key that leaves the view, or never enters it, must not stay in the client's cache.
	connection.send("GET tracked/absent\r\n")
	connection.requireLines("_")
	requireReply(t, other, "OK", "RKV.WATCH", "tracked/a")
	connection.send("RKV.UNWATCH tracked/a\r\n")
	connection.requireLines("+OK")
	requireReply(t, other, "OK", "RKV.UNWATCH", "tracked/a")
	requireInvalidation("tracked/absent")
	requireReply(t, other, "OK", "SET", "tracked/large", strings.Repeat("x", 200_000))
	connection.send("GET tracked/large\r\n")
	requireInvalidation("tracked/large")
	connection.requireLines("$200000", "x")
	requireInvalidation("tracked/large")
	requireReply(t, other, "OK", "SET", "tracked/evicting", strings.Repeat("x", 90_000))
	connection.send("GET tracked/own\r\n")
	connection.requireLines("$1", "1")
	// The first pass of the clock spares the key that was used.
	for range 2 {
		requireReply(t, other, 1, "EXISTS", "tracked/evicting")
	}
	requireInvalidation("tracked/own")
}

func getUsedBytes(t *testing.T, client *redis.Client) int {
	usedBytes, err := strconv.Atoi(client.InfoMap(t.Context(), "memory").Item("Memory", "used_memory"))
	require.NoError(t, err)
	return usedBytes
}

func testGrowingPrefix(t *testing.T, config agent.Config) {
	const valueBytes, maxBytes = 100_000, 1_000_000
	config.MaxBytes = maxBytes
	address, writer, value := startAgent(t, config), openWriter(t, config.Client, "growing"), strings.Repeat("x", valueBytes)
	client, bystander := connectRedis(t, redis.Options{Addr: address}), connectRedis(t, redis.Options{Addr: address})
	requireReply(t, client, "OK", "RKV.WATCH", "growing/")
	requireReply(t, bystander, "OK", "RKV.WATCH", "steady/")
	putValue(t, writer, "steady/1", value)
	for index := range 12 {
		putValue(t, writer, fmt.Sprint("growing/", index), value)
	}
	require.Eventually(t, func() bool { return client.Do(t.Context(), "RKV.CHANGES").Err() != nil }, testTimeout, pollInterval)
	require.Eventually(t, func() bool { return getUsedBytes(t, client) < 2*valueBytes }, testTimeout, pollInterval)
	require.Regexp(t, `^OVERLOADED .*"growing/" outgrew`, client.Do(t.Context(), "RKV.CHANGES", "BLOCK", 0).Err(), "the error lasts")
	requireErrorCode(t, client, "OVERLOADED", "RKV.WATCH", "growing/")
	// A read may lag the last put of another client.
	lastValue, err := client.Get(t.Context(), "growing/11").Result()
	for deadline := time.Now().Add(testTimeout); errors.Is(err, redis.Nil) && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
		lastValue, err = client.Get(t.Context(), "growing/11").Result()
	}
	require.NoError(t, err)
	require.Equal(t, value, lastValue)
	require.Len(t, bystander.Do(t.Context(), "RKV.CHANGES").Val(), 1, "neither the drop nor the failed load affects a smaller prefix")

	for index := range 9 {
		_, err := writer.Delete(t.Context(), fmt.Sprint("growing/", index))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return client.Do(t.Context(), "RKV.WATCH", "growing/").Err() == nil }, testTimeout, pollInterval)
	// The load may lag the last deletes of another client, which then follow as changes.
	liveKeys := map[string]bool{}
	for isFirst := true; isFirst || len(liveKeys) > 3; isFirst = false {
		changes, err := client.Do(t.Context(), "RKV.CHANGES", "BLOCK", 0).Slice()
		require.NoError(t, err)
		for _, change := range changes {
			if key := change.([]any)[0].(string); change.([]any)[1] == nil {
				delete(liveKeys, key)
			} else {
				require.True(t, isFirst, "only the first reply has values")
				liveKeys[key] = true
			}
		}
	}
	require.Equal(t, map[string]bool{"growing/9": true, "growing/10": true, "growing/11": true}, liveKeys)
}

func getHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// testScanMemory leaves scans unfinished over values that compress well, so that one page has all of them.
func testScanMemory(t *testing.T, config agent.Config) {
	const keyCount, valueBytes = 128, 1 << 20
	client, writer := connectRedis(t, redis.Options{Addr: startAgent(t, config)}), openWriter(t, config.Client, "sparse")
	for index := range keyCount {
		putValue(t, writer, fmt.Sprint("sparse/", index), strings.Repeat("x", valueBytes))
	}
	reader, err := ringkv.Connect(t.Context(), config.Client)
	require.NoError(t, err)
	defer reader.Close()
	initialBytes, scannedCount := getHeapBytes(), 0
	for range 4 {
		require.NoError(t, client.Scan(t.Context(), 0, "sparse/*", 1).Err())
	}
	for item, err := range reader.Scan(t.Context(), "sparse/") {
		require.NoError(t, err)
		require.Len(t, item.Value, valueBytes)
		if scannedCount++; scannedCount == 1 {
			require.Less(t, getHeapBytes()-initialBytes, int64(keyCount*valueBytes/2), "no scan holds a page of decompressed values")
		}
	}
	require.Equal(t, keyCount, scannedCount)

	// Each cursor of RKV.OWNED holds values, so a small limit keeps only the newest.
	config.MaxBytes, config.WriterName = 16*valueBytes, ""
	owner, cursors := connectRedis(t, redis.Options{Addr: startAgent(t, config)}), []any{}
	requireReply(t, owner, "OK", "RKV.OPEN", "sparse")
	for range 2 {
		cursors = append(cursors, owner.Do(t.Context(), "RKV.OWNED", 0).Val().([]any)[0])
	}
	requireErrorCode(t, owner, "ERR", "RKV.OWNED", cursors[0])
	require.NoError(t, owner.Do(t.Context(), "RKV.OWNED", cursors[1]).Err())

	// The error has the size that the view reached. One update holds all of a range's values, and the values of commits are staged.
	config.MaxBytes = valueBytes
	writer = openWriter(t, config.Client, "tagged")
	for index := range keyCount {
		var batch ringkv.Batch
		batch.Put(fmt.Sprint("{sparse}/", index), []byte(strings.Repeat("x", valueBytes-1024)))
		batch.Put("{sparse}/index", nil)
		require.NoError(t, writer.Commit(t.Context(), &batch))
	}
	for _, prefix := range []string{"sparse/", "{sparse}/"} {
		var reachedBytes int
		limited := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
		err = limited.Do(t.Context(), "RKV.WATCH", prefix).Err()
		_, scanError := fmt.Sscanf(fmt.Sprint(err), `OVERLOADED watch prefix "`+prefix+`": view is full: %d bytes`, &reachedBytes)
		require.NoError(t, scanError, "got %v", err)
		require.Less(t, reachedBytes, keyCount*valueBytes/2, prefix)
		require.NoError(t, limited.Get(t.Context(), prefix+"0").Err())
	}
}

// testReplyMemory has one client leave a large reply unread, while others read.
func testReplyMemory(t *testing.T, config agent.Config) {
	const valueBytes, maxBytes = 1 << 20, 40 << 20
	config.MaxBytes, config.WriteTimeout = maxBytes, 2*time.Second
	address := startAgent(t, config)
	client := connectRedis(t, redis.Options{Addr: address})
	command, values := []any{"MGET"}, []any{}
	for index := range 48 {
		command, values = append(command, fmt.Sprint("memory/", index)), append(values, strings.Repeat(string(rune('0'+index)), valueBytes))
		requireReply(t, client, "OK", "SET", command[index+1], values[index])
	}
	requireErrorCode(t, client, "OVERLOADED", command...)
	requireReply(t, client, 48, append([]any{"EXISTS"}, command[1:]...)...)
	requireReply(t, client, values[16:32], append([]any{"MGET"}, command[17:33]...)...)
	requireReply(t, client, values[32:], append([]any{"MGET"}, command[33:]...)...)

	stalled := connectRaw(t, address)
	require.NoError(t, stalled.SetReadBuffer(64<<10))
	stalled.send(strings.Repeat(fmt.Sprintln(command[:17]...), 3))
	stalled.requireLines("*16")
	require.LessOrEqual(t, getUsedBytes(t, client), maxBytes)
	require.Greater(t, getUsedBytes(t, client), 32*valueBytes, "the unread reply counts")
	requireReply(t, client, values[0], "GET", "memory/0")
	requireErrorCode(t, client, "OVERLOADED", command[:17]...)
	require.NoError(t, stalled.Close())
	requireReply(t, client, values[:16], command[:17]...)
}

// testManyPrefixes watches one prefix for each player, with keys that are new to the view, already in it, and back in it.
func testManyPrefixes(t *testing.T, config agent.Config) {
	const playerCount = 1500
	options := redis.Options{Addr: startAgent(t, config)}
	runForEachPlayer := func(client *redis.Conn, command, suffix string, arguments ...any) {
		pipeline := client.Pipeline()
		for index := range playerCount {
			pipeline.Do(t.Context(), append([]any{command, fmt.Sprintf("many/{%d}/%s", index, suffix)}, arguments...)...)
		}
		_, err := pipeline.Exec(t.Context())
		require.NoError(t, err)
	}
	requireChangeCount := func(client *redis.Conn, expected int) {
		changes, err := client.Do(t.Context(), "RKV.CHANGES").Slice()
		require.NoError(t, err)
		require.Len(t, changes, expected)
	}
	first, second := connectRedis(t, options).Conn(), connectRedis(t, options).Conn()
	runForEachPlayer(first, "SET", "gold", 1)
	requireReply(t, first, "1", "GET", "many/{7}/gold")
	for _, client := range []*redis.Conn{first, second} {
		runForEachPlayer(client, "RKV.WATCH", "")
		requireChangeCount(client, playerCount)
	}
	requireReply(t, first, 1, "DEL", "many/{8}/gold")
	requireChangeCount(second, 1)
	runForEachPlayer(second, "RKV.WATCH", "")
	requireChangeCount(second, playerCount-1)
	runForEachPlayer(second, "RKV.UNWATCH", "")
	runForEachPlayer(first, "RKV.UNWATCH", "")
	requireChangeCount(first, 0)
	requireReply(t, second, "OK", "RKV.WATCH", "many/{7")
	requireChangeCount(second, 111)
}
