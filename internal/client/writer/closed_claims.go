package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const (
	// maxClosedClaimBytes bounds the claims of closedClaims.
	maxClosedClaimBytes = 4 << 20
	// maxClosedKeyBytes bounds their ClaimSnapshot.ExpiringKeys apart, so that a check never displaces a claim.
	// Each further check is a StoredCheck of 16 bytes, of which a claim has at most one.
	maxClosedKeyBytes = 4 << 20
	// These are about the memory of a closedWriter, of a StoredClaim and of a string without its bytes.
	closedWriterBytes, storedClaimBytes, stringHeaderBytes = 192, 24, 16
)

// closedClaims holds the claims of the writers that closed last, for the next writer of each name in the same client.
// A program keeps its state when it reopens a name, as a client of the agent does after each reconnect.
type closedClaims struct {
	// writers is ordered oldest first.
	writers             []*closedWriter
	byteCount, keyBytes int
	// isCopying is set while copyClosedClaims builds a snapshot.
	isCopying bool
}

type closedWriter struct {
	identity record.Writer
	epochRun *epochRun
	// frozen is set until snapshot is.
	frozen              *frozenClaims
	snapshot            *ClaimSnapshot
	claimCount          int
	byteCount, keyBytes int
}

func (c *closedClaims) removeWriter(index int) *closedWriter {
	removed := c.writers[index]
	c.writers, c.byteCount, c.keyBytes = slices.Delete(c.writers, index, index+1), c.byteCount-removed.byteCount, c.keyBytes-removed.keyBytes
	return removed
}

func (w *Writer) countClaims() int {
	claimCount := len(w.keys)
	for _, set := range w.evictedKeys.listSets() {
		claimCount += len(set)
	}
	return claimCount
}

// computeClaimBytes returns what the writer's claims take of maxClosedClaimBytes.
func (w *Writer) computeClaimBytes() int {
	byteCount := closedWriterBytes + len(w.identity.Name) + w.countClaims()*storedClaimBytes
	for hash, generations := range w.checks.finalGenerations {
		byteCount += (1 + len(generations)) * storedClaimBytes
		if check := w.checks.byHash[hash]; check != nil {
			byteCount += stringHeaderBytes + len(check.key)
		}
	}
	return byteCount
}

func (w *Writer) hasInheritableClaims() bool {
	return !w.options.IsTool && w.countClaims() > 0 && w.computeClaimBytes() <= maxClosedClaimBytes
}

// retainClaims adds the claims of a closing writer to closedClaims, and drops the oldest that no longer fit.
func (w *Writer) retainClaims(frozen *frozenClaims) {
	if w.hasSuccessor || w.dispatcher.isClosed || !frozen.hasInheritableClaims() {
		return
	}
	c := &w.dispatcher.closedClaims
	closed := &closedWriter{identity: w.identity, epochRun: w.epochRun, frozen: frozen, claimCount: frozen.countClaims(), byteCount: frozen.computeClaimBytes()}
	c.writers, c.byteCount = append(c.writers, closed), c.byteCount+closed.byteCount
	for c.byteCount > maxClosedClaimBytes {
		c.removeWriter(0)
	}
	w.dispatcher.copyClosedClaims()
}

// copyClosedClaims builds the missing snapshots in sequence, since each may use what the others leave of maxClosedKeyBytes.
func (d *Dispatcher) copyClosedClaims() {
	c := &d.closedClaims
	index := slices.IndexFunc(c.writers, func(closed *closedWriter) bool { return closed.snapshot == nil })
	if index < 0 || c.isCopying {
		return
	}
	c.isCopying = true
	var snapshot *ClaimSnapshot
	closed, keyBytes := c.writers[index], maxClosedKeyBytes-c.keyBytes
	d.runClaimCopy(closed.claimCount, func() { snapshot, keyBytes = closed.frozen.newClaimSnapshot(keyBytes) }, func() {
		if c.isCopying = false; slices.Contains(c.writers, closed) {
			closed.frozen, closed.snapshot, closed.keyBytes, c.keyBytes = nil, snapshot, keyBytes, c.keyBytes+keyBytes
		}
		d.copyClosedClaims()
	})
}

// findPredecessorEpoch returns the highest earlier epoch of the writer's epochRun whose claims no writer has inherited, or zero.
func (w *Writer) findPredecessorEpoch() (epoch uint64) {
	for _, other := range w.dispatcher.writers {
		if other.epochRun == w.epochRun && other.isOpened && !other.hasSuccessor && other.identity.Epoch < w.identity.Epoch {
			epoch = max(epoch, other.identity.Epoch)
		}
	}
	for _, closed := range w.dispatcher.closedClaims.writers {
		if closed.epochRun == w.epochRun && closed.identity.Epoch < w.identity.Epoch {
			epoch = max(epoch, closed.identity.Epoch)
		}
	}
	return epoch
}

// claimIncompleteWrites adds the claims of the batches and commits that may have been saved.
func (w *Writer) claimIncompleteWrites() {
	for _, q := range w.activeQueues.listElements() {
		switch {
		case q.head == nil || q.uncertainCount == 0:
		case q.head.commit != nil:
			q.head.commit.applyUncertain(w)
		default:
			w.applyUncertain(q.key, q.record.Header, q.firstVersion.Generation)
		}
	}
}

// inheritance is the copy of the claims of the writer with previousEpoch.
type inheritance struct {
	previousEpoch uint64
	claims        *restoredClaims
	isCopied      bool
}

// inheritClaims restores the claims of the name's previous writer, if that was one of this client. It follows the fence, after which that writer
// saves no further record. It must be repeated until it reports true. The predecessor keeps the claims until then, since the open may yet fail.
func (w *Writer) inheritClaims() bool {
	if w.options.IsTool {
		return true
	}
	d, predecessor := w.dispatcher, record.Writer{Name: w.identity.Name, Epoch: w.findPredecessorEpoch()}
	if index := slices.IndexFunc(d.closedClaims.writers, func(closed *closedWriter) bool { return closed.identity == predecessor }); index >= 0 {
		closed := d.closedClaims.writers[index]
		if closed.snapshot == nil || !w.copyClaims(predecessor.Epoch, closed.claimCount, func() *ClaimSnapshot { return closed.snapshot }) {
			return false
		}
		d.closedClaims.removeWriter(index)
		return true
	}
	for _, other := range d.writers {
		if other.identity == predecessor {
			other.hasSuccessor = w.copyOpenClaims(other)
			return other.hasSuccessor
		}
	}
	// Later closes may have displaced the predecessor during the copy.
	return w.inheritance == nil || w.copyClaims(w.inheritance.previousEpoch, 0, nil)
}

// copyOpenClaims is copyClaims for a predecessor that has not closed.
func (w *Writer) copyOpenClaims(predecessor *Writer) bool {
	predecessor.claimIncompleteWrites()
	source := w.dispatcher.newFrozenClaims(predecessor)
	if predecessor.frozen != nil || predecessor.countClaims() > maxClaimsOnLoop {
		predecessor.markFenced()
		source = predecessor.freezeClaims()
	}
	maxKeyBytes := maxClosedKeyBytes
	return !source.hasInheritableClaims() || w.copyClaims(predecessor.identity.Epoch, source.countClaims(), func() *ClaimSnapshot {
		snapshot, _ := source.newClaimSnapshot(maxKeyBytes)
		return snapshot
	})
}

// copyClaims starts to copy the claimCount claims of previousEpoch, unless it has. It reports whether it has installed them.
func (w *Writer) copyClaims(previousEpoch uint64, claimCount int, getSnapshot func() *ClaimSnapshot) bool {
	if w.inheritance == nil || w.inheritance.previousEpoch != previousEpoch {
		started, dueAt := &inheritance{previousEpoch: previousEpoch}, w.dispatcher.computeCheckTime(0)
		w.inheritance = started
		w.dispatcher.runClaimCopy(claimCount, func() { started.claims = newRestoredClaims(getSnapshot(), dueAt) }, func() { started.isCopied = true })
	}
	if !w.inheritance.isCopied {
		return false
	}
	w.installClaims(w.inheritance.claims)
	w.inheritance = nil
	return true
}
