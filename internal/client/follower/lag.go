package follower

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Observation says that the archive had no cut after NewestSequence at the loop time Time.
//
// A round begins only once the previous cut is published, and its cut has every write that was saved before. So cut NewestSequence+2
// has every write that the primary saved before Time. The round of cut NewestSequence+1 may have begun long before.
type Observation struct {
	NewestSequence uint64
	Time           time.Duration
}

// lagReporter tells every node how recent the saved cut is. It states that relative to a reading of the node's own clock, so that no delay of a message can lower the lag.
type lagReporter struct {
	config Config
	// observations holds those that no saved cut has used yet.
	observations []Observation
	// sequence is the last saved cut that has every write before sourceTime, or zero.
	sequence   uint64
	sourceTime time.Duration
	nodes      map[ring.NodeID]*nodeReading
	timer      eventloop.Timer
}

// nodeReading is the last reading of a node's clock, which precedes the loop time arrivalTime.
type nodeReading struct {
	reading     wire.ProcessTime
	arrivalTime time.Duration
	isAwaited   bool
}

func startLagReporter(config Config) *lagReporter {
	r := &lagReporter{config: config}
	r.sendReports()
	return r
}

func (r *lagReporter) stop() { r.timer.Stop() }

func (r *lagReporter) addObservations(observations []Observation) {
	// While the follower is far behind, hundreds of cuts share one.
	for _, added := range observations {
		if count := len(r.observations); count == 0 || r.observations[count-1] != added {
			r.observations = append(r.observations, added)
		}
	}
}

// handleAppliedCut follows the save of all records of the cut with sequence.
func (r *lagReporter) handleAppliedCut(sequence uint64) {
	for ; len(r.observations) > 0 && r.observations[0].NewestSequence+2 <= sequence; r.observations = r.observations[1:] {
		r.sequence, r.sourceTime = sequence, r.observations[0].Time
	}
	r.stop()
	r.sendReports()
}

// sendReports repeats itself, for the nodes that have restarted or were unreachable.
func (r *lagReporter) sendReports() {
	loop, previous := r.config.Loop, r.nodes
	r.nodes = map[ring.NodeID]*nodeReading{}
	for _, member := range r.config.Core.Session.GetRing().Nodes {
		node := previous[member.ID]
		if node == nil {
			node = new(nodeReading)
		}
		if r.nodes[member.ID] = node; node.isAwaited || !member.State.IsRunning() {
			continue
		}
		command := wire.Command{Action: wire.ActionReportStandbyLag}
		if node.isAwaited = true; r.sequence > 0 {
			command.StandbyReport = &wire.StandbyReport{Sequence: r.sequence, Reading: node.reading, SourceAge: node.arrivalTime - r.sourceTime}
		}
		r.config.Core.Control.RunCommandAt(member.ID, command, r.config.Lease, func(reply *wire.CommandReply, err error) {
			if node.isAwaited = false; err == nil && reply.StandbyLag != nil {
				node.reading, node.arrivalTime = reply.StandbyLag.Time, loop.Now()
			}
		})
	}
	r.timer = loop.After(r.config.Lease/pollsPerLease, r.sendReports)
}
