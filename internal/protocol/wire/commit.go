package wire

import (
	"iter"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Query is what a Proposal with a Promise asks for in place of that promise.
type Query uint8

const (
	// QueryNone is phase 1.
	QueryNone Query = iota
	// QueryConfirm is accepted once the voter has the version of the record saved, in a consistent slot.
	QueryConfirm
	// QuerySaved asks for the voter's saved record, if it is newer than the record.
	QuerySaved
)

// transcodeChain transcodes the chain of a transactional header.
func (c *Codec) transcodeChain(chain **record.IntentChain) {
	hasLink := *chain != nil
	if c.Flags(&hasLink); !hasLink {
		return
	}
	if c.isDecoding {
		*chain = new(record.IntentChain)
	}
	c.Version(&(*chain).Previous)
	c.Flags(&(*chain).WasAbsent)
	c.Key(&(*chain).NextKey)
	c.Version(&(*chain).NextVersion)
}

// transcodeMembers transcodes the records that follow first in a commit. It takes no byte for any other record.
func (c *Codec) transcodeMembers(first *record.Record, members *[]record.Record) {
	if first.IsIntent() {
		List(c, members, (*Codec).Record)
	}
}

// CountRecordBytes returns the size of the keys and values of records.
func CountRecordBytes(records []record.Record) (total int) {
	for index := range records {
		total += len(records[index].Key) + len(records[index].Value)
	}
	return total
}

// FitCommitSize resolves the deltas of records, whose stored bytes may exceed their values, until CountRecordBytes is at most record.MaxCommitBytes.
// It returns that count, which exceeds the limit if the values do.
func FitCommitSize(records []record.Record) int {
	for index := 0; index < len(records) && CountRecordBytes(records) > record.MaxCommitBytes; index++ {
		_ = records[index].ResolveDelta() // A record that does not decode stays as it is.
	}
	return CountRecordBytes(records)
}

// GetValueBytes returns the size by which flow control counts m.
func (m *Write) GetValueBytes() int { return len(m.Record.Value) + CountRecordBytes(m.Members) }

// CountOmittedAnchorBytes returns the bytes of the anchors that records omit, which each voter reads from its disk.
func CountOmittedAnchorBytes(records iter.Seq[*record.Record]) (total int) {
	for listed := range records {
		if listed.OmitsAnchor(listed.Value) {
			total += int(listed.Anchor.Length)
		}
	}
	return total
}

// ListRecords yields Record and each of Members.
func (m *Write) ListRecords(yield func(*record.Record) bool) {
	listRecords(&m.Record, m.Members, yield)
}

// ListRecords yields Record and each of Members.
func (p *Proposal) ListRecords(yield func(*record.Record) bool) {
	listRecords(&p.Record, p.Members, yield)
}

func listRecords(first *record.Record, members []record.Record, yield func(*record.Record) bool) {
	if !yield(first) {
		return
	}
	for index := range members {
		if !yield(&members[index]) {
			return
		}
	}
}
