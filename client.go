package ringkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = 10 * time.Second

// RackVariable is the environment variable that holds the default of Config.Rack.
const RackVariable = "RINGKV_RACK"

var errClientClosed = fmt.Errorf("client is %w", ErrClosed)

// Config configures a Client.
type Config struct {
	// Addresses lists HOST:PORT of one or more nodes. The client learns the others.
	Addresses []string
	// Relays, in place of Addresses, lists HOST:PORT of one or more processes of "ringkv relay". The client then dials
	// no node. It uses one relay for everything, and changes to another if that one fails or falls behind.
	Relays []string
	// Rack is the --rack of the nodes and relays that the client prefers, such as its availability zone. Its writes, reads and views then use
	// another rack only for a hedge, or while the local voter fails or is much slower. The default is $RINGKV_RACK.
	Rack string
	// ClusterID, unless zero, is the only cluster that the client may join. "ringkv status --json"
	// shows it. Otherwise the first node that answers decides. A client never changes its cluster.
	ClusterID uint64
	// Logger, if set, receives a warning when a connection to a node fails or is refused.
	// Its handler runs on the callback goroutine.
	Logger *slog.Logger
	// CredentialsFile is the path of a credential from "ringkv credentials". If it is
	// empty, the client uses neither TLS nor authentication.
	CredentialsFile string
	// LocalAddress, if set, is the source IP address of the client's connections.
	LocalAddress string
	// Timeout bounds the wait for an unavailable cluster in Connect, OpenWriter and a Writer's blocking calls, and
	// the time without progress in a watch, when their context has no deadline. A blocking write that is
	// still unsent or refused after Timeout fails with ErrUnavailable whatever its
	// context. An asynchronous write has no such timeout, but creates no key once its TTL or 30 minutes have passed without a reply.
	// The default is DefaultTimeout.
	Timeout time.Duration
	// DisableCompression stores every value as it is. That saves the writers' and
	// readers' CPU time, and costs network and disk bytes for compressible values.
	// Set it if the values are compressed or encrypted. See journal/decisions/compression.md.
	DisableCompression bool
}

// clientHandle gives the C library, the agent and the commands what they need of a Client beyond its methods.
type clientHandle = client.Handle[clientAccess]

type clientAccess struct {
	*transport.Loop
	// Swap is Client.Swap, and also reports whether the replaced value, which is read-only, had a deadline.
	Swap func(ctx context.Context, key string, compute func(Item) (Change, error)) (previous Item, hadTTL bool, err error)
	// ScanSavedKeys is Client.Scan with view.Reader.NewSavedKeyScanner.
	ScanSavedKeys func(ctx context.Context, prefix string) iter.Seq2[Item, error]
	// VisitStoredSizes is Client.Scan with view.Scanner.OnStoredSize, which runs on the loop, and no values.
	VisitStoredSizes func(ctx context.Context, prefix string, visit func(key string, valueBytes uint32)) error
	// Probe is view.Reader.Probe.
	Probe func(ctx context.Context) error
	// GetManyWithTTL is Client.GetMany with the result of Client.GetTTL for each key.
	GetManyWithTTL func(ctx context.Context, keys []string) ([]Item, []time.Duration, error)
	// GetManyWithHeaders is Client.GetMany with view.Reader.GetWithHeaders.
	GetManyWithHeaders func(ctx context.Context, keys []string) ([]Item, []record.Header, error)
	// RefusedWriteCount counts the writes that the caller has failed without a Writer.
	RefusedWriteCount *atomic.Uint64
	// IsStandby reports whether the client's ring belongs to a standby.
	IsStandby func() bool
}

// Client is a connection to a cluster.
type Client struct {
	clientHandle
	config Config
	// credentials is nil without Config.CredentialsFile.
	credentials *security.Credentials
	loop        *transport.Loop
	network     *transport.Network
	// relays is nil without Config.Relays.
	relays      *relays.Selector
	session     *session.Session
	reader      *view.Reader
	dispatcher  *writer.Dispatcher
	control     *control.Client
	conditional *conditional.Client
	sender      *inbox.Sender
	callbacks   *callbackQueue
	// closed is closed when Close has flushed the writers.
	closed    chan struct{}
	closeOnce sync.Once
	// closing ends when Close begins, by beginClose. Each OpenWriter holds openMutex for reading, so that Close can wait for it.
	closing    context.Context
	beginClose context.CancelFunc
	openMutex  sync.RWMutex
	// refusedWriteCount adds to Stats.FailedWrites.
	refusedWriteCount atomic.Uint64

	mutex sync.Mutex
	// writers holds the open writers. It is nil once Close has taken them.
	writers map[*Writer]struct{}
}

// getTimeout returns Config.Timeout, or zero if ctx has a deadline.
func (c *Client) getTimeout(ctx context.Context) time.Duration {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return 0
	}
	return cmp.Or(client.GetStallTimeout(ctx), c.config.Timeout)
}

// getReadTimeout returns the time without progress that ends a read or a scan, even if ctx has a later deadline.
func (c *Client) getReadTimeout(ctx context.Context) time.Duration {
	return min(cmp.Or(client.GetStallTimeout(ctx), c.config.Timeout), c.config.Timeout)
}

// Close cancels each OpenWriter in progress. It closes every Writer, which flushes it, and then
// the connections. It returns the writers' errors. It waits up to a second for the queued
// callbacks. Views keep their contents, with growing lag.
func (c *Client) Close() error {
	var err error
	c.closeOnce.Do(func() {
		c.beginClose()
		c.openMutex.Lock()
		c.mutex.Lock()
		writers := slices.Collect(maps.Keys(c.writers))
		c.writers = nil
		c.mutex.Unlock()
		c.openMutex.Unlock()

		writerErrors := make([]error, len(writers))
		var group sync.WaitGroup
		for index, open := range writers {
			group.Go(func() { writerErrors[index] = open.Close() })
		}
		group.Wait()
		err = errors.Join(writerErrors...)
		ctx, cancel := context.WithTimeout(context.Background(), closeReportTimeout)
		defer cancel()
		_ = c.runOperation(ctx, c.control.WaitForWithdrawals)

		close(c.closed)
		c.loop.Call(func() {
			c.control.Close()
			c.dispatcher.Close()
			c.reader.Close()
			c.session.Close()
			if c.relays != nil {
				c.relays.Close()
			}
		})
		c.loop.Close()
	})
	c.callbacks.waitUntilDone()
	return err
}

// waitForLoop runs start on the loop by call, and returns what it passes to done. If ctx ends
// first, it cancels the operation, which may still report success: a watch must either
// hold its references or fail.
func waitForLoop[T any](ctx context.Context, client *Client, call loopCall, start func(done func(T, error)) (cancel func(cause error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	var zero T
	if err := ctx.Err(); err != nil {
		return zero, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	growStack(false)
	outcomes := make(chan outcome, 1)
	var cancel func(cause error)
	call(func() { cancel = start(func(value T, err error) { outcomes <- outcome{value, err} }) }, func() bool { return len(outcomes) > 0 })
	for expired := ctx.Done(); ; {
		select {
		case result := <-outcomes:
			return result.value, result.err
		case <-client.closed:
			return zero, errClientClosed
		case <-expired:
			expired = nil
			client.loop.Call(func() { cancel(client.session.Explain(fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err()))) })
		}
	}
}

// batchStackBytes makes a new goroutine's stack 16 KiB, which most batches fit in.
const batchStackBytes = 10 << 10

// growStack enlarges the caller's stack while it has few frames. In a batch, each of three doublings would copy
// dozens of them. The result and isUsed, which is always false, keep the compiler from removing the frame.
//
//go:noinline
func growStack(isUsed bool) uint32 {
	if !isUsed {
		return 0
	}
	var frame [batchStackBytes]byte
	return uint32(maphash.Bytes(maphash.MakeSeed(), frame[:]))
}

// callWithTimeout is callLoop with getTimeout, for an operation whose duration does not grow with the data.
func callWithTimeout[T any](ctx context.Context, client *Client, start func(done func(T, error)) (cancel func(cause error))) (T, error) {
	timeout := client.getTimeout(ctx)
	if timeout == 0 {
		return callLoop(ctx, client, start)
	}
	return callLoop(ctx, client, func(done func(T, error)) (cancel func(error)) {
		timer := client.session.AfterTimeout(timeout, func() {
			cancel(client.session.Explain(fmt.Errorf("%w: %w", ErrUnavailable, context.DeadlineExceeded)))
		})
		return start(func(value T, err error) {
			timer.Stop()
			done(value, err)
		})
	})
}

// runOperation is callLoop for an operation that has no result.
func (c *Client) runOperation(ctx context.Context, start func(done func(error)) (cancel func(cause error))) error {
	_, err := callLoop(ctx, c, func(done func(struct{}, error)) func(error) {
		return start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Connect returns a client once a node has sent it the ring. It retries while the
// nodes are unreachable, and then fails with ErrUnavailable. It fails at once if
// every address rejects the client's credential or format version, or belongs to another cluster than Config.ClusterID.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	credentials, err := security.Load(config.CredentialsFile, nil)
	if err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	addresses, clientTLS := slices.Compact(slices.Sorted(slices.Values(slices.Concat(config.Addresses, config.Relays)))), credentials.GetClientTLS()
	if len(config.Relays) > 0 {
		clientTLS = credentials.GetRelayClientTLS()
	}
	config.Timeout, config.Rack = cmp.Or(config.Timeout, DefaultTimeout), strings.TrimSpace(cmp.Or(config.Rack, os.Getenv(RackVariable)))
	c := &Client{config: config, credentials: credentials, closed: make(chan struct{}), writers: map[*Writer]struct{}{}}
	c.closing, c.beginClose = context.WithCancel(context.Background())
	c.loop, c.callbacks = startLoop()
	c.clientHandle = client.NewHandle(clientAccess{c.loop, c.swapWithTTL, c.scanSavedKeys, c.visitStoredSizes, c.probeRange, c.getManyWithTTL, c.getManyWithHeaders, &c.refusedWriteCount, c.isStandby})
	c.network = transport.NewNetwork(c.loop, transport.Config{ClientTLS: clientTLS, LocalAddress: config.LocalAddress})
	watcher := &connectWatcher{client: c, addresses: addresses, causes: map[string]error{}, result: make(chan error, 1)}
	c.loop.Call(func() {
		core := client.New(client.Config{
			Session: session.Config{
				Loop: c.loop, Tick: c.loop.GetTickSchedule(), Network: c.network, Addresses: addresses, UsesRelay: len(config.Relays) > 0, ClusterID: config.ClusterID, IsTool: client.IsToolContext(ctx),
				Rack: config.Rack, Logger: newLoopLogger(config.Logger, c.callbacks), OnDiscoveryError: watcher.handleError,
			},
			View: view.Config{Process: getProcessName(), ReadTimeout: config.Timeout},
		})
		c.relays, c.session, c.reader, c.dispatcher, c.control = core.Relays, core.Session, core.Reader, core.Dispatcher, core.Control
		c.conditional = conditional.NewClient(conditional.Config{Loop: c.loop, Session: c.session, Dispatcher: c.dispatcher, DisableCompression: config.DisableCompression})
		c.sender = &inbox.Sender{Loop: c.loop, Conditional: c.conditional, Reader: c.reader, SendTimeout: c.config.Timeout}
		watcher.standbyLag = core.StandbyLag
		c.session.AddListener(watcher)
		if timeout := c.getTimeout(ctx); timeout != 0 {
			watcher.timer = c.session.AfterTimeout(timeout, func() { watcher.finish(watcher.newTimeoutError(context.DeadlineExceeded)) })
		}
	})
	select {
	case err = <-watcher.result:
	case <-ctx.Done():
		c.loop.Call(func() { err = watcher.newTimeoutError(ctx.Err()) })
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("connect: %w", err), c.Close())
	}
	return c, nil
}

func (c Config) validate() error {
	field, addresses := "Config.Addresses", c.Addresses
	switch {
	case len(c.Relays) > 0 && len(c.Addresses) > 0:
		return errors.New("Config.Addresses and Config.Relays are both set, expected one of them")
	case len(c.Relays) > 0:
		field, addresses = "Config.Relays", c.Relays
	case len(c.Addresses) == 0:
		return errors.New("Config.Addresses is empty")
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("%s has %q, expected HOST:PORT: %w", field, address, err)
		}
	}
	if c.LocalAddress != "" && net.ParseIP(c.LocalAddress) == nil {
		return fmt.Errorf("Config.LocalAddress is %q, expected an IP address", c.LocalAddress)
	}
	if c.Timeout < 0 {
		return fmt.Errorf("Config.Timeout is %v, expected a positive duration", c.Timeout)
	}
	return nil
}

// connectWatcher waits for the first ring, and keeps each address's last error.
type connectWatcher struct {
	client     *Client
	standbyLag *client.StandbyLagPoller
	// timer is nil if the context of Connect has a deadline.
	timer     eventloop.Timer
	addresses []string
	causes    map[string]error
	result    chan error
	isDone    bool
}

func (w *connectWatcher) finish(err error) {
	if w.timer != nil {
		w.timer.Stop()
	}
	if !w.isDone {
		w.isDone = true
		w.result <- err
	}
}

func (w *connectWatcher) handleError(address string, cause error) {
	if w.isDone {
		return
	}
	if errors.Is(cause, transport.ErrCredentials) {
		cause = fmt.Errorf("%w: %w", ErrDenied, cause)
	}
	w.causes[address] = cause
	mayRecover := slices.ContainsFunc(w.addresses, func(address string) bool {
		cause := w.causes[address]
		return !errors.Is(cause, ErrDenied) && !errors.Is(cause, ErrWrongCluster) && !errors.Is(cause, transport.ErrIncompatible)
	})
	if !mayRecover {
		w.finish(w.joinCauses())
	}
}

func (w *connectWatcher) newTimeoutError(cause error) error {
	return fmt.Errorf("%w: %w: %w", ErrUnavailable, cause, w.joinCauses())
}

func (w *connectWatcher) joinCauses() error {
	causes, describe := make([]error, len(w.addresses)), w.client.session.DescribeDiscovery
	if w.client.relays != nil {
		describe = w.client.relays.Describe
	}
	for index, address := range w.addresses {
		cause := cmp.Or(w.causes[address], errors.New("no ring yet: "+describe(address)))
		causes[index] = fmt.Errorf("%s: %w", address, cause)
	}
	return errors.Join(causes...)
}

func (w *connectWatcher) HandleRing(_, current *ring.Ring) {
	if w.client.relays == nil {
		w.client.network.ResolveAhead(current.Nodes)
	}
	w.standbyLag.AwaitFirstResult(func() { w.finish(nil) })
}

func (*connectWatcher) HandleMessage(ring.NodeID, wire.Message) bool { return false }
func (*connectWatcher) HandleDisconnect(ring.NodeID)                 {}
func (*connectWatcher) HandleSuspicion(ring.NodeID)                  {}

// ClusterID returns the ID of the cluster that the client is connected to, or zero after Close.
func (c *Client) ClusterID() (id uint64) {
	c.loop.Call(func() { id = c.session.GetRing().ClusterID })
	return id
}

func (c *Client) isStandby() (isFollowing bool) {
	c.loop.Call(func() { isFollowing = c.session.GetRing().Standby.IsFollowing })
	return isFollowing
}

// Get reads key from one replica. The item may lack writes of other clients that
// were saved within its Lag. It reflects this client's acknowledged writes, and is
// never older than what this client has read before.
//
// An absent or deleted key is not an error: Found is false. If no replica answers
// within ctx and Config.Timeout, Get fails with ErrUnavailable.
func (c *Client) Get(ctx context.Context, key string) (Item, error) {
	items, err := c.getItems(ctx, []string{key})
	if err != nil {
		return Item{}, fmt.Errorf("get %.64q: %w", key, err)
	}
	return convertItem(items[0]), nil
}

// GetMany is Get for each key, with one request for each range. The items are in
// the order of keys. They are not a snapshot, but show no part of a commit.
func (c *Client) GetMany(ctx context.Context, keys ...string) ([]Item, error) {
	items, err := c.getItems(ctx, slices.Clone(keys))
	if err != nil {
		return nil, fmt.Errorf("get %d keys: %w", len(keys), err)
	}
	return convertItemSlice(items), nil
}

func convertItemSlice(items []view.Item) []Item {
	converted := make([]Item, len(items))
	for index, item := range items {
		converted[index] = convertItem(item)
	}
	return converted
}

func (c *Client) getItems(ctx context.Context, keys []string) ([]view.Item, error) {
	return readOnLoop(ctx, c, func(done func([]view.Item, error)) func(error) {
		return c.reader.GetWithTimeout(keys, nil, c.getReadTimeout(ctx), done)
	})
}

func (c *Client) probeRange(ctx context.Context) error {
	_, err := callLoop(ctx, c, c.reader.Probe)
	return err
}

// callbackCloseTimeout bounds the wait of Client.Close for the queued callbacks, one of
// which may be its caller.
const callbackCloseTimeout = time.Second

// callback is a call of user code.
type callback interface{ run() }

// callbackFunc adapts a function to callback.
type callbackFunc func()

func (f callbackFunc) run() { f() }

// callbackQueue runs a Client's callbacks in order, on the loop's callback goroutine, so
// that none can delay the loop. Each producer bounds what it has in the queue.
type callbackQueue struct {
	loop *transport.Loop
	// taken holds the callbacks that are running. Only the callback goroutine uses it.
	taken []callback
	// batch holds the callbacks of the loop's current batch. Only the loop uses it.
	batch       []callback
	publishTask *eventloop.Task

	mutex sync.Mutex
	// queued holds the callbacks that the goroutine has yet to take.
	queued []callback
}

// startLoop returns a new event loop, and the queue for its callbacks.
func startLoop() (*transport.Loop, *callbackQueue) {
	q := &callbackQueue{}
	q.loop = transport.NewClientLoop(q.runCallbacks)
	q.publishTask = eventloop.NewTask(q.loop, q.publishBatch)
	return q.loop, q
}

// add queues added. Call it on the loop.
func (q *callbackQueue) add(added callback) {
	q.batch = append(q.batch, added)
	q.publishTask.Defer()
}

// publishBatch wakes the goroutine once for all callbacks of a batch.
func (q *callbackQueue) publishBatch() {
	q.mutex.Lock()
	q.queued = append(q.queued, q.batch...)
	q.mutex.Unlock()
	clear(q.batch)
	q.batch = q.batch[:0]
	q.loop.RequestCallbacks()
}

func (q *callbackQueue) runCallbacks() {
	q.mutex.Lock()
	q.taken, q.queued = q.queued, q.taken[:0]
	q.mutex.Unlock()
	for _, next := range q.taken {
		next.run()
	}
	clear(q.taken)
}

// waitUntilDone waits for the last callbacks of a closed loop, or for callbackCloseTimeout.
func (q *callbackQueue) waitUntilDone() {
	select {
	case <-q.loop.CallbacksDone():
	case <-time.After(callbackCloseTimeout):
	}
}

// maxQueuedLogRecords is the backlog past which log records are dropped.
const maxQueuedLogRecords = 1024

// callbackHandler takes the log records of the event loop, and runs the user's handler as a callback.
type callbackHandler struct {
	slog.Handler
	callbacks   *callbackQueue
	queuedCount *atomic.Int64
}

// newLoopLogger returns the logger that the event loop uses for logger, which may be nil.
func newLoopLogger(logger *slog.Logger, callbacks *callbackQueue) *slog.Logger {
	if logger == nil {
		return nil
	}
	return slog.New(callbackHandler{Handler: logger.Handler(), callbacks: callbacks, queuedCount: new(atomic.Int64)})
}

// Enabled leaves the decision to the callback, because it too is user code.
func (callbackHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h callbackHandler) Handle(ctx context.Context, entry slog.Record) error {
	if h.queuedCount.Load() >= maxQueuedLogRecords {
		return nil
	}
	h.queuedCount.Add(1)
	entry = entry.Clone()
	h.callbacks.add(callbackFunc(func() {
		h.queuedCount.Add(-1)
		if h.Handler.Enabled(ctx, entry.Level) {
			_ = h.Handler.Handle(ctx, entry) // As slog.Logger does.
		}
	}))
	return nil
}

func (h callbackHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.Handler = h.Handler.WithAttrs(attributes)
	return h
}

func (h callbackHandler) WithGroup(name string) slog.Handler {
	h.Handler = h.Handler.WithGroup(name)
	return h
}
