package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// writeToEachRange reports for each range of status whether a real write to it is saved.
func writeToEachRange(t *testing.T, writer *ringkv.Writer, status wire.ClusterStatus) []bool {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	isSaved := make([]bool, len(status.Ranges))
	var group sync.WaitGroup
	for index, current := range status.Ranges {
		key := ""
		for suffix := 0; key == "" || ring.HashKey(key) < current.FirstSlot || ring.HashKey(key) > current.LastSlot; suffix++ {
			key = fmt.Sprint("probe/", suffix)
		}
		group.Go(func() {
			_, err := writer.Put(ctx, key, []byte("value"))
			isSaved[index] = err == nil
		})
	}
	group.Wait()
	return isSaved
}

// requireHealthMatchesWrites compares the command, and the metric and page of observer, with
// real writes, in an interval during which the ring, the leader and the writable ranges stay the same.
func (c *testCluster) requireHealthMatchesWrites(writer *ringkv.Writer, observer *testNode, expectsFailures bool) (status wire.ClusterStatus) {
	t := c.t
	t.Helper()
	var isSaved []bool
	var metrics, page string
	waitUntil(t, "the ring is stable", func() bool {
		before := c.getStatus()
		isSaved = writeToEachRange(t, writer, before)
		_, metrics = fetchURL(t, http.DefaultClient, "http://"+observer.httpAddress+"/metrics")
		_, page = fetchURL(t, http.DefaultClient, "http://"+observer.httpAddress+"/")
		status = c.getStatus()
		return status.RingVersion == before.RingVersion && status.Leader == before.Leader &&
			slices.EqualFunc(status.Ranges, before.Ranges, func(a, b wire.RangeStatus) bool { return a.IsWritable == b.IsWritable })
	})
	failedCount := 0
	for index, current := range status.Ranges {
		require.Equal(t, isSaved[index], current.IsWritable, "range %+v", current)
		if !isSaved[index] {
			failedCount++
		}
	}
	require.Equal(t, expectsFailures, failedCount > 0)
	require.Contains(t, metrics, fmt.Sprintf("\nringkv_cluster_unavailable_ranges %d\n", failedCount))
	require.Equal(t, failedCount, strings.Count(page, `<path class="unavailable"`))
	if expectsFailures {
		require.Contains(t, status.Problems[0], "cannot save writes: start or reconnect")
		require.NotContains(t, strings.Join(status.Problems, "\n"), "stop it")
	}
	return status
}

func TestHealthMatchesTheResultsOfWrites(t *testing.T) {
	start := func(t *testing.T, nodeCount int) (c *testCluster, writer *ringkv.Writer, voters []*testNode) {
		t.Parallel()
		c = startCluster(t, nodeCount, "")
		for _, address := range c.getStatus("--wait").Ranges[0].Voters {
			voters = append(voters, c.nodes[slices.Index(c.addresses, address)])
		}
		return c, c.openWriter("probe"), voters
	}
	t.Run("simultaneous", func(t *testing.T) {
		c, writer, voters := start(t, 6)
		c.requireHealthMatchesWrites(writer, voters[2], false)
		voters[0].kill()
		voters[1].sendSignal(syscall.SIGSTOP)
		waitUntil(t, "both nodes are down", func() bool {
			return len(slices.DeleteFunc(c.getStatus().Nodes, func(member wire.NodeStatus) bool { return member.State != ring.NodeDown })) == 2
		})
		status := c.requireHealthMatchesWrites(writer, voters[2], true)
		require.NotContains(t, strings.Join(status.Problems, "\n"), "ringkv leave")
		voters[1].sendSignal(syscall.SIGCONT)
		waitUntil(t, "every range is writable", func() bool {
			return !slices.ContainsFunc(c.getStatus().Ranges, func(current wire.RangeStatus) bool { return !current.IsWritable })
		})
		c.requireHealthMatchesWrites(writer, voters[2], false)
	})
	t.Run("staggered, until there is no controller leader", func(t *testing.T) {
		c, writer, voters := start(t, 3)
		voters[0].kill()
		waitUntil(t, "the voter is removed", func() bool { return len(c.getStatus().Ranges[0].Voters) == 2 })
		c.requireHealthMatchesWrites(writer, voters[2], false)
		voters[1].kill()
		require.Empty(t, c.requireHealthMatchesWrites(writer, voters[2], true).Leader)
		c.startNode(voters[1])
	})
	t.Run("no controller leader, and some ranges writable", func(t *testing.T) {
		c, writer, _ := start(t, 6)
		var observer *testNode
		killedCount := 0
		for _, member := range c.getStatus().Nodes {
			if node := c.nodes[slices.Index(c.addresses, member.Address)]; member.IsController && killedCount < 3 {
				node.kill()
				killedCount++
			} else {
				observer = node
			}
		}
		require.Empty(t, c.requireHealthMatchesWrites(writer, observer, true).Leader)
	})
}
