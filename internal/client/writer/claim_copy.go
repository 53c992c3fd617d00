package writer

import (
	"math"
)

// maxClaimsOnLoop is the number of claims that the loop copies itself, in a few milliseconds. A longer copy would delay the renewals of leases.
const maxClaimsOnLoop = 4096

// runClaimCopy calls work, which copies claimCount claims or listed keys, and then done. It calls both before it returns if they are few.
func (d *Dispatcher) runClaimCopy(claimCount int, work, done func()) {
	if claimCount > maxClaimsOnLoop {
		d.loop.RunBlocking(work, done)
		return
	}
	work()
	done()
}

// frozenClaims is the claims of a stopped writer, in a Writer that nothing modifies. Any goroutine may read it.
type frozenClaims struct {
	*Writer
	incarnation uint64
}

func (d *Dispatcher) newFrozenClaims(source *Writer) *frozenClaims {
	return &frozenClaims{source, d.session.GetRing().Incarnation}
}

// freezeClaims moves the claims out of a stopped writer, which keeps only the keys that have operations. Later calls have the same result.
func (w *Writer) freezeClaims() *frozenClaims {
	if w.frozen != nil {
		return w.frozen
	}
	w.frozen = w.dispatcher.newFrozenClaims(&Writer{identity: w.identity, options: w.options, keys: w.keys, evictedKeys: w.evictedKeys, checks: w.checks})
	w.keys, w.idleKeys, w.evictedKeys, w.checks = map[string]*keyState{}, list[keyState]{}, newEvictedKeys(), newExpiryChecks()
	for _, queue := range w.activeQueues.listElements() {
		if key := queue.key; w.frozen.keys[key.name] == key {
			w.keys[key.name], w.frozen.keys[key.name] = key, &keyState{claim: key.claim}
		}
	}
	return w.frozen
}

// storeClaims passes the claims of a closing writer to Options.OnClose and to closedClaims.
func (w *Writer) storeClaims() {
	frozen := w.freezeClaims()
	if w.frozen = nil; !w.isOpened {
		return
	}
	if w.options.OnClose != nil {
		var snapshot *ClaimSnapshot
		w.onCloseDone = make(chan struct{})
		w.dispatcher.runClaimCopy(frozen.countClaims(), func() { snapshot, _ = frozen.newClaimSnapshot(math.MaxInt) }, func() {
			w.options.OnClose(snapshot)
			close(w.onCloseDone)
		})
	}
	w.retainClaims(frozen)
}

// WaitForOnClose follows Close, and blocks until Options.OnClose has returned or loopDone is closed. It must not be called on the loop.
func (w *Writer) WaitForOnClose(loopDone <-chan struct{}) {
	if w.onCloseDone != nil {
		select {
		case <-w.onCloseDone:
		case <-loopDone:
		}
	}
}
