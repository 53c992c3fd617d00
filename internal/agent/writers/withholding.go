package writers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// This file keeps the messages of an address out of every reply until its marker is saved. So an outage delays only the messages of its own ranges.

// markerRetryTimeout bounds one attempt to save the markers of withheld addresses.
const markerRetryTimeout = 2 * time.Second

// errRequeued asks for a new listing, since a message of the old one may now also follow its cursor.
var errRequeued = errors.New("messages were requeued after the listing")

// addDeliveries returns those of messages that a reply may have. requeueCount is that of the inbox before their listing. It overwrites messages.
func (s *Session) addDeliveries(messages []ringkv.Message, requeueCount uint64) ([]ringkv.Message, error) {
	markers, err := s.getCompactedMarkers()
	if err != nil {
		return nil, err
	}
	i := &s.state.inbox
	var addresses []string
	i.mutex.Lock()
	for _, message := range messages {
		if !i.withheld[message.Address] {
			addresses = append(addresses, message.Address)
		}
	}
	i.mutex.Unlock()
	if err = markers.saveDeliveryMarkers(s.config.Context, s.config.Timeout, addresses); err != nil && !errors.Is(err, ringkv.ErrUnavailable) {
		return nil, err
	}
	isMarked := markers.selectMarked(addresses)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case s.writer != i.writer:
		return nil, errEndedSubscriptions
	case requeueCount != i.requeueCount.Load():
		return nil, errRequeued
	}
	// Another receiver may have saved a marker since selectMarked, and delivered its messages.
	i.withholdAddresses(s.writer, markers, slices.DeleteFunc(addresses, func(address string) bool {
		return isMarked[address] || i.withheld[address] || i.hasDelivery(address)
	}))
	messages = slices.DeleteFunc(messages, func(message ringkv.Message) bool { return i.withheld[message.Address] })
	for _, message := range messages {
		i.addDelivery(Acknowledgement{message.Address, message.ID})
	}
	return messages, nil
}

// withholdAddresses needs the mutex. It saves the markers of addresses in the background, and requeues the messages of each one that has its marker.
func (i *inbox) withholdAddresses(writer *ringkv.Writer, markers *markerSet, addresses []string) {
	if len(addresses) == 0 {
		return
	}
	for _, address := range addresses {
		i.withheld[address] = true
	}
	go func() {
		for {
			_ = markers.saveDeliveryMarkers(markers.ctx, markerRetryTimeout, addresses) // selectMarked has each outcome.
			isMarked := markers.selectMarked(addresses)
			i.requeueMessages(writer, isMarked)
			if addresses = slices.DeleteFunc(addresses, func(address string) bool { return isMarked[address] }); len(addresses) == 0 || !markers.waitForRetry(writer) {
				return
			}
		}
	}()
}

func (i *inbox) requeueMessages(writer *ringkv.Writer, isSelected map[string]bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.writer != writer || len(isSelected) == 0 {
		return
	}
	for address := range isSelected {
		delete(i.withheld, address)
	}
	client.GetTarget(writer).RequeueMessages(isSelected)
	i.requeueCount.Add(1)
}

// saveLostMarkers precedes the close of writer. It saves the markers that a recovery has lost, unless withholdAddresses has done so.
func (i *inbox) saveLostMarkers(writer *ringkv.Writer, markers *markerSet) error {
	var addresses []string
	i.mutex.Lock()
	for address := range i.withheld {
		if found := i.delivered[ring.GetTag(address)]; found != nil && found.elements[Acknowledgement{Address: address}] != nil {
			addresses = append(addresses, address)
		}
	}
	i.mutex.Unlock()
	if writer.Err() != nil {
		return nil
	}
	return markers.saveDeliveryMarkers(context.Background(), markerRetryTimeout, addresses)
}
