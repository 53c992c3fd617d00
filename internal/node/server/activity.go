package server

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

const (
	maxOpenActivityReports = 8
	// maxReportedClients keeps a report within one message.
	maxReportedClients = 8192
	// maxReportSilence is the time without a lag report after which a reader may be paused.
	maxReportSilence = wire.LagReportInterval * 3 / 2
	// maxCurrentLag is the lag past which a voter may have missed the writes of a point.
	maxCurrentLag = activity.PointInterval / 2
)

// activityRecorder samples a node's traffic and keeps the history of its load. It belongs to the loop.
type activityRecorder struct {
	loop    eventloop.Loop
	pageURL string
	// node is set by start.
	node *node.Node

	writes, reads, deliveries *activity.Sampler
	openReportCount           int

	startTime, lastPointTime time.Duration
	// lastSaveLatency is the node's histogram at lastPointTime.
	lastSaveLatency latency.Histogram
	history         []activity.Point
	// savedCounts counts the saved records of each slot since lastPointTime.
	savedCounts activity.SlotCounter
}

func newActivityRecorder(loop eventloop.Loop, pageURL string) *activityRecorder {
	r := &activityRecorder{loop: loop, pageURL: pageURL}
	getClientID := func(connection eventloop.Connection) uint64 { return r.node.GetClientID(connection) }
	r.writes, r.reads, r.deliveries = activity.NewSampler(loop, getClientID), activity.NewSampler(loop, getClientID), activity.NewSampler(loop, getClientID)
	return r
}

func (r *activityRecorder) start(observed *node.Node) {
	r.node, r.startTime, r.lastPointTime = observed, r.loop.Now(), r.loop.Now()
	eventloop.AddRoute(observed.GetRouter(), r.handleRequest)
	r.loop.After(time.Second, r.handleTick)
}

func (r *activityRecorder) handleTick() {
	r.loop.After(time.Second, r.handleTick)
	r.writes.AdaptInterval()
	r.reads.AdaptInterval()
	r.deliveries.AdaptInterval()
	if now := r.loop.Now(); now-r.lastPointTime > activity.PointInterval-time.Second/2 {
		if point := r.takePoint(now); point.End-point.Start <= activity.MaxPointDuration {
			// A reader's history ends up to two points ago.
			r.history = append(r.history[max(0, len(r.history)-activity.PointCount-2):], point)
		}
	}
}

func (r *activityRecorder) takePoint(now time.Duration) activity.Point {
	point, seconds := activity.Point{Start: r.lastPointTime, End: now}, (now - r.lastPointTime).Seconds()
	total := r.node.GetReplica().GetStats().SaveLatency
	recent := total.Subtract(&r.lastSaveLatency)
	point.SavedWritesPerSecond, point.SaveP99 = float64(recent.GetCount())/seconds, recent.GetQuantileBound(0.99)
	r.lastSaveLatency, r.lastPointTime = total, now
	var lags map[uint64]time.Duration
	lags, point.SilentReaders = r.getReaderLags()
	for _, lag := range lags {
		point.ReaderLag = max(point.ReaderLag, lag)
	}
	for _, status := range r.node.GetReplica().GetRangeStatuses() {
		if status.IsServing {
			span := status.Range.Span
			totals := r.node.GetStore().SumSpan(span)
			point.Ranges = append(point.Ranges, activity.RangeLoad{
				Span: span, KeyCount: int64(totals.KeyCount - totals.PurgeableCount), LiveBytes: totals.LiveBytes,
				SavedWritesPerSecond: float64(r.savedCounts.SumEvents(span)) / seconds, IsStale: status.Lag > maxCurrentLag,
			})
		}
	}
	r.savedCounts.Reset()
	return point
}

// getReaderLags returns the lags that this node knows, by client ID, and the readers whose reports are overdue.
func (r *activityRecorder) getReaderLags() (lags map[uint64]time.Duration, silent []activity.SilentReader) {
	lags = map[uint64]time.Duration{}
	for id, reader := range r.node.Readers() {
		if silence := r.loop.Now() - reader.ReportTime; silence <= maxReportSilence {
			lags[id] = reader.Lag
		} else {
			silent = append(silent, activity.SilentReader{ID: id, Address: reader.Address, Process: reader.Process, Lag: reader.Lag + silence, Silence: silence, Receivers: reader.Receivers})
		}
	}
	return lags, activity.SelectSilentReaders(silent)
}

func (r *activityRecorder) newReport() activity.Report {
	report := activity.Report{Node: r.node.GetID(), PageURL: r.pageURL, Time: r.loop.Now(), StartTime: r.startTime, History: slices.Clone(r.history)}
	var lags map[uint64]time.Duration
	lags, report.SilentReaders = r.getReaderLags()
	readers := maps.Collect(r.node.Readers())
	isRelaySilent := map[string]bool{}
	for address, heartbeatTime := range r.node.Relays() {
		relay := activity.Relay{Address: address, Silence: report.Time - heartbeatTime}
		report.Relays, isRelaySilent[address] = append(report.Relays, relay), relay.IsSilent()
	}
	for connection, id := range r.node.Clients() {
		address, relayAddress := r.node.DescribeClientAddress(connection)
		if isRelaySilent[relayAddress] {
			continue // The client may have left that relay, which cannot say so.
		}
		stats := r.node.GetFeed().GetClientStats(connection)
		report.Clients = append(report.Clients, activity.Client{
			ID: id, Address: address, Writers: r.node.ListWriterNames(connection, activity.MaxWriterNames), Lag: lags[id], Process: readers[id].Process,
			WatchedKeyCount: stats.WatchedKeyCount, WatchedPrefixCount: stats.WatchedPrefixCount, BacklogKeyCount: stats.BacklogKeyCount,
		})
	}
	return report
}

// handleRequest copies the state on the loop, and aggregates and encodes it elsewhere.
func (r *activityRecorder) handleRequest(connection eventloop.Connection, request *wire.InspectActivity) {
	if r.openReportCount == maxOpenActivityReports {
		connection.Send(&wire.InspectActivityReply{Status: wire.StatusOverloaded})
		return
	}
	r.openReportCount++
	report, writes, reads, deliveries := r.newReport(), r.writes.CopySamples(), r.reads.CopySamples(), r.deliveries.CopySamples()
	period, maxClientCount := min(activity.Window, r.loop.Now()-r.startTime), min(max(request.MaxClientCount, 0), maxReportedClients)
	var reply wire.InspectActivityReply
	r.loop.RunBlocking(func() {
		report.AddSamples(writes, reads, deliveries, period, maxClientCount)
		var err error
		if reply.Report, err = json.Marshal(report); err != nil || len(reply.Report) >= wire.MaxMessageBytes/2 {
			reply = wire.InspectActivityReply{Status: wire.StatusOverloaded}
		}
	}, func() {
		r.openReportCount--
		connection.SendBulk(&reply)
	})
}
