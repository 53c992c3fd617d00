package inbox

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxViewBytes is the size of a writer's messages and receipts past which Subscribe fails. Past twice that, the largest subscriptions end.
const maxViewBytes = 1 << 30

// Config configures a Mailbox.
type Config struct {
	Loop   eventloop.Loop
	Reader *view.Reader
	Writer *writer.Writer
	Logger *slog.Logger
	// MaxRetryDelay (5 s) bounds the backoff of the outbox. ListTimeout (10 s) bounds one listing of its keys.
	MaxRetryDelay, ListTimeout time.Duration
	// MaxViewBytes (maxViewBytes) limits the subscriptions' memory.
	MaxViewBytes int64
}

// Mailbox is the subscriptions and the outbox of one writer.
type Mailbox struct {
	Queue  Queue
	Outbox *Outbox

	config Config
	// view is nil until the first subscription.
	view          *view.View
	subscriptions map[string]*subscription
	// suspended has the addresses whose subscription a release or a delete has ended, until that operation is complete.
	suspended map[string]*writer.Operation
	// overflow holds the error for the subscriptions that the view has evicted, until TakeOverflow.
	overflow atomic.Pointer[error]
}

// subscription watches the prefix of one address.
type subscription struct {
	// waiters holds the callbacks of Subscribe, until the subscription isLoaded.
	waiters  []func(error)
	isLoaded bool
	// releaseWatch cancels the watch of the prefix, or removes its reference.
	releaseWatch func()
}

// NewMailbox returns a Mailbox without subscriptions. Call Outbox.Resume to finish what the writer's name has sent before.
func NewMailbox(config Config) *Mailbox {
	config.MaxRetryDelay, config.ListTimeout = cmp.Or(config.MaxRetryDelay, 5*time.Second), cmp.Or(config.ListTimeout, 10*time.Second)
	return &Mailbox{config: config, subscriptions: map[string]*subscription{}, suspended: map[string]*writer.Operation{}, Outbox: newOutbox(config)}
}

var errUnsubscribed = fmt.Errorf("%w: the subscription was ended while it loaded", session.ErrUnavailable)

// Subscribe delivers the pending and later messages of address, which the writer must have acquired. It also delivers again what an earlier subscription has.
// It follows the earlier operations of address. It calls done once, never before it returns. timeout, unless zero, bounds the time without progress.
//
// Every acknowledgement is in a commit with its address. So a view that shows this writer's acquisition of the address shows
// the receipts of all earlier owners, and delivers none of their messages. For example, zone 1 acknowledges message 7, and zone 2
// then acquires the address. A view that lags may still have message 7, but not together with that acquisition, for which delivery waits.
func (m *Mailbox) Subscribe(address string, timeout time.Duration, done func(error)) (cancel func(cause error)) {
	isEnded := false
	finish := func(err error) {
		if !isEnded {
			isEnded = true
			m.config.Loop.Defer(func() { done(err) })
		}
	}
	if err := cmp.Or(CheckAddress(address), m.config.Writer.Err()); err != nil {
		finish(err)
		return finish
	}
	current := m.subscriptions[address]
	if current == nil || len(current.waiters) == 0 {
		m.Unsubscribe(address)
		current = m.startSubscription(address, timeout)
	}
	current.waiters = append(current.waiters, finish)
	return func(cause error) {
		if !isEnded {
			m.endSubscription(address, cause)
		}
	}
}

// startSubscription loads the subscription after the earlier operations of address, and outside the writer's handlers.
func (m *Mailbox) startSubscription(address string, timeout time.Duration) *subscription {
	started, isWaiting := &subscription{releaseWatch: func() {}}, true
	m.subscriptions[address] = started
	endWait := func(err error) {
		if !isWaiting || m.subscriptions[address] != started {
			return
		}
		if isWaiting, err = false, cmp.Or(err, m.config.Writer.Err()); err == nil && m.config.Writer.IsBlocked(address) {
			err = writer.ErrBlocked
		}
		if err != nil {
			m.endSubscription(address, err)
		} else {
			m.loadSubscription(address, started, timeout)
		}
	}
	load := func(writer.Result) { m.config.Loop.Defer(func() { endWait(nil) }) }
	if last := m.config.Writer.FindLastOperation(address); last == nil {
		load(writer.Result{})
	} else if last.AddObserver(load); timeout != 0 {
		m.config.Loop.After(timeout, func() {
			endWait(fmt.Errorf("%w: an earlier write of the address is incomplete after %v", session.ErrUnavailable, timeout))
		})
	}
	return started
}

func (m *Mailbox) loadSubscription(address string, started *subscription, timeout time.Duration) {
	if m.view == nil {
		m.view = m.config.Reader.NewView(view.Options{MaxBytes: cmp.Or(m.config.MaxViewBytes, maxViewBytes), OnChange: m.handleChange})
		m.view.AddObserver((*evictionObserver)(m))
	}
	prefix, remainingCount := GetPrefix(address), 2
	finishWatch := func(err error) {
		switch remainingCount--; {
		case m.subscriptions[address] != started:
		case err != nil:
			m.endSubscription(address, err)
		case remainingCount == 0:
			m.startDelivery(address, started)
		}
	}
	cancelAddress := m.view.WatchWithTimeout([]string{address}, timeout, func(err error) {
		if err == nil {
			if item, _ := m.view.Get(address); item.Owner != m.config.Writer.GetIdentity().Name {
				err = &writer.NotOwnerError{Owner: item.Owner, IsLive: item.Found}
			}
			m.view.Unwatch([]string{address})
		}
		finishWatch(err)
	})
	cancelPrefix := m.view.WatchPrefixWithTimeout(prefix, timeout, func(err error) {
		if err == nil {
			if started.releaseWatch = func() { m.view.UnwatchPrefix(prefix) }; m.subscriptions[address] != started {
				started.releaseWatch()
			}
		}
		finishWatch(err)
	})
	started.releaseWatch = func() {
		cancelAddress(errUnsubscribed)
		cancelPrefix(errUnsubscribed)
	}
}

// startDelivery follows the load of both watches. The view may have had keys of the prefix before, of which it reports no change.
func (m *Mailbox) startDelivery(address string, loaded *subscription) {
	loaded.isLoaded = true
	for _, key := range m.view.ListWatchedKeys(GetPrefix(address)) {
		if item, _ := m.view.Get(key); !strings.Contains(key[len(GetPrefix(address)):], "/") {
			m.handleChange(item)
		}
	}
	for _, finish := range loaded.waiters {
		finish(nil)
	}
	loaded.waiters = nil
}

func (m *Mailbox) handleChange(item view.Item) {
	address, id, isMessageKey := parseKey(item.Key)
	if current := m.subscriptions[address]; isMessageKey && current != nil && current.isLoaded {
		message := parseValue(item.Value)
		message.Address, message.ID, message.generation = address, id, item.Version.GetOriginalGeneration()
		m.Queue.setMessage(message)
	}
}

// Unsubscribe ends the subscription of address, if there is one. Its messages are delivered again to the next.
// A Subscribe that is still loading succeeds, as it precedes this call.
func (m *Mailbox) Unsubscribe(address string) {
	delete(m.suspended, address)
	m.endSubscription(address, nil)
}

func (m *Mailbox) endSubscription(address string, cause error) {
	ended := m.subscriptions[address]
	if ended == nil {
		return
	}
	delete(m.subscriptions, address)
	m.Queue.removeAddress(address)
	// The caller may be a handler of the writer, which the view can have called.
	m.config.Loop.Defer(func() { ended.releaseWatch() })
	for _, finish := range ended.waiters {
		finish(cause)
	}
}

// Close ends the subscriptions.
func (m *Mailbox) Close() {
	for _, address := range slices.Sorted(maps.Keys(m.subscriptions)) {
		m.endSubscription(address, cmp.Or(m.config.Writer.Err(), errUnsubscribed))
	}
	if m.view != nil {
		m.view.Close()
	}
}

// TakeOverflow returns, once, the view.ErrFull that has ended subscriptions. It is safe on any goroutine.
func (m *Mailbox) TakeOverflow() error {
	if taken := m.overflow.Swap(nil); taken != nil {
		return *taken
	}
	return nil
}

// evictionObserver ends the subscriptions that the view has evicted.
type evictionObserver Mailbox

func (*evictionObserver) HandleEntry(string) {}
func (*evictionObserver) HandleViewClose()   {}

func (o *evictionObserver) HandleWatermark() {
	if m := (*Mailbox)(o); m.view.HasEvictedWatches() {
		m.config.Loop.Defer(m.endEvictedSubscriptions)
	}
}

func (m *Mailbox) endEvictedSubscriptions() {
	_, prefixes := m.view.ListEvictedWatches()
	for _, prefix := range prefixes {
		if address, _, _ := parseKey(prefix); m.subscriptions[address] != nil {
			err := fmt.Errorf("%w: the messages and receipts of address %.64q have ended its subscription", view.ErrFull, address)
			m.endSubscription(address, err)
			m.overflow.Store(&err)
			m.Queue.wakeReceivers()
		}
	}
}
