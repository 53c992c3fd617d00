package writer

import (
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Precondition returns nil if a write may replace newest, which is saved and has no owner.
type Precondition func(newest record.Record) error

// HandleResult lets a member of a commit, whose Handler is never called, keep its Precondition there.
func (Precondition) HandleResult(Result) {}

// NewOverwrite returns a member of a commit that writes an unowned record over an unowned one, as a nameless writer does. So it needs no
// acquisition, and makes the writer neither an author nor a former owner. A nil value deletes the key.
func NewOverwrite(key string, value []byte, timer Timer, check Precondition) Operation {
	operation := Operation{Kind: KindRelease, Key: key, Value: value, Timer: timer, Handler: check}
	if value == nil {
		operation.Kind = KindDelete
	}
	return operation
}

// IsOverwrite reports whether o is a result of NewOverwrite.
func (o *Operation) IsOverwrite() bool {
	_, isOverwrite := o.Handler.(Precondition)
	return isOverwrite
}

// checkNewest is call.CheckNewest, except for an overwrite, which needs an unowned record and its Precondition.
func (q *keyQueue) checkNewest(call *ownership.Call, reply *wire.PrepareReply) error {
	if !call.IsOverwrite {
		return call.CheckNewest(reply)
	}
	if newest := &reply.Newest; newest.Owner.Name != "" || call.IsRefusedByNode(reply) {
		return &NotOwnerError{Owner: newest.Owner.Name, IsLive: newest.IsLive()}
	}
	if reply.Status != wire.StatusOK {
		// A read has no value, and phase 1 follows it.
		return nil
	}
	return q.head.Handler.(Precondition)(record.Record{Key: q.key.name, Header: reply.Newest, Value: reply.Value})
}

// ListRelinquishedKeys yields the keys that o releases or deletes.
func (o *Operation) ListRelinquishedKeys(yield func(string) bool) {
	if o.commit == nil {
		_ = o.Kind.ClearsOwner() && yield(o.Key)
		return
	}
	for index := range o.commit.members {
		if member := &o.commit.members[index]; member.Kind.ClearsOwner() && !yield(member.Key) {
			return
		}
	}
}
