package wire

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// A [Write], an [Exchange], a [StagedValue] and a [TransferReply] carry nearly all of a node's bytes, so their handlers only borrow them.
// The message itself, its Proposals, Votes or Records, and each Value are reused when the handler
// returns. Strings, Members and whatever a pointer in the message refers to are never reused.

// keySlabBytes is small, because one key that is kept keeps its whole slab.
const keySlabBytes = 512

// borrowedMessages is the memory that [Codec.DecodeBorrowed] reuses.
type borrowedMessages struct {
	write     Write
	exchange  Exchange
	staged    StagedValue
	transfer  TransferReply
	forwarded Forwarded
	// valueLengths has an element for each of the Records of transfer.
	valueLengths []uint32
	// keySlab is the unused end of the allocation that the last keys share.
	keySlab []byte
}

// DecodeBorrowed is Decode, except that a borrowed message is valid only as long as data, and until the next call.
func (c *Codec) DecodeBorrowed(data []byte) (Message, error) {
	if c.borrowed == nil {
		c.borrowed = new(borrowedMessages)
	}
	var message Message
	switch b := c.borrowed; {
	case len(data) > 0 && Kind(data[0]) == b.write.Kind():
		b.write, message = Write{}, &b.write
	case len(data) > 0 && Kind(data[0]) == b.exchange.Kind():
		clear(b.exchange.Proposals)
		clear(b.exchange.Votes)
		b.exchange, message = Exchange{Proposals: b.exchange.Proposals[:0], Votes: b.exchange.Votes[:0], DurableRuns: b.exchange.DurableRuns[:0]}, &b.exchange
	case len(data) > 0 && Kind(data[0]) == b.staged.Kind():
		b.staged, message = StagedValue{}, &b.staged
	case len(data) > 0 && Kind(data[0]) == b.transfer.Kind():
		clear(b.transfer.Records)
		b.transfer, message = TransferReply{Records: b.transfer.Records[:0]}, &b.transfer
	case len(data) > 0 && Kind(data[0]) == b.forwarded.Kind():
		b.forwarded, message = Forwarded{}, &b.forwarded
	default:
		return c.Decode(data)
	}
	return c.decodeInto(message, data, true)
}

// Retain returns message if its handler owns it, and otherwise a copy that stays valid.
func Retain[M Message](message M) M {
	var retained Message = message
	switch borrowed := retained.(type) {
	case *Write:
		clone := *borrowed
		clone.Record.Value, retained = bytes.Clone(clone.Record.Value), &clone
	case *Exchange:
		clone := *borrowed
		clone.Proposals, clone.Votes, retained = slices.Clone(clone.Proposals), slices.Clone(clone.Votes), &clone
		clone.DurableRuns = slices.Clone(clone.DurableRuns)
		for index := range clone.Proposals {
			clone.Proposals[index].Record.Value = bytes.Clone(clone.Proposals[index].Record.Value)
		}
	case *Forwarded:
		retained = &Forwarded{Channel: borrowed.Channel, IsBulk: borrowed.IsBulk, Message: Retain(borrowed.Message)}
	case *StagedValue:
		retained = &StagedValue{StageID: borrowed.StageID, Value: bytes.Clone(borrowed.Value)}
	case *TransferReply:
		clone := *borrowed
		clone.Records, retained = slices.Clone(clone.Records), &clone
		for index := range clone.Records {
			clone.Records[index].Value = bytes.Clone(clone.Records[index].Value)
		}
	}
	return retained.(M)
}

// transcodeBorrowedRecord is [Codec.Record] that allocates next to nothing in DecodeBorrowed.
func (c *Codec) transcodeBorrowedRecord(value *record.Record) {
	if !c.isDecoding || !c.isBorrowing {
		c.Record(value)
		return
	}
	key, b := c.takeBytes(c.takeVarint()), c.borrowed
	if len(key) > len(b.keySlab) {
		b.keySlab = make([]byte, max(len(key), keySlabBytes))
	}
	value.Key, b.keySlab = unsafe.String(unsafe.SliceData(b.keySlab), copy(b.keySlab, key)), b.keySlab[len(key):]
	c.checkKey(value.Key)
	c.Header(&value.Header)
	c.transcodeBorrowedBytes(&value.Value)
}

func (c *Codec) transcodeBorrowedBytes(value *[]byte) {
	if !c.isDecoding || !c.isBorrowing {
		c.Bytes(value)
	} else if data := c.takeBytes(c.takeVarint()); len(data) > 0 {
		*value = slices.Clip(data)
	}
}
