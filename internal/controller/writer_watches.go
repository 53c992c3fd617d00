package controller

import (
	"maps"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxWriterEvents is how many changes a watcher may be behind, and still get only those.
	maxWriterEvents = 4096
	// maxWriterWatches limits the requests that wait for a change.
	maxWriterWatches = 1 << 14
	// fenceWaitsPerHeartbeat sets how long the event of an end waits for its fence.
	fenceWaitsPerHeartbeat = 10
)

// writerWatches answers wire.ActionWatchWriters in one leader's term.
type writerWatches struct {
	leader *leader
	// cursor follows the last of events.
	cursor  wire.WriterCursor
	events  []wire.WriterEvent
	waiting []*writerWatch
	// deferredEpochs has, by name, the epochs whose withdrawal, or close by a tool, began less than Config.DemoteAfter ago.
	deferredEpochs map[string]uint64
}

type writerWatch struct {
	prefix string
	timer  eventloop.Timer
	done   replyFunc
}

func newWriterWatches(l *leader) *writerWatches {
	return &writerWatches{leader: l, cursor: wire.WriterCursor{LeaderID: l.config.Loop.Random().Uint64() | 1}, deferredEpochs: map[string]uint64{}}
}

// deferEnd lets watches report the open epoch of name as alive after its end, for up to Config.DemoteAfter.
func (w *writerWatches) deferEnd(name string, epoch uint64) {
	if w.deferredEpochs[name] == epoch {
		return
	}
	w.deferredEpochs[name] = epoch
	w.leader.config.Loop.After(w.leader.config.DemoteAfter, func() {
		if w.leader.isStopped || w.deferredEpochs[name] != epoch {
			return
		}
		wasDeferred := w.isEndDeferred(name)
		if delete(w.deferredEpochs, name); wasDeferred {
			w.handleChange(name)
		}
	})
}

// isEndDeferred reports whether the unused last epoch of name still waits for the withdrawal or close of its predecessor.
func (w *writerWatches) isEndDeferred(name string) bool {
	applied := w.leader.replica.state
	current, exists := applied.Writers[name]
	return exists && w.deferredEpochs[name] == current.Epoch && current.State != wire.WriterAdopted && applied.mayRestoreOtherState(current.Epoch)
}

func (w *writerWatches) describeWriter(name string) wire.WriterEvent {
	current := w.leader.replica.state.Writers[name]
	if w.isEndDeferred(name) {
		return wire.WriterEvent{Name: name, Epoch: current.Epoch, IsAlive: true}
	}
	isFullyFenced := w.leader.replica.state.isFullyFenced(storedWriter{Name: name, Epoch: current.Epoch})
	return wire.WriterEvent{Name: name, Epoch: current.Epoch, IsAlive: !isFullyFenced, State: current.getReportedState()}
}

// handleChange follows an entry that may have changed name. The end of an epoch waits briefly for
// the confirmation of its fence, so that a healthy cluster reports both in one event.
func (w *writerWatches) handleChange(name string) {
	event, l := w.describeWriter(name), w.leader
	if event.State == wire.WriterAlive || !event.IsAlive {
		w.addEvent(name)
		return
	}
	l.config.Loop.After(l.config.getHeartbeatInterval()/fenceWaitsPerHeartbeat, func() {
		if !l.isStopped && w.describeWriter(name) == event {
			w.addEvent(name)
		}
	})
}

func (w *writerWatches) addEvent(name string) {
	event := w.describeWriter(name)
	if event.Epoch == 0 {
		return
	}
	w.cursor.ChangeCount++
	w.events = append(w.events[max(0, len(w.events)+1-maxWriterEvents):], event)
	w.waiting = slices.DeleteFunc(w.waiting, func(watch *writerWatch) bool {
		if !strings.HasPrefix(name, watch.prefix) {
			return false
		}
		watch.timer.Stop()
		watch.done(wire.CommandReply{IsDone: true, Cursor: w.cursor, Events: []wire.WriterEvent{event}})
		return true
	})
}

func (w *writerWatches) watchWriters(prefix string, cursor wire.WriterCursor, done replyFunc) {
	missedCount := w.cursor.ChangeCount - cursor.ChangeCount
	if cursor.LeaderID != w.cursor.LeaderID || missedCount > uint64(len(w.events)) {
		w.listWriters(prefix, done)
		return
	}
	missed := slices.DeleteFunc(slices.Clone(w.events[len(w.events)-int(missedCount):]), func(event wire.WriterEvent) bool {
		return !strings.HasPrefix(event.Name, prefix)
	})
	switch {
	case len(missed) > 0:
		done(wire.CommandReply{IsDone: true, Cursor: w.cursor, Events: missed})
	case len(w.waiting) >= maxWriterWatches:
		done(wire.NewFailure(wire.StatusOverloaded, "the controller leader has %d watches of writers", len(w.waiting)))
	default:
		watch := &writerWatch{prefix: prefix, done: done}
		watch.timer = w.leader.config.Loop.After(w.leader.config.getHeartbeatInterval(), func() {
			w.waiting = slices.DeleteFunc(w.waiting, func(other *writerWatch) bool { return other == watch })
			done(wire.CommandReply{IsDone: true, Cursor: w.cursor})
		})
		w.waiting = append(w.waiting, watch)
	}
}

// listWriters answers after a commit, so that the list is the present state.
func (w *writerWatches) listWriters(prefix string, done replyFunc) {
	w.leader.propose(entry{}, func(reply wire.CommandReply) {
		if reply.Status == wire.StatusOK {
			reply.Cursor = w.cursor
			for name := range maps.Keys(w.leader.replica.state.Writers) {
				if strings.HasPrefix(name, prefix) {
					reply.Events = append(reply.Events, w.describeWriter(name))
				}
			}
			slices.SortFunc(reply.Events, func(a, b wire.WriterEvent) int { return strings.Compare(a.Name, b.Name) })
		}
		done(reply)
	})
}
