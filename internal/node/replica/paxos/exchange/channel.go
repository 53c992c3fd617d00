package exchange

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxExchangeBytes is the size past which an Exchange is sent at once. A neighbor votes only on a whole
// Exchange, so one that holds all open proposals would leave a slow link idle until the votes return.
const maxExchangeBytes = 32 << 10

// ProposalHeaderBytes is the credit that a proposal uses for each key, beside that key and its value.
const ProposalHeaderBytes = 128

// GetProposalBytes returns about the encoded size of sent.
func GetProposalBytes(sent *wire.Proposal) int {
	return ProposalHeaderBytes + len(sent.Record.Key) + len(sent.Record.Value) + wire.CountRecordBytes(sent.Members)
}

// GetExpiryBytes returns the credit that a batch of keys uses in each phase.
func GetExpiryBytes(keys []wire.ExpiringKey) (byteCount int) {
	for index := range keys {
		byteCount += ProposalHeaderBytes + len(keys[index].Key)
	}
	return byteCount
}

// Channel is the write path's state for one link to a neighbor.
type Channel struct {
	// Peer and Link never change. Peer.Link differs from Link once the channel is removed.
	Peer *peer.Peer
	Link *peer.Link
	// Anchors holds the neighbor's proposals, in order, while the anchors of their deltas are read.
	Anchors *storage.AnchorChecker
	set     *Set

	// outgoing collects the next Exchange, of about outgoingBytes.
	outgoing      wire.Exchange
	outgoingBytes int

	// As origin: usedCreditBytes are not yet stored by the neighbor, and it waits
	// to hear that lastSentID is durable.
	usedCreditBytes           int
	lastSentID, sentDurableID uint64
	// sentExpiries is in the order of sending, and so of the votes.
	sentExpiries deque.Deque[sentExpiries]

	syncTime time.Duration
}

// sentExpiries describes a batch that a neighbor has not answered.
type sentExpiries struct {
	proposalID uint64
	keyCount   int
}

// IsOpen reports whether the link of c is still the neighbor's.
func (c *Channel) IsOpen() bool { return c.Peer.Link == c.Link }

// GetSyncTime returns the neighbor's longest recent sync.
func (c *Channel) GetSyncTime() time.Duration { return c.syncTime }

// SetSyncTime records the wire.Exchange.SyncTime of the neighbor.
func (c *Channel) SetSyncTime(syncTime time.Duration) { c.syncTime = syncTime }

// GetProposalCredit returns the credit that proposed uses, at either end. From format version 6 it includes the anchors that the neighbor must read.
func (c *Channel) GetProposalCredit(proposed *wire.Proposal) int {
	anchorBytes := wire.CountOmittedAnchorBytes(proposed.ListRecords)
	if anchorBytes > 0 && c.Link.GetFormatVersion() >= wire.FormatVersion6 {
		return GetProposalBytes(proposed) + anchorBytes
	}
	return GetProposalBytes(proposed)
}

// HasCredit reports whether the neighbor may be sent another proposal.
func (c *Channel) HasCredit() bool { return c.usedCreditBytes < c.set.getCreditBytes() }

// ReturnCredit applies the wire.Exchange.CreditBytes of the neighbor.
func (c *Channel) ReturnCredit(byteCount int) {
	if byteCount > 0 {
		c.addUsedCredit(-byteCount)
		c.set.ScheduleFlush()
	}
}

func (c *Channel) addUsedCredit(byteCount int) {
	c.usedCreditBytes += byteCount
	c.Link.IsAwaitingVotes = c.usedCreditBytes > 0
}

// AddProposal adds a copy of proposed to the next Exchange. With a stageID, the copy names that stage in place of its values.
func (c *Channel) AddProposal(proposed *wire.Proposal, stageID uint64) {
	c.outgoing.Proposals = append(c.outgoing.Proposals, *proposed)
	sent := &c.outgoing.Proposals[len(c.outgoing.Proposals)-1]
	if stageID != 0 {
		sent.StageID, sent.Record.Value, sent.Members = stageID, nil, omitValues(proposed.Members)
	}
	c.addUsedCredit(c.GetProposalCredit(proposed))
	c.lastSentID = max(c.lastSentID, proposed.ID)
	c.Peer.ExpectAnswer()
	c.addOutgoingBytes(GetProposalBytes(sent))
}

func omitValues(members []record.Record) []record.Record {
	members = slices.Clone(members)
	for index := range members {
		members[index].Value = nil
	}
	return members
}

// SendExpiries sends batch after the proposals that precede it.
func (c *Channel) SendExpiries(batch *wire.ExpiryProposal) {
	if len(c.outgoing.Proposals) > 0 {
		c.SendExchange()
	}
	c.Link.Send(batch)
	c.sentExpiries.PushBack(sentExpiries{batch.ID, len(batch.Keys)})
	c.addUsedCredit(GetExpiryBytes(batch.Keys))
	// Only a later Exchange tells the neighbor that the batch is durable.
	c.lastSentID, c.sentDurableID = max(c.lastSentID, batch.ID), min(c.sentDurableID, batch.ID-1)
	c.Peer.ExpectAnswer()
}

// EndExpiries ends the batch of proposalID, on which the neighbor has voted. It ignores the ID of any other proposal.
func (c *Channel) EndExpiries(proposalID uint64) {
	if c.sentExpiries.Len() > 0 && c.sentExpiries.Front().proposalID == proposalID {
		c.sentExpiries.PopFront()
	}
}

// CountOpenExpiries returns the number of keys in the batches on which the neighbor has not voted.
func (c *Channel) CountOpenExpiries() (keyCount int) {
	for sent := range c.sentExpiries.Iter() {
		keyCount += sent.keyCount
	}
	return keyCount
}

// GrantCredit returns byteCount of credit to the neighbor, with the next Exchange.
func (c *Channel) GrantCredit(byteCount int) { c.outgoing.CreditBytes += byteCount }

// AddVotes adds vote to the next Exchange, after acceptances of the earlierCount IDs that directly precede vote.ID.
func (c *Channel) AddVotes(vote *wire.Vote, earlierCount uint64) {
	for id := vote.ID - earlierCount; id < vote.ID; id++ {
		c.outgoing.Votes = append(c.outgoing.Votes, wire.Vote{ID: id, IsAccepted: true})
	}
	c.outgoing.Votes = append(c.outgoing.Votes, *vote)
	if vote.NewestRecord != nil {
		c.addOutgoingBytes(len(vote.NewestRecord.Value))
	}
}

// AddDurableRun adds run to the next Exchange.
func (c *Channel) AddDurableRun(run wire.RangeRun) {
	c.outgoing.DurableRuns = append(c.outgoing.DurableRuns, run)
}

// ConfirmStage tells the neighbor that this node holds its value with stageID.
func (c *Channel) ConfirmStage(stageID uint64) {
	c.outgoing.HeldStageIDs = append(c.outgoing.HeldStageIDs, stageID)
	c.set.ScheduleFlush()
}

// ReleaseStage tells the neighbor to free this node's value with stageID.
func (c *Channel) ReleaseStage(stageID uint64) {
	c.outgoing.ReleasedStageIDs = append(c.outgoing.ReleasedStageIDs, stageID)
	c.set.ScheduleFlush()
}

func (c *Channel) addOutgoingBytes(byteCount int) {
	if c.outgoingBytes += byteCount; c.outgoingBytes >= maxExchangeBytes {
		c.SendExchange()
	}
}

// SendIfChanged sends the next Exchange unless it would tell the neighbor nothing. For example, an empty one
// leaves if the neighbor was sent proposal 7 and the durable ID 6, and 7 is now durable here.
func (c *Channel) SendIfChanged() {
	if !c.outgoing.IsEmpty() || min(c.lastSentID, c.set.config.GetDurableID()) > c.sentDurableID {
		c.SendExchange()
	}
}

// SendExchange sends the next Exchange at once.
func (c *Channel) SendExchange() {
	outgoing, node, durableID := &c.outgoing, c.set.node, c.set.config.GetDurableID()
	invariant.Check(durableID >= c.sentDurableID, "the durable ID fell from %d to %d", c.sentDurableID, durableID)
	outgoing.DurableID, outgoing.Durable, outgoing.SyncTime = durableID, node.Store.GetDurable(), node.Disk.GetSyncTime(node.Loop.Now())
	c.Link.Send(outgoing)
	clear(outgoing.Proposals)
	clear(outgoing.Votes)
	*outgoing = wire.Exchange{Proposals: outgoing.Proposals[:0], Votes: outgoing.Votes[:0], DurableRuns: outgoing.DurableRuns[:0]}
	c.outgoingBytes, c.sentDurableID = 0, durableID
}
