package controller

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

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
