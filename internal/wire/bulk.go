package wire

// BulkValueBytes is the size above which a value travels on a connection's bulk stream.
const BulkValueBytes = 64 << 10
