// Command promisecheck runs real ringkv processes under load and seeded faults, records
// what the clients send and receive, and checks that history against the documented promises.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	harness "github.com/helmsgate/ringkv/bench/internal/server"
)

const convergenceTimeout = 30 * time.Second

type options struct {
	profile
	profileName                      string
	binary, logRetentionBytes        string
	seed                             uint64
	nodeCount, relayCount, rackCount int
	duration, replaceAfter, faultGap time.Duration
	hasNetworkFaults, hasCorruption  bool
	hasFullDisks, hasTLS             bool
	hasSlowLinks, hasSlowDisks       bool
	hasOverload, isSoak              bool
	isSafetyOnly                     bool
	libraryHost                      string
	isGame                           bool
	zoneKinds, recipeNames           string
}

// requireNoError ends the program if the check itself cannot go on. Its child processes end with it.
func requireNoError(err error) {
	if err != nil {
		_ = log.Output(2, err.Error())
		os.Exit(2)
	}
}

// startTask runs task until stop is called, which waits for it.
func startTask(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

func main() {
	log.SetFlags(log.Lshortfile)
	if os.Getenv(applicationVariable) != "" {
		runApplication()
	}
	if len(os.Args) == 3 && os.Args[1] == gameProgramArgument {
		runGameProgram(os.Args[2])
		return
	}
	c := &cluster{history: newHistory()}
	flag.StringVar(&c.binary, "binary", "ringkv", "path of the ringkv binary")
	flag.Uint64Var(&c.seed, "seed", 1, "seed of the faults and the workload")
	flag.IntVar(&c.nodeCount, "nodes", 6, "initial number of nodes")
	flag.IntVar(&c.relayCount, "relays", 0, "number of relays, which have faults too, and through which most clients connect")
	flag.IntVar(&c.rackCount, "racks", 0, "number of racks, over which the nodes and the clients are spread")
	flag.DurationVar(&c.duration, "duration", time.Minute, "time during which faults begin")
	flag.DurationVar(&c.replaceAfter, "replace-after", 6*time.Second, "the nodes' --replace-after")
	flag.StringVar(&c.logRetentionBytes, "log-retention-bytes", "1MiB", "the nodes' --log-retention-bytes")
	flag.DurationVar(&c.faultGap, "fault-gap", 5*time.Second, "longest wait between two faults of a stream")
	flag.BoolVar(&c.hasNetworkFaults, "network", false, "also partition the network, and stall and reset connections, as root")
	flag.BoolVar(&c.hasCorruption, "corruption", false, "also corrupt bytes in data directories")
	flag.BoolVar(&c.hasFullDisks, "full-disk", false, "give each node a loop device, and fill them, as root")
	flag.BoolVar(&c.hasSlowLinks, "slow-link", false, "also limit the rate of connections and delay them, as root")
	flag.BoolVar(&c.hasSlowDisks, "slow-disk", false, "give each node a loop device, and freeze them, as root")
	flag.BoolVar(&c.hasOverload, "overload", false, "also write as fast as possible for seconds, to nodes with 256 MiB of memory")
	flag.StringVar(&c.libraryHost, "library-host", "", "path of the built library_host, through which servers use the C library")
	flag.BoolVar(&c.hasTLS, "tls", false, "secure the cluster with credentials")
	flag.BoolVar(&c.isSoak, "soak", false, "never restart 2 nodes, keep the node count, and check that resource use levels off")
	flag.BoolVar(&c.isSafetyOnly, "safety-only", false, "print the violations that a slow machine can cause, but exit with 1 only for others")
	flag.StringVar(&c.profileName, "profile", "mixed", "the load: mixed, deletes, large, hot or edits")
	flag.BoolVar(&c.isGame, "game", false, "play one game with messages, the archive and a standby, and run the manual's recipes between faults")
	flag.StringVar(&c.zoneKinds, "zones", "go,go,c,go-redis,ioredis,redis-py", "with -game, the client of each zone")
	flag.StringVar(&c.recipeNames, "recipes", strings.Join(slices.Sorted(maps.Keys(recipes)), ","), "with -game, the recipes to run")
	parentDirectory := flag.String("directory", "", "parent of the run's directory (default: the temporary directory)")
	flag.Parse()
	var exists bool
	if c.profile, exists = profiles[c.profileName]; !exists {
		requireNoError(fmt.Errorf("-profile is %q, expected one of %v", c.profileName, slices.Sorted(maps.Keys(profiles))))
	}
	if c.hasNetworkFaults || c.hasSlowLinks || c.hasSlowDisks || c.hasFullDisks {
		c.enterNamespace()
	}
	directory, err := os.MkdirTemp(*parentDirectory, fmt.Sprintf("promisecheck-%d-", c.seed))
	requireNoError(err)
	// Nodes run in directories of their own.
	c.directory, c.binary = getAbsolutePath(directory), getAbsolutePath(c.binary)

	c.history.eventLog, err = os.Create(filepath.Join(c.directory, "faults.txt"))
	requireNoError(err)

	if c.rackCount > 0 {
		requireNoError(os.Setenv(rackVariable, formatRack(0)))
	}
	if c.hasTLS {
		c.generateCredentials()
	}

	if c.isGame {
		runGame(c)
	}

	records := createArchive(c.history, filepath.Join(c.directory, "history"))
	stopArchiving := startTask(func(ctx context.Context) {
		for sleepUntilDone(ctx, time.Second) {
			records.flushHistory()
		}
	})
	summary := runScenario(c)
	stopArchiving()
	records.checkShards()
	for _, name := range c.getInterfaces() {
		if records.featureCounts[name] == 0 {
			c.history.addViolation("coverage", "", "no server saved a write through the interface %q", name)
		}
	}
	if records.outcomeCounts[outcomeSaved] == 0 || records.readCount == 0 {
		c.history.addViolation("empty-history", "", "the run has no saved write or no read")
	}
	fmt.Printf("seed=%d nodes=%d profile=%s writes=%v reads=%d %s %s violations=%d\n",
		c.seed, c.nodeCount, c.profileName, records.outcomeCounts, records.readCount, records.describeCoverage(), summary, len(c.history.violations))
	if len(c.history.violations) > 0 {
		reportViolations(records, c.directory)
		if hasFailed(c.history.violations, c.isSafetyOnly) {
			os.Exit(1)
		}
		return
	}
	requireNoError(os.RemoveAll(c.directory))
}

// timingChecks assume that a call, a command or a delivery completes within a time limit.
var timingChecks = []string{
	"healthy-lag", "healthy-lapse", "late-lapse", "late-done", "late-expiry", "convergence", "view-lag", "recovery",
	"leave", "replace", "maintenance", "backup-command", "final-read", "coverage",
}

// hasFailed reports whether violations fail a run. With isSafetyOnly, the violations of timingChecks do not.
func hasFailed(violations []violation, isSafetyOnly bool) bool {
	return slices.ContainsFunc(violations, func(v violation) bool { return !isSafetyOnly || !slices.Contains(timingChecks, v.Check) })
}

// enterNamespace returns only in a new process, which has private network and mount namespaces.
func (c *cluster) enterNamespace() {
	if !harness.IsInNamespace() {
		code, err := harness.RunInNamespace()
		requireNoError(err)
		os.Exit(code)
	}
	var err error
	c.firewall, err = harness.NewFirewall()
	requireNoError(err)
	if c.hasNetworkFaults {
		requireNoError(c.firewall.ShortenRetransmissions())
	}
	if c.hasSlowLinks {
		requireNoError(c.firewall.PrepareLinkDelay())
	}
}

// getAbsolutePath leaves a name without a directory to the search of PATH.
func getAbsolutePath(path string) string {
	if !strings.Contains(path, "/") {
		return path
	}
	absolute, err := filepath.Abs(path)
	requireNoError(err)
	return absolute
}

// runScenario records one run in c.history, and returns a summary of its faults.
func runScenario(c *cluster) string {
	h := c.history
	c.startNodes()
	c.startRelays()
	random := rand.New(rand.NewPCG(c.seed, 3))
	load := &workload{cluster: c}
	writeContext, stopWriters := context.WithCancel(context.Background())
	readContext, stopReaders := context.WithCancel(context.Background())
	load.startWriters(writeContext, random)
	agent := load.startAgent(writeContext, random)
	game, tickRandom, gameReaderRandom := load.openGameLoop(), rand.New(rand.NewPCG(c.seed, 14)), rand.New(rand.NewPCG(c.seed, 15))
	load.writers.Go(func() { game.runTicks(writeContext, tickRandom) })
	load.readers.Go(func() { game.readBetweenTicks(readContext, gameReaderRandom, load) })
	load.startReaders(readContext, random)
	load.startHotKeyReader(readContext)
	h.waitInHealthyInterval(2 * time.Second)

	faultContext, cancel := context.WithTimeout(context.Background(), c.duration)
	defer cancel()
	// The writers stop when the last fault has healed, which can be long after the last one began.
	waitForExport := c.startExport(faultContext, writeContext, forkRandom(random))
	faults := &injector{cluster: c, counts: map[string]int{}}
	faults.openIdleServers(load)
	sampler := &resourceSampler{cluster: c, agent: agent, series: map[string][]float64{}}
	stopSampling := startTask(sampler.sampleResources)
	faults.injectFaults(faultContext, agent, load)
	stopSampling()
	sampler.checkSeries()
	stopWriters()
	h.addEvent("faults healed and writes stopped")
	healTime := time.Now()
	isConverged := waitForConvergence(load, "convergence", convergenceTimeout) || c.isSafetyOnly && waitForConvergence(load, "divergence", 6*convergenceTimeout)
	convergenceTime := time.Since(healTime)
	export, exportError := waitForExport()
	if isConverged {
		waitForStall := startTask(func(context.Context) { game.checkHealthyStall() })
		faults.runHealthyTakeover(load)
		waitForStall()
	}
	stopReaders()
	load.readers.Wait()
	if isConverged {
		faults.checkDepartures()
		load.checkFinalState()
		if err := c.runCommand(context.Background(), "verify"); err != nil {
			h.addViolation("verify", "", "%v", err)
		}
	}
	valueSummary := load.describeValueBytes()
	c.close()
	h.closeTime = h.getTime()
	for _, client := range load.clients {
		// Close repeats the errors of asynchronous writes, which the history already holds.
		_ = client.Close()
	}
	load.writers.Wait()
	if exportError != nil {
		h.addViolation("backup-command", "", "%v", exportError)
	} else {
		load.checkBackup(random, export)
	}
	return fmt.Sprintf("%s %s faults=%v convergence=%.1fs", valueSummary, game.describeStalls(), faults.counts, convergenceTime.Seconds())
}

// waitForConvergence waits until every write is complete, and the cluster is healthy with identical replicas. After timeout it reports check.
func waitForConvergence(load *workload, check string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	writersDone := make(chan struct{})
	go func() {
		load.writers.Wait()
		close(writersDone)
	}()
	select {
	case <-writersDone:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		if load.runCommand(ctx, "status", "--wait") == nil && load.runCommand(ctx, "verify", "--quick") == nil {
			return true
		}
		sleepUntilDone(ctx, 200*time.Millisecond)
	}
	load.history.addViolation(check, "", "writes incomplete or replicas not identical after %v; status: %v; verify: %v", timeout,
		load.runCommand(context.Background(), "status", "--wait", "--timeout", "10s"), load.runCommand(context.Background(), "verify", "--quick"))
	return false
}

// reportViolations prints the first violations of each check, and saves their keys' histories.
func reportViolations(records *archive, directory string) {
	saveLines := func(name string, lines []string) {
		requireNoError(os.WriteFile(filepath.Join(directory, name), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	}
	var calls []string
	for _, c := range records.history.calls {
		calls = append(calls, fmt.Sprintf("%011.6f %+v", c.Start.Seconds(), c))
	}
	slices.Sort(calls)
	saveLines("calls.txt", calls)
	counts := map[string]int{}
	for _, v := range records.history.violations {
		if counts[v.Check]++; counts[v.Check] > 3 {
			continue
		}
		fmt.Printf("  %s %s: %s\n", v.Check, v.Key, v.Detail)
		if v.Key == "" {
			continue
		}
		h := records.loadShard(getShardIndex(v.Key))
		var lines []string
		for _, w := range h.writes {
			if w.Key == v.Key {
				lines = append(lines, fmt.Sprintf("%011.6f write %+v", w.Start.Seconds(), *w))
			}
		}
		for _, r := range h.reads {
			if r.Key == v.Key {
				lines = append(lines, fmt.Sprintf("%011.6f read %+v", r.Start.Seconds(), *r))
			}
		}
		slices.Sort(lines)
		saveLines("key-"+strings.ReplaceAll(v.Key, "/", "_")+".txt", lines)
	}
	fmt.Printf("  counts=%v logs and histories: %s\n", counts, directory)
}
