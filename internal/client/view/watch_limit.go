package view

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ErrWatchLimit comes with ErrFull if the limit is a node's, which all of its clients share.
var ErrWatchLimit = errors.New("watch prefixes instead of keys, or raise --memory-bytes")

// maxUnansweredKeys limits the keys under a prefix whose watches complete before their sources can refuse them, as in an outage.
// A view takes a node past its limit by at most that many.
const maxUnansweredKeys = 64

// unansweredKey is such a key. It was watched by the time of requestID.
type unansweredKey struct {
	tag       tag
	requestID uint64
}

func (s *source) newLimitError() error {
	if s.id == session.RelayID {
		return fmt.Errorf("%w: the relay, or a node behind it, has no memory for further watches: %w", ErrFull, ErrWatchLimit)
	}
	return fmt.Errorf("%w: node %d has its limit of %d watched keys: %w", ErrFull, s.id, s.watchLimit.MaxKeys, ErrWatchLimit)
}

// checkKeyLimit returns an error if a first reference to key would subscribe to it at a source that refuses that.
func (v *View) checkKeyLimit(found *lookup) error {
	if serving := v.findPartition(found.tag).source; serving != nil && serving.watchLimit.RefusesKeys && (found.entry == nil || found.getState().referenceCount == 0) {
		return serving.newLimitError()
	}
	return nil
}

// mayPrecedeSubscription reports whether a prefix can make key readable before its source has accepted a subscription to it.
func (v *View) mayPrecedeSubscription(found *lookup, key string) bool {
	if found.entry != nil && found.getState().referenceCount > found.getState().pendingCount {
		return false
	}
	return found.entry.isVisible() || v.findCoveringWatch(key) != nil
}

// addUnansweredKey follows the subscription to a key, and reports false if the view has maxUnansweredKeys.
func (v *View) addUnansweredKey(keyTag tag) bool {
	v.unansweredKeys = slices.DeleteFunc(v.unansweredKeys, func(key unansweredKey) bool {
		return v.findPartition(key.tag).hasAnsweredSubscriptions(key.requestID)
	})
	if len(v.unansweredKeys) == maxUnansweredKeys {
		return false
	}
	v.unansweredKeys = append(v.unansweredKeys, unansweredKey{keyTag, v.lastRequestID})
	return true
}

// hasAnsweredSubscriptions reports whether any wire.WatchLimit has arrived for the keys that were watched by the time of requestID.
func (p *partition) hasAnsweredSubscriptions(requestID uint64) bool {
	return p.startedRequest != 0 && (len(p.requests) == 0 || p.requests[0].RequestID > requestID)
}

// isLoading reports whether a watch waits for the key of found: until it is readable, and unless awaitedID is zero, subscribed.
func (v *View) isLoading(found *lookup, awaitedID uint64) bool {
	return found.entry != nil && (!found.entry.isVisible() || awaitedID != 0 && !v.findPartition(found.tag).hasAnsweredSubscriptions(awaitedID))
}

// checkLoadingKeys returns an error if one of keys has yet to be loaded from a source that refuses keys.
func (v *View) checkLoadingKeys(keys []string, awaitedID uint64, refusing *source) error {
	if refusing.watchLimit.RefusesKeys && slices.ContainsFunc(keys, func(key string) bool {
		found := v.table.lookUp(key)
		return v.isLoading(&found, awaitedID) && v.findPartition(found.tag).source == refusing
	}) {
		return refusing.newLimitError()
	}
	return nil
}

func (v *View) checkLoadingPrefix(watch *prefixWatch, refusing *source) error {
	for _, p := range v.listPartitions(watch.span) {
		if _, isOpen := p.listings[watch]; isOpen && p.source == refusing && refusing.watchLimit.RefusesPrefixes {
			return refusing.newLimitError()
		}
	}
	return nil
}

// handleWatchLimit fails the incomplete watches that the node refuses. Their keys leave its streams, which go on.
func (r *Reader) handleWatchLimit(id ring.NodeID, limit *wire.WatchLimit) {
	sender := r.sourcesByID[id]
	if sender == nil {
		return
	}
	if sender.watchLimit = *limit; !limit.RefusesKeys {
		return
	}
	for _, v := range r.views {
		// A former source sends a notice for each request of a closed stream, and a check visits every key of a watch.
		if !slices.ContainsFunc(sender.partitions, func(p *partition) bool { return p.view == v }) {
			continue
		}
		hasFailed := false
		for element := v.waiters.all.Front(); element != nil; {
			waiting := element.Value.(*waiter)
			if element = element.Next(); waiting.checkLimit == nil {
				continue
			}
			if err := waiting.checkLimit(sender); err != nil {
				v.completeWaiter(waiting, err)
				hasFailed = true
			}
		}
		if hasFailed {
			v.withdrawUnsentWatches()
		}
	}
}

// withdrawUnsentWatches keeps the keys of failed watches from being subscribed only to be removed again.
func (v *View) withdrawUnsentWatches() {
	for _, p := range v.partitions {
		for _, unsent := range p.requests[p.sentCount:] {
			unsent.mayHaveUnwatchedKeys = unsent.Operation == wire.WatchKeys || unsent.Operation == loadSubscribedKeys
		}
	}
}

// removeUnwatchedKeys applies withdrawUnsentWatches to a request that is due. It reports false if that must wait for a release.
func (v *View) removeUnwatchedKeys(unsent *request) bool {
	if v.isReleasing() {
		return false
	}
	unsent.Keys = slices.DeleteFunc(unsent.Keys, func(held wire.KeyVersion) bool {
		found := v.table.lookUp(held.Key)
		return found.entry == nil || found.getState().referenceCount == 0
	})
	return true
}
