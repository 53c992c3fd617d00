package wire

import "github.com/helmsgate/ringkv/internal/protocol/record"

// The bits above a header's 32-bit checksum announce its extensions, which follow it in the order of their bits. A header without
// extensions has no byte for them. A receiver of format version 4 refuses one with extensions, so it can neither drop nor misread them.
const (
	extensionLineage = 1 << (32 + iota)
	extensionAnchor
	// knownExtensions is the sum of the bits above.
	knownExtensions = 1<<(32+iota) - extensionLineage
)

func (c *Codec) transcodeExtensions(header *record.Header, extensions uint64) {
	if extensions&^knownExtensions != 0 {
		c.Fail("header has the extension bits %#x, expected only %#x", extensions, uint64(knownExtensions))
	}
	if extensions&extensionLineage != 0 {
		c.transcodeLineage(&header.Lineage)
	}
	if extensions&extensionAnchor != 0 {
		c.transcodeAnchor(header)
		Integer(c, &header.Anchor.Checksum)
	}
}

// transcodeAnchor transcodes the Anchor of a delta record without its checksum.
func (c *Codec) transcodeAnchor(header *record.Header) {
	c.Version(&header.Anchor.Version)
	Integer(c, &header.Anchor.Length)
	if c.isDecoding && !header.HasValidAnchor() {
		c.Fail("version %v of %d bytes has an anchor of version %v and %d bytes", header.Version, header.ValueLength, header.Anchor.Version, header.Anchor.Length)
	}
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

// ClientHeader is [Codec.Header] in a reply to a client. One of format version 4 gets no Lineage and no Anchor. Any other
// message keeps them whatever ReceiverVersion is, which is also 4 before a handshake ends.
func (c *Codec) ClientHeader(header *record.Header) {
	if !c.isDecoding && !c.CanEncode(FormatVersion5) {
		reduced := *header
		reduced.Lineage, reduced.Anchor = record.Lineage{}, record.Anchor{}
		c.Header(&reduced)
		return
	}
	c.Header(header)
}

// ClientRecord is [Codec.Record] with a [Codec.ClientHeader].
func (c *Codec) ClientRecord(value *record.Record) {
	c.Key(&value.Key)
	c.transcodeClientValue(&value.Header, &value.Value)
}

// transcodeClientValue transcodes a [Codec.ClientHeader] and its stored bytes. A client of format version 4 gets no suffix, and a delta record
// resolved. If that fails, the header keeps its Anchor, so that the client refuses the message instead of misreading it.
func (c *Codec) transcodeClientValue(header *record.Header, stored *[]byte) {
	if c.isDecoding || c.CanEncode(FormatVersion5) || !header.IsDelta() && !header.Compressed || len(*stored) == 0 {
		c.ClientHeader(header)
		c.Bytes(stored)
		return
	}
	resolved := record.Record{Header: *header, Value: *stored}
	if resolved.RemoveSuffix(); resolved.ResolveDelta() == nil {
		c.ClientHeader(&resolved.Header)
	} else {
		c.Header(&resolved.Header)
	}
	c.Bytes(&resolved.Value)
}
