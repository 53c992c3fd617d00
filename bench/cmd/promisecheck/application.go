package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"

	"github.com/helmsgate/ringkv"
)

const (
	// applicationVariable makes this program run as an application process.
	applicationVariable = "PROMISECHECK_APPLICATION"
	applicationName     = "application"
	reportInterval      = 20 * time.Millisecond
)

// applicationConfig is sent to an application process on its standard input.
type applicationConfig struct {
	Addresses, Keys []string
	Origin          time.Duration
	Epoch           int
	Seed            uint64
	Profile         string
	// Server is set for a server, whose Epoch only numbers the process.
	Server *serverConfig
}

// applicationReport is sent by an application process on its standard output.
type applicationReport struct {
	Batch      batch
	Violations []violation
	OpenTime   time.Duration
	// BegunWrite is sent before the call, so that a write of a killed process is known.
	BegunWrite *write
}

func connectUntilSuccess(addresses []string, clientNumber int) *ringkv.Client {
	for {
		if client, err := ringkv.Connect(context.Background(), getNumberedClientConfig(addresses, clientNumber)); err == nil {
			return client
		}
	}
}

// runApplication is a zone server with a writer and a view. It runs until it is killed, or until runServer returns.
func runApplication() {
	var config applicationConfig
	requireNoError(gob.NewDecoder(os.Stdin).Decode(&config))
	var mutex sync.Mutex
	encoder := gob.NewEncoder(os.Stdout)
	sendReport := func(report applicationReport) {
		mutex.Lock()
		defer mutex.Unlock()
		requireNoError(encoder.Encode(report))
	}
	h := newHistory()
	h.origin = config.Origin
	l := &workload{cluster: &cluster{history: h, options: options{profile: profiles[config.Profile]}}}
	l.onBeginWrite = func(w *write) { sendReport(applicationReport{BegunWrite: w}) }
	l.lastValueID.Store(uint64(config.Epoch+1) << 32)
	ctx, random := context.Background(), rand.New(rand.NewPCG(config.Seed, uint64(config.Epoch)))
	go func() {
		for range time.Tick(reportInterval) {
			var report applicationReport
			h.update(func() { report.Violations, h.violations = h.violations, nil })
			report.Batch = h.takeBatch()
			sendReport(report)
		}
	}()
	if config.Server != nil {
		l.onBeginCall = func(c call) { sendReport(applicationReport{Batch: batch{Calls: []call{c}}}) }
		l.runServer(config, random)
		// The host closes the server's writers at once, which can be before the parent process notices the exit.
		l.onBeginCall(call{Kind: callExit, Client: fmt.Sprintf("%s-%d", config.Server.Interface, config.Epoch), Start: h.getTime()})
		os.Exit(0)
	}
	client := connectUntilSuccess(config.Addresses, config.Epoch)
	o := l.openOwner(ctx, client, session{applicationName, config.Epoch})
	o.clientName = fmt.Sprintf("%s-%d", applicationName, config.Epoch)
	sendReport(applicationReport{OpenTime: h.openTimes[o.session]})
	go o.raceForKeys(ctx, forkRandom(random), filterKeys(config.Keys, "shared/"))
	go func(random *rand.Rand) {
		keys := filterKeys(config.Keys, applicationName+"/")
		for !h.recordScan(read{Session: o.session}, keys, o.writer.Scan(ctx, applicationName+"/")) {
			time.Sleep(50 * time.Millisecond)
		}
		o.writeZoneKeys(ctx, random, keys)
	}(forkRandom(random))
	o.readApplicationView(ctx, forkRandom(random), config.Keys)
}

// readApplicationView reads often, so that some reads follow a pause before the client has received anything.
func (o *owner) readApplicationView(ctx context.Context, random *rand.Rand, allKeys []string) {
	view, err := o.client.NewView(ringkv.ViewConfig{})
	requireNoError(err)
	keys := slices.Concat(filterKeys(allKeys, "shared/"), filterKeys(allKeys, "zone-0/"), filterKeys(allKeys, applicationName+"/"))
	for view.Watch(ctx, keys...) != nil || view.WatchPrefix(ctx, "transient/") != nil {
		time.Sleep(50 * time.Millisecond)
	}
	watched := watchedView{view, o.clientName, o.clientName, keys, map[string]uint64{}}
	for tick := 0; sleepUntilDone(ctx, 5*time.Millisecond); tick++ {
		for range 4 {
			o.readView(watched, o.pickKey(random, keys))
		}
		if tick%4 == 0 {
			o.readChanges(watched)
		}
		if tick%100 == 0 {
			// Changes omits a key whose deletion the view has missed.
			for item := range view.Scan("transient/") {
				o.readView(watched, item.Key)
			}
		}
	}
}

// application is a running application process.
type application struct {
	process *localcluster.Process
	// clientName is set if the process is a server.
	clientName     string
	opened, exited chan struct{}
}

func (f *injector) startApplication(config applicationConfig) *application {
	path, err := os.Executable()
	requireNoError(err)
	h := f.history
	var input bytes.Buffer
	config.Addresses, config.Origin, config.Seed, config.Profile = f.getAddresses(), h.origin, f.seed, f.profileName
	requireNoError(gob.NewEncoder(&input).Encode(config))
	reports, output, err := os.Pipe()
	requireNoError(err)
	defer output.Close()
	command := exec.Command(path)
	command.Env = append(os.Environ(), applicationVariable+"=1", "GOMAXPROCS=2")
	command.Stdin, command.Stdout, command.Stderr = &input, output, os.Stderr
	a := &application{opened: make(chan struct{}), exited: make(chan struct{})}
	a.process, err = localcluster.Start(command)
	requireNoError(err)
	go func() {
		defer close(a.exited)
		defer reports.Close()
		a.receiveReports(h, gob.NewDecoder(reports), config.Epoch)
		if state := a.process.WaitForExit(); state.Exited() && !state.Success() {
			h.addViolation("process-exit", "", "application %d ended with %v", config.Epoch, state)
		}
	}()
	return a
}

// receiveReports adds the process's history to h. A write that it never reports complete has an unknown outcome.
func (a *application) receiveReports(h *history, decoder *gob.Decoder, epoch int) {
	type writeID struct {
		key   string
		start time.Duration
	}
	pendingWrites := map[writeID]*write{}
	for {
		var report applicationReport
		if decoder.Decode(&report) != nil {
			break
		}
		if w := report.BegunWrite; w != nil {
			pendingWrites[writeID{w.Key, w.Start}] = w
		}
		if report.OpenTime != 0 {
			h.update(func() { h.openTimes[session{applicationName, epoch}] = report.OpenTime })
			close(a.opened)
		}
		for _, w := range report.Batch.Writes {
			delete(pendingWrites, writeID{w.Key, w.Start})
			h.addWrite(w)
		}
		for _, r := range report.Batch.Reads {
			r.IsPausable = true
			h.addRead(*r)
		}
		for _, c := range report.Batch.Calls {
			h.addCall(c)
		}
		for _, v := range report.Violations {
			h.addViolation(v.Check, v.Key, "%s", v.Detail)
		}
	}
	for _, w := range pendingWrites {
		w.End, w.Outcome = h.getTime(), outcomeUnknown
		h.addWrite(w)
	}
}

// sendSignal ignores a process that has exited, which startApplication reports.
func (a *application) sendSignal(signal syscall.Signal) {
	if a != nil {
		a.process.SendSignal(signal)
	}
}

func (a *application) kill() {
	if a != nil {
		a.sendSignal(syscall.SIGKILL)
		<-a.exited
	}
}

// injectApplicationFaults runs a series of processes with one writer name. Each is paused several times,
// and its successor opens the name after it is killed, or during a last pause.
func (f *injector) injectApplicationFaults(ctx context.Context, random *rand.Rand, keys []string) {
	var predecessor *application
	for epoch := 0; ctx.Err() == nil; epoch++ {
		current := f.startApplication(applicationConfig{Epoch: epoch, Keys: keys})
		// Epochs must open in order, so a process is not paused before it has opened its name.
		select {
		case <-current.opened:
		case <-ctx.Done():
		}
		sleepUntilDone(ctx, getRandomDuration(random, time.Second))
		predecessor.sendSignal(syscall.SIGCONT)
		sleepUntilDone(ctx, time.Second)
		predecessor.kill()
		for range 1 + random.IntN(3) {
			current.sendSignal(syscall.SIGSTOP)
			f.recordFault("application-pause")
			sleepUntilDone(ctx, getRandomDuration(random, []time.Duration{200 * time.Millisecond, 3 * time.Second, 25 * time.Second}[random.IntN(3)]))
			current.sendSignal(syscall.SIGCONT)
			sleepUntilDone(ctx, getRandomDuration(random, 3*time.Second))
		}
		predecessor = current
		if random.IntN(2) == 0 {
			current.kill()
			f.recordFault("application-kill")
		} else {
			current.sendSignal(syscall.SIGSTOP)
			f.recordFault("application-fence")
		}
	}
	predecessor.kill()
}

// injectAgentPauses pauses the agent, which keeps its connections.
func (f *injector) injectAgentPauses(ctx context.Context, random *rand.Rand, agent *process) {
	for sleepUntilDone(ctx, getRandomDuration(random, 4*f.faultGap)) {
		f.gate.RLock()
		f.recordFault("agent-pause", agent)
		requireNoError(agent.Pause())
		sleepUntilDone(ctx, getRandomDuration(random, 4*time.Second))
		agent.Resume()
		f.gate.RUnlock()
	}
}
