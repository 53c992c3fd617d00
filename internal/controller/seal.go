package controller

import (
	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/recovery"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	sealName = "controller/seal"
	// legacySealName holds the reason for which release 0.4 has stopped a node.
	legacySealName = "controller/conflict"
)

const (
	sealedReason = "has stopped for a ringkv recover that has not finished: repeat that command"
)

// seal stops a node until it adopts a ring of at least Version. A stopped node serves no client, has no role in a range,
// and its controller replica takes no part in Raft. It keeps all data, and answers the operator.
//
// A recovery seals every survivor before it reads their logs, so the old incarnation commits nothing that the new one lacks.
// A lost node seals itself when it learns that the cluster has gone on without it. Version is then beyond that
// incarnation, so only a further recovery ends the stop. Every recovery chooses a number above the seals of its survivors.
type seal struct {
	Version uint64 `json:"Version"`
	Reason  string `json:"Reason"`
}

func (c *Controller) loadSeal() error {
	if c.config.Store.GetMetadata(legacySealName) != nil {
		c.seal = seal{Version: placement.GetNextGroupVersion(c.config.GetRingVersion(), 1), Reason: recovery.RetiredReason}
		c.config.Store.PutMetadata(sealName, env.EncodeJSON(c.seal))
		c.config.Store.DeleteMetadata(legacySealName)
	}
	return env.LoadJSON(c.config.Store, sealName, &c.seal)
}

func (c *Controller) isSealed() bool { return c.config.GetRingVersion() < c.seal.Version }

// DescribeStop returns why a recovery has stopped the node, or "".
func (c *Controller) DescribeStop() string {
	if !c.isSealed() {
		return ""
	}
	return "node " + c.config.Address + " " + c.seal.Reason
}

// applySeal does nothing unless next is higher than the present seal.
func (c *Controller) applySeal(next seal) {
	if c.caller.IsClosed() || next.Version <= c.seal.Version {
		return
	}
	c.seal = next
	c.config.Store.PutMetadata(sealName, env.EncodeJSON(next))
	c.config.Store.Sync(func() {})
	c.config.Logger.Warn("stopped serving", "cause", c.DescribeStop())
	c.freezeReplica()
	c.client.retryLater(leaderCandidate{}, nil)
	c.config.Host.HandleStop()
}

// stopAsRetired follows the news that the cluster has gone on without this disk, as of ringVersion.
func (c *Controller) stopAsRetired(ringVersion uint64) {
	c.applySeal(seal{Version: placement.GetNextGroupVersion(ringVersion, 1), Reason: recovery.RetiredReason})
}

// CheckRing reports whether the host may adopt next, which is newer than its ring. If a recovery has given up this
// node's disk, the node also stops, unless the new incarnation is still held: the operator may yet choose this side.
func (c *Controller) CheckRing(next *ring.Ring) bool {
	current := c.config.Host.GetRing()
	isRetired := current != nil && c.identity.IsAdmitted() && next.FindNodeByDisk(c.identity.GetDiskID()) == nil &&
		(next.Incarnation != current.Incarnation || next.IsAdmitted(c.identity.GetNodeID(), placement.RetiredDiskID))
	if isRetired && !next.Recovery.IsHeld {
		c.config.Loop.Defer(func() { c.stopAsRetired(next.Version) })
	}
	return !isRetired && next.Version >= c.seal.Version
}

// freezeReplica keeps the log of a stopped node's replica, for a later recovery.
func (c *Controller) freezeReplica() {
	if c.member.IsOlderThan(c.seal.Version) {
		c.member.Stop()
	}
}
