package leaderclient

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// renewalBatchesPerHeartbeat is about how many batches all nodes together send the leader in a heartbeat interval, at most.
	renewalBatchesPerHeartbeat = 5000
	// A batch with maxBatchWriters is sent at once.
	maxBatchWriters = 4096
	// maxUnansweredWriters limits the renewals that wait on one node. They stay under the limit of the link's send queue.
	maxUnansweredWriters = 1 << 17
)

// renewalQueue joins the renewals of a node's clients into batches for the leader. It holds none for a later
// leader, which restarts every lease.
type renewalQueue struct {
	config *Config
	client *Client
	task   *eventloop.Task
	// unsent is the next batch. sent has the unanswered ones, by their request IDs.
	unsent renewalBatch
	sent   map[uint64]renewalBatch
	// writerCount counts the writers of all those batches.
	writerCount int
	lastID      uint64
	sentAt      time.Duration
}

type renewalBatch struct {
	// writers has those of each of requests, in order.
	writers  []record.Writer
	requests []renewalRequest
}

type renewalRequest struct {
	connection  eventloop.Connection
	id          uint64
	writerCount int
}

// ForwardRenewal answers a client's request on connection once the leader has, or at once if the node has no session with one.
func (c *Client) ForwardRenewal(connection eventloop.Connection, request *wire.RenewLeases) {
	q, current := c.renewals, c.config.Host.GetRing()
	status := wire.StatusUnavailable
	switch {
	case len(request.Writers) == 0 || len(request.Writers) > wire.MaxRenewedWriters ||
		slices.ContainsFunc(request.Writers, func(writer record.Writer) bool { return len(writer.Name) > record.MaxWriterNameBytes }):
		status = wire.StatusInvalid
	case current == nil || c.GetLeaderAddress() == "" || c.link.connection.GetFormatVersion() < wire.FormatVersion6:
	case q.writerCount >= maxUnansweredWriters:
		status = wire.StatusOverloaded
	default:
		q.writerCount += len(request.Writers)
		q.unsent.writers = append(q.unsent.writers, request.Writers...)
		q.unsent.requests = append(q.unsent.requests, renewalRequest{connection, request.RequestID, len(request.Writers)})
		now, interval := c.config.Loop.Now(), c.config.GetHeartbeatInterval()*time.Duration(len(current.Nodes))/renewalBatchesPerHeartbeat
		if len(q.unsent.writers) >= maxBatchWriters {
			q.sendBatch()
		} else {
			q.task.RunAt(min(q.sentAt+interval, now+min(request.MaxDelay, interval)))
		}
		return
	}
	connection.Send(&wire.RenewLeasesReply{RequestID: request.RequestID, Status: status})
}

func (q *renewalQueue) sendBatch() {
	if len(q.unsent.requests) > 0 {
		q.lastID++
		q.client.link.connection.Send(&wire.ForwardedRenewals{RenewLeases: wire.RenewLeases{RequestID: q.lastID, Writers: q.unsent.writers}})
		q.sent[q.lastID], q.unsent, q.sentAt = q.unsent, renewalBatch{}, q.config.Loop.Now()
	}
}

// handleReply passes each client its part of the leader's reply.
func (q *renewalQueue) handleReply(reply *wire.RenewLeasesReply) {
	batch := q.sent[reply.RequestID]
	delete(q.sent, reply.RequestID)
	q.answerBatch(batch, reply)
}

func (q *renewalQueue) answerBatch(batch renewalBatch, reply *wire.RenewLeasesReply) {
	q.writerCount -= len(batch.writers)
	statuses := map[record.Writer]wire.Status{}
	for _, writer := range reply.EndedWriters {
		statuses[writer] = wire.StatusFenced
	}
	for _, writer := range reply.UnknownWriters {
		statuses[writer] = wire.StatusUnavailable
	}
	for _, request := range batch.requests {
		answer := &wire.RenewLeasesReply{RequestID: request.id, Status: reply.Status}
		for _, writer := range batch.writers[:request.writerCount] {
			if status, isListed := statuses[writer]; status == wire.StatusFenced {
				answer.EndedWriters = append(answer.EndedWriters, writer)
			} else if isListed {
				answer.Status = status
			}
		}
		batch.writers = batch.writers[request.writerCount:]
		request.connection.Send(answer)
	}
}

// failBatches follows the end of the link.
func (q *renewalQueue) failBatches() {
	failure := &wire.RenewLeasesReply{Status: wire.StatusUnavailable}
	for _, id := range slices.Sorted(maps.Keys(q.sent)) {
		q.answerBatch(q.sent[id], failure)
	}
	q.answerBatch(q.unsent, failure)
	clear(q.sent)
	q.unsent = renewalBatch{}
}
