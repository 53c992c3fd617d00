package agent

import (
	"cmp"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	// maxSupersededTargets bounds writeOrder.superseded.
	maxSupersededTargets = 1 << 18
	// backlogID stands for the connections that the listener has yet to accept. Their clients may have closed them too.
	backlogID = 0
)

// writeOrder keeps the queued writes of a connection whose client has hung up from overtaking
// later ones. The agent cannot tell a half-closed connection, which expects its commands to
// finish, from one that its client abandoned after a timeout, to write again on another.
//
// If a client closes one connection and then writes on another, the kernel has the close before
// the agent reads that write. So each write first asks the kernel for the closes.
type writeOrder struct {
	hangups *hangupPoller
	// membership guards active and the elements of draining. A write holds it for reading until it is
	// submitted, so no connection starts to drain between its check and its write.
	membership sync.RWMutex
	// active holds the IDs of the connections that are not draining.
	active map[int64]struct{}
	// draining holds the connections whose client has hung up, in the order of that event.
	draining []drainingConnection
	// hangupCount counts the additions to draining.
	hangupCount int64
	// hasSharedWriter is set under --writer.
	hasSharedWriter bool
	// targetLimit, unless zero, replaces maxSupersededTargets.
	targetLimit int

	// mutex guards the rest, and server.writeStamps. Its holder also holds membership for reading.
	mutex sync.Mutex
	// superseded holds, by hashTarget, what has been written since the first hang-up in draining.
	superseded map[uint64]targetRanks
	// drainingTargetCount is the number of its targets whose highest rank is that of a draining connection.
	drainingTargetCount int
	// forgottenRank is the highest that was removed from superseded to bound it.
	forgottenRank writeRank
	pending       pendingWrites
}

type drainingConnection struct {
	id       int64
	rank     writeRank
	progress *drainProgress
}

// writeRank places a write among the hang-ups. Those of a draining connection have the rank of its
// hang-up. Any other ranks above the hang-ups so far, and below the later ones.
type writeRank struct {
	hangupCount int64
	// connectionID orders the connections that have hung up in one backlog. It is zero for an active connection.
	connectionID int64
}

func (r writeRank) compare(other writeRank) int {
	return cmp.Or(cmp.Compare(r.hangupCount, other.hangupCount), cmp.Compare(r.connectionID, other.connectionID))
}

func (r writeRank) isAfter(other writeRank) bool { return r.compare(other) > 0 }

// targetRanks has the highest rank of a target's writes, and of those that have ended and may have been applied.
type targetRanks struct{ submitted, applied writeRank }

// targetKind says whether a target is a key, or a writer name that RKV.OPEN takes.
type targetKind string

const (
	targetKey        targetKind = "key"
	targetWriterName targetKind = "writer name"
)

// acceptConnection calls accept, which must not block, and adds its connection under id.
func (o *writeOrder) acceptConnection(id int64, accept func() (net.Conn, error)) (net.Conn, error) {
	o.membership.Lock()
	defer o.membership.Unlock()
	socket, err := accept()
	if err != nil {
		return nil, err
	}
	if err := o.hangups.addSocket(socket.(syscall.Conn), id); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	o.active[id] = struct{}{}
	ids := o.hangups.takeEvents()
	if index := o.findDraining(backlogID); index >= 0 && slices.Contains(ids, id) {
		// The client may have hung up at any time since the backlog formed.
		o.draining = slices.Insert(o.draining, index, newDrainingConnection(id, writeRank{o.draining[index].rank.hangupCount, id}))
		delete(o.active, id)
	}
	if o.addDraining(ids); !slices.Contains(ids, backlogID) {
		o.removeDraining(backlogID)
	}
	return socket, nil
}

func (o *writeOrder) removeConnection(id int64) {
	o.membership.Lock()
	defer o.membership.Unlock()
	o.removeActive(id)
	o.removeDraining(id)
}

// collectHangups makes the connections drain whose clients have hung up by now, and then those of endedIDs.
func (o *writeOrder) collectHangups(endedIDs ...int64) {
	if len(endedIDs) > 0 || o.hangups.hasEvents() {
		o.membership.Lock()
		defer o.membership.Unlock()
		o.addDraining(append(o.hangups.takeEvents(), endedIDs...))
	}
}

func (o *writeOrder) findDraining(id int64) int {
	return slices.IndexFunc(o.draining, func(other drainingConnection) bool { return other.id == id })
}

// removeActive marks the incomplete writes of the connection id as abandoned.
func (o *writeOrder) removeActive(id int64) {
	delete(o.active, id)
	for hash := range o.pending.activeTargets[id] {
		o.settleTarget(hash)
	}
	deleteEntry(&o.pending.activeTargets, id)
}

func (o *writeOrder) addDraining(ids []int64) {
	for _, id := range ids {
		if _, isActive := o.active[id]; isActive || id == backlogID && o.findDraining(id) < 0 {
			o.removeActive(id)
			rank := writeRank{o.hangupCount, id}
			if id == backlogID {
				rank.connectionID = math.MaxInt64
			}
			o.draining = append(o.draining, newDrainingConnection(id, rank))
			o.hangupCount++
		}
	}
}

func (o *writeOrder) removeDraining(id int64) {
	index := o.findDraining(id)
	if index < 0 {
		return
	}
	close(o.draining[index].progress.done)
	if o.draining = slices.Delete(o.draining, index, index+1); len(o.draining) == 0 {
		o.superseded, o.drainingTargetCount = nil, 0
	} else if index == 0 && o.isHalfFull() {
		o.removeTargetsThrough(o.draining[0].rank)
	}
}

// getRank returns the rank of a write of the connection id.
func (o *writeOrder) getRank(id int64) writeRank {
	if index := o.findDraining(id); index >= 0 {
		return o.draining[index].rank
	}
	return writeRank{hangupCount: o.hangupCount}
}

// submitOrderedWrite is orderWrite for connection.keys.
func (c *connection) submitOrderedWrite(submit func() []*ringkv.Future) error {
	_, err := c.orderWrite(targetKey, c.keys, submit)
	return err
}

// runOrderedCall calls run, which may block, unless orderWrite refuses it. The caller must serialize the calls for name.
func (c *connection) runOrderedCall(kind targetKind, name string, run func() error) error {
	var write orderedWrite
	err := c.repeatUntilVerified(func() (err error) {
		write, err = c.orderWrite(kind, []string{name}, nil)
		return err
	})
	if err == nil {
		err = run()
		c.server.writeOrder.runLocked(func() { c.server.writeOrder.settleWrite(write, err) })
	}
	return err
}

// orderWrite calls submit, which must not block, unless checkStamps or checkConflicts returns an error.
// If submit is nil, names has one element, and the caller must pass the result to settleWrite.
func (c *connection) orderWrite(kind targetKind, names []string, submit func() []*ringkv.Future) (orderedWrite, error) {
	order := &c.server.writeOrder
	if c.hasNewInput {
		c.hasNewInput = false
		order.collectHangups()
	}
	order.membership.RLock()
	defer order.membership.RUnlock()
	order.mutex.Lock()
	defer order.mutex.Unlock()
	rank, stamp := order.getRank(c.id), writeStamp{c.id, time.Since(c.server.startedAt)}
	if order.forgottenRank.isAfter(rank) {
		return orderedWrite{}, errors.New("other connections wrote too many keys to remember after this one stopped sending")
	}
	if err := c.checkStamps(kind, names, stamp.writtenAt); err != nil {
		return orderedWrite{}, err
	}
	if c.waiting.done == nil {
		c.waiting.rank = rank
	}
	if err := c.checkConflicts(kind, names, rank, &c.waiting); err != nil {
		if _, isBlocked := errors.AsType[blockedError](err); isBlocked {
			order.pending.addWaiting(kind, names, &c.waiting)
		}
		return orderedWrite{}, err
	}
	writes := make([]orderedWrite, 0, 1)
	for _, name := range names {
		write := orderedWrite{hash: hashTarget(kind, name), rank: rank, stamp: stamp}
		if order.addTarget(write.hash, rank); c.delayedInput.socket != nil {
			write.stamps = c.server.writeStamps.addStamp(write.hash, stamp)
		}
		writes = append(writes, write)
	}
	c.countDrainingWrite(len(names))
	var futures []*ringkv.Future
	switch {
	case submit == nil:
		return writes[0], nil
	case len(order.draining) > 0 || c.delayedInput.socket != nil:
		// No write that depends on this one may come between its check and its submission.
		futures = submit()
	default:
		order.mutex.Unlock()
		futures = submit()
		order.mutex.Lock()
	}
	order.addWrites(c.writer, writes, futures)
	return orderedWrite{}, nil
}

// addTarget records the submission of a write, if a draining connection ranks below it.
func (o *writeOrder) addTarget(hash uint64, rank writeRank) {
	if len(o.draining) == 0 || !rank.isAfter(o.draining[0].rank) || !rank.isAfter(o.forgottenRank) {
		return
	}
	if ranks := o.superseded[hash]; rank.isAfter(ranks.submitted) {
		setEntry(&o.superseded, hash, targetRanks{rank, ranks.applied})
		o.countDrainingTarget(ranks.submitted, -1)
		o.countDrainingTarget(rank, 1)
	}
	if len(o.superseded) > o.getTargetLimit() {
		o.forgetOldestTargets()
	}
}

// forgetOldestTargets removes the targets up to the median rank. At least half of all follow the hang-up of each connection below it.
func (o *writeOrder) forgetOldestTargets() {
	sorted := make([]writeRank, 0, len(o.superseded))
	for _, ranks := range o.superseded {
		sorted = append(sorted, ranks.submitted)
	}
	slices.SortFunc(sorted, writeRank.compare)
	o.forgottenRank = sorted[len(sorted)/2]
	o.removeTargetsThrough(o.forgottenRank)
}

// removeTargetsThrough removes the targets that have no write above rank.
func (o *writeOrder) removeTargetsThrough(rank writeRank) {
	for hash, ranks := range o.superseded {
		if !ranks.submitted.isAfter(rank) {
			delete(o.superseded, hash)
			o.countDrainingTarget(ranks.submitted, -1)
		}
	}
}
