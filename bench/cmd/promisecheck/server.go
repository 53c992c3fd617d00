package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	serverPrefix = "server-"
	// idlePrefix starts the names of writers that write nothing.
	idlePrefix = "idle-"
	// contestedName is opened with IfEpoch by every server.
	contestedName = "contested"
	// Players are groups that move between servers by Release, AcquireGroup, Force and Adopt.
	playerPrefix = "player/"
	// Assets are never deleted or released, so only an adoption gives them another owner.
	assetPrefix = "asset/"
	timerPrefix = "timer/"
	// Listings are players whose writes and releases often have a TTL.
	listingPrefix  = playerPrefix + "listing/"
	presencePrefix = "presence/"

	playerCount    = 24
	playerKeyCount = 4
	serverLease    = 1500 * time.Millisecond
	maxTimerTTL    = 2 * time.Second
	openTimeout    = 3 * time.Second
	retryInterval  = 50 * time.Millisecond

	interfaceGo      = "go"
	interfaceAgent   = "agent"
	interfaceLibrary = "library"
)

// serverConfig makes an application process a server.
type serverConfig struct {
	Name, Interface string
	// Program is the ringkv binary, or library_host.
	Program, Directory string
	// Lifetime is the time after which the server closes its writer and exits.
	Lifetime time.Duration
	// HasSteadyKeyCount limits the permanent keys that the server creates to its first assets and one timer key.
	HasSteadyKeyCount bool
}

// server is an application process with a leased writer, which uses commits, expiry and takeover through one driver.
type server struct {
	*owner
	driver driver
	writer driverWriter
	// hasSteadyKeyCount is copied from serverConfig.
	hasSteadyKeyCount bool
	mutex             sync.Mutex
	assets            []string
}

func isListening(socketPath string) bool {
	connection, err := net.Dial("unix", socketPath)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

// startHost starts the server's own agent or library_host, in its process group, and returns its socket's path.
func (l *workload) startHost(config applicationConfig) string {
	path := filepath.Join(config.Server.Directory, fmt.Sprintf("host-%d", config.Epoch))
	addresses := strings.Join(config.Addresses, ",")
	arguments := []string{path + ".socket", addresses}
	if config.Server.Interface == interfaceAgent {
		arguments = []string{"agent", "--listen", "unix:" + path + ".socket", "--write-timeout", "1s", formatAgentTarget(config.Addresses, config.Epoch)}
	}
	logFile, err := os.Create(path + ".log")
	requireNoError(err)
	for {
		command := exec.Command(config.Server.Program, arguments...)
		command.Stderr, command.SysProcAttr = logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireNoError(command.Start())
		exited := make(chan error, 1)
		go func() { exited <- command.Wait() }()
		// An agent exits if it reaches no node at its start.
		for len(exited) == 0 {
			if isListening(path + ".socket") {
				go func() {
					if err := <-exited; command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
						l.history.addViolation("process-exit", "", "the host of %s ended with %v; see %s.log", config.Server.Name, err, path)
					}
				}()
				return path + ".socket"
			}
			time.Sleep(retryInterval)
		}
	}
}

// runServer returns at the end of the server's lifetime, or soon after it is fenced.
func (l *workload) runServer(config applicationConfig, random *rand.Rand) {
	s := &server{owner: &owner{workload: l, clientName: fmt.Sprintf("%s-%d", config.Server.Interface, config.Epoch)}}
	s.hasSteadyKeyCount = config.Server.HasSteadyKeyCount
	if config.Server.Interface == interfaceGo {
		s.driver = newGoDriver(connectUntilSuccess(config.Addresses, config.Epoch))
	} else {
		socketPath := l.startHost(config)
		s.driver = &redisDriver{socketPath, connectRedis(socketPath)}
	}
	go s.readPlayers(forkRandom(random))
	s.openName(config.Server.Name, serverLease)
	go s.contestName(forkRandom(random))
	go s.cycleIdleWriters(forkRandom(random))
	go s.writePlayers(forkRandom(random), playerPrefix)
	go s.writePlayers(forkRandom(random), listingPrefix)
	go s.writeAssets(forkRandom(random))
	go s.writeTimers(forkRandom(random))
	go s.adoptServers(forkRandom(random))
	for deadline := time.Now().Add(config.Server.Lifetime); !s.isFenced.Load(); time.Sleep(retryInterval) {
		if time.Now().After(deadline) {
			s.closeWriter(s.session.Name, s.writer)
			break
		}
	}
	// The writes of this interval must fail.
	time.Sleep(300 * time.Millisecond)
}

func (s *server) beginCall(c call) call {
	c.Client, c.Caller, c.Start, c.Outcome = s.clientName, s.session, s.history.getTime(), outcomeUnknown
	s.onBeginCall(c)
	return c
}

func (s *server) finishCall(c call, err error) {
	c.End, c.Outcome = s.history.getTime(), outcomeSaved
	if err != nil {
		c.Outcome, c.Error = outcomeUnknown, err.Error()
	}
	s.history.addCall(c)
}

func (s *server) openWriter(name string, lease time.Duration, ifEpoch int, timeout time.Duration) (driverWriter, error) {
	c := s.beginCall(call{Kind: callOpen, Target: session{Name: name}, Lease: lease, Timeout: timeout, IfEpoch: ifEpoch})
	// library_host reports on the writer's connection, which only a leased writer uses for writes.
	_, isGo := s.driver.(*goDriver)
	c.ReportsDone = isGo || strings.HasPrefix(s.clientName, interfaceLibrary) && lease == 0
	writer, err := s.driver.openWriter(name, lease, ifEpoch, timeout)
	if err == nil {
		c.Target.Epoch = writer.getEpoch()
		go s.recordDone(c.Target, writer)
	}
	s.finishCall(c, err)
	return writer, err
}

func (s *server) recordDone(target session, writer driverWriter) {
	err := writer.waitUntilDone()
	if err == nil {
		return
	}
	isFenced := errors.Is(err, ringkv.ErrFenced)
	if isFenced == errors.Is(err, ringkv.ErrClosed) {
		s.history.addViolation("error-class", "", "%+v ended with %q, expected either ErrFenced or ErrClosed", target, err)
	}
	now := s.history.getTime()
	s.history.addCall(call{Kind: callDone, Client: s.clientName, Target: target, Start: now, End: now, Error: err.Error(), IsFenced: isFenced})
}

func (s *server) closeWriter(name string, writer driverWriter) {
	s.beginCall(call{Kind: callInterrupt, Target: session{name, writer.getEpoch()}})
	writer.closeWriter()
}

// closeWhenFenced closes writer once the bound on Writer.Done has passed for a fence that comes within delay.
func (s *server) closeWhenFenced(name string, writer driverWriter, delay time.Duration) {
	time.AfterFunc(delay+doneDelay, func() { s.closeWriter(name, writer) })
}

// cycleIdleWriters reopens a name that no other process opens, with timeouts that fail some opens. Those must not fence their retries.
func (s *server) cycleIdleWriters(random *rand.Rand) {
	for name := idlePrefix + s.clientName; ; {
		if writer, err := s.openWriter(name, 0, 0, min(pickTimeout(random), pickTimeout(random))); err == nil {
			delay := getRandomDuration(random, time.Second)
			s.closeWhenFenced(name, writer, delay+time.Second)
			time.Sleep(delay)
		}
		time.Sleep(time.Millisecond)
	}
}

func (s *server) openName(name string, lease time.Duration) {
	writer, err := s.openWriter(name, lease, 0, openTimeout)
	for err != nil {
		time.Sleep(retryInterval)
		writer, err = s.openWriter(name, lease, 0, openTimeout)
	}
	s.writer, s.session = writer, session{name, writer.getEpoch()}
}

// watchWriters returns a poll function that also records its events.
func (s *server) watchWriters(prefix string) func() ([]ringkv.WriterEvent, error) {
	poll := s.driver.watchWriters(prefix)
	return func() ([]ringkv.WriterEvent, error) {
		events, err := poll()
		if err != nil {
			time.Sleep(retryInterval)
		}
		for _, event := range events {
			now := s.history.getTime()
			s.history.addCall(call{Kind: callEvent, Client: s.clientName, Target: session{event.Name, int(event.Epoch)},
				IsAlive: event.IsAlive, State: event.State, Start: now, End: now})
		}
		return events, err
	}
}

// contestName opens contestedName at the last epoch that it has seen, as the other servers do.
func (s *server) contestName(random *rand.Rand) {
	epoch := 0
	for poll := s.watchWriters(contestedName); ; time.Sleep(getRandomDuration(random, time.Second)) {
		// The second poll often returns the same change to several servers at once.
		for range 2 {
			events, _ := poll()
			for _, event := range events {
				epoch = int(event.Epoch)
			}
		}
		if writer, err := s.openWriter(contestedName, 0, epoch, openTimeout); err == nil {
			s.closeWhenFenced(contestedName, writer, getRandomDuration(random, 2*doneDelay)-doneDelay)
		}
	}
}

// startChanges sends templates as one write or commit. wait records the outcome, and reports whether it was saved.
func (s *server) startChanges(random *rand.Rand, templates ...write) (wait func() bool) {
	changes, commitID := make([]change, len(templates)), s.lastValueID.Add(1)
	for index, template := range templates {
		template.CommitID = commitID
		changes[index].write, changes[index].value = s.beginWriteFrom(template, s.pickSize(random))
	}
	waitForVersions := s.writer.startWrite(changes, pickTimeout(random))
	return func() bool {
		versions, err := waitForVersions()
		if err != nil {
			versions = make([]ringkv.Version, len(changes))
		}
		for index, c := range changes {
			s.finishWrite(c.write, versions[index], err)
		}
		return err == nil
	}
}

func getPlayerKeys(prefix string, player int) (keys []string) {
	for index := range playerKeyCount {
		keys = append(keys, fmt.Sprintf("%s{%d}/%d", prefix, player, index))
	}
	return keys
}

// recordItems records the result of one call that began at template.Start.
func (s *server) recordItems(template read, items []ringkv.Item) {
	template.End = s.history.getTime()
	for _, item := range items {
		s.history.addItem(template, item)
	}
}

func (s *server) acquireKeys(keys []string, kind writeKind) bool {
	var writes []*write
	for _, key := range keys {
		w, _ := s.beginWrite(kind, key, 0)
		writes = append(writes, w)
	}
	items, err := s.writer.acquireGroup(keys, kind == kindForce)
	if err == nil {
		s.recordItems(read{Session: s.session, Start: writes[0].Start, IsAtomic: true}, items)
	} else {
		items = make([]ringkv.Item, len(keys))
	}
	for index, w := range writes {
		w.ValueID = s.history.getValueID(items[index])
		s.finishWrite(w, items[index].Version, err)
	}
	return err == nil
}

// writePlayers acquires a player, commits to subsets of its keys, and sometimes releases it.
func (s *server) writePlayers(random *rand.Rand, prefix string) {
	pickOptionalTTL := func() time.Duration {
		if prefix != listingPrefix || random.IntN(3) == 0 {
			return 0
		}
		return pickTTL(random)
	}
	for ; ; time.Sleep(getRandomDuration(random, 10*time.Millisecond)) {
		keys := getPlayerKeys(prefix, random.IntN(1+random.IntN(playerCount)))
		// One failed acquisition in four is followed by a commit, which must fail too.
		if !s.acquireKeys(keys, []writeKind{kindAcquire, kindAcquire, kindForce}[random.IntN(3)]) && random.IntN(4) > 0 {
			continue
		}
		for isSaved := true; isSaved && random.IntN(6) > 0; {
			var waits []func() bool
			for range 1 + random.IntN(3) {
				var templates []write
				for _, index := range random.Perm(len(keys))[:1+random.IntN(len(keys))] {
					template := write{Key: keys[index], Kind: kindDelete}
					if random.IntN(8) > 0 {
						template.Kind, template.TTL = kindPut, pickOptionalTTL()
					}
					templates = append(templates, template)
				}
				waits = append(waits, s.startChanges(random, templates...))
			}
			for _, wait := range waits {
				isSaved = wait() && isSaved
			}
		}
		if random.IntN(2) == 0 {
			var templates []write
			for _, key := range keys {
				template := write{Key: key, Kind: kindRelease, TTL: pickOptionalTTL()}
				if prefix == listingPrefix {
					form := random.IntN(3)
					template.Kind, template.IsSplit = []writeKind{kindRelease, kindRelease, kindReleaseKeepingValue}[form], form == 1
				}
				templates = append(templates, template)
			}
			if prefix == listingPrefix && random.IntN(3) == 0 {
				templates = templates[:1]
			}
			s.startChanges(random, templates...)()
		}
	}
}

// readPlayers reads whole players from the view, from the cluster, and from a copy that only the view's changes update.
func (s *server) readPlayers(random *rand.Rand) {
	for s.driver.watchPrefix(playerPrefix) != nil {
		time.Sleep(retryInterval)
	}
	changedItems := map[string]ringkv.Item{}
	for ; ; time.Sleep(5 * time.Millisecond) {
		prefix := []string{playerPrefix, listingPrefix}[random.IntN(2)]
		keys := getPlayerKeys(prefix, random.IntN(1+random.IntN(playerCount)))
		template := read{Reader: s.clientName, Client: s.clientName, Start: s.history.getTime(), IsAtomic: true}
		switch random.IntN(4) {
		case 0:
			template.Reader += "-plain"
			if items, err := s.driver.fetchItems(keys); err == nil {
				s.recordItems(template, items)
			}
		case 1:
			changes, err := s.driver.takeChanges()
			requireNoError(err)
			for _, item := range changes {
				changedItems[item.Key] = item
			}
			for _, player := range []int{0, random.IntN(playerCount)} {
				var items []ringkv.Item
				for _, key := range getPlayerKeys(prefix, player) {
					item := changedItems[key]
					item.Key, item.Lag = key, unknownLag
					items = append(items, item)
				}
				s.recordItems(read{Reader: s.clientName + "-changes", Start: s.history.getTime(), IsAtomic: true}, items)
			}
		default:
			items, err := s.driver.readView(keys)
			if err != nil {
				s.history.addViolation("local-read", keys[0], "%s: %v", s.clientName, err)
			}
			s.recordItems(template, items)
		}
	}
}

// getOwnKey returns a key that no other session creates.
func (s *server) getOwnKey(prefix string, index int) string {
	return fmt.Sprintf("%s{%s.%d}/", prefix, s.clientName, index)
}

func (s *server) addAssets(items []ringkv.Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, item := range items {
		if strings.HasPrefix(item.Key, assetPrefix) {
			s.assets = append(s.assets, item.Key)
		}
	}
}

// writeAssets creates assets, alone or in pairs, and overwrites those that it has created or adopted.
func (s *server) writeAssets(random *rand.Rand) {
	for index := 0; ; index++ {
		time.Sleep(getRandomDuration(random, 20*time.Millisecond))
		key := s.getOwnKey(assetPrefix, index)
		if index == 0 || index%16 == 0 && !s.hasSteadyKeyCount {
			templates := []write{{Key: key + "0", Kind: kindPut}, {Key: key + "1", Kind: kindPut}}
			s.startChanges(random, templates[:1+random.IntN(2)]...)()
			s.addAssets([]ringkv.Item{{Key: key + "0"}})
			continue
		}
		s.mutex.Lock()
		key = s.assets[random.IntN(len(s.assets))]
		s.mutex.Unlock()
		s.startChanges(random, write{Key: key, Kind: kindPut})()
	}
}

// writeTimers writes keys at intervals close to their TTL, so that puts and acquisitions race with expiry.
func (s *server) writeTimers(random *rand.Rand) {
	for ; ; time.Sleep(getRandomDuration(random, 30*time.Millisecond)) {
		w := write{Key: s.getOwnKey(timerPrefix, random.IntN(30)), Kind: kindPut}
		switch random.IntN(8) {
		case 0:
			s.acquireKeys([]string{w.Key}, kindAcquire)
			continue
		case 1:
			w.Key, w.IsEphemeral = s.getOwnKey(presencePrefix, random.IntN(10)), true
		case 2:
			// A put with no TTL replaces a deadline, and its key may outlast the server.
			if s.hasSteadyKeyCount {
				w.Key = s.getOwnKey(timerPrefix, 0)
			}
		default:
			w.TTL = pickTTL(random)
		}
		templates := []write{w}
		if !w.IsEphemeral && random.IntN(3) == 0 {
			templates = append(templates, write{Key: w.Key + "sibling", Kind: kindPut, TTL: pickTTL(random)})
		}
		if s.startChanges(random, templates...)() && w.IsEphemeral && random.IntN(3) == 0 {
			// This release must be refused.
			s.startChanges(random, write{Key: w.Key, Kind: []writeKind{kindRelease, kindReleaseKeepingValue}[random.IntN(2)]})()
		}
	}
}

func pickTTL(random *rand.Rand) time.Duration {
	return time.Millisecond + getRandomDuration(random, getRandomDuration(random, maxTimerTTL)+1).Truncate(time.Millisecond)
}

// loadAssets repeats the scan of the name's assets until it completes or the writer is fenced.
func (s *server) loadAssets() error {
	for {
		start := s.history.getTime()
		items, err := s.writer.loadOwnKeys(assetPrefix)
		s.recordItems(read{Session: s.session, Start: start}, items)
		s.addAssets(items)
		if err == nil || isFinalError(err) {
			return err
		}
		time.Sleep(retryInterval)
	}
}

func isFinalError(err error) bool {
	return errors.Is(err, ringkv.ErrFenced) || errors.Is(err, ringkv.ErrClosed) || strings.Contains(err.Error(), "client is closed")
}

// adoptServer follows the manual: it repeats a failed Adopt. Outside Go, it then loads the keys that the earlier attempts took.
// With isAbandoned it makes one short attempt, so that the remaining keys must pass to its own adopter.
func (s *server) adoptServer(random *rand.Rand, target session, isAbandoned bool) {
	c := s.beginCall(call{Kind: callAdopt, Target: target})
	for attemptCount := 1; ; attemptCount++ {
		start, timeout := s.history.getTime(), pickTimeout(random)
		if isAbandoned {
			timeout = getRandomDuration(random, 15*time.Millisecond)
		}
		items, err := s.writer.adoptKeys(target, timeout)
		s.recordItems(read{Session: s.session, Start: start, IsAdopted: true}, items)
		s.addAssets(items)
		c.KeyCount += len(items)
		if _, isGo := s.writer.(goWriter); err == nil && attemptCount > 1 && !isGo {
			err = s.loadAssets()
		}
		if err == nil || isAbandoned || isFinalError(err) {
			s.finishCall(c, err)
			return
		}
		time.Sleep(retryInterval)
	}
}

// adoptServers races with the other servers for each dead one, and sometimes adopts one under a live lease.
func (s *server) adoptServers(random *rand.Rand) {
	if s.loadAssets() != nil {
		return
	}
	// Two calls for one target would divide its keys between them.
	isAttempted := map[session]bool{}
	for poll := s.watchWriters(serverPrefix); ; {
		events, _ := poll()
		for _, event := range events {
			target := session{event.Name, int(event.Epoch)}
			if event.Name != s.session.Name && !isAttempted[target] && (event.State != ringkv.WriterAlive || random.IntN(40) == 0) {
				isAttempted[target] = true
				go s.adoptServer(forkRandom(random), target, random.IntN(3) == 0)
			}
		}
	}
}
