package sim

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The faults in this file delay chosen messages. Each holds open a window that is
// otherwise a few round trips long, and that independent faults would rarely meet.

type messageFilter func(from, to string, message wire.Message) bool

func isReplicationMessage(message wire.Message) bool { return message.Kind().IsReplication() }

// addHold stalls each connection at its first message that filter accepts.
func (f *injector) addHold(name string, duration time.Duration, filter messageFilter) {
	f.holds = append(f.holds, &filter)
	f.HoldMessages(f.isHeld)
	f.addFault("hold of "+name, duration, func() {
		f.holds = slices.DeleteFunc(f.holds, func(other *messageFilter) bool { return other == &filter })
		f.HoldMessages(f.isHeld)
	})
}

func (f *injector) isHeld(from, to string, message wire.Message) bool {
	return slices.ContainsFunc(f.holds, func(filter *messageFilter) bool { return (*filter)(from, to, wire.Unwrap(message)) })
}

// holdMessageKind delays one step of the protocol at target, while the others go on.
func (f *injector) holdMessageKind(target *machine) {
	if len(f.seenKinds) == 0 {
		return
	}
	kind, isInbound := pickElement(f.random, f.seenKinds...), f.random.IntN(2) == 0
	f.addHold("one message kind at "+target.address, f.drawFaultDuration(), func(from, to string, message wire.Message) bool {
		return message.Kind() == kind && (isInbound && to == target.address || !isInbound && from == target.address)
	})
}

// holdClientWrites separates a client's phase 1 from its phase 2, or a write from its reply.
func (f *injector) holdClientWrites(*machine) {
	address := pickElement(f.random, f.listClients()...).address
	kind := pickElement(f.random, (*wire.Write).Kind(nil), (*wire.WriteReply).Kind(nil))
	f.addHold("the writes of "+address, 2*f.drawFaultDuration(), func(from, to string, message wire.Message) bool {
		return message.Kind() == kind && (from == address || to == address)
	})
}

// loseWriteReplies withholds the replies to the phase 2 of cl for duration, and then drops them with its connections.
func (f *injector) loseWriteReplies(cl *client, duration time.Duration) {
	f.After(duration, func() {
		if !f.isStopped {
			cl.process.ResetConnections("")
		}
	})
	f.addHold("the write replies to "+cl.address, duration+millisecond, func(_, to string, message wire.Message) bool {
		_, isWriteReply := message.(*wire.WriteReply)
		return isWriteReply && to == cl.address
	})
}

// restartOwnerBehindPartition opens a writer's name again, while the old process
// reaches only target and target hears only from it.
func (f *injector) restartOwnerBehindPartition(target *machine) {
	clients := f.listClients()
	predecessor, successor := pickElement(f.random, clients...), pickElement(f.random, clients...)
	if predecessor == successor || predecessor.writer == nil {
		return
	}
	f.addHold("the messages of a restarted owner at "+target.address, 2*f.drawFaultDuration(), func(from, to string, message wire.Message) bool {
		if from == predecessor.address {
			return to != target.address
		}
		return to == target.address && (from == successor.address || isReplicationMessage(message))
	})
	restartOwner(successor, predecessor.writer.GetIdentity().Name)
}

// prolongVoterChange stops the controller in the middle of a change, and soon after
// stops replication to one member of the range.
func (f *injector) prolongVoterChange(placement *ring.Range) {
	members := slices.Concat(placement.Voters, placement.Previous)
	if placement.Joining != 0 {
		members = append(members, placement.Joining, placement.Joining, placement.Joining)
	}
	member := f.ring.FindNode(pickElement(f.random, members...))
	if !f.isEnabled() || member == nil {
		return
	}
	duration, address := drawDuration(f.random, 0, 2*f.settings.faultDuration), f.findMachineByID(member.ID).address
	f.addHold("the controller", duration, func(_, _ string, message wire.Message) bool {
		isRaft := message.Kind().IsRaft()
		return isRaft
	})
	f.After(drawDuration(f.random, 0, duration/4), func() {
		if f.isEnabled() {
			f.addHold("replication to "+address, drawDuration(f.random, duration/2, 2*duration), func(_, to string, message wire.Message) bool {
				return to == address && isReplicationMessage(message)
			})
		}
	})
}
