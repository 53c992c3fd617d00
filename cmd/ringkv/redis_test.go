package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const valkeyPassword = "secret"

func startValkey(t *testing.T, arguments ...string) *redis.Client {
	return startValkeyAt(t, allocateAddresses(1)[0], arguments...)
}

func startValkeyAt(t *testing.T, address string, arguments ...string) *redis.Client {
	testutil.SkipIfShort(t, "valkey-server")
	path, err := exec.LookPath("valkey-server")
	if err != nil {
		t.Skip("the test needs valkey-server, which .ci/run installs")
	}
	host, port, _ := net.SplitHostPort(address)
	server := exec.CommandContext(t.Context(), path,
		append([]string{"--bind", host, "--port", port, "--save", "", "--dir", t.TempDir(), "--requirepass", valkeyPassword}, arguments...)...)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the context kills it.
	client := redis.NewClient(&redis.Options{Addr: address, Password: valkeyPassword})
	t.Cleanup(func() { _ = client.Close() })
	waitUntil(t, "Valkey answers", func() bool { return client.Ping(t.Context()).Err() == nil })
	return client
}

func TestImportFromValkey(t *testing.T) {
	t.Parallel()
	source, ctx := startValkey(t), t.Context()
	cluster, expected := startCluster(t, 3, ""), map[string][2]string{}
	values := map[string]string{"": "empty key", "empty": "", "\x00\xff[*]": "\xff\x00", "largest": strings.Repeat("x", ringkv.MaxValueBytes)}
	for index := range 2500 {
		values["player:"+strconv.Itoa(index)] = strconv.Itoa(index)
	}
	for key, value := range values {
		expected[key] = [2]string{"zone", value}
	}
	require.NoError(t, source.MSet(ctx, values).Err())
	require.NoError(t, source.HSet(ctx, "hash", "field", "value").Err())
	url := "redis://:" + valkeyPassword + "@" + source.Options().Addr
	runImport := func(arguments ...string) *process {
		return cluster.run(append([]string{"import", "--writer", "zone", "--from", url, "--skip-other-types"}, arguments...)...)
	}

	cluster.run("import", "--writer", "zone", "--from", "redis://"+source.Options().Addr).requireFailure("NOAUTH")
	cluster.run("import", "--from", url).requireFailure("writer")
	for key, expectedText := range map[string]string{"session": "expires in", strings.Repeat("k", ringkv.MaxKeyBytes+1): "too large"} {
		require.NoError(t, source.Set(ctx, key, "value", ringkv.MaxTTL+time.Hour).Err())
		runImport().requireFailure(expectedText)
		require.NoError(t, source.Del(ctx, key).Err())
	}
	// 2^64 ns and an hour, which is an hour in a time.Duration.
	require.NoError(t, source.Do(ctx, "set", "ban", "1", "ex", 18446744074+3600).Err())
	runImport().requireFailure(`key "ban" expires in 1844674`)
	require.NoError(t, source.Del(ctx, "ban").Err())
	cluster.run("import", "--writer", "zone", "--from", url, "--force").requireFailure(`key "hash" is a hash`)
	require.Empty(t, cluster.readAll())

	runImport("--prefix", "[p]*").requireFailure("no key starts with")
	require.Contains(t, runImport("--prefix", "player:249").requireSuccess(), "imported 11 keys")
	require.Equal(t, "imported 2504 keys from "+source.Options().Addr+"\nskipped 1 keys of type hash\n", runImport().requireSuccess())
	cluster.requireConvergence()
	require.True(t, maps.Equal(expected, cluster.readAll()), "the imported keys differ from the source's keys")

	require.NoError(t, source.Set(ctx, "session", "value", time.Hour).Err())
	cluster.run("import", "--released", "--from", url, "--prefix", "session").requireSuccess()
	cluster.requireConvergence()
	require.Equal(t, [2]string{"", "value"}, cluster.readAll()["session"])
	require.InDelta(t, time.Hour, cluster.getTTL("session"), float64(time.Minute))
}

func TestImportFromValkeyExplainsAnUnusableSource(t *testing.T) {
	t.Parallel()
	source, cluster, ctx := startValkey(t), startCluster(t, 3, ""), t.Context()
	require.NoError(t, source.Set(ctx, "key", "value", 0).Err())
	require.NoError(t, source.ACLSetUser(ctx, "reader", "on", ">password", "~*", "+@read", "+@connection").Err())
	url := "valkey://reader:password@" + source.Options().Addr
	cluster.run("import", "--released", "--from", url).requireFailure("grant the user +info")
	require.NoError(t, source.ACLSetUser(ctx, "reader", "+info").Err())
	cluster.run("import", "--released", "--from", url+"/1").requireFailure("database 1 has no string key")
	require.Contains(t, cluster.run("import", "--released", "--from", url).requireSuccess(), "imported 1 keys")
}

func TestImportFromValkeyClusterReadsEveryShard(t *testing.T) {
	t.Parallel()
	ctx, busAddresses := t.Context(), allocateAddresses(2)
	var shards []*redis.Client
	for index, busAddress := range busAddresses {
		_, busPort, _ := net.SplitHostPort(busAddress)
		shard := startValkey(t, "--cluster-enabled", "yes", "--cluster-port", busPort)
		require.NoError(t, shard.ClusterAddSlotsRange(ctx, index*8192, index*8192+8191).Err())
		if shards = append(shards, shard); index > 0 {
			host, port, _ := net.SplitHostPort(shard.Options().Addr)
			require.NoError(t, shards[0].Do(ctx, "cluster", "meet", host, port, busPort).Err())
		}
	}
	// The slot of "b" is 3300, and the slot of "a" is 15495.
	waitUntil(t, "the shards take writes", func() bool {
		return shards[0].Set(ctx, "b", "0", 0).Err() == nil && shards[1].Set(ctx, "a", "1", 0).Err() == nil
	})
	cluster := startCluster(t, 3, "")
	startProcess(t, []string{redisPasswordVariable + "=" + valkeyPassword},
		"import", "--cluster", cluster.addresses[0], "--writer", "zone", "--from", "redis://"+shards[0].Options().Addr).requireSuccess()
	cluster.requireConvergence()
	require.Equal(t, map[string][2]string{"a": {"zone", "1"}, "b": {"zone", "0"}}, cluster.readAll())
}

func TestImportFromValkeyClusterReadsTheDatabaseOfTheURL(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	_, busPort, _ := net.SplitHostPort(allocateAddresses(1)[0])
	arguments := []string{"--cluster-enabled", "yes", "--cluster-port", busPort}
	// Clusters have had databases since Valkey 9.
	hasDatabases := len(startValkey(t).ConfigGet(ctx, "cluster-databases").Val()) > 0
	if hasDatabases {
		arguments = append(arguments, "--cluster-databases", "4")
	}
	source := startValkey(t, arguments...)
	require.NoError(t, source.ClusterAddSlotsRange(ctx, 0, 16383).Err())
	waitUntil(t, "the source takes writes", func() bool { return source.Set(ctx, "key", "database 0", 0).Err() == nil })
	expected, expectedExitCode := map[string][2]string{}, exitFailure
	if hasDatabases {
		database := redis.NewClient(&redis.Options{Addr: source.Options().Addr, Password: valkeyPassword, DB: 3})
		require.NoError(t, errors.Join(database.Set(ctx, "key", "database 3", 0).Err(), database.Close()))
		expected["key"], expectedExitCode = [2]string{"zone", "database 3"}, 0
	}
	cluster := startCluster(t, 3, "")
	require.Equal(t, expectedExitCode, cluster.run("import", "--writer", "zone", "--from", "redis://:"+valkeyPassword+"@"+source.Options().Addr+"/3").waitForExit())
	cluster.requireConvergence()
	require.Equal(t, expected, cluster.readAll())
}

func TestImportRefusesKeysThatTheIndexCannotHold(t *testing.T) {
	t.Parallel()
	source, cluster := startValkey(t), startCluster(t, 3, "")
	cluster.nodes[0].kill()
	cluster.startNode(cluster.nodes[0], "--memory-bytes", "256MiB")
	cluster.getStatus("--wait")
	for batch := range 50 {
		values := map[string]string{}
		for index := range 1000 {
			values[fmt.Sprintf("player/%02d/%01000d", batch, index)] = "1"
		}
		require.NoError(t, source.MSet(t.Context(), values).Err())
	}
	arguments := []string{"import", "--released", "--from", "redis://:" + valkeyPassword + "@" + source.Options().Addr}
	cluster.run(arguments...).requireFailure("node " + cluster.nodes[0].address + " needs")
	require.Empty(t, cluster.readAll())
	require.Contains(t, cluster.run(append(arguments, "--prefix", "player/07/")...).requireSuccess(), "imported 1000 keys")
}

// interferingDestination calls interfere before its first write, and stores nothing.
type interferingDestination struct {
	backup.Destination
	interfere func()
}

func (interferingDestination) CheckEntries(context.Context, []backup.Entry) error { return nil }
func (interferingDestination) CheckCluster(context.Context) error                 { return nil }

func (interferingDestination) ListMarkers(context.Context) ([]backup.Marker, error) { return nil, nil }
func (interferingDestination) WriteMarker(context.Context, backup.Marker) error     { return nil }
func (interferingDestination) DeleteMarker(context.Context, string) error           { return nil }

func (d interferingDestination) WriteEntries(context.Context, []backup.Entry) error {
	d.interfere()
	return nil
}

func importWithInterference(t *testing.T, source *redis.Client, interfere func()) error {
	_, err := backup.ImportRedis(t.Context(), backup.RedisConfig{
		Source:      &redis.Options{Addr: source.Options().Addr, Password: valkeyPassword},
		Destination: interferingDestination{interfere: sync.OnceFunc(interfere)}, PageTimeout: waitTimeout,
	})
	return err
}

func TestImportFailsIfItsSourceRestarts(t *testing.T) {
	t.Parallel()
	ctx, directory := t.Context(), t.TempDir()
	source, values := startValkey(t, "--dir", directory), map[string]string{}
	for index := range 5000 {
		values[strconv.Itoa(index)] = "value"
	}
	require.NoError(t, source.MSet(ctx, values).Err())
	require.NoError(t, importWithInterference(t, source, func() { require.NoError(t, source.ClientKillByFilter(ctx, "type", "normal").Err()) }))
	require.ErrorContains(t, importWithInterference(t, source, func() {
		_ = source.ShutdownSave(ctx) // Its only reply is the end of the connection.
		waitUntil(t, "Valkey has stopped", func() bool { return source.Ping(ctx).Err() != nil })
		startValkeyAt(t, source.Options().Addr, "--dir", directory)
	}), "has restarted")
}

func TestImportFailsIfASlotOfItsSourceMoves(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	_, busPort, _ := net.SplitHostPort(allocateAddresses(1)[0])
	source := startValkey(t, "--cluster-enabled", "yes", "--cluster-port", busPort, "--cluster-require-full-coverage", "no")
	require.NoError(t, source.ClusterAddSlotsRange(ctx, 0, 16383).Err())
	waitUntil(t, "the source takes writes", func() bool { return source.Set(ctx, "key", "value", 0).Err() == nil })
	require.ErrorContains(t, importWithInterference(t, source, func() { require.NoError(t, source.ClusterDelSlots(ctx, 5).Err()) }), "its slots")
	require.NoError(t, importWithInterference(t, source, func() {}))
}

func TestImportReadsAReplicaOnlyIfItHasCaughtUp(t *testing.T) {
	t.Parallel()
	ctx, primary := t.Context(), startValkey(t, "--repl-diskless-sync-delay", "0")
	host, port, _ := net.SplitHostPort(primary.Options().Addr)
	replica := startValkey(t, "--replicaof", host, port, "--masterauth", valkeyPassword)
	require.NoError(t, primary.Set(ctx, "key", "value", 0).Err())
	waitUntil(t, "the replica has the key", func() bool { return replica.Exists(ctx, "key").Val() == 1 })
	require.NoError(t, importWithInterference(t, replica, func() {}))

	require.NoError(t, replica.ConfigSet(ctx, "masterauth", "outdated").Err())
	require.NoError(t, replica.ClientKillByFilter(ctx, "type", "master").Err())
	require.ErrorContains(t, importWithInterference(t, replica, func() {}), "name its primary "+primary.Options().Addr)
}
