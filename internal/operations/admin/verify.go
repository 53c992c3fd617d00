package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	maxConcurrentRanges = 32
	// verifyRetryDelay precedes another attempt on the ranges that changed.
	verifyRetryDelay = 100 * time.Millisecond
	// scrubProbeInterval is how often a node must prove that it is alive during a scrub.
	scrubProbeInterval = 10 * time.Second
)

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// IsQuick compares digests and reads no values.
	IsQuick bool
	// OnProgress, if set, is called as ranges finish.
	OnProgress func(finishedRangeCount, rangeCount int64)
}

// Verification is the result of Verify.
type Verification struct {
	// IsIdentical means that every range has 3 reachable, intact and equal replicas.
	IsIdentical bool                `json:"identical"`
	KeyCount    int64               `json:"key_count"`
	LiveBytes   int64               `json:"live_bytes"`
	Ranges      []RangeVerification `json:"ranges"`
}

// RangeVerification is the result for one range.
type RangeVerification struct {
	FirstSlot   ring.Slot `json:"first_slot"`
	LastSlot    ring.Slot `json:"last_slot"`
	Voters      []string  `json:"voters"`
	IsIdentical bool      `json:"identical"`
	KeyCount    int64     `json:"key_count"`
	LiveBytes   int64     `json:"live_bytes"`
	// DifferingKeys and CorruptKeys are samples.
	DifferingKeys   []string `json:"differing_keys,omitempty"`
	CorruptKeys     []string `json:"corrupt_keys,omitempty"`
	IsRepairStarted bool     `json:"repair_started"`
	// Problems says why the range is not identical.
	Problems []string `json:"problems,omitempty"`
	// err is set if a request failed, which says nothing about the data.
	err   error
	epoch uint64
	// hasDamage says that replicas differ or are corrupt.
	hasDamage bool
}

// Verify compares all replicas of every range, and starts a repair where they differ.
// A range whose voters change meanwhile is compared again, until ctx ends. It fails with ErrRefused if a node refuses a request.
func (c *Client) Verify(ctx context.Context, options VerifyOptions) (*Verification, error) {
	currentRing, err := c.GetRing(ctx)
	if err != nil {
		return nil, err
	}
	identical := map[ring.Span]RangeVerification{}
	// Until ringDeadline, a voter may still have to learn currentRing, or have a newer one than the nodes that were asked.
	for ringDeadline := time.Now().Add(requestTimeout); ; {
		isRingRecent := time.Now().Before(ringDeadline)
		result := c.verifyRing(ctx, currentRing, identical, options)
		for _, verified := range result.Ranges {
			if errors.Is(verified.err, ErrRefused) {
				return nil, verified.err
			}
			if verified.IsIdentical {
				identical[ring.Span{First: verified.FirstSlot, Last: verified.LastSlot}] = verified
			}
		}
		if result.IsIdentical || slices.ContainsFunc(result.Ranges, func(verified RangeVerification) bool { return verified.hasDamage }) {
			return result, nil
		}
		if err := clock.Sleep(ctx, verifyRetryDelay); err != nil {
			return nil, err
		}
		latest, _ := c.GetRing(ctx)
		if latest == nil || latest.Version < currentRing.Version {
			latest = currentRing
		}
		if latest.Version > currentRing.Version {
			ringDeadline = time.Now().Add(requestTimeout)
		}
		for _, verified := range result.Ranges {
			if !verified.IsIdentical && latest.FindRange(verified.FirstSlot).Epoch == verified.epoch && (!isRingRecent || !errors.Is(verified.err, errOtherEpoch)) {
				return result, ctx.Err()
			}
		}
		currentRing = latest
	}
}

// verifyRing takes the results of the ranges in identical from there.
func (c *Client) verifyRing(ctx context.Context, currentRing *ring.Ring, identical map[ring.Span]RangeVerification, options VerifyOptions) *Verification {
	result := &Verification{IsIdentical: true, Ranges: make([]RangeVerification, len(currentRing.Ranges))}
	finished := make(chan int, len(result.Ranges))
	var scrubs nodeScrubs
	if !options.IsQuick {
		scrubs = nodeScrubs{}
		for _, node := range currentRing.Nodes {
			scrubs[node.Address] = sync.OnceValues(func() (*wire.ScrubReply, error) { return c.scrubNode(ctx, node.Address) })
		}
	}
	go func() {
		var group errgroup.Group
		group.SetLimit(maxConcurrentRanges)
		for index := range currentRing.Ranges {
			group.Go(func() error {
				target := &currentRing.Ranges[index]
				if result.Ranges[index] = identical[target.Span]; !result.Ranges[index].IsIdentical {
					result.Ranges[index] = c.verifyRange(ctx, currentRing, target, scrubs)
				}
				finished <- index
				return nil
			})
		}
	}()
	for finishedCount := range result.Ranges {
		verified := &result.Ranges[<-finished]
		result.IsIdentical = result.IsIdentical && verified.IsIdentical
		result.KeyCount += verified.KeyCount
		result.LiveBytes += verified.LiveBytes
		if options.OnProgress != nil {
			options.OnProgress(int64(finishedCount+1), int64(len(result.Ranges)))
		}
	}
	return result
}

func (c *Client) verifyRange(ctx context.Context, currentRing *ring.Ring, target *ring.Range, scrubs nodeScrubs) RangeVerification {
	result := RangeVerification{FirstSlot: target.First, LastSlot: target.Last, Voters: getAddresses(currentRing, target.Voters), epoch: target.Epoch}
	if len(result.Voters) != ring.ReplicaCount {
		result.Problems = []string{fmt.Sprintf("the range has %d voters, expected %d", len(result.Voters), ring.ReplicaCount)}
		return result
	}
	comparison := rangeComparison{client: c, target: target, voters: result.Voters}
	err := comparison.compare(ctx, &result)
	if err == nil && scrubs != nil {
		err = scrubs.checkRange(ctx, target.Span, &result)
	}
	if result.err = err; len(result.DifferingKeys) > 0 {
		result.hasDamage = true
		result.Problems = append(result.Problems, fmt.Sprintf("the replicas differ, for example in the keys %q", result.DifferingKeys))
		repairErr := c.startRepair(ctx, result.Voters, target.Span)
		result.IsRepairStarted = repairErr == nil
		err = errors.Join(err, repairErr)
	}
	if err != nil {
		result.Problems = append(result.Problems, err.Error())
	}
	result.IsIdentical = len(result.Problems) == 0
	return result
}

// nodeScrubs has, by address, the result of one scrub of all of a node's slots. Its ranges share
// their files, so a scrub for each would read them several times.
type nodeScrubs map[string]func() (*wire.ScrubReply, error)

func (s nodeScrubs) checkRange(ctx context.Context, span ring.Span, result *RangeVerification) error {
	replies, err := callEach(ctx, result.Voters, func(_ context.Context, address string) (*wire.ScrubReply, error) { return s[address]() })
	if err != nil {
		return err
	}
	for index, reply := range replies {
		keys := slices.DeleteFunc(slices.Clone(reply.CorruptKeys), func(key string) bool { return !span.Contains(ring.HashKey(key)) })
		// A damaged file, or a key past the sample, may affect any range of the node.
		if len(keys) > 0 || reply.CorruptCount > len(reply.CorruptKeys) {
			result.CorruptKeys, result.IsRepairStarted, result.hasDamage = append(result.CorruptKeys, keys...), true, true
			problem := fmt.Sprintf("node %s has %d damaged files, which its log names", result.Voters[index], reply.CorruptCount)
			if len(reply.CorruptKeys) > 0 {
				problem = fmt.Sprintf("node %s has %d corrupt values, for example of the keys %q", result.Voters[index], reply.CorruptCount, reply.CorruptKeys)
			}
			result.Problems = append(result.Problems, problem)
		}
	}
	return nil
}

// scrubNode waits for a scrub of any duration, for as long as the node answers probes.
func (c *Client) scrubNode(ctx context.Context, address string) (*wire.ScrubReply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, scrubProbeInterval) == nil {
			if _, err := c.getRingFrom(ctx, address); err != nil {
				cancel(err)
			}
		}
	}()
	reply, err := callNode[*wire.ScrubReply](ctx, c, address, &wire.Scrub{Span: ring.Span{Last: ring.SlotCount - 1}})
	if err != nil {
		return nil, err
	}
	return reply, checkStatus(address, reply.Status)
}

func (c *Client) startRepair(ctx context.Context, voters []string, span ring.Span) error {
	_, err := callEach(ctx, voters, func(ctx context.Context, address string) (*wire.StartRepairReply, error) {
		return callWithTimeout[*wire.StartRepairReply](ctx, c, address, &wire.StartRepair{Span: span})
	})
	return err
}
