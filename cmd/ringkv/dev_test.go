package main

import (
	"net"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/server"
)

func TestDevServesAndKeepsDataAcrossRuns(t *testing.T) {
	t.Parallel()
	addresses := allocateAddresses(7)
	_, basePort, err := net.SplitHostPort(addresses[0])
	require.NoError(t, err)
	cluster := &testCluster{t: t, addresses: addresses[:1]}
	arguments := []string{"dev", "--nodes", "3", "--base-port", basePort, "--data-dir", t.TempDir()}

	first := cluster.run(arguments...)
	first.waitForOutput("ready")
	agent := redis.NewClient(&redis.Options{Addr: addresses[3]})
	require.NoError(t, agent.Set(t.Context(), "key", "value", 0).Err())
	require.NoError(t, agent.Close())
	require.Regexp(t, `^healthy: 3 nodes`, cluster.run("status").requireSuccess())
	cluster.run(arguments...).requireFailure("address already in use")
	first.sendSignal(syscall.SIGINT)
	first.requireSuccess()
	require.NoError(t, server.CheckAddressesFree(addresses...))

	second := cluster.run(arguments...)
	second.waitForOutput("ready")
	require.Equal(t, "value\n", cluster.run("get", "key").requireSuccess())
	second.sendSignal(syscall.SIGTERM)
	second.requireSuccess()
	require.NoError(t, server.CheckAddressesFree(addresses...))

	cluster.addresses = allocateAddresses(7)[:1]
	_, otherPort, err := net.SplitHostPort(cluster.addresses[0])
	require.NoError(t, err)
	moved := cluster.run(append(arguments, "--base-port", otherPort)...)
	moved.waitForOutput("ready")
	require.Equal(t, "value\n", cluster.run("get", "key").requireSuccess())
	moved.sendSignal(syscall.SIGTERM)
	moved.requireSuccess()
}
