package client

import (
	"iter"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Handle gives this module's packages typed access to a state machine behind a public type.
// The public type embeds it under an unexported alias, so its users see no field or method.
type Handle[T any] struct{ target T }

// NewHandle returns a handle of target.
func NewHandle[T any](target T) Handle[T] { return Handle[T]{target} }

func (h Handle[T]) getTarget() T { return h.target }

// GetTarget returns the target of the handle that holder embeds.
func GetTarget[T any](holder interface{ getTarget() T }) T { return holder.getTarget() }

// ViewAccess is all that the agent and the C library may use of the state machine behind a public View. Its methods are documented in view.View.
type ViewAccess interface {
	SetOnUnwatch(callback func(name string, isPrefix bool))

	// The agent's cache uses these.
	SetExpansionLimit(maxBytes int64, onRefusal func(stagedBytes map[string]int64))
	OrderPlainReads()
	FindRangeIndex(key string) int

	// The C library's copy of the table uses these.
	AddObserver(observer view.Observer)
	HasEntry(key string) bool
	HasLoadedPrefix(prefix string) bool
	HasEvictedWatches() bool
	ListWatermarks() iter.Seq2[ring.Span, time.Duration]
	ShareValue(key string, address *byte)
	UnshareValue(key string)
	Close()
}
