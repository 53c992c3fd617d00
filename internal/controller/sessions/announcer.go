package sessions

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// announcer tells nodes who leads.
type announcer struct {
	config            *Config
	term              *raft.Term
	table             *Table
	window            *rpc.Window
	hasAnnouncedToAll bool

	// retiredWindow limits the probes of retired disks. openProbeCount counts the probes of the last round that have not ended.
	retiredWindow    *rpc.Window
	openProbeCount   int
	nextProbeRoundAt time.Duration
}

// finishFirstRound follows the first announceTo of each member.
func (a *announcer) finishFirstRound() {
	a.window.AddRequest(func(finish func()) {
		a.hasAnnouncedToAll = true
		finish()
	})
}

func (a *announcer) announceToSilentMembers() {
	now := a.config.Loop.Now()
	for _, member := range a.term.GetRing().Nodes {
		if node := a.table.FindNode(member.ID); !node.IsReporting() && !node.isAnnouncing && now >= node.nextAnnouncementAt {
			a.announceTo(node)
		}
	}
}

func (a *announcer) newAnnouncement() *wire.Inspect {
	return &wire.Inspect{LeaderAddress: a.config.Address, ClusterID: a.term.GetRing().ClusterID, RingVersion: a.term.GetRing().Version}
}

// announceTo tells a node who leads. It is how the nodes find a new leader, also
// one without a useful join address, or one that waits for a paused leader.
func (a *announcer) announceTo(node *Node) {
	node.isAnnouncing = true
	a.window.AddRequest(func(finish func()) {
		if a.term.HasEnded() || a.table.FindNode(node.id) != node || node.IsReporting() {
			node.isAnnouncing = false
			finish()
			return
		}
		rpc.Call(a.config.Caller, a.config.Addresses.ResolveInRing(a.term.GetRing(), node.id), a.newAnnouncement(), a.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
			if err == nil && reply.Ring != nil && reply.ClusterID == a.term.GetRing().ClusterID {
				// The ring is of a later incarnation, which may have no leader, or none that knows this node's address.
				a.config.Host.AdoptRing(reply.Ring)
			}
			delay := a.config.GetHeartbeatInterval()
			if err == nil || node.GetLiveness().IsExpired {
				delay = a.config.DemoteAfter
			}
			node.isAnnouncing, node.hasMissedAnnouncement, node.nextAnnouncementAt = false, err != nil, a.config.Loop.Now()+delay
			finish()
		})
	})
}

// probeRetiredDisks looks for retired disks at the addresses that have left the ring. Their nodes may
// have a leader and quorums of their own, and then never ask this leader. Members get announcements anyway.
func (a *announcer) probeRetiredDisks() {
	if a.openProbeCount > 0 || a.config.Loop.Now() < a.nextProbeRoundAt || a.term.GetRing().Recovery.IsHeld {
		return
	}
	a.nextProbeRoundAt = a.config.Loop.Now() + a.config.DemoteAfter
	for _, retired := range a.term.GetPlacement().RetiredDisks {
		if a.term.GetRing().FindNodeByAddress(retired.Address) != nil {
			continue
		}
		a.openProbeCount++
		a.retiredWindow.AddRequest(func(finish func()) {
			// An announcement would make any other node at that address join.
			rpc.Call(a.config.Caller, retired.Address, &wire.Inspect{}, a.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
				if a.openProbeCount--; err == nil && cmp.Or(reply.AdmittedDiskID, reply.DiskID) == retired.DiskID && !a.term.HasEnded() {
					rpc.Call(a.config.Caller, retired.Address, a.newAnnouncement(), a.config.DemoteAfter, func(*wire.InspectReply, error) {})
				}
				finish()
			})
		})
	}
}
