package cut

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// claimGraceDivisor makes a round of the archive wait for a third voter for that share of Config.RequestTimeout.
const claimGraceDivisor = 100

// MarkCut makes one attempt to take a cut of the archive, whose last cut has the number last. It has every write
// that was saved before the call. isResync makes every part need a resync. Once done has run, the coordinator may take another.
// isCopying says that the last cut has stale slots. The caller completes the plan with Plan.ContinueCopy.
func (c *Coordinator) MarkCut(last wire.CutNumber, isResync, isCopying bool, done func(Plan, error)) {
	clock := c.config.Network.GetCutClock()
	clock.SetCluster(c.config.Ring.ClusterID)
	plan := Plan{Round: Round{Number: wire.CutNumber{Counter: max(last.Counter, clock.GetNumber().Counter) + 1, Nonce: c.config.Loop.Random().Uint64()}}}
	if plan.IsFirst = last == (wire.CutNumber{}); !isResync {
		plan.Since = last
	}
	// The marker precedes each command. A node that has a higher number answers with that, so the next attempt passes it.
	clock.Raise(&wire.Marker{ClusterID: c.config.Ring.ClusterID, Number: plan.Number})
	c.id = plan.Number.Nonce
	claim := c.newRound(wire.SnapshotClaim, func(claimed *round, err error) {
		c.completePlan(&plan, claimed, err, func(err error) {
			if err == nil {
				// One repetition replaces a cut whose TTLs are outdated at its end. More would stop the archive of a slow cluster.
				wasSlow := c.isClaimSlow
				if c.isClaimSlow = c.config.Loop.Now()-plan.instant > maxClaimDuration; c.isClaimSlow && !wasSlow {
					c.MarkCut(last, isResync, isCopying, done)
					return
				}
			}
			if c.config.Ring.FormatVersion < wire.FormatVersion6 {
				// A node of release 0.5 lists no remaining TTL in a resync, so the age is not yet reliable.
				plan.readings = nil
			}
			done(plan, err)
		})
	})
	if claim.command.IsCopying = isCopying; !isResync {
		// A resync of everything keeps the longer grace period: it may take minutes, and survives a failure only with a third voter.
		claim.command.Since, claim.gracePeriod = plan.Since, c.config.RequestTimeout/claimGraceDivisor
	}
	c.startRound(c.links, claim)
}

// ReleaseCut frees the snapshots of MarkCut, whose copies of overwritten keys cost the nodes time. It waits for no reply.
func (c *Coordinator) ReleaseCut() {
	c.stopRenewal()
	c.discardOn(c.links)
}

// HasNodesOf reports whether the coordinator knows the incarnation, the format version and every node of current, and so needs no successor.
func (c *Coordinator) HasNodesOf(current *ring.Ring) bool {
	known := c.config.Ring
	return known.Incarnation == current.Incarnation && known.FormatVersion == current.FormatVersion &&
		slices.EqualFunc(known.Nodes, current.Nodes, func(a, b ring.Node) bool { return a.ID == b.ID && a.Address == b.Address })
}
