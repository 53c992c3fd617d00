package simnet

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

type link struct{ from, to string }

// Block stops packets from address from to address to, in that direction only.
// As in TCP, they arrive after Unblock, unless Config.DeadPeerTimeout has ended
// their connection.
func (w *World) Block(from, to string) { w.blockedLinks[link{from, to}] = struct{}{} }

// Reject resets the connections between two addresses, and refuses the dials from address from to address to, as a firewall may.
func (w *World) Reject(from, to string) {
	w.rejectedLinks[link{from, to}] = struct{}{}
	if process := w.processes[from]; process.isRunning() {
		process.ResetConnections(to)
	}
}

// Unblock undoes Block and Reject.
func (w *World) Unblock(from, to string) {
	delete(w.rejectedLinks, link{from, to})
	delete(w.blockedLinks, link{from, to})
	w.retryStalled()
}

// IsBlocked reports whether packets from address from to address to are stopped.
func (w *World) IsBlocked(from, to string) bool {
	_, isBlocked := w.blockedLinks[link{from, to}]
	return isBlocked
}

// Partition blocks both directions between each address in left and each in right.
func (w *World) Partition(left, right []string) {
	for _, leftAddress := range left {
		for _, rightAddress := range right {
			w.Block(leftAddress, rightAddress)
			w.Block(rightAddress, leftAddress)
		}
	}
}

// HoldMessages stalls a connection, in one direction, at the first message for
// which shouldHold returns true. It replaces the previous predicate, and held
// messages are tested again. A nil shouldHold holds nothing.
func (w *World) HoldMessages(shouldHold func(from, to string, message wire.Message) bool) {
	w.shouldHold = shouldHold
	w.retryStalled()
}

// Heal undoes every Block, Reject, Partition and HoldMessages.
func (w *World) Heal() {
	clear(w.blockedLinks)
	clear(w.rejectedLinks)
	w.HoldMessages(nil)
}

func (w *World) retryStalled() {
	for _, stalled := range w.stalled {
		w.schedule(w.Config.NetworkDelay.Draw(w.random), &stalled.delivery)
	}
	w.stalled = w.stalled[:0]
}

// ResetConnections resets the connections between p and address, or all
// connections of p if address is empty. Both ends get HandleClose.
func (p *Process) ResetConnections(address string) {
	for _, local := range p.endpoints {
		if address == "" || local.remoteAddress == address {
			local.failAfter(0, ErrReset)
		}
	}
}

// StallRandomConnection delays, by duration, what p sends on one of its
// connections, as a retransmission timeout does. Other connections overtake it.
func (p *Process) StallRandomConnection(duration time.Duration) {
	if len(p.endpoints) == 0 {
		return
	}
	local := p.endpoints[p.world.random.IntN(len(p.endpoints))]
	local.enqueue(packet{})
	for index := local.firstPacket; index < len(local.packets); index++ {
		local.packets[index].arrival += duration
	}
}
