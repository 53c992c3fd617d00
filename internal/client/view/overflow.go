package view

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// If keys change faster than a view's link carries them, the stream that follows an overflow also overflows, before it
// has reconciled. So that stream drops changes instead of ending, and the view replaces it once it has reconciled.
// Each such stream publishes commits, completes the first loads, and advances the watermark to about its start.
// For example, if a reconcile takes 4 s, the view shows a new state every 4 s, with a lag of 4 to 8 s.

func (p *partition) requestOverflowSurvival() {
	if session := p.view.reader.session; p.hasOverflowed && session.IsConnected(p.source.id) {
		session.Send(p.source.id, &wire.StreamRequest{StreamID: p.streamID, Operation: wire.SurviveOverflow})
	}
}

func (p *partition) replaceOverflowedStream() {
	if !p.hasOverflowed || !p.hasFinishedReconcile() {
		return
	}
	if p.hasOverflowed = p.hasDroppedChanges; p.hasOverflowed {
		p.closeStream()
	}
}

// hasFinishedReconcile includes the deferred first loads, and ignores later requests, of which some may always be open.
func (p *partition) hasFinishedReconcile() bool {
	return p.reconciler.isDone() && !p.requests.HasRequestThrough(p.reconciler.lastRequestID) &&
		!slices.ContainsFunc(p.sentListings, func(sent sentListing) bool { return p.listings.GetRequestID(sent.watch) <= p.reconciler.lastRequestID })
}

// updateMemberships precedes the end of a listing that may have omitted a purged key whose delete was dropped.
func (p *partition) updateMemberships() {
	for found := range p.view.table.ListEntries(p.route.Span) {
		p.view.prefixes.UpdateMembership(&found)
	}
}
