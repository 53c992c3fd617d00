// Package relays is a client's side of relays. Its Selector is the client's network: it keeps connections to two
// relays, uses one for everything, and changes to the other when that is clearly better. The views change later than the
// requests to nodes, if their reload would take longer than the client has waited (source.go).
//
// It is a deterministic state machine: call every method on the loop.
package relays

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// healthyLinkCount relays stay connected. Further ones are dialed while fewer are healthy, up to maxLinkCount connections.
	healthyLinkCount, maxLinkCount = 2, 4
	// maxExplainedRelays is the number of failures that an error names.
	maxExplainedRelays = 3
)

// Config configures a Selector. A zero duration selects its default.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	// Addresses lists at least one relay. An only address is dialed twice, since it may be a load balancer's.
	Addresses []string
	// Rack, if set, is the rack of the relays that the client prefers.
	Rack string
	// Logger, if set, receives the changes of relay.
	Logger *slog.Logger
	// NewProbe returns the probe to send now.
	NewProbe func() *wire.RelayProbe
	// ListLargePrefixes, if set, returns the wire.RelayProbe.PreloadedPrefixes of a standby.
	ListLargePrefixes func() []string
	// CountReloadKeys, if set, returns the number of watched keys that a standby may have to load from the nodes.
	CountReloadKeys func() int
	// IsAwaitingFirstData, if set, reports whether a watch is incomplete, and a relay that is cut off could serve it after a change of relay.
	IsAwaitingFirstData func() bool
	// OnActivate follows the choice of a relay, and the end of the connections through the previous one.
	OnActivate func()
	// OnError, if set, receives each failure of an address.
	OnError func(address string, cause error)

	// ProbeInterval (40 ms) is the time between two probes of the relay in use. The other intervals are multiples of it.
	ProbeInterval time.Duration
	// MinTimeout (60 ms) is the silence of a relay, or of all nodes towards it, after which the client prefers another.
	MinTimeout time.Duration
	// ReturnDelay (30 s) is the least time for which a relay must be healthy before a client that prefers it returns.
	ReturnDelay time.Duration
	// ReloadTimePerKey (4 µs) is the CPU time that a relay needs for a client's key that it lacks.
	ReloadTimePerKey time.Duration
}

// The intervals of a Selector, in multiples of Config.ProbeInterval.
const (
	// A standby is probed every second, or every 200 ms while the relay in use has a problem.
	standbyProbeFactor, urgentProbeFactor = 25, 5
	// A dial delays the next one by 200 ms, and a link that is silent for 5 s ends, unless the relay's kernel acknowledges.
	dialDelayFactor, silenceFactor = 5, 125
	// An address is dialed again within 500 ms, or within 5 s while another relay is in use.
	urgentBackoffFactor, maxBackoffFactor = 12, 125
)

// Stats is a snapshot of a Selector.
type Stats struct {
	// Address is the address of the relay that feeds the views, or "". ChangeCount counts the times that they have left or lost one.
	Address     string
	ChangeCount uint64
	// CrossRackBytes counts the bytes sent to and received from the relays outside Config.Rack.
	CrossRackBytes uint64
}

// Selector implements eventloop.Network with channels through the relay in use.
type Selector struct {
	config Config
	loop   eventloop.Loop
	// relays is in the client's order of preference, which is random so that clients spread evenly. The remote ones are last.
	relays []*relay
	// active is the link of the channels to nodes since activationTime, and source that of the views. Either may be nil.
	active, source *link
	activationTime time.Duration
	timeout        timeout
	search         cacheSearch
	returnDelay    time.Duration
	task           *eventloop.Task
	changeCount    uint64
	// crossRackBytes covers the links that have ended.
	crossRackBytes uint64
	isClosed       bool
	// certificates is the result of ListCertificates.
	certificates atomic.Pointer[[]*x509.Certificate]
}

// relay is one element of Config.Addresses.
type relay struct {
	address string
	// isRemote is as of its last answer.
	isRemote bool
	// link is nil while there is no connection.
	link         *link
	failure      error
	failureCount int
	failureTime  time.Duration
	// duplicateTime is when the address last led to the relay in use, or zero.
	duplicateTime time.Duration
	// backoff is the random part, from 0.5 to 1, of the delay after failureTime.
	backoff float64
}

// New returns a Selector that starts to dial once the running callback has ended.
func New(config Config) *Selector {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ProbeInterval = cmp.Or(config.ProbeInterval, 40*time.Millisecond)
	config.MinTimeout = cmp.Or(config.MinTimeout, 60*time.Millisecond)
	config.ReturnDelay = cmp.Or(config.ReturnDelay, 30*time.Second)
	config.ReloadTimePerKey = cmp.Or(config.ReloadTimePerKey, 4*time.Microsecond)
	s := &Selector{config: config, loop: config.Loop, timeout: timeout{minimum: config.MinTimeout}}
	for index := range max(len(config.Addresses), healthyLinkCount) {
		s.relays = append(s.relays, &relay{address: config.Addresses[index%len(config.Addresses)]})
	}
	s.loop.Random().Shuffle(len(s.relays), func(left, right int) { s.relays[left], s.relays[right] = s.relays[right], s.relays[left] })
	s.returnDelay = eventloop.DrawDuration(s.loop, config.ReturnDelay, 2*config.ReturnDelay)
	s.task = eventloop.NewTask(s.loop, s.checkLinks)
	s.task.Defer()
	return s
}

// Close ends all connections.
func (s *Selector) Close() {
	s.isClosed, s.active, s.source = true, nil, nil
	s.task.Stop()
	for _, target := range s.relays {
		target.closeLink()
	}
}

// GetStats returns the current state.
func (s *Selector) GetStats() Stats {
	stats := Stats{ChangeCount: s.changeCount, CrossRackBytes: s.crossRackBytes}
	for _, target := range s.relays {
		stats.CrossRackBytes += target.link.countCrossRackBytes()
	}
	if s.source != nil {
		stats.Address = s.source.relay.address
	}
	return stats
}

// Dial implements eventloop.Network. address names a node in the ring, or wire.RelayAddress.
func (s *Selector) Dial(address string, handler eventloop.Handler) eventloop.Connection {
	carrier := s.active
	if address == wire.RelayAddress {
		carrier = s.source
	}
	if carrier == nil {
		return newFailedConnection(s.loop, handler, s.newUnavailableError())
	}
	return carrier.channels.Open(address, wire.FormatVersion, handler)
}

// DialBulk implements eventloop.Network.
func (s *Selector) DialBulk(address string, handler eventloop.Handler) eventloop.Connection {
	return s.Dial(address, handler)
}

// GetCutClock implements eventloop.Network. The connection to the relay carries the markers of all its channels.
func (s *Selector) GetCutClock() *eventloop.CutClock { return s.config.Network.GetCutClock() }

func (s *Selector) newUnavailableError() error {
	var reasons []string
	for _, target := range s.relays {
		if reason := target.address + ": " + s.Describe(target.address); len(reasons) < maxExplainedRelays && !slices.Contains(reasons, reason) {
			reasons = append(reasons, reason)
		}
	}
	return fmt.Errorf("no relay is available (%s)", strings.Join(reasons, "; "))
}

// Describe says why the relay at address is not in use.
func (s *Selector) Describe(address string) string {
	switch target := s.relays[slices.IndexFunc(s.relays, func(other *relay) bool { return other.address == address })]; {
	case target.failure != nil:
		return target.failure.Error()
	case target.link != nil:
		return "the relay has not answered"
	default:
		return "not dialed"
	}
}

func (s *Selector) scaleInterval(factor time.Duration) time.Duration {
	return factor * s.config.ProbeInterval
}

// checkLinks runs at every probe interval, and after each event of a link.
func (s *Selector) checkLinks() {
	now := s.loop.Now()
	better, reason := s.findBetterLink(now)
	if better != nil {
		s.activateLink(better, now)
	}
	sourceDueTime := s.updateSource(better != nil && reason == problemNone, now)
	if s.searchCaches(now); s.isClosed {
		return
	}
	s.rotateLastLink(now)
	s.adjustLinks(now)
	isUrgent, nextTime := s.active == nil || s.active.findProblem(now) != problemNone, min(now+s.config.ProbeInterval, sourceDueTime)
	for _, target := range s.relays {
		switch probed := target.link; {
		case probed == nil:
		case probed.isInUse():
			probed.probeAfter(s.config.ProbeInterval, now)
			if dueTime := probed.getDueTime(now); dueTime > now {
				nextTime = min(nextTime, dueTime)
			}
		case isUrgent && s.active != nil && probed.probeTime < s.active.problemTime:
			probed.probeAfter(0, now)
		case isUrgent:
			probed.probeAfter(s.scaleInterval(urgentProbeFactor), now)
		default:
			probed.probeAfter(s.scaleInterval(standbyProbeFactor), now)
		}
	}
	s.task.RunAt(nextTime)
}

// findBetterLink returns the link to change to, or nil. It leaves a relay only for one that has shown, since the problem began, that it
// lacks that problem. So a client that has itself stalled stays, as do all clients while the nodes or all relays are in trouble.
func (s *Selector) findBetterLink(now time.Duration) (better *link, current problem) {
	current = problemDisconnected
	if s.active != nil {
		current = s.active.updateProblem(now)
	}
	// A relay that has just been dialed may answer before the standby does, which must not take the client out of its rack.
	isAwaitingLocal := false
	for _, target := range s.relays {
		candidate := target.link
		if candidate == s.active && candidate != nil && current == problemNone {
			break
		}
		if candidate == nil || candidate == s.active || !candidate.isAnswering(now) || target.isRemote && isAwaitingLocal {
			continue
		}
		isAwaitingLocal = isAwaitingLocal || s.active != nil && !target.isRemote && candidate.isProbing()
		if s.active == nil && (better == nil || candidate.findProblem(now) < better.findProblem(now)) ||
			s.active != nil && better == nil && s.isBetter(candidate, s.active, now) {
			better = candidate
		}
	}
	return better, current
}

// isBetter compares candidate, which answers, with active, a link in use whose problem is up to date.
func (s *Selector) isBetter(candidate, active *link, now time.Duration) bool {
	current := active.problem
	if current == problemNone {
		return candidate.findProblem(now) == problemNone && now-candidate.healthySince >= s.returnDelay
	}
	if candidate.answeredProbeTime < active.problemTime {
		return false
	}
	switch current {
	case problemUnreachableRanges:
		// A range whose voters have all failed is lost to every relay, but not at the same instant.
		return candidate.findProblem(now) <= current && candidate.status.UnreachableRangeCount <= active.status.UnreachableRangeCount/2 &&
			candidate.answeredProbeTime-active.problemTime >= s.scaleInterval(standbyProbeFactor)
	case problemCutOff:
		return candidate.status.NodeSilence < min(active.status.NodeSilence/2, s.timeout.get(now))
	default:
		return true
	}
}

var errRelayChanged = errors.New("the client has changed to another relay")

// activateLink moves the channels to nodes. Their requests are repeated, which costs next no load.
func (s *Selector) activateLink(next *link, now time.Duration) {
	previous := s.active
	if s.active, s.activationTime = next, now; previous != nil {
		previous.channels.FailMatching(errRelayChanged, func(open *channel.Channel) bool { return open.GetAddress() != wire.RelayAddress })
	}
	next.problem, next.isSampled, next.stalls.total = problemNone, true, 0
	if s.source != nil {
		s.source.stalls.total = 0
	}
	s.config.OnActivate()
}

// adjustLinks keeps the links in use, and the links of the first healthy relays. A recent dial delays further dials, but
// closes no link: its address may be silent, as in a lost rack, and the client would then have no standby.
func (s *Selector) adjustLinks(now time.Duration) {
	healthyCount, recentDialCount, linkCount := 0, 0, 0
	for _, target := range s.relays {
		if target.link != nil {
			linkCount++
		}
	}
	for _, target := range s.relays {
		if healthyCount >= healthyLinkCount {
			if target.link != nil && !target.link.isInUse() {
				target.closeLink()
			}
			continue
		}
		if target.link == nil && healthyCount+recentDialCount < healthyLinkCount && linkCount < maxLinkCount && now >= s.getRetryTime(target) {
			target.link = newLink(s, target)
			linkCount++
		}
		switch current := target.link; {
		case current == nil:
		case current.isSilent(now):
			s.failLink(current, fmt.Errorf("no answer within %v", s.scaleInterval(silenceFactor)))
		case current.isRecentDial(now):
			// The first choice gets a head start, or half of all clients would later return to it.
			if recentDialCount++; s.active == nil {
				return
			}
		case current.findProblem(now) <= problemUnreachableRanges:
			healthyCount++
		}
	}
}

func (s *Selector) getRetryTime(target *relay) time.Duration {
	limit, duplicateDelay := s.scaleInterval(maxBackoffFactor), s.returnDelay
	if s.active == nil || s.active.problem > problemUnreachableRanges {
		limit, duplicateDelay = s.scaleInterval(urgentBackoffFactor), s.scaleInterval(urgentBackoffFactor)
	}
	if target.duplicateTime > target.failureTime {
		return target.duplicateTime + duplicateDelay
	}
	if target.failureCount == 0 {
		return 0
	}
	return target.failureTime + time.Duration(target.backoff*float64(min(s.config.ProbeInterval<<min(target.failureCount-1, 16), limit)))
}

// failLink closes failed, and has its address dialed again later.
func (s *Selector) failLink(failed *link, cause error) {
	target := failed.relay
	target.closeLink()
	target.failureCount, target.failureTime, target.backoff = target.failureCount+1, s.loop.Now(), (1+s.loop.Random().Float64())/2
	s.reportFailure(target, cause)
	s.task.Defer()
	if failed == s.active {
		s.active = nil
	}
	if failed == s.source {
		s.source = nil
		s.changeCount++
	}
	failed.channels.Fail(fmt.Errorf("relay %s: %w", target.address, cause))
}

func (s *Selector) reportFailure(target *relay, cause error) {
	if target.failure = cause; s.config.OnError != nil {
		s.config.OnError(target.address, cause)
	}
}

func (r *relay) closeLink() {
	if closed := r.link; closed != nil {
		closed.selector.crossRackBytes += closed.countCrossRackBytes()
		closed.connection.Close()
		r.link = nil
		closed.selector.updateCertificates()
	}
}

// failedConnection is the result of a Dial with no relay in use.
type failedConnection struct{ isClosed bool }

func newFailedConnection(loop eventloop.Loop, handler eventloop.Handler, cause error) *failedConnection {
	failed := &failedConnection{}
	loop.Defer(func() {
		if !failed.isClosed {
			handler.HandleClose(failed, cause)
		}
	})
	return failed
}

func (*failedConnection) Send(wire.Message)               {}
func (*failedConnection) SendBulk(wire.Message)           {}
func (*failedConnection) GetProgress() eventloop.Progress { return eventloop.Progress{} }
func (*failedConnection) GetQueuedBytes() int             { return 0 }
func (*failedConnection) GetFormatVersion() uint8         { return wire.FormatVersion }
func (c *failedConnection) Close()                        { c.isClosed = true }
