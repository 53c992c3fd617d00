package eventloop

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Router is a table of handlers by message kind. The zero Router has none.
type Router struct {
	handlers [256]func(Connection, wire.Message)
}

// AddRoute makes handle receive the messages of its type.
func AddRoute[T any, P interface {
	*T
	wire.Message
}](router *Router, handle func(Connection, P)) {
	router.setHandler(P(new(T)).Kind(), func(connection Connection, message wire.Message) { handle(connection, message.(P)) })
}

// AddRoutes makes handle receive each kind for which isIncluded is true.
func (r *Router) AddRoutes(isIncluded func(wire.Kind) bool, handle func(Connection, wire.Message)) {
	for kind := range len(r.handlers) {
		if isIncluded(wire.Kind(kind)) {
			r.setHandler(wire.Kind(kind), handle)
		}
	}
}

// AddRouteForAll makes handle receive the messages that have the type of one of examples.
func (r *Router) AddRouteForAll(handle func(Connection, wire.Message), examples ...wire.Message) {
	for _, example := range examples {
		r.setHandler(example.Kind(), handle)
	}
}

func (r *Router) setHandler(kind wire.Kind, handle func(Connection, wire.Message)) {
	if r.handlers[kind] != nil {
		panic(fmt.Sprintf("eventloop: message kind %d has two routes", kind))
	}
	r.handlers[kind] = handle
}

// Dispatch passes message to its handler, and reports whether its kind has one.
func (r *Router) Dispatch(connection Connection, message wire.Message) bool {
	handle := r.handlers[message.Kind()]
	if handle != nil {
		handle(connection, message)
	}
	return handle != nil
}
