package agent_test

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/testing/versiontest"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestUpdates(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, agent.Config){
		"ownership":         testUpdatesFollowOwnership,
		"deadlines":         testIncrementsKeepTheDeadline,
		"ephemeral key":     testIncrementKeepsAKeyEphemeral,
		"unowned prefix":    testUnownedPrefix,
		"compare and swap":  testCompareAndSwap,
		"one taker":         testOneCallerTakesAValue,
		"gift":              testGift,
		"trade":             testTrade,
		"failed commit":     testFailedAcknowledgementBlocksItsKeys,
		"closed receiver":   testClosedReceiverTakesNoMessage,
		"invalid arguments": testInvalidMessages,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, agent.Config{Client: cluster, WriterName: "agent", UnownedPrefixes: []string{"unowned/"}, WriteTimeout: testTimeout, ShouldTakeOver: true})
		})
	}
}

func listUpdates(key string) [][]any {
	return [][]any{{"INCR", key}, {"GETDEL", key}, {"DELIFEQ", key, "1"}, {"EXPIRE", key, 100}, {"PERSIST", key}, {"SET", key, "2", "GET"}, {"SET", key, "2", "IFEQ", "1"}}
}

func testUpdatesFollowOwnership(t *testing.T, config agent.Config) {
	client, other := connectRedis(t, redis.Options{Addr: startAgent(t, config)}), openWriter(t, config.Client, "other")
	putValue(t, other, "foreign", "1")
	putValue(t, other, "unowned/foreign", "1")
	requireReply(t, client, "OK", "RKV.RELEASE", "released", "1")
	for _, key := range []string{"foreign", "unowned/foreign", "released"} {
		for _, command := range listUpdates(key) {
			requireErrorCode(t, client, "NOTOWNER", command...)
		}
		requireReply(t, client, 0, "SETNX", key, "2")
		requireReply(t, client, nil, "SET", key, "2", "NX", "KEEPTTL")
	}

	requireReply(t, client, 1, "INCR", "lost")
	_, err := other.Acquire(t.Context(), "lost", ringkv.Force())
	require.NoError(t, err)
	_, err = other.Delete(t.Context(), "lost")
	require.NoError(t, err)
	requireErrorCode(t, client, "NOTOWNER", "INCR", "lost")
	requireReply(t, client, nil, "SET", "lost", "5", "NX", "GET")
	requireReply(t, client, 6, "INCR", "lost")

	// A command that writes nothing leaves an absent key to any name.
	requireReply(t, client, nil, "GETDEL", "untouched")
	putValue(t, other, "untouched", "1")
}

func testIncrementsKeepTheDeadline(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	for _, key := range []string{"limiter", "unowned/limiter"} {
		requireReply(t, client, "OK", "SET", key, 1000, "PX", 500)
		// The key expires between or during these commands, and is then created again.
		for count, deadline := int64(1000), time.Now().Add(testTimeout); count >= 1000; {
			require.True(t, time.Now().Before(deadline), "the increments of %q postpone its deadline", key)
			next, err := client.Incr(t.Context(), key).Result()
			require.NoError(t, err)
			require.Contains(t, []int64{count + 1, 1}, next)
			count = next
		}
		requireReply(t, client, -1, "TTL", key)
	}
}

func testIncrementKeepsAKeyEphemeral(t *testing.T, config agent.Config) {
	config.WriterName = ""
	options := redis.Options{Addr: startAgent(t, config)}
	zone, observer := connectRedis(t, options), connectRedis(t, options)
	requireReply(t, zone, "OK", "RKV.OPEN", "leased", "LEASE", 60_000)
	requireReply(t, zone, "OK", "SET", "online", 1, "EPHEMERAL")
	requireReply(t, zone, 2, "INCR", "online")
	requireReply(t, zone, 1, "EXPIRE", "online", 1000)
	requireReply(t, zone, 1, "PERSIST", "online")
	requireReply(t, observer, "2", "GET", "online")
	requireReply(t, zone, "OK", "QUIT")
	require.Eventually(t, func() bool { return errors.Is(observer.Get(t.Context(), "online").Err(), redis.Nil) }, testTimeout, pollInterval)
}

func testUnownedPrefix(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	connection := connectRaw(t, address)
	for _, command := range []string{"MSET unowned/k 1", "RKV.SET unowned/k 1", "RKV.SETASYNC unowned/k 1", "RKV.ACQUIRE unowned/k", "SET unowned/k 1 EPHEMERAL"} {
		connection.requireReplyLine(command, "-ERR ")
	}
	connection.send("MULTI\r\nSET unowned/k 1\r\nEXEC\r\nMULTI\r\nINCR k\r\nEXEC\r\nEXISTS unowned/k\r\n")
	connection.requireLines("+OK", "+QUEUED", "-ERR ", "+OK", "-ERR ", "-EXECABORT", ":0")
	connection.send("SET unowned/k 1\r\nSET owned 1\r\nDEL owned unowned/k unowned/k unowned/absent\r\nEXISTS owned unowned/k\r\n")
	connection.requireLines("+OK", "+OK", ":2", ":0")

	config.WriterName = ""
	nameless := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	requireReply(t, nameless, 1, "INCR", "unowned/k")
	requireErrorCode(t, nameless, "ERR", "INCR", "owned")
	require.Nil(t, nameless.Do(t.Context(), "RKV.GET", "unowned/k", "WITHOWNER").Val().([]any)[3])
}

func testCompareAndSwap(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	readItem := func() ringkv.Item {
		reply := client.Do(t.Context(), "RKV.GET", "swapped").Val().([]any)
		return ringkv.Item{Value: []byte(reply[0].(string)), Version: versiontest.Parse(t, reply[1].(string))}
	}
	requireSwap := func(written ringkv.Version, value ...any) ringkv.Version {
		return versiontest.RequireSwap(t, written, func(expected ringkv.Version) (ringkv.Version, error) {
			saved, err := client.Do(t.Context(), append([]any{"RKV.CAS", "swapped", expected.String()}, value...)...).Text()
			if redis.HasErrorPrefix(err, "CONFLICT") {
				return expected, &ringkv.ConflictError{Item: readItem()}
			}
			require.NoError(t, err)
			return versiontest.Parse(t, saved), nil
		})
	}
	first, item := requireSwap(ringkv.Version{}, ""), readItem()
	require.Empty(t, item.Value)
	versiontest.RequireVersionOrCopy(t, first, item.Version, "")
	requireErrorCode(t, client, "CONFLICT", "RKV.CAS", "swapped", "0.0", "refused")
	second := requireSwap(first, "second")
	requireErrorCode(t, client, "CONFLICT", "RKV.CAS", "swapped", first.String())
	requireReply(t, client, "second", "GET", "swapped")
	requireSwap(second)
	requireReply(t, client, nil, "GET", "swapped")
	requireReply(t, client, "OK", "SET", "has owner", "1")
	requireErrorCode(t, client, "NOTOWNER", "RKV.CAS", "has owner", "0.0", "refused")
	for _, version := range []string{"1", "1.", "-1.0", "1.2.3", ""} {
		requireErrorCode(t, client, "ERR", "RKV.CAS", "swapped", version, "refused")
	}
}

func testOneCallerTakesAValue(t *testing.T, config agent.Config) {
	var clients []*redis.Client
	for address := startAgent(t, config); len(clients) < 8; {
		clients = append(clients, connectRedis(t, redis.Options{Addr: address}))
	}
	for round := range 20 {
		key := []string{"coupon", "unowned/coupon"}[round%2]
		requireReply(t, clients[0], "OK", "SET", key, "value")
		var takenCount atomic.Int64
		var group sync.WaitGroup
		for _, client := range clients {
			group.Go(func() {
				if err := client.GetDel(t.Context(), key).Err(); !errors.Is(err, redis.Nil) && assert.NoError(t, err) {
					takenCount.Add(1)
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 1, takenCount.Load(), key)
	}
}

func TestCommandsWithoutAWriterAreLimitedByTheClientsCredential(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := security.GenerateCluster(directory, security.IssueOptions{})
	require.NoError(t, err)
	authority, err := security.LoadAuthority(filepath.Join(directory, security.AuthorityFileName))
	require.NoError(t, err)
	identity := security.Identity{Name: "zones", Role: security.RoleWriter, WriterNames: []string{"agent"}, KeyPrefixes: []string{"player/", "unowned/a", "inbox/player/"}}
	require.NoError(t, authority.Issue(filepath.Join(directory, "zones.pem"), identity, security.IssueOptions{}))
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3, CredentialsDirectory: directory}).GetAddresses(), CredentialsFile: filepath.Join(directory, "writer.pem")}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "agent", UnownedPrefixes: []string{"unowned/"}, WriteTimeout: testTimeout})
	connectAs := func(name string) *redis.Client {
		return connectRedis(t, redis.Options{Addr: address, TLSConfig: loadClientTLS(t, filepath.Join(directory, name))})
	}
	zone, reader := connectAs("zones.pem"), connectAs("read-only.pem")
	permitted := [][]any{{"INCR", "unowned/a"}, {"INCR", "player/1"}, {"DEL", "unowned/a1", "unowned/a2"}, {"RKV.CAS", "player/2", "0.0", "1"}, {"RKV.SEND", "player/{3}", "1", ""}}
	for _, command := range permitted {
		require.ErrorContains(t, reader.Do(t.Context(), command...).Err(), "permission denied", command)
		require.NoError(t, zone.Do(t.Context(), command...).Err(), command)
	}
	for _, command := range [][]any{
		{"INCR", "unowned/b"}, {"INCR", "guild/1"}, {"DEL", "unowned/a", "unowned/b"}, {"RKV.CAS", "guild/2", "0.0", "1"}, {"RKV.CALL", "guild/{3}", "1", ""}, {"RKV.SUBSCRIBE", "guild/{3}"},
	} {
		require.ErrorContains(t, zone.Do(t.Context(), command...).Err(), "permission denied", command)
	}
	require.ErrorContains(t, reader.Do(t.Context(), "RKV.RECEIVE", 0).Err(), "permission denied")
	require.ErrorContains(t, runTransaction(t, zone, []any{"SET", "player/{4}", "1"}, []any{"RKV.SEND", "player/{3}", "2", ""}), "outbox/")
	requireReply(t, reader, "1", "GET", "unowned/a")
	requireReply(t, reader, 4, "DBSIZE")

	identity.KeyPrefixes = []string{"chat/", "inbox/chat/", "outbox/"}
	require.NoError(t, authority.Issue(filepath.Join(directory, "chat.pem"), identity, security.IssueOptions{}))
	chat := connectAs("chat.pem")
	for client, address := range map[*redis.Client]string{zone: "player/{3}", chat: "chat/{3}"} {
		acquireValue(t, client, address)
		requireReply(t, client, "OK", "RKV.SUBSCRIBE", address)
	}
	require.NoError(t, runTransaction(t, chat, []any{"SET", "chat/{4}", "1"}, []any{"RKV.SEND", "chat/{3}", "2", ""}))
	require.NotEqual(t, []any{"1"}, newReceiver(t, chat).receiveIDs(1))
	require.Equal(t, []any{"1"}, newReceiver(t, zone).receiveIDs(1))
	const entry = "outbox/ringkv/entry/{4}/forged"
	for _, command := range [][]any{{"SET", entry, ""}, {"MSET", entry, ""}, {"RKV.SETASYNC", entry, ""}, {"RKV.CAS", entry, "0.0", ""}, {"RKV.ACQUIRE", entry}, {"DEL", entry}} {
		require.ErrorContains(t, chat.Do(t.Context(), command...).Err(), "permission denied", command)
	}
}
