package main

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// Three machines run two nodes each, and each machine is a rack.
func TestTwoNodesOnAMachineSurviveItsLoss(t *testing.T) {
	t.Parallel()
	const machineCount, nodesPerMachine = 3, 2
	c := &testCluster{t: t, addresses: allocateAddresses(machineCount * nodesPerMachine)}
	initialization := c.run("init")
	for index, address := range c.addresses {
		c.addNode(address, "--rack", fmt.Sprint("machine-", index/nodesPerMachine))
	}
	initialization.requireSuccess()
	c.writeKeys("zone", 200)
	for _, node := range c.nodes[:nodesPerMachine] {
		node.kill()
	}
	// A range with two voters on the lost machine would have no quorum.
	c.writeKeys("zone", 400)
	require.Len(t, c.readAll(), 400)
}

// startRacks starts a node in each of the racks a, b and c.
func startRacks(t *testing.T) *testCluster {
	c := &testCluster{t: t, addresses: allocateAddresses(3)}
	initialization := c.run("init")
	for index, address := range c.addresses {
		c.addNode(address, "--rack", string(rune('a'+index)))
	}
	initialization.requireSuccess()
	c.getStatus("--wait")
	return c
}

func TestClientReturnsToItsRackAfterAFault(t *testing.T) {
	t.Parallel()
	c := startRacks(t)
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: c.addresses, Rack: "b", Timeout: waitTimeout})
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	writer, err := client.OpenWriter(t.Context(), "zone")
	require.NoError(t, err)
	watchPrefix(t, client, "")
	measureCrossRackShare := func() float64 {
		before := client.Stats()
		for range 50 {
			_, err := writer.Put(t.Context(), "key", drawValue(10_000))
			require.NoError(t, err)
			_, err = client.Get(t.Context(), "key")
			require.NoError(t, err)
		}
		after := client.Stats()
		return float64(after.CrossRackBytes-before.CrossRackBytes) / float64(after.SentBytes+after.ReceivedBytes-before.SentBytes-before.ReceivedBytes)
	}
	isLocal := func() bool { return measureCrossRackShare() < 0.05 }
	waitUntil(t, "the traffic stays in the rack", isLocal)
	c.nodes[1].sendSignal(syscall.SIGSTOP)
	require.Greater(t, measureCrossRackShare(), 0.5)
	c.nodes[1].sendSignal(syscall.SIGCONT)
	waitUntil(t, "the traffic returns to the rack", isLocal)
}

func drawValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // never returns an error
	return value
}

func TestAgentAndRelayTakeTheirRackFromTheFlagOrTheVariable(t *testing.T) {
	t.Parallel()
	c := startRacks(t)
	for _, command := range []string{"agent", "relay"} {
		environment := []string{clusterVariable + "=" + c.addresses[0], ringkv.RackVariable + "=from-variable"}
		for rack, flags := range map[string][]string{"from-variable": nil, "from-flag": {"--rack", "from-flag"}} {
			started := startProcess(t, environment, slices.Concat([]string{command, "--listen", allocateAddresses(1)[0]}, flags)...)
			started.waitForLog("no node is in the client's rack")
			started.waitForLog(rack)
		}
	}
}

func TestRackInAnotherRegionRestoresTheDataAfterTheLossOfBothOthers(t *testing.T) {
	t.Parallel()
	c := startRacks(t)
	c.writeKeys("zone", 200)
	c.requireConvergence()
	expected := c.readAll()
	c.nodes[0].kill()
	c.nodes[1].kill()
	arguments := c.waitForAdvisedCommand()
	require.Contains(t, arguments, "--accept-data-loss")
	c.run(arguments...).requireSuccess()
	for _, rack := range []string{"d", "e"} {
		c.addNode(allocateAddresses(1)[0], "--rack", rack)
	}
	c.run("resume").requireSuccess()
	c.getStatus("--wait")
	require.Equal(t, expected, c.readAll())
}

func TestClientAndAgentUseTheRelayOfTheirRack(t *testing.T) {
	t.Parallel()
	c := startRacks(t)
	relaysByRack := map[string]*testRelay{}
	var addresses []string
	for _, rack := range []string{"a", "b", "c"} {
		started, _ := c.startRelays(1, "--rack", rack)
		relaysByRack[rack], addresses = started[0], append(addresses, started[0].address)
	}
	require.Regexp(t, addresses[1]+` +b +0 `, c.run("status", "--wait", "--relays", strings.Join(addresses, ",")).requireSuccess())
	for rack, expected := range relaysByRack {
		client, err := ringkv.Connect(t.Context(), ringkv.Config{Relays: addresses, Rack: rack, Timeout: waitTimeout})
		require.NoError(t, err)
		waitUntil(t, "the client uses the relay of its rack", func() bool { return client.Stats().Relay == expected.address })
		require.NoError(t, client.Close())
	}
	startProcess(t, nil, "agent", "--listen", allocateAddresses(1)[0], "--relays", strings.Join(addresses, ","), "--rack", "c").waitForLog("agent is ready")
	waitUntil(t, "only the relay of the agent's rack has a client", func() bool {
		return relaysByRack["a"].getMetric(t, "clients")+relaysByRack["b"].getMetric(t, "clients") == 0 && relaysByRack["c"].getMetric(t, "clients") == 1
	})
}
