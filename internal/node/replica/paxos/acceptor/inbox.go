package acceptor

import (
	"slices"
	"sort"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// inbox holds the records that this node accepted in one range epoch from one process of an
// origin, until it knows them to be saved. It outlives the link on which they came.
type inbox struct {
	state    *role.Range
	originID ring.NodeID
	// accepted is the last run that this node appended, and durable the last that it has synced.
	accepted, durable wire.ProposalRun
	// endedRuns holds the recent runs before accepted, oldest first. Without them, one missed proposal would have pulls list all that precede it.
	endedRuns []endedRun
	// originDurableID is the last Exchange.DurableID of the origin.
	originDurableID uint64
	// otherDurable is the last run that the range's other acceptor has synced. Its records up to otherSavedID are marked saved.
	otherDurable wire.ProposalRun
	otherSavedID uint64
	// announcedID is the durable.LastID that the other acceptor was last sent.
	announcedID uint64
	// records is in the order of proposal IDs.
	records deque.Deque[acceptedRecord]
	// retirementTime is set once the range has closed or the origin has restarted.
	retirementTime time.Duration
}

// maxEndedRunCount bounds inbox.endedRuns, and so the size of a pull.
const maxEndedRunCount = 16

type endedRun struct {
	wire.ProposalRun
	endTime time.Duration
}

// extendRun adds the proposal with id, whose PreviousID is previousID, to the runs of received.
// For example, after the run 1 to 7, proposal 9 extends it if its previousID is 7, and starts a new run if that is 8.
func (received *inbox) extendRun(previousID, id uint64, now time.Duration) {
	last := received.accepted
	if received.accepted.Extend(previousID, id); last.LastID != 0 && received.accepted.FirstID != last.FirstID {
		received.endedRuns = append(received.endedRuns[max(0, len(received.endedRuns)+1-maxEndedRunCount):], endedRun{last, now})
	}
}

type acceptedRecord struct {
	proposalID uint64
	register.Appended
}

func (received *inbox) addRecord(proposalID uint64, appended *register.Appended) {
	if invariant.IsEnabled && received.records.Len() > 0 {
		lastID := received.records.Back().proposalID
		invariant.Check(lastID <= proposalID, "proposal %d of node %d is accepted after %d", proposalID, received.originID, lastID)
	}
	received.records.PushBack(acceptedRecord{proposalID, *appended})
}

// findOrCreateInbox returns the inbox for proposals in state by the process of originID that has logEpoch.
func (a *Acceptor) findOrCreateInbox(state *role.Range, originID ring.NodeID, logEpoch uint64) *inbox {
	for _, received := range a.inboxes {
		if received.state == state && received.accepted.LogEpoch == logEpoch {
			return received
		}
	}
	for _, received := range a.inboxes {
		if received.originID == originID && received.accepted.LogEpoch != logEpoch && received.retirementTime == 0 {
			received.retirementTime = a.loop.Now()
		}
	}
	created := &inbox{state: state, originID: originID, accepted: wire.ProposalRun{LogEpoch: logEpoch}}
	a.inboxes = append(a.inboxes, created)
	return created
}

// expireInboxes leaves what remains in a retired inbox to recovery.
func (a *Acceptor) expireInboxes(now time.Duration) {
	for _, received := range a.inboxes {
		received.endedRuns = slices.DeleteFunc(received.endedRuns, func(ended endedRun) bool { return now-ended.endTime > a.config.RequestTimeout })
		if received.state.IsClosed && received.retirementTime == 0 {
			received.retirementTime = now
		}
	}
	a.inboxes = slices.DeleteFunc(a.inboxes, func(received *inbox) bool {
		return received.retirementTime != 0 && now-received.retirementTime > a.config.RequestTimeout
	})
}

// handleOriginDurable applies the DurableID of the origin process that has logEpoch.
func (a *Acceptor) handleOriginDurable(logEpoch, durableID uint64) {
	for _, received := range a.inboxes {
		if received.accepted.LogEpoch == logEpoch && durableID > received.originDurableID {
			received.originDurableID = durableID
			a.markDurableSaved(received)
		}
	}
}

// markDurableSaved exposes the records that are durable at any two of this node, their origin and the other acceptor.
// For example, with durable IDs of 5 here, 9 at the origin and 7 at the other acceptor, the records up to 7 are saved.
func (a *Acceptor) markDurableSaved(received *inbox) {
	a.markRunSaved(received, 0, min(received.originDurableID, received.durable.LastID))
	lastID := min(received.otherDurable.LastID, max(received.durable.LastID, received.originDurableID), received.accepted.LastID)
	if lastID > received.otherSavedID {
		a.markRunSaved(received, max(received.otherDurable.FirstID, received.otherSavedID+1), lastID)
		received.otherSavedID = lastID
	}
}

// countRecordsBefore returns the number of records with a proposal ID below id.
func (received *inbox) countRecordsBefore(id uint64) int {
	return sort.Search(received.records.Len(), func(index int) bool { return received.records.At(index).proposalID >= id })
}

// markRunSaved exposes the records from firstID to lastID, which two voters hold durably.
func (a *Acceptor) markRunSaved(received *inbox, firstID, lastID uint64) {
	records := &received.records
	if records.Len() == 0 || records.Front().proposalID > lastID {
		return
	}
	start, end := received.countRecordsBefore(firstID), received.countRecordsBefore(lastID+1)
	if start >= end {
		return
	}
	for index := start; index < end; index++ {
		if (index-start)%storage.PrefetchCount == 0 {
			a.store.PrefetchHandles(min(end-index, storage.PrefetchCount), func(offset int) storage.Handle {
				next := records.At(index + offset)
				return next.PrefetchKey()
			})
		}
		accepted, state := records.At(index), received.state
		if state.IsClosed {
			state = role.FindSlot(a.ranges, accepted.GetSlot())
		}
		if state.CanVote() {
			a.registers.MarkSaved(state, &accepted.Appended)
		}
	}
	exchange.KeepCapacity(records)
	// The records before start stay only while there are some; marking a record twice is harmless.
	for ; start == 0 && end > 0; end-- {
		records.PopFront()
	}
}
