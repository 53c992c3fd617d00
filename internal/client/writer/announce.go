package writer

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

// scheduleAnnouncement announces the open writers to id once it is connected again.
func (d *Dispatcher) scheduleAnnouncement(id ring.NodeID) {
	if len(d.writers) == 0 || slices.Contains(d.unannouncedNodes, id) {
		return
	}
	if d.unannouncedNodes = append(d.unannouncedNodes, id); len(d.unannouncedNodes) == 1 {
		d.loop.After(announcementInterval, d.announceWriters)
	}
}

func (d *Dispatcher) announceWriters() {
	ids, current := d.unannouncedNodes, d.session.GetRing()
	d.unannouncedNodes = nil
	for _, id := range ids {
		switch node := current.FindNode(id); {
		case node == nil:
			// The node has left, and another takes over its knowledge.
			d.scheduleAnnouncement(current.Nodes[d.loop.Random().IntN(len(current.Nodes))].ID)
		case !d.session.IsConnected(id):
			if node.State.IsRunning() {
				d.session.Connect(id)
			}
			d.scheduleAnnouncement(id)
		default:
			d.repeatFences(id)
		}
	}
}
