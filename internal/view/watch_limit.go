package view

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// ErrWatchLimit comes with ErrFull if the limit is a node's, which all of its clients share.
var ErrWatchLimit = errors.New("watch prefixes instead of keys, or raise --memory-bytes")

func (s *source) newLimitError() error {
	return fmt.Errorf("%w: node %d has its limit of %d watched keys: %w", ErrFull, s.id, s.watchLimit.MaxKeys, ErrWatchLimit)
}

// checkKeyLimit returns an error if a first reference to key would subscribe to it at a source that refuses that.
func (v *View) checkKeyLimit(found *lookup) error {
	if serving := v.findPartition(found.tag).source; serving != nil && serving.watchLimit.RefusesKeys && (found.entry == nil || found.getState().referenceCount == 0) {
		return serving.newLimitError()
	}
	return nil
}

// checkLoadingKeys returns an error if one of keys has yet to be loaded from a source that refuses keys.
func (v *View) checkLoadingKeys(keys []string, refusing *source) error {
	if refusing.watchLimit.RefusesKeys && slices.ContainsFunc(keys, func(key string) bool {
		found := v.table.lookUp(key)
		return found.entry != nil && !found.entry.isVisible() && v.findPartition(found.tag).source == refusing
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
			if unsent.Operation == wire.WatchKeys {
				unsent.Keys = slices.DeleteFunc(unsent.Keys, func(held wire.KeyVersion) bool {
					found := v.table.lookUp(held.Key)
					return found.entry == nil || found.getState().referenceCount == 0
				})
			}
		}
	}
}
