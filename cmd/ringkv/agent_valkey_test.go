package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// commandGenerator draws commands of Redis on a few keys under prefix. Its TTLs are multiples of 1,000 s, so none ends in the test.
type commandGenerator struct {
	*rand.Rand
	prefix string
}

func (g commandGenerator) pick(choices ...any) any { return choices[g.IntN(len(choices))] }

func (g commandGenerator) drawKey() any { return fmt.Sprint(g.prefix, g.IntN(4)) }

func (g commandGenerator) drawValue() any {
	return g.pick("", "0", "1", "-1", "7", "007", "+1", "-0", " 1", "1.5", "text", "\x00\xff", math.MaxInt64, math.MinInt64, "9223372036854775808", strings.Repeat("x", 300))
}

func (g commandGenerator) drawSet() []any {
	options := [][]any{
		g.pick([]any{}, []any{"NX"}, []any{"XX"}, []any{"IFEQ", g.drawValue()}, []any{"NX", "XX"}, []any{"XX", "IFEQ", "1"}).([]any),
		g.pick([]any{}, []any{"GET"}).([]any),
		g.pick([]any{}, []any{}, []any{"KEEPTTL"}, []any{"EX", 1000 * g.IntN(5)}, []any{"px", 7_000_000}, []any{"KEEPTTL", "EX", 1000}).([]any),
	}
	g.Shuffle(len(options), func(a, b int) { options[a], options[b] = options[b], options[a] })
	return slices.Concat(append([][]any{{"SET", g.drawKey(), g.drawValue()}}, options...)...)
}

func (g commandGenerator) drawCommand() []any {
	if g.IntN(4) == 0 {
		return g.drawSet()
	}
	key := g.drawKey()
	return g.pick(
		[]any{"SET", key, g.drawValue()}, []any{"SETNX", key, g.drawValue()}, []any{"SETEX", key, 1000 * g.IntN(5), g.drawValue()},
		[]any{"DEL", key}, []any{"DEL", key, g.drawKey(), g.drawKey()}, []any{"GETDEL", key}, []any{"DELIFEQ", key, g.drawValue()},
		[]any{"INCR", key}, []any{"DECR", key}, []any{"INCRBY", key, g.drawValue()}, []any{"DECRBY", key, g.drawValue()},
		[]any{"EXPIRE", key, g.pick(-1, 0, 1000, 3000, "soon")}, []any{"PEXPIRE", key, g.pick(0, 2_000_000)}, []any{"PERSIST", key},
		[]any{"TTL", key}, []any{"TTL", key}, []any{"GET", key}, []any{"MGET", key, g.drawKey()}, []any{"EXISTS", key, g.drawKey()},
		[]any{"TYPE", key}, []any{"STRLEN", key}, []any{"GETRANGE", key, g.IntN(9) - 4, g.IntN(9) - 4},
	).([]any)
}

// formatReply keeps of an error only its code, and rounds a TTL to 1,000 s.
func formatReply(command *redis.Cmd) string {
	reply, err := command.Result()
	if err != nil {
		return "error " + strings.Fields(err.Error())[0]
	}
	if seconds, _ := reply.(int64); command.Name() == "ttl" && seconds > 0 {
		reply = (seconds + 500) / 1000 * 1000
	}
	return fmt.Sprintf("%#v", reply)
}

func listKeys(t *testing.T, client *redis.Client, pattern string, count int64) []string {
	iterator := client.Scan(t.Context(), 0, pattern, count).Iterator()
	keys := slices.Sorted(iterator.Vals(t.Context()))
	require.NoError(t, iterator.Err())
	return keys
}

func TestAgentRepliesAsValkeyDoes(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t)
	if valkey.Do(t.Context(), "DELIFEQ", "key", "value").Err() != nil {
		t.Skip("the test needs Valkey 9, which .ci/run installs from conda-forge")
	}
	_, agent := startCluster(t, 3, "").connectAgent("--writer", "zone", "--unowned-prefix", "unowned/")
	for seed := range uint64(12) {
		g := commandGenerator{rand.New(rand.NewPCG(seed, 0)), fmt.Sprint([]string{"owned/", "unowned/"}[seed%2], seed, "/")}
		for range 100 {
			expected, actual := valkey.Pipeline(), agent.Pipeline()
			for range 1 + g.IntN(8) {
				command := g.drawCommand()
				expected.Do(t.Context(), command...)
				actual.Do(t.Context(), command...)
			}
			// Each command has its own error.
			expectedCommands, _ := expected.Exec(t.Context())
			actualCommands, _ := actual.Exec(t.Context())
			for index, command := range actualCommands {
				require.Equal(t, formatReply(expectedCommands[index].(*redis.Cmd)), formatReply(command.(*redis.Cmd)), "seed %d: %.200v", seed, command)
			}
		}
		require.Equal(t, listKeys(t, valkey, "*/?", 100), listKeys(t, agent, "*/?", 1+g.Int64N(4)), "seed %d", seed)
		require.Equal(t, valkey.DBSize(t.Context()).Val(), agent.DBSize(t.Context()).Val(), "seed %d", seed)
	}
}
