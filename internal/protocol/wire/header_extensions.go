package wire

import "github.com/helmsgate/ringkv/internal/protocol/record"

// The bits above a header's 32-bit checksum announce its extensions, which follow it in the order of their bits. A header without
// extensions has no byte for them. A receiver refuses one with an unknown bit, so it can neither drop nor misread an extension.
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
