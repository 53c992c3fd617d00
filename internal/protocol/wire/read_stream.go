package wire

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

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
	// WatchPrefixes subscribes to the prefixes in Keys, and sends every saved record under them.
	WatchPrefixes
	// ListVersions sends every saved record under the prefixes in Keys, without its value.
	ListVersions
	// UnwatchPrefixes ends the subscriptions to the prefixes in Keys.
	UnwatchPrefixes
	// ListChanges sends, without its value, the saved record of each watched key that has
	// changed since the node's log reached Since, or else sets StreamUpdate.IsHistoryLost.
	ListChanges
	// SubscribeKeys and SubscribePrefixes only subscribe. They have no RequestID and no
	// barrier, are never reported complete, and do not count toward MaxOpenStreamRequests.
	SubscribeKeys
	SubscribePrefixes
	// SurviveOverflow makes a stream whose queue is full drop changes instead of ending, so that its requests complete.
	// It has no RequestID either.
	SurviveOverflow
	// LoadSlots sends the slots of Keys as GroupExtent.WholeSlots. It needs format version 5.
	LoadSlots
)

// IsValid reports whether o is one of the operations above.
func (o StreamOperation) IsValid() bool { return o <= LoadSlots }

// HasPrefixes reports whether the Keys of a request with operation o are prefixes.
func (o StreamOperation) HasPrefixes() bool {
	return o == WatchPrefixes || o == ListVersions || o == UnwatchPrefixes || o == SubscribePrefixes
}

// IsAddition reports whether o subscribes.
func (o StreamOperation) IsAddition() bool {
	return o == WatchKeys || o == WatchPrefixes || o.IsSubscriptionOnly()
}

// IsRemoval reports whether o ends subscriptions.
func (o StreamOperation) IsRemoval() bool { return o == UnwatchKeys || o == UnwatchPrefixes }

// IsSubscriptionOnly reports whether o is SubscribeKeys or SubscribePrefixes.
func (o StreamOperation) IsSubscriptionOnly() bool {
	return o == SubscribeKeys || o == SubscribePrefixes
}

// KeyVersion is the version of a key that a view holds. A zero Version matches
// nothing, not even an absent key.
type KeyVersion struct {
	Key     string
	Version record.Version
	// Anchor, only in LoadKeys, is one that the source may omit. Format version 5 lacks it.
	Anchor AnchorTag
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
	// Since is for ListChanges.
	Since record.Position
	// ReplayAge asks for the watched keys that changed within that time, ahead of
	// every barrier and load. The replay may be incomplete.
	ReplayAge time.Duration
}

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
	c.Position(&m.Since)
	Integer(c, &m.ReplayAge)
	if c.HasRequiredFields(slices.ContainsFunc(m.Keys, func(held KeyVersion) bool { return held.Anchor != 0 })) {
		for index := range m.Keys {
			Integer(c, &m.Keys[index].Anchor)
		}
	}
}

// WatchLimit tells a client whether a node takes new watches. It precedes the answer to each request that subscribes past
// the limit, which the node carries out all the same, and follows once there is room again.
type WatchLimit struct {
	// MaxKeys is in the units of ComputeWatchCost.
	MaxKeys                      int
	RefusesKeys, RefusesPrefixes bool
	// IsFull says that the node will soon end the streams that subscribe to more. Format version 5 lacks it.
	IsFull bool
	// FreeCount is the number of further subscriptions from which the node ends them. It is zero from a relay, and in format version 5.
	FreeCount int
}

// WatchBytes is a node's memory for a watch whose name has up to 64 bytes.
const WatchBytes = 160

// ComputeWatchCost returns the memory for a watch of the key or prefix name, in multiples of WatchBytes.
func ComputeWatchCost(name string) int { return 1 + (len(name)+WatchBytes-1-64)/WatchBytes }

// Transcode implements Message.
func (m *WatchLimit) Transcode(c *Codec) {
	Integer(c, &m.MaxKeys)
	c.Flags(&m.RefusesKeys, &m.RefusesPrefixes, &m.IsFull)
	if c.HasOptionalFields() {
		Integer(c, &m.FreeCount)
	}
}

// CloseStream ends a stream. It has no reply.
type CloseStream struct {
	StreamID uint64
}

// Transcode implements Message.
func (m *CloseStream) Transcode(c *Codec) { Integer(c, &m.StreamID) }

const (
	// A client with views sends a LagReport to up to MaxLagReceivers nodes in each LagReportInterval.
	LagReportInterval = time.Second
	MaxLagReceivers   = 3
)

// LagReport tells a node the highest lag of the sender's views, which only operators read. It has no reply.
type LagReport struct {
	Lag time.Duration
	// Receivers lists all nodes that get this report. It is empty in the last report to a node.
	Receivers []ring.NodeID
	// Process names the client for operators, as in "zone@host-7:4242". It has the length limit of a key.
	Process string
}

// Transcode implements Message.
func (m *LagReport) Transcode(c *Codec) {
	Integer(c, &m.Lag)
	if List(c, &m.Receivers, Integer[ring.NodeID]); c.isDecoding && len(m.Receivers) > MaxLagReceivers {
		c.Fail("lag report with %d receivers, limit %d", len(m.Receivers), MaxLagReceivers)
	}
	if c.HasOptionalFields() {
		c.Key(&m.Process)
	}
}

// SetTick lets a stream hold its changes until just before the client's next tick. It has no reply.
type SetTick struct {
	StreamID uint64
	// The client's ticks are at TickTime on its clock, plus any multiple of Interval.
	// A zero Interval asks for every change at once.
	TickTime, Interval time.Duration
}

// Transcode implements Message.
func (m *SetTick) Transcode(c *Codec) {
	Integer(c, &m.StreamID)
	Integer(c, &m.TickTime)
	Integer(c, &m.Interval)
}
