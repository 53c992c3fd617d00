package budget

import (
	"context"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// The first waiter polls, since the cache and the writers free memory without notice. Its intervals double up to maxPollInterval.
	minPollInterval, maxPollInterval = 100 * time.Microsecond, 5 * time.Millisecond
	// queuedPollInterval is the interval at which a later waiter checks its timeout.
	queuedPollInterval = 100 * time.Millisecond
	// spareDivisor keeps 1/16 of the limit from a new holder, for the growth of those that are running.
	spareDivisor = 16
)

// Decision is the answer to a request.
type Decision uint8

const (
	// Granted and Refused end the request. After any other decision the caller must repeat it.
	Granted Decision = iota
	Refused
	// MustEvict asks the caller to shrink the cache to GetEvictionTarget first.
	MustEvict
	// MustWait is the decision for the first waiter of a class, and Queued for the others.
	MustWait
	Queued
)

// Account has the reservations of one connection, which makes one request at a time.
type Account struct {
	// Command has the class Reads, Loads or Commands. Write requests no bytes, and only waits until Writes has capacity.
	Command, Reply, Write Reservation

	budget *Budget
	// isWaiting is set during a request. firstSince is zero while it is queued, and isFirst signals the end of that.
	isWaiting             bool
	waitStart, firstSince time.Time
	isFirst               chan struct{}
	hasEvicted            bool
}

// Reservation is memory that an Account holds in one class.
type Reservation struct {
	account   *Account
	class     Class
	byteCount int64
	grantedAt time.Time
}

// NewAccount returns an account that holds nothing.
func (b *Budget) NewAccount() *Account {
	a := &Account{budget: b, isFirst: make(chan struct{}, 1)}
	a.Command.account, a.Reply.account, a.Write.account = a, a, a
	return a
}

// GetBytes returns the size of r.
func (r *Reservation) GetBytes() int64 { return r.byteCount }

// IsIn reports whether r holds memory of class.
func (r *Reservation) IsIn(class Class) bool { return r.byteCount > 0 && r.class == class }

// Request asks to replace r by byteCount of class.
//
// Requests are served in order, except that a holder grows first and a small reply may overtake. One that lacks free
// memory waits for the running holders, and only then takes it from the cache. For example, twelve clients that each
// read most of a full cache run one after another, and evict nothing.
func (r *Reservation) Request(class Class, byteCount int64, now time.Time) Decision {
	a, b := r.account, r.account.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := &b.shares[class]
	if !a.isWaiting {
		a.isWaiting, a.waitStart, a.firstSince, a.hasEvicted = true, now, time.Time{}, false
		share.waiters = append(share.waiters, r)
		share.waiterCount.Add(1)
	}
	decision := Queued
	if share.waiters[0] == r || class == Replies || r.IsIn(class) {
		if a.firstSince.IsZero() {
			a.firstSince = now
		}
		decision = r.admit(class, byteCount, now)
	}
	if a.hasEvicted = decision == MustEvict; decision >= MustWait && r.hasTimedOut(class, now) {
		decision = Refused
	}
	if decision <= Refused {
		r.leaveQueue(share)
	}
	return decision
}

// admit grants the request, or returns MustEvict or MustWait.
func (r *Reservation) admit(class Class, byteCount int64, now time.Time) Decision {
	b := r.account.budget
	share, growth := &b.shares[class], byteCount-r.byteCount
	shareBytes := share.UsedBytes.Load() + byteCount
	if r.IsIn(class) {
		shareBytes -= r.byteCount
	}
	isGuaranteed, freeBytes := shareBytes <= share.minBytes, b.GetFreeBytes()
	fitsShare, fitsLimit := shareBytes <= share.maxBytes, isGuaranteed || growth <= freeBytes
	leavesSpare := isGuaranteed || r.byteCount > 0 || class > Commands || growth <= freeBytes-b.maxBytes/spareDivisor
	mayOverdraw := class <= Commands && (share.overdraft == nil || share.overdraft == r)
	switch {
	case !fitsShare && !mayOverdraw, (!fitsLimit || !leavesSpare) && r.expectsRelease(now):
		return MustWait
	case !fitsLimit && class >= Commands && !r.account.hasEvicted:
		return MustEvict
	case !fitsLimit && !mayOverdraw:
		return MustWait
	}
	if !r.IsIn(class) {
		r.resize(0)
	}
	r.class, r.grantedAt = class, now
	if r.resize(byteCount); byteCount > 0 && (!fitsShare || !fitsLimit) {
		share.overdraft = r
	}
	if share.busySince.IsZero() {
		share.busySince = now
	}
	return Granted
}

// expectsRelease reports whether another connection is likely to free memory soon: it holds some, and waits neither for more nor for the cluster.
func (r *Reservation) expectsRelease(now time.Time) bool {
	b := r.account.budget
	if now.Sub(r.account.firstSince) >= b.stallTimeout {
		return false
	}
	for holder := range b.holders {
		if !holder.account.isWaiting && holder.class != Loads && now.Sub(holder.grantedAt) < b.stallTimeout {
			return true
		}
	}
	return false
}

// hasTimedOut reports whether a request for class must be refused. A read that waits to become a load
// gives up early if the loads are stalled, as in an outage, and another read needs its memory.
func (r *Reservation) hasTimedOut(class Class, now time.Time) bool {
	b := r.account.budget
	share := &b.shares[class]
	if class == Loads && r.IsIn(Reads) && b.shares[Reads].HasWaiters() && !share.busySince.IsZero() && now.Sub(share.busySince) >= b.stallTimeout {
		return true
	}
	return now.Sub(r.account.waitStart) >= b.timeout && now.Sub(share.progressAt) >= b.timeout
}

func (r *Reservation) leaveQueue(share *Share) {
	index := slices.Index(share.waiters, r)
	invariant.Check(index >= 0, "a request leaves a queue that it has not joined")
	share.waiters, r.account.isWaiting = slices.Delete(share.waiters, index, index+1), false
	if share.waiterCount.Add(-1) > 0 && index == 0 {
		select {
		case share.waiters[0].account.isFirst <- struct{}{}:
		default:
		}
	}
}

func (r *Reservation) resize(byteCount int64) {
	b := r.account.budget
	share := &b.shares[r.class]
	usedBytes := share.UsedBytes.Add(byteCount - r.byteCount)
	invariant.Check(usedBytes >= 0, "class %d uses %d bytes", r.class, usedBytes)
	if r.byteCount = byteCount; byteCount > 0 {
		b.holders[r] = struct{}{}
	} else if delete(b.holders, r); share.overdraft == r {
		share.overdraft = nil
	}
}

// Shrink releases all of r beyond byteCount.
func (r *Reservation) Shrink(byteCount int64) {
	if byteCount < r.byteCount {
		r.account.budget.mutex.Lock()
		defer r.account.budget.mutex.Unlock()
		r.resize(byteCount)
	}
}

// GetEvictionTarget returns the size of the cache beside which r can grow to byteCount.
func (r *Reservation) GetEvictionTarget(byteCount int64) int64 {
	b := r.account.budget
	return b.maxBytes - b.GetBufferBytes() - (byteCount - r.byteCount)
}

// Acquire makes a request until it is granted or refused, or ctx ends. If it must wait or evict, it does so inside runWait.
func (r *Reservation) Acquire(ctx context.Context, class Class, byteCount int64, evictTo func(targetBytes int64), runWait func(wait func())) (isGranted bool) {
	if decision := r.Request(class, byteCount, time.Now()); decision <= Refused {
		return decision == Granted
	}
	// runWait may first block on its client, and the queue must not wait for that.
	r.cancelRequest(class)
	runWait(func() { isGranted = r.repeatRequest(ctx, class, byteCount, evictTo) })
	return isGranted
}

func (r *Reservation) repeatRequest(ctx context.Context, class Class, byteCount int64, evictTo func(targetBytes int64)) (isGranted bool) {
	for interval := minPollInterval; ; {
		delay := queuedPollInterval
		switch r.Request(class, byteCount, time.Now()) {
		case Granted:
			return true
		case Refused:
			return false
		case MustEvict:
			evictTo(r.GetEvictionTarget(byteCount))
			continue
		case MustWait:
			delay, interval = interval, min(2*interval, maxPollInterval)
		}
		select {
		case <-time.After(delay):
		case <-r.account.isFirst:
		case <-ctx.Done():
			r.cancelRequest(class)
			return false
		}
	}
}

func (r *Reservation) cancelRequest(class Class) {
	b := r.account.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.leaveQueue(&b.shares[class])
}
