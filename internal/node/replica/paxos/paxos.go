// Package paxos is the write path. Each key is a Paxos register whose leader is the key's owner.
//
// A write enters at an origin (writer_requests.go), which appends and proposes it (proposal.go).
// One Exchange for each batch (exchange.go) takes it to the other voters (vote.go). It is saved
// once any two voters hold it durably, which the origin learns from votes and the others as in inbox.go.
package paxos

import (
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// maxKeptCapacity covers the records in flight at a saturated node.
const maxKeptCapacity = 8192

// keepCapacity keeps queue from shrinking now and growing again in the next batch.
func keepCapacity[T any](queue *deque.Deque[T]) { queue.SetBaseCap(min(queue.Cap(), maxKeptCapacity)) }

// Config holds a Voter's environment and tuning. See replica.Config.
type Config struct {
	Node *role.Node
	// RunBarrier is replica.Replica.RunBarrier.
	RunBarrier func(slot ring.Slot, done func(isCompleted bool))
	// IsFullyFenced is replica.Host.IsFullyFenced.
	IsFullyFenced func(owner record.Writer, isFenced bool) bool

	// PromiseTimeout is the least age at which an open promise is settled without a listing.
	PromiseTimeout time.Duration

	RequestTimeout, RecoveryDelay          time.Duration
	BatchKeyCount, CreditBytes, StageBytes int
}

// Stats holds counters since the start of the process, and two gauges.
type Stats struct {
	// WritesSaved and Prepares count the proposals that this node originated and completed.
	WritesSaved, Prepares uint64
	// SaveLatency holds the time from append to saved of WritesSaved.
	SaveLatency latency.Histogram
	// WritesRefused counts the writes that this node did not append.
	WritesRefused uint64
	// Recoveries counts the pending records and open promises that this node began to settle.
	Recoveries uint64
	// Expiries counts the keys that this node deleted for their TTL or their ephemeral owner.
	Expiries uint64
	// CommitsCompleted and CommitsAborted count the interrupted commits whose outcome this node began to write.
	CommitsCompleted, CommitsAborted uint64
	// OpenProposals is the number of proposals that wait for a quorum.
	OpenProposals int
	// OverdueKeys is the number of keys, in the ranges in which this node votes, that were due to expire OverdueDelay ago.
	OverdueKeys int
}

// Voter is a node's proposer and acceptor, for all its ranges.
type Voter struct {
	config Config
	node   *role.Node
	loop   eventloop.Loop
	store  *storage.Store
	stats  Stats

	ranges []*rangeState
	// channels has one element for each neighbor whose link is open.
	channels []*channel
	writers  writerTable

	proposals proposalTable
	// Proposals up to syncingID are covered by a Sync, and those up to durableID are durable.
	syncingID, durableID uint64
	openProposalBytes    int
	reply                wire.WriteReply
	recoveringKeys       map[string]bool
	reservations         reservations
	// forcedBytes is the cost of the forcedAcquisitions under way.
	forcedBytes int
	commits     commitState
	expirer     expirer
	stages      stageQueue

	inboxes []*inbox
	// unsyncedVotes is in order of creation. No Sync covers the last newVoteCount yet.
	unsyncedVotes deque.Deque[unsyncedVote]
	newVoteCount  int
	sources       sourceTable

	isFlushScheduled            bool
	flushCallback, syncCallback func()
	// syncs holds each Sync that has not ended.
	syncs        deque.Deque[syncPoint]
	proposalTime latency.Peak
	// lastTick is the time of the last call of HandleTick, and lastSave its value at the last saved write.
	lastTick, lastSave time.Duration
}

// rangeState is the write path's state for one range epoch.
type rangeState struct {
	*role.Range
	// outboxes has one element for each of OtherVoters.
	outboxes []*outbox
	// proposed is the records and promises that this node has proposed.
	proposed wire.ProposalRun
	// This node was number rank of reachableCount voters at the last step of expiry.
	reachableCount, rank uint32
	// expiries collects the next batch, during one step of expiry.
	expiries expiryBatch
	// recoveryBackoffs has only keys that had a pending record, an open promise or another voter's recovery, at the last tick.
	recoveryBackoffs map[string]recoveryBackoff
	promises         promiseSettler
}

// outbox holds the proposals of one range that one voter has not been sent.
type outbox struct {
	peer *peer.Peer
	// isSubscribed says that the voter has pulled this range epoch on its present link.
	isSubscribed bool
	proposals    deque.Deque[*proposal]
}

// New returns a Voter with no range.
func New(config Config) *Voter {
	v := &Voter{
		config: config, node: config.Node, loop: config.Node.Loop, store: config.Node.Store,
		recoveringKeys: map[string]bool{}, lastTick: config.Node.Loop.Now(),
		reservations: reservations{},
	}
	v.proposalTime.Window, v.stages.buffers.MaxBytes = config.RequestTimeout, maxIdleStageBytes
	v.flushCallback, v.syncCallback = v.flushBatch, v.handleSync
	v.loadWriterEpochs()
	return v
}

// GetStats returns the current counters.
func (v *Voter) GetStats() Stats { return v.stats }

// GetSaveLatency returns Stats.SaveLatency. The caller must not change it.
func (v *Voter) GetSaveLatency() *latency.Histogram { return &v.stats.SaveLatency }

// HasClientWrites reports whether this node has recently saved a write, in any range.
func (v *Voter) HasClientWrites() bool {
	return v.lastSave != 0 && v.loop.Now()-v.lastSave < v.config.RequestTimeout
}

// HandleRanges adopts the ranges of the node.
func (v *Voter) HandleRanges() {
	for _, state := range v.ranges {
		if state.IsClosed {
			state.promises.endWaiters(math.MaxInt64, wire.StatusWrongNode)
		}
	}
	role.UpdateStates(&v.ranges, v.node.Ranges, func(current *role.Range) *rangeState {
		state := &rangeState{Range: current, proposed: wire.ProposalRun{LogEpoch: v.store.GetHead().LogEpoch}}
		state.promises.start = v.loop.Now()
		for _, neighbor := range current.OtherVoters {
			state.outboxes = append(state.outboxes, &outbox{peer: neighbor})
		}
		return state
	})
	v.restartProposals()
}

// HandleOpen starts the write path on the new link of neighbor.
func (v *Voter) HandleOpen(neighbor *peer.Peer) {
	v.channels = append(v.channels, &channel{
		peer: neighbor, link: neighbor.Link, stages: channelStages{unconfirmedBytes: map[uint64]int{}, heldValues: map[uint64][]byte{}},
	})
	v.sendWriterEpochs(neighbor)
}

// HandleDisconnect forgets what was queued for neighbor, which fetches it after its next pull.
func (v *Voter) HandleDisconnect(neighbor *peer.Peer) {
	v.channels = slices.DeleteFunc(v.channels, func(c *channel) bool { return c.peer == neighbor })
	for _, state := range v.ranges {
		if queue := state.findOutbox(neighbor); queue != nil {
			for queue.isSubscribed = false; queue.proposals.Len() > 0; {
				v.proposals.recycleIfUnused(queue.takeProposal())
			}
		}
	}
}

// Subscribe sends neighbor, from now on, each proposal of a range that it has pulled. A promise of this batch leaves
// at once, since a voter that had it from the pull's reply would refuse it.
func (v *Voter) Subscribe(pulled *role.Range, neighbor *peer.Peer) {
	queue, c := role.FindEpoch(v.ranges, pulled.Epoch).findOutbox(neighbor), v.findChannel(neighbor)
	if !queue.isSubscribed {
		queue.isSubscribed = true
		v.scheduleFlush()
	}
	if c.usedCreditBytes < v.getCreditBytes() && queue.proposals.Index(func(p *proposal) bool { return p.Promise != 0 }) >= 0 {
		v.sendProposals(c, queue)
		v.sendExchange(c)
	}
}

// HandleTick runs the timeouts of proposals and pending records. wasPaused says that the process has not run for a while.
func (v *Voter) HandleTick(now time.Duration, wasPaused bool) {
	v.lastTick = now
	if wasPaused {
		// The samples measure the pause, not the disk or the network.
		v.proposalTime.Reset()
	}
	v.advanceStages()
	v.expireInboxes(now)
	v.expireProposals(now)
	v.reservations.removeExpired(now)
	for _, state := range v.ranges {
		v.recoverRecords(state, now)
		v.settlePromises(state, now)
	}
	v.expireKeys(now)
}

// canVote is role.Range.CanVote for a state that may be nil.
func (state *rangeState) canVote() bool { return state != nil && state.CanVote() }

func (state *rangeState) findOutbox(neighbor *peer.Peer) *outbox {
	for _, queue := range state.outboxes {
		if queue.peer == neighbor {
			return queue
		}
	}
	return nil
}
