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
// So one is sent in slices of sliceLength clients. See journal/decisions/failover.md and many-clients.md.
const (
	sliceLength, sliceInterval = 32, time.Millisecond
	// A broadcast is urgent for its first maxUrgentRecipients. The others get no hint, since their own timeouts would end sooner, and
	// a ring version after each slowSliceInterval. Each node starts at a random client, so most have heard from another by then.
	maxUrgentRecipients, slowSliceInterval = 1024, 8 * time.Millisecond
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
	sentCount  int
	nextTime   time.Duration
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
	// A relay announces each ring to its clients once, instead of once for each node. It also chooses their sources, so only it needs a hint.
	recipients := slices.DeleteFunc(slices.Concat(connections[first:], connections[:first]), channel.IsChannel)
	if subject != 0 {
		recipients = recipients[:min(len(recipients), maxUrgentRecipients)]
	}
	b.broadcasts = append(b.broadcasts, broadcast{subject: subject, message: message, recipients: recipients})
	b.task.Defer()
}

func (b *broadcaster) sendSlices() {
	now := b.loop.Now()
	for index := range b.broadcasts {
		current := &b.broadcasts[index]
		if now >= current.nextTime {
			length := min(len(current.recipients), sliceLength)
			// A connection that has closed meanwhile discards the message.
			for _, connection := range current.recipients[:length] {
				connection.Send(current.message)
			}
			current.recipients, current.nextTime = current.recipients[length:], now+sliceInterval
			if current.sentCount += length; current.sentCount >= maxUrgentRecipients {
				current.nextTime = now + slowSliceInterval
			}
		}
		if len(current.recipients) > 0 {
			b.task.RunAt(current.nextTime)
		}
	}
	b.broadcasts = slices.DeleteFunc(b.broadcasts, func(current broadcast) bool { return len(current.recipients) == 0 })
}
