package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// TestRandomRestores applies random faults around an exclusion, restores one or two directories, and checks epochs.
func TestRandomRestores(t *testing.T) {
	for seed := range testutil.GetSeedCount(uint64(*seedCount)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startHealthyCluster(t, seed, []int{3, 4, 5, 5, 6}[seed%5])
			random := c.world.Random()
			c.world.RunFor(3 * time.Second)
			var trace []string
			var highestEpoch uint64
			openWriters := func() {
				for _, node := range c.nodes {
					if lowerBound := highestEpoch; node.isRunning() && !node.process.IsPaused() {
						c.startCommand(node, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}, func(reply wire.CommandReply) {
							if reply.Status == wire.StatusOK && reply.Epoch != 0 {
								require.Greater(t, reply.Epoch, lowerBound, "steps: %q", trace)
								highestEpoch = max(highestEpoch, reply.Epoch)
							}
						})
					}
				}
			}
			replicas := c.listNodes(func(n *testNode) bool { return n.hasReplica() })
			random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
			absent, majority := replicas[:len(replicas)/2], replicas[len(replicas)/2:]
			restored := majority[1 : 2+random.IntN(len(majority)-1)]
			trace = append(trace, fmt.Sprint("absent ", listAddresses(absent), " majority ", listAddresses(majority), " restored ", listAddresses(restored)))
			c.killNodes(absent...)
			backups, backupStep := map[*testNode]testDisk{}, random.IntN(4)
			for step := range 10 {
				if step == backupStep {
					trace = append(trace, "backup")
					for _, node := range restored {
						backups[node] = node.durableDisk.clone()
					}
				}
				node, fault := replicas[random.IntN(len(replicas))], []string{"start-absent", "start-absent", "isolate", "isolate", "kill", "restart", "override", "none", "block", "heal"}[random.IntN(10)]
				switch fault {
				case "start-absent":
					startNodes(slices.DeleteFunc(slices.Clone(absent), (*testNode).isRunning)...)
				case "isolate":
					node = majority[random.IntN(len(majority)-1)]
					c.world.Partition([]string{node.address}, listAddresses(c.nodes))
				case "kill", "restart", "override":
					if node.isRunning() {
						node.crash()
					}
					switch fault {
					case "restart":
						node.start()
					case "override":
						node.startOnceWithOverride()
					}
				case "block":
					other := replicas[random.IntN(len(replicas))]
					c.world.Block(node.address, other.address)
					fault += " " + other.address
				case "heal":
					c.world.Heal()
				}
				duration := time.Duration(random.Int64N(int64(8*time.Second) >> (3 * random.IntN(3))))
				trace = append(trace, fmt.Sprint(fault, " ", node.address, " ", duration, " ", highestEpoch))
				c.world.RunFor(duration)
				openWriters()
			}
			c.world.RunFor(3 * time.Second)
			c.killNodes(slices.DeleteFunc(slices.Concat(absent, restored), func(n *testNode) bool { return !n.isRunning() })...)
			for _, node := range c.listNodes((*testNode).isRunning) {
				node.process.ResetConnections("")
			}
			clear(c.rings)
			for _, node := range restored {
				node.durableDisk = backups[node]
			}
			c.world.Heal()
			startNodes(slices.DeleteFunc(slices.Clone(majority), (*testNode).isRunning)...)
			c.world.RunFor(6 * time.Second)
			openWriters()
			c.world.RunFor(2 * time.Second)
		})
	}
}
