package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// relayMachine is the host of one relay. Its process and relay are nil while it is stopped.
type relayMachine struct {
	address, rack string
	process       *simnet.Process
	relay         *relay.Relay
}

// RunWithRelays is Run with up to three relays, through which most clients connect, and with their faults.
func RunWithRelays(seed uint64, options Options) Result {
	drawn := drawSettings(seed)
	drawn.drawRelayTuning(rand.New(rand.NewPCG(seed, 3)))
	return runRandomScenario(drawn, options)
}

func (s *settings) drawRelayTuning(random *rand.Rand) {
	s.relayCount, s.directClientShare = pickElement(random, 1, 2, 2, 2, 3), pickElement(random, 0, 0.3)
	s.relay = relay.Config{Session: s.session, Router: s.router, View: s.view}
	if s.node.Feed.MinHeartbeat == 0 {
		return // The seed has the timeouts of production.
	}
	s.relay.DeliveryInterval, s.relay.CheckInterval = pickElement(random, millisecond, 10*millisecond), 5*millisecond
	s.relay.StaleAfter, s.relay.Retention = pickElement(random, 20*millisecond, 200*millisecond), pickElement(random, 1, 20*millisecond, time.Second)
	s.relay.Feed = feed.Config{
		CreditBytes: pickElement(random, 256, 1<<20), MaxChangedKeys: pickElement(random, 2, 64, 64), ReplayLength: pickElement(random, 2, 32),
		LargeValueBytes: pickElement(random, 50, 1<<16), SliceKeys: pickElement(random, 1, 64),
		MinHeartbeat: s.node.Feed.MinHeartbeat, MaxHeartbeat: s.node.Feed.MinHeartbeat, MaxUpdateBytes: s.node.Feed.MaxUpdateBytes,
	}
	s.relaySelector = relays.Config{
		ProbeInterval: pickElement(random, 4*millisecond, 10*millisecond), MinTimeout: pickElement(random, 4*millisecond, 15*millisecond),
		ReturnDelay: pickElement(random, 20*millisecond, time.Second),
	}
	// The few keys of a simulated client must be enough to keep its views and its writes at different relays.
	s.relaySelector.ReloadTimePerKey = s.relay.DeliveryInterval / 10
}

func (c *cluster) addRelays() {
	for index := range c.settings.relayCount {
		c.relays = append(c.relays, &relayMachine{address: fmt.Sprintf("r%d:1", index+1)})
		if c.settings.rackCount > 0 {
			c.relays[index].rack = fmt.Sprint("rack-", index%c.settings.rackCount)
		}
		c.startRelay(c.relays[index])
	}
}

// startRelay does nothing if m is running.
func (c *cluster) startRelay(m *relayMachine) {
	if m.process != nil {
		return
	}
	c.logf("start %s", m.address)
	m.process = c.StartProcess(m.address)
	config := c.settings.relay
	config.Loop, config.Network, config.Addresses, config.Logger = m.process, m.process, c.listAddresses(), c.newLogger(m.address)
	config.Session.Rack = m.rack
	m.relay = relay.New(config)
	m.process.Listen(m.relay)
}

func (c *cluster) stopRelay(m *relayMachine, mode stopMode) {
	c.logf("stop %s: %s", m.address, mode)
	if mode == killProcess {
		m.process.Kill()
	} else {
		m.process.PowerOff()
	}
	m.process, m.relay = nil, nil
}

func (c *cluster) listRelayAddresses() (addresses []string) {
	for _, m := range c.relays {
		addresses = append(addresses, m.address)
	}
	return addresses
}

// drawsRelays reports whether the next client connects through relays.
func (c *cluster) drawsRelays() bool {
	return len(c.relays) > 0 && c.random.Float64() >= c.settings.directClientShare
}

// relayFault injects one fault that involves the running relay target.
type relayFault func(f *injector, target *relayMachine)

var relayFaults = []weighted[relayFault]{
	{3, (*injector).crashRelay},
	{1, (*injector).drainRelay},
	{2, func(f *injector, target *relayMachine) { f.pauseProcess(target.process) }},
	{3, func(f *injector, target *relayMachine) { f.blockDirections(target.address, f.listAddresses()) }},
	{2, (*injector).blockRelayLinks},
	{2, (*injector).blockClientAtRelay},
	{1, (*injector).resetRelayConnections},
	{3, (*injector).holdRelayChanges},
}

// drawRelayFaults returns nothing, and draws nothing, for a cluster without relays.
func (c *cluster) drawRelayFaults() (mix []fault) {
	if len(c.relays) == 0 {
		return nil
	}
	for _, inject := range slices.Repeat(drawMix(c.random, relayFaults), 2) {
		mix = append(mix, func(f *injector, _ *machine) {
			if target := pickElement(f.random, f.relays...); target.process != nil {
				f.counts[RelayFaults]++
				inject(f, target)
			}
		})
	}
	return mix
}

func (f *injector) crashRelay(target *relayMachine) {
	f.addFault("crash of "+target.address, f.drawFaultDuration(), func() { f.startRelay(target) })
	f.stopRelay(target, pickElement(f.random, killProcess, losePower))
}

func (f *injector) drainRelay(target *relayMachine) {
	process := target.process
	target.relay.Drain()
	f.addFault("drain of "+target.address, f.drawFaultDuration(), func() {
		if target.process == process {
			f.stopRelay(target, killProcess)
			f.startRelay(target)
		}
	})
}

func (f *injector) blockRelayLinks(target *relayMachine) {
	f.blockDirections(target.address, slices.DeleteFunc(f.listAddresses(), func(string) bool { return f.random.IntN(2) == 0 }))
}

func (f *injector) blockClientAtRelay(target *relayMachine) {
	f.blockDirections(pickElement(f.random, f.listClients()...).address, []string{target.address})
}

func (f *injector) resetRelayConnections(target *relayMachine) {
	target.process.ResetConnections(pickElement(f.random, append(f.listAddresses(), "", pickElement(f.random, f.listClients()...).address)...))
	f.addFault("reset at "+target.address, 0, func() {})
}

// holdRelayChanges delays what the nodes send, so that the cache falls behind the forwarded replies.
func (f *injector) holdRelayChanges(target *relayMachine) {
	f.addHold("the changes for "+target.address, f.drawFaultDuration(), func(_, to string, message wire.Message) bool {
		return to == target.address && eventloop.IsType[*wire.FeedBatch](message)
	})
}
