package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
	harness "github.com/helmsgate/ringkv/bench/internal/server"
)

// relaysVariable passes the addresses of the relays to application processes. It is empty in a run without relays.
const relaysVariable = "PROMISECHECK_RELAYS"

// One in directClientStride of the clients dials the nodes, so that the history relates both kinds.
const directClientStride = 3

func (c *cluster) startRelays() {
	var addresses []string
	for range c.relayCount {
		created, err := c.group.AddRelay()
		requireNoError(err)
		relay := &process{Process: created, address: created.Addresses[0]}
		c.relays, addresses = append(c.relays, relay), append(addresses, relay.address)
		c.startRelay(relay)
	}
	requireNoError(os.Setenv(relaysVariable, strings.Join(addresses, ",")))
}

func (c *cluster) startRelay(relay *process) {
	relay.Command = []string{c.binary, "relay", "--listen", relay.address, "--cluster", strings.Join(c.getAddresses(), ",")}
	if c.hasTLS {
		relay.Command = append(relay.Command, "--credentials", filepath.Join(c.directory, "credentials", "relay.pem"))
	}
	requireNoError(relay.Start())
}

// getRelays returns the relays of the client with clientNumber, or "" if it dials the nodes.
func getRelays(clientNumber int) string {
	if clientNumber%directClientStride == directClientStride-1 {
		return ""
	}
	return os.Getenv(relaysVariable)
}

// getNumberedClientConfig is getClientConfig with the relays of getRelays.
func getNumberedClientConfig(addresses []string, clientNumber int) ringkv.Config {
	config := getClientConfig(addresses)
	if os.Getenv(rackVariable) != "" {
		config.Rack = formatRack(clientNumber % 3)
	}
	if relays := getRelays(clientNumber); relays != "" {
		config.Addresses, config.Relays = nil, strings.Split(relays, ",")
	}
	return config
}

// formatAgentTarget returns the flag by which an agent finds the cluster.
func formatAgentTarget(addresses []string, clientNumber int) string {
	if relays := getRelays(clientNumber); relays != "" {
		return "--relays=" + relays
	}
	return "--cluster=" + strings.Join(addresses, ",")
}

// injectRelayFault kills, stops, pauses or cuts off one relay, or all that no other fault holds.
func (f *injector) injectRelayFault(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	kinds := []string{"kill", "terminate", "pause"}
	if f.hasNetworkFaults {
		kinds = append(kinds, "cut-from-nodes", "cut-from-clients")
	}
	kind, count := kinds[random.IntN(len(kinds))], []int{1, 1, 1, len(f.relays)}[random.IntN(4)]
	var group sync.WaitGroup
	for _, index := range random.Perm(len(f.relays))[:count] {
		relay, duration := f.relays[index], getRandomDuration(random, []time.Duration{100 * time.Millisecond, time.Second, 4 * time.Second}[random.IntN(3)])
		if !relay.mutex.TryLock() {
			continue
		}
		f.recordFault("relay-"+kind, relay)
		group.Go(func() {
			defer relay.mutex.Unlock()
			repair := f.breakRelay(relay, kind)
			sleepUntilDone(ctx, duration)
			f.history.addEvent("relay-%s %s ends", kind, relay.address)
			repair()
		})
	}
	group.Wait()
}

func (f *injector) breakRelay(relay *process, kind string) (repair func()) {
	processes := []*harness.Process{relay.Process}
	selection := harness.MatchAcceptors(relay.Process)
	switch kind {
	case "kill", "terminate":
		harness.StopAll(processes, map[string]syscall.Signal{"kill": syscall.SIGKILL, "terminate": syscall.SIGTERM}[kind])
		return func() { f.startRelay(relay) }
	case "pause":
		requireNoError(relay.Pause())
		return relay.Resume
	case "cut-from-nodes":
		selection = harness.MatchOpeners(relay.Process)
	}
	heal, err := f.firewall.DropPackets(filepath.Base(relay.Directory), []harness.Condition{selection})
	requireNoError(err)
	return func() { requireNoError(heal()) }
}
