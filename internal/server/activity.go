package server

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/latency"
	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	maxOpenActivityReports = 8
	// maxReportedClients keeps a report within one message.
	maxReportedClients = 8192
)

// activityRecorder samples a node's traffic and keeps the history of its load. It belongs to the loop.
type activityRecorder struct {
	loop    eventloop.Loop
	pageURL string
	// node is set by start.
	node *node.Node

	writes, deliveries *activity.Sampler
	openReportCount    int

	startTime, lastPointTime time.Duration
	// lastSaveLatency is the node's histogram at lastPointTime.
	lastSaveLatency latency.Histogram
	history         []activity.Point
	// sizes are the ranges of the last point, when the change log ended at sizesHead.
	sizes     []activity.RangeSize
	sizesHead record.Position
}

func newActivityRecorder(loop eventloop.Loop, pageURL string) *activityRecorder {
	r := &activityRecorder{loop: loop, pageURL: pageURL}
	getClientID := func(connection eventloop.Connection) uint64 { return r.node.GetClientID(connection) }
	r.writes, r.deliveries = activity.NewSampler(loop, getClientID), activity.NewSampler(loop, getClientID)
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
	r.deliveries.AdaptInterval()
	if now := r.loop.Now(); now-r.lastPointTime > activity.PointInterval-time.Second/2 {
		r.history = append(r.history[max(0, len(r.history)+1-activity.PointCount):], r.takePoint(now))
	}
}

func (r *activityRecorder) takePoint(now time.Duration) (point activity.Point) {
	total := r.node.GetReplica().GetStats().SaveLatency
	recent := total.Subtract(&r.lastSaveLatency)
	point.SavedWritesPerSecond, point.SaveP99 = float64(recent.GetCount())/(now-r.lastPointTime).Seconds(), recent.GetQuantileBound(0.99)
	r.lastSaveLatency, r.lastPointTime = total, now
	for connection := range r.node.Clients() {
		point.ReaderLag = max(point.ReaderLag, r.node.GetFeed().GetClientStats(connection).Lag)
	}
	if head := r.node.GetStore().GetHead(); head != r.sizesHead {
		r.sizesHead, r.sizes = head, nil
	}
	for _, status := range r.node.GetReplica().GetRangeStatuses() {
		if status.IsServing {
			point.Ranges = append(point.Ranges, r.measureRange(status.Range.Span))
		}
	}
	r.sizes = point.Ranges
	return point
}

// measureRange scans the slots of span, unless no key has changed since the last point.
func (r *activityRecorder) measureRange(span ring.Span) activity.RangeSize {
	if index := slices.IndexFunc(r.sizes, func(size activity.RangeSize) bool { return size.Span == span }); index >= 0 {
		return r.sizes[index]
	}
	size := activity.RangeSize{Span: span}
	r.node.GetStore().ScanSlotSummaries(span, func(_ ring.Slot, summary storage.SlotSummary, _ uint64) bool {
		size.KeyCount += int64(summary.KeyCount - summary.PurgeableCount)
		size.LiveBytes += summary.LiveBytes
		return true
	})
	return size
}

func (r *activityRecorder) listClients() (clients []activity.Client) {
	for connection, id := range r.node.Clients() {
		stats := r.node.GetFeed().GetClientStats(connection)
		client := activity.Client{
			ID: id, Writers: r.node.ListWriterNames(connection, activity.MaxWriterNames), Lag: stats.Lag,
			WatchedKeyCount: stats.WatchedKeyCount, WatchedPrefixCount: stats.WatchedPrefixCount, BacklogKeyCount: stats.BacklogKeyCount,
		}
		if socket, isSocket := connection.(interface{ GetRemoteAddress() string }); isSocket {
			client.Address = socket.GetRemoteAddress()
		}
		clients = append(clients, client)
	}
	return clients
}

// handleRequest copies the state on the loop, and aggregates and encodes it elsewhere.
func (r *activityRecorder) handleRequest(connection eventloop.Connection, request *wire.InspectActivity) {
	if r.openReportCount == maxOpenActivityReports {
		connection.Send(&wire.InspectActivityReply{Status: wire.StatusOverloaded})
		return
	}
	r.openReportCount++
	report := activity.Report{Node: r.node.GetID(), PageURL: r.pageURL, Clients: r.listClients(), History: slices.Clone(r.history)}
	writes, deliveries := r.writes.CopySamples(), r.deliveries.CopySamples()
	period, maxClientCount := min(activity.Window, r.loop.Now()-r.startTime), min(max(request.MaxClientCount, 0), maxReportedClients)
	var reply wire.InspectActivityReply
	r.loop.RunBlocking(func() {
		report.AddSamples(writes, deliveries, period, maxClientCount)
		var err error
		if reply.Report, err = json.Marshal(report); err != nil || len(reply.Report) >= wire.MaxMessageBytes/2 {
			reply = wire.InspectActivityReply{Status: wire.StatusOverloaded}
		}
	}, func() {
		r.openReportCount--
		connection.SendBulk(&reply)
	})
}
