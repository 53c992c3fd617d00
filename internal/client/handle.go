package client

// Handle gives this module's packages typed access to a state machine behind a public type.
// The public type embeds it under an unexported alias, so its users see no field or method.
type Handle[T any] struct{ target T }

// NewHandle returns a handle of target.
func NewHandle[T any](target T) Handle[T] { return Handle[T]{target} }

func (h Handle[T]) getTarget() T { return h.target }

// GetTarget returns the target of the handle that holder embeds.
func GetTarget[T any](holder interface{ getTarget() T }) T { return holder.getTarget() }
