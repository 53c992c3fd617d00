package main

import (
	"context"
	"math/rand/v2"
	"time"

	harness "github.com/helmsgate/ringkv/bench/internal/server"
)

// clientAddress is the source address of the Go clients, by which the firewall recognizes them.
const clientAddress = "127.0.0.2"

// pickMembers returns count members in random order, and their processes.
func (f *injector) pickMembers(random *rand.Rand, count int) (nodes []*process, processes []*harness.Process) {
	members := f.getMembers()
	for _, index := range random.Perm(len(members))[:min(count, len(members))] {
		nodes, processes = append(nodes, members[index]), append(processes, members[index].Process)
	}
	return nodes, processes
}

// injectNetworkFault stalls the inbound connections of up to 2 nodes, and then delivers or discards their data.
// The nodes' own dials work meanwhile, so it is an asymmetric partition.
func (f *injector) injectNetworkFault(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	nodes, processes := f.pickMembers(random, 1+random.IntN(2))
	heal, err := f.firewall.DropPackets("stall", []harness.Condition{harness.MatchAcceptors(processes...)})
	requireNoError(err)
	kind := []string{"stall", "reset"}[random.IntN(2)]
	f.recordFault(kind, nodes...)
	sleepUntilDone(ctx, getRandomDuration(random, []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second}[random.IntN(3)]))
	if kind == "reset" {
		requireNoError(f.firewall.ResetConnections(processes...))
	}
	f.history.addEvent("%s ends", kind)
	requireNoError(heal())
}

// injectPartition separates up to half of the nodes from the other nodes, the agent and the operator, in both directions.
func (f *injector) injectPartition(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	nodes, processes := f.pickMembers(random, []int{1, 1 + random.IntN(max(1, len(f.getMembers())/2))}[random.IntN(2)])
	fromInside, toInside, fromClients := harness.MatchOpeners(processes...), harness.MatchAcceptors(processes...), harness.MatchClient(clientAddress)
	selections := [][]harness.Condition{{fromInside, toInside.Negate()}, {fromInside.Negate(), fromClients.Negate(), toInside}}
	clientSide := []string{"outside", "inside", "both"}[random.IntN(3)]
	switch clientSide {
	case "outside":
		selections = append(selections, []harness.Condition{fromClients, toInside})
	case "inside":
		selections = append(selections, []harness.Condition{fromClients, toInside.Negate()})
	}
	f.recordFault("partition-clients-"+clientSide, nodes...)
	heal, err := f.firewall.DropPackets("partition", selections...)
	requireNoError(err)
	start := f.history.getTime()
	sleepUntilDone(ctx, getRandomDuration(random, []time.Duration{300 * time.Millisecond, 2 * time.Second, 10 * time.Second}[random.IntN(3)]))
	if len(nodes) == 1 && clientSide == "inside" {
		f.history.update(func() {
			f.history.clientOutages = append(f.history.clientOutages, interval{start, f.history.getTime()})
		})
	}
	f.history.addEvent("partition healed")
	requireNoError(heal())
}

// injectSlowLinks limits the rate of one or all nodes, and delays their packets.
func (f *injector) injectSlowLinks(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	nodeCount, bitsPerSecond := len(f.getMembers()), int64(100e6)
	if random.IntN(3) > 0 {
		nodeCount, bitsPerSecond = 1, 10e6
	}
	nodes, processes := f.pickMembers(random, nodeCount)
	f.recordFault("slow-link", nodes...)
	f.firewall.SetLinkDelay(getRandomDuration(random, 20*time.Millisecond))
	heal, err := f.firewall.SlowLinks("slow", processes, bitsPerSecond)
	requireNoError(err)
	sleepUntilDone(ctx, getRandomDuration(random, 10*time.Second))
	requireNoError(heal())
	f.history.addEvent("slow-link ends")
}
