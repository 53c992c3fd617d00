package writers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

var errEndedSubscriptions = resp.CodedError("UNSUBSCRIBED the subscriptions of the cursor have ended, as at a restart of the agent: send RKV.RECEIVE 0, and then acquire and subscribe again")

// inbox follows the messages that the agent has delivered under one name. It is safe for concurrent use.
//
// A client applies a message in its memory, and then sends the transaction that acknowledges it. If that transaction is
// lost, the next write of a key with the address's tag would save the effect of a message that is delivered again. No event
// at the agent marks that loss, so Session.CheckDeliveries refuses every such write while the message is unacknowledged.
type inbox struct {
	// mutex is taken after the locks of markers.
	mutex sync.Mutex
	// writer is the name's newest, or nil. logID is in the cursors of its present subscriptions.
	writer *ringkv.Writer
	logID  string
	// delivered is indexed by tag. hasDeliveries is set unless it is empty.
	delivered     map[string]*tagDeliveries
	hasDeliveries atomic.Bool
	// markers belongs to writer, and has at least the keys that the next writer must block.
	markers *markerSet
	// withheld has the addresses whose messages wait for a marker, and requeueCount counts the ends of such waits.
	withheld     map[string]bool
	requeueCount atomic.Uint64
}

// start makes writer the name's, and starts to block the keys that earlier writers have marked.
func (i *inbox) start(cluster *ringkv.Client, writer *ringkv.Writer) {
	markers := newMarkerSet(cluster, writer.Name(), func(inherited []string) { i.blockKeys(writer, inherited) })
	i.mutex.Lock()
	previous, previousMarkers := i.writer, i.markers
	i.setWriter(writer, markers)
	i.mutex.Unlock()
	if previous != nil && errors.Is(previous.Err(), ringkv.ErrRecovered) {
		// The recovery may have lost a marker, and kept its message.
		held := previousMarkers.listHeldMarkers()
		i.blockKeys(writer, held)
		i.mutex.Lock()
		i.withholdAddresses(writer, markers, held)
		i.mutex.Unlock()
	}
	if writer.Epoch() == 1 {
		// The name has had no earlier writer.
		markers.isListed.Store(true)
	} else {
		go markers.listMarkers(writer)
	}
}

// blockKeys blocks the rest of an address's tag too.
func (i *inbox) blockKeys(writer *ringkv.Writer, addresses []string) {
	client.GetTarget(writer).RefuseMail(addresses)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, address := range addresses {
		if i.writer == writer {
			i.addDelivery(Acknowledgement{Address: address})
		}
	}
}

// setWriter needs the mutex.
func (i *inbox) setWriter(writer *ringkv.Writer, markers *markerSet) {
	if i.markers != nil {
		i.markers.cancel()
	}
	i.writer, i.markers, i.logID, i.delivered = writer, markers, newLogID(), map[string]*tagDeliveries{}
	i.withheld = map[string]bool{}
}

// getMarkers fails unless writer is the name's newest.
func (i *inbox) getMarkers(writer *ringkv.Writer) (*markerSet, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.writer != writer {
		return nil, fmt.Errorf("%w: the name %.64q was opened again", ringkv.ErrFenced, writer.Name())
	}
	return i.markers, nil
}

// stop precedes the close of writer.
func (i *inbox) stop(writer *ringkv.Writer) (err error) {
	if markers, _ := i.getMarkers(writer); markers != nil {
		err = errors.Join(i.saveLostMarkers(writer, markers), i.compactMarkers(writer, markers, true))
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.writer == writer {
		i.setWriter(nil, nil)
	}
	return err
}

// compactMarkers keeps those of the addresses that are blocked, or have a pending message. The markers of a fenced writer belong to its successor.
func (i *inbox) compactMarkers(writer *ringkv.Writer, markers *markerSet, isFinal bool) error {
	if writer.Err() != nil {
		return nil
	}
	return markers.compactMarkers(isFinal, func(held []string) map[string]bool {
		isNeeded := map[string]bool{}
		for _, address := range client.GetTarget(writer).FilterUnsettled(slices.Clone(held)) {
			isNeeded[address] = true
		}
		i.mutex.Lock()
		defer i.mutex.Unlock()
		// A writer that has stopped has no subscriptions left, and so no pending messages.
		isCurrent := i.writer == writer && writer.Err() == nil
		for _, address := range held {
			isNeeded[address] = isNeeded[address] || !isCurrent
			if tag := ring.GetTag(address); !isNeeded[address] && i.delivered[tag] != nil {
				i.delivered[tag].removeAddresses(func(other string) bool { return other == address })
				i.deleteTagIfEmpty(tag)
			}
		}
		return isNeeded
	})
}

// LoadBlockedKeys precedes each write, acquisition and subscription of keys. It returns nil once the markers of their tags are in effect. It outputs nothing.
func (s *Session) LoadBlockedKeys(keys []string) error {
	var markers *markerSet
	for _, key := range keys {
		tag := ring.GetTag(key)
		if tag == "" {
			continue
		}
		if markers == nil {
			var err error
			if markers, err = s.state.inbox.getMarkers(s.writer); err != nil || markers.isListed.Load() {
				return err
			}
		}
		if err := markers.loadTag(s.config.Context, s.writer, s.config.Timeout, tag); err != nil {
			return cmp.Or(s.writer.Err(), err)
		}
	}
	return nil
}

// getCompactedMarkers precedes the addition of a marker.
func (s *Session) getCompactedMarkers() (*markerSet, error) {
	markers, err := s.state.inbox.getMarkers(s.writer)
	if err != nil {
		return nil, err
	}
	if err := s.state.inbox.compactMarkers(s.writer, markers, false); err != nil {
		s.config.Shared.logFailedCompaction(s.writer, err)
	}
	return markers, nil
}

// checkCursor returns the position of cursor, of which the zero value is the start of the subscriptions of writer.
func (i *inbox) checkCursor(writer *ringkv.Writer, cursor Position) (Position, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case writer.Err() != nil:
		return cursor, writer.Err()
	case writer != i.writer || cursor != Position{} && cursor.LogID != i.logID:
		return cursor, errEndedSubscriptions
	}
	return Position{i.logID, cursor.Sequence}, nil
}

// invalidateCursors follows the end of a subscription that no client has asked for.
func (i *inbox) invalidateCursors() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.logID = newLogID()
}

// Receiver selects the messages of one reply.
type Receiver struct {
	Cursor Position
	// CanReceive reports whether the client may acknowledge the messages of address.
	CanReceive func(address string) bool
}

// Receive returns the pending messages after the cursor, and the next cursor. It waits for one until ctx ends.
// It removes no message, so a client whose reply is lost gets them again.
func (s *Session) Receive(ctx context.Context, receiver Receiver) (messages []ringkv.Message, _ Position, _ error) {
	i := &s.state.inbox
	cursor, err := i.checkCursor(s.writer, receiver.Cursor)
	for isLast := false; err == nil && !isLast; {
		requeueCount := i.requeueCount.Load()
		var next uint64
		messages, next, err = client.GetTarget(s.writer).ListMessages(ctx, cursor.Sequence)
		messages = slices.DeleteFunc(messages, func(message ringkv.Message) bool { return !receiver.CanReceive(message.Address) })
		if len(messages) > 0 {
			messages, err = s.addDeliveries(messages, requeueCount)
		}
		if errors.Is(err, errRequeued) {
			err = nil
		} else {
			cursor.Sequence, isLast = next, len(messages) > 0 || ctx.Err() != nil
		}
	}
	if errors.Is(err, ringkv.ErrViewFull) {
		i.invalidateCursors()
	}
	return messages, cursor, err
}
