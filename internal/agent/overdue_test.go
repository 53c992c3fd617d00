package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestUpdatesFindNoOverdueValue(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	client := connectRedis(t, redis.Options{Addr: startAgent(t, agent.Config{Client: cluster, WriterName: "zone", UnownedPrefixes: []string{"unowned/"}, WriteTimeout: testTimeout})})
	for _, prefix := range []string{"owned/", "unowned/"} {
		for index, test := range []struct {
			command      []any
			reply, value any
		}{
			{[]any{"INCR"}, 1, "1"}, {[]any{"SET", "new", "KEEPTTL"}, "OK", "new"}, {[]any{"SET", "new", "NX"}, "OK", "new"},
			{[]any{"SET", "new", "XX"}, nil, nil}, {[]any{"PERSIST"}, 0, nil}, {[]any{"EXPIRE", 100}, 0, nil}, {[]any{"GETDEL"}, nil, nil}, {[]any{"DELIFEQ", 7}, 0, nil},
			{[]any{"DEL"}, 0, nil},
		} {
			// A replica that learns of the save late has a later deadline, and the nodes may delete the key in time. Neither happens several times in a row.
			for attempt, matchCount := 0, 0; matchCount < 4; attempt++ {
				require.Less(t, attempt, 100, "%v finds the overdue value under %s", test.command, prefix)
				key := fmt.Sprint(prefix, index, "/", attempt)
				requireReply(t, client, "OK", "SET", key, 7, "PX", 1)
				time.Sleep(time.Duration(10+attempt/10) * time.Millisecond)
				reply := client.Do(t.Context(), append([]any{test.command[0], key}, test.command[1:]...)...)
				require.Contains(t, []error{nil, redis.Nil}, reply.Err())
				isMatch := fmt.Sprint(reply.Val(), client.Do(t.Context(), "GET", key).Val()) == fmt.Sprint(test.reply, test.value) && client.PTTL(t.Context(), key).Val() < 0
				if matchCount++; !isMatch {
					matchCount = 0
				}
			}
		}
	}
}
