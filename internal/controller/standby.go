package controller

import (
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// standbyWarningLag is the lag of a standby from which status warns.
const standbyWarningLag = time.Minute

// exchangeStandbyLag runs wire.ActionGetStandbyLag or wire.ActionReportStandbyLag. It needs no leader.
func (c *Controller) exchangeStandbyLag(command *wire.Command) wire.CommandReply {
	now := c.identity.GetProcessTime()
	if report := command.StandbyReport; command.Action == wire.ActionReportStandbyLag && report != nil && report.Reading.ProcessID == now.ProcessID {
		c.standbyLag = c.standbyLag.AddPoint(standbylag.Point{
			Sequence: report.Sequence, AppliedTime: now.Time, SourceTime: report.Reading.Time - report.SourceAge - clock.GetDurationError(report.SourceAge),
		})
	}
	return wire.CommandReply{IsDone: true, StandbyLag: &wire.StandbyLag{Time: now, Ages: c.standbyLag.ListAges(now.Time)}}
}

// GetStandbyLag returns how far the keys that a standby has saved may be behind its primary. It is at least standbylag.Unknown until a follower has reported.
func (c *Controller) GetStandbyLag() time.Duration { return c.standbyLag.GetLag(c.config.Loop.Now()) }

// describeStandby completes cluster.Standby. A standby that no follower has fed is in order.
func (l *leader) describeStandby(cluster *wire.ClusterStatus) {
	state, lag := l.term.GetState().DescribeStandby(), l.controller.GetStandbyLag()
	*cluster.Standby = wire.StandbyStatus{ArchiveURL: state.Progress.ArchiveURL, AppliedCut: state.Progress.AppliedSequence, HasFollower: state.HasFollower}
	if lag < standbylag.Unknown {
		cluster.Standby.Lag = lag
	}
	if state.Progress.ArchiveURL != "" && !state.HasFollower {
		cluster.Warnings = append(cluster.Warnings, "the standby has no follower: see the log of ringkv restore --follow")
	} else if cluster.Standby.Lag >= standbyWarningLag {
		cluster.Warnings = append(cluster.Warnings, fmt.Sprintf("the standby may be %v behind its primary: see ringkv archive status", lag.Round(time.Second)))
	}
}
