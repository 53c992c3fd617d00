package valkey

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestAttachedClientFollowsAFailoverAndRequiresFsync(t *testing.T) {
	testutil.SkipIfShort(t, "valkey-server")
	if _, err := exec.LookPath("valkey-server"); err != nil {
		t.Skip("valkey-server is not on PATH")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	servers := server.NewGroup(server.GroupConfig{Directory: t.TempDir()})
	defer servers.Close()
	// A workload with a fault gets Sentinels.
	started, err := Start(ctx, target.Config{Servers: servers, Workload: &workload.Workload{StorageNodeCount: 3, Faults: make([]workload.Fault, 1)}})
	require.NoError(t, err)
	defer started.Close()
	var addresses []string
	for _, process := range servers.GetProcesses() {
		addresses = append(addresses, process.Addresses[0])
	}
	config := target.Config{Workload: &workload.Workload{StorageNodeCount: 3}, Options: target.Options{"sentinels": strings.Join(addresses[3:], " ")}}

	monitors, err := dialServers(ctx, addresses[2:3])
	require.NoError(t, err)
	defer monitors[0].Close()
	require.NoError(t, runCommand(ctx, monitors[0], "CONFIG", "SET", "appendfsync", "everysec").Error())
	_, err = Attach(ctx, config, addresses[:3])
	require.ErrorContains(t, err, "expected appendonly yes and appendfsync always")
	require.NoError(t, runCommand(ctx, monitors[0], "CONFIG", "SET", "appendfsync", "always").Error())

	attached, err := Attach(ctx, config, addresses[:3])
	require.NoError(t, err)
	defer attached.Close()
	client, err := attached.Connect(ctx, target.ClientConfig{OnChange: func(target.Item) {}})
	require.NoError(t, err)
	defer client.Close()
	writer, err := client.OpenWriter(ctx, target.WriterConfig{Name: "writer"})
	require.NoError(t, err)
	saveValue := func(value string) {
		results := make(chan error, 1)
		writer.Write("key", []byte(value), func(err error) { results <- err })
		select {
		case err := <-results:
			require.NoError(t, err)
		case <-ctx.Done():
			require.FailNow(t, "write was not saved", value)
		}
	}
	saveValue("before the failover")
	require.NoError(t, servers.GetNodes()[0].Pause())
	saveValue("after the failover")
	items, err := client.GetRemote(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "after the failover", string(items[0].Value))
}

func TestAttachedClientLeavesALaggingReplica(t *testing.T) {
	testutil.SkipIfShort(t, "valkey-server")
	if _, err := exec.LookPath("valkey-server"); err != nil {
		t.Skip("valkey-server is not on PATH")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	servers := server.NewGroup(server.GroupConfig{Directory: t.TempDir()})
	defer servers.Close()
	config := target.Config{Servers: servers, Workload: &workload.Workload{StorageNodeCount: 3}}
	started, err := Start(ctx, config)
	require.NoError(t, err)
	defer started.Close()
	nodes := servers.GetNodes()
	attached, err := Attach(ctx, target.Config{Workload: config.Workload}, []string{nodes[0].Addresses[0], nodes[1].Addresses[0], nodes[2].Addresses[0]})
	require.NoError(t, err)
	defer attached.Close()
	// The two clients start on different replicas, and a save needs a delivery from the client's own.
	results := make(chan error, 2)
	var writers []target.Writer
	for index := range cap(results) {
		client, err := attached.Connect(ctx, target.ClientConfig{NodeIndex: index, OnChange: func(target.Item) {}})
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.Watch(ctx, "key"))
		writer, err := client.OpenWriter(ctx, target.WriterConfig{Name: strconv.Itoa(index)})
		require.NoError(t, err)
		writers = append(writers, writer)
	}
	require.NoError(t, nodes[1].Pause())
	for index, writer := range writers {
		writer.Write(strconv.Itoa(index), []byte("value"), func(err error) { results <- err })
		select {
		case err := <-results:
			require.NoError(t, err)
		case <-ctx.Done():
			require.FailNow(t, "write was not saved", "client %d", index)
		}
	}
}
