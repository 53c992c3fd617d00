package sim

import (
	"math/rand/v2"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// RunWithTicks is Run with clients that game loops poll. A tick is shorter than a real one, as the timeouts are.
func RunWithTicks(seed uint64, options Options) Result {
	drawn, random := drawSettings(seed), rand.New(rand.NewPCG(seed, 4))
	if drawn.tickInterval = pickElement(random, 2*millisecond, 5*millisecond); seed/7%4 == 0 {
		drawn.drawRelayTuning(random)
	}
	return runRandomScenario(drawn, options)
}

// gameLoop polls one client, and parks its process as transport.Loop does.
type gameLoop struct {
	cluster  *cluster
	process  *simnet.Process
	schedule *eventloop.TickSchedule
	interval time.Duration
	// stallShare of the ticks last up to 20 intervals. No poll happens before stalledUntil.
	stallShare   float64
	stalledUntil time.Duration
}

func (c *cluster) startGameLoop(process *simnet.Process, schedule *eventloop.TickSchedule, interval time.Duration) *gameLoop {
	started := &gameLoop{cluster: c, process: process, schedule: schedule, interval: interval}
	c.After(drawDuration(c.random, 0, interval), started.runTick)
	return started
}

func (g *gameLoop) runTick() {
	c := g.cluster
	if g.process.IsCrashed() {
		return
	}
	c.After(g.interval, g.runTick)
	if c.Now() < g.stalledUntil || g.process.IsPaused() {
		return
	}
	if c.random.Float64() < g.stallShare {
		g.stalledUntil = c.Now() + drawDuration(c.random, 0, 20*g.interval)
	}
	g.schedule.RecordPoll(g.process.Now(), g.interval)
	g.runBatch()
	c.After(g.schedule.GetResumeTime()-g.process.Now(), func() {
		// A drifting clock may be microseconds short of the time.
		if g.schedule.GetResumeTime() < g.process.Now()+100*microsecond {
			g.runBatch()
		}
	})
}

// runBatch lets the process handle what has waited, and then parks it if the schedule says so.
func (g *gameLoop) runBatch() {
	g.process.SetParked(false)
	g.cluster.After(2*g.cluster.Config.NetworkDelay.Maximum, func() { g.process.SetParked(g.schedule.EndBatch(g.process.Now(), false)) })
}
