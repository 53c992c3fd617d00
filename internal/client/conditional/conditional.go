// Package conditional writes unowned keys with no writer name: phase 1, a function in the client, and phase 2.
// It resolves a write without a reply from the suffix of the newest record, and so applies no call twice.
//
// It is a deterministic state machine. Call every method on the loop. journal/decisions/conditional-writes.md has the safety argument.
package conditional

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// MaxValueBytes leaves room for the suffix.
const MaxValueBytes = record.MaxValueBytes - record.MaxSuffixBytes

// ErrConflict is the error of a call that expected another version.
var ErrConflict = errors.New("key has another version")

// Change is what a call writes.
type Change struct {
	// Value is nil for a delete. It is immutable.
	Value []byte
	// TTL, unless zero, sets a new deadline. Otherwise the write removes the key's deadline, unless KeepsTTL.
	TTL      time.Duration
	KeepsTTL bool
}

func (c *Change) validate() error {
	switch {
	case len(c.Value) > MaxValueBytes:
		return fmt.Errorf("%w: value of %d bytes exceeds the limit of %d for a conditional write", session.ErrTooLarge, len(c.Value), MaxValueBytes)
	case c.TTL < 0 || c.TTL > record.MaxTTL:
		return fmt.Errorf("%w: a TTL must be positive and at most %v", writer.ErrInvalid, record.MaxTTL)
	case c.TTL != 0 && c.KeepsTTL:
		return fmt.Errorf("%w: TTL and KeepTTL exclude each other", writer.ErrInvalid)
	}
	return nil
}

// Result is the outcome of a Call.
type Result struct {
	// Err wraps writer.ErrOutcomeUnknown unless the call was not applied and never will be.
	Err error
	// Previous is the state that the call replaced or was refused by, and Current the one that it left. Their values are read-only.
	Previous, Current view.Item
	// HadTTL reports whether Previous had a deadline.
	HadTTL bool
}

// Call is one conditional write.
type Call struct {
	Key string
	// Decide gets the unowned state of the key, and must call respond once, now or later. An error writes nothing, and
	// becomes the call's error. Decide may run again, and its last run need not be the one that is applied.
	Decide func(current view.Item, respond func(Change, error))
	// IsCreate fails the call with writer.ErrExists if the key has a value, whoever owns it.
	IsCreate bool
	// ExpiresOverdueKey first deletes an unowned value whose deadline has passed, so that the call finds none.
	ExpiresOverdueKey bool
	// IgnoresValue allows a Result whose Previous has no Value.
	IgnoresValue bool
	// SendTimeout, unless zero, ends the call with session.ErrUnavailable at each multiple of it at which no node may have appended its write.
	SendTimeout time.Duration
	// Done gets the result, once and never within a method of the Client.
	Done func(Result)

	sequence uint64
	isDone   bool
	timer    eventloop.Timer
}

// NewCreate returns a call that applies change if key has no value.
func NewCreate(key string, change Change, done func(Result)) *Call {
	return &Call{Key: key, IsCreate: true, Done: done, Decide: func(_ view.Item, respond func(Change, error)) { respond(change, nil) }}
}

// NewCompareAndSwap returns a call that applies change if key has the version expected. The zero version matches any key without a value.
func NewCompareAndSwap(key string, expected record.Version, change Change, done func(Result)) *Call {
	return &Call{Key: key, Done: done, Decide: func(current view.Item, respond func(Change, error)) {
		if current.Version == expected || expected.IsZero() && !current.Found {
			respond(change, nil)
		} else {
			respond(Change{}, ErrConflict)
		}
	}}
}

// Config configures a Client.
type Config struct {
	Loop               eventloop.Loop
	Session            *session.Session
	Dispatcher         *writer.Dispatcher
	DisableCompression bool
}

// Client runs the conditional writes of one client. It combines the waiting calls of a key into one record.
type Client struct {
	config Config
	// id is random, and is drawn at the first call.
	id           uint64
	updaters     map[string]*updater
	lastSequence uint64
	// refusedAbsentKeys holds keys whose last round found no value and wrote none. Their next round starts with a read.
	refusedAbsentKeys map[string]bool
}

// maxRefusedAbsentKeys is the size at which Client.refusedAbsentKeys is cleared.
const maxRefusedAbsentKeys = 4096

// NewClient returns a Client. Closing its Dispatcher fails its calls.
func NewClient(config Config) *Client {
	return &Client{config: config, updaters: map[string]*updater{}, refusedAbsentKeys: map[string]bool{}}
}

func (c *Client) setRefusedAbsentKey(key string, isRefused bool) {
	if !isRefused {
		delete(c.refusedAbsentKeys, key)
		return
	}
	if len(c.refusedAbsentKeys) == maxRefusedAbsentKeys {
		clear(c.refusedAbsentKeys)
	}
	c.refusedAbsentKeys[strings.Clone(key)] = true
}

// Submit starts call, which is retried until it has a result or is cancelled. The calls of a key apply in the order of their submission.
func (c *Client) Submit(call *Call) {
	switch {
	case len(call.Key) > record.MaxKeyBytes:
		c.completeCall(call, Result{Err: fmt.Errorf("%w: key of %d bytes exceeds the limit of %d", session.ErrTooLarge, len(call.Key), record.MaxKeyBytes)})
		return
	case c.config.Session.GetRing().FormatVersion < wire.FormatVersion5:
		c.failCall(call, fmt.Errorf("%w: a conditional write needs every node to run 0.5 or later", session.ErrUnavailable))
		return
	case c.config.Session.GetRing().Standby.IsFollowing:
		c.failCall(call, session.ErrStandby)
		return
	case c.id == 0:
		c.id = c.config.Loop.Random().Uint64() | 1
	}
	c.lastSequence++
	call.sequence = c.lastSequence
	if call.SendTimeout > 0 {
		c.scheduleSendTimeout(call)
	}
	if running := c.updaters[call.Key]; running != nil {
		running.calls = append(running.calls, call)
		return
	}
	started := &updater{client: c, key: call.Key, calls: []*Call{call}}
	c.updaters[call.Key] = started
	started.startRound()
}

func (c *Client) scheduleSendTimeout(call *Call) {
	call.timer = c.config.Loop.After(call.SendTimeout, func() {
		if call.timer = nil; c.updaters[call.Key].mayBeAppended(call) {
			c.scheduleSendTimeout(call)
		} else {
			c.Cancel(call, c.config.Session.Explain(fmt.Errorf("%w: no quorum within %v", session.ErrUnavailable, call.SendTimeout)))
		}
	})
}

// Cancel completes call now, unless it is complete: with cause if it is never applied, and otherwise with writer.ErrOutcomeUnknown.
func (c *Client) Cancel(call *Call, cause error) {
	if !call.isDone {
		c.updaters[call.Key].cancelCall(call, cause)
	}
}

// failCall completes call with cause, which is no decision about its key.
func (c *Client) failCall(call *Call, cause error) {
	if !call.isDone {
		c.config.Dispatcher.CountFailure(cause)
		c.completeCall(call, Result{Err: cause})
	}
}

func (c *Client) completeCall(call *Call, result Result) {
	if !call.isDone {
		if call.isDone = true; call.timer != nil {
			call.timer.Stop()
		}
		c.config.Loop.Defer(func() { call.Done(result) })
	}
}
