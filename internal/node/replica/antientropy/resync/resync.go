// Package resync finds the keys in which two replicas of a range differ.
//
// The follower compares slot digests with the source, then the same digests without the recent keys (recent.go),
// and then bucket digests of pages of the slots that still differ. It receives the states of the recent keys, and of those in
// differing buckets. Each step is a few bounded requests, and the source keeps no state for a follower.
//
// The values that the follower lacks are queued, and then fetched in the order of
// the source's files, so that the source reads sequentially.
package resync

import (
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// slotsPerPageKey times the page size limits the digests of one request.
	slotsPerPageKey = 4
	keysPerBucket   = 2
	// queuedPageCount times the page size is the number of missing values at which
	// the comparison pauses until they are fetched.
	queuedPageCount = 8192
)

// Follower walks the slots of one range. While HasMissingValue, fetch the results of
// TakeMissingValue. Otherwise send the results of BuildRequests, and call HandleReply for each.
type Follower struct {
	store *storage.Store
	span  ring.Span
	// isOneWay makes the follower a copy of the source, instead of merging.
	isOneWay bool
	// pageKeyCount limits the keys that one request makes either side scan.
	pageKeyCount int
	// nextSlot is the first slot whose digest has not been compared.
	nextSlot int
	// recent precedes the pages of the same slots.
	recent recentPass
	// difference is the result of the last CompareSlots, until TakeDifference. It has differingSlotCount slots.
	difference         *Difference
	differingSlotCount int
	// differingSlots remain to be compared by page, in order. Each starts at its element of startKeys, if it has one.
	differingSlots []ring.Slot
	startKeys      map[ring.Slot]string
	queue          fetchQueue
	// scanned is the memory of the last page.
	scanned []storage.KeyDigest
}

// Difference estimates how much of the source's keys in Span needs a comparison by page.
type Difference struct {
	Span                                        ring.Span
	KeyCount, DifferingKeyCount, DifferingBytes int64
}

// NewFollower starts a comparison of span.
func NewFollower(store *storage.Store, span ring.Span, isOneWay bool, pageKeyCount int) *Follower {
	return &Follower{store: store, span: span, isOneWay: isOneWay, pageKeyCount: pageKeyCount, nextSlot: int(span.First), startKeys: map[ring.Slot]string{}}
}

// IsDone reports whether every slot has been compared and every missing value taken.
func (f *Follower) IsDone() bool { return f.isCompared() && !f.HasMissingValue() }

func (f *Follower) isCompared() bool {
	return len(f.differingSlots) == 0 && len(f.recent.slots) == 0 && f.nextSlot > int(f.span.Last)
}

// HasMissingValue reports whether TakeMissingValue, and not BuildRequests, is the next step.
func (f *Follower) HasMissingValue() bool { return f.queue.isClosed }

// TakeMissingValue removes and returns the next value to fetch.
func (f *Follower) TakeMissingValue() MissingValue { return f.queue.takeValue() }

// TakeDifference returns nil, except once before the pages of each run of slots.
func (f *Follower) TakeDifference() *Difference {
	difference := f.difference
	if difference == nil || len(f.recent.slots) > 0 || len(f.differingSlots) == 0 {
		return nil
	}
	share := float64(len(f.differingSlots)) / float64(f.differingSlotCount)
	difference.DifferingKeyCount, difference.DifferingBytes = int64(share*float64(difference.DifferingKeyCount)), int64(share*float64(difference.DifferingBytes))
	f.difference = nil
	return difference
}

// BuildRequests returns the next step: up to maxCount requests for different slots, each of which covers about
// the page size. What a lost reply would have covered comes again in the next step.
// The follower holds the source's changes up to cursorEntry.
func (f *Follower) BuildRequests(maxCount int, cursorEntry uint64) (requests []wire.PeerRequestMessage) {
	if len(f.recent.slots) > 0 {
		return []wire.PeerRequestMessage{&wire.CompareRecent{Slots: f.recent.slots, After: cursorEntry}}
	}
	if len(f.differingSlots) == 0 {
		return []wire.PeerRequestMessage{f.buildSlotRequest(f.pageKeyCount)}
	}
	for slots := f.differingSlots; len(slots) > 0 && len(requests) < maxCount; {
		// With twice the keys, the source rarely shortens a page that the follower holds too.
		request := &wire.ComparePages{MaxKeyCount: 2 * f.pageKeyCount}
		for budget := f.pageKeyCount; budget > 0 && len(slots) > 0; slots = slots[1:] {
			page := wire.Page{Slot: slots[0], StartKey: f.startKeys[slots[0]]}
			f.scanned = scanPage(f.store, &page, budget, f.scanned)
			page.Buckets = computeBucketDigests(f.scanned, len(f.scanned)/keysPerBucket+1)
			request.Pages, budget = append(request.Pages, page), budget-len(f.scanned)-1
		}
		requests = append(requests, request)
	}
	return requests
}

func (f *Follower) buildSlotRequest(keyCount int) *wire.CompareSlots {
	request := &wire.CompareSlots{Span: ring.Span{First: ring.Slot(f.nextSlot), Last: f.span.Last}}
	f.store.ScanSlotSummaries(request.Span, func(slot ring.Slot, summary storage.SlotSummary, _ uint64) bool {
		if len(request.Digests) == slotsPerPageKey*keyCount {
			request.Span.Last = slot - 1
			return false
		}
		if summary.KeyCount > 0 {
			request.Digests = append(request.Digests, wire.SlotValue{Slot: slot, Value: summary.StateDigest})
		}
		return true
	})
	return request
}

// HandleReply advances past request. It passes each differing state to merge, and
// queues those for which merge returns false. In a one-way resync the states include
// an absent one for each key that the source lacks.
func (f *Follower) HandleReply(request wire.PeerRequestMessage, reply wire.PeerReplyMessage, merge func(*wire.KeyState) bool) {
	var states []wire.KeyState
	var locations []uint64
	switch answer := reply.(type) {
	case *wire.CompareSlotsReply:
		f.advanceSlots(request.(*wire.CompareSlots), answer)
	case *wire.CompareRecentReply:
		states = f.advanceRecent(answer)
	case *wire.ComparePagesReply:
		states, locations = f.advancePages(request.(*wire.ComparePages), answer), answer.Locations
	}
	f.store.PrefetchKeys(len(states), func(index int) string { return states[index].Key })
	for index := range states {
		if state := &states[index]; !merge(state) {
			missing := NewMissingValue(f.store, state)
			if index < len(locations) {
				missing.Location = locations[index]
			}
			f.queue.addValue(missing)
		}
	}
	if f.isCompared() || f.queue.count >= queuedPageCount*f.pageKeyCount {
		f.queue.close()
	}
}

func (f *Follower) advanceSlots(request *wire.CompareSlots, reply *wire.CompareSlotsReply) {
	if f.isOneWay {
		for _, floor := range reply.Floors {
			f.store.RaiseFloor(floor.Slot, floor.Value)
		}
	}
	f.recent, f.differingSlotCount, f.nextSlot = recentPass{slots: reply.DifferingSlots}, len(reply.DifferingSlots), int(request.Span.Last)+1
	f.difference = &Difference{request.Span, reply.KeyCount, reply.DifferingKeyCount, reply.DifferingBytes}
}

// advancePages moves past the pages that reply covers, and returns the differing states.
func (f *Follower) advancePages(request *wire.ComparePages, reply *wire.ComparePagesReply) []wire.KeyState {
	states := reply.States
	var listedKeys map[string]bool
	requestedPages := request.Pages
	for index, page := range reply.Pages[:min(len(reply.Pages), len(requestedPages))] {
		f.startKeys[page.Slot] = page.EndKey
		if position, isFound := slices.BinarySearch(f.differingSlots, page.Slot); isFound && page.EndKey == "" {
			// The slot is near the front, so this moves few elements.
			copy(f.differingSlots[1:], f.differingSlots[:position])
			f.differingSlots = f.differingSlots[1:]
			delete(f.startKeys, page.Slot)
		}
		if !f.isOneWay || len(page.Buckets) == 0 {
			continue
		}
		// Only this resync changes the range, so the page still fits the budget.
		f.scanned = scanPage(f.store, &page, f.pageKeyCount, f.scanned)
		for _, local := range f.scanned {
			if listedKeys == nil {
				listedKeys = make(map[string]bool, len(states))
				for index := range states {
					listedKeys[states[index].Key] = true
				}
			}
			bucket := local.KeyHash % uint64(len(requestedPages[index].Buckets))
			if _, differs := slices.BinarySearch(page.Buckets, bucket); differs && !listedKeys[local.Key] {
				states = append(states, wire.KeyState{Key: strings.Clone(local.Key), IsAbsent: true})
			}
		}
	}
	return states
}

// AnswerSlots fills reply with the source's side of request.
func AnswerSlots(store *storage.Store, request *wire.CompareSlots, reply *wire.CompareSlotsReply) {
	remaining := request.Digests
	store.ScanSlotSummaries(request.Span, func(slot ring.Slot, summary storage.SlotSummary, floor uint64) bool {
		var digest uint64
		for ; len(remaining) > 0 && remaining[0].Slot <= slot; remaining = remaining[1:] {
			if remaining[0].Slot == slot {
				digest = remaining[0].Value
			} else {
				reply.DifferingSlots = append(reply.DifferingSlots, remaining[0].Slot)
			}
		}
		reply.KeyCount += int64(summary.KeyCount)
		if summary.StateDigest != digest {
			reply.DifferingSlots = append(reply.DifferingSlots, slot)
			reply.DifferingKeyCount += int64(summary.KeyCount)
			reply.DifferingBytes += summary.LiveBytes
		}
		if floor > 0 {
			reply.Floors = append(reply.Floors, wire.SlotValue{Slot: slot, Value: floor})
		}
		return true
	})
	for _, missing := range remaining {
		reply.DifferingSlots = append(reply.DifferingSlots, missing.Slot)
	}
}

// AnswerPages fills reply with the source's side of request. It scans at most twice pageKeyCount keys.
func AnswerPages(store *storage.Store, request *wire.ComparePages, reply *wire.ComparePagesReply, pageKeyCount int) {
	budget := max(1, min(request.MaxKeyCount, 2*pageKeyCount))
	keys := make([]storage.KeyDigest, 0, budget)
	for _, requested := range request.Pages {
		page := wire.Page{Slot: requested.Slot, StartKey: requested.StartKey, EndKey: requested.EndKey}
		keys = scanPage(store, &page, budget, keys)
		digests := computeBucketDigests(keys, max(1, len(requested.Buckets)))
		for bucket, digest := range digests {
			if bucket >= len(requested.Buckets) || digest != requested.Buckets[bucket] {
				page.Buckets = append(page.Buckets, uint64(bucket))
			}
		}
		for _, source := range keys {
			if _, differs := slices.BinarySearch(page.Buckets, source.KeyHash%uint64(len(digests))); differs {
				_, state := store.FindAt(source.Handle, source.Key)
				reply.States = append(reply.States, wire.NewKeyState(strings.Clone(source.Key), state, true))
				reply.Locations = append(reply.Locations, source.Location)
			}
		}
		reply.Pages = append(reply.Pages, page)
		if budget -= len(keys); budget <= 0 || page.EndKey != "" {
			return
		}
	}
}

// scanPage returns the keys of page in the memory of keys, and shortens page if it has more than limit.
func scanPage(store *storage.Store, page *wire.Page, limit int, keys []storage.KeyDigest) []storage.KeyDigest {
	keys = keys[:0]
	store.ScanSlotDigests(page.Slot, page.StartKey, func(scanned storage.KeyDigest) bool {
		if page.EndKey != "" && scanned.Key >= page.EndKey {
			return false
		}
		if len(keys) == limit {
			page.EndKey = strings.Clone(scanned.Key)
			return false
		}
		keys = append(keys, scanned)
		return true
	})
	return keys
}

func computeBucketDigests(keys []storage.KeyDigest, bucketCount int) []uint64 {
	digests := make([]uint64, bucketCount)
	for index := range keys {
		digests[keys[index].KeyHash%uint64(bucketCount)] += keys[index].StateHash
	}
	return digests
}
