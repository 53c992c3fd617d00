package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// maxOpenCalls keeps a client that is cut off from piling up work.
const maxOpenCalls = 6

// weighted is a choice with its relative frequency.
type weighted[T any] struct {
	weight int
	choice T
}

// drawMix gives each seed its own mix: about half of the choices are left out, which
// makes long runs of the others likely. Each choice appears as often as it should be picked.
func drawMix[T any](random *rand.Rand, choices []weighted[T]) []T {
	var mix []T
	for len(mix) == 0 {
		for _, candidate := range choices {
			for range candidate.weight * pickElement(random, 0, 0, 1, 1, 3) {
				mix = append(mix, candidate.choice)
			}
		}
	}
	return mix
}

type clientAction func(cl *client, key string)

func newWriteAction(kind history.Kind) clientAction {
	return func(cl *client, key string) {
		c := cl.cluster
		if cl.writer == nil {
			reopenWriter(cl, key)
			return
		}
		chosen := kind
		if chosen != history.Acquire && !cl.ownedKeys[key] && c.random.IntN(3) == 0 {
			chosen = history.Force
		}
		cl.submitWrite(chosen, key, c.drawTimeout())
	}
}

// drawTimeout returns no timeout, or one that may end a call in either phase.
func (c *cluster) drawTimeout() time.Duration {
	return pickElement(c.random, 0, 0, 0, drawDuration(c.random, microsecond, pickElement(c.random, 4*millisecond, 40*millisecond)))
}

// commitKeys writes or acquires, in one commit, key and the other keys with its tag.
func commitKeys(cl *client, key string) {
	c, owner := cl.cluster, cl.writer
	keys := slices.DeleteFunc(slices.Clone(c.settings.keys), func(other string) bool {
		return ring.HashKey(other) != ring.HashKey(key) || other != key && c.random.IntN(4) == 0
	})
	if owner == nil || len(keys) < 2 {
		return
	}
	kinds := pickElement(c.random, []history.Kind{history.Force}, []history.Kind{history.Acquire}, []history.Kind{history.Put},
		[]history.Kind{history.Put, history.Put, history.Delete, history.Release, history.ReleaseKeepingValue})
	writes, members := make([]*history.Write, len(keys)), make([]writer.Operation, len(keys))
	for index, member := range keys {
		kind := pickElement(c.random, kinds...)
		writes[index] = c.recordWrite(cl.address, owner.GetIdentity(), kind, member)
		if c.settings.drawsConditions {
			writes[index].Condition = c.drawCondition(kind)
		}
		members[index] = newOperation(writes[index])
		if (writes[index].Content.Found || kind == history.ReleaseKeepingValue) && c.random.IntN(2) == 0 {
			members[index].Timer = cl.drawTimer(kind)
			c.recordExpiry(writes[index], members[index].Timer.TTL)
		}
	}
	cl.openCount += len(keys)
	c.logf("%s starts the commit %v", cl.address, writes)
	operation := c.submitMembers(owner, members, func(results []writer.Result) {
		for index, write := range writes {
			cl.finishWrite(write, results[index])
		}
	})
	if timeout := c.drawTimeout(); timeout > 0 {
		cl.process.After(timeout, func() { owner.Cancel(operation, session.ErrUnavailable) })
	}
}

func reopenWriter(cl *client, _ string) {
	restartOwner(cl, pickElement(cl.cluster.random, cl.cluster.settings.writerNames...))
}

// restartOwner opens name and, as a restarted owner does, often scans for its keys.
func restartOwner(cl *client, name string) {
	if c := cl.cluster; !cl.isOpening && cl.isActive() {
		cancel := cl.openWriter(name, writer.Options{MaxCachedKeys: pickElement(c.random, 1, 64, 64), Lease: c.drawLease(), IsTool: c.random.IntN(8) == 0}, func() {
			if c.random.IntN(2) == 0 {
				scanOwnedKeys(cl, "")
			}
		})
		if c.random.IntN(3) == 0 {
			cl.process.After(drawDuration(c.random, 0, c.settings.faultDuration), func() { cancel(session.ErrUnavailable) })
		}
	}
}

func (cl *client) isActive() bool { return !cl.process.IsPaused() && cl.session.GetRing() != nil }

func scanOwnedKeys(cl *client, _ string) {
	if scanner := cl.writer; scanner != nil {
		cl.listKeys(pickElement(cl.cluster.random, keyPrefixes...), func(keys []string) {
			for _, key := range keys {
				if cl.writer == scanner {
					cl.submitWrite(history.Resume, key, 0)
				}
			}
		})
	}
}

var keyPrefixes = []string{"", "p/", "q/"}

var writeActions = []weighted[clientAction]{
	{6, newWriteAction(history.Put)},
	{4, newWriteAction(history.Delete)},
	{2, newWriteAction(history.Release)},
	{1, newWriteAction(history.ReleaseKeepingValue)},
	{2, newWriteAction(history.Acquire)},
	{1, newWriteAction(history.Force)},
	{1, scanOwnedKeys},
	{1, adoptRecentWriter},
	{1, closeWriter},
	{4, writeWithTimer},
	{3, commitKeys},
}

var readActions = []weighted[clientAction]{
	{4, (*client).getKey},
	{1, (*client).scanPrefix},
	{3, (*client).toggleKeyWatch},
	{1, (*client).togglePrefixWatch},
}

// workload makes random calls on the running clients.
type workload struct {
	cluster       *cluster
	writes, reads []clientAction
	isStopped     bool
	// idleUntil keeps writes off a deleted key, so that they cannot hide its revival.
	idleUntil map[string]time.Duration
	// deletesAtFaults makes the start of a fault delete a key.
	deletesAtFaults bool
	// hasHotKeys makes writeHotKey follow some writes.
	hasHotKeys bool
}

func startWorkload(c *cluster) *workload {
	w := &workload{cluster: c, writes: drawMix(c.random, writeActions), reads: drawMix(c.random, readActions)}
	w.idleUntil, w.deletesAtFaults = map[string]time.Duration{}, c.random.IntN(2) == 0
	w.hasHotKeys = c.random.IntN(2) == 0
	w.writes = append(w.writes, writeActions[0].choice, writeActions[0].choice, writeActions[1].choice)
	if c.settings.hasDeltas {
		w.writes = append(w.writes, slices.Repeat([]clientAction{w.editKey}, len(w.writes)/pickElement(c.random, 1, 3))...)
	}
	for range c.settings.clientCount {
		c.startClient()
	}
	c.clients[0].watchWriters()
	w.runStep()
	return w
}

func (w *workload) runStep() {
	c := w.cluster
	if w.isStopped {
		return
	}
	key := pickElement(c.random, c.settings.keys...)
	c.sampleReplicas(key)
	if cl := pickElement(c.random, c.listClients()...); cl.isActive() {
		cl.sampleViews(key)
		if c.random.IntN(2) == 0 {
			pickElement(c.random, w.reads...)(cl, pickElement(c.random, c.settings.keys...))
		}
		if c.random.IntN(40) == 0 {
			reopenWriter(cl, key)
		} else if cl.openCount < maxOpenCalls && c.Now() >= w.idleUntil[key] {
			pickElement(c.random, w.writes...)(cl, key)
			if w.hasHotKeys && c.random.IntN(3) == 0 {
				w.writeHotKey(cl, key, 1+c.random.IntN(8))
			}
		}
	}
	// Bursts make calls race, and long gaps let tombstones age.
	scale := pickElement[time.Duration](c.random, 1, 1, 4, 8, 8, 8, 8, 8, 8, 8, 8, 60)
	c.After(drawDuration(c.random, 0, c.settings.operationInterval*scale/5), w.runStep)
}

// writeHotKey writes key writeCount more times within a few round trips, so that its records overlap.
func (w *workload) writeHotKey(cl *client, key string, writeCount int) {
	c := w.cluster
	cl.process.After(drawDuration(c.random, 0, 3*millisecond), func() {
		if writeCount > 0 && !w.isStopped && cl.writer != nil && cl.openCount < 2*maxOpenCalls && c.Now() >= w.idleUntil[key] {
			kind := pickElement(c.random, history.Put, history.Put, history.Put, history.Put, history.Put, history.Delete)
			cl.submitWrite(kind, key, c.drawTimeout())
			w.writeHotKey(cl, key, writeCount-1)
		}
	})
}

// handleFault deletes a key while a node may miss the tombstone, and then leaves it alone.
func (w *workload) handleFault() {
	c := w.cluster
	key := pickElement(c.random, c.settings.keys...)
	if !w.deletesAtFaults || c.Now() < w.idleUntil[key] || c.random.IntN(2) == 0 {
		return
	}
	delay := drawDuration(c.random, 0, c.settings.faultDuration*pickElement[time.Duration](c.random, 1, 8)/4)
	w.idleUntil[key] = c.Now() + delay + drawDuration(c.random, 0, 6*c.settings.faultDuration)
	c.After(delay, func() {
		cl := pickElement(c.random, c.listClients()...)
		for _, kind := range []history.Kind{history.Force, history.Delete} {
			if cl.isActive() && cl.writer != nil && !w.isStopped {
				cl.submitWrite(kind, key, 0)
			}
		}
	})
}

// listClients returns the clients that have not been stopped.
func (c *cluster) listClients() []*client {
	var running []*client
	for _, cl := range c.clients {
		if !cl.process.IsCrashed() {
			running = append(running, cl)
		}
	}
	return running
}
