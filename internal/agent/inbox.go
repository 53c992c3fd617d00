package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/writers"
	"github.com/helmsgate/ringkv/internal/client/inbox"
)

var errAnonymousMessage = errors.New("the ID * is not allowed: give each message a unique ID, by which the agent recognizes a command that the client repeats")

// parseSendOptions parses [DEDUPLICATE milliseconds] [EX seconds | PX milliseconds] [MAXKEYS count].
func parseSendOptions(arguments [][]byte) (options []ringkv.SendOption, _ error) {
	for ; len(arguments) > 0; arguments = arguments[2:] {
		option := parseKeyword(arguments[0])
		if len(arguments) < 2 || option != "DEDUPLICATE" && option != "MAXKEYS" && ttlUnits[option] == 0 {
			return nil, fmt.Errorf("%w at %.32q, expected [DEDUPLICATE milliseconds] [EX seconds | PX milliseconds] [MAXKEYS count]", errSyntax, option)
		}
		if option == "MAXKEYS" {
			count, err := parseInteger(arguments[1])
			if err != nil || count < 1 || count > math.MaxInt32 {
				return nil, fmt.Errorf("%w: MAXKEYS is %.32q, expected a positive integer", errSyntax, arguments[1])
			}
			options = append(options, ringkv.MaxInboxKeys(int(count)))
			continue
		}
		duration, err := parseDuration(option, arguments[1], cmp.Or(ttlUnits[option], time.Millisecond))
		if err != nil {
			return nil, err
		}
		if option == "DEDUPLICATE" {
			options = append(options, ringkv.DeduplicateFor(duration))
		} else {
			options = append(options, ringkv.TTL(duration))
		}
	}
	return options, nil
}

// newSendCommand returns RKV.SEND, or RKV.CALL if awaitsReply is set. Both are idempotent, so no order across connections applies.
func newSendCommand(awaitsReply bool) func(*connection, [][]byte) error {
	return func(c *connection, arguments [][]byte) error {
		address, id, body, cluster := string(arguments[0]), string(arguments[1]), bytes.Clone(arguments[2]), c.server.client
		if id == "*" {
			return errAnonymousMessage
		}
		options, err := parseSendOptions(arguments[3:])
		if err != nil {
			return err
		}
		// The first body wins, so the sends of one connection with one ID keep their order.
		c.keys = append(c.keys, inbox.GetKey(address, id))
		if err := c.access.checkKeys(c.keys...); err != nil {
			return c.countRefusal(err)
		}
		if c.stream.WaitForKeys(c.keys, false); !awaitsReply {
			c.startCall(len(body), c.stream.OutputOK, func(ctx context.Context) error { return cluster.Send(ctx, address, id, body, options...) })
			return nil
		}
		var reply []byte
		output := func() error {
			c.output.WriteBytes(reply)
			return nil
		}
		c.startCall(len(body)+ringkv.MaxMessageBytes, output, func(ctx context.Context) (err error) {
			reply, err = cluster.Call(ctx, address, id, body, options...)
			return err
		})
		return nil
	}
}

// startSubscriptionChange orders a change of the subscription of connection.keys among the commands of closed connections, as a write of its inbox.
// The caller passes its outcome to complete.
func (c *connection) startSubscriptionChange() (writer *ringkv.Writer, complete func(error) error, err error) {
	if writer, err = c.getLoadedWriter(); err == nil {
		complete, err = c.gate.startCall([]string{inbox.GetPrefix(c.keys[0])})
	}
	if err == nil {
		c.session.EndDeliveries(c.keys[0])
	}
	return writer, complete, err
}

func (c *connection) runSubscribe([][]byte) error {
	address := c.keys[0]
	writer, complete, err := c.startSubscriptionChange()
	if err == nil {
		c.startCall(0, c.stream.OutputOK, func(ctx context.Context) error { return complete(writer.Subscribe(ctx, address)) })
	}
	return err
}

func (c *connection) runUnsubscribe([][]byte) error {
	writer, complete, err := c.startSubscriptionChange()
	if err != nil {
		return err
	}
	writer.Unsubscribe(c.keys[0])
	c.reply.WriteOK()
	return complete(nil)
}

var errReceiveSyntax = fmt.Errorf("%w, expected RKV.RECEIVE cursor [BLOCK milliseconds], with the cursor of the last reply, or 0 at first", errSyntax)

// runReceive implements RKV.RECEIVE cursor [BLOCK milliseconds].
func (c *connection) runReceive(arguments [][]byte) (err error) {
	if len(arguments) != 1 && (len(arguments) != 3 || parseKeyword(arguments[1]) != "BLOCK") {
		return errReceiveSyntax
	}
	receiver := writers.Receiver{CanReceive: func(address string) bool {
		return c.access.checkKeys(address, inbox.GetPrefix(address)) == nil
	}}
	if text, isValid := string(arguments[0]), false; text != "0" {
		if receiver.Cursor, isValid = writers.ParsePosition(text); !isValid {
			return errReceiveSyntax
		}
	}
	var timeout time.Duration
	if len(arguments) == 3 {
		if timeout, err = parseBlockTimeout(arguments[2]); err != nil {
			return err
		}
	}
	writer, err := c.getWriter()
	if err != nil {
		return err
	}
	var (
		messages []ringkv.Message
		next     writers.Position
	)
	if c.stream.RunUntilHangup(timeout, func(ctx context.Context) { messages, next, err = c.session.Receive(ctx, receiver) }); err != nil {
		return err
	}
	c.stream.OutputInvalidations()
	c.output.WriteArray(2)
	c.output.WriteString(next.String())
	c.output.WriteArray(len(messages))
	for _, message := range messages {
		c.output.WriteArray(3)
		c.output.WriteString(message.Address)
		c.output.WriteString(formatToken(writer, message))
		c.output.WriteBytes(message.Body)
		c.stream.FlushIfFull()
	}
	return nil
}

func (*connection) runAcknowledge([][]byte) error {
	return errors.New("RKV.ACK is allowed only in MULTI, beside a write of the address")
}
