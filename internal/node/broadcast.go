package node

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A message to a client costs a system call, and broadcasts follow failures, when the votes of this node matter most.
// So one is sent in up to maxSliceCount slices of at least minSliceLength clients. See journal/decisions/failover.md.
const (
	sliceInterval                 = time.Millisecond
	minSliceLength, maxSliceCount = 32, 16
)

// broadcaster sends messages to all clients, in slices between which the loop does other work.
type broadcaster struct {
	loop    eventloop.Loop
	clients *clientSet
	task    *eventloop.Task
	// broadcasts has at most one element for each subject.
	broadcasts []broadcast
}

type broadcast struct {
	// subject is the node that message is about, or zero for the ring.
	subject ring.NodeID
	message wire.Message
	// recipients have not been sent message.
	recipients []eventloop.Connection
}

func newBroadcaster(loop eventloop.Loop, clients *clientSet) *broadcaster {
	b := &broadcaster{loop: loop, clients: clients}
	b.task = eventloop.NewTask(loop, b.sendSlices)
	return b
}

// start replaces any unfinished broadcast about subject. It begins at a random client, so
// that the earliest of several nodes' equal broadcasts reaches each client soon.
func (b *broadcaster) start(subject ring.NodeID, message wire.Message) {
	connections := b.clients.connections
	if len(connections) == 0 {
		return
	}
	first := b.loop.Random().IntN(len(connections))
	b.broadcasts = slices.DeleteFunc(b.broadcasts, func(other broadcast) bool { return other.subject == subject })
	recipients := slices.Concat(connections[first:], connections[:first])
	if subject == 0 {
		// A relay announces each ring to its clients once, instead of once for each node.
		recipients = slices.DeleteFunc(recipients, channel.IsChannel)
	}
	b.broadcasts = append(b.broadcasts, broadcast{subject, message, recipients})
	b.task.Defer()
}

func (b *broadcaster) sendSlices() {
	for index := range b.broadcasts {
		current := &b.broadcasts[index]
		length := min(len(current.recipients), max(minSliceLength, len(b.clients.connections)/maxSliceCount+1))
		for _, connection := range current.recipients[:length] {
			if _, isOpen := b.clients.indexes[connection]; isOpen {
				connection.Send(current.message)
			}
		}
		current.recipients = current.recipients[length:]
	}
	if b.broadcasts = slices.DeleteFunc(b.broadcasts, func(current broadcast) bool { return len(current.recipients) == 0 }); len(b.broadcasts) > 0 {
		b.task.RunAt(b.loop.Now() + sliceInterval)
	}
}
