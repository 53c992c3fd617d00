package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/barrier"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/agent/writers"
	"github.com/helmsgate/ringkv/internal/client/inbox"
)

const plainPipelineAdvice = "use a plain pipeline, such as redis-py's pipeline(transaction=False)"

// stagedWrites collects write commands for one commit.
type stagedWrites struct {
	batch     ringkv.Batch
	keys      []string
	byteCount int
	// isLive says, for each key that a command so far has set or deleted, whether it has a value.
	isLive  map[string]bool
	replies []stagedReply
	// inboxKeys has the keys, or their prefixes, that its acknowledgements and messages write.
	inboxKeys        []string
	acknowledgements []writers.Acknowledgement
	// acknowledgementArguments has an element for each of acknowledgements.
	acknowledgementArguments []stagedAcknowledgement
	sends                    []stagedSend
	// barrier is nil without RKV.AFTER.
	barrier *barrier.Barrier
	// done is nil until the commit is submitted, and closed once it is complete.
	done <-chan struct{}
}

// stagedReply is OK, or for a DEL the number of its keys that had a value.
type stagedReply struct {
	isCount bool
	// stagedCount counts the keys that an earlier command had set. The commit tells about storedKeys.
	stagedCount int64
	storedKeys  []string
}

// stagingFunctions has the commands that can be part of a commit. Each gets valid argument counts.
var stagingFunctions = map[string]func(*stagedWrites, [][]byte) error{
	"SET":         (*stagedWrites).stageSet,
	"SETEX":       func(s *stagedWrites, arguments [][]byte) error { return s.stageSet(convertToSet("EX", arguments)) },
	"PSETEX":      func(s *stagedWrites, arguments [][]byte) error { return s.stageSet(convertToSet("PX", arguments)) },
	"MSET":        (*stagedWrites).stagePairs,
	"DEL":         (*stagedWrites).stageDelete,
	"UNLINK":      (*stagedWrites).stageDelete,
	"RKV.RELEASE": (*stagedWrites).stageRelease,
	"RKV.SET":     (*stagedWrites).stageConditionalSet,
	"RKV.ACK":     (*stagedWrites).stageAcknowledgement,
	"RKV.AFTER":   (*stagedWrites).stageBarrier,
	"RKV.SEND":    (*stagedWrites).stageSend,
	"RKV.DEL":     (*stagedWrites).stageConditionalDelete,
}

// addKey returns a copy of key, which is written with a value of valueBytes.
func (s *stagedWrites) addKey(key []byte, valueBytes int) string {
	if s.isLive == nil {
		s.isLive = map[string]bool{}
	}
	s.keys, s.byteCount = append(s.keys, string(key)), s.byteCount+len(key)+valueBytes
	return s.keys[len(s.keys)-1]
}

func (s *stagedWrites) addPut(key, value []byte, options ...ringkv.PutOption) {
	name := s.addKey(key, len(value))
	s.batch.Put(name, value, options...)
	s.isLive[name] = true
}

// stageSet takes no condition: Redis would apply the transaction's other writes without this one, which no commit does.
func (s *stagedWrites) stageSet(arguments [][]byte) error {
	if slices.ContainsFunc(arguments[2:], func(word []byte) bool { return conditionOptions[parseKeyword(word)] != ringkv.PutOption{} }) {
		return errors.New("SET with NX or XX is not allowed in MULTI: use RKV.SET, whose condition fails the whole commit")
	}
	return s.stageConditionalSet(arguments)
}

func (s *stagedWrites) stageConditionalSet(arguments [][]byte) error {
	options, err := parsePutOptions(arguments[2:])
	if err == nil {
		s.addPut(arguments[0], arguments[1], options...)
		s.replies = append(s.replies, stagedReply{})
	}
	return err
}

func (s *stagedWrites) stagePairs(arguments [][]byte) error {
	if len(arguments)%2 != 0 {
		return errors.New("wrong number of arguments for 'mset' command")
	}
	for ; len(arguments) > 0; arguments = arguments[2:] {
		s.addPut(arguments[0], arguments[1])
	}
	s.replies = append(s.replies, stagedReply{})
	return nil
}

func (s *stagedWrites) stageDelete(arguments [][]byte) error {
	reply := stagedReply{isCount: true}
	for _, key := range arguments {
		name := s.addKey(key, 0)
		if isLive, isStaged := s.isLive[name]; !isStaged {
			reply.storedKeys = append(reply.storedKeys, name)
		} else if isLive {
			reply.stagedCount++
		}
		s.batch.Delete(name)
		s.isLive[name] = false
	}
	s.replies = append(s.replies, reply)
	return nil
}

// stageConditionalDelete takes key XX.
func (s *stagedWrites) stageConditionalDelete(arguments [][]byte) error {
	if parseKeyword(arguments[1]) != "XX" {
		return fmt.Errorf("%w: got %.16q, expected XX", errSyntax, arguments[1])
	}
	name := s.addKey(arguments[0], 0)
	s.batch.Delete(name, ringkv.IfExists())
	s.isLive[name], s.replies = false, append(s.replies, stagedReply{})
	return nil
}

func (s *stagedWrites) stageRelease(arguments [][]byte) error {
	value, options, err := parseRelease(arguments)
	if err != nil {
		return err
	}
	name := s.addKey(arguments[0], len(value))
	if s.batch.Release(name, value, options...); value != nil {
		s.isLive[name] = true
	}
	s.replies = append(s.replies, stagedReply{})
	return nil
}

// submitCommit starts writes, after the connection's earlier calls on their keys.
func (c *connection) submitCommit(writes *stagedWrites) (future *ringkv.Future, err error) {
	c.keys = append(c.keys[:0], writes.keys...)
	if c.stream.WaitForKeys(c.keys, true); c.ctx.Err() != nil {
		return nil, c.ctx.Err()
	}
	writer, err := c.getWriter(writes.inboxKeys...)
	if err == nil && len(writes.sends) > 0 {
		err = c.access.checkPrefixes(inbox.OutboxPrefix, inbox.GuardPrefix)
	}
	if err = cmp.Or(c.server.checkOwnedKeys(c.keys), err); err == nil {
		err = writes.addMail(writer)
	}
	if err != nil {
		return nil, c.countRefusal(err)
	}
	if err := c.checkDeliveries(writes.acknowledgements, len(writes.isLive) == 0 && writes.countMailKeys() == 0); err != nil {
		return nil, err
	}
	var barrierError error
	if _, err := c.submitOperation(func(writer *ringkv.Writer) []*ringkv.Future {
		if barrierError = c.submitBehindBarrier(writes, func() { future = writer.CommitAsync(&writes.batch) }); barrierError != nil {
			return nil
		}
		writes.done = future.Done()
		c.session.RecordAcknowledgements(writes.acknowledgements)
		return []*ringkv.Future{future}
	}, nil); err != nil || barrierError != nil {
		return nil, cmp.Or(err, c.countRefusal(barrierError))
	}
	if pipeline.IsClosed(future.Done()) {
		if _, err := future.Wait(c.ctx); errors.Is(err, ringkv.ErrMixedTags) {
			return nil, fmt.Errorf("%w: nothing was written, because only keys with one {tag} can be written atomically; otherwise %s", err, plainPipelineAdvice)
		}
	}
	return future, nil
}

// startCommit makes the current command's reply wait for writes. That reply has an element for each
// of their commands, with an array header if hasHeader is set.
func (c *connection) startCommit(writes *stagedWrites, hasHeader bool) error {
	future, err := c.submitCommit(writes)
	if err != nil {
		return err
	}
	replies := writes.replies
	c.stream.StartWrites(&pipeline.Pending{Keys: slices.Clone(c.keys), ByteCount: writes.byteCount, Output: func() error {
		if hasHeader {
			c.output.WriteArray(len(replies))
		}
		for _, reply := range replies {
			reply.writeTo(c.output, future)
		}
		return nil
	}}, []*ringkv.Future{future})
	return nil
}

// runCommit returns once writes, if there are any, are complete.
func (c *connection) runCommit(writes *stagedWrites) (*ringkv.Future, error) {
	if len(writes.replies) == 0 {
		return nil, nil
	}
	future, err := c.submitCommit(writes)
	if err != nil {
		return nil, err
	}
	c.stream.PrepareToBlock()
	c.waitOrCancel(future)
	_, err = future.Wait(context.Background())
	return future, err
}

func (r stagedReply) writeTo(output *resp.Buffer, commit *ringkv.Future) {
	if !r.isCount {
		output.WriteOK()
		return
	}
	count := r.stagedCount
	for _, key := range r.storedKeys {
		if commit.WasKeyFound(key) {
			count++
		}
	}
	output.WriteInteger(count)
}

// newCommitCommand returns a command that is a commit by itself, of the writes that stage adds.
func newCommitCommand(stage func(*stagedWrites, [][]byte) error) func(*connection, [][]byte) error {
	return func(c *connection, arguments [][]byte) error {
		var writes stagedWrites
		if err := stage(&writes, arguments); err != nil {
			return err
		}
		return c.startCommit(&writes, false)
	}
}

// runAcquireGroup implements RKV.MACQUIRE key... [FORCE]. That word has no {tag}, so it cannot be one of several keys.
func (c *connection) runAcquireGroup(arguments [][]byte) error {
	var options []ringkv.AcquireOption
	if last := len(arguments) - 1; last > 0 && parseKeyword(arguments[last]) == "FORCE" {
		c.keys, options = c.keys[:last], append(options, ringkv.Force())
	}
	return c.startAcquire(formatItems, options)
}
