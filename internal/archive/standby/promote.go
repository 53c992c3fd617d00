package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// PromotionConfig configures Promote.
type PromotionConfig struct {
	Config
	// IsForced omits the check that the archive has stopped. SkipsArchive also omits the cuts that no follower has applied.
	IsForced, SkipsArchive bool
	// CheckKeys, if set, runs while the standby has its last cut and no follower can write. An error leaves it a standby.
	CheckKeys func(context.Context) error
}

const (
	// The primary counts as stopped after twice the spacing of its cuts without a new one, and at least minQuietDuration.
	// A promotion that would have to wait for over maxQuietDuration is refused.
	minQuietDuration, maxQuietDuration = 3 * time.Second, 30 * time.Second
	quietPollInterval                  = 250 * time.Millisecond
)

// Promote applies the rest of the archive, admits writers, and returns the cut that the cluster starts from. Repeating it is harmless.
func Promote(ctx context.Context, config PromotionConfig) (sequence uint64, err error) {
	state, err := config.getState(ctx)
	if err != nil {
		return 0, err
	}
	if state.IsPromoted {
		return state.Progress.AppliedSequence, nil
	}
	if config.URL = cmp.Or(config.URL, state.Progress.ArchiveURL); config.URL == "" {
		return 0, errors.New("the standby has followed no archive yet: name one, as in ringkv promote URL")
	}
	var source *archive.Archive
	if !config.SkipsArchive {
		if source, err = config.openArchive(ctx, state.Progress); err != nil {
			return 0, suggestSkip(err, state)
		}
		if err = awaitLastCut(ctx, source, config.IsForced); err != nil {
			return 0, err
		}
	}
	r := newRunner(config.Config)
	defer r.close()
	if config.CheckKeys != nil {
		r.checkPromotion = func(done func(error)) {
			go func() {
				err := config.CheckKeys(ctx)
				r.loop.Post(func() { done(err) })
			}()
		}
	}
	if err = r.runFollowers(ctx, source, true, follower.IsTransient); err != nil {
		return 0, explainError(err, r.getProgress())
	}
	if state, err = config.getState(ctx); err != nil {
		return 0, err
	}
	return state.Progress.AppliedSequence, nil
}

// suggestSkip completes the failure to open an archive.
func suggestSkip(err error, state *wire.StandbyState) error {
	if state.Progress.IsAtCut() && !errors.Is(err, archive.ErrCursorInvalid) {
		return fmt.Errorf("%w; --skip-archive promotes at cut %d, without any later one", err, state.Progress.AppliedSequence)
	}
	return err
}

// getQuietDuration returns the time without a new cut after which the primary of source counts as stopped.
func getQuietDuration(ctx context.Context, source *archive.Archive, newest uint64) (time.Duration, error) {
	spacing, err := source.ReadCutSpacing(ctx, newest)
	if err == nil && 2*spacing > maxQuietDuration {
		err = fmt.Errorf("the last cuts are %v apart, too far to check whether the primary still runs: stop that and its workers, and add --force", spacing.Round(time.Second))
	}
	return max(2*spacing, minQuietDuration), err
}

// awaitLastCut returns once source has had no new cut for the result of getQuietDuration, or has any if isForced. It fails at a cut that appears later than that after the call.
func awaitLastCut(ctx context.Context, source *archive.Archive, isForced bool) error {
	var newest uint64
	var quietDuration time.Duration
	for startTime, changeTime := time.Now(), time.Now(); ; {
		requestTime := time.Now()
		sequence, err := source.GetNewestSequence(ctx)
		switch {
		case err != nil:
			return err
		case sequence == 0:
			return errors.New("the archive has no cut yet")
		case isForced:
			return nil
		case newest == 0:
			newest, changeTime = sequence, time.Now()
			if quietDuration, err = getQuietDuration(ctx, source, newest); err != nil {
				return err
			}
		case sequence != newest && requestTime.Sub(startTime) > quietDuration:
			return fmt.Errorf("the archive still advances, to cut %d, so its primary runs: stop that and its workers, or add --force", sequence)
		case sequence != newest:
			newest, changeTime = sequence, time.Now()
		case requestTime.Sub(changeTime) >= quietDuration:
			return nil
		}
		if err := clock.Sleep(ctx, quietPollInterval); err != nil {
			return err
		}
	}
}
