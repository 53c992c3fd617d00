package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// firstLagReportDelay doubles up to wire.LagReportInterval, so that a process that hangs soon after its start is known.
const firstLagReportDelay = wire.LagReportInterval / 16

// lagReporter tells a few nodes the lag of the client's views, for operators. No node can infer it: a view
// without a source has no stream anywhere.
type lagReporter struct {
	reader    *Reader
	task      *eventloop.Task
	delay     time.Duration
	receivers []ring.NodeID
}

func newLagReporter(reader *Reader) *lagReporter {
	l := &lagReporter{reader: reader, delay: firstLagReportDelay}
	l.task = eventloop.NewTask(reader.loop, l.sendReports)
	return l
}

func (l *lagReporter) scheduleReport() { l.task.RunAt(l.reader.loop.Now() + l.delay) }

func (l *lagReporter) sendReports() {
	connections, previous := l.reader.session, l.receivers
	if l.receivers = nil; len(l.reader.views) > 0 {
		l.receivers = l.chooseReceivers()
		l.delay = min(2*l.delay, wire.LagReportInterval)
		l.scheduleReport()
	}
	report := &wire.LagReport{Receivers: l.receivers, Process: l.reader.config.Process}
	for _, v := range l.reader.views {
		report.Lag = max(report.Lag, v.getLoadedLag(clock.ComputeAge))
	}
	for _, id := range l.receivers {
		connections.Send(id, report)
	}
	for _, id := range previous {
		if !slices.Contains(l.receivers, id) && connections.IsConnected(id) {
			connections.Send(id, &wire.LagReport{})
		}
	}
}

// chooseReceivers prefers connected nodes that are not suspected. It dials another node only if it finds none of those.
func (l *lagReporter) chooseReceivers() []ring.NodeID {
	connections := l.reader.session
	current := connections.GetRing()
	if current == nil {
		return nil
	}
	var trusted, suspected []ring.NodeID
	var unconnected ring.NodeID
	for offset := 0; offset < len(current.Nodes) && len(trusted) < wire.MaxLagReceivers; offset++ {
		switch member := &current.Nodes[(l.reader.router.GetSeed()+uint64(offset))%uint64(len(current.Nodes))]; {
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
	if len(trusted) == 0 && l.delay == wire.LagReportInterval && unconnected != 0 {
		connections.Connect(unconnected)
	}
	receivers := slices.Concat(trusted, suspected)
	return receivers[:min(len(receivers), wire.MaxLagReceivers)]
}
