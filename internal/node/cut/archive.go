package cut

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// claimGraceDivisor makes a round of the archive wait for a third voter for that share of Config.RequestTimeout.
const claimGraceDivisor = 100

// Plan is what any coordinator needs to read a cut of the archive. It can be encoded as JSON.
type Plan struct {
	Number wire.CutNumber
	// Since is the number of the cut that the archive has, or zero if the nodes know no such cut.
	Since wire.CutNumber
	// IsFirst says that the archive is empty, so the difference is every key.
	IsFirst bool
	// Parts covers every slot, in order.
	Parts []Part
}

// MarkCut makes one attempt to take a cut of the archive, whose last cut has the number last. It has every write
// that was saved before the call. isResync makes every part need a resync. Once done has run, the coordinator may take another.
func (c *Coordinator) MarkCut(last wire.CutNumber, isResync bool, done func(Plan, error)) {
	clock := c.config.Network.GetCutClock()
	clock.SetCluster(c.config.Ring.ClusterID)
	plan := Plan{Number: wire.CutNumber{Counter: max(last.Counter, clock.GetNumber().Counter) + 1, Nonce: c.config.Loop.Random().Uint64()}}
	if plan.IsFirst = last == (wire.CutNumber{}); !isResync {
		plan.Since = last
	}
	// The marker precedes each command. A node that has a higher number answers with that, so the next attempt passes it.
	clock.Raise(&wire.Marker{ClusterID: c.config.Ring.ClusterID, Number: plan.Number})
	c.id = plan.Number.Nonce
	claim := c.newRound(wire.SnapshotClaim, func(claimed *round, err error) {
		c.adoptParts(claimed, err, func(err error) {
			plan.Parts = claimed.parts
			done(plan, err)
		})
	})
	if !isResync {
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

// ListResyncParts returns the parts of p that need a resync.
func (p *Plan) ListResyncParts() []Part {
	return slices.DeleteFunc(slices.Clone(p.Parts), func(part Part) bool { return part.HasChanges })
}

// HasNodesOf reports whether the coordinator knows the incarnation and every node of current, and so needs no successor.
func (c *Coordinator) HasNodesOf(current *ring.Ring) bool {
	known := c.config.Ring
	return known.Incarnation == current.Incarnation &&
		slices.EqualFunc(known.Nodes, current.Nodes, func(a, b ring.Node) bool { return a.ID == b.ID && a.Address == b.Address })
}
