package runner

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/histogram"
	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// application is one application node. It outlives the kill of its client.
type application struct {
	runner *runner
	index  int
	// session is nil while the node is killed.
	session atomic.Pointer[session]
	// sessions lists every session so far, for their samples.
	sessions []*session
	// localAddress identifies the last session's packets, if the run has a firewall.
	localAddress string

	// writeMutex is held for reading while a write is issued, and for writing to
	// change isPaused or overdueWrites.
	writeMutex    sync.RWMutex
	isPaused      atomic.Bool
	overdueWrites []scheduledWrite

	// The tick goroutine owns these fields.
	tickLatency    histogram.Histogram
	tickKeys       []string
	localReadCount int64
	tickLags       []tickLag

	coldReadMutex   sync.Mutex
	coldReadLatency histogram.Histogram
}

// tickLag is the highest lag that the local reads of one tick reported, and the time at which they ended.
type tickLag struct{ at, lag time.Duration }

// session is the life of one client.
type session struct {
	client target.Client
	// writers is indexed by class and writer; subscribers and workingSets by class.
	writers     []map[int]target.Writer
	subscribers []*check.Subscriber
	// isLoaded is set once workingSets is complete.
	isLoaded atomic.Bool
	// tickMutex is held during a tick, and to change a working set or close the client.
	tickMutex   sync.Mutex
	workingSets []*workingSet
}

func newApplication(r *runner, index int) *application {
	return &application{runner: r, index: index}
}

// connect starts a client with no local state and opens the node's writers.
func (a *application) connect(ctx context.Context) error {
	r := a.runner
	s := &session{workingSets: make([]*workingSet, len(r.classes))}
	for _, class := range r.classes {
		s.subscribers = append(s.subscribers, check.NewSubscriber(check.SubscriberConfig{
			History:         class.History,
			ChecksFreshness: r.cluster.ReportsLag(),
			ConnectedAt:     r.clock.getTime(),
			IsOwner: func(keyIndex int) bool {
				_, node := r.findOwner(class, keyIndex)
				return node == a
			},
		}))
	}
	config := target.ClientConfig{NodeIndex: a.index, OnChange: func(item target.Item) { r.handleChange(s, &item) }}
	if r.firewall != nil {
		a.localAddress = server.FormatClientAddress(a.index, len(a.sessions))
		config.LocalAddress = a.localAddress
	}
	var err error
	if s.client, err = r.cluster.Connect(ctx, config); err != nil {
		return fmt.Errorf("connect: %w", err)
	}
	for _, class := range r.classes {
		writers, err := a.openWriters(ctx, s.client, class)
		if err != nil {
			s.client.Close()
			return err
		}
		s.writers = append(s.writers, writers)
	}
	a.sessions = append(a.sessions, s)
	a.session.Store(s)
	return nil
}

func (a *application) openWriters(ctx context.Context, client target.Client, class *class) (map[int]target.Writer, error) {
	writers := map[int]target.Writer{}
	for writerIndex := range class.Class.WriterCount {
		if _, node := a.runner.findOwner(class, writerIndex); node != a {
			continue
		}
		config := target.WriterConfig{
			Name:            fmt.Sprintf("writer-%d-%d", class.index, writerIndex),
			WritesPerSecond: class.Class.WritesPerSecond * a.runner.LoadFactor / float64(class.Class.WriterCount),
			HasSubscribers:  class.Class.HasSubscribers(),
		}
		var err error
		if writers[writerIndex], err = client.OpenWriter(ctx, config); err != nil {
			return nil, fmt.Errorf("open writer %s: %w", config.Name, err)
		}
	}
	return writers, nil
}

func (r *runner) handleChange(s *session, item *target.Item) {
	now := r.clock.getTime()
	classIndex, keyIndex, isValid := r.Workload.ParseKey(item.Key)
	if !isValid || keyIndex >= r.classes[classIndex].countKeys() {
		r.violations.Report(check.UnissuedWrite, "change to key %q, which is not in the workload", item.Key)
		return
	}
	s.subscribers[classIndex].HandleChange(keyIndex, item, now)
}

// endSession stops all operations, and returns the function that closes the client.
func (a *application) endSession() (closeClient func()) { return a.endSessionAndPause(false) }

// endSessionAndPause is endSession. With isPaused, later writes wait for resume instead of being skipped.
func (a *application) endSessionAndPause(isPaused bool) (closeClient func()) {
	a.writeMutex.Lock()
	s := a.session.Swap(nil)
	a.overdueWrites = nil
	a.isPaused.Store(isPaused)
	a.writeMutex.Unlock()
	if s == nil {
		return func() {}
	}
	s.tickMutex.Lock()
	s.isLoaded.Store(false)
	for index, set := range s.workingSets {
		if set != nil {
			s.subscribers[index].StopSampling(a.runner.clock.getTime(), set.subscriptions...)
		}
	}
	s.tickMutex.Unlock()
	return s.client.Close
}

// getActiveSession returns nil while the node is killed, paused or loading its working sets.
func (a *application) getActiveSession() *session {
	if s := a.session.Load(); s != nil && s.isLoaded.Load() && !a.isPaused.Load() {
		return s
	}
	return nil
}

// submitWrite issues write, defers it while the node is paused, or skips it while the node is killed.
func (a *application) submitWrite(write scheduledWrite) {
	if a.isPaused.Load() && a.deferWrite(write) {
		return
	}
	a.writeMutex.RLock()
	s := a.session.Load()
	if s != nil {
		a.runner.issueWrite(s, write)
	}
	a.writeMutex.RUnlock()
	// A restart may have paused the node since the first check.
	if s == nil && a.isPaused.Load() {
		a.submitWrite(write)
	}
}

func (a *application) deferWrite(write scheduledWrite) bool {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if a.isPaused.Load() {
		write.value = bytes.Clone(write.value)
		a.overdueWrites = append(a.overdueWrites, write)
	}
	return a.isPaused.Load()
}

// resume ends a pause and issues the overdue writes before any new one.
func (a *application) resume() {
	for {
		a.writeMutex.Lock()
		s, writes := a.session.Load(), a.overdueWrites
		a.overdueWrites = nil
		a.isPaused.Store(len(writes) > 0)
		a.writeMutex.Unlock()
		if s == nil || len(writes) == 0 {
			return
		}
		for _, write := range writes {
			a.runner.issueWrite(s, write)
		}
	}
}

// findReaderGroup returns nil if the node reads nothing of class.
func (a *application) findReaderGroup(class *class) *workload.ReaderGroup {
	return a.runner.Workload.FindReaderGroup(class.Class, a.index)
}
