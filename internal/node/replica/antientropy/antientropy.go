// Package antientropy keeps a node's ranges identical to its neighbors' copies.
//
// The node pulls each neighbor's change log from a cursor (stream.go), fetches the values
// that it lacks (batch.go) and merges them (merge.go), and serves the same to its
// neighbors (source.go). Without a cursor it compares digests (resync), after a bulk transfer
// (transfer.go) if the difference is large. A full node takes only deletes (reclaim.go). This repairs whatever the write path missed, copies ranges to
// learners, and gives the full pulls that barriers and purges rely on.
package antientropy

import (
	"log/slog"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// WritePath is what an Engine needs of paxos.Voter.
type WritePath interface {
	Subscribe(pulled *role.Range, neighbor *peer.Peer)
	SendPosition(neighbor *peer.Peer)
	ListHeldRuns(current *role.Range) []wire.ProposalRun
	FindCoveringRun(entry uint64, runs []wire.ProposalRun) (runIndex int, proposalID uint64)
	ListDurableRuns(current *role.Range) []wire.ProposalRun
	HandleDurableRuns(current *role.Range, runs []wire.ProposalRun)
	HasClientWrites() bool
	GetSaveLatency() *latency.Histogram
}

// Config holds an Engine's environment and tuning. See replica.Config.
type Config struct {
	Node      *role.Node
	WritePath WritePath
	Logger    *slog.Logger
	// OnCaughtUp reports that a range has caught up in its epoch.
	OnCaughtUp func()
	// OnRestored reports a change in the result of IsRestored or HasPulledPrevious.
	OnRestored func()
	// OnSourceChange reports that a learner follows another neighbor.
	OnSourceChange func()

	TickInterval, ActivePullInterval, IdlePullInterval time.Duration
	RequestTimeout, PurgeDelay, ComparisonInterval     time.Duration
	BatchKeyCount                                      int
}

// Stats holds counters since the start of the process, and one gauge.
type Stats struct {
	// Resyncs counts the resyncs begun because a cursor was missing or lost.
	Resyncs uint64
	// Transfers counts the bulk transfers that those resyncs began.
	Transfers uint64
	// ResyncedBytes and FetchedBytes count the value bytes fetched by resyncs and after pulls.
	ResyncedBytes, FetchedBytes uint64
	// DroppedKeys counts the keys that one-way resyncs removed.
	DroppedKeys uint64
	Purges      uint64
	// RepairedValues counts the corrupt values replaced from a neighbor.
	RepairedValues uint64
	// CorruptValues is the number of those that await their repair now.
	CorruptValues int
	// TranslatedCursors counts the cursors adopted from a copy's source.
	TranslatedCursors uint64
	// MaxCursorDistance is the most entries by which a cursor trails a neighbor's log.
	MaxCursorDistance uint64
}

// Engine follows and serves change logs, for all ranges of a node.
type Engine struct {
	config Config
	node   *role.Node
	loop   eventloop.Loop
	store  *storage.Store
	stats  Stats

	ranges []*rangeState
	// incarnation is copied from the last ring, if hasRing.
	incarnation uint64
	hasRing     bool
	repairs     repairQueue
	// savedProgress is the encoding last stored by SaveProgress.
	savedProgress           []byte
	nextPull, nextSlowCheck time.Duration

	// listedKeys and listedStates are the memory of the last PullReply.
	listedKeys   map[string]bool
	listedStates []wire.KeyState

	purge       purgeSweep
	unsentKeys  resync.UnsentKeys
	resumeHints resumeHints
	pacer       pacer
	window      syncWindow
	exports     exportQueue
	// baseline is the usual latency of the writes that this node originates. writeSlowdown is its last result.
	baseline      latency.Baseline
	writeSlowdown int
}

// rangeState is the state of anti-entropy for one range epoch.
type rangeState struct {
	*role.Range
	// streams has one element for each other voter or, on a learner, for its source.
	// The incoming voter of a swap also has one for the outgoing voter, as has any other voter until EndRestoration, or after StartRelay.
	streams []*stream
	// isCaughtUp says that every stream, or two of three, was fully pulled in this epoch, durably.
	isCaughtUp bool
	// wasCaughtUp stays set when a learner starts over.
	wasCaughtUp bool
	resyncCount int
	copiedBytes int64
	// translatedCursors holds a learner's source's cursors, as of its last full pull.
	translatedCursors []wire.Cursor
	// pullPages holds the last page sent to each neighbor that has not fully pulled this node's log.
	pullPages map[ring.NodeID]pullPage
	// backlogDeadline ends the wait of CheckPullBacklog for the neighbors.
	backlogDeadline time.Duration
	// scans serves the neighbors' transfers.
	scans  map[ring.NodeID]*sourceScan
	growth logGrowth
	// unreadable has, for each key with a value that a sole voter could not read, the learners that lack it.
	unreadable map[string][]ring.NodeID

	purge          purgeLimit
	nextComparison time.Duration
}

// RangeProgress describes how far a range has followed its sources.
type RangeProgress struct {
	// IsCaughtUp says that every source was fully pulled in this epoch, durably. In a swap, the incoming
	// voter needs any two of the previous voters, and each voter that stays needs the other.
	// The range must also have adopted its sources' deadlines: see awaitsTimers.
	IsCaughtUp bool
	// WasCaughtUp says that those pulls have once been durable in this epoch. A learner may since have lost its source or its cursor.
	WasCaughtUp bool
	// LastFullPull is the start of the last full pull of any source, or zero.
	LastFullPull time.Duration
	CopiedBytes  int64
}

// New returns an Engine with no range.
func New(config Config) *Engine {
	e := &Engine{config: config, node: config.Node, loop: config.Node.Loop, store: config.Node.Store, listedKeys: map[string]bool{}}
	e.repairs.versions = map[string]record.Version{}
	e.pacer = pacer{loop: e.loop, onReady: e.advanceTransfers, rate: initialRate, typicalCost: pacedChunkBytes}
	e.exports.pacer = pacer{loop: e.loop, onReady: e.startExportReads}
	e.store.DeleteMetadata(legacyLogEpochsName)
	return e
}

// GetStats returns the current counters.
func (e *Engine) GetStats() Stats {
	stats := e.stats
	stats.CorruptValues = len(e.repairs.versions)
	for _, state := range e.ranges {
		for _, s := range state.streams {
			if head := s.peer.Witness.Position.Entry; head > s.cursor.Entry {
				stats.MaxCursorDistance = max(stats.MaxCursorDistance, head-s.cursor.Entry)
			}
		}
	}
	return stats
}

// GetProgress returns the progress of one of the node's ranges.
func (e *Engine) GetProgress(current *role.Range) RangeProgress {
	state := role.FindEpoch(e.ranges, current.Epoch)
	return RangeProgress{
		IsCaughtUp: state.isCaughtUp && !e.awaitsTimers(state), WasCaughtUp: state.wasCaughtUp,
		LastFullPull: state.getLastFullPull(), CopiedBytes: state.copiedBytes,
	}
}

func (state *rangeState) getLastFullPull() (start time.Duration) {
	for _, s := range state.streams {
		start = max(start, s.fullPull.Time)
	}
	return start
}

// HasPulledPrevious reports whether the incoming voter of a swap has fully pulled a quorum of the previous voters in this epoch.
func (e *Engine) HasPulledPrevious(current *role.Range) bool {
	return role.FindEpoch(e.ranges, current.Epoch).countPulledStreams() >= ring.QuorumSize
}

func (state *rangeState) countPulledStreams() (count int) {
	for _, s := range state.streams {
		if s.fullPull.Time != 0 {
			count++
		}
	}
	return count
}

// RequestPulls makes a pull due on each stream of one of the node's ranges.
func (e *Engine) RequestPulls(current *role.Range) {
	for _, s := range role.FindEpoch(e.ranges, current.Epoch).streams {
		s.isPullDue = true
	}
}

// IsFollowing reports whether the node follows the log of neighbor, in any range.
func (e *Engine) IsFollowing(neighbor *peer.Peer) bool {
	return slices.ContainsFunc(e.ranges, func(state *rangeState) bool { return state.findStream(neighbor) != nil })
}

// HandleRanges adopts the ranges of the node. The caller must then call SaveProgress.
func (e *Engine) HandleRanges() {
	stored, previous := progress{}, e.ranges
	if !e.hasRing {
		stored = e.loadProgress()
	} else if e.incarnation == e.node.Ring.Incarnation {
		stored = describeProgress(previous, nil)
	}
	for _, cursor := range stored.Cursors {
		if !e.hasRing {
			e.resumeHints.addHint(ring.Span{First: cursor.First, Last: cursor.Last}, cursor.Node, resumePoint{changedAfter: record.Position(cursor.Position)})
		}
	}
	for _, state := range previous {
		if !slices.Contains(e.node.Ranges, state.Range) {
			e.resumeHints.addRange(state)
			state.stopScans(func(ring.NodeID, *sourceScan) bool { return true })
		}
	}
	e.hasRing, e.incarnation = true, e.node.Ring.Incarnation
	role.UpdateStates(&e.ranges, e.node.Ranges, func(current *role.Range) *rangeState { return e.createRange(current, stored, previous) })
	for _, state := range e.ranges {
		// A removal ends within its epoch.
		if state.FindOutgoing() == 0 {
			e.EndRestoration(state.Range)
		}
	}
	if !slices.ContainsFunc(e.ranges, (*rangeState).expectsCopy) {
		e.unsentKeys = resync.UnsentKeys{}
	}
	for _, witness := range stored.Witnesses {
		if neighbor := e.node.Peers.Find(witness.Node); neighbor != nil {
			neighbor.Witness = wire.Witness{DiskID: witness.DiskID, Position: record.Position(witness.Position)}
		}
	}
}

// expectsCopy reports whether a node that is no voter may come to compare its keys with the range.
func (state *rangeState) expectsCopy() bool {
	return len(state.Voters) < ring.ReplicaCount || len(state.Learners) > 0
}

// rememberUnsentKey lets such a node find the state of key without a scan of its slot.
func (e *Engine) rememberUnsentKey(key string) {
	if slot := ring.HashKey(key); role.FindSlot(e.ranges, slot).expectsCopy() {
		e.unsentKeys.AddKey(key, slot, e.store.GetKeyCount())
	}
}

func (e *Engine) createRange(current *role.Range, stored progress, previousRanges []*rangeState) *rangeState {
	state := &rangeState{Range: current, pullPages: map[ring.NodeID]pullPage{}, scans: map[ring.NodeID]*sourceScan{}, unreadable: map[string][]ring.NodeID{}}
	state.nextComparison = e.loop.Now() + eventloop.DrawDuration(e.loop, e.config.ComparisonInterval/2, e.config.ComparisonInterval)
	if !current.IsVoter && !current.IsOutgoing && len(current.Voters) > 0 {
		state.streams = []*stream{e.createStream(state, e.chooseSource(current.Range, previousRanges), record.Position{})}
	}
	sources := current.OtherVoters
	if outgoing := current.FindOutgoing(); current.IsIncoming || current.IsVoter && current.Trust != role.TrustFull && outgoing != 0 {
		sources = append(slices.Clip(sources), e.node.Peers.FindOrCreate(outgoing))
	}
	for _, neighbor := range sources {
		cursor, isTranslated := stored.findCursor(current.Span, neighbor.ID)
		if isTranslated {
			e.stats.TranslatedCursors++
		}
		state.streams = append(state.streams, e.createStream(state, neighbor.ID, cursor))
	}
	return state
}

// chooseSource keeps the source of the range's last epoch. Otherwise it returns a random one of the
// voters from which this node copies the fewest ranges. It avoids the voters that are down.
func (e *Engine) chooseSource(current *ring.Range, previousRanges []*rangeState) ring.NodeID {
	voters := slices.DeleteFunc(slices.Clone(current.Voters), func(id ring.NodeID) bool { return !e.node.Ring.FindNode(id).State.IsRunning() })
	if len(voters) == 0 {
		voters = current.Voters
	}
	previous := role.FindSlot(previousRanges, current.First)
	if previous != nil && !previous.IsVoter && len(previous.streams) > 0 && slices.Contains(voters, previous.streams[0].peer.ID) {
		return previous.streams[0].peer.ID
	}
	ranges := slices.Concat(e.ranges, previousRanges)
	countCopies := func(id ring.NodeID) (count int) {
		for index, state := range ranges {
			if !state.IsVoter && !state.isCaughtUp && slices.Index(ranges, state) == index && state.findStream(e.node.Peers.Find(id)) != nil {
				count++
			}
		}
		return count
	}
	first := e.loop.Random().IntN(len(voters))
	return slices.MinFunc(slices.Concat(voters[first:], voters[:first]), func(a, b ring.NodeID) int { return countCopies(a) - countCopies(b) })
}

// HandleDisconnect ends the batches that waited for neighbor.
func (e *Engine) HandleDisconnect(neighbor *peer.Peer) {
	for _, state := range e.ranges {
		delete(state.pullPages, neighbor.ID)
		state.stopScans(func(id ring.NodeID, _ *sourceScan) bool { return id == neighbor.ID })
		if s := state.findStream(neighbor); s != nil {
			s.resetConnectionState()
		}
	}
}

// HandleActivity shortens the wait for the next pull of a node that was idle.
func (e *Engine) HandleActivity(now time.Duration) {
	e.nextPull = min(e.nextPull, now+e.config.ActivePullInterval)
}

// HandleWaiter starts the pulls that a new barrier request of current needs.
func (e *Engine) HandleWaiter(current *role.Range) {
	if state := role.FindEpoch(e.ranges, current.Epoch); state != nil {
		for _, s := range state.streams {
			e.advanceStream(s)
		}
	}
}

// HandleTick starts the work that is due. The next pulls follow after pullInterval.
func (e *Engine) HandleTick(now, pullInterval time.Duration) {
	isPullDue := now >= e.nextPull
	if isPullDue {
		e.nextPull = now + pullInterval - e.config.TickInterval/2
	}
	for _, state := range e.ranges {
		e.replaceSilentSource(state, now)
		for _, s := range state.streams {
			s.isPullDue = s.isPullDue || isPullDue
			e.startReclaimIfDue(s, now)
			e.advanceStream(s)
		}
		e.syncTimers(state, now)
	}
	e.purgeTombstones(now)
	if now >= e.nextSlowCheck {
		e.nextSlowCheck = now + e.config.IdlePullInterval - e.config.TickInterval/2
		e.SaveProgress()
		e.repairValues()
		e.startDueComparisons(now)
		e.stopIdleScans(now)
		e.adjustPacing()
	}
}

// findStream returns the stream from neighbor, or nil.
func (state *rangeState) findStream(neighbor *peer.Peer) *stream {
	for _, s := range state.streams {
		if s.peer == neighbor {
			return s
		}
	}
	return nil
}
