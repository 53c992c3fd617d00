package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
)

const (
	// maxClosedClaimBytes bounds closedClaims, and so the time that one snapshot of it takes on the loop.
	maxClosedClaimBytes = 4 << 20
	// These are about the memory of a closedWriter, of a StoredClaim, of a StoredCheck and of a string without its bytes.
	closedWriterBytes, storedClaimBytes, storedCheckBytes, stringHeaderBytes = 192, 24, 16, 16
)

// closedClaims holds the claims of the writers that closed last, for the next writer of each name in the same client.
// A program keeps its state when it reopens a name, as a client of the agent does after each reconnect.
type closedClaims struct {
	// writers is ordered oldest first.
	writers   []closedWriter
	byteCount int
}

type closedWriter struct {
	identity  record.Writer
	epochRun  *epochRun
	snapshot  *ClaimSnapshot
	byteCount int
}

// takeSnapshot removes and returns the claims of identity, or returns nil.
func (c *closedClaims) takeSnapshot(identity record.Writer) *ClaimSnapshot {
	index := slices.IndexFunc(c.writers, func(closed closedWriter) bool { return closed.identity == identity })
	if index < 0 {
		return nil
	}
	taken := c.writers[index]
	c.writers, c.byteCount = slices.Delete(c.writers, index, index+1), c.byteCount-taken.byteCount
	return taken.snapshot
}

// snapshotBoundedClaims returns nil for a tool, and if the writer has no key or its claims exceed maxClosedClaimBytes.
func (w *Writer) snapshotBoundedClaims() (snapshot *ClaimSnapshot, byteCount int) {
	claimCount := len(w.keys)
	for _, set := range w.evictedKeys.listSets() {
		claimCount += len(set)
	}
	byteCount = closedWriterBytes + len(w.identity.Name) + claimCount*storedClaimBytes + w.checks.hashed.count*storedCheckBytes
	for _, generations := range w.checks.finalGenerations {
		byteCount += (1 + len(generations)) * storedClaimBytes
	}
	for _, check := range w.checks.byHash {
		if byteCount += stringHeaderBytes + len(check.key); byteCount > maxClosedClaimBytes {
			break
		}
	}
	if claimCount == 0 || byteCount > maxClosedClaimBytes || w.options.IsTool {
		return nil, 0
	}
	snapshot = w.newClaimSnapshot()
	return snapshot, byteCount + w.addEphemeralKeys(snapshot, maxClosedClaimBytes-byteCount)
}

// retainClaims adds the claims of a closing writer to closedClaims, and drops the oldest that no longer fit.
func (w *Writer) retainClaims() {
	if !w.isOpened || w.hasSuccessor || w.dispatcher.isClosed {
		return
	}
	c := &w.dispatcher.closedClaims
	if snapshot, byteCount := w.snapshotBoundedClaims(); snapshot != nil {
		c.writers, c.byteCount = append(c.writers, closedWriter{w.identity, w.epochRun, snapshot, byteCount}), c.byteCount+byteCount
	}
	for c.byteCount > maxClosedClaimBytes {
		c.byteCount -= c.writers[0].byteCount
		c.writers[0], c.writers = closedWriter{}, c.writers[1:]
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
			other.claimIncompleteWrites()
			snapshot, _ = other.snapshotBoundedClaims()
		}
	}
	w.restoreClaims(snapshot, previousEpoch)
}
