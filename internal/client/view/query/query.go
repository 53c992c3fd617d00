// Package query has what plain reads and views share: their result, the options of a scan, and the checks of its keys.
package query

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// DefaultStepKeys takes about a millisecond.
const DefaultStepKeys = 2048

// Item is the result of reading one key.
type Item struct {
	Key     string
	Value   []byte
	Found   bool
	Version record.Version
	Owner   string
	// Lag bounds the age of any saved write that the item lacks.
	Lag time.Duration
}

// UnwatchedLag keeps a key that is not watched from passing for a fresh absence.
const UnwatchedLag = time.Duration(math.MaxInt64)

// CheckKeys returns session.ErrTooLarge for a key of over record.MaxKeyBytes.
func CheckKeys(keys ...string) error {
	for _, key := range keys {
		if len(key) > record.MaxKeyBytes {
			return fmt.Errorf("key of %d bytes is %w: the limit is %d", len(key), session.ErrTooLarge, record.MaxKeyBytes)
		}
	}
	return nil
}

// FindPrefixSpan returns the slots that keys under prefix can have: one for "player/{alice}/", and all for "player/{ali".
func FindPrefixSpan(prefix string) ring.Span {
	if _, rest, hasBrace := strings.Cut(prefix, "{"); hasBrace && strings.IndexByte(rest, '}') > 0 {
		slot := ring.HashKey(prefix)
		return ring.Span{First: slot, Last: slot}
	}
	return AllSlots
}

// AllSlots is the span of the whole ring.
var AllSlots = ring.Span{Last: ring.SlotCount - 1}
