package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesOfTheKubernetesManifestSurviveTheLossOfAZone(t *testing.T) {
	t.Parallel()
	manifest, err := os.ReadFile("../../deploy/statefulset.yaml")
	require.NoError(t, err)
	rackVariable := regexp.MustCompile(`- --rack=\$\((\w+)\)`).FindSubmatch(manifest)
	require.NotNil(t, rackVariable, "the manifest passes no --rack")
	require.Regexp(t, `- name: `+string(rackVariable[1])+`\s+valueFrom:\s+fieldRef: .*labels\['topology.kubernetes.io/zone'\]`, string(manifest))
	require.Regexp(t, `topologyKey: topology.kubernetes.io/zone\s+minDomains: 3\s+maxSkew: 1\s+whenUnsatisfiable: DoNotSchedule`, string(manifest))

	// Neighboring addresses share a zone, and would share ranges without racks.
	const zoneCount, nodesPerZone = 3, 2
	cluster := &testCluster{t: t, addresses: allocateAddresses(zoneCount * nodesPerZone)}
	for index, address := range cluster.addresses {
		cluster.addNode(address, fmt.Sprint("--rack=zone-", index/nodesPerZone))
	}
	cluster.run("init").requireSuccess()
	for zone := range zoneCount {
		nodes := cluster.nodes[zone*nodesPerZone:][:nodesPerZone]
		for _, node := range nodes {
			node.kill()
		}
		cluster.writeKeys("zone", 100)
		for _, node := range nodes {
			cluster.startNode(node, fmt.Sprint("--rack=zone-", zone))
		}
		cluster.getStatus("--wait")
	}
}

func TestRelaysStartWithTheArgumentsOfTheManifestAndOfTheUnit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	for path, pattern := range map[string]string{"relays.yaml": `(?s)args:\n(.*?)ports:`, "ringkv-relay.service": `ExecStart=\S+ (.*)`} {
		text, err := os.ReadFile("../../deploy/" + path)
		require.NoError(t, err)
		ports := allocateAddresses(2)
		arguments := strings.Fields(strings.NewReplacer(
			" - ", " ", "/etc/ringkv/relay.pem", "", "--credentials ", "--credentials=", "$(ZONE)", "zone-1", ":7100", ports[0], ":7180", ports[1],
			"${RINGKV_ADDRESS}", ports[0], "${RINGKV_HTTP}", ports[1], "ringkv-0.ringkv:7000", cluster.addresses[0],
			"ringkv-1.ringkv:7000", cluster.addresses[1], "ringkv-2.ringkv:7000", cluster.addresses[2],
		).Replace(string(regexp.MustCompile(pattern).FindSubmatch(text)[1])))
		startProcess(t, []string{clusterVariable + "=" + cluster.addresses[0], "RINGKV_RACK=zone-1"}, arguments...).waitForLog("relay started")
		require.Regexp(t, ports[0]+` +zone-1 .* healthy`, cluster.run("status", "--relays", ports[0], "--wait").requireSuccess(), path)
	}
}
