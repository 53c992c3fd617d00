package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// setOperationRecord makes the batch's record one with the value of last. A node of format version 4 cannot store
// a delta record, so it is resolved during an upgrade.
func (q *keyQueue) setOperationRecord(last *Operation) {
	q.setRecord(last.Value, last.Kind == KindDelete, last.IsCompressed)
	if last.anchor == nil {
		return
	}
	q.record.Anchor = record.Anchor{Length: last.anchorLength, Checksum: record.ComputeChecksum(last.Value[:last.anchorLength])}
	if q.writer.dispatcher.epochs.IsUpgradeUnfinished() {
		last.anchor.isUnusable.Store(true)
		err := q.record.ResolveDelta()
		invariant.Check(err == nil, "the verified delta of key %q does not decode: %v", q.key.name, err)
	}
}

// assignAnchorVersion follows each new version of the batch's record. The first record of a generation that has an
// anchor's bytes carries them. For example, puts 1 and 2 coalesce, and only 2 is sent, as a delta from 1: it carries
// the anchor, under its own version. Put 3 then names that version, and omits the anchor.
func (q *keyQueue) assignAnchorVersion() {
	shared := q.batchTail.anchor
	if isResolved := q.batchTail.anchorLength != q.record.Anchor.Length; shared == nil || isResolved {
		return
	}
	if shared.version.Generation != q.record.Version.Generation {
		shared.version = q.record.Version
	}
	if q.record.IsDelta() {
		q.record.Anchor.Version = shared.version
	}
}

// getSentValue returns the stored bytes that the next attempt of the batch's record carries.
func (q *keyQueue) getSentValue() []byte {
	if q.mustSendAnchor {
		return q.record.Value
	}
	return q.record.Value[q.record.GetOmittableBytes():]
}

// listSentMembers returns the other records of a commit, with their values as getSentValue has that of the first.
func (q *keyQueue) listSentMembers() []record.Record {
	if q.mustSendAnchor || !slices.ContainsFunc(q.members, func(member record.Record) bool { return member.GetOmittableBytes() > 0 }) {
		return q.members
	}
	sent := slices.Clone(q.members)
	for index := range sent {
		sent[index].Value = sent[index].Value[sent[index].GetOmittableBytes():]
	}
	return sent
}

// fitCommitSize returns an error if records exceed the limits of a commit. It first resolves their deltas if need be, whose stored bytes may exceed their values.
func fitCommitSize(records []record.Record) error {
	for index := 0; index < len(records) && wire.CountRecordBytes(records) > record.MaxCommitBytes; index++ {
		_ = records[index].ResolveDelta() // A record that does not decode stays as it is.
	}
	return checkCommitSize(len(records), wire.CountRecordBytes(records))
}

// estimateSentBytes returns the length of getSentValue once last has a record.
func (q *keyQueue) estimateSentBytes(last *Operation) int {
	if last.anchor != nil && last.anchor.version.Generation == q.key.version.Generation && !last.isValueFreed {
		return len(last.Value) - int(last.anchorLength)
	}
	return len(last.Value)
}
