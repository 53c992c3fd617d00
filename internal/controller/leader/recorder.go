package leader

import (
	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// recorder replicates what the next leader must know beside the placement. It has at most one open proposal of each kind.
type recorder struct {
	config           *Config
	term             *raft.Term
	nodes            *sessions.Table
	lag              *health.LagDetector
	hasPendingFences func() bool
	scheduleDecision func()

	isSavingOutages, isSavingCapacities, isRaisingFormatVersion bool
}

// saveOutages replicates the timers that have changed.
func (r *recorder) saveOutages() {
	if r.isSavingOutages {
		return
	}
	changed := map[ring.NodeID]replicated.Outage{}
	for _, member := range r.term.GetRing().Nodes {
		current := r.nodes.FindNode(member.ID).MeasureOutage()
		current.Demoted = r.lag.GetDemotedTime(member.ID).Truncate(r.config.GetHeartbeatInterval())
		if current != r.term.GetState().Outages[member.ID] {
			changed[member.ID] = current
		}
	}
	if len(changed) > 0 {
		r.isSavingOutages = true
		r.term.Propose(replicated.Entry{Outages: changed}, func(wire.CommandReply) { r.isSavingOutages = false })
	}
}

// diskToleranceDivisor gives the fraction by which a disk's capacity may differ from the replicated one. It varies with the garbage in the log.
const diskToleranceDivisor = 16

// saveCapacities replicates the capacities that have changed, so that any leader knows the capacities of absent nodes.
func (r *recorder) saveCapacities() {
	if r.isSavingCapacities {
		return
	}
	changed := map[ring.NodeID]placement.Capacity{}
	for _, member := range r.term.GetRing().Nodes {
		node := r.nodes.FindNode(member.ID)
		if !node.IsIntact() {
			continue
		}
		report := node.Observe().Report
		current, saved := placement.GetCapacity(&report), r.term.GetState().Capacities[member.ID]
		if current.IndexBytes != saved.IndexBytes || max(current.DiskBytes-saved.DiskBytes, saved.DiskBytes-current.DiskBytes) > saved.DiskBytes/diskToleranceDivisor {
			changed[member.ID] = current
		}
	}
	if len(changed) > 0 {
		r.isSavingCapacities = true
		r.term.Propose(replicated.Entry{Capacities: changed}, func(wire.CommandReply) { r.isSavingCapacities = false })
	}
}

// raiseFormatVersion commits the newest format version that every member reports, whatever the member's state.
// A member that does not report counts as wire.MinFormatVersion, since no older release can connect.
func (r *recorder) raiseFormatVersion() {
	applied := r.term.GetState()
	if applied.FormatVersion >= wire.FormatVersion || r.isRaisingFormatVersion || r.term.IsMembershipPending() {
		return
	}
	// applyFormatVersion leaves version 2, in which release 0.2 has stored its state, at a log position at which every fence is confirmed.
	if applied.FormatVersion < wire.FormatVersion3 && (r.term.HasOpenProposals() || r.hasPendingFences()) {
		return
	}
	version := uint8(wire.FormatVersion)
	for _, node := range r.term.GetRing().Nodes {
		if node.DiskID != ring.RetiredDiskID {
			version = min(version, max(r.nodes.FindNode(node.ID).GetFormatVersion(), wire.MinFormatVersion))
		}
	}
	if version <= applied.FormatVersion {
		return
	}
	r.isRaisingFormatVersion = true
	r.term.Propose(replicated.Entry{FormatVersion: version}, func(reply wire.CommandReply) {
		if r.isRaisingFormatVersion = false; reply.Status == wire.StatusOK {
			r.config.Logger.Info("raised the controller's format version", "version", version)
			r.scheduleDecision()
		}
	})
}
