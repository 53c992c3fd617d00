// Package feedtest runs real feeds on a model of replication, for tests of the read path.
//
// The model does the least that the replica package promises: a node exposes saved
// writes late and may skip versions, only a barrier brings it up to date, nodes purge
// at different times, and disk reads complete in any order.
package feedtest

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// Write is one saved record, and the world time at which it was saved.
type Write struct {
	record.Record
	Time time.Duration
}

// IsPurgeable reports whether w is a tombstone that nodes may forget.
func (w Write) IsPurgeable() bool { return w.Deleted && w.Owner.Name == "" }

// Cluster is a set of nodes and the history of every key.
type Cluster struct {
	World *simnet.World
	Nodes []*Node
	Ring  *ring.Ring
	// History holds each key's writes, oldest first.
	History map[string][]Write
	// ReplicationDelay is the time until a node exposes a write without a barrier.
	ReplicationDelay simnet.Delay
	// BarrierInterval is the time between the barriers that a node runs by itself.
	BarrierInterval time.Duration
	// DiskReadShare is the share of values that a node does not find in memory.
	DiskReadShare float64
	DiskDelay     simnet.Delay

	feedConfig feed.Config
	// keys is sorted, and writeOrder names the key of each write.
	keys, writeOrder []string
	keysBySlot       map[ring.Slot][]string
}

// NewCluster starts nodeCount nodes, at least 3, on a ring of as many ranges.
func NewCluster(seed uint64, nodeCount int, feedConfig feed.Config) *Cluster {
	c := &Cluster{
		World: simnet.NewWorld(simnet.Config{Seed: seed, DeadPeerTimeout: time.Second}), History: map[string][]Write{},
		ReplicationDelay: simnet.Delay{Maximum: time.Millisecond}, DiskDelay: simnet.Delay{Maximum: time.Millisecond},
		BarrierInterval: 20 * time.Millisecond, feedConfig: feedConfig,
		keysBySlot: map[ring.Slot][]string{},
		Ring:       &ring.Ring{ClusterID: 1, FormatVersion: wire.FormatVersion},
	}
	for index := range nodeCount {
		added := &Node{cluster: c, ID: ring.NodeID(index + 1), Address: fmt.Sprintf("node%d:1", index+1), positions: map[string]position{}}
		c.Nodes = append(c.Nodes, added)
		c.Ring.Nodes = append(c.Ring.Nodes, ring.Node{ID: added.ID, Address: added.Address, State: ring.NodeUp})
	}
	c.Repartition(nodeCount, 0)
	for _, added := range c.Nodes {
		added.Start()
	}
	return c
}

// Repartition publishes a ring of rangeCount equal ranges. The voters of range i
// start at node i+rotation.
func (c *Cluster) Repartition(rangeCount, rotation int) {
	c.changeRing(func(changed *ring.Ring) {
		changed.Ranges = make([]ring.Range, rangeCount)
		for index := range changed.Ranges {
			current := &changed.Ranges[index]
			current.First, current.Last = ring.Slot(index*ring.SlotCount/rangeCount), ring.Slot((index+1)*ring.SlotCount/rangeCount-1)
			current.Epoch = changed.Version*ring.SlotCount + uint64(index)
			for offset := range ring.ReplicaCount {
				current.Voters = append(current.Voters, c.Nodes[(index+rotation+offset)%len(c.Nodes)].ID)
			}
		}
	})
}

// Restore keeps only the first write of each key, and starts a new incarnation.
func (c *Cluster) Restore() {
	for key, writes := range c.History {
		c.History[key] = writes[:1]
	}
	for _, restored := range c.Nodes {
		restored.ring = nil
		for _, key := range c.keys {
			restored.positions[key] = position{writeCount: 1}
		}
	}
	c.changeRing(func(changed *ring.Ring) { changed.Incarnation++ })
}

func (c *Cluster) changeRing(change func(*ring.Ring)) {
	changed := *c.Ring
	changed.Version++
	change(&changed)
	c.Ring = &changed
	for _, informed := range c.Nodes {
		informed.runAfter(c.ReplicationDelay, informed.adoptRing)
	}
}

// Put saves a value, compressed if that helps.
func (c *Cluster) Put(key string, value []byte) record.Record {
	stored, isCompressed := record.CompressValue(value)
	header := record.Header{Owner: record.Writer{Name: "owner", Epoch: 1}, Compressed: isCompressed, ValueLength: uint32(len(stored))}
	return c.save(record.Record{Key: key, Header: header, Value: stored})
}

// PutDelta is Put as a delta record, if the key's last record has a value that can be its anchor.
func (c *Cluster) PutDelta(key string, value []byte) record.Record {
	writes := c.History[key]
	if len(writes) == 0 || writes[len(writes)-1].ValueLength == 0 {
		return c.Put(key, value)
	}
	return c.save(recordtest.NewDelta(writes[len(writes)-1].Record, record.Version{}, value))
}

// Delete saves a tombstone, which is owned if owner is not empty.
func (c *Cluster) Delete(key, owner string) record.Record {
	return c.save(record.Record{Key: key, Header: record.Header{Deleted: true, Owner: record.Writer{Name: owner}}})
}

// Commit saves value under key and deletes deletedKey, which has the same tag. Each node exposes both at once.
func (c *Cluster) Commit(key string, value []byte, deletedKey string) {
	delay := c.ReplicationDelay
	c.ReplicationDelay = simnet.Delay{Minimum: delay.Maximum}
	c.save(record.Record{Key: key, Header: record.Header{Transactional: true, ValueLength: uint32(len(value))}, Value: value})
	c.save(record.Record{Key: deletedKey, Header: record.Header{Transactional: true, Deleted: true}})
	c.ReplicationDelay = delay
}

// CommitAtOnce saves values, of which a nil one is a delete, as transactional records. Every running node exposes all of them in this call.
func (c *Cluster) CommitAtOnce(values map[string][]byte) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		c.save(record.Record{Key: key, Header: record.Header{Transactional: true, Deleted: values[key] == nil, ValueLength: uint32(len(values[key]))}, Value: values[key]})
		for _, replica := range c.Nodes {
			if !replica.Process.IsCrashed() {
				replica.expose(key, len(c.History[key]))
			}
		}
	}
}

func (c *Cluster) save(saved record.Record) record.Record {
	writes := c.History[saved.Key]
	switch last := len(writes) - 1; {
	case last < 0:
		saved.Version = record.Version{Generation: 1, Counter: 1}
		index, _ := slices.BinarySearch(c.keys, saved.Key)
		c.keys = slices.Insert(c.keys, index, saved.Key)
		slot := ring.HashKey(saved.Key)
		index, _ = slices.BinarySearch(c.keysBySlot[slot], saved.Key)
		c.keysBySlot[slot] = slices.Insert(c.keysBySlot[slot], index, saved.Key)
	case writes[last].IsPurgeable():
		saved.Version = record.Version{Generation: writes[last].Version.Generation + 1, Counter: 1}
	default:
		saved.Version = record.Version{Generation: writes[last].Version.Generation, Counter: writes[last].Version.Counter + 1}
	}
	c.History[saved.Key] = append(writes, Write{Record: saved, Time: c.World.Now()})
	c.writeOrder = append(c.writeOrder, saved.Key)
	for _, replica := range c.Nodes {
		replica.runAfter(c.ReplicationDelay, func() {
			if !replica.IsIsolated {
				replica.expose(saved.Key, len(writes)+1)
			}
		})
	}
	return saved
}

// Purge lets each node forget key after a delay, if all have its final tombstone.
// It reports whether they have.
func (c *Cluster) Purge(key string) bool {
	writes := c.History[key]
	if len(writes) == 0 || !writes[len(writes)-1].IsPurgeable() ||
		slices.ContainsFunc(c.Nodes, func(replica *Node) bool { return replica.positions[key].writeCount < len(writes) }) {
		return false
	}
	for _, replica := range c.Nodes {
		replica.runAfter(c.ReplicationDelay, func() {
			if replica.positions[key].writeCount == len(writes) {
				replica.positions[key] = position{writeCount: len(writes), isPurged: true}
			}
		})
	}
	return true
}

// GetAddresses returns the address of every node.
func (c *Cluster) GetAddresses() []string {
	var addresses []string
	for _, listed := range c.Nodes {
		addresses = append(addresses, listed.Address)
	}
	return addresses
}

// GetStats returns the sums of some counters of the running feeds.
func (c *Cluster) GetStats() (total feed.Stats) {
	for _, counted := range c.Nodes {
		if !counted.Process.IsCrashed() {
			stats := counted.Feed.GetStats()
			total.Streams += stats.Streams
			total.Subscriptions += stats.Subscriptions
			total.Barriers += stats.Barriers
			total.SentBatches += stats.SentBatches
			total.SentBytes += stats.SentBytes
			total.SentRecords += stats.SentRecords
			total.DiskReads += stats.DiskReads
			total.Overflows += stats.Overflows
			total.SplitUpdates += stats.SplitUpdates
			total.WholeSlots += stats.WholeSlots
		}
	}
	return total
}
