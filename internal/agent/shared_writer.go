package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const unwritableFormat = "--writer needs a writable --state-dir, got %q: %w"

var errPreviousRun = fmt.Errorf("%w: the agent has restarted, and an RKV.SETASYNC before that may not be saved", ringkv.ErrOutcomeUnknown)

// openSharedWriter opens Config.WriterName. If the name has moved past the stored epoch, it leaves server.writer nil.
func (s *server) openSharedWriter(ctx context.Context, credentials *security.Credentials) error {
	file, err := newEpochFile(s.config, s.client.ClusterID())
	if err != nil {
		return fmt.Errorf(unwritableFormat, s.config.StateDirectory, err)
	}
	if err = file.loadEpoch(); s.config.ShouldTakeOver {
		file.Epoch, file.RetryID, file.MayHaveLostWrites = 0, 0, file.MayHaveLostWrites || err != nil
	} else if err != nil {
		return err
	}
	s.epochFile = file
	mayHaveLostWrites := file.MayHaveLostWrites
	if file.Epoch == 0 && !s.config.ShouldTakeOver {
		err = s.openFreeName(ctx, credentials)
	} else {
		err = s.openAndStoreEpoch(ctx)
	}
	if errors.Is(err, ringkv.ErrFenced) && file.Epoch != 0 {
		s.config.Logger.Warn("the stored epoch is not the name's", "epoch", file.Epoch, "error", err)
		s.markFenced()
		return nil
	} else if err != nil {
		return err
	}
	if mayHaveLostWrites {
		s.config.Logger.Warn("the previous run may have lost writes, so RKV.FLUSH fails until a client acknowledges that")
		s.failures.AddWrite(client.NoSource, errPreviousRun)
	}
	return nil
}

// openAndStoreEpoch sets server.writer to the next epoch of Config.WriterName, once that epoch is stored.
func (s *server) openAndStoreEpoch(ctx context.Context, options ...ringkv.WriterOption) error {
	file := s.epochFile
	// With the stored ID, a later start can tell the epoch of this open from that of a successor.
	if err := file.storeEpoch(file.Epoch, cmp.Or(file.RetryID, rand.Uint64()|1)); err != nil {
		return fmt.Errorf(unwritableFormat, s.config.StateDirectory, err)
	}
	opened, err := s.openStoredName(ctx, file, options)
	if err != nil {
		return err
	}
	file.MayHaveLostWrites = true
	if err := file.storeEpoch(opened.Epoch(), 0); err != nil {
		return errors.Join(fmt.Errorf("store the epoch of writer %q: %w", s.config.WriterName, err), opened.Close())
	}
	s.writer = opened
	return nil
}

// closeSharedWriter follows the end of all connections. It returns the first failure of this run that no client was given.
func (s *server) closeSharedWriter() error {
	if s.writer == nil {
		return nil
	}
	err := s.writer.Close()
	for _, failure := range s.failures.ListUnsettled() {
		if !failure.IsReported && !errors.Is(failure.Err, errPreviousRun) && !errors.Is(failure.Err, errRecoveredWrites) {
			err = cmp.Or(err, failure.Err)
		}
	}
	if findUnsettledFailure(s.writer, &s.failures) == nil {
		s.epochFile.MayHaveLostWrites = false
		if storeError := s.epochFile.storeEpoch(s.epochFile.Epoch, 0); storeError != nil {
			s.config.Logger.Warn("the next start cannot tell that every write was saved", "error", storeError)
		}
	}
	return err
}

// openFreeName opens Config.WriterName, unless a live process holds it. The open has a timeout of its own.
func (s *server) openFreeName(ctx context.Context, credentials *security.Credentials) error {
	deadline := time.Now().Add(cmp.Or(s.config.Client.Timeout, s.config.WriteTimeout))
	connectContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	operator, err := admin.NewPinnedClient(connectContext, s.config.Client.Addresses, s.config.Client.Relays, s.client.ClusterID(), credentials)
	if err != nil {
		return err
	}
	defer operator.Close()
	err = operator.OpenFreeName(ctx, s.config.WriterName, deadline, func(_ context.Context, guard admin.WriterOption) error { return s.openAndStoreEpoch(ctx, guard) })
	if errors.Is(err, admin.ErrNameHeld) {
		return fmt.Errorf("%w, and --state-dir has no epoch of it for this --listen; --take-over fences that process", err)
	}
	return err
}

// openStoredName opens the name if it is at the epoch of file, unless that is zero. With an epoch, it waits for an unavailable cluster.
func (s *server) openStoredName(ctx context.Context, file *epochFile, options []ringkv.WriterOption) (*ringkv.Writer, error) {
	options = append(options, s.budget.limitWriter, disableTracking)
	if s.config.Lease != 0 {
		options = append(options, ringkv.WithLease(s.config.Lease))
	}
	if file.Epoch != 0 {
		options = append(options, ringkv.IfEpoch(file.Epoch), func(options *client.WriterOptions) { options.RetryID = file.RetryID })
	}
	for {
		opened, err := s.client.OpenWriter(ctx, s.config.WriterName, options...)
		if file.Epoch == 0 || !errors.Is(err, ringkv.ErrUnavailable) || ctx.Err() != nil {
			return opened, err
		}
		s.config.Logger.Warn("still waiting to reopen the writer", "error", err)
	}
}

// markFenced records that Config.WriterName has moved on, which lasts until the agent stops.
func (s *server) markFenced() {
	if !s.isFenced.Swap(true) {
		s.config.Logger.Error("the agent serves only reads", "error", s.newFencedError())
	}
}

func (s *server) newFencedError() error {
	return fmt.Errorf("%w: the name %q was opened again, adopted or retired, lost its lease, or was lost in a ringkv recover: start the agent with --take-over to take it back", ringkv.ErrFenced, s.config.WriterName)
}
