package lag

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// firstLagReportDelay doubles up to wire.LagReportInterval, so that a process that hangs soon after its start is known.
const firstLagReportDelay = wire.LagReportInterval / 16

// ReporterConfig configures a Reporter.
type ReporterConfig struct {
	Loop    eventloop.Loop
	Session *session.Session
	Router  *router.Router
	// Process is wire.LagReport.Process.
	Process string
	// GetOldestWatermark returns the lowest watermark of all views, and whether the client has a view.
	GetOldestWatermark func() (oldest time.Duration, hasViews bool)
}

// Reporter tells a few nodes the lag of the client's views, for operators. No node can infer it: a view
// without a source has no stream anywhere. Call every method on the loop.
type Reporter struct {
	config    ReporterConfig
	task      *eventloop.Task
	delay     time.Duration
	receivers []ring.NodeID
}

// NewReporter returns a Reporter that waits for ScheduleReport.
func NewReporter(config ReporterConfig) *Reporter {
	r := &Reporter{config: config, delay: firstLagReportDelay}
	r.task = eventloop.NewTask(config.Loop, r.sendReports)
	return r
}

// ScheduleReport follows the creation of a view. Reports then repeat until the last view has closed.
func (r *Reporter) ScheduleReport() { r.task.RunAt(r.config.Loop.Now() + r.delay) }

// Stop ends the reports.
func (r *Reporter) Stop() { r.task.Stop() }

func (r *Reporter) sendReports() {
	connections, previous := r.config.Session, r.receivers
	oldest, hasViews := r.config.GetOldestWatermark()
	if r.receivers = nil; hasViews {
		r.receivers = r.chooseReceivers()
		r.delay = min(2*r.delay, wire.LagReportInterval)
		r.ScheduleReport()
	}
	report := &wire.LagReport{Receivers: r.receivers, Process: r.config.Process}
	if oldest != NoWatermark {
		report.Lag = clock.ComputeAge(oldest, r.config.Loop.Now())
	}
	for _, id := range r.receivers {
		connections.Send(id, report)
	}
	for _, id := range previous {
		if !slices.Contains(r.receivers, id) && connections.IsConnected(id) {
			connections.Send(id, &wire.LagReport{})
		}
	}
}

// chooseReceivers prefers connected nodes that are not suspected. It dials another node only if it finds none of those.
func (r *Reporter) chooseReceivers() []ring.NodeID {
	connections := r.config.Session
	current := connections.GetRing()
	if current == nil {
		return nil
	}
	var trusted, suspected []ring.NodeID
	var unconnected ring.NodeID
	for offset := 0; offset < len(current.Nodes) && len(trusted) < wire.MaxLagReceivers; offset++ {
		switch member := &current.Nodes[(r.config.Router.GetSeed()+uint64(offset))%uint64(len(current.Nodes))]; {
		case !connections.IsConnected(member.ID):
			if member.State.IsRunning() && !connections.IsSuspected(member.ID) {
				unconnected = member.ID
			}
		case connections.IsSuspected(member.ID):
			suspected = append(suspected, member.ID)
		default:
			trusted = append(trusted, member.ID)
		}
	}
	if len(trusted) == 0 && r.delay == wire.LagReportInterval && unconnected != 0 {
		connections.Connect(unconnected)
	}
	receivers := slices.Concat(trusted, suspected)
	return receivers[:min(len(receivers), wire.MaxLagReceivers)]
}
