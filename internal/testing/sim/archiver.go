package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// errWrongArchive reports an archive that breaks a promise which the history cannot show.
var errWrongArchive = errors.New("the archive is wrong")

// archive stands for the bucket: the result of applying every published difference in order.
type archive struct {
	cluster *cluster
	random  *rand.Rand
	// records keeps tombstones, and the zero header for an absent key.
	records map[string]record.Record
	// ttlDelays has the age that passes before the TTL of a record runs down.
	ttlDelays   map[string]time.Duration
	number      wire.CutNumber
	incarnation uint64
	// base has the stale slots and the age of the last cut, and missing the slots that no cut has copied.
	base           cut.Round
	missing        cut.Spans
	publishedCount int
	// cuts has the complete ones.
	cuts []history.Cut
	// savedCounters has, for each key and generation, the highest counter that any voter has saved.
	savedCounters map[keyVersion]uint64
	archivers     []*archiver
}

// archiver is a worker of ringkv archive run that takes itself for the coordinator.
type archiver struct {
	*archive
	process     *simnet.Process
	coordinator *cut.Coordinator
	// requestTimeout applies to the next round, and interval is the longest pause before it.
	requestTimeout, interval time.Duration
	// isDisturbed makes it stall its connections, fail rounds and restart. isStopped ends its rounds.
	isDisturbed, isStopped bool
	// budgetBytes, unless it is zero, limits the stale slots of every round.
	budgetBytes int64
}

// newArchive returns an empty archive with no archiver.
func newArchive(c *cluster) *archive {
	c.archive = &archive{
		cluster: c, random: rand.New(rand.NewPCG(c.settings.world.Seed, 3)),
		records: map[string]record.Record{}, ttlDelays: map[string]time.Duration{}, savedCounters: map[keyVersion]uint64{},
	}
	for _, m := range c.listMachines((*machine).isRunning) {
		for _, key := range c.settings.keys {
			c.archive.observeSaved(m, ring.HashKey(key))
		}
	}
	return c.archive
}

// startArchive starts one archiver, or sometimes two that compete.
func startArchive(c *cluster) *archive {
	a := newArchive(c)
	for range pickElement(a.random, 1, 1, 1, 2) {
		added := a.addArchiver()
		added.isDisturbed, added.interval = true, c.settings.operationInterval*pickElement[time.Duration](a.random, 1, 4, 16)
		added.runRounds()
	}
	return a
}

func (a *archive) addArchiver() *archiver {
	added := &archiver{
		archive: a, process: a.cluster.StartProcess(fmt.Sprint("archiver", len(a.archivers)+1)),
		requestTimeout: a.cluster.settings.node.Replica.RequestTimeout,
	}
	a.archivers = append(a.archivers, added)
	return added
}

// observeSaved follows each record that m saves in slot. a may be nil.
func (a *archive) observeSaved(m *machine, slot ring.Slot) {
	if a == nil || !m.isRunning() {
		return
	}
	m.node.GetStore().ScanSlot(slot, "", func(key string, state record.State) bool {
		generation := keyVersion{key, record.Version{Generation: state.Saved.Version.Generation}}
		a.savedCounters[generation] = max(a.savedCounters[generation], state.Saved.Version.Counter)
		return true
	})
}

func (w *archiver) runRounds() {
	w.runRound(func(error) {
		delay := drawDuration(w.random, 0, w.interval)
		if w.isDisturbed && w.random.IntN(32) == 0 {
			// It forgets its cut number, and the nodes may purge tombstones meanwhile.
			w.process.Kill()
			w.process, w.coordinator = w.cluster.StartProcess(w.process.GetAddress()), nil
			delay = drawDuration(w.random, 0, 4*w.cluster.settings.faultDuration)
		}
		w.process.After(delay, func() {
			if !w.isStopped {
				w.runRounds()
			}
		})
	})
}

// draft is one round. It implements cut.Consumer.
type draft struct {
	*archiver
	// base is the archive's records at the start, and records those with the changes so far.
	base, records            map[string]record.Record
	baseTTLDelays, ttlDelays map[string]time.Duration
	// position follows the last key that it has got.
	position wire.ScanPosition
	plan     cut.Plan
}

// runRound makes one attempt to publish a cut.
func (w *archiver) runRound(done func(error)) {
	c, current := w.cluster, w.cluster.ring
	if w.coordinator == nil || !w.coordinator.HasNodesOf(current) {
		w.closeCoordinator()
		w.coordinator = cut.NewCoordinator(cut.Config{
			Loop: w.process, Network: w.process, Ring: current, RequestTimeout: w.requestTimeout, StallTimeout: 2 * w.requestTimeout,
			PageKeyCount: pickElement(w.random, 1, 2, 64), MaxOpenPages: pickElement(w.random, 1, 32),
		})
	}
	for w.isDisturbed && w.random.IntN(2) == 0 {
		w.process.StallRandomConnection(drawDuration(w.random, 0, 4*c.settings.operationInterval))
	}
	next := &draft{archiver: w, base: w.records, records: maps.Clone(w.records), baseTTLDelays: w.ttlDelays, ttlDelays: maps.Clone(w.ttlDelays)}
	taken, cutCount, base, missing := history.Cut{Start: c.Now()}, w.publishedCount, w.base, w.missing
	endRound := func(err error) {
		c.logf("%s ends its round: %v", w.process.GetAddress(), err)
		if err != nil {
			c.counts[RepeatedRounds]++
		}
		done(err)
	}
	w.coordinator.MarkCut(w.number, w.incarnation != current.Incarnation, len(base.Stale) > 0, func(plan cut.Plan, err error) {
		c.logf("%s marked %+v: %v", w.process.GetAddress(), plan, err)
		if taken.End = c.Now(); err != nil {
			endRound(err)
			return
		}
		// The age stands still unless the nodes' clocks show more, as after a change of coordinator.
		plan.ContinueCopy(base, base.Age)
		budgetBytes := cmp.Or(w.budgetBytes, math.MaxInt64)
		if w.isDisturbed {
			budgetBytes = pickElement(w.random, 1, 1000, budgetBytes)
		}
		plan.Missing = missing
		next.startRound(plan)
		w.coordinator.ReadDifference(plan, cut.AllKeys, budgetBytes, next, func(skipped cut.Spans, err error) {
			w.coordinator.ReleaseCut()
			switch {
			case err != nil:
				w.closeCoordinator()
			case cutCount != w.publishedCount:
				err = errors.New("another archiver has published this cut")
			case w.isDisturbed && w.random.IntN(8) == 0:
				err = errors.New("the bucket has failed")
			default:
				w.ttlDelays = next.ttlDelays
				w.publishCut(plan, skipped, current, next.records, taken)
			}
			endRound(err)
		})
	})
}

func (w *archiver) closeCoordinator() {
	if w.coordinator != nil {
		w.coordinator.Close()
		w.coordinator = nil
	}
}

// startRound runs down the TTLs of the draft to the age of plan.
func (d *draft) startRound(plan cut.Plan) {
	d.plan = plan
	for key, archived := range d.records {
		if archived.Expiry.TTL > 0 {
			archived.Expiry.TTL = max(archived.Expiry.TTL-max(0, plan.Elapsed-d.ttlDelays[key]), 1)
			d.records[key], d.ttlDelays[key] = archived, max(0, d.ttlDelays[key]-plan.Elapsed)
		}
	}
}

// ListArchived implements cut.Consumer.
func (d *draft) ListArchived(interval wire.ScanInterval, done func(cut.Page)) {
	page := cut.Page{Interval: interval, TTLDelays: d.baseTTLDelays}
	for _, archived := range d.base {
		if position := wire.GetScanPosition(archived.Key); !cut.IsAbsent(&archived.Header) && position.Compare(interval.Start) >= 0 && position.Compare(interval.End) < 0 {
			page.Records = append(page.Records, archived)
		}
	}
	slices.SortFunc(page.Records, func(a, b record.Record) int { return wire.GetScanPosition(a.Key).Compare(wire.GetScanPosition(b.Key)) })
	if len(page.Records) > 1 && d.random.IntN(2) == 0 {
		page.Interval.End, page.Records = wire.GetScanPosition(page.Records[1].Key), page.Records[:1]
	}
	done(page)
}

// WriteChanges implements cut.Consumer. It is slow, so that faults and writes fall within a round.
func (d *draft) WriteChanges(page cut.Page, done func()) {
	for index, changed := range page.Records {
		position := wire.GetScanPosition(changed.Key)
		if position.Compare(d.position) < 0 {
			d.cluster.fail(fmt.Errorf("%w: key %q is repeated, or out of order", errWrongArchive, changed.Key))
		}
		changed.Expiry.TTL, d.ttlDelays[changed.Key] = d.plan.GetArchivedTTL(&page, index)
		d.records[changed.Key], d.position = changed, wire.ScanPosition{Slot: position.Slot, Key: position.Key + "\x00"}
	}
	d.process.After(drawDuration(d.random, 0, d.interval/4), done)
}

func (a *archive) publishCut(plan cut.Plan, skipped cut.Spans, source *ring.Ring, records map[string]record.Record, taken history.Cut) {
	c := a.cluster
	a.records, a.number, a.incarnation, a.publishedCount = records, plan.Number, source.Incarnation, a.publishedCount+1
	a.base, a.missing = plan.Round, plan.ListMissing(skipped)
	if a.base.Stale = skipped; len(a.cuts) > 0 && len(plan.ListResyncParts()) > 0 {
		c.counts[ArchiveResyncs]++
	}
	if len(skipped) > 0 {
		c.logf("published cut %v without %v", plan.Number, skipped)
		c.counts[IncompleteCuts]++
		return
	}
	taken.Records = map[string]history.CutRecord{}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		archived := records[key]
		value, err := record.DecompressValue(archived.Header, archived.Value)
		if err != nil {
			c.fail(fmt.Errorf("%w: key %q: %w", errWrongArchive, key, err))
		}
		if a.savedCounters[keyVersion{key, record.Version{Generation: archived.Version.Generation}}] < archived.Version.Counter {
			c.fail(fmt.Errorf("%w: no voter has saved version %v of key %q, or a later one of its generation", errWrongArchive, archived.Version, key))
		}
		taken.Records[key] = history.CutRecord{Content: history.Content{Found: archived.IsLive(), Value: string(value)}, Version: archived.Version}
	}
	if c.ring.Incarnation == source.Incarnation && c.ring.Recovery.IsHeld {
		c.fail(fmt.Errorf("%w: it has a cut of a recovered cluster before its resume", errWrongArchive))
	}
	c.logf("published cut %v: %v", plan.Number, taken.Records)
	c.counts[ArchivedCuts]++
	a.cuts = append(a.cuts, taken)
}

// endFaults leaves one archiver, undisturbed. Two can end each other's rounds for ever, where real workers have a lease.
func (a *archive) endFaults() {
	for index, w := range a.archivers {
		w.isDisturbed, w.isStopped = false, index > 0
	}
}

// checkCuts waits for one more cut, which must succeed once the faults have ended, and checks all so far.
func (a *archive) checkCuts() {
	cutCount := len(a.cuts)
	a.cluster.waitUntil("a cut of the archive", func() bool { return len(a.cuts) > cutCount })
	if err := a.cluster.history.CheckArchivedCuts(a.cuts); err != nil {
		a.cluster.fail(err)
	}
}

// checkFinalState requires a later cut to equal the voters, which have converged. That holds after a loss of data too.
func (a *archive) checkFinalState() {
	c := a.cluster
	isDifferent := func(key string) bool {
		state, _ := c.listVoters(key)[0].node.GetStore().Get(key)
		archived := a.records[key]
		return cut.IsAbsent(&state.Saved) != cut.IsAbsent(&archived.Header) ||
			!cut.IsAbsent(&state.Saved) && (state.Saved.Version != archived.Version || state.Saved.Checksum != archived.Checksum)
	}
	c.waitUntil("the archive to equal the voters", func() bool { return !slices.ContainsFunc(c.settings.keys, isDifferent) })
}
