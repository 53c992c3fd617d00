package feed

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// New watches may use half of MaxSubscriptions. The other half is for the views of a node that fails.
// Nor may they exceed the room of a neighbor, which can still have the views of this node's earlier process.
// The last sixteenth of the first half is for prefixes, which an agent cannot replace with plain reads. They have it however many keys a failover brings.
// For example, with MaxSubscriptions at 3,200, new watches of keys may take 1,500, and new prefixes another 100.
func (f *Feed) getWatchLimit() wire.WatchLimit {
	prefixLimit, cost, freeCount := f.config.MaxSubscriptions/2, f.subscriptions.cost+f.subscribingCost, f.countFreeSubscriptions()
	keyLimit := prefixLimit - prefixLimit/16
	maxKeys := min(keyLimit, f.neighborRoom)
	return wire.WatchLimit{
		MaxKeys: maxKeys, RefusesKeys: cost > maxKeys, RefusesPrefixes: cost > prefixLimit && f.subscriptions.prefixCost > prefixLimit-keyLimit,
		IsFull: freeCount < f.config.MaxSubscriptions/fullDivisor, FreeCount: freeCount,
	}
}

// fullDivisor leaves wire.WatchLimit.IsFull unset while a node has the accepted keys of two nodes, which are 15/16 of MaxSubscriptions.
const fullDivisor = 32

// countFreeSubscriptions returns how many more subscriptions the node takes before it ends streams. A long name counts once here,
// because nodes of 0.5 accepted watches by their number, and a view cannot withdraw an accepted watch.
func (f *Feed) countFreeSubscriptions() int {
	return max(f.config.MaxSubscriptions-f.subscriptions.count-f.subscribingCount, 0)
}

// roomStepCount rounds down the room that neighbors are told of, so that it rarely changes.
const roomStepCount = 64

// ExchangeWatchRoom takes the fewest further subscriptions that another voter of the node's ranges could hold, and returns how many this node could hold.
// That room ends where the node sets wire.WatchLimit.IsFull, since relays then send it no key.
func (f *Feed) ExchangeWatchRoom(neighborRoom int) (ownRoom int) {
	if neighborRoom != f.neighborRoom {
		f.neighborRoom = neighborRoom
		f.liftWatchLimits()
	}
	ownRoom = max(f.config.MaxSubscriptions-f.config.MaxSubscriptions/fullDivisor-f.subscriptions.cost-f.subscribingCost, 0)
	return ownRoom - ownRoom%max(f.config.MaxSubscriptions/roomStepCount, 1)
}

// checkWatchLimit follows a request of c that adds subscriptions. Past the limit, its views withdraw their incomplete watches.
func (f *Feed) checkWatchLimit(c *client) {
	limit := f.getWatchLimit()
	if !limit.RefusesKeys {
		return
	}
	if !c.watchLimit.RefusesKeys {
		f.limitedClients = append(f.limitedClients, c)
	}
	c.watchLimit = limit
	c.connection.Send(&limit)
}

// liftWatchLimits tells the clients that were refused of the room that removed subscriptions have made.
func (f *Feed) liftWatchLimits() {
	limit := f.getWatchLimit()
	f.limitedClients = slices.DeleteFunc(f.limitedClients, func(c *client) bool {
		if !limit.RefusesKeys || c.watchLimit.RefusesPrefixes && !limit.RefusesPrefixes || c.watchLimit.IsFull && !limit.IsFull {
			c.watchLimit = limit
			c.connection.Send(&limit)
		}
		return !c.watchLimit.RefusesKeys
	})
}
