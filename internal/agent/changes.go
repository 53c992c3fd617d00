package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	// maxChangesPerReply and maxChangeReplyBytes end a reply to RKV.CHANGES.
	maxChangesPerReply  = 1 << 16
	maxChangeReplyBytes = 32 << 20
	// maxPrefixes bounds the prefixes of one connection.
	maxPrefixes = 1 << 16
)

var errNoWatch = errors.New("this connection has sent no RKV.WATCH: a new or reconnected one must send it before RKV.CHANGES")

// runWatch loads its prefix concurrently with other commands, and subscribes when its turn comes.
func (c *connection) runWatch(arguments [][]byte) error {
	prefix, cache := string(arguments[0]), c.server.cache
	var held *cacheEntry
	release := func() { cache.releasePrefix(held, true) }
	subscribe := func() error {
		if c.subscription == nil {
			c.subscription = &subscription{prefixes: map[string]*cacheEntry{}, wake: c.input.signalReady}
		}
		if previous := c.subscription.prefixes[prefix]; previous != nil && previous != held {
			c.unwatchPrefix(prefix, true)
		}
		if c.subscription.prefixes[prefix] != nil {
			release()
		} else if len(c.subscription.prefixes) == maxPrefixes {
			release()
			return fmt.Errorf("%w: the connection has its limit of %d prefixes", ringkv.ErrOverloaded, maxPrefixes)
		}
		c.server.changes.addPrefix(c.subscription, held)
		return c.outputOK()
	}
	c.startCall(&pendingReply{output: subscribe, undo: release}, func(ctx context.Context) (err error) {
		held, err = cache.holdPrefix(ctx, prefix)
		return err
	})
	return nil
}

func (c *connection) runUnwatch(arguments [][]byte) error {
	if c.subscription != nil {
		c.unwatchPrefix(string(arguments[0]), false)
	}
	c.reply.writeOK()
	return nil
}

func (c *connection) unwatchPrefix(prefix string, keepsWatching bool) {
	if held := c.subscription.prefixes[prefix]; held != nil {
		c.server.changes.removePrefix(c.subscription, prefix)
		c.server.cache.releasePrefix(held, keepsWatching)
	}
}

func (c *connection) closeSubscription() {
	if c.subscription == nil {
		return
	}
	for prefix := range c.subscription.prefixes {
		c.unwatchPrefix(prefix, true)
	}
	c.server.changes.removeSubscription(c.subscription)
}

// parseChangesOptions parses [BLOCK milliseconds] [WITHOWNER].
func parseChangesOptions(arguments [][]byte) (timeout time.Duration, format readFormat, err error) {
	format = readFormat{isArray: true, writeItem: (*replyBuffer).writeChange}
	for len(arguments) > 0 {
		switch option := parseKeyword(arguments[0]); {
		case option == "WITHOWNER":
			format.writeItem, arguments = (*replyBuffer).writeOwnedChange, arguments[1:]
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
	defer c.releaseReply()
	if err := c.reserveReply(min(countReplyBytes(items, format), c.server.budget.getAvailableReplyBytes())); err != nil {
		c.server.changes.restoreChanges(c.subscription, items)
		return err
	}
	c.outputInvalidations()
	writeItems(&c.output, items, format, c.flushFullOutput)
	return nil
}

// waitForChanges returns no items after timeout, or once the connection's input has ended.
func (c *connection) waitForChanges(timeout time.Duration) ([]ringkv.Item, error) {
	feed := c.server.changes
	// The last item may pass maxBytes.
	maxBytes := min(maxChangeReplyBytes, c.server.budget.getAvailableReplyBytes()-ringkv.MaxValueBytes)
	if timeout == 0 {
		return feed.takeChanges(c.subscription, maxBytes)
	}
	feed.listenerCount.Add(1)
	defer feed.listenerCount.Add(-1)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		items, err := feed.takeChanges(c.subscription, maxBytes)
		if len(items) > 0 || err != nil || c.input.hasEnded() {
			return items, err
		}
		c.outputInvalidations()
		c.prepareToBlock()
		select {
		case <-c.input.ready:
		case <-timer.C:
			return nil, nil
		case <-c.ctx.Done():
			return nil, nil
		}
	}
}
