package paxos

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A request of record.NamelessWriter needs no fence, and can write only an unowned record over an unowned one.
// For example, its phase 1 of a key of zone-1 gets no promise, as that of any other name does, and it cannot force one.

// admitRequest is admitWriter for a phase 1 or a phase 2. A standby takes only those of its follower, and no other cluster takes these.
func (v *Voter) admitRequest(writer record.Writer) wire.Status {
	switch current := v.node.Ring; {
	case current != nil && current.Standby.IsFollowing && (!writer.IsFollower() || current.Standby.FirstGeneration == 0):
		// Clients refuse such writes themselves, so the sender has a later ring.
		return wire.StatusUnavailable
	case current != nil && !current.Standby.IsFollowing && writer.IsFollower():
		return wire.StatusFenced
	case writer == record.NamelessWriter:
		return wire.StatusOK
	}
	return v.admitWriter(writer)
}

func isValidPrepare(request *wire.Prepare) bool {
	return request.Writer != record.NamelessWriter || !request.NeedsGap && (request.Mode == record.AcquireExplicit || request.Mode == record.AcquireAbsent)
}

func isValidNamelessWrite(request *wire.Write) bool {
	return request.Record.Owner == record.Writer{} && request.Record.Lineage.Author == 0 && len(request.Members) == 0
}

// sendPrepareReply lets other messages overtake a reply with a large value.
func (v *Voter) sendPrepareReply(connection eventloop.Connection, reply *wire.PrepareReply) {
	if v.needsStaging(reply.Value) {
		connection.SendBulk(reply)
	} else {
		connection.Send(reply)
	}
}

// sendRefusal sends reply, which has no promise. A nameless writer, which reports the record to its caller, also gets its value.
func (v *Voter) sendRefusal(connection eventloop.Connection, request *wire.Prepare, reply *wire.PrepareReply) {
	if request.Writer != record.NamelessWriter || !request.NeedsValue || reply.Status != wire.StatusNotOwner || reply.Newest.ValueLength == 0 {
		connection.Send(reply)
		return
	}
	v.readRecord(record.Record{Key: request.Key, Header: reply.Newest}, func(saved record.Record, err error) {
		if reply.Value = saved.Value; err != nil {
			reply.Status = wire.StatusUnavailable
		}
		v.sendPrepareReply(connection, reply)
	})
}
