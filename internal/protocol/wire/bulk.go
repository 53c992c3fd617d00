package wire

// BulkValueBytes is the size above which a value travels on a connection's bulk stream.
const BulkValueBytes = 64 << 10

// StagedValue is the value of a later Proposal, which the receiver keeps in memory and confirms in an Exchange.
type StagedValue struct {
	StageID uint64
	Value   []byte
}

// Transcode implements Message.
func (m *StagedValue) Transcode(c *Codec) {
	Integer(c, &m.StageID)
	c.transcodeBorrowedBytes(&m.Value)
}

// BulkVote is a Vote whose NewestRecord is too large for an Exchange.
type BulkVote struct {
	Vote Vote
}

// Transcode implements Message.
func (m *BulkVote) Transcode(c *Codec) { transcodeVote(c, &m.Vote) }
