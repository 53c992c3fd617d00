package conditional

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// attempt is some calls applied in order to the result of one phase 1, or of a read unless it hasPromise.
type attempt struct {
	generation, incarnation uint64
	startTime               time.Duration
	hasPromise              bool
	outcomes                []callResult
	// item and expiry are the state after the calls so far, and writeCount is the number of them that have changed it.
	item       view.Item
	expiry     record.Expiry
	writeCount uint64
}

// callResult is the result of call if its attempt is saved.
type callResult struct {
	call *Call
	Result
	isWrite bool
}

// checkCall returns why call is refused before it decides, or nil.
func (a *attempt) checkCall(call *Call) error {
	switch {
	case call.IsCreate && a.item.Found:
		return writer.ErrExists
	case a.item.Owner != "":
		return &writer.NotOwnerError{Owner: a.item.Owner, IsLive: a.item.Found}
	}
	return nil
}

// applyChange adds the decision of call. expiryID becomes the Expiry.ID if the change sets a new deadline.
func (a *attempt) applyChange(call *Call, change Change, err error, expiryID uint64) {
	if err == nil {
		err = change.validate()
	}
	// The delete of an absent key writes too: only a tombstone supersedes a record that is pending at the voter outside the quorum.
	added := callResult{call: call, Result: Result{Err: err, Previous: a.item, HadTTL: a.expiry.TTL > 0}, isWrite: err == nil}
	if added.isWrite {
		a.writeItem(call.Key, change, expiryID)
	}
	added.Current = a.item
	a.outcomes = append(a.outcomes, added)
}

func (a *attempt) writeItem(key string, change Change, expiryID uint64) {
	a.writeCount++
	a.item = view.Item{Key: key, Value: change.Value, Found: change.Value != nil, Version: record.Version{Generation: a.generation, Counter: a.writeCount}}
	switch {
	case !a.item.Found || change.TTL == 0 && !change.KeepsTTL:
		a.expiry = record.Expiry{}
	case change.TTL > 0:
		a.expiry = record.Expiry{ID: expiryID, TTL: change.TTL}
	}
}

// hasWrite reports whether call changes the key if a is saved.
func (a *attempt) hasWrite(call *Call) bool {
	for index := range a.outcomes {
		if a.outcomes[index].call == call {
			return a.outcomes[index].isWrite
		}
	}
	return false
}

// newRecord returns the record that replaces newest, whose log is log. Without a write, it repeats the state of newest.
func (a *attempt) newRecord(newest *record.Record, log callLog, clientID uint64, mayCompress bool) record.Record {
	written := record.Record{Key: newest.Key, Header: record.Header{
		Version: record.Version{Generation: a.generation, Counter: max(a.writeCount, 1)}, Deleted: !a.item.Found, Expiry: a.expiry,
		Lineage: record.Lineage{FormerOwners: newest.GetNextFormerOwners("")},
	}}
	if a.item.Found {
		log.addEntry(logEntry{clientID, a.generation})
		written.SetValueWithSuffix(a.item.Value, log.encode(), mayCompress)
	}
	return written
}

// verdict says whether a record descends from an attempt.
type verdict uint8

const (
	verdictUnknown verdict = iota
	verdictApplied
	verdictUnapplied
)

// findVerdict decides for newest, whose log is log.
func (a *attempt) findVerdict(newest *record.Record, log *callLog, clientID uint64) verdict {
	switch {
	case getLastWriteGeneration(&newest.Header) == a.generation || log.hasEntry(logEntry{clientID, a.generation}):
		return verdictApplied
	case a.generation >= log.completeSince:
		return verdictUnapplied
	default:
		return verdictUnknown
	}
}
