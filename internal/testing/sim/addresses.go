package sim

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// This file has name resolution, and the faults that change which machine an address leads to.

// lookup is the resolution of the name address by the process at from.
type lookup struct{ from, address string }

// resolveAddress returns the machine that a connection from the process at from to address reaches.
func (c *cluster) resolveAddress(from, address string) string {
	if stale := c.staleLookups[lookup{from, address}]; stale != nil {
		return stale.address
	}
	if advertiser := c.findAdvertiser(address); advertiser != nil {
		return advertiser.address
	}
	if c.findMachine(from) != nil && c.findMachine(address) != nil {
		// Only clients and the operator keep a name that follows a machine.
		return "vacated-" + address
	}
	return address
}

// findAdvertiser returns the machine that advertises address, or nil.
func (c *cluster) findAdvertiser(address string) *machine {
	for _, m := range c.machines {
		if m.advertisedAddress == address {
			return m
		}
	}
	return nil
}

func (c *cluster) listAdvertisedAddresses() (addresses []string) {
	for _, m := range c.listMachines(func(*machine) bool { return true }) {
		addresses = append(addresses, m.advertisedAddress)
	}
	return addresses
}

// findMember returns the member of the newest ring that m is, or nil.
func (c *cluster) findMember(m *machine) *ring.Node {
	if m.movedID != 0 {
		return c.ring.FindNode(m.movedID)
	}
	return c.ring.FindNodeByAddress(m.advertisedAddress)
}

// moveMachines stops machines, and has each start at the address with its index in addresses.
func (c *cluster) moveMachines(machines []*machine, addresses []string) {
	for _, m := range machines {
		m.movedID = c.findMember(m).ID
	}
	for index, m := range machines {
		c.stopNode(m, pickElement(c.random, closeNode, killProcess, losePower))
		m.advertisedAddress = addresses[index]
	}
	c.counts[AddressChanges] += uint64(len(machines))
}

// changeAddresses restarts some or all nodes at new addresses, or at each other's.
// Losses and commands, which name a node by its address, wait until the ring has followed.
// A node that has not started since its loss would join as a new member, which findMember cannot follow.
func (f *injector) changeAddresses(target *machine) {
	machines := f.listMachines(func(m *machine) bool { return m != target })
	if f.commandCount > 0 || f.losses.count > 0 || f.losses.hasCorruption ||
		slices.ContainsFunc(append(machines, target), func(m *machine) bool { return f.findMember(m) == nil || m.hasLostData }) {
		return
	}
	f.random.Shuffle(len(machines), func(left, right int) { machines[left], machines[right] = machines[right], machines[left] })
	machines = append(machines[:f.random.IntN(len(machines)+1)], target)
	addresses, isRotation := make([]string, len(machines)), len(machines) > 1 && f.random.IntN(2) == 0
	for index := range machines {
		if addresses[index] = machines[(index+1)%len(machines)].advertisedAddress; !isRotation {
			addresses[index] = fmt.Sprintf("moved%d:1", f.counts[AddressChanges]+uint64(index))
		}
	}
	f.moveMachines(machines, addresses)
	f.commandCount++
	f.isMoving = true
	for _, m := range machines {
		f.addFault(fmt.Sprintf("move of %s to %s", m.address, m.advertisedAddress), f.drawFaultDuration(), func() { f.startNode(m) })
	}
	f.operator.awaitHealth(func() { f.commandCount, f.isMoving = f.commandCount-1, false })
}

// resolveStaleName leads the next connections of one process to target to another machine.
func (f *injector) resolveStaleName(target *machine) {
	from := pickElement(f.random, f.listAddresses()...)
	if f.random.IntN(2) == 0 {
		from = pickElement(f.random, f.listClients()...).address
	}
	stale, reached, duration := lookup{from, target.advertisedAddress}, pickElement(f.random, f.machines...), f.drawFaultDuration()
	target.process.ResetConnections(from)
	f.staleLookups[stale] = reached
	f.addFault(fmt.Sprintf("resolution of %s to %s at %s", stale.address, reached.address, from), duration, func() { delete(f.staleLookups, stale) })
}
