package recovery

import (
	"github.com/helmsgate/ringkv/internal/controller/env"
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
// For example, a survivor in group 0 is sealed for group 17. It refuses every later ring of group 0, and resumes with the first ring of group 17.
type seal struct {
	Version uint64 `json:"Version"`
	Reason  string `json:"Reason"`
}

// LoadSeal reads the stored seal.
func (p *Participant) LoadSeal() error {
	if p.config.Store.GetMetadata(legacySealName) != nil {
		p.seal = seal{Version: ring.GetNextGroupVersion(p.config.GetRingVersion(), 1), Reason: RetiredReason}
		p.config.Store.PutMetadata(sealName, env.EncodeJSON(p.seal))
		p.config.Store.DeleteMetadata(legacySealName)
	}
	return env.LoadJSON(p.config.Store, sealName, &p.seal)
}

// EnforceSeal stops the replica of a node that starts sealed.
func (p *Participant) EnforceSeal() {
	if p.IsSealed() {
		p.config.Logger.Warn("not serving", "cause", p.DescribeStop())
		p.freezeReplica()
	}
}

// GetSealVersion returns the lowest ring version that the node may adopt.
func (p *Participant) GetSealVersion() uint64 { return p.seal.Version }

// IsSealed reports whether a recovery has stopped the node.
func (p *Participant) IsSealed() bool { return p.config.GetRingVersion() < p.seal.Version }

// DescribeStop returns why a recovery has stopped the node, or "".
func (p *Participant) DescribeStop() string {
	if !p.IsSealed() {
		return ""
	}
	return "node " + p.config.Address + " " + p.seal.Reason
}

// applySeal does nothing unless next is higher than the present seal.
func (p *Participant) applySeal(next seal) {
	if p.config.Caller.IsClosed() || next.Version <= p.seal.Version {
		return
	}
	p.seal = next
	p.config.Store.PutMetadata(sealName, env.EncodeJSON(next))
	p.config.Store.Sync(func() {})
	p.config.Logger.Warn("stopped serving", "cause", p.DescribeStop())
	p.freezeReplica()
	p.config.EndSession()
	p.config.Host.HandleStop()
}

// StopAsRetired follows a report that the cluster has gone on without this disk, as of ringVersion.
func (p *Participant) StopAsRetired(ringVersion uint64) {
	p.applySeal(seal{Version: ring.GetNextGroupVersion(ringVersion, 1), Reason: RetiredReason})
}

// CheckRing reports whether the host may adopt next, which is newer than its ring. If a recovery has given up this
// node's disk, the node also stops, unless the new incarnation is still held: the operator may yet choose this side.
func (p *Participant) CheckRing(next *ring.Ring) bool {
	current, admittedDiskID := p.config.Host.GetRing(), p.config.Identity.GetAdmission().DiskID
	isRetired := current != nil && admittedDiskID != 0 && !next.HasEitherDisk(p.config.Identity.GetDiskID(), admittedDiskID) &&
		(next.Incarnation != current.Incarnation || next.IsAdmitted(p.config.Identity.GetNodeID(), ring.RetiredDiskID))
	if isRetired && !next.Recovery.IsHeld {
		p.config.Loop.Defer(func() { p.StopAsRetired(next.Version) })
	}
	return !isRetired && next.Version >= p.seal.Version
}

// freezeReplica keeps the log of a stopped node's replica, for a later recovery.
func (p *Participant) freezeReplica() {
	if p.config.Member.IsOlderThan(p.seal.Version) {
		p.config.Member.Stop()
	}
}
