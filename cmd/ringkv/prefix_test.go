package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskUsageAndDeleteOfAPrefix(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, "")
	cluster.writeKeys("loader", 200)
	zone := cluster.openWriter("zone")
	putValues(t, zone, map[string]string{"player/{a}/gold": "12345", "player/{a}/name": "1", "player/{b}/gold": "1", "player/motd": "", "\x1b:x": "1"})
	type usageJSON struct {
		Prefixes []prefixUsage
		Total    prefixUsage
	}
	readUsage := func(arguments ...string) usageJSON {
		return decodeJSON[usageJSON](t, cluster.run(append([]string{"du", "--json"}, arguments...)...).requireSuccess())
	}
	waitUntil(t, "du counts every key", func() bool { return readUsage().Total.KeyCount == 205 })
	players := readUsage("player/", "--count", "2")
	require.Equal(t, []prefixUsage{{Prefix: new("player/{a}/"), KeyCount: 2, Bytes: 36}, {Prefix: new("player/{b}/"), KeyCount: 1, Bytes: 16}}, players.Prefixes)
	require.Equal(t, prefixUsage{Prefix: new("player/"), KeyCount: 4, Bytes: 63}, players.Total)
	table := cluster.run("du").requireSuccess()
	require.Regexp(t, `(?s)200 .* data/\n4 .* player/\n1 .*\\x1b:.*\n205 .* in all\n$`, table)
	require.Empty(t, readUsage("absent/").Prefixes)

	deletePrefix := func(flags ...string) *process {
		return cluster.run(append([]string{"delete", "--prefix"}, flags...)...)
	}
	deletePrefix("").requireFailure("not empty")
	deletePrefix("data/", "data/1").requireFailure("unexpected argument")
	deletePrefix("absent/").requireFailure(`no key starts with "absent/"; nothing was changed`)
	deletePrefix("player/").requireFailure(`belongs to the live writer "zone"`)
	deletePrefix("player/", "--writer", "zone").requireFailure("--force fences it")
	cluster.run("delete", "data/1").requireFailure(`"writer" not set`)
	require.Equal(t, 111, strings.Count(deletePrefix("data/1", "--dry-run").requireSuccess(), "delete data/1"))
	require.EqualValues(t, 205, readUsage().Total.KeyCount)

	require.Equal(t, "deleted 111 keys\n", deletePrefix("data/1").requireSuccess())
	require.Equal(t, "deleted 89 keys\n", deletePrefix("data/", "--writer", "loader").requireSuccess())
	require.Equal(t, "deleted 4 keys\n", deletePrefix("player/", "--force").requireSuccess())
	putValues(t, zone, map[string]string{"\x1b:x": "2"})
	cluster.waitForContents(map[string][2]string{"\x1b:x": {"zone", "2"}})
}

func TestDeleteOfAPrefixRefusesTheFormerOwnerUnlessItForgetsOwners(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	for _, prefix := range []string{"kept/", "forgotten/"} {
		cluster.run("put", "--writer", "zone", prefix+"owned", "1").requireSuccess()
		cluster.run("put", "--writer", "zone", "--release", prefix+"released", "1").requireSuccess()
	}
	require.Equal(t, "deleted 2 keys\n", cluster.run("delete", "--prefix", "kept/").requireSuccess())
	require.Equal(t, "deleted 2 keys\n", cluster.run("delete", "--prefix", "forgotten/", "--forget-owners").requireSuccess())
	for _, name := range []string{"owned", "released"} {
		cluster.run("put", "--writer", "zone", "kept/"+name, "2").requireFailure("--take-ownership")
		cluster.run("put", "--writer", "zone", "forgotten/"+name, "2").requireSuccess()
	}
}
