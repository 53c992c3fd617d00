package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// maxWriterPollDuration exceeds the second for which the controller holds a poll.
const maxWriterPollDuration = 3 * time.Second

// writerStateNames has the last element of an event under WITHSTATE.
var writerStateNames = map[ringkv.WriterState]string{
	ringkv.WriterAlive: "alive", ringkv.WriterClosed: "closed", ringkv.WriterLeaseLapsed: "lapsed", ringkv.WriterAdopted: "adopted",
	ringkv.WriterRecovered: "recovered",
}

// writerWatch is the state of a connection's RKV.WRITERS with BLOCK.
type writerWatch struct {
	*ringkv.WriterWatch
	prefix string
	// sentEvents has the last event of each name that the connection has sent.
	sentEvents map[string]ringkv.WriterEvent
}

// runWriters implements RKV.WRITERS prefix [BLOCK milliseconds] [WITHSTATE].
func (c *connection) runWriters(arguments [][]byte) (err error) {
	var timeout time.Duration
	hasState := len(arguments) > 1 && parseKeyword(arguments[len(arguments)-1]) == "WITHSTATE"
	if hasState {
		arguments = arguments[:len(arguments)-1]
	}
	if len(arguments) > 1 {
		if len(arguments) != 3 || parseKeyword(arguments[1]) != "BLOCK" {
			return fmt.Errorf("%w, expected RKV.WRITERS prefix [BLOCK milliseconds] [WITHSTATE]", errSyntax)
		}
		if timeout, err = parseBlockTimeout(arguments[2]); err != nil {
			return err
		}
	}
	var events []ringkv.WriterEvent
	if prefix := string(arguments[0]); timeout != 0 && c.writerWatch != nil && c.writerWatch.prefix == prefix {
		c.stream.RunBlockingCall(func() { events, err = c.waitForWriterEvents(timeout, hasState) })
	} else {
		ctx, cancel := c.newCallContext()
		defer cancel()
		watch := c.server.client.NewWriterWatch(prefix)
		c.stream.RunBlockingCall(func() { events, err = watch.Poll(ctx) })
		if err == nil && timeout != 0 {
			c.writerWatch = &writerWatch{watch, prefix, map[string]ringkv.WriterEvent{}}
			events = c.writerWatch.selectNewEvents(events, hasState)
		}
	}
	if err != nil {
		return err
	}
	fieldCount := 3
	if hasState {
		fieldCount++
	}
	c.reply.WriteArray(len(events))
	for _, event := range events {
		c.reply.WriteArray(fieldCount)
		c.reply.WriteString(event.Name)
		c.reply.WriteInteger(int64(event.Epoch))
		c.reply.WriteFlag(event.IsAlive)
		if hasState {
			c.reply.WriteString(writerStateNames[event.State])
		}
	}
	return nil
}

// waitForWriterEvents returns none after timeout, or once the connection's input has ended.
func (c *connection) waitForWriterEvents(timeout time.Duration, hasState bool) ([]ringkv.WriterEvent, error) {
	// Each poll is bounded, so that a client that has gone is noticed while the controller has no leader.
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && !c.input.HasEnded() && c.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(c.ctx, min(time.Until(deadline), maxWriterPollDuration))
		events, err := c.writerWatch.Poll(ctx)
		cancel()
		if events = c.writerWatch.selectNewEvents(events, hasState); len(events) > 0 || err != nil && !errors.Is(err, ringkv.ErrUnavailable) {
			return events, err
		}
	}
	return nil, nil
}

// selectNewEvents drops the events that change only State, unless the reply has that.
func (w *writerWatch) selectNewEvents(events []ringkv.WriterEvent, hasState bool) (selected []ringkv.WriterEvent) {
	for _, event := range events {
		if !hasState {
			event.State = ringkv.WriterAlive
		}
		if w.sentEvents[event.Name] != event {
			w.sentEvents[event.Name], selected = event, append(selected, event)
		}
	}
	return selected
}

// runAdopt implements RKV.ADOPT name epoch [PARTIAL]. Each of its steps has the client's timeout.
func (c *connection) runAdopt(arguments [][]byte) error {
	name, allowsPartial := string(arguments[0]), len(arguments) > 2
	if allowsPartial && parseKeyword(arguments[2]) != "PARTIAL" {
		return fmt.Errorf("%w, expected RKV.ADOPT name epoch [PARTIAL]", errSyntax)
	}
	epoch, err := parseEpoch(arguments[1])
	if err != nil {
		return err
	}
	adopter, err := c.getWriter()
	if err == nil {
		err = c.access.checkWriterName(name)
	}
	if err == nil {
		err = c.waitBeforeAcquiringScan()
	}
	if err != nil {
		return err
	}
	var (
		keys         []string
		partialError error
	)
	c.stream.RunBlockingCall(func() {
		for item, itemError := range client.GetTarget(adopter).AdoptUnconfirmed(c.ctx, name, epoch, c.access.identity) {
			if partialError = itemError; itemError == nil {
				keys = append(keys, item.Key)
			}
		}
	})
	isPartial := errors.Is(partialError, ringkv.ErrOutcomeUnknown) && !errors.Is(partialError, ringkv.ErrFenced)
	if partialError != nil && (!isPartial || !allowsPartial) {
		return partialError
	}
	c.stream.OutputInvalidations()
	if allowsPartial {
		if c.output.WriteArray(2); partialError == nil {
			c.output.WriteNull()
		} else {
			c.output.WriteString(partialError.Error())
		}
	}
	c.output.WriteArray(len(keys))
	for _, key := range keys {
		c.output.WriteString(key)
		c.stream.FlushIfFull()
	}
	return nil
}
