package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

var (
	errEarlierEpoch = errors.New("an epoch from before a recovery was used")
	errNeedlessStop = errors.New("a node has stopped although no recovery has named its disk")
)

// planRecovery returns the request that gives up the nodes at lostAddresses, for the newest ring of the others, or nil if they have none.
// With acceptsDataLoss, a range without a quorum gets a surviving holder as its source, or else a learner.
func (c *cluster) planRecovery(lostAddresses []string, acceptsDataLoss bool) *wire.RecoveryRequest {
	var newest *ring.Ring
	for _, m := range c.listMachines((*machine).isRunning) {
		if own := m.node.GetRing(); own != nil && !slices.Contains(lostAddresses, m.advertisedAddress) && (newest == nil || own.Version > newest.Version) {
			newest = own
		}
	}
	if newest == nil {
		return nil
	}
	request := &wire.RecoveryRequest{ID: c.random.Uint64() | 1, Incarnation: newest.Incarnation, AcceptsDataLoss: acceptsDataLoss}
	for _, member := range newest.Nodes {
		isRunning := func(m *machine) bool { return m.isRunning() && m.node.GetReport().DiskID == member.DiskID }
		if slices.Contains(lostAddresses, member.Address) && len(c.listMachines(isRunning)) == 0 {
			request.Lost = append(request.Lost, wire.LostDisk{Node: member.ID, DiskID: member.DiskID})
		}
	}
	if acceptsDataLoss {
		for _, m := range c.listMachines((*machine).isRunning) {
			request.ComparedDiskIDs = append(request.ComparedDiskIDs, m.node.GetReport().DiskID)
		}
	}
	isIntact := func(id ring.NodeID) bool { return !placement.IsLost(newest, request.Lost, id) }
	for _, current := range newest.Ranges {
		if acceptsDataLoss && placement.HasLostQuorum(&current, isIntact) {
			source := wire.RangeSource{Epoch: current.Epoch}
			if copies := placement.FilterIDs(slices.Concat(current.Previous, current.Voters, current.Learners), isIntact); len(copies) > 0 {
				source.Node, source.DiskID = copies[0], newest.FindNode(copies[0]).DiskID
			}
			request.Sources, c.recoveredSpans = append(request.Sources, source), append(c.recoveredSpans, current.Span)
		}
	}
	return request
}

// runRecovery calls done when request is complete or has been refused.
func (o *operator) runRecovery(request *wire.RecoveryRequest, done func(*wire.CommandReply)) {
	for _, lost := range request.Lost {
		o.cluster.lostDiskIDs = append(o.cluster.lostDiskIDs, lost.DiskID)
	}
	o.cluster.logf("recovery %+v", *request)
	o.runCommand(wire.Command{Action: wire.ActionRecover, Recovery: request}, done)
}

// resumeCluster ends the hold of the recovery of request.
func (o *operator) resumeCluster(request *wire.RecoveryRequest, acceptsAnyEpoch bool, done func(*wire.CommandReply)) {
	o.runCommand(wire.Command{Action: wire.ActionResume, Recovery: request, AcceptsAnyEpoch: acceptsAnyEpoch}, done)
}

// isRecovered reports whether a recovery has voided the promises for key.
func (c *cluster) isRecovered(key string) bool {
	return slices.ContainsFunc(c.recoveredSpans, func(span ring.Span) bool { return span.Contains(ring.HashKey(key)) })
}

// checkHistory checks the history so far of every key outside the recovered ranges.
func (c *cluster) checkHistory() error {
	if err := c.history.CheckKeys(func(key string) bool { return !c.isRecovered(key) }); err != nil {
		return err
	}
	return c.checkExpiries()
}

func (m *machine) isStopped() bool {
	return m.isRunning() && m.node.GetController().DescribeStop() != ""
}

// replaceRetiredDisks does what a node that a recovery has given up asks of the operator. No recovery may be under way.
func (c *cluster) replaceRetiredDisks() {
	for _, m := range c.listMachines((*machine).isStopped) {
		switch diskID := m.node.GetReport().DiskID; {
		case c.ring.FindNodeByDisk(diskID) != nil:
		case slices.Contains(c.lostDiskIDs, diskID), slices.Contains(c.lostDiskIDs, m.node.GetController().GetAdmittedDiskID()):
			c.replaceDisk(m, vfs.NewMemory())
			c.startNode(m)
		case m.node.GetRing() != nil && m.node.GetRing().FindNodeByDisk(diskID) != nil:
			c.fail(fmt.Errorf("%w: %s", errNeedlessStop, m.node.GetController().DescribeStop()))
		case c.hasOutdatedDiskOfLostMember(m):
			c.replaceDisk(m, vfs.NewMemory())
			c.startNode(m)
		}
	}
}

// hasOutdatedDiskOfLostMember reports whether a recovery has given up the member at the address of m, and m has a ring of an earlier incarnation, or a used directory with a new disk ID.
// For example, m was restored to a directory whose disk ID the ring had already replaced, so that the recovery named another.
func (c *cluster) hasOutdatedDiskOfLostMember(m *machine) bool {
	member, own := c.ring.FindNodeByAddress(m.advertisedAddress), m.node.GetRing()
	admittedDiskID, report := m.node.GetController().GetAdmittedDiskID(), m.node.GetReport()
	hasNewDiskID := admittedDiskID != report.DiskID && (admittedDiskID != 0 || report.StoredBytes > 0)
	return member != nil && member.DiskID == ring.RetiredDiskID && (own != nil && own.Incarnation < c.ring.Incarnation || hasNewDiskID)
}

// checkEarlierEpochs follows the end of a hold without --any-epoch. No writer of earlier may write or look alive, and none that
// another had replaced may be reopened or adopted, whichever entries the recovery has lost.
func (c *cluster) checkEarlierEpochs(earlier []*writerOpen) {
	prober := c.startWriter("recovery-prober")
	openCount := 0
	sendProbe := func(request wire.Message, isAccepted func(wire.Message) bool) {
		openCount++
		c.operator.sendRequest(pickElement(c.random, c.listAddresses()...), request, func(reply wire.Message) {
			if openCount--; reply != nil && isAccepted(reply) {
				c.fail(fmt.Errorf("%w: %+v got %+v", errEarlierEpoch, request, reply))
			}
		})
	}
	isDone := func(reply wire.Message) bool { return reply.(*wire.CommandReply).IsDone }
	for _, call := range earlier {
		if call.epoch == 0 || call.epoch > c.ring.Incarnation || c.err != nil {
			continue
		}
		identity := record.Writer{Name: call.name, Epoch: call.epoch}
		sendProbe(&wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: c.settings.keys[0], Writer: identity}, func(reply wire.Message) bool {
			return !slices.Contains([]wire.Status{wire.StatusFenced, wire.StatusWrongNode, wire.StatusUnavailable, wire.StatusOverloaded}, reply.(*wire.PrepareReply).Status)
		})
		if slices.ContainsFunc(earlier, func(later *writerOpen) bool {
			return later.name == call.name && later.epoch > call.epoch && !later.isTool
		}) {
			sendProbe(&wire.Command{Action: wire.ActionOpenWriter, Name: call.name, ExpectedEpoch: &call.epoch}, isDone)
			sendProbe(&wire.Command{Action: wire.ActionAdopt, Name: call.name, ExpectedEpoch: &call.epoch, Writer: prober.writer.GetIdentity()}, isDone)
		}
	}
	c.waitUntil("the probes of earlier epochs", func() bool { return openCount == 0 })
	c.waitUntil("the end of every earlier writer", func() bool {
		return !slices.ContainsFunc(c.listClients(), func(cl *client) bool {
			return cl.writer != nil && cl.writer.GetIdentity().Epoch < c.ring.Incarnation && !errors.Is(cl.writer.Err(), writer.ErrFenced)
		})
	})
}
