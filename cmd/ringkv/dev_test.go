package main

import (
	"net"
	"strings"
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

func TestDevBindsAndAdvertisesItsListenHost(t *testing.T) {
	t.Parallel()
	const host = "127.0.0.2"
	addresses := allocateAddresses(7)
	_, basePort, err := net.SplitHostPort(addresses[0])
	require.NoError(t, err)
	cluster := &testCluster{t: t, addresses: []string{net.JoinHostPort(host, basePort)}}
	for _, invalidHost := range []string{"", host + ":7000", "[::1]", host + "," + host} {
		cluster.run("dev", "--listen", invalidHost).requireFailure("expected one host name or IP address without a port")
	}

	running := cluster.run("dev", "--nodes", "3", "--base-port", basePort, "--listen", host)
	running.waitForOutput("ready")
	require.NoError(t, server.CheckAddressesFree(addresses...))
	agent := redis.NewClient(&redis.Options{Addr: strings.Replace(addresses[3], loopbackHost, host, 1)})
	require.NoError(t, agent.Set(t.Context(), "key", "value", 0).Err())
	require.NoError(t, agent.Close())
	require.Equal(t, "value\n", cluster.run("get", "key").requireSuccess())
	running.sendSignal(syscall.SIGINT)
	running.requireSuccess()
}

func TestDevAdvertisesLoopbackForAWildcardHost(t *testing.T) {
	for listenHost, expected := range map[string]string{"0.0.0.0": loopbackHost, "::": loopbackHost, "::1": "::1", "ringkv": "ringkv"} {
		require.Equal(t, expected, (&devCluster{listenHost: listenHost}).getAdvertisedHost())
	}
}
