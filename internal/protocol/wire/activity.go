package wire

// InspectActivity asks one node for its busiest keys, its clients and its recent load.
type InspectActivity struct {
	// MaxClientCount limits both the busiest and the slowest clients of the reply.
	MaxClientCount int
}

// Transcode implements Message.
func (m *InspectActivity) Transcode(c *Codec) { Integer(c, &m.MaxClientCount) }

// InspectActivityReply answers InspectActivity.
type InspectActivityReply struct {
	Status Status
	// Report is an activity.Report as JSON, which the node encodes off its loop.
	Report []byte
}

// Transcode implements Message.
func (m *InspectActivityReply) Transcode(c *Codec) {
	Integer(c, &m.Status)
	c.Bytes(&m.Report)
}
