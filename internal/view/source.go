package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// monitorInterval is the longest time between two checks while there are views.
	monitorInterval = 200 * time.Millisecond
	// openAllowance is the time for a node's first answer, besides the silence margin.
	openAllowance = 30 * time.Millisecond
	// silenceConfirmationDelay lets the loop read its connections once more, in case
	// the client was the one that stalled.
	silenceConfirmationDelay = 2 * time.Millisecond
	maxSilenceMargin         = 5 * time.Second
	// minMarginHalfLife is the least time for which a widened silence margin holds.
	minMarginHalfLife = time.Second
	// A suspected source is kept until its watermark is hintToleranceFactor times
	// as old as is typical, or maxHintTolerance old.
	hintToleranceFactor = 4
	maxHintTolerance    = 600 * time.Millisecond
	// watermarkAgeSampleCount is the length of the moving average of the watermarks' age.
	watermarkAgeSampleCount = 1024
)

// source is a node that feeds streams, or has done so.
type source struct {
	id         ring.NodeID
	partitions []*partition
	// deadline is when its next batch is due.
	deadline time.Duration
	// confirmationTime is when an overdue source is checked for the last time, or zero.
	confirmationTime time.Duration
	// wasSilent is set from when it is left for silence until its next batch.
	wasSilent      bool
	isDisconnected bool
}

func (r *Reader) findSource(id ring.NodeID) *source {
	for _, candidate := range r.sources {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

// selectSource returns the node for a new stream of target, or zero if the monitor
// will try again later.
func (r *Reader) selectSource(target *route) ring.NodeID {
	id, readyTime := r.selectVoter(target, nil)
	if readyTime > r.loop.Now() {
		r.monitorTask.RunAt(readyTime)
		return 0
	}
	if id != target.source {
		r.moveRoute(target, id)
	}
	// The next choice is connected in advance, so that a failover needs no handshake.
	if standby, _ := r.selectVoter(target, func(other ring.NodeID) bool { return other == id }); standby != 0 {
		r.session.Connect(standby)
	}
	return id
}

// moveRoute makes id the source of target. Each view opens its stream anew.
func (r *Reader) moveRoute(target *route, id ring.NodeID) {
	if target.source != 0 {
		r.stats.SourceChanges++
		target.moveTime = r.loop.Now()
	}
	target.source, target.sourceWatermark = id, r.loop.Now()
	index := r.findRouteIndex(target.span.First)
	for _, v := range r.views {
		v.partitions[index].closeStream()
		v.sendTask.Defer()
	}
}

func (r *Reader) attachPartition(id ring.NodeID, p *partition) (attached *source, streamID uint64) {
	if attached = r.findSource(id); attached == nil {
		attached = &source{id: id}
		r.sources = append(r.sources, attached)
	}
	if len(attached.partitions) == 0 {
		attached.deadline, attached.confirmationTime = r.loop.Now()+openAllowance, 0
		r.monitorTask.RunAt(attached.deadline + r.silenceMargin)
	}
	attached.partitions = append(attached.partitions, p)
	streamID = r.session.NewRequestID()
	r.partitionsByStream[streamID] = p
	return attached, streamID
}

func (r *Reader) detachPartition(p *partition) {
	if !p.source.isDisconnected {
		r.session.Send(p.source.id, &wire.CloseStream{StreamID: p.streamID})
	}
	p.source.partitions = slices.DeleteFunc(p.source.partitions, func(other *partition) bool { return other == p })
	delete(r.partitionsByStream, p.streamID)
}

// leaveSource closes the streams of failed. Their views open others.
func (r *Reader) leaveSource(failed *source) {
	for _, p := range slices.Clone(failed.partitions) {
		r.failStream(p)
	}
}

func (r *Reader) failStream(p *partition) {
	r.markFailed(p.route, p.source.id)
	p.closeStream()
	p.view.sendTask.Defer()
}

func (r *Reader) handleBatch(id ring.NodeID, batch *wire.FeedBatch) {
	sender := r.findSource(id)
	if sender == nil {
		return
	}
	now := r.loop.Now()
	// The source extrapolates this clock, even while a hypervisor has stopped it or
	// either oscillator is faulty. The error is then at most the batch's transit time.
	extrapolationError := max(batch.SentTime-now, 0)
	for index := range batch.Updates {
		update := &batch.Updates[index]
		update.Watermark -= extrapolationError
		if p := r.partitionsByStream[update.StreamID]; p != nil && p.source == sender {
			r.handleStreamUpdate(p, update)
		}
	}
	now = r.loop.Now()
	if index := slices.IndexFunc(batch.Updates, func(update wire.StreamUpdate) bool { return len(update.Records) > 0 }); index >= 0 {
		age := min(now-batch.Updates[index].Watermark, maxHintTolerance/hintToleranceFactor)
		r.typicalWatermarkAge += (age - r.typicalWatermarkAge) / watermarkAgeSampleCount
	}
	if batch.NeedsPull {
		r.session.Send(id, &wire.FeedPull{ReceivedBytes: batch.SentBytes, ClientTime: now, TransitTime: max(now-batch.SentTime, 1)})
	}
	if sender.wasSilent {
		r.stats.FalseAlarms++
	}
	// A late batch widens the margin before a later one causes a needless reconcile.
	if lateness := now - sender.deadline; lateness > r.silenceMargin/2 && (sender.wasSilent || len(sender.partitions) > 0) {
		r.silenceMargin, r.marginTime = min(2*lateness, 2*r.silenceMargin, maxSilenceMargin), now
	}
	sender.deadline, sender.confirmationTime, sender.wasSilent = now+batch.NextBatchDelay, 0, false
	r.monitorTask.RunAt(sender.deadline + r.silenceMargin)
}

func (r *Reader) handleStreamUpdate(p *partition, update *wire.StreamUpdate) {
	p.route.sourceWatermark = max(p.route.sourceWatermark, update.Watermark)
	switch {
	case update.Status == wire.StatusOverloaded && p.isVerified() && p.startedRequest != 0:
		// The view was too slow, which is no fault of the source.
		p.closeStream()
		p.view.sendTask.Defer()
	case update.Status != wire.StatusOK || p.handleUpdate(update) != nil:
		r.failStream(p)
	case p.startedRequest != 0 || update.IsStale:
		r.markAnswered(p.route, p.source.id, update.IsStale)
		if update.IsStale {
			r.monitorTask.Defer()
		}
	}
}

// monitorSources leaves the sources that are silent, or worse than another voter.
func (r *Reader) monitorSources() {
	now := r.loop.Now()
	if now-r.marginTime > max(minMarginHalfLife, 8*r.silenceMargin) {
		r.silenceMargin, r.marginTime = max(r.silenceMargin/2, r.config.SilenceMargin), now
	}
	for _, candidate := range r.sources {
		r.checkSilence(candidate, now)
	}
	hasStreams := false
	for index, current := range r.routes {
		if r.checkRoute(current, index, now) {
			hasStreams = true
		}
	}
	for _, v := range r.views {
		v.expireTombstones(now)
	}
	if hasStreams {
		r.rebalance(now)
		r.monitorTask.RunAt(now + monitorInterval)
	}
}

func (r *Reader) checkSilence(candidate *source, now time.Duration) {
	switch limit := max(candidate.deadline+r.silenceMargin, candidate.confirmationTime); {
	case len(candidate.partitions) == 0:
	case now < limit:
		r.monitorTask.RunAt(limit)
	case candidate.confirmationTime == 0:
		candidate.confirmationTime = now + silenceConfirmationDelay
		r.monitorTask.RunAt(candidate.confirmationTime)
	default:
		candidate.wasSilent = true
		r.session.Probe(candidate.id)
		r.leaveSource(candidate)
	}
}

// checkRoute reports whether any view watches current.
func (r *Reader) checkRoute(current *route, index int, now time.Duration) (isWatched bool) {
	for _, v := range r.views {
		if p := v.partitions[index]; !p.isEmpty() {
			isWatched = true
			if p.source == nil {
				v.sendTask.Defer()
			}
		}
	}
	if !isWatched {
		current.source = 0
		return false
	}
	serving := current.findVoter(current.source)
	switch {
	case r.hasStaleSource(current, now):
		// In an overloaded range every voter is stale, and a move would only restart the reconcile.
		for _, candidate := range current.voters {
			if candidate != serving && r.computePenalty(candidate, now) < penaltyFailed {
				r.moveAfterProbe(current, candidate, func() bool { return r.hasStaleSource(current, r.loop.Now()) })
			}
		}
	case serving == nil || r.isWorthLeaving(current, serving, now):
		id, readyTime := r.selectVoter(current, nil)
		if id != current.source && readyTime <= now &&
			(serving == nil || r.computePenalty(current.findVoter(id), now) < penaltyFailed) {
			r.moveRoute(current, id)
		}
	}
	return true
}

// hasStaleSource reports whether the source of current answers, but with a high lag.
func (r *Reader) hasStaleSource(current *route, now time.Duration) bool {
	serving := current.findVoter(current.source)
	return serving != nil && r.computePenalty(serving, now)&^penaltySuspected == penaltyStale
}

// moveAfterProbe makes candidate the source of current, if it answers a read after a
// recent barrier and isStillNeeded holds then.
func (r *Reader) moveAfterProbe(current *route, candidate *voter, isStillNeeded func() bool) {
	if candidate.isProbed {
		return
	}
	candidate.isProbed = true
	r.startCall(&call{route: current, onlyNode: candidate.id,
		onError:   func(error) { candidate.isProbed = false },
		onRestart: func() { candidate.isProbed = false },
		onReply: func(reply *wire.ReadReply, _ time.Duration) {
			candidate.isProbed = false
			if !reply.IsStale && current.source != candidate.id && current.findVoter(candidate.id) != nil && isStillNeeded() {
				r.moveRoute(current, candidate.id)
			}
		},
	})
}

// isReconciling reports whether a stream has yet to vouch for the keys of its view.
func (r *Reader) isReconciling() bool {
	return slices.ContainsFunc(r.sources, func(serving *source) bool {
		return slices.ContainsFunc(serving.partitions, func(p *partition) bool { return !p.isVerified() })
	})
}

// isWorthLeaving reports whether serving has a penalty that justifies a reconcile. A
// suspicion alone does not while the source's watermark advances: every client gets the
// same hint, and their simultaneous reconciles would make the next source suspected
// too. journal/scale.md has the measurements.
func (r *Reader) isWorthLeaving(current *route, serving *voter, now time.Duration) bool {
	penalty := r.computePenalty(serving, now)
	if penalty != penaltySuspected || serving.isDown {
		return penalty > 0
	}
	tolerance := min(hintToleranceFactor*max(r.typicalWatermarkAge, r.silenceMargin), maxHintTolerance)
	if current.moveTime != 0 && now-current.moveTime < r.config.AvoidDuration {
		tolerance = maxHintTolerance
	}
	deadline := current.sourceWatermark + tolerance
	if now < deadline {
		r.monitorTask.RunAt(deadline)
	}
	return now >= deadline
}

// rebalance moves at most one range back to its preferred source. The move is optional,
// so it adds no reconcile to one that is unfinished.
func (r *Reader) rebalance(now time.Duration) {
	if now < r.rebalanceTime {
		return
	}
	interval := r.config.RebalanceInterval
	r.rebalanceTime = now + interval/2 + time.Duration(r.loop.Random().Int64N(int64(interval)))
	firstIndex := r.loop.Random().IntN(len(r.routes))
	for offset := range r.routes {
		current := r.routes[(firstIndex+offset)%len(r.routes)]
		if current.source == 0 || len(current.voters) == 0 {
			continue
		}
		preferred := current.voters[0]
		if preferred.id == current.source || r.computePenalty(preferred, now) > 0 {
			continue
		}
		r.moveAfterProbe(current, preferred, func() bool { return !r.isReconciling() })
		return
	}
}
