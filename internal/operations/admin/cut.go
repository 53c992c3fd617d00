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

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ErrClusterChanged reports that the cluster ID or the incarnation changed during an operation.
var ErrClusterChanged = errors.New("the cluster was replaced or recovered")

// ErrAdoptionsUnknown reports that a backup could not name the owners of adopted keys.
var ErrAdoptionsUnknown = errors.New("no controller leader listed the adoptions")

const (
	// firstHoldMargin doubles after every attemptsPerHoldMargin failed attempts, for a cluster or network with long pauses.
	firstHoldMargin       = 40 * time.Millisecond
	attemptsPerHoldMargin = 2
)

// CutReader takes and reads consistent cuts of one cluster and incarnation. It is not safe for concurrent use.
//
// A key of an adopted epoch names its old owner until the adopter has acquired it. The reader gives it the adopter's
// name, by the adoptions that the controller has after the cut. All pages need the same ones, so a cut's ID depends on them.
type CutReader struct {
	// IgnoresAdoptions leaves each key with the owner that its record names, and needs no controller leader.
	IgnoresAdoptions bool

	client *Client
	config cut.Config
	// adoptions holds the adoptions at the selected cut, by adopted name.
	adoptions map[string]record.Adoptions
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

// runCoordinator calls start on the loop with a new coordinator, and returns the ID of its cut.
func (r *CutReader) runCoordinator(ctx context.Context, start func(*cut.Coordinator, func(error))) (uint64, error) {
	config := r.config
	id, err := awaitOnLoop(ctx, r.client, func(done func(uint64, error)) {
		if r.coordinator != nil {
			r.coordinator.Close()
		}
		r.coordinator = cut.NewCoordinator(config)
		start(r.coordinator, func(err error) { done(r.coordinator.GetID(), err) })
	})
	if errors.Is(err, context.DeadlineExceeded) {
		r.client.loop.Call(func() {
			if r.coordinator != nil {
				err = r.coordinator.ExplainTimeout(err)
			}
		})
	}
	if errors.Is(err, ErrRefused) {
		return 0, fmt.Errorf("export refused: %w", err)
	}
	return id, err
}

func (r *CutReader) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.config.StallTimeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, r.config.StallTimeout)
}

// loadAdoptions returns a digest of the adoptions, which is zero if there are none.
func (r *CutReader) loadAdoptions(ctx context.Context) (digest uint64, err error) {
	leaderContext, cancel := r.applyTimeout(ctx)
	defer cancel()
	r.adoptions = map[string]record.Adoptions{}
	if r.IgnoresAdoptions {
		return 0, nil
	}
	if r.adoptions, err = r.client.ListAdoptions(leaderContext); err != nil {
		return 0, cmp.Or(ctx.Err(), fmt.Errorf("%w, so the backup could split a player between two owners; --ignore-adoptions accepts that: %w", ErrAdoptionsUnknown, err))
	}
	for _, name := range slices.Sorted(maps.Keys(r.adoptions)) {
		for _, adoption := range r.adoptions[name] {
			digest = xxh3.HashSeed(fmt.Appendf(nil, "%q %d %q", adoption.Name, adoption.LastEpoch, adoption.Owner), digest)
		}
	}
	return digest, nil
}

// TakeCut takes a new cut and returns its ID. It waits for every range to have a quorum.
func (r *CutReader) TakeCut(ctx context.Context) (uint64, error) {
	id, err := r.takeSnapshots(ctx)
	if err != nil {
		return 0, err
	}
	digest, err := r.loadAdoptions(ctx)
	return id ^ digest, err
}

func (r *CutReader) takeSnapshots(ctx context.Context) (id uint64, err error) {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	attemptCount := 0
	err = retryUntilDone(ctx, func() (err error) {
		r.config.HoldMargin = firstHoldMargin << min(attemptCount/attemptsPerHoldMargin, 4)
		attemptCount++
		if id, err = r.runCoordinator(ctx, (*cut.Coordinator).TakeCut); err == nil {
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
			return 0, fmt.Errorf("%w: no answer at the advertised addresses %s", ctx.Err(), strings.Join(silent[:min(len(silent), maxNamedNodes)], ", "))
		}
	}
	return id, err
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

// ResumeCut selects the cut with id, which an earlier reader took. It finds none if a writer was adopted since.
func (r *CutReader) ResumeCut(ctx context.Context, id uint64) error {
	digest, err := r.loadAdoptions(ctx)
	if err != nil {
		return err
	}
	_, err = r.runCoordinator(ctx, func(coordinator *cut.Coordinator, done func(error)) { coordinator.ResumeCut(id^digest, done) })
	return err
}

// ReadCut passes the pages that cover intervals to writePage, concurrently and in no order.
// No call of writePage outlasts it.
func (r *CutReader) ReadCut(ctx context.Context, intervals []wire.ScanInterval, writePage func(cut.Page) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	isStopped := false // It belongs to the loop.
	_, err := awaitOnLoop(groupContext, r.client, func(done func(struct{}, error)) {
		r.coordinator.ReadCut(intervals, func(page cut.Page, onWritten func()) {
			if isStopped {
				return
			}
			group.Go(func() error {
				for index := range page.Records {
					owner := &page.Records[index].Owner
					owner.Name = r.adoptions[owner.Name].ResolveOwner(*owner)
				}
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

// DiscardCut frees the selected cut on the nodes that answer soon. The others let it expire.
func (r *CutReader) DiscardCut(ctx context.Context) {
	_, _ = awaitOnLoop(ctx, r.client, func(done func(struct{}, error)) {
		if r.coordinator == nil {
			done(struct{}{}, nil)
		} else {
			r.coordinator.DiscardCut(func() { done(struct{}{}, nil) })
		}
	})
}
