// Package sim runs the production node, controller, writer and view code under a
// seeded network, disk and clock, and checks every promise. See docs/testing.md.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Options selects what a run logs. Logging does not change the run.
type Options struct {
	// Log receives faults, rings, calls and the nodes' logs.
	Log io.Writer
	// LogsMessages adds every delivered message.
	LogsMessages bool
}

// Result is the outcome of one seed.
type Result struct {
	// Err is a broken promise, a lack of progress or a panic.
	Err    error
	Counts Counts
	// TraceHash covers the time of every event and the bytes of every message.
	TraceHash uint64
}

// Run forms a cluster, applies the load and faults of seed, heals the cluster and
// checks the result. It is safe to call concurrently.
func Run(seed uint64, options Options) Result { return runRandomScenario(drawSettings(seed), options) }

func runRandomScenario(drawn settings, options Options) Result {
	seed := drawn.world.Seed
	// Three of four markets have a short retention, and one of four other seeds.
	if (seed%3 == 1) == (seed/30%4 != 0) {
		drawn.shortenRetention(drawn.faultDuration * time.Duration(1+seed/120%6))
	}
	// Two of seven seeds have an archive, and in some of those the change sets overflow.
	hasArchive := seed%7 < 2
	if seed%49 < 14 {
		drawn.node.ChangeSetBytes = 300
	}
	return runScenario(drawn, options, func(c *cluster) {
		c.settings.drawsConditions = c.random.IntN(2) == 0
		load := startWorkload(c)
		faults := startFaults(c, load)
		var accounts *ledger
		var trades *market
		var updates *updateChain
		var messages *messageExchange
		switch seed % 3 {
		case 0:
			accounts = startLedger(faults)
		case 1:
			trades = startMarket(faults)
		case 2:
			messages = startMessageExchange(c)
			updates = startUpdateChain(messages)
		}
		var backups *exporter
		if c.random.IntN(4) == 0 {
			backups = startExporter(c)
		}
		if hasArchive {
			startArchive(c)
		}
		// One of eleven seeds imports from another cluster, which makes the generations and epochs skip.
		if seed%11 == 5 {
			c.After(drawDuration(c.random, 0, c.settings.duration), func() {
				c.operator.runCommand(wire.Command{Action: wire.ActionSkipVersions, ClusterID: 2}, func(*wire.CommandReply) {})
			})
		}
		c.advanceTime(c.settings.duration)
		if load.isStopped, c.settings.drawsConditions = true, false; trades != nil {
			// Its calls mostly wait for each other, so it needs more time.
			c.advanceTime(3 * c.settings.duration)
			trades.isStopped = true
		}
		if updates != nil {
			updates.isStopped, messages.isStopped = true, true
		}
		if faults.stop(); hasArchive {
			c.archive.endFaults()
		}
		if backups != nil {
			backups.finishBackups()
			if accounts != nil {
				accounts.checkCuts(backups.cuts)
			}
		}
		if hasArchive {
			if c.archive.checkCuts(); accounts != nil {
				accounts.checkCuts(c.archive.cuts)
			}
		}
		switch choice := c.random.IntN(32); {
		case choice < 4:
			faults.checkAvailability()
		case choice == 4 && c.settings.allowsVoterChanges():
			if accounts != nil && accounts.violation != nil {
				c.fail(accounts.violation)
			}
			faults.loseQuorum()
		case choice >= 24 && c.settings.nodeCount > ring.ReplicaCount:
			faults.checkPlannedMove()
		}
		if accounts != nil {
			accounts.checkConvergence(faults.hasEnded)
		} else {
			c.checkConvergence(faults.hasEnded)
		}
		if updates != nil {
			if backups != nil {
				messages.checkCuts(backups.cuts)
			}
			if hasArchive {
				messages.checkCuts(c.archive.cuts)
			}
			updates.checkFinalValue()
			messages.checkDelivery()
		}
		if hasArchive {
			c.archive.checkFinalState()
		}
	})
}

// runScenario passes a healthy cluster to scenario.
func runScenario(drawn settings, options Options, scenario func(*cluster)) (result Result) {
	c := newCluster(drawn, options)
	// A node's clock may be fast.
	c.history.Retention = cmp.Or(drawn.node.Storage.TombstoneRetention, record.MinTombstoneRetention) * 99 / 100
	defer func() {
		if cause := recover(); cause != nil {
			c.err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
		for _, m := range c.machines {
			if m.isRunning() {
				c.counts.addNode(m.node)
			}
		}
		for _, cl := range c.clients {
			if cl.relays != nil {
				c.counts[RelayChanges] += cl.relays.GetStats().ChangeCount
			}
		}
		c.counts.addHistory(&c.history)
		c.counts[Events], c.counts[SimulatedMilliseconds] = c.GetEventCount(), uint64(c.Now().Milliseconds())
		result = Result{Err: c.err, Counts: c.counts, TraceHash: c.GetTraceHash()}
	}()
	c.logf("settings: %+v", drawn)
	if c.form(); c.err == nil {
		c.addRelays()
		scenario(c)
	}
	return result
}
