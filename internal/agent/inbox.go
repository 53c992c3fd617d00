package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/inbox"
)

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
			return errors.New("the ID * is allowed only in MULTI: give the message an ID that a repetition keeps")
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

func (c *connection) runSubscribe([][]byte) error {
	address := c.keys[0]
	writer, err := c.getWriter(address)
	if err == nil {
		c.startCall(0, c.stream.OutputOK, func(ctx context.Context) error { return writer.Subscribe(ctx, address) })
	}
	return err
}

func (c *connection) runUnsubscribe([][]byte) error {
	writer, err := c.getWriter(c.keys[0])
	if err == nil {
		writer.Unsubscribe(c.keys[0])
		c.reply.WriteOK()
	}
	return err
}

// runReceive implements RKV.RECEIVE [BLOCK milliseconds].
func (c *connection) runReceive(arguments [][]byte) (err error) {
	var timeout time.Duration
	if len(arguments) > 0 {
		if len(arguments) != 2 || parseKeyword(arguments[0]) != "BLOCK" {
			return fmt.Errorf("%w, expected RKV.RECEIVE [BLOCK milliseconds]", errSyntax)
		}
		if timeout, err = parseBlockTimeout(arguments[1]); err != nil {
			return err
		}
	}
	writer, err := c.getWriter()
	if err != nil {
		return err
	}
	var messages []ringkv.Message
	// A client that has timed out and closed must not wait for the messages of its next connection.
	c.stream.RunUntilHangup(timeout, func(ctx context.Context) { messages, err = writer.Receive(ctx) })
	if err != nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
		return err
	}
	c.stream.OutputInvalidations()
	c.output.WriteArray(len(messages))
	for _, message := range messages {
		c.output.WriteArray(3)
		c.output.WriteString(message.Address)
		c.output.WriteString(message.ID)
		c.output.WriteBytes(message.Body)
		c.stream.FlushIfFull()
	}
	return nil
}

func (*connection) runAcknowledge([][]byte) error {
	return errors.New("RKV.ACK is allowed only in MULTI, beside a write of the address")
}

// stageAcknowledgement takes address id [reply]. The writer looks the message up at EXEC.
func (s *stagedWrites) stageAcknowledgement(arguments [][]byte) error {
	staged := stagedAcknowledgement{address: string(arguments[0]), id: string(arguments[1])}
	if len(arguments) > 2 {
		staged.reply = bytes.Clone(arguments[2])
	}
	s.acknowledgements, s.inboxKeys = append(s.acknowledgements, staged), append(s.inboxKeys, inbox.GetKey(staged.address, staged.id))
	s.byteCount, s.replies = s.byteCount+len(staged.reply), append(s.replies, stagedReply{})
	return nil
}

type stagedAcknowledgement struct {
	address, id string
	reply       []byte
}

// stageSend takes address * body.
func (s *stagedWrites) stageSend(arguments [][]byte) error {
	if len(arguments) != 3 || string(arguments[1]) != "*" {
		return fmt.Errorf("%w, expected RKV.SEND address * body in MULTI: the commit identifies the message", errSyntax)
	}
	address := string(arguments[0])
	s.batch.Send(address, arguments[2])
	s.inboxKeys = append(s.inboxKeys, inbox.GetPrefix(address), inbox.OutboxPrefix)
	s.byteCount, s.replies = s.byteCount+len(arguments[2]), append(s.replies, stagedReply{})
	return nil
}

// addAcknowledgements adds them to the batch, if writer has delivered each message and no commit has acknowledged it.
func (s *stagedWrites) addAcknowledgements(writer *ringkv.Writer) error {
	for _, staged := range s.acknowledgements {
		message, isFound := writer.FindMessage(staged.address, staged.id)
		if !isFound {
			return fmt.Errorf("nothing was written: the message %.64q of %.64q is acknowledged, or was not received since RKV.SUBSCRIBE", staged.id, staged.address)
		}
		s.batch.Ack(message, staged.reply)
	}
	return nil
}

// mailKeys follows the keys of a transaction with RKV.ACK or RKV.SEND, even once it is aborted. If it fails before it reaches
// the writer, they must be blocked all the same: a pipelined SET would save the message's effect without its acknowledgement.
type mailKeys struct {
	keys    []string
	hasMail bool
}

// addCommand records a write of the transaction.
func (m *mailKeys) addCommand(found *command, name string, arguments [][]byte) {
	keys := arguments[:1]
	switch {
	case name == "RKV.ACK":
		m.hasMail = true
	case name == "RKV.SEND":
		m.hasMail, keys = true, nil
	case name == "MSET":
		keys = nil
		for pair := range slices.Chunk(arguments, 2) {
			keys = append(keys, pair[0])
		}
	case found.keyCount > 1:
		keys = arguments
	}
	for _, key := range keys {
		if len(m.keys) < ringkv.MaxBatchKeys && len(key) <= ringkv.MaxKeyBytes && !slices.Contains(m.keys, borrowKey(key)) {
			m.keys = append(m.keys, string(key))
		}
	}
}

// refuseMail follows a transaction that has submitted no commit. A client can block only the keys that it may write.
func (c *connection) refuseMail(mail *mailKeys) {
	if writer, err := c.getWriter(); mail.hasMail && err == nil {
		client.GetTarget(writer).RefuseMail(slices.DeleteFunc(mail.keys, func(key string) bool { return c.access.checkKeys(key) != nil }))
	}
}
