package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/cmd/promisecheck/game"
	harness "github.com/helmsgate/ringkv/bench/internal/server"
)

// gameProgramArgument, followed by a game.Config in JSON, makes this binary a zone or the shop.
const gameProgramArgument = "game-program"

// faultPeriod is the time of a round in which faults begin. Faults of nodes and relays end with it.
const faultPeriod = 3 * time.Second

// gameProgram is a zone or the shop.
type gameProgram struct {
	*process
	kind, writerName string
	// server is the zone's agent or library_host, or nil.
	server    *process
	isRunning bool
	// savedEntriesOffset ends the checked lines of game.SavedEntriesFile.
	savedEntriesOffset int
}

func (p *gameProgram) hasAgent() bool { return p.server != nil && p.kind != game.KindC }

func (p *gameProgram) listProcesses() []*harness.Process {
	if p.server == nil {
		return []*harness.Process{p.Process}
	}
	return []*harness.Process{p.Process, p.server.Process}
}

func runGameProgram(encodedConfig string) {
	var config game.Config
	requireNoError(json.Unmarshal([]byte(encodedConfig), &config))
	requireNoError(game.RunProgram(config))
}

func (c *cluster) addAuxiliary(name string) *process {
	created, err := c.group.AddAuxiliary(name + "-")
	requireNoError(err)
	return &process{Process: created, address: filepath.Base(created.Directory)}
}

func (c *cluster) formatClusterFlag() string {
	return "--cluster=" + strings.Join(c.getAddresses(), ",")
}

func (r *gameRun) startCluster(initFlags ...string) *cluster {
	c := &cluster{options: r.host.options, history: r.host.history, directory: r.formatPath("cluster")}
	c.startNodes(initFlags...)
	return c
}

// startServices gives the primary its relays, a new archive with two workers, and a standby if a recipe needs one.
func (r *gameRun) startServices() {
	r.startRelays()
	r.repeatUntilSuccess("connect", func(ctx context.Context) (err error) {
		r.client, err = ringkv.Connect(ctx, getClientConfig(r.getAddresses()))
		return err
	})
	r.cuts, r.workers = &cutReader{url: r.formatPath("archive")}, nil
	requireNoError(os.Mkdir(r.cuts.url, 0o700))
	for range 2 {
		worker := r.addAuxiliary("worker")
		worker.Command = []string{r.binary, "archive", "run", r.cuts.url, "--interval", "100ms", r.formatClusterFlag()}
		requireNoError(worker.Start())
		r.workers = append(r.workers, worker)
	}
	if strings.Contains(r.recipeNames, "promote") {
		r.standby = r.startCluster("--standby")
		r.repeatUntilSuccess("first cut", func(ctx context.Context) error { return r.readCuts(ctx, false) })
		r.follower = r.standby.addAuxiliary("follower")
		r.follower.Command = []string{r.binary, "restore", r.cuts.url, "--follow", r.standby.formatClusterFlag()}
		requireNoError(r.follower.Start())
	}
}

func (r *gameRun) createPrograms() {
	for _, kind := range append(strings.Split(r.zoneKinds, ","), game.KindShop) {
		p := &gameProgram{process: r.host.addAuxiliary(kind), kind: kind, writerName: r.createWriterName(kind)}
		if kind != game.KindGo && kind != game.KindShop {
			p.server = r.host.addAuxiliary(kind + "-server")
		}
		r.programs = append(r.programs, p)
	}
}

func (r *gameRun) createWriterName(kind string) string {
	return fmt.Sprint("zone-", kind, "-", r.getNextSequence())
}

func (r *gameRun) getZones() []*gameProgram { return r.programs[:len(r.programs)-1] }

// startPrograms starts the programs that a recipe has stopped, half of them through the relays, and waits until they have loaded their players.
func (r *gameRun) startPrograms() {
	stopped := slices.DeleteFunc(slices.Clone(r.programs), func(p *gameProgram) bool { return p.isRunning })
	executable, err := os.Executable()
	requireNoError(err)
	instructions := game.Instructions{Sequence: r.getNextSequence(), IsRescan: true}
	for _, p := range stopped {
		config := game.Config{Kind: p.kind, WriterName: p.writerName, Seed: r.random.Uint64(), Client: getClientConfig(r.getAddresses())}
		target := r.formatClusterFlag()
		if relays := os.Getenv(relaysVariable); r.random.IntN(2) == 0 && relays != "" {
			config.Client.Addresses, config.Client.Relays, target = nil, strings.Split(relays, ","), "--relays="+relays
		}
		if p.server != nil {
			config.SocketPath = filepath.Join(p.server.Directory, "socket")
			p.server.Command = []string{getAbsolutePath(r.libraryHost), config.SocketPath, strings.Join(r.getAddresses(), ",")}
			if p.hasAgent() {
				p.server.Command = []string{r.binary, "agent", "--listen", "unix:" + config.SocketPath, "--writer", p.writerName, "--state-dir", p.server.DataDirectory, target, "--take-over"}
			}
			requireNoError(p.server.Start())
		}
		encodedConfig, err := json.Marshal(config)
		requireNoError(err)
		p.Command, p.isRunning = []string{executable, gameProgramArgument, string(encodedConfig)}, true
		requireNoError(game.WriteInstructions(p.Directory, instructions))
		requireNoError(p.Start())
	}
	r.waitForCompletion(instructions.Sequence, stopped)
	for _, p := range stopped {
		// A restart after a fault uses the stored epoch.
		if p.hasAgent() {
			p.server.Command = slices.DeleteFunc(p.server.Command, func(argument string) bool { return argument == "--take-over" })
		}
	}
}

// isConnectTimeout reports whether crash is the exit of an agent or a worker that no node has answered at its start, as on a slow machine.
func isConnectTimeout(crash error) bool {
	return strings.Contains(crash.Error(), "ringkv: connect: "+ringkv.ErrUnavailable.Error())
}

// superviseProcesses restarts the processes whose connect has timed out. It returns false after any other exit.
func (r *gameRun) superviseProcesses() bool {
	for _, p := range slices.Concat(r.host.group.GetProcesses(), r.group.GetProcesses()) {
		for _, crash := range p.GetCrashes()[r.restartCounts[p]:] {
			if !isConnectTimeout(crash) {
				return false
			}
			r.restartCounts[p]++
			requireNoError(p.Start())
		}
	}
	return true
}

func (r *gameRun) stopPrograms(signal syscall.Signal, programs ...*gameProgram) {
	var processes []*harness.Process
	for _, p := range programs {
		processes, p.isRunning = append(processes, p.listProcesses()...), false
	}
	harness.StopAll(processes, signal)
}

// instructPrograms waits until programs, by default all that run, have completed instructions.
func (r *gameRun) instructPrograms(instructions game.Instructions, programs ...*gameProgram) {
	if len(programs) == 0 {
		programs = slices.DeleteFunc(slices.Clone(r.programs), func(p *gameProgram) bool { return !p.isRunning })
	}
	instructions.Sequence = r.getNextSequence()
	for _, p := range programs {
		requireNoError(game.WriteInstructions(p.Directory, instructions))
	}
	r.waitForCompletion(instructions.Sequence, programs)
}

func (r *gameRun) waitForCompletion(sequence int, programs []*gameProgram) {
	for _, p := range programs {
		r.repeatUntilSuccess("instructions", func(context.Context) error { return game.CheckCompletion(p.Directory, sequence) })
	}
}

// injectGameFaults returns once every fault is healed.
func (r *gameRun) injectGameFaults() {
	ctx, cancel := context.WithTimeout(context.Background(), faultPeriod)
	defer cancel()
	targets := slices.Clone(r.workers)
	if r.follower != nil {
		targets = append(targets, r.follower)
	}
	for _, p := range r.programs {
		if targets = append(targets, p.process); p.server != nil {
			targets = append(targets, p.server)
		}
	}
	injectProgramFault := func(_ context.Context, random *rand.Rand) {
		r.injectProgramFault(random, targets[random.IntN(len(targets))])
	}
	streams := []func(context.Context, *rand.Rand){r.injectProcessFault, injectProgramFault, injectProgramFault}
	if r.relayCount > 0 {
		streams = append(streams, r.injectRelayFault)
	}
	var group sync.WaitGroup
	for _, inject := range streams {
		random := forkRandom(r.random)
		group.Go(func() {
			for sleepUntilDone(ctx, getRandomDuration(random, faultPeriod*2/3)) {
				inject(ctx, random)
			}
		})
	}
	group.Wait()
}

// injectProgramFault kills or pauses target. The longest pauses exceed the leases.
func (r *gameRun) injectProgramFault(random *rand.Rand, target *process) {
	isPause, duration := random.IntN(3) == 0, []time.Duration{0, 0, 300 * time.Millisecond, 300 * time.Millisecond, time.Second, 4 * time.Second}[random.IntN(6)]
	if !target.mutex.TryLock() {
		return
	}
	defer target.mutex.Unlock()
	if isPause {
		r.recordFault("program-pause", target)
		requireNoError(target.Pause())
		time.Sleep(duration)
		target.Resume()
		return
	}
	r.recordFault("program-kill", target)
	harness.KillAll([]*harness.Process{target.Process})
	time.Sleep(min(duration, time.Second))
	requireNoError(target.Start())
}
