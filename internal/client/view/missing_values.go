package view

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/client/view/request"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// A stream that loads or reconciles gets deltas as one that is current does, so catching up costs only what the view lacks.
// A delta whose anchor is missing costs one load of its key, however many more follow before the answer.
// For example, a key of 30 KB changes 50 times while a prefix loads. The view gets 50 deltas, the listing's 30 KB, and one more delta.

// queueValue loads the key of named, a record that has come without its value or its anchor. found is the key's entry.
func (p *partition) queueValue(named *record.Record, found *table.Lookup) *request.Request {
	key := strings.Clone(named.Key)
	if !named.IsDelta() {
		return p.queueVerification(key, record.Version{}, found.GetHeldAnchor())
	}
	mayBeAnswer := p.requests.MayOmitAnchors(p.startedRequest)
	target := p.deltaLoads[key]
	if target != nil && !request.HasStarted(p.startedRequest, target.RequestID) && (!mayBeAnswer || !target.NamesAnchors) {
		// The source has yet to read the key for that request.
		p.holdWatermark(target, key)
	} else {
		var expectedAnchor record.Version
		if !mayBeAnswer && !p.mayBeReadable(key) {
			// The key's first load precedes the new request.
			expectedAnchor = named.Anchor.Version
		}
		if target = p.queueVerification(key, record.Version{}, expectedAnchor); p.deltaLoads == nil {
			p.deltaLoads = map[string]*request.Request{}
		}
		p.deltaLoads[key], target.DeltaKeys = target, append(target.DeltaKeys, key)
	}
	if mayBeAnswer {
		// A listing that waits for the first request must also wait for its repetition.
		for index := range p.sentListings {
			p.sentListings[index].lastRequestID = max(p.sentListings[index].lastRequestID, target.RequestID)
		}
	}
	return target
}

// forgetDeltaLoads follows the completion of a request.
func (p *partition) forgetDeltaLoads(completed *request.Request) {
	for _, key := range completed.DeltaKeys {
		if p.deltaLoads[key] == completed {
			delete(p.deltaLoads, key)
		}
	}
	if len(p.deltaLoads) == 0 {
		// A map does not shrink.
		p.deltaLoads = nil
	}
}
