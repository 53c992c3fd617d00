package main

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetireTouchesOnlyTheClusterOfItsID(t *testing.T) {
	t.Parallel()
	intended, other := startCluster(t, 3, ""), startCluster(t, 3, "")
	addresses := strings.Join(append(other.addresses, intended.addresses[0]), ",")
	clusterID := strconv.FormatUint(intended.connect().ClusterID(), 10)
	// The command's session asks a random address first.
	for index := range 6 {
		name := "zone-" + strconv.Itoa(index)
		for _, cluster := range []*testCluster{intended, other} {
			cluster.run("put", "--writer", name, name, "value").requireSuccess()
		}
		intended.run("writer", "retire", name, "--cluster", addresses, "--cluster-id", clusterID).requireSuccess()
	}
	for cluster, isOwned := range map[*testCluster]bool{intended: false, other: true} {
		cluster.requireConvergence()
		for key, content := range cluster.readAll() {
			require.Equal(t, isOwned, content[0] != "", key)
		}
	}
}
