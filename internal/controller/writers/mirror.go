package writers

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// pullsPerTimeout limits how often a Mirror that is up to date asks the leader, however fast names change.
	pullsPerTimeout = 20
	// idleTimeoutCount times the timeout is how long a Mirror keeps its log without a request.
	idleTimeoutCount = 60
)

// Mirror is a node's copy of the leader's ChangeLog, from which the node answers its clients' watches. The leader so sends
// each change once to each node, whatever the number of clients. The copy exists only while the node has watchers.
type Mirror struct {
	loop    eventloop.Loop
	timeout time.Duration
	// forward sends a command to the leader, and calls done once.
	forward func(command wire.Command, done func(wire.CommandReply))
	watches *Watches

	log *ChangeLog
	// numbers has the number of each name's event in log.
	numbers map[string]uint64
	end     wire.WriterCursor

	// pullID identifies the one pull, or pause between two, that counts. It is zero while the Mirror is idle.
	pullID, lastPullID uint64
	// onConfirmed, unless nil, is the callback of the open ConfirmChangeLog.
	onConfirmed           func(wire.CommandReply)
	requestedAt, pulledAt time.Duration
}

// NewMirror returns an idle Mirror that answers each request within timeout, which is also how long the leader holds one.
func NewMirror(loop eventloop.Loop, timeout time.Duration, forward func(wire.Command, func(wire.CommandReply))) *Mirror {
	m := &Mirror{loop: loop, timeout: timeout, forward: forward}
	m.watches = NewWatches(loop, m, timeout)
	m.clearLog()
	return m
}

// Serve calls done once, with the reply to a wire.ActionWatchWriters.
func (m *Mirror) Serve(command wire.Command, done func(wire.CommandReply)) {
	m.requestedAt = m.loop.Now()
	m.watches.Serve(command, done)
}

// GetChangeLog implements Source.
func (m *Mirror) GetChangeLog() (*ChangeLog, wire.WriterCursor) { return m.log, m.end }

// IsChangeLogFollowed implements Source.
func (m *Mirror) IsChangeLogFollowed() bool { return m.loop.Now()-m.pulledAt < 2*m.timeout }

// ConfirmChangeLog implements Source. It also starts an idle Mirror, whose empty log knows no cursor.
func (m *Mirror) ConfirmChangeLog(done func(wire.CommandReply)) {
	m.onConfirmed = done
	m.pullPage()
}

func (m *Mirror) clearLog() {
	m.log, m.numbers, m.end = &ChangeLog{}, map[string]uint64{}, wire.WriterCursor{}
}

// pullPage replaces the present pull.
func (m *Mirror) pullPage() {
	m.lastPullID++
	id := m.lastPullID
	m.pullID = id
	m.forward(wire.Command{Action: wire.ActionWatchWriters, IsPaged: true, NeedsPresentState: m.onConfirmed != nil, Cursor: m.end}, func(reply wire.CommandReply) {
		if m.pullID == id {
			m.handleReply(reply)
		}
	})
}

func (m *Mirror) handleReply(reply wire.CommandReply) {
	if reply.Status == wire.StatusOK && reply.Page == nil {
		reply = wire.NewFailure(wire.StatusUnavailable, "the controller leader runs an earlier release")
	}
	if reply.Status == wire.StatusOK && !m.applyPage(reply.Cursor, reply.Page) {
		m.pullPage()
		return
	}
	id, onConfirmed := m.pullID, m.onConfirmed
	m.loop.After(m.timeout/pullsPerTimeout, func() {
		switch {
		case m.pullID != id:
		case m.loop.Now()-m.requestedAt < idleTimeoutCount*m.timeout:
			m.pullPage()
		default:
			m.pullID = 0
			m.clearLog()
		}
	})
	if m.onConfirmed = nil; onConfirmed != nil {
		onConfirmed(wire.CommandReply{Status: reply.Status, Message: reply.Message})
	}
}

// applyPage reports whether the log is complete afterwards.
func (m *Mirror) applyPage(end wire.WriterCursor, page *wire.WriterPage) (isComplete bool) {
	if end.LeaderID != m.end.LeaderID || end.ChangeCount < m.end.ChangeCount {
		// The leader did not know the cursor, and has started from zero.
		m.clearLog()
	}
	for _, event := range page.Events {
		m.log.PutEvent(m.numbers[event.Name], event.Number, event.WriterEvent)
		m.numbers[event.Name] = event.Number
	}
	if end != m.end {
		m.watches.HandleChange()
	}
	m.end, m.pulledAt = end, m.loop.Now()
	// The leader does not report the names that it evicts. Loading the log again drops them, at a constant cost for each.
	if page.IsLast && m.log.GetNameCount() > page.NameCount+page.NameCount/4+maxPageEvents {
		m.clearLog()
		return false
	}
	return page.IsLast
}
