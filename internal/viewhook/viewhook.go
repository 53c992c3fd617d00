// Package viewhook lets the C library reach what package ringkv does not export. That package
// sets the variables. Their parameters are untyped because this one cannot import it.
package viewhook

import (
	"github.com/helmsgate/ringkv/internal/transport"
	"github.com/helmsgate/ringkv/internal/view"
)

var (
	// GetLoop returns the event loop of a *ringkv.Client.
	GetLoop func(client any) *transport.Loop
	// GetCore returns the state machine of a *ringkv.View.
	GetCore func(opened any) *view.View
)
