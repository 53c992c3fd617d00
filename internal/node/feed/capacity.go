package feed

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// New watches may use half of MaxSubscriptions. The other half is for the views of a node that fails.
// The last sixteenth of the first half is for prefixes, which an agent cannot replace with plain reads. They have it however many keys a failover brings.
func (f *Feed) getWatchLimit() wire.WatchLimit {
	prefixLimit, count := f.config.MaxSubscriptions/2, f.subscriptions.count+f.subscribingKeyCount
	keyLimit := prefixLimit - prefixLimit/16
	return wire.WatchLimit{MaxKeys: keyLimit, RefusesKeys: count > keyLimit, RefusesPrefixes: count > prefixLimit && f.subscriptions.prefixCount > prefixLimit-keyLimit}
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
		if !limit.RefusesKeys || c.watchLimit.RefusesPrefixes && !limit.RefusesPrefixes {
			c.watchLimit = limit
			c.connection.Send(&limit)
		}
		return !c.watchLimit.RefusesKeys
	})
}
