package origin

import (
	"bytes"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A busy owner preempts every acquisition that has a client's round trip between its phases. The acquirer then asks an origin
// to run both, as its client, and the owner waits only for a round between nodes. See journal/decisions/forced-acquisition.md.
//
// Example: zone-1 puts a key every 20 ms in generation 7, and zone-2 is 700 ms away. Zone-2 reads the generation, and sends
// it in a ForceAcquire. The origin prepares generation 8, and saves the newest value with zone-2 as its owner.

// maxForcedBytes bounds the cost of the forcedAcquisitions under way.
const maxForcedBytes = 4 * record.MaxCommitBytes

// forcedAcquisition is the origin's state for one wire.ForceAcquire.
type forcedAcquisition struct {
	origin    *Origin
	client    eventloop.Connection
	request   *wire.ForceAcquire
	costBytes int
	// records has the new record of each member whose phase 1 has succeeded. status is the status of a failed member, or StatusOK.
	records        []record.Record
	remainingCount int
	status         wire.Status
}

// localConnection passes the reply to a request of this node to onReply.
type localConnection struct {
	eventloop.Connection
	onReply func(wire.Message)
}

func (c *localConnection) Send(reply wire.Message)     { c.onReply(reply) }
func (c *localConnection) SendBulk(reply wire.Message) { c.onReply(reply) }

// HandleForceAcquire runs both phases for a writer.
func (o *Origin) HandleForceAcquire(connection eventloop.Connection, request *wire.ForceAcquire) {
	a := &forcedAcquisition{origin: o, client: connection, request: request, remainingCount: len(request.Members)}
	status := a.checkRequest()
	if o.forcedBytes += a.costBytes; status != wire.StatusOK {
		a.finish(status)
		return
	}
	a.records = make([]record.Record, len(request.Members))
	for index, member := range request.Members {
		prepare := &wire.Prepare{
			Incarnation: request.Incarnation, Key: member.Key, Writer: request.Writer, Mode: record.AcquireForce,
			NeedsValue: true, NeedsSaved: len(request.Members) > 1, HasPriority: true,
		}
		o.HandlePrepare(&localConnection{connection, func(reply wire.Message) { a.handlePrepared(index, reply.(*wire.PrepareReply)) }}, prepare)
	}
}

// checkRequest sets costBytes. It refuses an outdated request without a promise, which would preempt the owner.
func (a *forcedAcquisition) checkRequest() wire.Status {
	o, members := a.origin, a.request.Members
	if len(members) == 0 || len(members) > record.MaxCommitKeys {
		return wire.StatusInvalid
	}
	if a.isOverdue() {
		return wire.StatusPreempted
	}
	for _, member := range members {
		held, _ := o.store.Get(member.Key)
		if held.Saved.GetOriginalGeneration() > member.Generation {
			return wire.StatusPreempted
		}
		a.costBytes += exchange.ProposalHeaderBytes + len(member.Key) + int(held.GetNewest().ValueLength)
	}
	if o.forcedBytes+a.costBytes > maxForcedBytes {
		return wire.StatusOverloaded
	}
	return wire.StatusOK
}

// isOverdue reports whether the caller may have given up. A phase 1 that ends now could return a write that the owner has made since.
func (a *forcedAcquisition) isOverdue() bool {
	return a.request.Deadline != 0 && a.origin.node.Loop.Now() >= a.request.Deadline
}

func (a *forcedAcquisition) handlePrepared(index int, reply *wire.PrepareReply) {
	member, newest := a.request.Members[index], &reply.Newest
	switch {
	case reply.Status != wire.StatusOK:
		a.status = reply.Status
	case newest.GetOriginalGeneration() != member.Generation || newest.IsEphemeral && !a.request.HasLease:
		a.status = wire.StatusPreempted
	default:
		a.records[index] = a.newRecord(member.Key, reply)
	}
	switch a.remainingCount--; {
	case a.remainingCount > 0:
	case a.status != wire.StatusOK:
		a.finish(a.status)
	case a.isOverdue():
		a.finish(wire.StatusPreempted)
	default:
		a.writeRecords()
	}
}

// newRecord returns the newest record of reply under its generation, with the writer as its owner.
func (a *forcedAcquisition) newRecord(key string, reply *wire.PrepareReply) record.Record {
	newest, acquired := &reply.Newest, record.Record{Key: key, Header: record.Header{Deleted: true}}
	if newest.IsLive() {
		acquired.Header, acquired.Value = newest.WithoutLink(), bytes.Clone(reply.Value)
	}
	acquired.Version, acquired.Owner = record.Version{Generation: reply.Generation, Counter: 1}, a.request.Writer
	acquired.Lineage = record.Lineage{FormerOwners: newest.GetNextFormerOwners(a.request.Writer.Name)}
	if a.origin.node.Ring.FormatVersion >= wire.FormatVersion6 {
		// The writer may own some keys of a group already.
		acquired.Lineage.SetOwnedSince(newest.GetNextOwnedSince(a.request.Writer.Name, reply.Generation))
	}
	if acquired.Transactional = newest.Transactional || len(a.records) > 1; acquired.Transactional {
		acquired.Chain = &record.IntentChain{Previous: newest.Version, WasAbsent: newest.IsPurgeable()}
	}
	return acquired
}

func (a *forcedAcquisition) writeRecords() {
	if len(a.records) > 1 && wire.FitCommitSize(a.records) > record.MaxCommitBytes {
		// The values have grown since the writer's phase 1, whose repetition reports their size.
		a.finish(wire.StatusPreempted)
		return
	}
	for index := 0; len(a.records) > 1 && index < len(a.records); index++ {
		chain, next := a.records[index].Chain, &a.records[(index+1)%len(a.records)]
		chain.NextKey, chain.NextVersion = next.Key, next.Version
	}
	write := &wire.Write{Incarnation: a.request.Incarnation, Writer: a.request.Writer, Record: a.records[0], Members: a.records[1:]}
	a.origin.HandleWrite(&localConnection{a.client, func(reply wire.Message) { a.finish(reply.(*wire.WriteReply).Status) }}, write)
}

func (a *forcedAcquisition) finish(status wire.Status) {
	a.origin.forcedBytes -= a.costBytes
	invariant.Check(a.origin.forcedBytes >= 0, "forcedBytes is %d", a.origin.forcedBytes)
	for index := range a.records {
		a.origin.reservations.EndReservation(a.request.Members[index].Key, a.request.Writer)
	}
	reply := &wire.ForceAcquireReply{RequestID: a.request.RequestID, Status: status}
	if status == wire.StatusOK {
		reply.Records = a.records
	}
	if a.origin.stager.NeedsStaging(wire.CountRecordBytes(reply.Records)) {
		a.client.SendBulk(reply)
	} else {
		a.client.Send(reply)
	}
}
