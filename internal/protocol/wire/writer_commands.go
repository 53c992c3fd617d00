package wire

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ForwardedWriterCommand is a ForwardedCommand whose action satisfies Action.IsWriterLifecycle. It needs format version 6.
// A mass restart sends the leader five of those for each name, whose JSON would be a large part of its work.
type ForwardedWriterCommand struct {
	Command Command
}

// IsWriterLifecycle reports whether a opens, renews or closes an epoch.
func (a Action) IsWriterLifecycle() bool {
	return a == ActionOpenWriter || a == ActionRenewLease || a == ActionCloseWriter
}

// Transcode implements Message. It covers the fields that those actions use.
func (m *ForwardedWriterCommand) Transcode(c *Codec) {
	command := &m.Command
	Integer(c, &command.RequestID)
	c.String((*string)(&command.Action))
	c.String(&command.Name)
	TranscodeUncachedWriter(c, &command.Writer)
	Integer(c, &command.OpenID)
	Integer(c, &command.Lease)
	c.Flags(&command.IsConfirmation, &command.IsLapse, &command.IsStopped, &command.IsUnused, &command.NeedsFences)
	Optional(c, &command.ExpectedEpoch, Integer)
	Optional(c, &command.Guard, TranscodeOpenGuard)
}

// ForwardedWriterReply answers ForwardedWriterCommand.
type ForwardedWriterReply struct {
	Reply CommandReply
}

// Transcode implements Message.
func (m *ForwardedWriterReply) Transcode(c *Codec) {
	reply := &m.Reply
	Integer(c, &reply.RequestID)
	Integer(c, &reply.Status)
	c.String(&reply.Message)
	Integer(c, &reply.Epoch)
	c.Flags(&reply.IsDone, &reply.NeedsConfirmation, &reply.ArePredecessorsStopped, &reply.HasFencedQuorums)
	List(c, (*[]record.Adoption)(&reply.Adoptions), transcodeAdoption)
	List(c, &reply.UncheckedOutboxSpans, (*Codec).Span)
}

// TranscodeOpenGuard transcodes guard.
func TranscodeOpenGuard(c *Codec, guard *OpenGuard) {
	Integer(c, &guard.SeenEpoch)
	Integer(c, &guard.RetryID)
	c.Flags(&guard.IsTool, &guard.CanConfirm)
}

// Optional transcodes a value that may be nil.
func Optional[T any](c *Codec, pointer **T, transcode func(*Codec, *T)) {
	isPresent := *pointer != nil
	if c.Flags(&isPresent); !isPresent {
		return
	}
	if c.isDecoding {
		*pointer = new(T)
	}
	transcode(c, *pointer)
}

// EncodeFields returns the encoding of the fields that transcode lists, for a value that is stored and is no Message.
func EncodeFields(transcode func(*Codec)) []byte {
	var c Codec
	transcode(&c)
	return c.buffer
}

// DecodeFields reverses EncodeFields.
func DecodeFields(data []byte, transcode func(*Codec)) error {
	c := Codec{buffer: data, isDecoding: true}
	if transcode(&c); c.err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, c.err)
	}
	return nil
}
