package proposer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// isSuccessful reports whether p has its quorum.
func (pr *Proposer) isSuccessful(p *proposal) bool {
	return p.acceptedCount > 0 && p.ID <= pr.durableID || p.Promise == 0 && p.acceptedCount >= ring.QuorumSize
}

// StartSync returns the ID of the last proposal, and reports whether no earlier call has covered it. The caller must then sync the log.
func (pr *Proposer) StartSync() (lastID uint64, isNew bool) {
	lastID = pr.proposals.getLastID()
	isNew, pr.syncingID = lastID > pr.syncingID, lastID
	return lastID, isNew
}

// GetDurableID returns the ID up to which the proposals are durable here.
func (pr *Proposer) GetDurableID() uint64 { return pr.durableID }

// HandleDurable completes the accepted proposals up to lastID, which are now durable here.
func (pr *Proposer) HandleDurable(lastID uint64) {
	invariant.Check(lastID <= pr.syncingID, "proposal %d is durable, but syncs cover only %d", lastID, pr.syncingID)
	for count := 0; pr.durableID < lastID; count++ {
		if count%storage.PrefetchCount == 0 {
			pr.prefetchProposals(int(min(lastID-pr.durableID, storage.PrefetchCount)), func(index int) uint64 { return pr.durableID + 1 + uint64(index) })
		}
		pr.durableID++
		if p := pr.proposals.findProposal(pr.durableID); p != nil && p.acceptedCount > 0 {
			pr.endProposal(p, wire.StatusOK)
		}
	}
}

// HandleVotes counts the votes of the neighbor of c.
func (pr *Proposer) HandleVotes(c *exchange.Channel, received []wire.Vote) {
	for votes := range slices.Chunk(received, storage.PrefetchCount) {
		pr.prefetchProposals(len(votes), func(index int) uint64 { return votes[index].ID })
		pr.countVotes(c, votes)
	}
}

func (pr *Proposer) countVotes(c *exchange.Channel, votes []wire.Vote) {
	for _, vote := range votes {
		c.EndExpiries(vote.ID)
		p := pr.proposals.findProposal(vote.ID)
		switch {
		case p == nil:
		case vote.IsAccepted:
			p.acceptedCount++
			if p.acceptedCount == 1 {
				p.acceptorRecord, p.acceptorFloor = vote.NewestRecord, vote.GenerationFloor
			}
			if pr.isSuccessful(p) {
				pr.endProposal(p, wire.StatusOK)
			}
		case p.acceptedCount > 0:
		default:
			p.outstandingVoteCount--
			// Of two origins that refuse each other's promise, one yields. The third voter may never decide, if its disk hangs.
			// For example, nodes 1 and 2 both promise generation 5 to themselves. Node 2 gives up on the refusal of node 1.
			isQuorumUnlikely := p.outstandingVoteCount == 0 || p.state.HasSuspectedVoter() ||
				p.Promise != 0 && vote.PromisedGeneration > 0 && c.Peer.ID < pr.node.ID
			if isQuorumUnlikely {
				// The next attempt must pass the voter's promise, which may be a floor
				// that no log entry would bring here.
				if vote.PromisedGeneration > 0 && p.expiries == nil && p.state.CanVote() {
					pr.store.AppendPromise(p.Record.Key, vote.PromisedGeneration)
				}
				pr.endProposal(p, wire.StatusPreempted)
			}
		}
	}
}

// prefetchProposals loads into the CPU cache what ending count proposals will read. count is at most storage.PrefetchCount.
func (pr *Proposer) prefetchProposals(count int, getID func(index int) uint64) {
	var buffer [storage.PrefetchCount]*proposal
	open := buffer[:0]
	for index := range count {
		if p := pr.proposals.findProposal(getID(index)); p != nil {
			prefetch.LoadValue(p)
			open = append(open, p)
		}
	}
	pr.store.PrefetchHandles(len(open), func(index int) storage.Handle { return open[index].appended.PrefetchKey() })
}
