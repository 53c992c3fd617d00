package writers

import (
	"container/list"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// This file refuses the writes that could save the effect of a delivered message without its acknowledgement.

// Acknowledgement names a message that a transaction acknowledges.
type Acknowledgement struct{ Address, ID string }

// tagDeliveries holds the delivered messages of one tag that no submitted commit acknowledges. The keys
// of a commit have one tag, so the tag's keys include those of any lost transaction that acknowledges one.
type tagDeliveries struct {
	// deliveries holds delivery values, oldest first. An empty ID stands for the deliveries of an earlier writer.
	deliveries list.List
	elements   map[Acknowledgement]*list.Element
	// deliveryCount numbers the deliveries from 1, and acquiredAt has its value at the last acquisition of each key of the tag.
	deliveryCount uint64
	acquiredAt    map[string]uint64
}

type delivery struct {
	Acknowledgement
	number uint64
}

// isAcquiredSince reports whether a client has replaced its state of key since the delivery of element.
func (d *tagDeliveries) isAcquiredSince(key string, element *list.Element) bool {
	return d.acquiredAt[key] >= element.Value.(delivery).number
}

func (d *tagDeliveries) removeDelivery(removed Acknowledgement) {
	if element := d.elements[removed]; element != nil {
		d.deliveries.Remove(element)
		delete(d.elements, removed)
	}
}

func (d *tagDeliveries) removeAddresses(shouldRemove func(address string) bool) {
	for delivered := range d.elements {
		if shouldRemove(delivered.Address) {
			d.removeDelivery(delivered)
		}
	}
}

// addDelivery needs the mutex, as do the other methods of inbox in this file.
func (i *inbox) addDelivery(added Acknowledgement) {
	tag := ring.GetTag(added.Address)
	found := i.delivered[tag]
	if found == nil {
		found = &tagDeliveries{elements: map[Acknowledgement]*list.Element{}, acquiredAt: map[string]uint64{}}
		i.delivered[tag] = found
	}
	if found.elements[added] == nil {
		found.deliveryCount++
		found.elements[added] = found.deliveries.PushBack(delivery{added, found.deliveryCount})
	}
	i.hasDeliveries.Store(true)
}

// hasDelivery ignores the deliveries of earlier writers.
func (i *inbox) hasDelivery(address string) bool {
	if found := i.delivered[ring.GetTag(address)]; found != nil {
		for delivered := range found.elements {
			if delivered.Address == address && delivered.ID != "" {
				return true
			}
		}
	}
	return false
}

func (i *inbox) deleteTagIfEmpty(tag string) {
	if found := i.delivered[tag]; found != nil && len(found.elements) == 0 {
		delete(i.delivered, tag)
	}
	i.hasDeliveries.Store(len(i.delivered) > 0)
}

// findSkippedDelivery returns a message whose effect a write of key with acknowledgements may hold, but does not acknowledge.
// For example, with messages 1 to 3 delivered, a write may acknowledge 1, or 1 and 2, since clients apply them in order.
func (i *inbox) findSkippedDelivery(key string, acknowledgements []Acknowledgement, keepsValue bool) (_ Acknowledgement, isFound bool) {
	tag, access := ring.GetTag(key), client.GetTarget(i.writer)
	found := i.delivered[tag]
	if found == nil {
		return Acknowledgement{}, false
	}
	defer i.deleteTagIfEmpty(tag)
	acknowledgedCount := 0
	for element := found.deliveries.Front(); element != nil; {
		delivered, isAcquired := element.Value.(delivery).Acknowledgement, found.isAcquiredSince(key, element)
		switch element = element.Next(); {
		case slices.Contains(acknowledgements, delivered):
			if acknowledgedCount++; acknowledgedCount == len(acknowledgements) {
				return Acknowledgement{}, false
			}
		case keepsValue && isAcquired:
			// The release saves no effect, and may end the subscription as RKV.UNSUBSCRIBE would.
		case access.IsMessagePending(delivered.Address, delivered.ID):
			return delivered, true
		case isAcquired && delivered.Address != key:
			// The subscription has ended, and the client has replaced its state of key.
		case access.IsBlocked(delivered.Address):
			return delivered, true
		default:
			found.removeDelivery(delivered)
		}
	}
	return Acknowledgement{}, false
}

// runWithDeliveries calls run under the mutex, if writer is the name's newest and has deliveries.
func (i *inbox) runWithDeliveries(writer *ringkv.Writer, run func()) {
	if !i.hasDeliveries.Load() {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.writer == writer {
		run()
	}
}

// CheckDeliveries precedes a write of keys with acknowledgements. Its refusal blocks no key, so the acknowledgement may still follow.
// keepsValue is set if the write has only releases without a value.
func (s *Session) CheckDeliveries(keys []string, acknowledgements []Acknowledgement, keepsValue bool) (err error) {
	i := &s.state.inbox
	i.runWithDeliveries(s.writer, func() {
		for _, key := range keys {
			if skipped, isFound := i.findSkippedDelivery(key, acknowledgements, keepsValue); isFound && s.writer.Err() == nil {
				err = fmt.Errorf("%w: a write of %.64q could save the effect of an unacknowledged message of %.64q: acknowledge the tag's messages in order, or acquire its keys and subscribe again",
					ringkv.ErrNotOwner, key, skipped.Address)
				return
			}
		}
	})
	return err
}

// IsBlocked reports whether a failed transaction or a delivered message may refuse a write of key.
func (s *Session) IsBlocked(key string) (hasDeliveries bool) {
	i := &s.state.inbox
	i.runWithDeliveries(s.writer, func() { hasDeliveries = i.delivered[ring.GetTag(key)] != nil })
	return hasDeliveries || client.GetTarget(s.writer).IsBlocked(key)
}

// RecordAcknowledgements follows the submission of their commit. If that fails, the writer blocks its keys.
func (s *Session) RecordAcknowledgements(acknowledgements []Acknowledgement) {
	i := &s.state.inbox
	i.runWithDeliveries(s.writer, func() {
		for _, acknowledged := range acknowledgements {
			if tag := ring.GetTag(acknowledged.Address); i.delivered[tag] != nil {
				i.delivered[tag].removeDelivery(acknowledged)
				i.deleteTagIfEmpty(tag)
			}
		}
	})
}

// NewAcquisitionRecorder returns a function that is safe on any goroutine. Call it once the client has acquired keys, which replaces its state of them.
func (s *Session) NewAcquisitionRecorder(keys []string) func() {
	i, writer := &s.state.inbox, s.writer
	return func() {
		i.runWithDeliveries(writer, func() {
			for _, key := range keys {
				if found := i.delivered[ring.GetTag(key)]; found != nil {
					found.acquiredAt[key] = found.deliveryCount
				}
			}
		})
	}
}

// EndDeliveries precedes a change of the subscription of address. It blocks an address with a pending delivery, unless the client has acquired it since.
func (s *Session) EndDeliveries(address string) {
	i, tag := &s.state.inbox, ring.GetTag(address)
	i.runWithDeliveries(s.writer, func() {
		found, access := i.delivered[tag], client.GetTarget(i.writer)
		if found == nil {
			return
		}
		for delivered, element := range found.elements {
			if !found.isAcquiredSince(address, element) && delivered.Address == address && access.IsMessagePending(address, delivered.ID) {
				access.RefuseMail([]string{address})
			}
		}
		if !access.IsBlocked(address) {
			found.removeAddresses(func(other string) bool { return other == address })
			i.deleteTagIfEmpty(tag)
		}
	})
}
