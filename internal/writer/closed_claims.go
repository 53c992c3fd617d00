package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
)

const (
	// maxClosedClaimBytes bounds the claims of closedClaims, and so the time that one snapshot takes on the loop.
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
}

type closedWriter struct {
	identity            record.Writer
	epochRun            *epochRun
	snapshot            *ClaimSnapshot
	byteCount, keyBytes int
}

// takeSnapshot removes and returns the claims of identity, or returns nil.
func (c *closedClaims) takeSnapshot(identity record.Writer) *ClaimSnapshot {
	index := slices.IndexFunc(c.writers, func(closed *closedWriter) bool { return closed.identity == identity })
	if index < 0 {
		return nil
	}
	return c.removeWriter(index).snapshot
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
func (w *Writer) retainClaims() {
	if !w.isOpened || w.hasSuccessor || w.dispatcher.isClosed || !w.hasInheritableClaims() {
		return
	}
	c, closed := &w.dispatcher.closedClaims, &closedWriter{identity: w.identity, epochRun: w.epochRun, byteCount: w.computeClaimBytes()}
	closed.snapshot, closed.keyBytes = w.newClaimSnapshot(maxClosedKeyBytes - c.keyBytes)
	c.writers, c.byteCount, c.keyBytes = append(c.writers, closed), c.byteCount+closed.byteCount, c.keyBytes+closed.keyBytes
	for c.byteCount > maxClosedClaimBytes {
		c.removeWriter(0)
	}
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

// inheritClaims restores the claims of the name's previous writer, if that was one of this client.
// It follows the fence, after which that writer saves no further record.
func (w *Writer) inheritClaims() {
	previousEpoch := w.findPredecessorEpoch()
	d, predecessor := w.dispatcher, record.Writer{Name: w.identity.Name, Epoch: previousEpoch}
	if w.options.IsTool {
		return
	}
	snapshot := d.closedClaims.takeSnapshot(predecessor)
	for _, other := range d.writers {
		if other.identity == predecessor {
			other.hasSuccessor = true
			if other.claimIncompleteWrites(); other.hasInheritableClaims() {
				snapshot, _ = other.newClaimSnapshot(maxClosedKeyBytes)
			}
		}
	}
	w.restoreClaims(snapshot, previousEpoch)
}
