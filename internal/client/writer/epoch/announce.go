package epoch

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A node counts a writer as live while a connection that named it is open, and the
// command line fences no live writer. An idle writer must therefore repeat its Fence
// on each new connection.

// announcementInterval is the time between two checks for a new connection.
const announcementInterval = 200 * time.Millisecond

// ScheduleAnnouncement announces the open writers to id once it is connected again.
func (r *Registry) ScheduleAnnouncement(id ring.NodeID) {
	if len(r.epochs) == 0 || slices.Contains(r.unannouncedNodes, id) {
		return
	}
	if r.unannouncedNodes = append(r.unannouncedNodes, id); len(r.unannouncedNodes) == 1 {
		r.loop.After(announcementInterval, r.announceWriters)
	}
}

func (r *Registry) announceWriters() {
	ids, current := r.unannouncedNodes, r.session.GetRing()
	r.unannouncedNodes = nil
	for _, id := range ids {
		switch node := current.FindNode(id); {
		case node == nil:
			// The node has left, and another takes over its knowledge.
			r.ScheduleAnnouncement(current.Nodes[r.loop.Random().IntN(len(current.Nodes))].ID)
		case !r.session.IsConnected(id):
			if node.State.IsRunning() {
				r.session.Connect(id)
			}
			r.ScheduleAnnouncement(id)
		default:
			r.repeatFences(id)
		}
	}
}
