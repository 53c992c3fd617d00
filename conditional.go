package ringkv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// MaxConditionalValueBytes is the limit on a value of [Client.Create], [Client.CompareAndSwap] and [Client.Update].
const MaxConditionalValueBytes = conditional.MaxValueBytes

// ErrConflict means that the key of a CompareAndSwap or a CompareAndDelete has another version. The write was not applied.
var ErrConflict = conditional.ErrConflict

// ExistsError is the ErrExists of [Client.Create], with the newest state of the key. Get it with [errors.As].
type ExistsError struct{ Item Item }

func (*ExistsError) Error() string { return ErrExists.Error() }

// Unwrap returns ErrExists.
func (*ExistsError) Unwrap() error { return ErrExists }

// ConflictError is an ErrConflict, with the newest state of the key. Get it with [errors.As].
type ConflictError struct{ Item Item }

func (e *ConflictError) Error() string { return fmt.Sprintf("%v: %v", ErrConflict, e.Item.Version) }

// Unwrap returns ErrConflict.
func (*ConflictError) Unwrap() error { return ErrConflict }

// UpdateOption is an option of a conditional write: [TTL] or [KeepTTL].
type UpdateOption interface {
	applyToChange(change *Change) error
}

type keepTTLOption struct{}

// KeepTTL makes a conditional write keep the deadline of its key, which it would otherwise remove.
func KeepTTL() UpdateOption { return keepTTLOption{} }

func (keepTTLOption) applyToChange(change *Change) error {
	change.KeepsTTL = true
	return nil
}

func (o PutOption) applyToChange(change *Change) (err error) {
	change.TTL, err = o.getTTL()
	return err
}

// getTTL returns the argument of TTL, which is the only PutOption of a call without a writer.
func (o PutOption) getTTL() (time.Duration, error) {
	if o.timer.TTL == 0 {
		return 0, fmt.Errorf("%w: of the options of a put, this call takes only TTL", ErrInvalid)
	}
	return o.timer.TTL, nil
}

// Change is what the function of [Client.Swap] writes.
type Change struct {
	// Value is nil for a delete.
	Value []byte
	// TTL, unless zero, sets a new deadline. Otherwise the write removes the key's deadline, unless KeepsTTL.
	TTL      time.Duration
	KeepsTTL bool
}

func newChange(value []byte, options []UpdateOption) (change Change, err error) {
	change.Value = append([]byte{}, value...)
	for _, option := range options {
		err = cmp.Or(err, option.applyToChange(&change))
	}
	return change, err
}

// Create writes value if key has none, and leaves the key without an owner. It needs no Writer. If the key has a value, whoever
// owns it, Create fails with an [ExistsError]. Of several calls for one key, in any processes, exactly one succeeds.
//
// A conditional write whose reply is lost is resolved, and never applied twice. It fails with ErrOutcomeUnknown only if ctx or
// Config.Timeout ends it, or if the key has meanwhile had a delete, an owner's write or the writes of 32 other clients.
func (c *Client) Create(ctx context.Context, key string, value []byte, options ...UpdateOption) (Version, error) {
	change, err := newChange(value, options)
	result := c.runCall(ctx, "create", conditional.NewCreate(key, conditional.Change(change), nil), err)
	return Version(result.Current.Version), result.Err
}

// CompareAndSwap writes value if key has version, and otherwise fails with a [ConflictError]. The zero Version matches a key without a value.
// An acquisition or a recovery can change a version without a new value. A key with an owner gives ErrNotOwner. See [Client.Create].
func (c *Client) CompareAndSwap(ctx context.Context, key string, version Version, value []byte, options ...UpdateOption) (Version, error) {
	change, err := newChange(value, options)
	result := c.runCall(ctx, "compare and swap", conditional.NewCompareAndSwap(key, record.Version(version), conditional.Change(change), nil), err)
	return Version(result.Current.Version), result.Err
}

// CompareAndDelete is CompareAndSwap that deletes key.
func (c *Client) CompareAndDelete(ctx context.Context, key string, version Version) (Version, error) {
	result := c.runCall(ctx, "compare and delete", conditional.NewCompareAndSwap(key, record.Version(version), conditional.Change{}, nil), nil)
	return Version(result.Current.Version), result.Err
}

// Update replaces the value of key, which must have no owner, by the result of compute for its newest item, atomically. It returns the new item.
// A nil value deletes the key. An error of compute writes nothing, and Update returns it. See [Client.Create] for lost replies.
//
// compute runs on the caller's goroutine. It may run several times, and the last run need not be the one that is saved, so it
// must have no side effect. Other calls of this client for key wait for it. A key takes about 500 contended updates a second.
func (c *Client) Update(ctx context.Context, key string, compute func(Item) ([]byte, error), options ...UpdateOption) (Item, error) {
	change, err := newChange(nil, options)
	result := c.swapItem(ctx, &conditional.Call{Key: key}, err, func(item Item) (_ Change, err error) {
		change.Value, err = compute(item)
		return change, err
	})
	return cloneItem(result.Current), result.Err
}

// Swap is Update with a function that also chooses the deadline. It returns the item that the saved run of compute got, and
// the item that it left. After an error of compute, both are the item that it got.
func (c *Client) Swap(ctx context.Context, key string, compute func(Item) (Change, error)) (previous, current Item, err error) {
	result := c.swapItem(ctx, &conditional.Call{Key: key}, nil, compute)
	return cloneItem(result.Previous), cloneItem(result.Current), result.Err
}

func (c *Client) swapWithTTL(ctx context.Context, key string, compute func(Item) (Change, error)) (previous Item, hadTTL bool, err error) {
	result := c.swapItem(ctx, &conditional.Call{Key: key, ExpiresOverdueKey: true}, nil, compute)
	return convertItem(result.Previous), result.HadTTL, result.Err
}

// swapItem runs call, whose Decide it sets.
func (c *Client) swapItem(ctx context.Context, call *conditional.Call, optionError error, compute func(Item) (Change, error)) conditional.Result {
	decisions := make(chan func(), 1)
	call.Decide = func(item view.Item, respond func(conditional.Change, error)) {
		// Only the loop sends, and an earlier decision that still waits is void.
		select {
		case <-decisions:
		default:
		}
		decisions <- func() {
			change, err := compute(cloneItem(item))
			change.Value = bytes.Clone(change.Value)
			c.loop.Post(func() { respond(conditional.Change(change), err) })
		}
	}
	return c.runCallWithDecisions(ctx, "update", call, optionError, decisions)
}

func cloneItem(item view.Item) Item {
	item.Value = bytes.Clone(item.Value)
	return convertItem(item)
}

func (c *Client) runCall(ctx context.Context, name string, call *conditional.Call, optionError error) conditional.Result {
	return c.runCallWithDecisions(ctx, name, call, optionError, nil)
}

// runCallWithDecisions returns the result of call, with the public form of its error.
func (c *Client) runCallWithDecisions(ctx context.Context, name string, call *conditional.Call, err error, decisions <-chan func()) (result conditional.Result) {
	if err == nil {
		ctx, cancel := c.withTimeout(ctx)
		defer cancel()
		result, err = runWrite(ctx, c, decisions, func(done func(conditional.Result, error)) func(error) {
			call.SendTimeout = c.config.Timeout
			call.Done = func(result conditional.Result) { done(result, result.Err) }
			c.conditional.Submit(call)
			return func(cause error) { c.conditional.Cancel(call, cause) }
		})
	}
	switch {
	case err == nil:
		return result
	case decisions == nil && errors.Is(err, ErrExists):
		err = &ExistsError{cloneItem(result.Previous)}
	case decisions == nil && errors.Is(err, ErrConflict):
		err = &ConflictError{cloneItem(result.Previous)}
	}
	if result.Err = fmt.Errorf("%s %.64q: %w", name, call.Key, convertRefusal(call.Key, err)); decisions == nil {
		result.Current = view.Item{}
	}
	return result
}

// convertRefusal returns the public form of err.
func convertRefusal(key string, err error) error {
	if refusal, isNotOwner := errors.AsType[*writer.NotOwnerError](err); isNotOwner {
		return &NotOwnerError{Key: key, Owner: refusal.Owner, Found: refusal.IsLive, isAdopted: refusal.IsAdopted}
	}
	return err
}

// runWrite is callLoop for an operation whose outcome may be unknown. While it waits, it runs the functions that decisions yields.
func runWrite[T any](ctx context.Context, c *Client, decisions <-chan func(), start func(done func(T, error)) (cancel func(cause error))) (T, error) {
	var (
		value, zero T
		err         error
		cancel      func(cause error)
	)
	if ctx.Err() != nil {
		return zero, writer.InterruptedError{Cause: ctx.Err()}
	}
	c.loop.AddWaiter()
	defer c.loop.RemoveWaiter()
	ended := make(chan struct{})
	if !c.loop.Call(func() {
		cancel = start(func(result T, resultError error) {
			value, err = result, resultError
			close(ended)
		})
	}) {
		return zero, errClientClosed
	}
	// This also frees the other calls of the key while a decision blocks, or after it has panicked.
	stopCancelling := context.AfterFunc(ctx, func() {
		c.loop.Post(func() { cancel(c.session.Explain(writer.InterruptedError{Cause: ctx.Err()})) })
	})
	for {
		select {
		case <-ended:
			stopCancelling()
			return value, err
		case decide := <-decisions:
			decide()
		case <-c.closed:
			return zero, outcome.NewUnknownError(errClientClosed)
		}
	}
}

// withTimeout returns ctx with Config.Timeout, unless it has a deadline.
func (c *Client) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := c.getTimeout(ctx); timeout != 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return context.WithCancel(ctx)
}
