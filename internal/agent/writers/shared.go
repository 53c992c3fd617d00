package writers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const unwritableFormat = "--writer needs a writable --state-dir, got %q: %w"

var errRecoveredWrites = fmt.Errorf("%w: the cluster was recovered, and any write before that may be lost", ringkv.ErrOutcomeUnknown)

// SharedConfig configures Shared. Its first five fields come from the agent's flags.
type SharedConfig struct {
	Name, StateDirectory, ListenAddress string
	Lease                               time.Duration
	ShouldTakeOver                      bool
	// Addresses or Relays, and Credentials, reach the controller, to ask within OpenTimeout whether a live process holds the name.
	Addresses, Relays []string
	Credentials       *security.Credentials
	OpenTimeout       time.Duration
	// Option applies to every writer of the agent.
	Option ringkv.WriterOption
	// RefusesRepetitions reports whether a key that is no longer blocked still refuses a repeated write.
	RefusesRepetitions func(key string) bool
	Logger             *slog.Logger
}

// Shared is the writer of all connections under --writer.
type Shared struct {
	config SharedConfig
	client *ringkv.Client
	// writer is nil without SharedConfig.Name, and if the agent started fenced. It changes only while no connection is served.
	writer    *ringkv.Writer
	state     nameState
	epochFile *epochFile
	isFenced  atomic.Bool
	blocks    blockFile
}

// NewShared returns a writer that is not open yet.
func NewShared(cluster *ringkv.Client, config SharedConfig) *Shared {
	return &Shared{config: config, client: cluster}
}

// Open opens SharedConfig.Name, if that is set. If the name has moved past the stored epoch, it leaves Shared.writer nil.
// After a success the caller must call Close.
func (s *Shared) Open(ctx context.Context) (err error) {
	if s.config.Name == "" {
		return nil
	}
	file, err := newEpochFile(s.config, s.client.ClusterID())
	if err != nil {
		return fmt.Errorf(unwritableFormat, s.config.StateDirectory, err)
	}
	if err := file.acquireLock(ctx); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.lock.Close())
		}
	}()
	if err = file.loadEpoch(); s.config.ShouldTakeOver {
		// Another process may have had the name, and its writes are not in the stored log.
		file.Epoch, file.RetryID, file.Writes = 0, 0, nil
	} else if err != nil {
		return err
	}
	if err := s.blocks.loadKeys(strings.TrimSuffix(file.path, ".json")+".blocks", s.config.Logger); err != nil {
		return fmt.Errorf("read the blocked keys of writer %q: %w", s.config.Name, err)
	}
	s.epochFile = file
	if file.Writes != nil {
		s.state.writes.importState(file.Writes)
	}
	if file.Epoch == 0 && !s.config.ShouldTakeOver {
		err = s.openFreeName(ctx)
	} else {
		err = s.openAndStoreEpoch(ctx)
	}
	if errors.Is(err, ringkv.ErrFenced) && file.Epoch != 0 {
		s.config.Logger.Warn("the stored epoch is not the name's", "epoch", file.Epoch, "error", err)
		s.markFenced()
		return nil
	}
	return err
}

// openAndStoreEpoch sets Shared.writer to the next epoch of SharedConfig.Name, once that epoch is stored.
func (s *Shared) openAndStoreEpoch(ctx context.Context, options ...ringkv.WriterOption) error {
	file := s.epochFile
	// With the stored ID, a later start can tell the epoch of this open from a successor's epoch.
	if err := file.storeEpoch(file.Epoch, cmp.Or(file.RetryID, rand.Uint64()|1)); err != nil {
		return fmt.Errorf(unwritableFormat, s.config.StateDirectory, err)
	}
	opened, err := s.openStoredName(ctx, file, options)
	if err != nil {
		return err
	}
	incarnation := client.GetTarget(opened).GetIncarnation()
	if file.Writes != nil && file.Incarnation != incarnation {
		s.state.writes.addKnownFailure(errRecoveredWrites)
	}
	file.Incarnation, file.Writes = incarnation, nil
	if err := file.storeEpoch(opened.Epoch(), 0); err != nil {
		return errors.Join(fmt.Errorf("store the epoch of writer %q: %w", s.config.Name, err), opened.Close())
	}
	s.state.inbox.start(s.client, opened)
	s.blocks.setWriter(opened)
	s.writer = opened
	return nil
}

func (s *Shared) logFailedCompaction(writer *ringkv.Writer, err error) {
	s.config.Logger.Warn("the name's next writer may block addresses whose messages are acknowledged", "writer", writer.Name(), "error", err)
}

// StoreBlocks makes the agent's next writer block keys, until the caller has called release, and RemoveEndedBlocks finds them writable.
// commitDone is nil, or the Done of the commit whose failure would block them.
func (s *Shared) StoreBlocks(keys []string) (release func(commitDone <-chan struct{})) {
	return s.blocks.addKeys(keys)
}

// WaitForBlocks returns nil once the state directory has the keys of every earlier StoreBlocks, which does not wait for the disk.
// It fails if their write fails, or once the disk's current write has taken timeout.
func (s *Shared) WaitForBlocks(ctx context.Context, timeout time.Duration) error {
	return s.blocks.waitForAppends(ctx, timeout)
}

// RemoveEndedBlocks undoes StoreBlocks for the keys that are writable. It is safe on any goroutine.
func (s *Shared) RemoveEndedBlocks() { s.blocks.removeEndedBlocks(s.config.RefusesRepetitions) }

// closeWriter closes a writer that has had inbox.start.
func (s *Shared) closeWriter(state *nameState, writer *ringkv.Writer) error {
	if err := state.inbox.stop(writer); err != nil {
		s.logFailedCompaction(writer, err)
	}
	return writer.Close()
}

// Close follows the end of all connections. It returns the last failure of this run, unless a flush has reported it.
func (s *Shared) Close() error {
	if s.epochFile != nil {
		defer s.epochFile.lock.Close()
	}
	if s.writer == nil {
		return nil
	}
	s.RemoveEndedBlocks()
	s.blocks.closeFile()
	err := s.closeWriter(&s.state, s.writer)
	s.state.writes.waitForWrites(context.Background())
	s.epochFile.Writes = s.state.writes.exportState()
	if storeError := s.epochFile.storeEpoch(s.epochFile.Epoch, s.epochFile.RetryID); storeError != nil {
		s.config.Logger.Warn("the next start cannot tell which writes were saved", "error", storeError)
	}
	return cmp.Or(err, s.state.writes.getUnreportedFailure())
}

// openFreeName opens SharedConfig.Name, unless a live process holds it. The open has a timeout of its own.
func (s *Shared) openFreeName(ctx context.Context) error {
	deadline := time.Now().Add(s.config.OpenTimeout)
	connectContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	operator, err := admin.NewPinnedClient(connectContext, s.config.Addresses, s.config.Relays, s.client.ClusterID(), s.config.Credentials)
	if err != nil {
		return err
	}
	defer operator.Close()
	err = operator.OpenFreeName(ctx, s.config.Name, deadline, func(_ context.Context, guard admin.WriterOption) error { return s.openAndStoreEpoch(ctx, guard) })
	if errors.Is(err, admin.ErrNameHeld) {
		return fmt.Errorf("%w, and --state-dir has no epoch of it for this --listen; --take-over fences that process", err)
	}
	return err
}

// openStoredName opens the name if it is at the epoch of file, unless that is zero. With an epoch, it waits for an unavailable cluster.
func (s *Shared) openStoredName(ctx context.Context, file *epochFile, options []ringkv.WriterOption) (*ringkv.Writer, error) {
	options = append(options, s.config.Option)
	if s.config.Lease != 0 {
		options = append(options, ringkv.WithLease(s.config.Lease))
	}
	if file.Epoch != 0 {
		options = append(options, ringkv.IfEpoch(file.Epoch), func(options *client.WriterOptions) { options.RetryID = file.RetryID })
	}
	for {
		opened, err := s.client.OpenWriter(ctx, s.config.Name, options...)
		if file.Epoch == 0 || !errors.Is(err, ringkv.ErrUnavailable) || ctx.Err() != nil {
			return opened, err
		}
		s.config.Logger.Warn("still waiting to reopen the writer", "error", err)
	}
}

// markFenced records that SharedConfig.Name has moved on, which lasts until the agent stops.
func (s *Shared) markFenced() {
	if !s.isFenced.Swap(true) {
		s.config.Logger.Error("the agent serves only reads", "error", s.CheckFenced())
	}
}

// CheckFenced returns an error once the name has moved on.
func (s *Shared) CheckFenced() error {
	if !s.isFenced.Load() {
		return nil
	}
	return fmt.Errorf("%w: the name %q was opened again, adopted or retired, lost its lease, or was lost in a ringkv recover: start the agent with --take-over to take it back", ringkv.ErrFenced, s.config.Name)
}

// Supervise reopens the writer after each recovery, until it is fenced otherwise or ctx ends.
// runExclusively must end all connections first. So clients see what they see after a crash of the agent: a closed connection, and a flush of an earlier mark that fails.
func (s *Shared) Supervise(ctx context.Context, runExclusively func(task func())) {
	for s.writer != nil && !s.isFenced.Load() {
		select {
		case <-s.writer.Done():
		case <-ctx.Done():
			return
		}
		if !errors.Is(s.writer.Err(), ringkv.ErrRecovered) {
			s.markFenced()
			return
		}
		s.config.Logger.Warn("the cluster was recovered: closing all connections to reopen the writer", "epoch", s.writer.Epoch())
		recovered := s.writer
		runExclusively(func() {
			s.state.writes.addKnownFailure(errRecoveredWrites)
			if err := s.openAndStoreEpoch(ctx); err != nil {
				s.config.Logger.Warn("the writer was not reopened", "error", err)
				s.markFenced()
			}
		})
		// Its close follows the open, so that no watch sees the name closed. Flushes report its error.
		_ = recovered.Close()
	}
}
