package agent

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// maxSupersededTargets bounds drainingConnection.superseded. The draining connections share it equally.
const maxSupersededTargets = 1 << 18

// writeOrder keeps the queued writes of a connection whose input has ended from overtaking
// later ones. The agent cannot tell a half-closed connection, which expects its commands to
// finish, from one that its client abandoned after a timeout, to write again on another.
type writeOrder struct {
	mutex sync.Mutex
	// draining holds the connections whose input has ended, in the order of that event.
	draining []*drainingConnection
}

type drainingConnection struct {
	id int64
	// superseded holds what other connections have written since the input ended.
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

func (o *writeOrder) addDraining(connectionID int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.draining = append(o.draining, &drainingConnection{id: connectionID, superseded: map[writeTarget]struct{}{}})
}

func (o *writeOrder) removeDraining(connectionID int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.draining = slices.DeleteFunc(o.draining, func(other *drainingConnection) bool { return other.id == connectionID })
}

// orderWrite calls submit, which must not block, unless the connection's input has ended
// and another connection has written one of names since.
func (c *connection) orderWrite(kind targetKind, names []string, submit func()) error {
	order := &c.server.writeOrder
	order.mutex.Lock()
	earlier := order.draining
	ownIndex := slices.IndexFunc(earlier, func(other *drainingConnection) bool { return other.id == c.id })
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
