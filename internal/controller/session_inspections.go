package controller

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The leader may send a wire.Inspect in a node's own session, which needs no connection to the node. An earlier release ignores it.

// sendInspection passes the reply to done, unless the session ends or cancel is called first.
func (s *session) sendInspection(request *wire.Inspect, done func(*wire.InspectReply)) (cancel func()) {
	if s.inspections == nil {
		s.inspections = map[uint64]func(*wire.InspectReply){}
	}
	s.lastInspectionID++
	sent := *request
	sent.RequestID, s.inspections[s.lastInspectionID] = s.lastInspectionID, done
	s.connection.Send(&sent)
	return func() { delete(s.inspections, sent.RequestID) }
}

func (s *session) handleInspectReply(reply *wire.InspectReply) {
	if done := s.inspections[reply.RequestID]; done != nil {
		delete(s.inspections, reply.RequestID)
		done(reply)
	}
}

// inspectMember asks member in its session, and connects to it if that gives no reply soon.
func (l *leader) inspectMember(member ring.Node, request *wire.Inspect, done func(*wire.InspectReply, error)) {
	dialMember := func() { callNode(l.replica.controller, member.Address, request, l.config.DemoteAfter, done) }
	node := l.getRecord(member.ID)
	if node == nil || node.session == nil {
		dialMember()
		return
	}
	isAnswered := false
	cancel := node.session.sendInspection(request, func(reply *wire.InspectReply) {
		isAnswered = true
		done(reply, nil)
	})
	l.config.Loop.After(l.config.getHeartbeatInterval()/2, func() {
		if cancel(); !isAnswered && !l.isStopped {
			dialMember()
		}
	})
}

// handleInspect answers the leader. The reply to new changes waits for their sync, so that the next page batches more.
func (l *leaderClient) handleInspect(request *wire.Inspect) {
	c, connection := l.controller, l.link.connection
	hasAppended := c.history.appendChanges(request.WriterChanges...)
	reply := &wire.InspectReply{
		RequestID: request.RequestID, DiskID: c.diskID, Fences: c.listFences(request.WriterNames), LastWriterChange: c.history.getLastPosition(),
	}
	if hasAppended {
		l.config.Store.Sync(func() { connection.Send(reply) })
	} else {
		connection.Send(reply)
	}
}

func (c *Controller) listFences(names []string) (fences []wire.WriterFence) {
	for _, name := range names {
		epoch, _ := c.config.Host.GetWriterFence(name)
		fences = append(fences, wire.WriterFence{
			Writer: record.Writer{Name: name, Epoch: epoch}, IsAnnounced: c.config.Host.IsFenceAnnounced(name),
			IsUsed: epoch != 0 && c.config.Host.GetAnnouncedEpoch(name) == epoch,
		})
	}
	return fences
}
