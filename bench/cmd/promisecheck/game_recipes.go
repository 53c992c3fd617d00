package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/cmd/promisecheck/game"
	harness "github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/internal/localcluster"
	"github.com/helmsgate/ringkv/ringkvarchive"
)

// outageDuration exceeds maxTTLExcess, so that a TTL which counts an outage wrongly fails its check.
const outageDuration = 4 * time.Second

// recipes follow the manual. Each starts in a healthy cluster whose game runs. The programs that it leaves stopped start after the audit.
var recipes = map[string]func(*gameRun){
	"rescan":         func(r *gameRun) { r.instructPrograms(game.Instructions{IsRescan: true}) },
	"retire":         (*gameRun).retireZone,
	"adopt":          (*gameRun).adoptZone,
	"restore-player": func(r *gameRun) { r.restorePlayer(false) },
	"import-player":  func(r *gameRun) { r.restorePlayer(true) },
	"restore-all":    func(r *gameRun) { r.restoreAllKeys(false) },
	"import-all":     func(r *gameRun) { r.restoreAllKeys(true) },
	"promote":        (*gameRun).promoteStandby,
	"stop-cluster":   (*gameRun).stopCluster,
	"stop-workers":   (*gameRun).stopWorkers,
}

// restorePoint is a cut of the running game, and a backup from just before it.
type restorePoint struct {
	cutTime                time.Time
	records                map[string]game.Record
	state                  *game.State
	clusterID              uint64
	archiveURL, backupPath string
	// earlierState and earlierTimedKeys precede the backup, and endTime follows the cut.
	earlierState     *game.State
	earlierTimedKeys map[string]game.Record
	endTime          time.Time
	model            gameModel
	retirementCount  int
}

// readNewestCut checks the newest cut, with its TTLs.
func (r *gameRun) readNewestCut(earlierTimedKeys map[string]game.Record) *restorePoint {
	p := &restorePoint{earlierTimedKeys: earlierTimedKeys, model: r.model.postponeDeadlines(0), retirementCount: r.recipeCounts["retire"]}
	r.repeatUntilSuccess("snapshot", func(ctx context.Context) error {
		p.records = map[string]game.Record{}
		return r.cuts.visitBatches(ctx, "", p.records, func(batch ringkvarchive.Batch) { p.cutTime = batch.Time })
	})
	p.state, p.endTime = r.checkCut(p.cutTime, p.records, r.cuts.state), time.Now()
	r.checkTTLs("in the cut of "+p.cutTime.Format(time.RFC3339Nano), p.records, r.model.deadlines, earlierTimedKeys)
	return p
}

func (r *gameRun) addRestorePoint() {
	r.addTimedKeys()
	timedKeys, earlierState, backupPath := r.checkLiveTTLs(nil), r.cuts.state, r.formatPath("backup")
	if earlierState == nil {
		r.waitForCut(true)
		earlierState = r.cuts.state
	}
	r.repeatCommand("export", backupPath)
	r.waitForCut(true)
	p := r.readNewestCut(timedKeys)
	p.earlierState, p.clusterID, p.archiveURL, p.backupPath = earlierState, r.client.ClusterID(), r.cuts.url, backupPath
	r.points = append(r.points, p)
}

// pickRestorePoint prefers one with an outbox entry. It returns the command that restores it, and the oldest state that this may write.
func (r *gameRun) pickRestorePoint(isImport bool) (p *restorePoint, arguments []string, minState *game.State) {
	isEntry := func(key string) bool { return strings.HasPrefix(key, "outbox/") }
	for _, index := range r.random.Perm(len(r.points)) {
		if p = r.points[index]; slices.ContainsFunc(slices.Collect(maps.Keys(p.state.Pending)), isEntry) {
			break
		}
	}
	arguments, minState = []string{"restore", p.archiveURL, "--time", p.cutTime.Format(time.RFC3339Nano)}, p.state
	if isImport {
		arguments, minState = []string{"import", p.backupPath, "--exact"}, p.earlierState
	}
	// The point precedes a promotion.
	if p.clusterID != r.client.ClusterID() {
		arguments = append(arguments, "--from-cluster", fmt.Sprint(p.clusterID))
	}
	return p, arguments, minState
}

// checkRestoredState requires that state lies between minState and maxState.
func (r *gameRun) checkRestoredState(minState, state, maxState *game.State) {
	r.reportViolations("after the restore", append(minState.CheckSuccessor(state), state.CheckSuccessor(maxState)...)...)
}

// checkRestoredTTLs checks the long TTLs under prefix, which include boosts and receipts, against the cut of p.
func (r *gameRun) checkRestoredTTLs(p *restorePoint, prefix string, startTime time.Time) {
	deadlines := map[string]time.Time{}
	for key, record := range p.records {
		if strings.HasPrefix(key, prefix) && record.TTL > time.Hour {
			deadlines[key] = startTime.Add(record.TTL - maxTTLExcess)
		}
	}
	r.checkTTLs("after the restore", r.readRecords(slices.Collect(maps.Keys(deadlines))...), deadlines, p.records)
}

// restorePlayer rolls one player back while the zones run. From then on the checks expect exactly the difference between the two ledgers.
func (r *gameRun) restorePlayer(isImport bool) {
	p, arguments, minState := r.pickRestorePoint(isImport)
	address := game.FormatAddress(r.random.IntN(game.PlayerCount))
	r.repeatUntilSuccess("log out "+address, func(context.Context) error {
		r.instructPrograms(game.Instructions{BannedAddress: address})
		if owner := r.readRecords(address)[address].Owner; owner != "" {
			return fmt.Errorf("its owner is %s", owner)
		}
		return nil
	})
	// Once a zone has completed later instructions, it has logged all of the player's entries.
	r.instructPrograms(game.Instructions{BannedAddress: address})
	r.checkSavedEntries()
	previous, startTime := r.cuts.state.Players[address], time.Now()
	if isImport {
		arguments = append(arguments, "--released")
	}
	r.runRecipeCommand(append(arguments, "--prefix", address)...)

	selectPlayer := func(state *game.State) *game.State {
		return &game.State{Players: map[string]*game.Player{address: state.Players[address]}}
	}
	restored := r.readState(address)
	r.checkRestoredState(selectPlayer(minState), restored, selectPlayer(p.state))
	if !isImport {
		r.checkRestoredTTLs(p, address, startTime)
	}
	r.model.imbalance = r.model.imbalance.AddRestore(previous, restored.Players[address])
	r.model.imbalanceGold += restored.Players[address].Gold - previous.Gold
	r.waitForCut(false)
}

func (r *gameRun) restoreAllKeys(isImport bool) {
	p, arguments, minState := r.pickRestorePoint(isImport)
	r.stopPrograms([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[r.random.IntN(2)], r.programs...)
	r.checkSavedEntries()
	if p.retirementCount < r.recipeCounts["retire"] {
		arguments = append(arguments, "--force")
	}
	startTime := time.Now()
	r.runRecipeCommand(arguments...)

	r.model = p.model.postponeDeadlines(startTime.Sub(p.endTime))
	r.checkRestoredState(minState, r.readState(listStateKeys()...), p.state)
	r.checkLiveTTLs(p.earlierTimedKeys)
	if !isImport {
		r.checkRestoredTTLs(p, "", startTime)
	}
	r.waitForCut(false)
	r.startPrograms()
}

// killRandomZone tries to kill the zone while its outbox has an entry.
func (r *gameRun) killRandomZone() *gameProgram {
	zone := r.getZones()[r.random.IntN(len(r.getZones()))]
	// The last process has the writer.
	writer := zone.listProcesses()[len(zone.listProcesses())-1]
	for range 50 {
		requireNoError(writer.Pause())
		entries, _ := collectItems(r.client.Scan(context.Background(), "outbox/ringkv/entry/"))
		if slices.ContainsFunc(entries, func(entry ringkv.Item) bool { return entry.Owner == zone.writerName }) {
			r.recordFault("kill-with-outbox", zone.process)
			break
		}
		writer.Resume()
		time.Sleep(20 * time.Millisecond)
	}
	r.stopPrograms(syscall.SIGKILL, zone)
	return zone
}

func (r *gameRun) retireZone() {
	zone := r.killRandomZone()
	// Without --force, an attempt that runRecipeCommand kills would only have waited for the dead zone.
	r.runRecipeCommand("writer", "retire", "--force", zone.writerName)
	zone.writerName = r.createWriterName(zone.kind)
}

// adoptZone lets all other zones compete for a dead one.
func (r *gameRun) adoptZone() {
	zone := r.killRandomZone()
	r.repeatUntilSuccess("adopt "+zone.writerName, func(ctx context.Context) error {
		events, err := r.client.NewWriterWatch(zone.writerName).Poll(ctx)
		index := slices.IndexFunc(events, func(event ringkv.WriterEvent) bool { return event.Name == zone.writerName })
		if index < 0 {
			return errors.Join(errors.New("no event has the name"), err)
		}
		event := events[index]
		if event.State == ringkv.WriterAdopted {
			return nil
		}
		// An agent's name has no lease, and stays alive.
		if event.State != ringkv.WriterAlive || zone.hasAgent() {
			r.instructPrograms(game.Instructions{AdoptedName: event.Name, AdoptedEpoch: event.Epoch})
		}
		return fmt.Errorf("its last event is %+v", event)
	})
}

// promoteStandby loses the primary's region in the middle of the game. The promoted cluster gets an archive and a standby of its own.
func (r *gameRun) promoteStandby() {
	// A follower that a fault has restarted must have started before the promotion.
	r.repeatUntilSuccess("follow", func(ctx context.Context) error {
		marker, err := localcluster.RunCommand(ctx, r.binary, "get", "--raw", markerKey, r.standby.formatClusterFlag())
		if expected := r.cuts.records[markerKey].Value; err == nil && !bytes.Equal(marker, expected) {
			return fmt.Errorf("the standby has the marker %s, expected %s", marker, expected)
		}
		return err
	})
	r.close()
	r.stopPrograms(syscall.SIGKILL, r.programs...)
	requireNoError(r.client.Close())
	r.takeSavedEntries()
	r.cluster, r.standby = r.standby, nil
	r.repeatUntilSuccess("last cuts", func(ctx context.Context) error { return r.readCuts(ctx, true) })
	last := r.readNewestCut(nil)
	r.follower.ExpectExit()
	r.runRecipeCommand("promote")
	r.waitUntilHealthy()

	r.model = r.model.postponeDeadlines(-r.cuts.outageDuration)
	r.startServices()
	r.checkRestoredState(last.state, r.readState(listStateKeys()...), last.state)
	r.checkLiveTTLs(last.records)
	r.startPrograms()
}

// stopCluster kills all nodes for a time that no TTL may count.
func (r *gameRun) stopCluster() {
	for _, node := range r.getMembers() {
		r.stopNode(node, syscall.SIGKILL)
	}
	time.Sleep(outageDuration)
	r.model, r.cuts.outageDuration = r.model.postponeDeadlines(outageDuration), r.cuts.outageDuration+outageDuration
	for _, node := range r.getMembers() {
		r.startNode(node)
	}
	r.waitUntilHealthy()
	r.checkTTLsOfNextCut()
}

// stopWorkers stops the archive for a time that every TTL must count.
func (r *gameRun) stopWorkers() {
	for _, worker := range r.workers {
		harness.StopAll([]*harness.Process{worker.Process}, syscall.SIGTERM)
	}
	time.Sleep(outageDuration)
	for _, worker := range r.workers {
		requireNoError(worker.Start())
	}
	r.checkTTLsOfNextCut()
}

func (r *gameRun) checkTTLsOfNextCut() {
	timedKeys := r.checkLiveTTLs(nil)
	r.waitForCut(true)
	r.readNewestCut(timedKeys)
}
