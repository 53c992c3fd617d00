package controller

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Lost nodes that return together may elect a leader. That counts against their recovery only if it was
// established before they met the recovery. journal/bugs/recovery/late-leader-stops-recovery.md has the reasons.

const (
	// conflictGraceMultiple times Config.DemoteAfter is how long a side may lack its leader or a member, as during a restart, and still prevail.
	conflictGraceMultiple = 10
	// discoveryMultiple times Config.DemoteAfter is the time within which the leader of a recovery contacts each node that it can reach.
	discoveryMultiple = 3
)

const suspensionReason = "ringkv recover gave this node up as lost; it serves no client until it knows which side goes on"

func (c *Config) getConflictGrace() time.Duration { return conflictGraceMultiple * c.DemoteAfter }

// renewGrace follows a reply of a leader.
func (l *leaderClient) renewGrace() {
	now := l.config.Loop.Now()
	if l.leaderHeardSince == 0 || now-l.leaderHeardAt > 2*l.config.DemoteAfter {
		l.leaderHeardSince = now
	}
	if l.hasEstablishedLeader() {
		l.graceEndsAt = now + l.config.getConflictGrace()
	}
}

func (l *leaderClient) getRemainingGrace() time.Duration {
	return max(0, l.graceEndsAt-l.config.Loop.Now())
}

// isFreshGrace reports whether a leader that is still being heard has renewed the grace period with remainingGrace left.
func (c *Config) isFreshGrace(remainingGrace time.Duration) bool {
	return remainingGrace >= c.getConflictGrace()-2*c.DemoteAfter
}

// hasEstablishedLeader reports whether this node, or a replica that it has asked, has been hearing a leader for the discovery time.
func (l *leaderClient) hasEstablishedLeader() bool {
	now := l.config.Loop.Now()
	isHeard := l.leaderHeardSince != 0 && now-l.leaderHeardAt <= 2*l.config.DemoteAfter
	return l.suspensionTimer == nil &&
		(isHeard && now-l.leaderHeardSince > discoveryMultiple*l.config.DemoteAfter || l.config.isFreshGrace(l.getRemainingGrace()))
}

// suspendNode follows each contact with the recovery of ringVersion, which has abandoned this node. Without an
// established leader, the node refuses clients and renews no grace period until those contacts end.
func (l *leaderClient) suspendNode(conflict string, ringVersion uint64) {
	if l.controller.isClosed || l.hasEstablishedLeader() {
		return
	}
	if l.suspensionTimer != nil {
		l.suspensionTimer.Stop()
	} else {
		l.config.Logger.Warn("refusing clients", "cause", conflict)
	}
	l.suspensionTimer = l.config.Loop.After(discoveryMultiple*l.config.DemoteAfter, l.endSuspension)
	l.config.Host.SetClientRefusal(suspensionReason)
	if !l.isAskingForGrace {
		l.requestGrace(conflict, ringVersion)
	}
}

func (l *leaderClient) endSuspension() {
	if l.suspensionTimer != nil && !l.controller.isClosed {
		l.suspensionTimer.Stop()
		l.suspensionTimer = nil
		l.config.Logger.Info("accepting clients again")
		l.config.Host.SetClientRefusal("")
	}
}

// borrowGrace makes a starting controller replica take over the grace periods of the others, or a rolling restart would end them all.
// It takes each answer as it arrives, since the next replica may restart before a silent one has timed out.
func (l *leaderClient) borrowGrace() {
	c, own, requestedAt := l.controller, l.config.Host.GetRing(), l.config.Loop.Now()
	if own == nil || !slices.Contains(own.Controllers, c.identity.Node) {
		return
	}
	for _, id := range own.Controllers {
		callNode(c, c.ResolveAddress(id), &wire.Inspect{}, l.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
			if err == nil && isInGroupOf(own, reply) {
				l.graceEndsAt = max(l.graceEndsAt, requestedAt+reply.RemainingGrace)
			}
		})
	}
}

// isInGroupOf reports whether the sender of reply has the cluster and the Raft group of own.
func isInGroupOf(own *ring.Ring, reply *wire.InspectReply) bool {
	return reply.ClusterID == own.ClusterID && placement.GetGroup(reply.RingVersion) == placement.GetGroup(own.Version)
}

// requestGrace takes over the longest grace period of the node's controller replicas, and stops the node if none is left.
func (l *leaderClient) requestGrace(conflict string, ringVersion uint64) {
	c, own, requestedAt := l.controller, l.config.Host.GetRing(), l.config.Loop.Now()
	var addresses []string
	if own != nil && placement.GetGroup(own.Version) != placement.GetGroup(ringVersion) {
		for _, id := range own.Controllers {
			addresses = append(addresses, c.ResolveAddress(id))
		}
	}
	l.isAskingForGrace = true
	c.inspectNodes(addresses, &wire.Inspect{}, func(results []inspection) {
		l.isAskingForGrace = false
		var longest time.Duration
		for _, result := range results {
			if reply := result.reply; result.err == nil && isInGroupOf(own, reply) {
				longest = max(longest, reply.RemainingGrace)
			}
		}
		// Counted from the answer, repeated requests would extend it.
		l.graceEndsAt = max(l.graceEndsAt, requestedAt+longest)
		if l.getRemainingGrace() == 0 {
			c.failAsSeparated(conflict)
		} else if l.config.isFreshGrace(longest) {
			l.endSuspension()
		}
	})
}
