package controller

import (
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// fenceWaitsPerHeartbeat sets how long the event of an end waits for its fence.
const fenceWaitsPerHeartbeat = 10

// writerWatches serves the changes of writer names in one leader's term, usually to the nodes' writers.Mirror.
type writerWatches struct {
	*writers.Watches
	leader *leader
	// termID is the wire.WriterCursor.LeaderID under format version 4.
	termID uint64
}

func newWriterWatches(l *leader) *writerWatches {
	w := &writerWatches{leader: l, termID: l.config.Loop.Random().Uint64() | 1}
	w.Watches = writers.NewWatches(l.config.Loop, w, l.config.getHeartbeatInterval())
	return w
}

// GetChangeLog implements writers.Source.
func (w *writerWatches) GetChangeLog() (*writers.ChangeLog, wire.WriterCursor) {
	applied := w.leader.replica.state
	log := &applied.getWriterIndex().changes
	end := wire.WriterCursor{LeaderID: applied.Placement.Ring.Incarnation, ChangeCount: applied.WriterChangeCount}
	if applied.FormatVersion < wire.FormatVersion5 {
		end.LeaderID = w.termID
	}
	return log, end
}

// ConfirmChangeLog implements writers.Source.
func (w *writerWatches) ConfirmChangeLog(done func(wire.CommandReply)) {
	w.leader.propose(entry{}, done)
}

// IsChangeLogFollowed implements writers.Source.
func (w *writerWatches) IsChangeLogFollowed() bool { return !w.leader.isStopped }

// handleChange follows an entry that may have changed names. The end of an epoch waits briefly for
// the confirmation of its fence, so that a healthy cluster usually reports both in one event.
func (w *writerWatches) handleChange(names []string) {
	l := w.leader
	for _, name := range names {
		if event := l.replica.state.Writers[name].describe(name); event.State == wire.WriterAlive || !event.IsAlive {
			w.HandleChange()
			return
		}
	}
	if len(names) > 0 {
		l.config.Loop.After(l.config.getHeartbeatInterval()/fenceWaitsPerHeartbeat, w.HandleChange)
	}
}

// watchWriters runs wire.ActionWatchWriters.
func (l *leader) watchWriters(command wire.Command, done replyFunc) {
	if !command.NeedsAdoptions {
		l.watches.Serve(command, func(reply wire.CommandReply) {
			// The node sends the command again to the next leader.
			if !l.isStopped {
				done(reply)
			}
		})
		return
	}
	l.propose(entry{}, func(reply wire.CommandReply) {
		if current, exists := l.replica.state.Writers[command.Name]; exists && reply.Status == wire.StatusOK {
			reply.Events = []wire.WriterEvent{current.describe(command.Name)}
		}
		reply.Adoptions = l.replica.state.listAdoptions(command.Name)
		done(reply)
	})
}

// watchWriters answers a client's wire.ActionWatchWriters from this node's mirror, which needs the cursors of format version 5.
func (c *Controller) watchWriters(command wire.Command, done replyFunc) {
	if current := c.config.Host.GetRing(); current == nil || current.FormatVersion < wire.FormatVersion5 || command.NeedsAdoptions {
		c.commands.forwardCommand(command, done)
		return
	}
	if c.writerMirror == nil {
		c.writerMirror = writers.NewMirror(c.config.Loop, c.config.getHeartbeatInterval(), func(pull wire.Command, done func(wire.CommandReply)) {
			if !c.isClosed {
				c.commands.forwardCommand(pull, done)
			}
		})
	}
	c.writerMirror.Serve(command, done)
}

// listWriters completes the reply to wire.ActionListWriters.
func (l *leader) listWriters(command *wire.Command, reply *wire.CommandReply) {
	applied := l.replica.state
	log, end := l.watches.GetChangeLog()
	addWriter := func(name string) {
		if current, exists := applied.Writers[name]; exists {
			reply.Writers = append(reply.Writers, current.describeStatus(name))
		}
	}
	switch {
	case command.Name != "":
		addWriter(command.Name)
		reply.IsNameKnown = l.mayHaveOpened(command.Name)
	case command.IsPaged:
		if command.Cursor.LeaderID != end.LeaderID {
			command.Cursor.ChangeCount = 0
		}
		if end.ChangeCount = log.VisitPage(command.Cursor.ChangeCount, func(_ uint64, event wire.WriterEvent) { addWriter(event.Name) }); end.ChangeCount != 0 {
			reply.Cursor = end
		}
	case applied.WriterBytes > maxFormat4WriterBytes:
		*reply = wire.NewFailure(wire.StatusInvalid, "a list of %d writer names needs the ringkv command of release 0.5", len(applied.Writers))
	default:
		reply.Writers = applied.listWriters()
	}
}
