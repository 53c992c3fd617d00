package wire

import (
	"encoding/binary"
	"fmt"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// FeedPull answers a FeedBatch with NeedsPull, or a FeedValue. It returns byte credit
// to the streams of its connection.
type FeedPull struct {
	// ReceivedBytes echoes FeedBatch.SentBytes, and ReceivedLargeBytes echoes
	// FeedValue.SentLargeBytes. Either may be zero.
	ReceivedBytes, ReceivedLargeBytes uint64
	// ClientTime is the client's clock. The node never compares it with its own: it
	// adds a duration and returns the sum as a watermark.
	ClientTime time.Duration
	// TransitTime is the time from FeedBatch.SentTime until the client had applied that batch, or zero.
	TransitTime time.Duration
}

// Transcode implements Message.
func (m *FeedPull) Transcode(c *Codec) {
	Integer(c, &m.ReceivedBytes)
	Integer(c, &m.ReceivedLargeBytes)
	Integer(c, &m.ClientTime)
	Integer(c, &m.TransitTime)
}

// LogPosition is a position in the change log of one node.
type LogPosition struct {
	Node     ring.NodeID
	Position record.Position
}

// StreamProgress is what a stream has delivered, once the records of its update and
// of all earlier ones have been applied.
type StreamProgress struct {
	// CompletedRequest is the last request whose records have all been sent.
	CompletedRequest uint64
	// Watermark is a time on the client's clock. The stream has delivered every
	// write saved before it, to the keys that the stream has loaded.
	Watermark time.Duration
	// Cursors, unless empty, says the same without a clock: the stream has delivered every
	// write that one of these voters exposed before its log reached the position.
	Cursors []LogPosition
	// IsHistoryLost reports that the stream's ListChanges was incomplete.
	IsHistoryLost bool
	// HasDroppedChanges reports that the stream has overflowed after SurviveOverflow. Its Watermark stays before those changes.
	HasDroppedChanges bool
	// HasWholeSlots reports that the stream has yet to send slots whose changed keys it cannot name. It needs format version 5.
	HasWholeSlots bool
}

// GroupExtent describes an update that has only transactional records. Unless it is zero, it needs format version 5.
type GroupExtent struct {
	// HasMoreParts says that the Records belong to the stream's next update with IsLastPart. All have the same StartedRequest.
	HasMoreParts, IsLastPart bool
	// WholeSlots are the slots of which the update, with its earlier parts, has every watched key that has a tag. An omitted one is absent.
	WholeSlots []ring.Slot
}

// IsOrdinary reports whether the update is complete by itself, and omits only unchanged keys.
func (e *GroupExtent) IsOrdinary() bool {
	return !e.HasMoreParts && !e.IsLastPart && len(e.WholeSlots) == 0
}

// StreamUpdate is one stream's part of a FeedBatch.
type StreamUpdate struct {
	StreamID uint64
	// Status other than StatusOK ends the stream, and leaves the other fields zero.
	Status Status
	// StartedRequest is the last request whose barrier ended before Records were read.
	StartedRequest uint64
	StreamProgress
	GroupExtent
	// IsStale reports that the replica has completed no recent barrier.
	IsStale bool
	// Records is the output of AppendFeedRecord for each key's saved record at the moment
	// of sending, so a later update is never older. An absent key has a zero version.
	// After decoding it is part of the decoder's input, and valid only until the handler returns.
	Records []byte
}

// FeedBatch carries changes and progress for the streams of one connection.
type FeedBatch struct {
	Updates []StreamUpdate
	// SentBytes is the credit used on this connection so far.
	SentBytes uint64
	NeedsPull bool
	// NextBatchDelay is the longest time until the node sends another FeedBatch.
	NextBatchDelay time.Duration
	// SentTime is the node's lower bound on the client's clock, by which it computed the watermarks.
	SentTime time.Duration
	// SharedWatermark, if HasSharedWatermark, is the Watermark of each open stream that an earlier batch has
	// listed and this one does not. Only a relay sends it.
	SharedWatermark    time.Duration
	HasSharedWatermark bool
}

// Transcode implements Message.
func (m *FeedBatch) Transcode(c *Codec) {
	List(c, &m.Updates, transcodeStreamUpdate)
	Integer(c, &m.SentBytes)
	c.Flags(&m.NeedsPull, &m.HasSharedWatermark)
	Integer(c, &m.NextBatchDelay)
	if Integer(c, &m.SentTime); m.HasSharedWatermark {
		Integer(c, &m.SharedWatermark)
	}
}

func transcodeStreamUpdate(c *Codec, update *StreamUpdate) {
	Integer(c, &update.StreamID)
	Integer(c, &update.Status)
	Integer(c, &update.StartedRequest)
	Integer(c, &update.CompletedRequest)
	Integer(c, &update.Watermark)
	List(c, &update.Cursors, func(c *Codec, cursor *LogPosition) {
		Integer(c, &cursor.Node)
		c.Position(&cursor.Position)
	})
	namesSlots := len(update.WholeSlots) > 0
	c.Flags(&update.IsStale, &update.IsHistoryLost, &update.HasDroppedChanges, &update.HasWholeSlots, &update.HasMoreParts, &update.IsLastPart, &namesSlots)
	if namesSlots {
		List(c, &update.WholeSlots, Integer)
	}
	if !c.isDecoding {
		c.Bytes(&update.Records)
	} else if data := c.takeBytes(c.takeVarint()); len(data) > 0 {
		update.Records = data
	}
}

// FeedValue is the value of the oldest record of a stream that came with ValueFollows and
// still lacks one. It travels on the bulk stream, so that later changes overtake it.
type FeedValue struct {
	StreamID uint64
	Value    []byte
	// SentLargeBytes is the credit for large values used on this connection so far.
	SentLargeBytes uint64
}

// Transcode implements Message.
func (m *FeedValue) Transcode(c *Codec) {
	Integer(c, &m.StreamID)
	c.Bytes(&m.Value)
	Integer(c, &m.SentLargeBytes)
}

// ValuePresence says where the value of a record in a StreamUpdate is.
type ValuePresence uint8

const (
	// ValueIncluded is also the presence of a record that has no value.
	ValueIncluded ValuePresence = iota
	// ValueOmitted is for a view that asked only for versions.
	ValueOmitted
	// ValueFollows announces a FeedValue.
	ValueFollows
	// AnchorOmitted says that only the delta of a delta record is included. It needs format version 5.
	AnchorOmitted
)

// The first byte of a record in a StreamUpdate holds its ValuePresence and these flags.
const (
	feedPresenceMask      = 3
	feedFlagDeleted       = 4
	feedFlagCompressed    = 8
	feedFlagTransactional = 16
	// feedFlagDelta needs format version 5.
	feedFlagDelta = 32
)

// AppendFeedRecord appends what a view needs of saved, which excludes its checksums and its owner's epoch.
// A node encodes a change once, and copies the result to every subscriber.
func AppendFeedRecord(buffer []byte, saved *record.Record, presence ValuePresence) []byte {
	if saved.ValueLength == 0 {
		presence = ValueIncluded
	}
	flags := byte(presence)
	if saved.Deleted {
		flags |= feedFlagDeleted
	}
	if saved.Transactional {
		flags |= feedFlagTransactional
	}
	if saved.Compressed {
		flags |= feedFlagCompressed
	}
	if saved.IsDelta() && presence != ValueOmitted {
		flags |= feedFlagDelta
	}
	buffer = append(binary.AppendUvarint(append(buffer, flags), uint64(len(saved.Key))), saved.Key...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, saved.Version.Generation), saved.Version.Counter)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(saved.Owner.Name))), saved.Owner.Name...)
	buffer = binary.AppendUvarint(buffer, uint64(saved.ValueLength))
	if flags&feedFlagDelta != 0 {
		c := Codec{buffer: buffer}
		c.transcodeAnchor(&saved.Header)
		buffer = c.buffer
	}
	switch presence {
	case ValueIncluded:
		buffer = append(buffer, saved.Value...)
	case AnchorOmitted:
		buffer = append(buffer, saved.GetDelta(saved.Value)...)
	}
	return buffer
}

// ParseFeedRecord sets saved to the first record of data, and returns the other records.
// The key, owner and value of saved are parts of data, which must not change while they are in use.
func ParseFeedRecord(data []byte, saved *record.Record) (presence ValuePresence, remainder []byte, err error) {
	c := Codec{buffer: data, isDecoding: true}
	var flags byte
	Integer(&c, &flags)
	key := c.takeBytes(c.takeVarint())
	*saved = record.Record{Key: unsafe.String(unsafe.SliceData(key), len(key))}
	c.Version(&saved.Version)
	owner := c.takeBytes(c.takeVarint())
	saved.Owner.Name = unsafe.String(unsafe.SliceData(owner), len(owner))
	saved.Deleted, saved.Compressed = flags&feedFlagDeleted != 0, flags&feedFlagCompressed != 0
	saved.Transactional = flags&feedFlagTransactional != 0
	Integer(&c, &saved.ValueLength)
	if flags&feedFlagDelta != 0 {
		c.transcodeAnchor(&saved.Header)
	}
	switch presence = ValuePresence(flags & feedPresenceMask); presence {
	case ValueIncluded:
		saved.Value = c.takeBytes(uint64(saved.ValueLength))
	case AnchorOmitted:
		saved.Value = c.takeBytes(uint64(saved.ValueLength - saved.Anchor.Length))
	}
	if presence == AnchorOmitted && !saved.IsDelta() || len(key) > record.MaxKeyBytes || len(owner) > record.MaxWriterNameBytes || saved.ValueLength > record.MaxValueBytes {
		c.Fail("flags %#x, or a key, owner or value of %d, %d or %d bytes, exceed their limits", flags, len(key), len(owner), saved.ValueLength)
	}
	if c.err != nil {
		return 0, nil, fmt.Errorf("%w: record of a stream update: %w", ErrMalformed, c.err)
	}
	return presence, c.buffer, nil
}
