package conditional

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxCombinedCalls bounds the time between the two phases, in which another client preempts the write.
const maxCombinedCalls = 128

var errHidden = errors.New("a delete, an owner's write, a recovery or the writes of 32 other clients hide whether it was applied")

// updater runs the calls of one key, in rounds. A result is final only once it rests on a saved record: the round's
// own, or one that it has read. For example, a Create that finds a value at one voter alone does not fail yet, since that value may be lost.
//
// A promise preempts other writers, and listings wait for it. So a round reads a key that has a value, and runs phase 1 only once a call decides to write.
type updater struct {
	client *Client
	key    string
	// calls may also hold complete ones. The round has those up to lastSequence, which all precede its phase 1.
	calls        []*Call
	lastSequence uint64
	startTime    time.Duration
	// proposal is nil between two rounds.
	proposal *writer.Proposal
	// current is the attempt that is being decided or written, or nil.
	current *attempt
	// uncertain holds the attempts that a node may have appended, and that may still be saved. No record descends from two of them.
	uncertain []*attempt
	// readDecision is the first write that was decided on the last read.
	readDecision decision
	// overdueExpiryID is the last Expiry.ID whose deadline a read has shown to have passed.
	overdueExpiryID uint64
}

// decision is the change that call has chosen for the record with version.
type decision struct {
	call        *Call
	version     record.Version
	incarnation uint64
	change      Change
}

// startRound runs phase 1 for the waiting calls, or ends the updater.
func (u *updater) startRound() {
	c := u.client
	u.stopProposal()
	u.calls = slices.DeleteFunc(u.calls, func(call *Call) bool { return call.isDone })
	u.uncertain = slices.DeleteFunc(u.uncertain, func(sent *attempt) bool {
		return !slices.ContainsFunc(sent.outcomes, func(pending callResult) bool { return pending.isWrite && !pending.call.isDone })
	})
	if len(u.calls) == 0 {
		delete(c.updaters, u.key)
		return
	}
	round := u.calls[:min(len(u.calls), maxCombinedCalls)]
	u.lastSequence, u.startTime = round[len(round)-1].sequence, c.config.Loop.Now()
	u.proposal = c.config.Dispatcher.NewProposal(u.key, u)
	u.proposal.Prepare(u.chooseFirstQuery(round))
}

// chooseFirstQuery returns the query that starts a round. A node answers record.AcquireAbsent with a promise if the key is absent, and otherwise with a read.
func (u *updater) chooseFirstQuery(round []*Call) writer.Query {
	switch {
	case len(u.uncertain) > 0:
		return fullQuery
	case u.client.refusedAbsentKeys[u.key] && !slices.ContainsFunc(round, func(call *Call) bool { return call.IsCreate }):
		return readQuery
	default:
		return writer.Query{Mode: record.AcquireAbsent, NeedsValue: slices.ContainsFunc(round, func(call *Call) bool { return !call.IgnoresValue })}
	}
}

var (
	fullQuery = writer.Query{Mode: record.AcquireExplicit, NeedsValue: true}
	readQuery = writer.Query{Mode: record.AcquireExplicit, NeedsValue: true, IsReadOnly: true}
)

func (u *updater) stopProposal() {
	if u.proposal != nil {
		u.proposal.Stop()
		u.endAttempt(u.proposal.TakeUncertainty())
		u.proposal = nil
	}
}

func (u *updater) endAttempt(mayBeAppended bool) {
	if mayBeAppended {
		u.uncertain = append(u.uncertain, u.current)
	}
	u.current = nil
}

// HandleNewest implements writer.Proposer.
func (u *updater) HandleNewest(reply *wire.PrepareReply) {
	u.endAttempt(u.proposal.TakeUncertainty())
	newest := record.Record{Key: u.key, Header: reply.Newest, Value: reply.Value}
	hasPromise, log := reply.Status == wire.StatusOK, readLog(&newest, reply.Floor)
	isSaved := !hasPromise || reply.IsSaved || newest.Version.IsZero()
	item, err := decodeItem(&newest)
	if err != nil {
		u.failCalls(err)
		return
	}
	applied := u.resolveAttempts(&newest, &log, isSaved)
	switch {
	case applied != nil && isSaved:
		u.publishAttempt(applied, newest)
		return
	case applied != nil:
		u.proposal.Prepare(readQuery)
		return
	}
	u.current = &attempt{generation: reply.Generation, incarnation: u.getIncarnation(), startTime: u.startTime, item: item, hasPromise: hasPromise}
	if item.Found {
		u.current.expiry = newest.Expiry
	}
	if newest.IsOverdue() {
		u.overdueExpiryID = newest.Expiry.ID
	}
	u.decideCalls(u.current, 0, func(decided *attempt) {
		u.client.setRefusedAbsentKey(u.key, !item.Found && decided.writeCount == 0)
		// An uncertain attempt that newest precedes could still be saved, unless a record of this generation is.
		isSettled := !slices.ContainsFunc(u.uncertain, func(sent *attempt) bool { return newest.Version.Generation < sent.generation })
		switch needsWrite := decided.writeCount > 0 || !isSettled; {
		case !needsWrite && isSaved && (newest.Version.IsZero() || len(newest.Value) != int(newest.ValueLength)):
			// The results show no value.
			u.completeAttempt(decided)
		case !needsWrite && isSaved:
			u.publishAttempt(decided, newest)
		case !needsWrite || item.Owner != "" && !isSaved:
			u.current = nil
			u.proposal.Prepare(readQuery)
		case item.Owner != "" || len(decided.item.Value) > MaxValueBytes:
			u.failUncertainCalls(u.uncertain...)
			u.startRound()
		case !hasPromise:
			u.current = nil
			u.proposal.Prepare(fullQuery)
		default:
			u.proposal.Write(decided.newRecord(&newest, log, u.client.id, !u.client.config.DisableCompression), fullQuery)
		}
	})
}

// HidesOutcome implements writer.Proposer.
func (u *updater) HidesOutcome(reply *wire.PrepareReply) bool {
	newest := record.Record{Key: u.key, Header: reply.Newest, Value: reply.Value}
	log := readLog(&newest, reply.Floor)
	return u.current.findVerdict(&newest, &log, u.client.id) == verdictUnknown
}

func (u *updater) getIncarnation() uint64 { return u.client.config.Session.GetRing().Incarnation }

func decodeItem(newest *record.Record) (item view.Item, err error) {
	item = view.Item{Key: newest.Key, Found: newest.IsLive(), Version: newest.Version, Owner: newest.Owner.Name}
	switch {
	case !item.Found:
	case len(newest.Value) == 0:
		// The value is empty, or was not asked for.
		item.Value = []byte{}
	case record.ComputeChecksum(newest.Value) != newest.Checksum:
		return item, fmt.Errorf("%w: version %v arrived with a wrong checksum", session.ErrUnavailable, newest.Version)
	default:
		item.Value, err = record.DecompressValue(newest.Header, newest.Value)
	}
	return item, err
}

// resolveAttempts returns the uncertain attempt that newest descends from, or nil. In the second case it drops the attempts that
// can no longer be saved, and fails the calls of each dropped attempt whose outcome newest does not show.
func (u *updater) resolveAttempts(newest *record.Record, log *callLog, isSaved bool) (applied *attempt) {
	var hidden, remaining []*attempt
	for _, sent := range u.uncertain {
		switch found := sent.findVerdict(newest, log, u.client.id); {
		case found == verdictUnknown || sent.incarnation != u.getIncarnation():
			hidden = append(hidden, sent)
		case found == verdictApplied:
			return sent
		case !isSaved || newest.Version.Generation < sent.generation:
			remaining = append(remaining, sent)
		}
	}
	u.uncertain = remaining
	u.failUncertainCalls(hidden...)
	return nil
}

func (u *updater) failUncertainCalls(hidden ...*attempt) {
	for _, sent := range hidden {
		for _, pending := range sent.outcomes {
			if pending.isWrite {
				u.client.failCall(pending.call, outcome.NewUnknownError(errHidden))
			}
		}
	}
}

// decideCalls adds the calls of the round to decided, from index on, and then calls done, unless the attempt has ended meanwhile.
// Without a promise it stops at the first write, whose decision stands if phase 1 finds the same record.
func (u *updater) decideCalls(decided *attempt, index int, done func(*attempt)) {
	for index < len(u.calls) && u.calls[index].isDone {
		index++
	}
	if index == len(u.calls) || u.calls[index].sequence > u.lastSequence || !decided.hasPromise && decided.writeCount > 0 {
		done(decided)
		return
	}
	call := u.calls[index]
	if call.ExpiresOverdueKey && decided.expiry.TTL > 0 && decided.expiry.ID == u.overdueExpiryID && decided.item.Owner == "" {
		decided.writeItem(call.Key, Change{}, 0)
		u.decideCalls(decided, index, done)
		return
	}
	respond := func(change Change, err error) {
		if u.current != decided {
			return
		}
		if err == nil && !decided.hasPromise {
			u.readDecision = decision{call: call, version: decided.item.Version, incarnation: decided.incarnation, change: change}
		}
		decided.applyChange(call, change, err, u.client.config.Loop.Random().Uint64()|1)
		u.decideCalls(decided, index+1, done)
	}
	if err := decided.checkCall(call); err != nil {
		respond(Change{}, err)
	} else if earlier := u.readDecision; earlier.call == call && earlier.version == decided.item.Version && earlier.incarnation == decided.incarnation {
		respond(earlier.change, nil)
	} else {
		call.Decide(decided.item, respond)
	}
}

// publishAttempt completes applied, from which saved descends or which has only read it, once the client's reads reflect it.
func (u *updater) publishAttempt(applied *attempt, saved record.Record) {
	proposal := u.proposal
	u.client.config.Dispatcher.PublishSaved(saved, applied.startTime, func() {
		if u.proposal == proposal {
			u.completeAttempt(applied)
		}
	})
}

// completeAttempt follows the save of a record that stands for the outcomes of saved. Every other attempt precedes that record.
func (u *updater) completeAttempt(saved *attempt) {
	for _, final := range saved.outcomes {
		u.client.completeCall(final.call, final.Result)
	}
	u.uncertain = nil
	u.startRound()
}

// HandleResult implements writer.Proposer.
func (u *updater) HandleResult(result writer.Result) {
	ended, err := u.current, result.Err
	u.endAttempt(u.proposal.TakeUncertainty() || err == nil || errors.Is(err, writer.ErrOutcomeUnknown))
	u.proposal = nil
	// A Handler must not call the writer.
	u.client.config.Loop.Defer(func() {
		if err == nil {
			u.completeAttempt(ended)
		} else {
			u.failCalls(err)
		}
	})
}

// failCalls ends the calls of the round with cause.
func (u *updater) failCalls(cause error) {
	u.stopProposal()
	for _, call := range u.calls {
		if call.sequence <= u.lastSequence {
			u.failCall(call, cause)
		}
	}
	u.startRound()
}

// mayBeAppended reports whether a node may have appended a write of call.
func (u *updater) mayBeAppended(call *Call) bool {
	return u.current != nil && u.current.hasWrite(call) && u.proposal.IsUncertain() ||
		slices.ContainsFunc(u.uncertain, func(sent *attempt) bool { return sent.hasWrite(call) })
}

func (u *updater) failCall(call *Call, cause error) {
	if u.mayBeAppended(call) {
		cause = outcome.NewUnknownError(cause)
	}
	u.client.failCall(call, cause)
}

func (u *updater) cancelCall(call *Call, cause error) {
	if call.sequence > u.lastSequence || u.proposal == nil {
		u.failCall(call, cause)
		return
	}
	u.stopProposal()
	u.failCall(call, cause)
	u.startRound()
}
