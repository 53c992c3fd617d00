package wire

import "github.com/helmsgate/ringkv/internal/protocol/record"

// The bits above a header's 32-bit checksum announce its extensions, which follow it in the order of their bits. A header without
// extensions has no byte for them. A receiver of format version 4 refuses one with extensions, so it can neither drop nor misread them.
//
// Bit 33 is reserved for the anchor of a delta, and bit 34 for the suffix of conditional writes.
const extensionLineage = 1 << 32

func (c *Codec) transcodeExtensions(header *record.Header, extensions uint64) {
	if extensions != extensionLineage {
		c.Fail("header has the extension bits %#x, expected only %#x", extensions, uint64(extensionLineage))
	}
	c.transcodeLineage(&header.Lineage)
}

func (c *Codec) transcodeLineage(lineage *record.Lineage) {
	if !c.isDecoding {
		c.buffer = lineage.AppendTo(c.buffer)
		return
	}
	length := lineage.Parse(c.buffer)
	if c.buffer = c.buffer[length:]; length == 0 {
		c.Fail("truncated or invalid lineage")
	}
}

// ClientHeader is [Codec.Header] in a reply to a client. One of format version 4 gets no Lineage. Any other
// message keeps it whatever ReceiverVersion is, which is also 4 before a handshake ends.
func (c *Codec) ClientHeader(header *record.Header) {
	if !c.isDecoding && !c.CanEncode(FormatVersion5) {
		reduced := *header
		reduced.Lineage = record.Lineage{}
		c.Header(&reduced)
		return
	}
	c.Header(header)
}

// ClientRecord is [Codec.Record] with a [Codec.ClientHeader].
func (c *Codec) ClientRecord(value *record.Record) {
	c.Key(&value.Key)
	c.ClientHeader(&value.Header)
	c.Bytes(&value.Value)
}
