package view

import (
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/request"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// These methods of a partition fill its request.Queue, and send what the window allows.

// queueRequest adds a request to the open stream.
func (p *partition) queueRequest(operation wire.StreamOperation) *request.Request {
	p.view.lastRequestID++
	p.view.sendTask.Defer()
	return p.requests.Add(p.view.lastRequestID, operation)
}

// queueKey adds key to the last request if that is unsent and has room, or else to a new one.
// Without a stream it returns nil, because the next stream starts from the table.
func (p *partition) queueKey(operation wire.StreamOperation, key string) *request.Request {
	if p.source == nil {
		p.view.sendTask.Defer()
		return nil
	}
	target := p.requests.FindExtensible(operation)
	if target == nil {
		target = p.queueRequest(operation)
	}
	target.Keys = append(target.Keys, wire.KeyVersion{Key: key})
	return target
}

// loadSubscribedKeys is the operation of a queued request for the first load of keys that the stream has subscribed. It is sent as
// wire.LoadKeys, since a node would count the keys of a wire.WatchKeys again. Until then it keeps verifications out of that request.
const loadSubscribedKeys = wire.SubscribeKeys

// queueLoad loads key unless it is at version held. It returns the request's ID, or zero.
func (p *partition) queueLoad(operation wire.StreamOperation, key string, held record.Version) (requestID uint64) {
	p.closeOutgoing()
	target := p.queueKey(operation, key)
	if target == nil {
		return 0
	}
	if held.IsZero() {
		p.reconciler.requestEarlySlot(key)
	}
	target.Keys[len(target.Keys)-1].Version = held
	target.OwnWriteClock = max(target.OwnWriteClock, p.view.reader.routes.GetOwnWriteClock(key))
	return target.RequestID
}

// queueUnwatch ends a subscription. An outgoing stream would keep it.
func (p *partition) queueUnwatch(operation wire.StreamOperation, name string) {
	p.closeOutgoing()
	p.queueKey(operation, name)
}

// queueVerification loads key unless it is at version held, and without the anchor of version heldAnchor. Either may be zero.
func (p *partition) queueVerification(key string, held, heldAnchor record.Version) *request.Request {
	target := p.queueKey(wire.LoadKeys, key)
	target.Keys[len(target.Keys)-1] = wire.KeyVersion{Key: key, Version: held, Anchor: wire.ComputeAnchorTag(heldAnchor)}
	target.NamesAnchors = target.NamesAnchors || !heldAnchor.IsZero()
	p.holdWatermark(target, key)
	return target
}

// holdWatermark makes target a verification of key. If key may be readable, that holds back the open stream's watermark.
func (p *partition) holdWatermark(target *request.Request, key string) {
	if p.mayBeReadable(key) {
		p.markVerification(target)
	} else {
		p.requests.SetMaxWatermark(target, lag.NoWatermark)
	}
}

func (p *partition) mayBeReadable(key string) bool {
	return p.view.table.LookUp(key).Entry.IsVisible() || p.listings.HasReached(key, prefix.PhaseSent)
}

func (p *partition) markVerification(target *request.Request) {
	p.requests.MarkVerification(target, p.streamWatermark, p.startedRequest)
}

// queueRefresh loads key again, after a barrier that starts after this call. It
// returns the request's ID. Without a stream, the next one does the same.
func (p *partition) queueRefresh(key string) uint64 {
	if p.closeOutgoing(); p.source == nil {
		return 0
	}
	target := p.queueVerification(key, record.Version{}, record.Version{})
	target.OwnWriteClock = p.view.reader.routes.AdvanceClock()
	return target.RequestID
}

// queueListing asks for the keys under the prefix of watch, whose listing is open.
func (p *partition) queueListing(operation wire.StreamOperation, watch *prefix.Watch) {
	p.closeOutgoing()
	var requestID uint64
	if target := p.queueKey(operation, watch.Prefix); target != nil {
		target.Watches, target.OwnWriteClock = append(target.Watches, watch), p.route.GetOwnWriteClock()
		requestID = target.RequestID
	}
	p.listings.SetRequestID(watch, requestID)
}

func (p *partition) sendRequests() {
	reader := p.view.reader
	for next := p.requests.FindSendable(); next != nil; next = p.requests.FindSendable() {
		if next.MayHaveUnwatchedKeys && !p.view.watchLimit.removeUnwatchedKeys(next) {
			return
		}
		if next.Operation == loadSubscribedKeys {
			next.Operation = wire.LoadKeys
		}
		next.StreamID, next.SentClock = p.streamID, reader.routes.AdvanceClock()
		if !next.Operation.IsRemoval() {
			next.Barrier = p.route.SelectBarrier(p.source.id, p.barrierClock, next.OwnWriteClock)
		}
		if next.Barrier != wire.BarrierNone {
			p.barrierClock = next.SentClock
		}
		reader.session.Send(p.source.id, &next.StreamRequest)
		p.requests.MarkSent()
	}
}

// sentListing is complete once the verifications up to lastRequestID are. For example, a listing names "guild/7" without its value.
// The prefix must not count as loaded before that value has arrived, or "guild/7" would read as absent.
type sentListing struct {
	watch         *prefix.Watch
	lastRequestID uint64
}

// finishListing follows the last record of the listing of watch.
func (p *partition) finishListing(watch *prefix.Watch) {
	if p.listings.IsOpen(watch) {
		p.listings.MarkSent(watch, p.view.loop.Now())
		p.sentListings = append(p.sentListings, sentListing{watch, p.view.lastRequestID})
	}
}

// completeListings completes the finished listings whose values have all arrived.
func (p *partition) completeListings() {
	for ; len(p.sentListings) > 0 && p.isVerifiedThrough(p.sentListings[0].lastRequestID); p.sentListings = p.sentListings[1:] {
		watch := p.sentListings[0].watch
		if !p.listings.IsOpen(watch) {
			continue
		}
		if p.listings.Complete(watch); watch.IsListed() {
			p.view.editor.PublishPrefix(watch)
		}
		if m := p.view.mirror; m != nil {
			m.observer.HandlePrefixLoad(p.index, watch.Prefix)
		}
		p.view.sendTask.Defer()
	}
}
