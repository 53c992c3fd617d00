package agent

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/duplicate"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/agent/writers"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/inbox"
)

// This file has the acknowledgements and the messages of a transaction.

// healthyAppendTimeout bounds the wait for the state directory during which a connection sends nothing.
const healthyAppendTimeout = 10 * time.Millisecond

// formatToken returns the ID of message, @ and a number that no other message with its address and ID has.
func formatToken(writer *ringkv.Writer, message ringkv.Message) string {
	return message.ID + "@" + strconv.FormatUint(client.GetTarget(writer).GetMessageGeneration(message), 10)
}

// stagedAcknowledgement has the last two arguments of RKV.ACK.
type stagedAcknowledgement struct {
	token string
	reply []byte
}

// stageAcknowledgement takes address token [reply]. The writer looks the message up at EXEC.
func (s *stagedWrites) stageAcknowledgement(arguments [][]byte) error {
	token := string(arguments[1])
	separator := strings.LastIndexByte(token, '@')
	if separator < 0 {
		return fmt.Errorf("%w: the token is %.64q, expected id@number from the reply of RKV.RECEIVE", errSyntax, token)
	}
	staged := writers.Acknowledgement{Address: string(arguments[0]), ID: token[:separator]}
	var reply []byte
	if len(arguments) > 2 {
		reply = bytes.Clone(arguments[2])
	}
	s.acknowledgements, s.acknowledgementArguments = append(s.acknowledgements, staged), append(s.acknowledgementArguments, stagedAcknowledgement{token, reply})
	s.inboxKeys = append(s.inboxKeys, inbox.GetKey(staged.Address, staged.ID))
	s.byteCount, s.replies = s.byteCount+len(reply), append(s.replies, stagedReply{})
	return nil
}

type stagedSend struct {
	address, id   string
	body          []byte
	deduplication time.Duration
}

// stageSend takes address id body [DEDUPLICATE milliseconds].
func (s *stagedWrites) stageSend(arguments [][]byte) (err error) {
	staged := stagedSend{string(arguments[0]), string(arguments[1]), bytes.Clone(arguments[2]), ringkv.DefaultDeduplication}
	switch options := arguments[3:]; {
	case staged.id == "*":
		return errAnonymousMessage
	case len(options) == 2 && parseKeyword(options[0]) == "DEDUPLICATE":
		if staged.deduplication, err = parseDuration("DEDUPLICATE", options[1], time.Millisecond); err != nil || staged.deduplication == 0 || staged.deduplication > ringkv.MaxTTL {
			return fmt.Errorf("%w: DEDUPLICATE is %.32q, expected 1 to %d", errSyntax, options[1], ringkv.MaxTTL.Milliseconds())
		}
	case len(options) > 0:
		return fmt.Errorf("%w, expected RKV.SEND address id body [DEDUPLICATE milliseconds] in MULTI", errSyntax)
	}
	s.sends, s.inboxKeys = append(s.sends, staged), append(s.inboxKeys, inbox.GetPrefix(staged.address))
	s.byteCount, s.replies = s.byteCount+len(staged.body), append(s.replies, stagedReply{})
	return nil
}

func (s *stagedWrites) countMailKeys() int { return len(s.acknowledgements) + 2*len(s.sends) }

// addMail adds the acknowledgements and the sends to the batch, if writer has delivered each acknowledged message and that is still pending.
func (s *stagedWrites) addMail(writer *ringkv.Writer) error {
	if keyCount := s.countMailKeys(); keyCount >= ringkv.MaxBatchKeys {
		return fmt.Errorf("%w: the acknowledgements and messages take %d of a commit's %d keys", ringkv.ErrTooLarge, keyCount, ringkv.MaxBatchKeys)
	}
	for index, staged := range s.acknowledgements {
		message, isFound := writer.FindMessage(staged.Address, staged.ID)
		arguments := s.acknowledgementArguments[index]
		if !isFound || formatToken(writer, message) != arguments.token || !client.GetTarget(writer).IsMessageTaken(staged.Address, staged.ID) {
			if err := client.GetTarget(writer).CheckMessageID(staged.Address, staged.ID); err != nil {
				return fmt.Errorf("nothing was written: %w; acquire the keys again, and repeat RKV.SUBSCRIBE", err)
			}
			return fmt.Errorf("nothing was written: the message %.64q of %.64q is acknowledged, or was not received since RKV.SUBSCRIBE", arguments.token, staged.Address)
		}
		s.batch.Ack(message, arguments.reply)
	}
	for _, staged := range s.sends {
		client.GetTarget(writer).SendOnce(&s.batch, staged.address, staged.id, staged.body, staged.deduplication)
	}
	return nil
}

// mailKeys follows the keys of a transaction, even once it is aborted. If one with RKV.ACK or RKV.SEND fails before it reaches
// the writer, they must be blocked all the same: a pipelined SET would save the message's effect without its acknowledgement.
type mailKeys struct {
	keys    []string
	writes  []duplicate.Write
	hasMail bool
	hasSend bool
}

// addCommand records a command of the transaction, before any check. Of a refused request, it gets the arguments that the reader has kept.
func (m *mailKeys) addCommand(found *command, name string, arguments [][]byte) {
	m.hasSend = m.hasSend || name == "RKV.SEND" || name == "RKV.CALL"
	m.hasMail = m.hasMail || m.hasSend || name == "RKV.ACK"
	for _, key := range found.listWrittenKeys(name, arguments) {
		if key != nil && len(m.keys) < ringkv.MaxBatchKeys && len(key) <= ringkv.MaxKeyBytes && !slices.Contains(m.keys, borrowKey(key)) {
			m.keys = append(m.keys, string(key))
		}
	}
}

// storeBlocks is Shared.StoreBlocks for a transaction that may fail. An acknowledgement needs none, since its address has a marker.
func (c *connection) storeBlocks(mail *mailKeys) (release func(commitDone <-chan struct{})) {
	var keys []string
	if mail.hasSend {
		keys = slices.DeleteFunc(slices.Clone(mail.keys), func(key string) bool {
			_, err := c.getWriter(key)
			return err != nil
		})
	}
	return c.server.sharedWriter.StoreBlocks(keys)
}

// waitForBlocks follows storeBlocks. A transaction whose keys a restart would not block must not be submitted.
func (c *connection) waitForBlocks(mail *mailKeys) (err error) {
	if !mail.hasSend {
		return nil
	}
	shared, timeout := c.server.sharedWriter, c.server.config.WriteTimeout
	// A healthy append ends sooner, and needs no flush of the earlier replies.
	if shared.WaitForBlocks(c.ctx, min(timeout, healthyAppendTimeout)) == nil {
		return nil
	}
	if c.stream.RunBlockingCall(func() { err = shared.WaitForBlocks(c.ctx, timeout) }); err != nil {
		return resp.CodedError(fmt.Sprintf("UNAVAILABLE --state-dir cannot store the keys of a transaction with RKV.SEND: %v: nothing was written, so %s", err, barrierAdvice))
	}
	return nil
}

// refuseMail follows a transaction that has submitted no commit. A client can block only the keys that it may write.
//
// A closed connection spares the keys that another has used since. Its client has repeated the transaction or has acquired
// them, and would not learn that their subscriptions have ended.
func (c *connection) refuseMail(mail *mailKeys) {
	if !mail.hasMail {
		return
	}
	for _, key := range mail.keys {
		if writer, err := c.getWriter(key); err == nil {
			c.gate.runUnlessSuperseded(writer, key, func() { client.GetTarget(writer).RefuseMail([]string{key}) })
		}
	}
}
