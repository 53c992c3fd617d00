package health

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ImpairmentDetector finds what keeps a node that reaches the controller from voting: a
// disk that completes no commit, or neighbors that it cannot reach.
// For example, A and B both reach the leader, but not each other. After about 3 s each reports the other in UnreachableNodes.
type ImpairmentDetector struct {
	caller    *rpc.Caller
	addresses *identity.AddressBook
	reportNow func()
	config    *env.Config
	// stalledUntil extends a stall past its end, so that a very slow disk does not alternate between the two states.
	stalledUntil time.Duration
	// silentNodes holds the nodes that were silent as neighbors, until they answer. A node that has
	// lost its ranges therefore still knows that it could not take them back.
	silentNodes map[ring.NodeID]*silentNode
	// stallTimes has, for each neighbor that was silent and yet answered a probe, that silence less half of all other time.
	// A path that stalls each connection only after some bytes passes every probe, and shows only in this way.
	stallTimes map[ring.NodeID]time.Duration
}

type silentNode struct {
	// since moves forward while the node is heard, so that the time after it is the excess of silence.
	since     time.Duration
	isProbing bool
	// isUnreachable means that a probe has failed after about DemoteAfter of silence. Only an answered probe ends that:
	// each new connection may carry a few messages before it stalls.
	isUnreachable bool
}

// NewImpairmentDetector takes a function that sends the findings to the leader.
func NewImpairmentDetector(config *env.Config, caller *rpc.Caller, addresses *identity.AddressBook, reportNow func()) *ImpairmentDetector {
	return &ImpairmentDetector{
		config: config, caller: caller, addresses: addresses, reportNow: reportNow,
		silentNodes: map[ring.NodeID]*silentNode{}, stallTimes: map[ring.NodeID]time.Duration{},
	}
}

// CheckNeighbors runs twice in each heartbeat interval.
func (d *ImpairmentDetector) CheckNeighbors() {
	current := d.config.Host.GetRing()
	if current == nil {
		return
	}
	answering, silent := d.config.Host.ListNeighbors(d.config.GetHeartbeatInterval() / 2)
	for id := range d.stallTimes {
		if slices.Contains(silent, id) && d.silentNodes[id] == nil {
			continue
		}
		if d.stallTimes[id] -= d.config.GetHeartbeatInterval() / 4; d.stallTimes[id] <= 0 {
			delete(d.stallTimes, id)
		}
	}
	for _, id := range silent {
		if d.silentNodes[id] == nil {
			d.silentNodes[id] = &silentNode{since: d.config.Loop.Now()}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(d.silentNodes)) {
		node := d.silentNodes[id]
		if slices.Contains(answering, id) {
			node.since += d.config.GetHeartbeatInterval()
		}
		if current.FindNode(id) == nil || !node.isUnreachable && node.since > d.config.Loop.Now() {
			d.forgetNode(id)
		} else if !node.isProbing {
			d.probeNode(current, id)
		}
	}
}

func (d *ImpairmentDetector) forgetNode(id ring.NodeID) {
	delete(d.silentNodes, id)
	d.reportNow()
}

// probeNode uses a connection of its own, which tells a cut link from a neighbor that has no request to answer.
func (d *ImpairmentDetector) probeNode(current *ring.Ring, id ring.NodeID) {
	node := d.silentNodes[id]
	node.isProbing = true
	timeout := d.config.GetHeartbeatInterval()
	if node.isUnreachable {
		// A probe takes three round trips, and nothing else ends this state.
		timeout = d.config.DemoteAfter
	}
	rpc.Call(d.caller, d.addresses.Resolve(id), &wire.Inspect{Padding: rpc.ProbePadding}, timeout, func(reply *wire.InspectReply, err error) {
		node.isProbing = false
		switch {
		case d.silentNodes[id] != node:
		case err == nil && reply.ClusterID == current.ClusterID && reply.Node == id:
			d.stallTimes[id] = min(d.stallTimes[id]+d.config.GetHeartbeatInterval()/2, 2*d.config.DemoteAfter)
			d.forgetNode(id)
		case d.config.Loop.Now()-node.since >= d.config.DemoteAfter-d.config.GetHeartbeatInterval():
			node.isUnreachable = true
			d.reportNow()
		}
	})
}

// AddFindings sets IsDiskStalled, UnreachableNodes, StallingNodes and HeardNodes of report.
func (d *ImpairmentDetector) AddFindings(report *wire.NodeReport) {
	now := d.config.Loop.Now()
	// A full disk has its own rules, and its commits may wait for the cleaner.
	if d.config.Host.GetDiskStallTime() >= d.config.DemoteAfter && !report.IsDiskFull {
		d.stalledUntil = now + d.config.DemoteAfter
	}
	report.IsDiskStalled = now < d.stalledUntil
	for id, node := range d.silentNodes {
		if node.isUnreachable {
			report.UnreachableNodes = append(report.UnreachableNodes, id)
		}
	}
	for id, stallTime := range d.stallTimes {
		if stallTime >= d.config.DemoteAfter {
			report.StallingNodes = append(report.StallingNodes, id)
		}
	}
	if current := d.config.Host.GetRing(); current != nil {
		answering, _ := d.config.Host.ListNeighbors(d.config.GetHeartbeatInterval())
		report.HeardNodes = slices.DeleteFunc(answering, func(id ring.NodeID) bool {
			node := current.FindNode(id)
			return node == nil || node.State != ring.NodeDown
		})
	}
	slices.Sort(report.UnreachableNodes)
	slices.Sort(report.StallingNodes)
}

// SetStallTime lets a test start from a link to the neighbor id that has stalled for stallTime.
func (d *ImpairmentDetector) SetStallTime(id ring.NodeID, stallTime time.Duration) {
	d.stallTimes[id] = stallTime
}
