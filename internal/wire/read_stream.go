package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

func init() {
	register[OpenStream]()
	register[StreamRequest]()
	register[CloseStream]()
	register[FeedPull]()
	register[FeedBatch]()
}

// MaxOpenStreamRequests is the limit on the requests of one stream that are sent
// and not yet reported complete.
const MaxOpenStreamRequests = 64

// OpenStream starts a stream, which feeds one view the changes of one span.
type OpenStream struct {
	// StreamID is never reused on a connection.
	StreamID    uint64
	Incarnation uint64
	// Span lies within one range.
	Span ring.Span
	// ClientTime is as in FeedPull.
	ClientTime time.Duration
}

// Kind implements Message.
func (*OpenStream) Kind() Kind { return 15 }

// Transcode implements Message.
func (m *OpenStream) Transcode(c *Codec) {
	Integer(c, &m.StreamID)
	Integer(c, &m.Incarnation)
	c.Span(&m.Span)
	Integer(c, &m.ClientTime)
}

// StreamOperation is what a StreamRequest asks for.
type StreamOperation uint8

const (
	// WatchKeys subscribes to Keys, and then acts as LoadKeys.
	WatchKeys StreamOperation = iota
	// LoadKeys sends each of Keys whose saved version is not the given one.
	LoadKeys
	// UnwatchKeys ends the subscriptions to Keys.
	UnwatchKeys
	// WatchPrefix subscribes to Prefix, and sends every saved record under it.
	WatchPrefix
	// ReconcilePrefix is WatchPrefix with the values omitted.
	ReconcilePrefix
	// UnwatchPrefix ends the subscription to Prefix.
	UnwatchPrefix
)

// KeyVersion is the version of a key that a view holds. A zero Version matches
// nothing, not even an absent key.
type KeyVersion struct {
	Key     string
	Version record.Version
}

// StreamRequest changes or reloads what a stream watches. Subscriptions change
// in request order, without waiting for barriers. Loads follow, in request order too.
type StreamRequest struct {
	StreamID uint64
	// RequestID increases within a stream.
	RequestID uint64
	Operation StreamOperation
	Barrier   BarrierMode
	Keys      []KeyVersion
	Prefix    string
	// ReplayAge asks for the watched keys that changed within that time, ahead of
	// every barrier and load. The replay may be incomplete.
	ReplayAge time.Duration
}

// Kind implements Message.
func (*StreamRequest) Kind() Kind { return 16 }

// Transcode implements Message.
func (m *StreamRequest) Transcode(c *Codec) {
	Integer(c, &m.StreamID)
	Integer(c, &m.RequestID)
	Integer(c, &m.Operation)
	Integer(c, &m.Barrier)
	List(c, &m.Keys, func(c *Codec, held *KeyVersion) {
		c.Key(&held.Key)
		c.Version(&held.Version)
	})
	c.Key(&m.Prefix)
	Integer(c, &m.ReplayAge)
}

// CloseStream ends a stream. It has no reply.
type CloseStream struct {
	StreamID uint64
}

// Kind implements Message.
func (*CloseStream) Kind() Kind { return 17 }

// Transcode implements Message.
func (m *CloseStream) Transcode(c *Codec) { Integer(c, &m.StreamID) }

// FeedPull answers a FeedBatch with NeedsPull. It returns byte credit to the
// streams of its connection.
type FeedPull struct {
	// ReceivedBytes echoes FeedBatch.SentBytes.
	ReceivedBytes uint64
	// ClientTime is the client's clock. The node never compares it with its own: it
	// adds a duration and returns the sum as a watermark.
	ClientTime time.Duration
}

// Kind implements Message.
func (*FeedPull) Kind() Kind { return 18 }

// Transcode implements Message.
func (m *FeedPull) Transcode(c *Codec) {
	Integer(c, &m.ReceivedBytes)
	Integer(c, &m.ClientTime)
}

// StreamUpdate is one stream's part of a FeedBatch.
type StreamUpdate struct {
	StreamID uint64
	// Status other than StatusOK ends the stream, and leaves the other fields zero.
	Status Status
	// StartedRequest is the last request whose barrier ended before Records were
	// read. CompletedRequest is the last one whose records have all been sent.
	StartedRequest, CompletedRequest uint64
	// Watermark is a time on the client's clock. The stream has delivered every
	// write saved before it, to the keys that the stream has loaded.
	Watermark time.Duration
	// IsStale reports that the replica has completed no recent barrier.
	IsStale bool
	// Records holds each key's saved record at the moment of sending, so a later
	// update is never older. An absent key has a zero version.
	Records []record.Record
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
}

// Kind implements Message.
func (*FeedBatch) Kind() Kind { return 19 }

// Transcode implements Message.
func (m *FeedBatch) Transcode(c *Codec) {
	List(c, &m.Updates, func(c *Codec, update *StreamUpdate) {
		Integer(c, &update.StreamID)
		Integer(c, &update.Status)
		Integer(c, &update.StartedRequest)
		Integer(c, &update.CompletedRequest)
		Integer(c, &update.Watermark)
		c.Flags(&update.IsStale)
		List(c, &update.Records, (*Codec).Record)
	})
	Integer(c, &m.SentBytes)
	c.Flags(&m.NeedsPull)
	Integer(c, &m.NextBatchDelay)
	Integer(c, &m.SentTime)
}
