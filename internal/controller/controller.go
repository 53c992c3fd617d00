package controller

import (
	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Controller is one node's part of the control plane.
type Controller struct{ config Config }

// New returns a Controller that starts in a later callback of the loop.
func New(config Config) *Controller {
	config.setDefaults()
	return &Controller{config: config}
}

// HandleMessage handles a message on an accepted connection, or returns false.
func (c *Controller) HandleMessage(eventloop.Connection, wire.Message) bool { return false }

// HandleClose forgets an accepted connection.
func (c *Controller) HandleClose(eventloop.Connection) {}

// HandleRing must be called after each adoption of a ring.
func (c *Controller) HandleRing(*ring.Ring) {}

// ReportNow sends a heartbeat soon, because the report has changed.
func (c *Controller) ReportNow() {}

// Close stops all activity.
func (c *Controller) Close() {}
