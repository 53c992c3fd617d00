package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/cache"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
)

// maxChangeReplyBytes ends a reply to RKV.CHANGES.
const maxChangeReplyBytes = 32 << 20

var errNoWatch = errors.New("this connection has sent no RKV.WATCH: a new or reconnected one must send it before RKV.CHANGES")

// runWatch loads its prefix concurrently with other commands, and subscribes when its turn comes.
func (c *connection) runWatch(arguments [][]byte) error {
	var held *cache.Prefix
	prefix := string(arguments[0])
	subscribe := func() error {
		if c.subscription == nil {
			c.subscription = c.server.feed.NewSubscription(c.input.SignalReady)
		}
		if err := c.subscription.AddPrefix(prefix, held); err != nil {
			return err
		}
		return c.stream.OutputOK()
	}
	c.stream.StartCall(&pipeline.Pending{Output: subscribe, Undo: func() { held.Release(true) }}, func() (err error) {
		held, err = c.server.cache.HoldPrefix(c.reader.ctx, prefix)
		return err
	})
	return nil
}

func (c *connection) runUnwatch(arguments [][]byte) error {
	if c.subscription != nil {
		c.subscription.RemovePrefix(string(arguments[0]), false)
	}
	c.reply.WriteOK()
	return nil
}

// parseChangesOptions parses [BLOCK milliseconds] [WITHOWNER].
func parseChangesOptions(arguments [][]byte) (timeout time.Duration, format readFormat, err error) {
	format = readFormat{isArray: true, writeItem: (*resp.Buffer).WriteChange}
	for len(arguments) > 0 {
		switch option := parseKeyword(arguments[0]); {
		case option == "WITHOWNER":
			format.writeItem, arguments = (*resp.Buffer).WriteOwnedChange, arguments[1:]
		case option == "BLOCK" && len(arguments) >= 2:
			if timeout, err = parseBlockTimeout(arguments[1]); err != nil {
				return 0, format, err
			}
			arguments = arguments[2:]
		default:
			return 0, format, fmt.Errorf("%w: got %.32q, expected BLOCK milliseconds or WITHOWNER", errSyntax, option)
		}
	}
	return timeout, format, nil
}

// runChanges replies with [key, value or nil, version, lag] for each change, in key order.
func (c *connection) runChanges(arguments [][]byte) error {
	timeout, format, err := parseChangesOptions(arguments)
	if err != nil {
		return err
	}
	if c.subscription == nil {
		return errNoWatch
	}
	items, err := c.waitForChanges(timeout)
	if err != nil {
		return err
	}
	// The changes of one tag may exceed what a reply can reserve. Their values are the view's, which counts them too.
	defer c.memory.releaseReply()
	if err := c.memory.reserveReply(min(countReplyBytes(items, format), c.server.budget.GetAvailableReplyBytes())); err != nil {
		c.subscription.RestoreChanges(items)
		return err
	}
	c.stream.OutputInvalidations()
	writeItems(c.output, items, format, c.stream.FlushIfFull)
	return nil
}

// waitForChanges returns no items after timeout, or once the connection's input has ended.
func (c *connection) waitForChanges(timeout time.Duration) ([]ringkv.Item, error) {
	// The last item may pass maxBytes.
	maxBytes := min(maxChangeReplyBytes, c.server.budget.GetAvailableReplyBytes()-ringkv.MaxValueBytes)
	if timeout == 0 {
		return c.subscription.TakeChanges(maxBytes)
	}
	defer c.subscription.Listen()()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		items, err := c.subscription.TakeChanges(maxBytes)
		if len(items) > 0 || err != nil || c.input.HasEnded() {
			return items, err
		}
		c.stream.OutputInvalidations()
		c.stream.PrepareToBlock()
		select {
		case <-c.input.Ready:
		case <-timer.C:
			return nil, nil
		case <-c.ctx.Done():
			return nil, nil
		}
	}
}

// runTracking implements CLIENT TRACKING ON|OFF. With OPTIN, OPTOUT and NOLOOP it still
// tracks every read, which only sends invalidations that the client does not need.
func (c *connection) runTracking(arguments [][]byte) error {
	for _, option := range arguments[1:] {
		if !slices.Contains([]string{"OPTIN", "OPTOUT", "NOLOOP"}, parseKeyword(option)) {
			return fmt.Errorf("CLIENT TRACKING option %.16q is not supported: use the default mode, or RKV.WATCH for a prefix", option)
		}
	}
	c.stream.FinishPending()
	switch parseKeyword(arguments[0]) {
	case "OFF":
		c.stream.Tracker.Close()
		c.stream.Tracker = nil
	case "ON":
		if !c.reply.IsRESP3 {
			return errors.New("CLIENT TRACKING needs RESP3: send HELLO 3")
		}
		if c.stream.Tracker == nil {
			c.stream.Tracker = c.server.feed.NewTracker(c.input.SignalReady)
		}
	default:
		return fmt.Errorf("%w, expected CLIENT TRACKING ON or OFF", errSyntax)
	}
	c.reply.WriteOK()
	return nil
}
