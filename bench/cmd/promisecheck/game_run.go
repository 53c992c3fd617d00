package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/cmd/promisecheck/game"
	harness "github.com/helmsgate/ringkv/bench/internal/server"
)

// stepTimeout bounds each step of the game that follows the faults. Such a step normally takes a second, so only a hang reaches it.
const stepTimeout = 3 * time.Minute

// gameRun plays the game of package game in rounds: faults, a restore point, one recipe of the manual, and an audit.
type gameRun struct {
	// injector has the primary cluster.
	*injector
	// host has the run's directory, and the processes that outlast a promotion.
	host   *cluster
	random *rand.Rand
	client *ringkv.Client

	standby  *cluster
	follower *process
	workers  []*process
	// programs has the zones, and last the shop.
	programs []*gameProgram

	cuts   *cutReader
	model  gameModel
	points []*restorePoint
	// sequence numbers instructions, markers, files and writer names.
	sequence                    int
	checkedCutCount, entryCount int
	recipeCounts                map[string]int
	// restartCounts counts the exits after which superviseProcesses has restarted each process.
	restartCounts map[*harness.Process]int
}

// runGame exits the program.
func runGame(host *cluster) {
	host.group = harness.NewGroup(harness.GroupConfig{Directory: host.directory, Environment: []string{"GOMAXPROCS=2"}})
	r := &gameRun{
		injector: &injector{counts: map[string]int{}}, host: host, random: rand.New(rand.NewPCG(host.seed, 20)),
		model: gameModel{deadlines: map[string]time.Time{}}, recipeCounts: map[string]int{}, restartCounts: map[*harness.Process]int{},
	}
	names := strings.Split(host.recipeNames, ",")
	for _, name := range names {
		if recipes[name] == nil {
			requireNoError(fmt.Errorf("-recipes has %q, expected some of %v", name, slices.Sorted(maps.Keys(recipes))))
		}
	}
	r.cluster = r.startCluster()
	r.createPrograms()
	r.startServices()
	r.createKeys()
	r.startPrograms()
	r.waitForCut(false)

	// Each recipe runs once before any runs again.
	var queue []string
	for endTime := time.Now().Add(host.duration); time.Now().Before(endTime); queue = queue[1:] {
		if len(queue) == 0 {
			queue = slices.Clone(names)
			r.random.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
		}
		r.playRound(queue[0])
	}
	for _, name := range names {
		if r.recipeCounts[name] == 0 {
			r.history.addViolation("coverage", "", "the recipe %s did not start within -duration %v", name, host.duration)
		}
	}
	for _, zone := range r.getZones() {
		if zone.savedEntriesOffset == 0 {
			r.history.addViolation("coverage", "", "the zone %s saved no commit", zone.address)
		}
	}
	r.exit()
}

func (r *gameRun) playRound(recipeName string) {
	r.history.addEvent("faults")
	r.instructPrograms(game.Instructions{})
	r.injectGameFaults()
	r.waitUntilHealthy()
	r.history.addEvent("restore point %d", len(r.points))
	r.addRestorePoint()
	r.history.addEvent("recipe %s", recipeName)
	r.recipeCounts[recipeName]++
	recipes[recipeName](r)
	r.history.addEvent("audit")
	r.auditGame()
	r.startPrograms()
}

// exit ends all processes, and prints the result.
func (r *gameRun) exit() {
	for _, c := range []*cluster{r.host, r.cluster, r.standby} {
		if c != nil {
			c.close()
		}
	}
	violations := r.history.violations
	fmt.Printf("game seed=%d zones=%s recipes=%v faults=%v checked-cuts=%d saved-entries=%d violations=%d\n",
		r.seed, r.zoneKinds, r.recipeCounts, r.counts, r.checkedCutCount, r.entryCount, len(violations))
	if len(violations) == 0 {
		requireNoError(os.RemoveAll(r.host.directory))
		os.Exit(0)
	}
	counts := map[string]int{}
	for _, v := range violations {
		if counts[v.Check]++; counts[v.Check] <= 3 {
			fmt.Printf("  %s %s: %s\n", v.Check, v.Key, v.Detail)
		}
	}
	fmt.Printf("  counts=%v logs, archives and backups: %s\n", counts, r.host.directory)
	if hasFailed(violations, r.isSafetyOnly) {
		os.Exit(1)
	}
	os.Exit(0)
}

// reportViolations ends the run at the first violation that fails it, since later checks would only repeat that.
func (r *gameRun) reportViolations(subject string, violations ...game.Violation) {
	for _, v := range violations {
		r.history.addViolation(v.Check, subject, "%s", v.Detail)
	}
	if hasFailed(r.history.violations, true) {
		r.exit()
	}
}

// repeatUntilSuccess ends the run if attempt still fails after stepTimeout, or if a process has ended by itself.
func (r *gameRun) repeatUntilSuccess(step string, attempt func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	for previousError := errors.New(""); ; time.Sleep(20 * time.Millisecond) {
		err := attempt(ctx)
		switch {
		case err == nil:
			return
		case ctx.Err() != nil:
			r.reportViolations(step, game.Violation{Check: "game-progress", Detail: fmt.Sprintf("no success in %v: %v; before that: %v", stepTimeout, err, previousError)})
		case !r.superviseProcesses():
			r.exit()
		case err.Error() != previousError.Error():
			r.history.addEvent("  %s: %.500v", step, err)
		}
		previousError = err
	}
}

// repeatCommand runs a command against the primary until it succeeds, as the manual says to do after an interruption.
func (r *gameRun) repeatCommand(arguments ...string) {
	r.history.addEvent("  ringkv %s", strings.Join(arguments, " "))
	r.repeatUntilSuccess(arguments[0], func(ctx context.Context) error { return r.runCommand(ctx, arguments...) })
}

// runRecipeCommand is repeatCommand. In a third of the calls it first kills one attempt, and in another third the primary's nodes have a fault meanwhile.
func (r *gameRun) runRecipeCommand(arguments ...string) {
	random := forkRandom(r.random)
	delay := getRandomDuration(random, []time.Duration{300 * time.Millisecond, 2 * time.Second}[random.IntN(2)])
	switch random.IntN(3) {
	case 0:
		ctx, cancel := context.WithTimeout(context.Background(), delay)
		defer cancel()
		err := r.runCommand(ctx, arguments...)
		r.history.addEvent("  ringkv %s, with a kill after %v: %.500v", arguments[0], delay, err)
		if err == nil {
			return
		}
		r.recordFault("command-kill")
	case 1:
		defer r.waitUntilHealthy()
		defer startTask(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, faultPeriod)
			defer cancel()
			if sleepUntilDone(ctx, delay) {
				r.injectProcessFault(ctx, random)
			}
		})()
	}
	r.repeatCommand(arguments...)
}

func (r *gameRun) waitUntilHealthy() { r.repeatCommand("status", "--wait") }

func (r *gameRun) getNextSequence() int {
	r.sequence++
	return r.sequence
}

// formatPath returns a new path in the run's directory.
func (r *gameRun) formatPath(name string) string {
	return filepath.Join(r.host.directory, fmt.Sprint(name, "-", r.getNextSequence()))
}

// createKeys creates the players, without an owner, and the shop's key.
func (r *gameRun) createKeys() {
	value, boost := game.NewPlayer().EncodeValues()
	for index := range game.PlayerCount {
		keys := game.ListPlayerKeys(game.FormatAddress(index))
		r.putUnownedKey(keys[0], value)
		r.putUnownedKey(keys[1], boost, ringkv.TTL(game.LongTTL))
	}
	r.putUnownedKey(game.OrdersKey, []byte("{}"))
}

func (r *gameRun) putUnownedKey(key string, value []byte, options ...ringkv.UpdateOption) {
	r.repeatUntilSuccess("update "+key, func(ctx context.Context) error {
		_, err := r.client.Update(ctx, key, func(ringkv.Item) ([]byte, error) { return value, nil }, options...)
		return err
	})
}
