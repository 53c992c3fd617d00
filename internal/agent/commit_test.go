package agent_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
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
