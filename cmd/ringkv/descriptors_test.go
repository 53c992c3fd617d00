package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// descriptorLimitVariable sets the RLIMIT_NOFILE of a command that a test starts.
const descriptorLimitVariable = "RINGKV_TEST_DESCRIPTOR_LIMIT"

func init() {
	if limit, err := strconv.ParseUint(os.Getenv(descriptorLimitVariable), 10, 32); err == nil {
		cobra.CheckErr(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: limit}))
	}
}

func TestClientsPastTheDescriptorLimitAreRefused(t *testing.T) {
	t.Parallel()
	const descriptorLimit, clientLimit, expectedRefusal = 128, 48, "has its limit of 48 clients"
	cluster := startCluster(t, 3, "")
	restartNode := func(node *testNode) {
		node.kill()
		node.process = startProcess(t, []string{descriptorLimitVariable + "=128"}, node.arguments...)
		cluster.getStatus("--wait")
	}
	for _, node := range cluster.nodes {
		restartNode(node)
	}
	finishLoad := cluster.startLoad()
	var clients []*ringkv.Client
	// An attempt that only times out, as on a slow machine, is repeated.
	var refusal error
	for deadline := time.Now().Add(waitTimeout); !strings.Contains(fmt.Sprint(refusal), expectedRefusal) && (refusal == nil || time.Now().Before(deadline)); {
		if refusal != nil {
			require.ErrorIs(t, refusal, context.DeadlineExceeded)
		}
		require.Less(t, len(clients), 3*clientLimit, "a node with %d descriptors took too many clients", descriptorLimit)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: cluster.addresses})
		if refusal = err; err == nil {
			clients = append(clients, client)
			t.Cleanup(func() { _ = client.Close() })
			_, refusal = client.OpenWriter(ctx, "zone")
		}
		cancel()
	}
	require.ErrorContains(t, refusal, expectedRefusal)

	// Neighbors and operators can still connect.
	restartNode(cluster.nodes[0])
	require.Contains(t, cluster.run("clients").requireSuccess(), "load")
	for _, client := range clients {
		require.NoError(t, client.Close())
	}
	finishLoad()
}

func TestAgentKeepsDescriptorsForItsNodes(t *testing.T) {
	t.Parallel()
	const descriptorLimit, connectionLimit = 128, 96
	cluster, address := startCluster(t, 3, ""), allocateAddresses(1)[0]
	startProcess(t, []string{fmt.Sprint(descriptorLimitVariable, "=", descriptorLimit)},
		"agent", "--cluster", strings.Join(cluster.addresses, ","), "--listen", address, "--writer", "zone", "--state-dir", t.TempDir(), "--write-timeout", waitTimeout.String(),
	).waitForLog("agent is ready")
	callCommand := func(socket net.Conn, command string) string {
		require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
		_, _ = fmt.Fprint(socket, command, "\r\n") // A refused connection may be closed already.
		reply, err := bufio.NewReader(socket).ReadString('\n')
		require.NoError(t, err)
		return reply
	}
	var sockets []net.Conn
	for index := range 2 * descriptorLimit {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		if sockets = append(sockets, socket); index < connectionLimit {
			require.Equal(t, "+PONG\r\n", callCommand(socket, "PING"))
		} else {
			require.Contains(t, callCommand(socket, "PING"), "OVERLOADED the agent has its limit of 96 connections")
		}
	}
	for _, node := range cluster.nodes {
		node.kill()
		cluster.startNode(node)
		cluster.getStatus("--wait")
	}
	require.Equal(t, "+OK\r\n", callCommand(sockets[0], "SET key value"))
}
