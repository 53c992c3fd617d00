package main

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
)

// The pause of the agent stands for its backoff, so the commands reach the nodes first unless the machine is very slow.
func TestCommandsWaitForRunningWritersAfterAFullRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	agent, connection := c.connectAgent("--writer", "zone")
	require.NoError(t, connection.Set(t.Context(), "key", "first", 0).Err())
	agent.sendSignal(syscall.SIGSTOP)
	c.stopNodes(c.nodes...)
	c.startNodes(c.nodes...)
	for _, node := range c.nodes {
		node.waitForLog("node started")
	}
	put, list := c.run("put", "--writer", "zone", "key", "refused"), c.run("writer", "list")
	time.Sleep(500 * time.Millisecond)
	agent.sendSignal(syscall.SIGCONT)
	put.requireFailure("a live process holds")
	require.Contains(t, list.requireSuccess(), "connected")
}

// Each rival opens the name between the check and the open of the caller.
func TestOpenDuringTheCheckOfANameIsNotFenced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	ctx, client, operator := t.Context(), c.connect(), admin.NewClient(c.addresses, nil)
	defer operator.Close()
	for _, rivalOptions := range [][]ringkv.WriterOption{nil, {admin.MarkAsTool}} {
		for _, state := range []string{"new", "closed", "adopted"} {
			name := fmt.Sprint(state, len(rivalOptions))
			if state != "new" {
				previous := c.openWriter(name)
				require.NoError(t, previous.Close())
				if state == "adopted" {
					for _, err := range c.openWriter("adopter-"+name).Adopt(ctx, name, previous.Epoch()) {
						require.NoError(t, err)
					}
				}
				require.Eventually(t, func() bool {
					connectedNames, err := operator.FilterConnectedWritersByName(ctx, map[string]bool{name: true}, 0)
					return err == nil && len(connectedNames) == 0
				}, waitTimeout, 10*time.Millisecond)
			}
			var rival *ringkv.Writer
			err := operator.OpenFreeName(ctx, name, time.Time{}, func(ctx context.Context, guard admin.WriterOption) (err error) {
				if rival == nil {
					rival, err = c.connect().OpenWriter(ctx, name, rivalOptions...)
					require.NoError(t, err)
				}
				_, err = client.OpenWriter(ctx, name, guard)
				return err
			})
			require.ErrorIs(t, err, admin.ErrNameHeld, name)
			_, err = rival.Put(ctx, name, []byte("value"))
			require.NoError(t, err, name)
		}
	}
}

func TestNameReturnsToItsStateAfterAnImportIsKilled(t *testing.T) {
	t.Parallel()
	c, ctx, path := startCluster(t, 3, ""), t.Context(), filepath.Join(t.TempDir(), "backup")
	c.writeKeys("zone", 10_000)
	c.run("export", path).requireSuccess()
	client := c.connect()
	waitForEvent := func(isExpected func(ringkv.WriterEvent) bool) (last ringkv.WriterEvent) {
		ctx, cancel := context.WithTimeout(ctx, 2*waitTimeout)
		defer cancel()
		for event, err := range client.WatchWriters(ctx, "zone") {
			require.NoError(t, err, "last event: %+v", last)
			if last = event; isExpected(event) {
				break
			}
		}
		return last
	}
	closed := waitForEvent(func(event ringkv.WriterEvent) bool { return event.State == ringkv.WriterClosed })
	running := c.run("import", "--timeout", "30s", path)
	waitForEvent(func(event ringkv.WriterEvent) bool { return event.Epoch > closed.Epoch })
	running.kill()
	ended := waitForEvent(func(event ringkv.WriterEvent) bool { return event.State != ringkv.WriterAlive })
	require.Equal(t, ringkv.WriterClosed, ended.State)
}

// The end of a relay closes all connections of its clients together. Here it stays down, so only the lease shows that the zone runs.
func TestCommandsRefuseALeasedWriterThatNoNodeLists(t *testing.T) {
	t.Parallel()
	c, ctx, path := startCluster(t, 3, ""), t.Context(), filepath.Join(t.TempDir(), "backup")
	relays, addresses := c.startRelays(1)
	client, err := ringkv.Connect(ctx, ringkv.Config{Relays: addresses, Timeout: waitTimeout})
	require.NoError(t, err)
	for _, name := range []string{"zone-1", "zone-2"} {
		zone, err := client.OpenWriter(ctx, name, ringkv.WithLease(time.Hour))
		require.NoError(t, err)
		_, err = zone.Put(ctx, "player/"+name, []byte("saved"))
		require.NoError(t, err)
	}
	c.run("export", path).requireSuccess()
	expected := c.readAll()
	relays[0].kill()

	c.run("put", "--writer", "zone-1", "player/zone-1", "edited").requireFailure("lease")
	c.run("delete", "--prefix", "player/").requireFailure("live writer")
	c.run("delete", "--prefix", "player/zone-2").requireFailure("live writer")
	c.run("import", path).requireFailure("a live process holds")
	c.run("writer", "retire", "zone-1").requireFailure("--force")
	require.NotContains(t, c.run("writer", "list").requireSuccess(), "idle")
	require.Equal(t, expected, c.readAll())

	c.run("relay", "--listen", addresses[0]).waitForLog("relay started")
	c.run("put", "--force", "--writer", "zone-1", "player/zone-1", "edited").requireSuccess()
	_ = client.Close() // zone-1 is fenced.
}

func TestRetirementOfAConnectedWriterNeedsForce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	zone := c.openWriter("zone")
	_, err := zone.Put(t.Context(), "player", []byte("first"))
	require.NoError(t, err)
	c.run("writer", "retire", "zone").requireFailure("a live process holds")
	_, err = zone.Put(t.Context(), "player", []byte("second"))
	require.NoError(t, err)

	require.Contains(t, c.run("writer", "retire", "--force", "zone").requireSuccess(), "released 1 keys")
	// The fenced process is still connected.
	require.Contains(t, c.run("writer", "retire", "zone").requireSuccess(), "released 0 keys")
	_, err = zone.Put(t.Context(), "player", []byte("third"))
	require.ErrorIs(t, err, ringkv.ErrFenced)
}

// The zone has no lease, so it counts as stopped while its relay is down. It returns with the epoch that the import has checked.
func TestImportRefusesAWriterThatHasReturnedSinceItsCheck(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, ""), t.Context()
	relays, addresses := c.startRelays(1)
	client, err := ringkv.Connect(ctx, ringkv.Config{Relays: addresses, Timeout: waitTimeout})
	require.NoError(t, err)
	defer func() { _ = client.Close() }() // The relay may have ended first.
	zone, err := client.OpenWriter(ctx, "zone")
	require.NoError(t, err)
	putValues(t, zone, map[string]string{"gold": "1"})
	relays[0].kill()

	config, _ := c.newImportConfig("", false)
	entries := []backup.Entry{{Key: "gold", Owner: "zone", Value: []byte("0")}}
	require.NoError(t, config.Destination.CheckEntries(ctx, entries))
	waitUntil(t, "the zone counts as stopped", func() bool { return config.Destination.CheckCluster(ctx) == nil })
	c.run("relay", "--listen", addresses[0]).waitForLog("relay started")
	putValues(t, zone, map[string]string{"gold": "2"})

	require.ErrorContains(t, config.Destination.WriteEntries(ctx, entries), "a live process holds")
	putValues(t, zone, map[string]string{"gold": "3"})
}
