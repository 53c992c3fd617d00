package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/localcluster"
)

const rescuerName = "rescuer"

func (o *options) getInterfaces() []string {
	if o.libraryHost == "" {
		return []string{interfaceGo, interfaceAgent}
	}
	return []string{interfaceGo, interfaceAgent, interfaceLibrary}
}

func (f *injector) startServer(name, interfaceName string, lifetime time.Duration) *application {
	config := &serverConfig{name, interfaceName, f.binary, f.directory, lifetime, f.isSoak && f.history.getTime() > f.duration/3}
	if interfaceName == interfaceLibrary {
		config.Program = f.libraryHost
	}
	// The offset keeps the value IDs of servers apart from the IDs of the other application processes.
	number := 1<<20 + int(f.serverCount.Add(1))
	f.history.addEvent("start %s as %s-%d", name, interfaceName, number)
	current := f.startApplication(applicationConfig{Epoch: number, Server: config})
	current.clientName = fmt.Sprintf("%s-%d", interfaceName, number)
	go func() {
		<-current.exited
		f.history.addCall(call{Kind: callExit, Client: current.clientName, Start: f.history.getTime()})
	}()
	return current
}

// interruptServer records a signal before it is sent.
func (f *injector) interruptServer(kind callKind, name string, target *application) {
	f.recordFault("server-" + string(kind))
	f.history.addEvent("%s %s", kind, name)
	f.history.addCall(call{Kind: kind, Client: target.clientName, Target: session{Name: name}, Start: f.history.getTime()})
}

// injectServerFaults runs one server after another, and pauses and kills them. One in three reopens its predecessor's name.
func (f *injector) injectServerFaults(ctx context.Context, random *rand.Rand, interfaceName string) {
	name := ""
	for ctx.Err() == nil {
		if name == "" || random.IntN(3) > 0 {
			name = fmt.Sprintf("%s%08x", serverPrefix, random.Uint32())
		}
		current := f.startServer(name, interfaceName, getRandomDuration(random, 40*time.Second))
		serverContext, cancel := context.WithCancel(ctx)
		go func() {
			<-current.exited
			cancel()
		}()
		for sleepUntilDone(serverContext, getRandomDuration(random, 10*time.Second)) && random.IntN(3) > 0 {
			f.interruptServer(callInterrupt, name, current)
			current.sendSignal(syscall.SIGSTOP)
			sleepUntilDone(serverContext, getRandomDuration(random, []time.Duration{serverLease / 2, 3 * serverLease}[random.IntN(2)]))
			current.sendSignal(syscall.SIGCONT)
		}
		f.interruptServer(callKill, name, current)
		current.kill()
		sleepUntilDone(ctx, getRandomDuration(random, serverLease))
	}
}

// openIdleServers opens 3 writers that are idle through all faults. runHealthyTakeover closes one, reopens one and adopts one.
func (f *injector) openIdleServers(load *workload) {
	load.onBeginCall = f.history.addCall
	driver := newGoDriver(load.connectClient())
	for index := range f.idleServers {
		name := fmt.Sprintf("%s%d", idlePrefix, index)
		f.idleServers[index] = &server{owner: &owner{workload: load, clientName: name}, driver: driver}
		f.idleServers[index].openName(name, 0)
	}
}

// runHealthyTakeover runs and kills servers without other faults, where expiry and leases have deadlines. It then adopts every server.
func (f *injector) runHealthyTakeover(load *workload) {
	h := f.history
	rescuer := &server{owner: &owner{workload: load, clientName: rescuerName}, driver: newGoDriver(load.connectClient())}
	rescuer.openName(rescuerName, 0)
	epochs := map[string]int{}
	stopWatching := startTask(func(ctx context.Context) {
		for poll := rescuer.watchWriters(""); ctx.Err() == nil; {
			events, _ := poll()
			for _, event := range events {
				if strings.HasPrefix(event.Name, serverPrefix) {
					epochs[event.Name] = int(event.Epoch)
				}
			}
		}
	})
	stopReading := startTask(func(ctx context.Context) {
		for sleepUntilDone(ctx, 200*time.Millisecond) {
			for _, prefix := range []string{timerPrefix, presencePrefix, listingPrefix} {
				start := h.getTime()
				for item := range load.views[0].Scan(prefix) {
					h.addItem(read{Start: start, End: h.getTime()}, item)
				}
			}
		}
	})
	var group sync.WaitGroup
	for _, interfaceName := range f.getInterfaces() {
		group.Go(func() {
			name := serverPrefix + "healthy-" + interfaceName
			time.Sleep(time.Second)
			current := f.startServer(name, interfaceName, time.Hour)
			time.Sleep(2 * serverLease)
			f.interruptServer(callKill, name, current)
			current.kill()
		})
	}
	group.Go(func() {
		time.Sleep(2 * time.Second)
		rescuer.closeWriter(f.idleServers[0].session.Name, f.idleServers[0].writer)
		_, err := rescuer.openWriter(f.idleServers[1].session.Name, 0, 0, openTimeout)
		if err != nil {
			h.addViolation("recovery", "", "in a healthy cluster: %v", err)
		}
		rescuer.adoptServer(rand.New(rand.NewPCG(f.seed, 12)), f.idleServers[2].session, false)
	})
	h.waitInHealthyInterval(3*serverLease + 2*expiryDelay + time.Second/2)
	group.Wait()
	stopReading()
	stopWatching()
	for name, epoch := range epochs {
		group.Go(func() { rescuer.adoptServer(rand.New(rand.NewPCG(f.seed, uint64(epoch))), session{name, epoch}, false) })
	}
	group.Wait()
}

// injectAgentRestarts restarts an agent that stores its epoch. Between two runs, a rival sometimes opens its name.
func (f *injector) injectAgentRestarts(ctx context.Context, random *rand.Rand) {
	client := connectUntilSuccess(f.getAddresses(), 0)
	defer client.Close()
	load := &workload{cluster: &cluster{history: newHistory()}}
	for isTakeOver := true; ctx.Err() == nil; {
		var rival *owner
		if !isTakeOver && random.IntN(2) == 0 {
			rival = load.openOwner(ctx, client, session{Name: restartedAgentName})
		}
		result, isFirstStart := f.runRestartedAgent(ctx, isTakeOver)
		restart := agentRestart{HasRival: rival != nil, IsFirstStart: isFirstStart, AgentError: result}
		if rival != nil {
			_, restart.RivalError = rival.writer.Put(ctx, restartedAgentName, encodeValue(0, 0))
			// The only write was a blocking one.
			_ = rival.writer.Close()
		}
		if ctx.Err() == nil {
			f.recordFault("agent-restart")
			f.history.checkAgentRestart(restart)
		}
		isTakeOver = result != nil
		sleepUntilDone(ctx, getRandomDuration(random, 2*time.Second))
	}
}

// restartedAgentName is also the only key of that agent, whose value has the ID 0.
const restartedAgentName = "restarted-agent"

// runRestartedAgent runs the agent until it has saved a write or reported that it is fenced, and then kills it.
// isFirstStart is false if the agent exited first, as it does when it reaches no node.
func (f *injector) runRestartedAgent(ctx context.Context, isTakeOver bool) (result error, isFirstStart bool) {
	path := filepath.Join(f.directory, restartedAgentName)
	for isFirstStart = true; ctx.Err() == nil; isFirstStart = false {
		command := exec.Command(f.binary, "agent", "--listen", "unix:"+path+".socket", "--writer", restartedAgentName, "--state-dir", path,
			"--write-timeout", "1s", fmt.Sprintf("--take-over=%t", isTakeOver), formatAgentTarget(f.getAddresses(), 0))
		agent, err := localcluster.StartWithLog(command, path+".log")
		requireNoError(err)
		agentContext, cancel := context.WithCancel(ctx)
		context.AfterFunc(agentContext, func() { agent.SendSignal(syscall.SIGKILL) })
		go func() {
			<-agent.Exited()
			cancel()
		}()
		isAnswered := false
		for !isAnswered && sleepUntilDone(agentContext, retryInterval) {
			if !isListening(path + ".socket") {
				continue
			}
			connection := &redisWriter{redisConnection: connectRedis(path + ".socket")}
			_, result = connection.runCommand("SET", restartedAgentName, encodeValue(0, 0))
			connection.closeWriter()
			isAnswered = result == nil || errors.Is(result, ringkv.ErrFenced)
		}
		cancel()
		if agent.WaitForExit(); isAnswered {
			return result, isFirstStart
		}
	}
	return ctx.Err(), false
}
