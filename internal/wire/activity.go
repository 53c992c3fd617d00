package wire

func init() {
	register[InspectActivity]()
	register[InspectActivityReply]()
}

// InspectActivity asks one node for its busiest keys, its clients and its recent load.
type InspectActivity struct {
	// MaxClientCount limits both the busiest and the slowest clients of the reply.
	MaxClientCount int
}

// Kind implements Message.
func (*InspectActivity) Kind() Kind { return 113 }

// Transcode implements Message.
func (m *InspectActivity) Transcode(c *Codec) { Integer(c, &m.MaxClientCount) }

// InspectActivityReply answers InspectActivity.
type InspectActivityReply struct {
	Status Status
	// Report is an activity.Report as JSON, which the node encodes off its loop.
	Report []byte
}

// Kind implements Message.
func (*InspectActivityReply) Kind() Kind { return 114 }

// Transcode implements Message.
func (m *InspectActivityReply) Transcode(c *Codec) {
	Integer(c, &m.Status)
	c.Bytes(&m.Report)
}
