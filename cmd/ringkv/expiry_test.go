package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

func (c *testCluster) getTTL(key string) time.Duration {
	c.t.Helper()
	_, ttl, err := c.connect().GetTTL(c.t.Context(), key)
	require.NoError(c.t, err)
	return ttl
}

func TestDeadlinesSurviveRestartBackupAndRetirement(t *testing.T) {
	t.Parallel()
	const elapsed = 3 * time.Second
	source, destination, path := startCluster(t, 3, ""), startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	zone, err := source.connect().OpenWriter(t.Context(), "zone", ringkv.WithLease(time.Minute))
	require.NoError(t, err)
	zone.PutAsync("owned", []byte("1"), ringkv.TTL(time.Hour))
	zone.PutAsync("released", []byte("2"), ringkv.TTL(time.Hour))
	zone.PutAsync("online", []byte("3"), ringkv.Ephemeral())
	zone.ReleaseAsync("released", nil)
	require.NoError(t, zone.Flush(t.Context()))
	time.Sleep(elapsed)
	requireDeadlines := func(cluster *testCluster) {
		cluster.requireConvergence()
		for _, key := range []string{"owned", "released"} {
			ttl := cluster.getTTL(key)
			require.Less(t, ttl, time.Hour-elapsed/2, key)
			require.Greater(t, ttl, time.Hour-5*time.Minute, key)
		}
	}

	for _, node := range source.nodes {
		node.kill()
	}
	for _, node := range source.nodes {
		source.startNode(node)
	}
	source.getStatus("--wait")
	requireDeadlines(source)
	require.Contains(t, source.readAll(), "online")

	source.run("export", path).requireSuccess()
	destination.run("import", path).requireSuccess()
	requireDeadlines(destination)
	require.Equal(t, map[string][2]string{"owned": {"zone", "1"}, "released": {"", "2"}}, destination.readAll())

	destination.run("writer", "retire", "zone").requireSuccess()
	requireDeadlines(destination)
}
