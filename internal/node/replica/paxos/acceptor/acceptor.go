// Package acceptor votes on the proposals of other origins, and learns which of the records that it has accepted are saved.
//
// A vote leaves only after the sync that covers it. For example, B appends A's proposal 7, syncs, and then sends its vote to A
// and its durable run to C. B marks 7 saved once A or C reports it durable too.
package acceptor

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/reservation"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Config holds the modules that an Acceptor uses, and its tuning.
type Config struct {
	Node         *role.Node
	Channels     *exchange.Set
	Registers    *register.Store
	Fences       *fence.Table
	Reservations *reservation.Table
	Stager       *staging.Stager
	// OnRecoveryPromise reports a promise for key to another voter that is settling it.
	OnRecoveryPromise func(state *role.Range, key string)
	RequestTimeout    time.Duration
}

// Acceptor holds a node's unsent votes and its accepted records, for all its ranges.
type Acceptor struct {
	config       Config
	node         *role.Node
	loop         eventloop.Loop
	store        *storage.Store
	channels     *exchange.Set
	registers    *register.Store
	fences       *fence.Table
	reservations *reservation.Table
	stager       *staging.Stager

	ranges  []*role.Range
	inboxes []*inbox
	// unsyncedVotes is in order of creation. No Sync covers the last newVoteCount yet.
	unsyncedVotes deque.Deque[unsyncedVote]
	newVoteCount  int
	// lastTick is the time of the last call of HandleTick.
	lastTick time.Duration
}

// New returns an Acceptor with no range.
func New(config Config) *Acceptor {
	node := config.Node
	return &Acceptor{
		config: config, node: node, loop: node.Loop, store: node.Store, channels: config.Channels, registers: config.Registers,
		fences: config.Fences, reservations: config.Reservations, stager: config.Stager, lastTick: node.Loop.Now(),
	}
}

// HandleRanges adopts the ranges of the node.
func (a *Acceptor) HandleRanges() { a.ranges = a.node.Ranges }

// HandleTick runs the timeouts of the inboxes.
func (a *Acceptor) HandleTick(now time.Duration) {
	a.lastTick = now
	a.expireInboxes(now)
}

// HandleExchange votes on the proposals of the neighbor of c, and applies what that neighbor has synced. stages holds its staged values.
func (a *Acceptor) HandleExchange(c *exchange.Channel, stages *staging.Link, message *wire.Exchange) {
	var takenValues [][]byte
	for index := range message.Proposals {
		if received := &message.Proposals[index]; received.StageID != 0 {
			takenValues = append(takenValues, stages.FillProposal(received))
		}
	}
	if len(message.Proposals) == 0 || c.Anchors.IsIdle() && !wire.OmitsAnchors(message.ListRecords) {
		a.handleProposals(c, message)
		a.handleDurability(message)
		a.returnBuffers(takenValues)
		return
	}
	// Earlier records need not wait for the disk reads.
	a.handleDurability(message)
	retained := wire.Retain(message)
	c.Anchors.AddTask(retained.ListRecords, func(bool) {
		if c.IsOpen() {
			a.handleProposals(c, retained)
			a.handleDurability(retained)
		}
		a.returnBuffers(takenValues)
	})
}

// handleDurability applies what the sender of message has synced. A repetition is harmless.
func (a *Acceptor) handleDurability(message *wire.Exchange) {
	a.handleOriginDurable(message.Durable.LogEpoch, message.DurableID)
	for _, run := range message.DurableRuns {
		a.handleDurableRun(run)
	}
}

func (a *Acceptor) returnBuffers(takenValues [][]byte) {
	for _, staged := range takenValues {
		a.stager.ReturnBuffer(staged)
	}
}

// unsyncedVote is a vote that is sent once the log is durable.
type unsyncedVote struct {
	wire.Vote
	channel     *exchange.Channel
	creditBytes int
	// inbox is set for an accepted record, which belongs to the run that starts at runFirstID.
	inbox      *inbox
	runFirstID uint64
	// earlierCount accepted records with the IDs directly before ID share the vote.
	earlierCount uint64
}

// mergeVote makes vote include previous, and reports whether it could.
func (vote *unsyncedVote) mergeVote(previous *unsyncedVote) bool {
	if vote.inbox == nil || vote.inbox != previous.inbox || vote.ID != previous.ID+1 {
		return false
	}
	vote.creditBytes, vote.earlierCount = vote.creditBytes+previous.creditBytes, previous.earlierCount+1
	return true
}

// queueVote ignores the zero vote.
func (a *Acceptor) queueVote(vote unsyncedVote) {
	if vote.channel == nil {
		return
	}
	a.unsyncedVotes.PushBack(vote)
	a.newVoteCount++
	a.channels.ScheduleFlush()
}

// StartSync returns the number of votes that no earlier call has counted. The caller must sync the log, and then pass it to SendVotes.
func (a *Acceptor) StartSync() (voteCount int) {
	exchange.KeepCapacity(&a.unsyncedVotes)
	voteCount, a.newVoteCount = a.newVoteCount, 0
	return voteCount
}

// SendVotes sends the oldest voteCount votes, which are now durable, and exposes what they have saved.
func (a *Acceptor) SendVotes(voteCount int) {
	syncingCount := a.unsyncedVotes.Len() - a.newVoteCount
	invariant.Check(voteCount <= syncingCount, "%d votes are durable, but syncs cover only %d", voteCount, syncingCount)
	for range voteCount {
		vote := a.unsyncedVotes.PopFront()
		if vote.inbox != nil {
			vote.inbox.durable = wire.ProposalRun{LogEpoch: vote.inbox.accepted.LogEpoch, FirstID: vote.runFirstID, LastID: vote.ID}
		}
		c := vote.channel
		c.GrantCredit(vote.creditBytes)
		if vote.NewestRecord != nil && a.stager.NeedsStaging(len(vote.NewestRecord.Value)) {
			c.Link.SendBulk(&wire.BulkVote{Vote: vote.Vote})
		} else {
			c.AddVotes(&vote.Vote, vote.earlierCount)
		}
	}
	for _, received := range a.inboxes {
		a.markDurableSaved(received)
		a.announceDurableRun(received)
	}
}
