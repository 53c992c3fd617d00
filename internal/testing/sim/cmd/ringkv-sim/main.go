// Command ringkv-sim runs simulator seeds on all cores, and prints what happened in them.
// It exits 1 if any seed fails.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/testing/sim"
)

// heapBytesPerWorker is the heap at which garbage is collected. A seed keeps little
// alive, so the default pacing would collect all the time.
const heapBytesPerWorker = 32 << 20

type campaign struct {
	checksOverload, hasRelays bool
	hasDeltas, hasTicks       bool
	isStandby                 bool
	firstSeed, seedStep       uint64
	seedCount, maxFailures    uint64
	timeLimit                 time.Duration
	workerCount               int
	profilePath               string

	startedCount, failureCount atomic.Uint64
	mutex                      sync.Mutex
	finishedCount              uint64
	counts                     sim.Counts
}

func main() {
	var c campaign
	flag.Uint64Var(&c.firstSeed, "first", 1, "first seed")
	flag.Uint64Var(&c.seedCount, "seeds", 10_000, "number of seeds")
	flag.Uint64Var(&c.maxFailures, "max-failures", 10, "stop after this many failing seeds")
	flag.DurationVar(&c.timeLimit, "time-limit", 0, "start no seed after this time; 0 means no limit")
	flag.IntVar(&c.workerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run at once")
	flag.Uint64Var(&c.seedStep, "step", 1, "distance between seeds; -first 9 -step 10 runs only large clusters")
	flag.StringVar(&c.profilePath, "cpu-profile", "", "write a CPU profile to this file")
	replaySeed := flag.Uint64("replay", 0, "run only this seed, and log its faults, rings and calls")
	logsMessages := flag.Bool("messages", false, "with -replay, log every message too")
	flag.BoolVar(&c.checksOverload, "overload", false, "run load spikes on finite hardware, instead of faults")
	flag.BoolVar(&c.hasRelays, "relays", false, "connect most clients through relays, and add their faults")
	flag.BoolVar(&c.hasDeltas, "deltas", false, "write edits of earlier values, which become delta records")
	flag.BoolVar(&c.hasTicks, "ticks", false, "poll the clients from game loops that stall")
	flag.BoolVar(&c.isStandby, "standby", false, "feed a standby from a modelled archive, and promote it")
	flag.Parse()

	var err error
	if *replaySeed != 0 {
		output := bufio.NewWriter(os.Stdout)
		err = c.simulate(*replaySeed, sim.Options{Log: output, LogsMessages: *logsMessages}).Err
		err = errors.Join(err, output.Flush())
	} else {
		err = c.runSeeds()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (c *campaign) simulate(seed uint64, options sim.Options) sim.Result {
	if c.checksOverload {
		return sim.RunOverload(seed, options)
	}
	if c.isStandby {
		return sim.RunStandby(seed, options)
	}
	if c.hasTicks {
		return sim.RunWithTicks(seed, options)
	}
	if c.hasDeltas {
		return sim.RunWithDeltas(seed, options)
	}
	if c.hasRelays {
		return sim.RunWithRelays(seed, options)
	}
	return sim.Run(seed, options)
}

func (c *campaign) runSeeds() (err error) {
	if c.profilePath != "" {
		file, createErr := os.Create(c.profilePath)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if !c.checksOverload {
		debug.SetGCPercent(-1)
		debug.SetMemoryLimit(int64(c.workerCount+1) * heapBytesPerWorker)
	}
	start := time.Now()
	var workers sync.WaitGroup
	for range c.workerCount {
		workers.Go(func() {
			for c.failureCount.Load() < c.maxFailures && (c.timeLimit == 0 || time.Since(start) < c.timeLimit) {
				index := c.startedCount.Add(1) - 1
				if index >= c.seedCount {
					return
				}
				c.runSeed(c.firstSeed + index*c.seedStep)
			}
		})
	}
	workers.Wait()
	fmt.Printf("%s%d seeds from %d in %v on %d workers, %d failed\n",
		&c.counts, c.finishedCount, c.firstSeed, time.Since(start).Round(time.Millisecond), c.workerCount, c.failureCount.Load())
	if c.failureCount.Load() > 0 {
		return errors.New("to see a failing seed, run again with -replay SEED")
	}
	return nil
}

func (c *campaign) runSeed(seed uint64) {
	result := c.simulate(seed, sim.Options{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finishedCount++
	c.counts.Add(&result.Counts)
	if result.Err != nil {
		c.failureCount.Add(1)
		firstLine, _, _ := strings.Cut(result.Err.Error(), "\n")
		fmt.Printf("FAIL seed %d: %s\n", seed, firstLine)
	}
}
