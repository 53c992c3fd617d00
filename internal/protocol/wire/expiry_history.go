package wire

// KeyGeneration names the records that one writer has sent for Key under Generation.
type KeyGeneration struct {
	Key        string
	Generation uint64
}

func transcodeKeyGeneration(c *Codec, named *KeyGeneration) {
	c.Key(&named.Key)
	Integer(c, &named.Generation)
}

// ReadExpiries asks a node which of Keys it remembers having expired while their newest record had that generation.
// It has at most record.MaxCommitKeys.
type ReadExpiries struct {
	RequestID   uint64
	Incarnation uint64
	Keys        []KeyGeneration
}

// Transcode implements Message.
func (m *ReadExpiries) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	List(c, &m.Keys, transcodeKeyGeneration)
}

// ReadExpiriesReply answers ReadExpiries. A key that is not in Expired may have expired too.
type ReadExpiriesReply struct {
	RequestID uint64
	Expired   []KeyGeneration
	// Deleted has the generations that ended with a saved delete of their writer, whose tombstone is purged.
	Deleted []KeyGeneration
}

// Transcode implements Message.
func (m *ReadExpiriesReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	List(c, &m.Expired, transcodeKeyGeneration)
	List(c, &m.Deleted, transcodeKeyGeneration)
}
