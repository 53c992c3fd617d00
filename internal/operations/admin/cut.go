package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// ErrClusterChanged reports that the cluster ID or the incarnation changed during an operation.
var ErrClusterChanged = errors.New("the cluster was replaced or recovered")

// ErrAdoptionsUnknown reports that a backup could not name the owners of adopted keys.
var ErrAdoptionsUnknown = errors.New("no controller leader listed the adoptions")

const (
	// firstHoldMargin doubles after every attemptsPerHoldMargin failed attempts, for a cluster or network with long pauses.
	firstHoldMargin       = 40 * time.Millisecond
	attemptsPerHoldMargin = 2
	// maxUntrackedCuts is the number of cuts after which an export accepts that it must copy slots again.
	maxUntrackedCuts = 3
)

// ExportRound is a round of an export, with the adoptions that the controller had after its cut. Backup files store it as JSON.
// A key of an adopted epoch names its old owner until the adopter has acquired it.
type ExportRound struct {
	cut.Round
	// Adoptions is by adopted name.
	Adoptions map[string]record.Adoptions
	// IsOfStandby says that a follower may have applied only a part of a cut of the primary, so that the backup is no consistent cut.
	IsOfStandby bool `json:",omitempty"`
}

// CutReader takes and reads the consistent cuts of one export, of one cluster and incarnation. It is not safe for concurrent use.
type CutReader struct {
	// IgnoresAdoptions leaves each key with the owner that its record names, and needs no controller leader.
	IgnoresAdoptions bool

	client *Client
	config cut.Config
	// coordinator runs the last attempt, and is nil before the first. It belongs to the loop.
	coordinator *cut.Coordinator
}

// NewCutReader returns a reader of the cluster of currentRing. Nodes keep a cut for retention after its last
// use. timeout, unless it is zero, bounds taking a cut, listing the adoptions, and reading each page. The reader ends with the client.
func (c *Client) NewCutReader(currentRing *ring.Ring, retention, timeout time.Duration) *CutReader {
	return &CutReader{client: c, config: cut.Config{
		Loop: c.loop, Network: c.network, Ring: currentRing, Retention: retention, StallTimeout: timeout,
	}}
}

// runCoordinator calls start on the loop with a new coordinator.
func (r *CutReader) runCoordinator(ctx context.Context, start func(*cut.Coordinator, func(cut.Round, error))) (cut.Round, error) {
	config := r.config
	round, err := awaitOnLoop(ctx, r.client, func(done func(cut.Round, error)) {
		if r.coordinator != nil {
			r.coordinator.Close()
		}
		r.coordinator = cut.NewCoordinator(config)
		start(r.coordinator, done)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		r.client.loop.Call(func() {
			if r.coordinator != nil {
				err = r.coordinator.ExplainTimeout(err)
			}
		})
	}
	if errors.Is(err, ErrRefused) {
		return round, fmt.Errorf("export refused: %w", err)
	}
	return round, err
}

func (r *CutReader) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.config.StallTimeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, r.config.StallTimeout)
}

// TakeCut starts the round that continues from base, as cut.Coordinator.TakeCut does. It waits for every range to have a quorum.
func (r *CutReader) TakeCut(ctx context.Context, base cut.Round) (round ExportRound, err error) {
	// A voter that was only late for one cut may list the changes for the next, which costs less than a new copy of its ranges.
	for range maxUntrackedCuts {
		if round.Round, err = r.takeSnapshots(ctx, &base); err != nil || slices.Equal(round.Stale, base.Stale) {
			break
		}
	}
	if err == nil {
		round.IsOfStandby = r.config.Ring.Standby.IsFollowing
		round.Adoptions, err = r.listAdoptions(ctx)
	}
	return round, err
}

func (r *CutReader) listAdoptions(ctx context.Context) (map[string]record.Adoptions, error) {
	if r.IgnoresAdoptions {
		return nil, nil
	}
	leaderContext, cancel := r.applyTimeout(ctx)
	defer cancel()
	adoptions, err := r.client.ListAdoptions(leaderContext)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w, so the backup could split a player between two owners; --ignore-adoptions accepts that: %w", ErrAdoptionsUnknown, err))
	}
	return adoptions, nil
}

// takeSnapshots keeps in base the number of its last attempt.
func (r *CutReader) takeSnapshots(ctx context.Context, base *cut.Round) (round cut.Round, err error) {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	attemptCount := 0
	err = retryUntilDone(ctx, func() (err error) {
		r.config.HoldMargin = firstHoldMargin << min(attemptCount/attemptsPerHoldMargin, 4)
		attemptCount++
		round, err = r.runCoordinator(ctx, func(coordinator *cut.Coordinator, done func(cut.Round, error)) { coordinator.TakeCut(*base, done) })
		// The step grows, since an interrupted run may have used many counters that its file lacks.
		if base.Number.Counter += 1 << min(attemptCount-1, 20); err == nil {
			base.Number.Nonce = round.Number.Nonce
			return nil
		}
		if latest, ringErr := r.client.GetRing(ctx); ringErr == nil {
			if latest.ClusterID != r.config.Ring.ClusterID || latest.Incarnation != r.config.Ring.Incarnation {
				return ErrClusterChanged
			}
			r.config.Ring = latest
		}
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		if silent := r.listSilentAddresses(ctx); len(silent) > 0 {
			return round, fmt.Errorf("%w: no answer at the advertised addresses %s", ctx.Err(), strings.Join(silent[:min(len(silent), maxNamedNodes)], ", "))
		}
	}
	return round, err
}

// listSilentAddresses returns the sorted addresses of the members that fail a probe.
func (r *CutReader) listSilentAddresses(ctx context.Context) (silent []string) {
	var addresses []string
	for _, member := range r.config.Ring.Nodes {
		addresses = append(addresses, member.Address)
	}
	for probed := range r.client.startProbes(ctx, addresses) {
		if probed.err != nil {
			silent = append(silent, probed.address)
		}
	}
	slices.Sort(silent)
	return silent
}

// ResumeCut selects the cut of round, which an earlier reader took. It fails if a writer was adopted since.
func (r *CutReader) ResumeCut(ctx context.Context, round ExportRound) error {
	_, err := r.runCoordinator(ctx, func(coordinator *cut.Coordinator, done func(cut.Round, error)) {
		coordinator.ResumeCut(round.Round, func(err error) { done(round.Round, err) })
	})
	if err != nil {
		return err
	}
	adoptions, err := r.listAdoptions(ctx)
	if err == nil && !maps.EqualFunc(adoptions, round.Adoptions, slices.Equal) {
		return errors.New("the adoptions have changed since the cut")
	}
	return err
}

// ReadCut passes the pages of selection to writePage, concurrently and in no order. No call of writePage outlasts it.
func (r *CutReader) ReadCut(ctx context.Context, selection cut.Selection, writePage func(cut.Page) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	isStopped := false // It belongs to the loop.
	_, err := awaitOnLoop(groupContext, r.client, func(done func(struct{}, error)) {
		r.coordinator.ReadCut(selection, func(page cut.Page, onWritten func()) {
			if isStopped {
				return
			}
			group.Go(func() error {
				err := writePage(page)
				if err == nil {
					r.client.loop.Post(onWritten)
				}
				return err
			})
		}, func(err error) { done(struct{}{}, err) })
	})
	r.client.loop.Call(func() { isStopped = true })
	if writeErr := group.Wait(); writeErr != nil {
		return writeErr
	}
	return err
}

// DiscardCut ends the export on the nodes that answer soon. The others let it expire.
func (r *CutReader) DiscardCut(ctx context.Context) {
	_, _ = awaitOnLoop(ctx, r.client, func(done func(struct{}, error)) {
		if r.coordinator == nil {
			done(struct{}{}, nil)
		} else {
			r.coordinator.DiscardCut(func() { done(struct{}{}, nil) })
		}
	})
}
