package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lookupTimeout exceeds the default of resolv.conf(5) for two silent name servers and two attempts.
	lookupTimeout = 30 * time.Second
	// After a failed lookup, the next one of that host starts no sooner than a delay that doubles between these bounds.
	minLookupBackoff, maxLookupBackoff = 50 * time.Millisecond, 2 * time.Second
	// maxResolvedHosts is several times the nodes of the largest ring.
	maxResolvedHosts = 8192
)

// resolver keeps the last IP addresses of each host name, so that a dial does not wait for a name server. An address has no
// lifetime: every dial starts a lookup, unless one is running or has just failed. It is safe for concurrent use.
type resolver struct {
	loop       *Loop
	lookUpHost func(ctx context.Context, host string) ([]string, error)

	mutex sync.Mutex
	// lookups holds the latest lookup of each host.
	lookups map[string]*hostLookup
}

// hostLookup is one query for a host name. It outlives the dial that started it.
type hostLookup struct {
	startTime time.Duration
	// previousIPs are the addresses that were known at startTime.
	previousIPs []string
	// done is closed once the fields below are set.
	done chan struct{}
	// ips equals previousIPs after an error, unless that says that the name does not exist.
	ips []string
	err error
	// backoff is zero after a success. The next lookup may start at retryTime.
	backoff, retryTime time.Duration
}

func newResolver(loop *Loop) *resolver {
	return &resolver{loop: loop, lookUpHost: net.DefaultResolver.LookupHost, lookups: map[string]*hostLookup{}}
}

func isHostName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

func (l *hostLookup) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// refreshHost returns the latest lookup of host, and starts it if that is due.
func (r *resolver) refreshHost(host string) *hostLookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.lookups[host]
	if previous == nil {
		previous = &hostLookup{}
		for evicted := range r.lookups {
			if len(r.lookups) < maxResolvedHosts {
				break
			}
			delete(r.lookups, evicted)
		}
	} else if !previous.isDone() || readClock() < previous.retryTime {
		return previous
	}
	started := &hostLookup{startTime: readClock(), previousIPs: previous.ips, done: make(chan struct{})}
	r.lookups[host] = started
	r.loop.goroutines.Go(func() { r.runLookup(host, started, previous.backoff) })
	return started
}

func (r *resolver) runLookup(host string, lookup *hostLookup, previousBackoff time.Duration) {
	defer close(lookup.done)
	ctx, cancel := context.WithTimeout(r.loop.context, lookupTimeout)
	defer cancel()
	if lookup.ips, lookup.err = r.lookUpHost(ctx, host); lookup.err == nil {
		return
	}
	lookup.backoff = min(max(2*previousBackoff, minLookupBackoff), maxLookupBackoff)
	lookup.retryTime = readClock() + lookup.backoff
	if cause, isDNSError := errors.AsType[*net.DNSError](lookup.err); !isDNSError || !cause.IsNotFound {
		lookup.ips = lookup.previousIPs
	}
}

// hasChanged reports whether l, which must be done, has found other addresses than the previous ones.
func (l *hostLookup) hasChanged() bool {
	return !slices.Equal(slices.Sorted(slices.Values(l.ips)), slices.Sorted(slices.Values(l.previousIPs)))
}

func (r *resolver) hasIPs(host string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latest := r.lookups[host]
	return latest != nil && (len(latest.previousIPs) > 0 || latest.isDone() && len(latest.ips) > 0)
}
