package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// checkConvergence runs once faults and calls have stopped. It waits for the cluster to
// converge, checks the history, and then checks that a new client can take every key.
func (c *cluster) checkConvergence(haveFaultsEnded func() bool) {
	start := c.Now()
	c.waitUntil("operator commands", haveFaultsEnded)
	c.waitUntilHealthy()
	problem := c.findDivergenceOrStuckRequest(start)
	for ; problem != "" && c.err == nil && c.Now()-start <= history.MaxConvergenceTime; problem = c.findDivergenceOrStuckRequest(start) {
		c.advanceTime(c.settings.node.Replica.ActivePullInterval + (c.Now()-start)/8)
		c.sampleReplicas(pickElement(c.random, c.settings.keys...))
	}
	if problem == "" {
		c.history.ConvergenceTime = c.Now() - start
		c.recordFinalState()
	}
	// A broken promise is usually the cause of any other failure, so it goes first.
	if err := c.checkHistory(); err != nil {
		c.err = err
	} else if problem != "" {
		c.fail(fmt.Errorf("%w: %s", history.ErrNotConverged, problem))
	}
	if c.err == nil {
		c.checkTakeover()
	}
}

// findDivergenceOrStuckRequest is findDivergence, but each client must also reach zero outstanding requests within
// MaxConvergenceTime of start. They need not do so at the same time, since each repeats the epoch checks of its idle writers.
func (c *cluster) findDivergenceOrStuckRequest(start time.Duration) string {
	if problem := c.findDivergence(); problem != "" {
		return problem
	}
	for _, cl := range c.listClients() {
		isIdle := func() bool { return c.err != nil || cl.dispatcher.GetStats().OutstandingRequests == 0 }
		if !isIdle() && !c.RunUntil(max(0, start+history.MaxConvergenceTime-c.Now()), isIdle) {
			return fmt.Sprintf("%s has %d outstanding requests", cl.address, cl.dispatcher.GetStats().OutstandingRequests)
		}
	}
	return c.findDivergence()
}

// findDivergence describes something that is not yet in its final state, or returns "".
func (c *cluster) findDivergence() string {
	for _, cl := range c.listClients() {
		if cl.openCount+cl.readCount > 0 || cl.isOpening || cl.dispatcher.GetStats().PendingBytes > 0 {
			return fmt.Sprintf("%s has %d open writes or watches and %d open reads; opening a writer: %t", cl.address, cl.openCount, cl.readCount, cl.isOpening)
		}
	}
	for _, placement := range c.ring.Ranges {
		if len(placement.Voters) != ring.ReplicaCount || placement.IsChanging() {
			return describeRing(c.ring)
		}
	}
	for _, key := range c.settings.keys {
		if problem := c.findKeyDivergence(key); problem != "" {
			return fmt.Sprintf("key %q: %s", key, problem)
		}
	}
	return ""
}

// findKeyDivergence also expects unowned tombstones, and copies on other nodes, to be gone.
func (c *cluster) findKeyDivergence(key string) string {
	voters := c.listVoters(key)
	var expected record.Header
	for index, voter := range voters {
		if !voter.isRunning() {
			return voter.address + " votes and is not running"
		}
		state, exists := voter.node.GetStore().Get(key)
		if index == 0 {
			expected = state.Saved
		}
		switch {
		case len(state.Pending) > 0 || exists && state.HasOpenPromise() || state.Saved != expected:
			return fmt.Sprintf("%s holds %+v, and %s has saved %+v", voter.address, state, voters[0].address, expected)
		case c.isAwaitingExpiry(expected):
			return fmt.Sprintf("%s has not expired %+v", voter.address, state)
		case exists && (expected.IsPurgeable() || expected.IsRetained() && c.settings.hasShortRetention()):
			return fmt.Sprintf("%s has not purged %+v", voter.address, state)
		}
	}
	for _, m := range c.listMachines((*machine).isRunning) {
		if state, exists := m.node.GetStore().Get(key); exists && !slices.Contains(voters, m) {
			return fmt.Sprintf("%s is no voter and still holds %+v", m.address, state)
		}
	}
	for _, cl := range c.listClients() {
		for _, sampled := range cl.views {
			item, isLoaded := sampled.Get(key)
			if isLoaded != sampled.isWatching(key) || isLoaded && (getItemContent(item) != c.getContent(expected) || item.Lag >= history.MaxHealthyLag) {
				return fmt.Sprintf("%s (loaded: %t) holds %v at version %v with lag %v, and the voters %+v",
					sampled.observer, isLoaded, getItemContent(item), item.Version, item.Lag, expected)
			}
		}
		if problem := c.ledger.findStaleAccount(cl, key, expected); problem != "" {
			return problem
		}
	}
	return ""
}

func (c *cluster) recordFinalState() {
	for _, key := range c.settings.keys {
		c.sampleReplicas(key)
		for _, cl := range c.listClients() {
			cl.sampleViews(key)
		}
		for _, voter := range c.listVoters(key) {
			state, _ := voter.node.GetStore().Get(key)
			c.history.FinalCopies = append(c.history.FinalCopies, history.Copy{
				Node: voter.address, Key: key, Content: c.getContent(state.Saved), Version: state.Saved.Version,
			})
		}
	}
}

// startWriter returns a new client that has opened name.
func (c *cluster) startWriter(name string) *client { return c.startLeasedWriter(name, 0) }

// probeLease lets a writer take ephemeral keys, and outlasts every run.
const probeLease = time.Hour

func (c *cluster) startLeasedWriter(name string, lease time.Duration) *client {
	started := c.startClient()
	c.waitUntil("a ring at "+started.address, func() bool { return started.session.GetRing() != nil })
	for c.err == nil && started.writer == nil {
		started.openWriter(name, writer.Options{Lease: lease}, func() {})
		c.waitUntil("writer "+name, func() bool { return !started.isOpening })
	}
	return started
}

// checkTakeover checks that the cluster accepts writes, and that the stored values can be read.
func (c *cluster) checkTakeover() {
	var converged []record.Header
	for _, key := range c.settings.keys {
		state, _ := c.listVoters(key)[0].node.GetStore().Get(key)
		converged = append(converged, state.Saved)
	}
	successor := c.startLeasedWriter("successor", probeLease)
	if c.err != nil {
		return
	}
	var writes []*history.Write
	for _, key := range c.settings.keys {
		writes = append(writes, successor.submitWrite(history.Force, key, 0))
	}
	c.waitUntil("the final acquisitions", func() bool { return successor.openCount == 0 })
	for index, write := range writes {
		final := c.history.FinalCopies[index*ring.ReplicaCount]
		isExplained := write.Content == final.Content || !write.Content.Found && c.confirmOwnerFenced(converged[index])
		if write.Outcome != history.Saved || !isExplained {
			c.fail(fmt.Errorf("%w: key %q converged to %v, and was followed by the %v", history.ErrOwnership, write.Key, final.Content, write))
		}
	}
}
