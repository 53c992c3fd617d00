package proposer

import (
	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// maxSpareProposals covers the batches of a saturated node.
const maxSpareProposals = 4096

// proposalTable numbers an origin's open proposals, from 1, and reuses the memory of ended ones.
type proposalTable struct {
	// open holds the proposal with ID trimmedID+1+i at index i, or nil once that has ended. Its front is not nil.
	open      deque.Deque[*proposal]
	trimmedID uint64
	spares    []*proposal
}

// newProposal returns a zero proposal.
func (t *proposalTable) newProposal() *proposal {
	lastIndex := len(t.spares) - 1
	if lastIndex < 0 {
		return new(proposal)
	}
	p := t.spares[lastIndex]
	prefetch.LoadValue(t.spares[max(lastIndex-1, 0)])
	// A proposal that is never recycled must not stay reachable, with the log's image that it pins.
	t.spares[lastIndex], t.spares = nil, t.spares[:lastIndex]
	return p
}

func (t *proposalTable) recycleIfUnused(p *proposal) {
	if !p.isEnded || p.outboxCount > 0 {
		return
	}
	if p.pin.Release(); len(t.spares) < maxSpareProposals {
		*p = proposal{}
		t.spares = append(t.spares, p)
	}
}

// getLastID returns the highest ID that a proposal has had, or zero.
func (t *proposalTable) getLastID() uint64 { return t.trimmedID + uint64(t.open.Len()) }

// addProposal gives p the next ID.
func (t *proposalTable) addProposal(p *proposal) {
	t.open.PushBack(p)
	p.ID = t.getLastID()
}

// findProposal returns the open proposal with id, or nil.
func (t *proposalTable) findProposal(id uint64) *proposal {
	if id <= t.trimmedID || id > t.getLastID() {
		return nil
	}
	return t.open.At(int(id - t.trimmedID - 1))
}

// findOldest returns the open proposal with the lowest ID, or nil.
func (t *proposalTable) findOldest() *proposal { return t.findProposal(t.trimmedID + 1) }

func (t *proposalTable) removeProposal(p *proposal) {
	exchange.KeepCapacity(&t.open)
	t.open.Set(int(p.ID-t.trimmedID-1), nil)
	for t.open.Len() > 0 && t.open.Front() == nil {
		t.open.PopFront()
		t.trimmedID++
	}
}
