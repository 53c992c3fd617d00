package agent_test

import (
	"fmt"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
)

func testTransactions(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	connection.send("SET multi 1\r\nMULTI\r\nGET multi\r\nPING\r\nTTL multi\r\nMGET never multi\r\nEXEC\r\nMULTI\r\nEXEC\r\n")
	connection.requireLines("+OK", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "*4", "$1", "1", "+PONG", ":-1", "*2", "$-1", "$1", "1", "+OK", "*0")
	for _, refused := range []string{"SET multi 2", "RKV.FLUSH", "INCR multi", "GET", "MULTI", "MSET multi 1 odd"} {
		connection.send("MULTI\r\nDEL multi\r\nGET multi\r\n" + refused + "\r\nSET multi 3\r\nEXEC\r\n")
		connection.requireLines("+OK", "+QUEUED", "+QUEUED", "-ERR", "+QUEUED", "-EXECABORT")
	}
	connection.send("MULTI\r\nSET multi 4\r\nDISCARD\r\nEXEC\r\nMULTI\r\nSET multi 5\r\nSET untagged 5\r\nEXEC\r\nMSET multi 6 {other} 6\r\nRKV.ACQUIRE multi\r\n")
	connection.requireLines("+OK", "+QUEUED", "+OK", "-ERR EXEC without MULTI", "+OK", "+QUEUED", "+QUEUED", "-ERR", "-ERR", "*3", "$1", "1", "$", "", ":")

	connection.send("MSET {t}a 1 {t}b 2\r\nMULTI\r\nGET {t}a\r\nDEL {t}a {t}c {t}a\r\nSETEX {t}c 1000 3\r\nMSET {t}d 4\r\nDEL {t}d\r\nMGET {t}a {t}b {t}c {t}d\r\nEXEC\r\n")
	connection.requireLines("+OK", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED")
	connection.requireLines("*6", "$1", "1", ":1", "+OK", "+OK", ":1", "*4", "$-1", "$1", "2", "$1", "3", "$-1")
}

func testGroupOwnership(t *testing.T, config agent.Config) {
	config.WriterName = ""
	address := startAgent(t, config)
	first, second := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	first.send("RKV.OPEN group-1\r\nMSET {g}gold 1 {g}items 2\r\nRKV.RELEASE {g}items\r\n")
	first.requireLines("+OK", "+OK", "+OK")
	requireReply(t, second, "OK", "RKV.OPEN", "group-2")
	requireErrorCode(t, second, "NOTOWNER", "RKV.MACQUIRE", "{g}items", "{g}gold")
	requireErrorCode(t, second, "NOTOWNER", "MSET", "{g}new", 3, "{g}gold", 3)
	first.send("RKV.ACQUIRE {g}items\r\nMULTI\r\nRKV.RELEASE {g}gold 4\r\nRKV.RELEASE {g}items\r\nEXEC\r\n")
	first.requireLines("*3", "$1", "2", "$", "", ":", "+OK", "+QUEUED", "+QUEUED", "*2", "+OK", "+OK")
	require.Regexp(t, `^\[\[2 \S+ \d+\] \[4 \S+ \d+\] \[<nil> \S+ \d+\]\]$`, fmt.Sprint(second.Do(t.Context(), "RKV.MACQUIRE", "{g}items", "{g}gold", "{g}new").Val()))

	first.send("MULTI\r\nSET {g}gold 5\r\nSET {g}items 5\r\nEXISTS {g}gold\r\nEXEC\r\nRKV.MACQUIRE {g}gold {g}items force\r\n")
	first.requireLines("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*3", "-NOTOWNER", "-NOTOWNER", ":1", "*2", "*3", "$1", "4")
}

// testReadsShowWholeCommits reads while another client commits one number to every key of a tag.
func testReadsShowWholeCommits(t *testing.T, config agent.Config) {
	const keyCount, commitCount, valueBytes = 40, 60, 1000
	writer := openWriter(t, config.Client, "committer")
	cached := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	// This agent's view has room for the first key only.
	config.WriterName, config.MaxBytes = "", 5*valueBytes
	full := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("whole/{tag}/%02d", index))
	}
	commit := func(number int) error {
		var batch ringkv.Batch
		for _, key := range keys {
			batch.Put(key, fmt.Appendf(nil, "%-*d", valueBytes, number))
		}
		return writer.Commit(t.Context(), &batch)
	}
	require.NoError(t, commit(0))
	waitForValue(t, full, keys[0], fmt.Sprintf("%-*d", valueBytes, 0))
	requireReply(t, cached, "OK", "RKV.WATCH", "whole/")
	result := make(chan error, 1)
	go func() {
		var err error
		for number := 1; number <= commitCount && err == nil; number++ {
			err = commit(number)
		}
		result <- err
	}()
	requireEqualValues := func(values []any) {
		t.Helper()
		for _, value := range values {
			require.Equal(t, strings.TrimSpace(fmt.Sprint(values[0])), strings.TrimSpace(fmt.Sprint(value)))
		}
	}
	applied := make([]any, keyCount)
	for len(result) == 0 {
		for _, client := range []*redis.Client{cached, full} {
			values, err := client.MGet(t.Context(), keys...).Result()
			require.NoError(t, err)
			requireEqualValues(values)
			transaction := client.TxPipeline()
			firstRead, lastRead := transaction.Get(t.Context(), keys[0]), transaction.Get(t.Context(), keys[keyCount-1])
			_, _ = transaction.Exec(t.Context())
			requireEqualValues([]any{firstRead.Val(), lastRead.Val()})
		}
		changes, err := cached.Do(t.Context(), "RKV.CHANGES").Slice()
		require.NoError(t, err)
		for _, change := range changes {
			index, _ := strconv.Atoi(strings.TrimPrefix(change.([]any)[0].(string), "whole/{tag}/"))
			applied[index] = change.([]any)[1]
		}
		requireEqualValues(applied)
	}
	require.NoError(t, <-result)
}

func commitValue(t *testing.T, writer *ringkv.Writer, value string, keys ...string) {
	var batch ringkv.Batch
	for _, key := range keys {
		batch.Put(key, []byte(value))
	}
	assert.NoError(t, writer.Commit(t.Context(), &batch))
}

// testLargeCommitsInChanges has a backlog of several replies. Tag 0 alone exceeds the 12 MiB that replies may take.
func testLargeCommitsInChanges(t *testing.T, config agent.Config) {
	const commitCount, largeTagCommitCount = 15, 10
	config.MaxBytes = 24 << 20
	client, writer := connectRedis(t, redis.Options{Addr: startAgent(t, config)}), openWriter(t, config.Client, "backlog")
	requireReply(t, client, "OK", "RKV.WATCH", "backlog/")
	value := strings.Repeat("x", 700<<10)
	for index := range commitCount {
		name := fmt.Sprintf("backlog/{%d}/%d/", max(index+1-largeTagCommitCount, 0), index)
		commitValue(t, writer, value, name+"a", name+"b")
		waitForValue(t, client, name+"b", value)
	}
	replyCount := 0
	for remainingCount := commitCount; remainingCount > 0; replyCount++ {
		changes, err := client.Do(t.Context(), "RKV.CHANGES").Slice()
		require.NoError(t, err)
		require.NotEmpty(t, changes)
		keyCounts := map[string]int{}
		for _, change := range changes {
			keyCounts[path.Dir(change.([]any)[0].(string))]++
		}
		for name, keyCount := range keyCounts {
			require.Equal(t, 2, keyCount, name)
		}
		remainingCount -= len(keyCounts)
	}
	require.Greater(t, replyCount, 1)
}

// readNumber returns the next reply, a bulk string of digits, after it has passed the keys of earlier invalidations to invalidate.
func (c *rawConnection) readNumber(invalidate func(key string)) int {
	readLine := func() string {
		line, err := c.reader.ReadString('\n')
		require.NoError(c.t, err)
		return strings.TrimSpace(line)
	}
	for readLine() == ">2" {
		c.requireLines("$10", "invalidate", "*1", "$")
		invalidate(readLine())
	}
	number, err := strconv.Atoi(readLine())
	require.NoError(c.t, err)
	return number
}

func connectTracking(t *testing.T, address string) *rawConnection {
	connection := connectRaw(t, address)
	connection.send("HELLO 3\r\nCLIENT TRACKING ON\r\n")
	connection.requireLines(append(make([]string, 26), "+OK")...)
	return connection
}

// testCachedCommits caches one key of each commit, and reads the other from the agent.
func testCachedCommits(t *testing.T, config agent.Config) {
	const commitCount, pipelineLength = 1000, 50
	writer := openWriter(t, config.Client, "cached")
	commitValue(t, writer, "0", "{cached}a", "{cached}b")
	connection, done := connectTracking(t, startAgent(t, config)), make(chan struct{})
	go func() {
		defer close(done)
		for number := 1; number <= commitCount; number++ {
			commitValue(t, writer, strconv.Itoa(number), "{cached}a", "{cached}b")
		}
	}()
	defer func() { <-done }()
	cached, isCached := 0, false
	invalidate := func(key string) { isCached = isCached && key != "{cached}a" }
	for cached < commitCount {
		connection.send(strings.Repeat("GET {cached}a\r\nGET {cached}b\r\n", pipelineLength))
		for range pipelineLength {
			cached, isCached = connection.readNumber(invalidate), true
			if other := connection.readNumber(invalidate); isCached {
				require.Equal(t, cached, other, "the reply shows a commit that the client's cache lacks")
			}
		}
	}
}

func testTrackedCommands(t *testing.T, config agent.Config) {
	connection, writer := connectTracking(t, startAgent(t, config)), openWriter(t, config.Client, "ttl")
	for _, command := range []string{"TTL", "PTTL"} {
		connection.send(command + " tracked/" + command + "\r\n")
		connection.requireLines(":-2")
		putValue(t, writer, "tracked/"+command, "1")
		connection.requireInvalidation("tracked/" + command)
	}

	// The invalidation of a cached key precedes the reply. The invalidation of a key which the reply shows before its write also follows it.
	connection.send("GET {exec}a\r\nMULTI\r\nGET {exec}b\r\nMSET {exec}a 1 {exec}b 1\r\nGET {exec}b\r\nEXEC\r\n")
	connection.requireLines("_", "+OK", "+QUEUED", "+QUEUED", "+QUEUED")
	connection.requireInvalidation("{exec}a")
	connection.requireInvalidation("{exec}b")
	connection.requireLines("*3", "_", "+OK", "$1", "1")
	connection.requireInvalidation("{exec}b")
}

func testReleaseDeadline(t *testing.T, config agent.Config) {
	config.Lease = time.Minute
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	for index, testCase := range []struct {
		arguments       []any
		expectedValue   string
		expectedSeconds int
	}{
		{nil, "old", 9000}, {[]any{"EX", 5000}, "old", 5000}, {[]any{"new"}, "new", -1}, {[]any{"EX", "px", 5_000_000}, "EX", 5000},
	} {
		for _, pipeline := range []redis.Pipeliner{client.Pipeline(), client.TxPipeline()} {
			key := fmt.Sprintf("{deadline}/%d/%p", index, pipeline)
			pipeline.Do(t.Context(), "SET", key, "old", "EX", 9000)
			pipeline.Do(t.Context(), append([]any{"RKV.RELEASE", key}, testCase.arguments...)...)
			_, err := pipeline.Exec(t.Context())
			require.NoError(t, err)
			requireReply(t, client, testCase.expectedValue, "GET", key)
			require.InEpsilon(t, testCase.expectedSeconds, client.Do(t.Context(), "TTL", key).Val(), 0.1, "%v", testCase.arguments)
		}
	}
	requireReply(t, client, "OK", "SET", "{deadline}/presence", "1", "EPHEMERAL")
	requireErrorCode(t, client, "ERR", "RKV.RELEASE", "{deadline}/presence")
	requireErrorCode(t, client, "ERR", "RKV.RELEASE", "{deadline}/presence", "1", "EPHEMERAL")
}
