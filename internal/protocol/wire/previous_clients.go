package wire

// A writer of format version 4 asks nodes which of its values have expired. They remember none, as after a restart.

// ReadExpiries is that question for keys. Its other fields are ignored.
type ReadExpiries struct{ RequestID uint64 }

// Transcode implements Message.
func (m *ReadExpiries) Transcode(c *Codec) { Integer(c, &m.RequestID) }

// ReadExpiriesReply answers ReadExpiries with two empty lists.
type ReadExpiriesReply struct{ RequestID uint64 }

// Transcode implements Message.
func (m *ReadExpiriesReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, new(int))
	Integer(c, new(int))
}

// ReadHashedKeys is ReadExpiries for the hashes of keys.
type ReadHashedKeys struct{ ReadExpiries }

// ReadHashedKeysReply answers ReadHashedKeys.
type ReadHashedKeysReply struct{ ReadExpiriesReply }
