package writers

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// fenceWaitsPerHeartbeat sets how long the event of an end waits for its fence.
const fenceWaitsPerHeartbeat = 10

// writerWatches serves the changes of writer names in one leader's term, usually to the nodes' Mirrors.
type writerWatches struct {
	*Watches
	registry *Registry
	// termID is the wire.WriterCursor.LeaderID under format version 4.
	termID uint64
}

func newWriterWatches(r *Registry) *writerWatches {
	w := &writerWatches{registry: r, termID: r.Loop.Random().Uint64() | 1}
	w.Watches = NewWatches(r.Loop, w, r.HeartbeatInterval)
	return w
}

// GetChangeLog implements Source.
func (w *writerWatches) GetChangeLog() (*ChangeLog, wire.WriterCursor) {
	applied := w.registry.Table
	log := &applied.getWriterIndex().changes
	end := wire.WriterCursor{LeaderID: w.registry.Leader.GetRing().Incarnation, ChangeCount: applied.WriterChangeCount}
	if applied.formatVersion < wire.FormatVersion5 {
		end.LeaderID = w.termID
	}
	return log, end
}

// ConfirmChangeLog implements Source.
func (w *writerWatches) ConfirmChangeLog(done func(wire.CommandReply)) {
	w.registry.Leader.ProposeChange(Change{}, done)
}

// IsChangeLogFollowed implements Source.
func (w *writerWatches) IsChangeLogFollowed() bool { return !w.registry.isStopped }

// handleChange follows an entry that may have changed names. The end of an epoch waits briefly for
// the confirmation of its fence, so that a healthy cluster usually reports both in one event.
func (w *writerWatches) handleChange(names []string) {
	r := w.registry
	for _, name := range names {
		if event := r.Table.Writers.Get(name).Describe(name); event.State == wire.WriterAlive || !event.IsAlive {
			w.HandleChange()
			return
		}
	}
	if len(names) > 0 {
		r.Loop.After(r.HeartbeatInterval/fenceWaitsPerHeartbeat, w.HandleChange)
	}
}

// watchWriters runs wire.ActionWatchWriters.
func (r *Registry) watchWriters(command wire.Command, done replyFunc) {
	if !command.NeedsAdoptions {
		r.watches.Serve(command, func(reply wire.CommandReply) {
			// The node sends the command again to the next leader.
			if !r.isStopped {
				done(reply)
			}
		})
		return
	}
	r.Leader.ProposeChange(Change{}, func(reply wire.CommandReply) {
		if current, exists := r.Table.Writers.Find(command.Name); exists && reply.Status == wire.StatusOK {
			reply.Events, reply.IsLeased = []wire.WriterEvent{current.Describe(command.Name)}, current.describeStatus(command.Name).IsLeased
		}
		reply.Adoptions = r.Table.listAdoptions(command.Name)
		done(reply)
	})
}

// listWriters completes the reply to wire.ActionListWriters.
func (r *Registry) listWriters(command *wire.Command, reply *wire.CommandReply) {
	applied := r.Table
	log, end := r.watches.GetChangeLog()
	addWriter := func(name string) {
		if current, exists := applied.Writers.Find(name); exists {
			reply.Writers = append(reply.Writers, current.describeStatus(name))
		}
	}
	switch {
	case command.Name != "":
		addWriter(command.Name)
		reply.IsNameKnown = r.mayHaveOpened(command.Name)
	case command.IsPaged:
		if command.Cursor.LeaderID != end.LeaderID {
			command.Cursor.ChangeCount = 0
		}
		if end.ChangeCount = log.VisitPage(command.Cursor.ChangeCount, func(_ uint64, event wire.WriterEvent) { addWriter(event.Name) }); end.ChangeCount != 0 {
			reply.Cursor = end
		}
	case applied.WriterBytes > maxFormat4WriterBytes:
		*reply = wire.NewFailure(wire.StatusInvalid, "a list of %d writer names needs the ringkv command of release 0.5", applied.Writers.Len())
	default:
		reply.Writers = applied.listWriters()
	}
}
