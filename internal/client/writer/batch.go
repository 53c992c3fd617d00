package writer

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// batch is the leading operations of a key that one record stands for: a run of puts and deletes with one Condition, or one
// operation of another kind. It is formed when its record is first sent, and one is outstanding at a time. For example, puts
// a, b and c wait behind a phase 1: only c is sent, and all three succeed with it. Only this file writes the fields.
type batch struct {
	// tail is the last operation of the batch, or nil if there is none.
	tail *Operation
	// id identifies record, and prefixes holds the batch's earlier records, oldest first (extension.go).
	id       uint64
	prefixes []batchPrefix
	// record is the batch's record, or before that the newest one for an acquisition.
	record record.Record
	// members follows record in the sender of a commit.
	members []record.Record
	// firstVersion is the version under which the batch was first sent.
	firstVersion      record.Version
	versionAssignedAt time.Duration
	// releaseGenerations holds each generation under which a release or a delete was sent.
	releaseGenerations []uint64
	// prepared and wasPreparedAbsent describe the newest record at the last phase 1, as a record.IntentChain does. They outlast clear.
	prepared          record.Version
	wasPreparedAbsent bool
	// mustSendAnchor is set once the origin or its voters may have lacked the anchor of a record of the batch.
	mustSendAnchor bool
	// mayBeAppended is set once a Write of the batch has been lost, or answered with anything but a refusal.
	mayBeAppended bool
	// uncertainCount is the number of Writes of the batch that no node has refused.
	uncertainCount int32
}

// batchPrefix is a record that was sent for the operations up to tail, before the batch was extended.
type batchPrefix struct {
	tail       *Operation
	id         uint64
	record     record.Record
	assignedAt time.Duration
	// uncertainCount is this record's part of batch.uncertainCount.
	uncertainCount int32
	// nextVersion is the version under which the following record was first sent.
	nextVersion record.Version
}

func (b *batch) contains(operation *Operation) bool {
	return b.tail != nil && operation.sequence <= b.tail.sequence
}

// isUncertain reports whether a node may have appended a record of the batch.
func (b *batch) isUncertain() bool { return b.uncertainCount > 0 }

// isUndecided reports whether the batch is uncertain only because Writes are outstanding.
func (b *batch) isUndecided() bool { return b.isUncertain() && !b.mayBeAppended }

func (b *batch) clear() {
	b.tail, b.id, b.uncertainCount, b.record = nil, 0, 0, record.Record{}
	b.prefixes, b.releaseGenerations, b.mustSendAnchor, b.mayBeAppended = nil, nil, false, false
}

// setPrepared follows a phase 1 that has found newest.
func (b *batch) setPrepared(newest *record.Header) {
	b.prepared, b.wasPreparedAbsent = newest.Version, newest.IsPurgeable()
}

// start forms the batch of the operations from head to tail, under the generation of key.
func (b *batch) start(w *Writer, key *keyState, head, tail *Operation, now time.Duration) {
	invariant.Check(b.tail == nil && b.uncertainCount == 0, "a batch starts while another is outstanding")
	if b.tail, b.id = tail, w.newSequence(); !tail.Kind.RewritesNewest() {
		b.setOperationRecord(key.name)
		b.record.Expiry, b.record.IsEphemeral = tail.Timer.drawExpiry(w.dispatcher.loop), tail.Timer.IsEphemeral
	}
	b.assignVersions(w.identity, key, head, now)
	b.firstVersion = b.record.Version
}

// setFinalRecords makes the batch of tail send first and members, which got their versions elsewhere at assignedAt.
func (b *batch) setFinalRecords(tail *Operation, id uint64, first record.Record, members []record.Record, assignedAt time.Duration) {
	b.tail, b.id, b.record, b.members, b.versionAssignedAt = tail, id, first, members, assignedAt
}

func (b *batch) setRecord(key string, value []byte, isDeleted, isCompressed bool) {
	b.record = record.Record{Key: key, Value: value, Header: record.Header{
		Deleted:     isDeleted,
		Compressed:  isCompressed,
		ValueLength: uint32(len(value)),
		Checksum:    record.ComputeChecksum(value),
	}}
}

// setOperationRecord makes the record one with the value of tail.
func (b *batch) setOperationRecord(key string) {
	b.setRecord(key, b.tail.Value, b.tail.Kind == KindDelete, b.tail.IsCompressed)
	b.record.Anchor = b.tail.anchor.DescribeAnchor(b.tail.Value)
}

// setRewrittenRecord makes the record of head a copy of newest, with value. It keeps the deadline, unless head has a TTL.
func (b *batch) setRewrittenRecord(w *Writer, key *keyState, head *Operation, newest record.Header, value []byte) {
	if !newest.IsLive() || w.adoptions.IsOrphan(newest) {
		b.setRecord(key.name, nil, true, false)
		return
	}
	b.setRecord(key.name, value, false, newest.Compressed)
	if b.record.Anchor = newest.Anchor; head.commit != nil {
		// The bytes of a delta record may exceed its value, and so a commit's limit. One that does not decode stays as it is.
		_ = b.record.ResolveDelta()
	}
	b.record.Expiry, b.record.IsEphemeral = newest.Expiry, newest.IsEphemeral
	if head.Timer.TTL > 0 {
		b.record.Expiry = head.Timer.drawExpiry(w.dispatcher.loop)
	}
}

// assignVersions gives the record a new version. The operations of the batch from first on, which may be nil, get the counters before it. Each
// so precedes every copy of a record that stands for a later one. For example, coalesced puts a, b and c get 7.1, 7.2 and 7.3, and c is sent as 7.3.
func (b *batch) assignVersions(identity record.Writer, key *keyState, first *Operation, now time.Duration) {
	b.chainRecord(key)
	version := key.takeVersion()
	for operation := first; operation != nil && b.contains(operation); operation = operation.next {
		if operation.version = version; operation != b.tail {
			version = key.takeVersion()
		}
	}
	b.record.Version, b.versionAssignedAt = version, now
	b.tail.anchor.AssignVersion(&b.record)
	if b.record.Lineage = key.getLineage(!b.tail.Kind.ClearsOwner()); !b.tail.Kind.ClearsOwner() {
		b.record.Owner = identity
	} else {
		if !b.record.Deleted && !b.tail.IsOverwrite() {
			b.record.Lineage.Author = record.HashName(identity.Name)
		}
		// A generation that was dropped here makes the outcome unknown if its record is found.
		b.releaseGenerations = append(b.releaseGenerations[max(len(b.releaseGenerations)-maxUncertainProposals, 0):], version.Generation)
	}
	key.addImportedLineage(&b.record.Header)
	if copied, isCopy := b.tail.Handler.(copyHandler); isCopy {
		b.record.Owner, b.record.Lineage = copied.owner, copied.lineage
	}
}

// chainRecord marks the record as transactional if key is, and names its predecessor. It precedes the assignment of its version.
func (b *batch) chainRecord(key *keyState) {
	if b.record.Transactional, b.record.Chain = key.isTransactional, nil; !key.isTransactional {
		return
	}
	b.record.Chain = &record.IntentChain{Previous: key.version}
	if key.version.Counter == 0 {
		b.record.Chain.Previous, b.record.Chain.WasAbsent = b.prepared, b.wasPreparedAbsent
	}
}

// extend makes the record a prefix, and forms one for the operations up to tail.
func (b *batch) extend(w *Writer, key *keyState, tail *Operation, now time.Duration) {
	prefix := batchPrefix{tail: b.tail, id: b.id, record: b.record, assignedAt: b.versionAssignedAt, uncertainCount: b.uncertainCount}
	for _, earlier := range b.prefixes {
		prefix.uncertainCount -= earlier.uncertainCount
	}
	b.tail, b.id = tail, w.newSequence()
	b.setOperationRecord(key.name)
	b.assignVersions(w.identity, key, prefix.tail.next, now)
	prefix.nextVersion, prefix.tail.mayHaveOwnRecord = b.record.Version, true
	b.prefixes = append(b.prefixes, prefix)
}

// findPrefix returns the index of the prefix with id, or -1.
func (b *batch) findPrefix(id uint64) int {
	return slices.IndexFunc(b.prefixes, func(prefix batchPrefix) bool { return prefix.id == id })
}

// removePrefixes follows the save of the prefix at index, which completes the earlier ones too.
func (b *batch) removePrefixes(index int) {
	for _, completed := range b.prefixes[:index+1] {
		b.uncertainCount -= completed.uncertainCount
	}
	invariant.Check(b.uncertainCount >= 0, "the prefixes of a batch have more Writes than the batch")
	b.firstVersion = b.prefixes[index].nextVersion
	b.prefixes = slices.Delete(b.prefixes, 0, index+1)
}

// findFirstUncopied returns the operation, from head on, that follows the newest record of the batch that newest is a copy of. It may be nil.
// Once a record is saved, phase 1 finds it or a rewrite of it. Any other newest record precedes it, and so must precede its coalesced operations.
func (b *batch) findFirstUncopied(head *Operation, newest record.Header) *Operation {
	if !b.isUncertain() {
		return head
	}
	if ownership.IsCopyOf(newest, &b.record) {
		return b.tail.next
	}
	for index := len(b.prefixes) - 1; index >= 0; index-- {
		if ownership.IsCopyOf(newest, &b.prefixes[index].record) {
			return b.prefixes[index].tail.next
		}
	}
	return head
}

// countSend precedes each request that may append the record, and returns the id for countReply.
func (b *batch) countSend() (id uint64) {
	b.uncertainCount++
	return b.id
}

// countReply applies the status of a request for the record with id, which may be of an earlier batch. A lost request has StatusUnknown.
func (b *batch) countReply(id uint64, status wire.Status) {
	index := b.findPrefix(id)
	switch {
	case index < 0 && id != b.id:
		return
	case status == wire.StatusOK || status == wire.StatusUnknown:
		b.mayBeAppended = true
		return
	case index >= 0:
		b.prefixes[index].uncertainCount--
	}
	b.uncertainCount--
	invariant.Check(b.uncertainCount >= 0, "more Writes of a batch are refused than were sent")
}

// observeFailure follows an attempt that was refused with status, or lost.
func (b *batch) observeFailure(status wire.Status) {
	b.mustSendAnchor = b.mustSendAnchor || status == wire.StatusAnchorMissing || status == wire.StatusUnknown
}

// omitsAnchors reports whether the next attempt omits anchors, one of which must have minAnchorBytes. The members of a commit must agree on that.
func (b *batch) omitsAnchors(minAnchorBytes int) bool {
	return !b.mustSendAnchor && (b.record.GetOmittableBytes() >= minAnchorBytes ||
		slices.ContainsFunc(b.members, func(member record.Record) bool { return member.GetOmittableBytes() >= minAnchorBytes }))
}

// getSentValue returns the stored bytes that the next attempt of the record carries.
func (b *batch) getSentValue(minAnchorBytes int) []byte {
	if !b.omitsAnchors(minAnchorBytes) {
		return b.record.Value
	}
	return b.record.Value[b.record.GetOmittableBytes():]
}

// listSentMembers returns the other records of a commit, with their values shortened as by getSentValue.
func (b *batch) listSentMembers(minAnchorBytes int) []record.Record {
	if !b.omitsAnchors(minAnchorBytes) {
		return b.members
	}
	sent := slices.Clone(b.members)
	for index := range sent {
		sent[index].Value = sent[index].Value[sent[index].GetOmittableBytes():]
	}
	return sent
}

// hasIncompleteOperation searches from the tail, since cancellations come oldest first.
func (b *batch) hasIncompleteOperation() bool {
	for operation := b.tail; operation != nil; operation = operation.previous {
		if !operation.isDone {
			return true
		}
	}
	return false
}
