package agent

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
)

const (
	// maxSupersededTargets bounds drainingConnection.superseded. The draining connections share it equally.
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
	draining []*drainingConnection
	// mutex guards the fields of those.
	mutex sync.Mutex
}

type drainingConnection struct {
	id int64
	// superseded holds what other connections have written since the hang-up.
	superseded    map[writeTarget]struct{}
	hasOverflowed bool
}

// writeTarget is a key, or a writer name that RKV.OPEN takes.
type writeTarget struct {
	kind targetKind
	name string
}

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
		backlog := o.draining[index]
		o.draining = slices.Insert(o.draining, index, &drainingConnection{id: id, superseded: maps.Clone(backlog.superseded), hasOverflowed: backlog.hasOverflowed})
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
	delete(o.active, id)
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

func (o *writeOrder) hasHungUp(id int64) bool {
	o.collectHangups()
	o.membership.RLock()
	defer o.membership.RUnlock()
	return o.findDraining(id) >= 0
}

func (o *writeOrder) findDraining(id int64) int {
	return slices.IndexFunc(o.draining, func(other *drainingConnection) bool { return other.id == id })
}

func (o *writeOrder) addDraining(ids []int64) {
	for _, id := range ids {
		if _, isActive := o.active[id]; isActive || id == backlogID && o.findDraining(id) < 0 {
			delete(o.active, id)
			o.draining = append(o.draining, &drainingConnection{id: id, superseded: map[writeTarget]struct{}{}})
		}
	}
}

func (o *writeOrder) removeDraining(id int64) {
	o.draining = slices.DeleteFunc(o.draining, func(other *drainingConnection) bool { return other.id == id })
}

// orderWrite calls submit, which must not block, unless the connection's client has hung up
// and another connection has written one of names since.
func (c *connection) orderWrite(kind targetKind, names []string, submit func()) error {
	order := &c.server.writeOrder
	if c.hasNewInput {
		c.hasNewInput = false
		order.collectHangups()
	}
	order.membership.RLock()
	defer order.membership.RUnlock()
	order.mutex.Lock()
	earlier := order.draining
	ownIndex := order.findDraining(c.id)
	if ownIndex >= 0 {
		// A draining connection submits under the mutex, so that no later write comes between.
		defer order.mutex.Unlock()
		if err := earlier[ownIndex].checkTargets(kind, names); err != nil {
			return err
		}
		earlier = earlier[:ownIndex]
	}
	for _, other := range earlier {
		other.addTargets(kind, names, maxSupersededTargets/len(order.draining))
	}
	if ownIndex < 0 {
		order.mutex.Unlock()
	}
	submit()
	return nil
}

func (d *drainingConnection) addTargets(kind targetKind, names []string, maxCount int) {
	d.hasOverflowed = d.hasOverflowed || len(d.superseded)+len(names) > maxCount
	if d.hasOverflowed {
		d.superseded = nil
		return
	}
	for _, name := range names {
		d.superseded[writeTarget{kind, name}] = struct{}{}
	}
}

func (d *drainingConnection) checkTargets(kind targetKind, names []string) error {
	if d.hasOverflowed {
		return errors.New("other connections wrote too many keys to remember after this one stopped sending")
	}
	for _, name := range names {
		if _, isSuperseded := d.superseded[writeTarget{kind, name}]; isSuperseded {
			return fmt.Errorf("another connection used the %s %.64q after this one stopped sending", kind, name)
		}
	}
	return nil
}
