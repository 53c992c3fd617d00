package sessions

import (
	"errors"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A node dials its leader and its neighbors, so it can report and vote although clients cannot connect to it.
// The leader therefore dials the advertised address of each session, and the other replicas the leader's address. A failure demotes
// no member, because the cause may be the prober's own resolver or descriptors, and the member's votes still save writes.
// After Config.ReplaceAfter they go to other nodes in a planned move.
// For example, a node with a wrong --advertise cannot join, and a member behind a new firewall rule is named by status.

// MaxAddressProbeRate is the number of repeated probes, of all members together, in a heartbeat interval.
const MaxAddressProbeRate = 16

var errOtherNode = errors.New("another node answers there")

// addressProber dials the advertised address of each session.
type addressProber struct {
	config *Config
	term   *raft.Term
	table  *Table
	window *rpc.Window
}

// probeAddress probes the address of open, after delay and then periodically, until the session ends.
func (p *addressProber) probeAddress(open *session, delay time.Duration) {
	p.config.Loop.After(delay, func() {
		if !p.table.HasAnnouncedToAll() {
			// Probes would compete with the announcements by which the nodes find a new leader.
			p.probeAddress(open, p.config.GetHeartbeatInterval()/MaxAddressProbeRate)
			return
		}
		p.window.AddRequest(func(finish func()) {
			if p.term.HasEnded() || !open.isOpen() {
				finish()
				return
			}
			rpc.Call(p.config.Caller, open.heartbeat.Address, &wire.Inspect{}, p.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
				if err == nil && reply.DiskID != open.heartbeat.Report.DiskID {
					err = errOtherNode
				}
				p.recordProbeResult(open, err)
				p.probeAddress(open, p.getProbeDelay(open))
				finish()
			})
		})
	})
}

func (p *addressProber) recordProbeResult(open *session, err error) {
	if err == nil && !open.reachability.IsReachable() {
		p.config.ScheduleDecision()
	} else if err != nil && open.reachability.GetLastError() == nil && open.node.IsReporting() {
		p.config.Logger.Warn("cannot connect to the advertised address of a running node", "address", open.heartbeat.Address, "error", err)
	}
	if open.reachability.RecordProbe(err); open.reachability.IsReachable() && open.awaitsReachability && open.isOpen() {
		open.sendReply(false)
	}
}

// getProbeDelay returns the time until the next turn of open. The turns of the sessions are spread over one period.
func (p *addressProber) getProbeDelay(open *session) time.Duration {
	if open.reachability.GetLastError() != nil {
		return p.config.GetHeartbeatInterval()
	}
	spacing := p.config.GetHeartbeatInterval() / MaxAddressProbeRate
	period := max(p.config.DemoteAfter, spacing*time.Duration(len(p.term.GetRing().Nodes)))
	return period - (p.config.Loop.Now()+spacing*time.Duration(open.number))%period
}
