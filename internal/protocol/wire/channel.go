package wire

import "time"

// A channel is a virtual connection that shares a real one with others. A client has one through its relay to each node that it
// uses, and one to the relay itself.

// RelayAddress is the OpenChannel.Address of the relay itself. It has no port, so no node has it.
const RelayAddress = "relay"

// maxChannelTextBytes limits each string of an OpenChannel.
const maxChannelTextBytes = 512

// OpenChannel starts a channel. Only the side that has dialed the connection sends it. It has no reply but a CloseChannel.
type OpenChannel struct {
	// Channel is never reused on a connection.
	Channel uint64
	// Address is, from a client, the address that the ring has for a node, or RelayAddress. From a relay it is the client's.
	Address string
	// FormatVersion is the newest version that the client and every connection before this one speak. Format version 5 lacks it.
	FormatVersion uint8
}

// Transcode implements Message.
func (m *OpenChannel) Transcode(c *Codec) {
	Integer(c, &m.Channel)
	if c.String(&m.Address); c.isDecoding && len(m.Address) > maxChannelTextBytes {
		c.Fail("channel address of %d bytes exceeds the limit of %d", len(m.Address), maxChannelTextBytes)
	}
	if c.HasOptionalFields() {
		Integer(c, &m.FormatVersion)
	}
}

// CloseChannel ends a channel in both directions. A receiver ignores the messages of a channel that it has closed.
type CloseChannel struct {
	Channel uint64
	// Reason is empty unless the channel has failed.
	Reason string
}

// Transcode implements Message.
func (m *CloseChannel) Transcode(c *Codec) {
	Integer(c, &m.Channel)
	c.String(&m.Reason)
}

// Forwarded carries one message of a channel. It is borrowed if that message is.
type Forwarded struct {
	Channel uint64
	// IsBulk says that the sender used SendBulk, which a relay then uses too.
	IsBulk bool
	// Message is any message that does not itself belong to the channel protocol. It takes all remaining bytes.
	Message Message
}

// Transcode implements Message.
func (m *Forwarded) Transcode(c *Codec) {
	Integer(c, &m.Channel)
	c.Flags(&m.IsBulk)
	if !c.isDecoding {
		c.buffer = append(c.buffer, byte(m.Message.Kind()))
		m.Message.Transcode(c)
		return
	}
	var err error
	switch {
	case c.err != nil:
	case len(c.buffer) > 0 && Kind(c.buffer[0]).IsChannel():
		c.Fail("a channel carries kind %d, which belongs to channels", c.buffer[0])
	case c.isBorrowing:
		m.Message, err = c.DecodeBorrowed(c.buffer)
	default:
		m.Message, err = c.Decode(c.buffer)
	}
	if err != nil {
		c.Fail("%w", err)
	}
}

// Unwrap returns the message that message carries if it is a Forwarded, and otherwise message.
func Unwrap(message Message) Message {
	if forwarded, isForwarded := message.(*Forwarded); isForwarded {
		return forwarded.Message
	}
	return message
}

// MaxPreloadedPrefixes limits RelayProbe.PreloadedPrefixes.
const MaxPreloadedPrefixes = 16

// RelayProbe asks a relay for its RelayStatus. A relay of another cluster sends a Refusal.
type RelayProbe struct {
	// ClusterID is zero if the client accepts any cluster, and Incarnation if it has no ring.
	ClusterID, Incarnation uint64
	// PreloadedPrefixes are for a standby relay to cache, so that a failover does not wait for their load. The relay may ignore them.
	PreloadedPrefixes []string
}

// Transcode implements Message.
func (m *RelayProbe) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.Incarnation)
	if List(c, &m.PreloadedPrefixes, (*Codec).Key); c.isDecoding && len(m.PreloadedPrefixes) > MaxPreloadedPrefixes {
		c.Fail("%d preloaded prefixes exceed the limit of %d", len(m.PreloadedPrefixes), MaxPreloadedPrefixes)
	}
}

// RelayStatus answers RelayProbe with what a client needs to compare two relays, and what an operator sees of one.
type RelayStatus struct {
	// RelayID is random for each process. Two addresses may lead to one relay.
	RelayID uint64
	// Rack is the relay's --rack, or "".
	Rack string
	// NodeSilence is the time since the relay last heard from any node.
	NodeSilence time.Duration
	// UnreachableRangeCount counts the ranges that lag at the relay, and of which no quorum of voters has lately sent it anything.
	UnreachableRangeCount int
	// IsBusy says that the relay is loading for many streams, and so may be slow to answer.
	IsBusy bool
	// Problem, unless empty, says why the relay should get no client: for example, it has no ring yet, or is shutting down.
	Problem string
	// Lag is the highest of any range in the cache. The relay refuses new watches once UsedBytes is half of MaxBytes.
	Lag                 time.Duration
	ClientCount         int
	UsedBytes, MaxBytes int64
}

// Transcode implements Message.
func (m *RelayStatus) Transcode(c *Codec) {
	Integer(c, &m.RelayID)
	c.String(&m.Rack)
	Integer(c, &m.NodeSilence)
	Integer(c, &m.UnreachableRangeCount)
	c.Flags(&m.IsBusy)
	c.String(&m.Problem)
	Integer(c, &m.Lag)
	Integer(c, &m.ClientCount)
	Integer(c, &m.UsedBytes)
	Integer(c, &m.MaxBytes)
}
