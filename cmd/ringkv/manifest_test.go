package main

import (
	"fmt"
	"os"
	"regexp"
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
