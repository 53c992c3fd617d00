package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// This file records what clients cannot see: disks, replicas and rings.

type requestKey struct {
	client, node string
	requestID    uint64
}

// formatEndpoint returns address, with the channel of message if it has one. Request IDs are unique only in that.
func formatEndpoint(address string, message wire.Message) string {
	if forwarded, isForwarded := message.(*wire.Forwarded); isForwarded {
		return fmt.Sprint(address, "#", forwarded.Channel)
	}
	return address
}

func (c *cluster) observeDelivery(from, to string, message wire.Message) {
	sender := formatEndpoint(from, message)
	message = wire.Unwrap(message)
	if c.options.Log != nil && c.options.LogsMessages {
		encoded, _ := json.Marshal(message)
		c.logf("  %s > %s %s %.1500s", sender, to, strings.TrimPrefix(fmt.Sprintf("%T", message), "*wire."), encoded)
	}
	if borrowed, isWrite := message.(*wire.Write); isWrite && c.findMachine(to) != nil {
		// The network overwrites a delivered Write and its value.
		write := new(*borrowed)
		write.Record.Value = slices.Clone(write.Record.Value)
		c.openWrites[requestKey{sender, to, write.RequestID}] = write
		generation := keyVersion{write.Record.Key, record.Version{Generation: write.Record.Version.Generation}}
		c.generationWrites[generation] = append(c.generationWrites[generation], write)
	}
	if c.settings.hasDeltas {
		c.countDeltas(message)
	}
	if c.onDelivery != nil {
		c.onDelivery(from, to, message)
	}
}

func (c *cluster) observeSend(from, to string, message wire.Message) {
	receiver := formatEndpoint(to, message)
	message = wire.Unwrap(message)
	c.observeForceAcquire(message)
	if reply, isReply := message.(*wire.WriteReply); isReply {
		key := requestKey{receiver, from, reply.RequestID}
		if write := c.openWrites[key]; write != nil && reply.Status == wire.StatusOK {
			for saved := range write.ListRecords {
				c.recordAcknowledgement(*saved)
			}
		}
		delete(c.openWrites, key)
	}
	if sender := c.findMachine(from); sender != nil && sender.isRunning() && sender != c.ignoredMachine {
		c.exclusions.observeMessage(message, c.Now())
		c.observeRing(sender.node.GetRing())
		// An empty node takes the ID that the ring has for its address, which after a rotation may be another than before.
		if id := sender.node.GetID(); sender.movedID != 0 && id != 0 {
			sender.movedID = id
		}
	}
	if c.onMessage != nil {
		c.onMessage(from, to, message)
	}
}

// recordAcknowledgement counts the disks that hold the value of saved, or the value of a later write of its generation:
// a voter accepts a superseded record without storing it. For that reason it also skips a write that has ended.
func (c *cluster) recordAcknowledgement(saved record.Record) {
	for _, id := range appendValueIDs(nil, saved.Value) {
		if c.valueWrites[id].End != history.Never {
			continue
		}
		acknowledgement := history.Acknowledgement{Key: saved.Key, Version: saved.Version, Time: c.Now()}
		coveringIDs := append(c.listLaterValueIDs(saved), id)
		for _, m := range c.machines {
			if slices.ContainsFunc(coveringIDs, func(id int) bool { return m.disk.durableValues[id] }) {
				acknowledgement.DurableCopies++
			}
		}
		c.counts[CheckedAcknowledgements]++
		c.history.Acknowledgements = append(c.history.Acknowledgements, acknowledgement)
	}
}

func (c *cluster) listLaterValueIDs(saved record.Record) (ids []int) {
	for _, write := range c.generationWrites[keyVersion{saved.Key, record.Version{Generation: saved.Version.Generation}}] {
		if write.Record.Version.Counter > saved.Version.Counter {
			ids = appendValueIDs(ids, write.Record.Value)
		}
	}
	return ids
}

func (c *cluster) observeRing(current *ring.Ring) {
	previous := c.ring
	if current == nil || previous != nil && current.Version <= previous.Version {
		return
	}
	c.ring = current
	if c.options.Log != nil {
		c.logf("%s", describeRing(current))
	}
	if err := current.Validate(); err != nil {
		c.fail(err)
	}
	if previous == nil {
		return
	}
	c.counts.addRingChange(previous, current)
	if c.onRingChange != nil {
		c.onRingChange(previous, current)
	}
}

func describeRing(current *ring.Ring) string {
	description := fmt.Sprintf("ring %d, controllers %v:", current.Version, current.Controllers)
	for _, member := range current.Nodes {
		description += fmt.Sprintf(" %d=%s/%s/%04x", member.ID, member.Address, member.State, uint16(member.DiskID))
	}
	for _, placement := range current.Ranges {
		description += fmt.Sprintf("\n%16d-%-5d epoch %d voters %v previous %v learners %v joining %d target %v", placement.First,
			placement.Last, placement.Epoch, placement.Voters, placement.Previous, placement.Learners, placement.Joining, placement.Target)
	}
	return description
}

// getContent finds the value of header by its checksum, without a disk read.
func (c *cluster) getContent(header record.Header) history.Content {
	if !header.IsLive() {
		return history.Content{}
	}
	return history.Content{Found: true, Value: c.valuesByChecksum[header.Checksum]}
}

// sampleReplicas records what each node would answer now for key.
func (c *cluster) sampleReplicas(key string) {
	slot := ring.HashKey(key)
	for _, m := range c.machines {
		if !m.isRunning() || m.process.IsCrashed() {
			continue
		}
		if start, isServing := m.node.GetReplica().GetBarrierStart(slot); isServing {
			state, _ := m.node.GetStore().Get(key)
			c.observeExpiry(key, state.Saved)
			c.history.Reads = append(c.history.Reads, history.Read{
				Observer: m.address, Key: key, Content: c.getContent(state.Saved), Version: state.Saved.Version,
				Start: c.Now(), End: c.Now(), Lag: clock.ComputeAge(start, m.process.Now()), IsHealthy: c.isFaultFree,
			})
		}
	}
}

func (c *cluster) listVoters(key string) []*machine {
	var voters []*machine
	for _, id := range c.ring.FindRange(ring.HashKey(key)).Voters {
		voters = append(voters, c.findMachineByID(id))
	}
	return voters
}

// hasRole reports whether the data or the vote of node id matters to placement.
func hasRole(placement *ring.Range, id ring.NodeID) bool {
	return placement.HasVoter(id) || slices.Contains(placement.Previous, id) || placement.Joining == id
}
