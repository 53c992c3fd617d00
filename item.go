package ringkv

import (
	"time"

	"github.com/helmsgate/ringkv/internal/record"
)

// Size limits, in bytes.
const (
	MaxKeyBytes        = record.MaxKeyBytes
	MaxValueBytes      = record.MaxValueBytes
	MaxWriterNameBytes = record.MaxWriterNameBytes
)

// Version orders the values of one key: by Generation, then by Counter. It has the
// methods Compare, IsZero and String, which returns "generation.counter".
type Version = record.Version

// Item is the state of one key.
type Item struct {
	Key   string
	Value []byte
	// Found is false if the key is absent or deleted. An empty value is found.
	Found   bool
	Version Version
	// Owner is the name of the writer that owns the key, or empty.
	Owner string
	// Lag is an upper bound: the item reflects every write saved more than Lag ago.
	Lag time.Duration
}
