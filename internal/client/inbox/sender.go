package inbox

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// SendOptions configures one message.
type SendOptions struct {
	// Deduplication is how long its receipt lasts. The default is DefaultDeduplication.
	Deduplication time.Duration
	// TTL, unless zero, is how long it waits for its acknowledgement.
	TTL time.Duration
}

// Outgoing is a message that is ready to be sent.
type Outgoing struct {
	Key     string
	value   []byte
	options SendOptions
}

// NewOutgoing validates a message and copies body. It is safe on any goroutine.
func NewOutgoing(address, id string, body []byte, options SendOptions) (Outgoing, error) {
	options.Deduplication = cmp.Or(options.Deduplication, DefaultDeduplication)
	if options.Deduplication < 0 || options.Deduplication > record.MaxTTL {
		return Outgoing{}, fmt.Errorf("%w: the argument of DeduplicateFor must be positive and at most %v", writer.ErrInvalid, record.MaxTTL)
	}
	if err := cmp.Or(CheckAddress(address), checkID(id), checkLength("body", len(body), MaxBodyBytes)); err != nil {
		return Outgoing{}, err
	}
	message := Message{kind: kindMessage, deduplication: options.Deduplication, Body: body}
	return Outgoing{Key: GetKey(address, id), value: message.encode(), options: options}, nil
}

// Sender sends messages for a client, which needs no writer.
type Sender struct {
	Loop        eventloop.Loop
	Conditional *conditional.Client
	Reader      *view.Reader
	// SendTimeout is conditional.Call.SendTimeout.
	SendTimeout time.Duration

	// replies watches the keys of the calls. It is nil until the first.
	replies *view.View
	calls   map[string][]*replyWait
}

// Send creates message unless it or its receipt exists, and passes done the version of that record. It calls done once, never before it returns.
//
// It repeats a creation whose outcome is unknown, for half of the time for which a receipt would refuse that.
// For example, with receipts of 10 minutes it stops after 5. After 10, the first attempt's receipt could have expired, and the message be applied twice.
func (s *Sender) Send(message Outgoing, done func(record.Version, error)) (cancel func(cause error)) {
	var call *conditional.Call
	var create func()
	lastRepetitionTime, isUncertain, isCancelled := s.Loop.Now()+message.options.Deduplication/2, false, false
	create = func() {
		call = conditional.NewCreate(message.Key, conditional.Change{Value: message.value, TTL: message.options.TTL}, func(result conditional.Result) {
			isUnknown := errors.Is(result.Err, writer.ErrOutcomeUnknown)
			switch {
			case result.Err == nil || errors.Is(result.Err, writer.ErrExists):
				done(result.Current.Version, nil)
			case isUnknown && !isCancelled && s.Loop.Now() < lastRepetitionTime:
				isUncertain = true
				create()
			case isUncertain:
				done(record.Version{}, outcome.NewUnknownError(result.Err))
			default:
				done(record.Version{}, result.Err)
			}
		})
		// A message past its deadline is about to be deleted, so it cannot stand for this one.
		if call.IgnoresValue, call.ExpiresOverdueKey = true, true; !isUncertain {
			call.SendTimeout = s.SendTimeout
		}
		s.Conditional.Submit(call)
	}
	create()
	return func(cause error) {
		isCancelled = true
		s.Conditional.Cancel(call, cause)
	}
}

var errNoReceipt = errors.New("the message or its receipt has expired, or was deleted or replaced")

// replyWait is a call whose message has had version.
type replyWait struct {
	version record.Version
	finish  func(reply []byte, err error)
}

// WaitForReply passes done the read-only reply in the receipt of key, for which Send has returned version. It calls done
// once, never before it returns. Every error is a writer.ErrOutcomeUnknown.
func (s *Sender) WaitForReply(key string, version record.Version, done func(reply []byte, err error)) (cancel func(cause error)) {
	if s.replies == nil {
		s.replies, s.calls = s.Reader.NewView(view.Options{OnChange: s.checkReply}), map[string][]*replyWait{}
	}
	waiting, isEnded, hasReference := &replyWait{version: version}, false, false
	var cancelWatch func(error)
	waiting.finish = func(reply []byte, err error) {
		if isEnded {
			return
		}
		isEnded = true
		// This may run inside a change of the view.
		s.Loop.Defer(func() {
			s.removeWait(key, waiting)
			if cancelWatch(errNoReceipt); hasReference {
				s.replies.Unwatch([]string{key})
			}
			if waiting.finish = nil; err != nil {
				err = outcome.NewUnknownError(err)
			}
			done(reply, err)
		})
	}
	finish := waiting.finish
	s.calls[key] = append(s.calls[key], waiting)
	cancelWatch = s.replies.Watch([]string{key}, func(err error) {
		switch hasReference = err == nil; {
		case err != nil:
			finish(nil, err)
		case waiting.finish == nil:
			s.replies.Unwatch([]string{key})
		default:
			item, _ := s.replies.Get(key)
			s.checkReply(item)
		}
	})
	return func(cause error) { finish(nil, cause) }
}

func (s *Sender) removeWait(key string, removed *replyWait) {
	var remaining []*replyWait
	for _, waiting := range s.calls[key] {
		if waiting != removed {
			remaining = append(remaining, waiting)
		}
	}
	if s.calls[key] = remaining; remaining == nil {
		delete(s.calls, key)
	}
}

func (s *Sender) checkReply(item view.Item) {
	for _, waiting := range s.calls[item.Key] {
		stored, generation := parseValue(item.Value), waiting.version.GetOriginalGeneration()
		switch isSentRecord := item.Version.GetOriginalGeneration() == generation; {
		case item.Version.Compare(waiting.version) < 0 || stored.isPending() && isSentRecord:
		case stored.kind == kindReceipt && (isSentRecord || stored.generation == generation || stored.generation == 0):
			waiting.finish(stored.Body, nil)
		default:
			waiting.finish(nil, errNoReceipt)
		}
	}
}
