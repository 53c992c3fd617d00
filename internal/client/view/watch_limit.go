package view

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/request"
	"github.com/helmsgate/ringkv/internal/client/view/table"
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
	tag       table.Tag
	requestID uint64
}

func (s *source) newLimitError() error {
	if s.id == session.RelayID {
		return fmt.Errorf("%w: the relay, or a node behind it, has no memory for further watches: %w", ErrFull, ErrWatchLimit)
	}
	return fmt.Errorf("%w: node %d has its limit of %d watched keys: %w", ErrFull, s.id, s.watchLimit.MaxKeys, ErrWatchLimit)
}

// watchLimit fails the watches that a source has no memory for. A source carries out each subscription, and sends a wire.WatchLimit
// before its answer. For example, a watch of 5,000 keys takes a node past its limit. The watch fails, and unsubscribes all 5,000.
type watchLimit struct {
	view *View
	// unansweredKeys may also have keys that were answered since its last addition.
	unansweredKeys []unansweredKey
}

// checkKey returns an error if a first reference to key would subscribe to it at a source that refuses that.
func (l *watchLimit) checkKey(found *table.Lookup) error {
	v := l.view
	if serving := v.findPartition(found.Tag).source; serving != nil && serving.watchLimit.RefusesKeys && (found.Entry == nil || !found.GetState().References.IsWatched()) {
		return serving.newLimitError()
	}
	return nil
}

// mayPrecedeSubscription reports whether a prefix can make key readable before its source has accepted a subscription to it.
func (l *watchLimit) mayPrecedeSubscription(found *table.Lookup, key string) bool {
	v := l.view
	if found.Entry != nil && found.GetState().References.HasSettled() {
		return false
	}
	return found.Entry.IsVisible() || v.prefixes.FindCoveringWatch(key) != nil
}

// addUnansweredKey follows the subscription to a key, and reports false if the view has maxUnansweredKeys.
func (l *watchLimit) addUnansweredKey(keyTag table.Tag) bool {
	v := l.view
	l.unansweredKeys = slices.DeleteFunc(l.unansweredKeys, func(key unansweredKey) bool {
		return v.findPartition(key.tag).hasAnsweredSubscriptions(key.requestID)
	})
	if len(l.unansweredKeys) == maxUnansweredKeys {
		return false
	}
	l.unansweredKeys = append(l.unansweredKeys, unansweredKey{keyTag, v.lastRequestID})
	return true
}

// failRefusedWatches follows a wire.WatchLimit of node id that refuses keys.
func (l *watchLimit) failRefusedWatches(id ring.NodeID) {
	hasFailed := false
	for waiting := range l.view.waiters.ListOldestFirst {
		if waiting.CheckLimit == nil {
			continue
		}
		if err := waiting.CheckLimit(id); err != nil {
			l.view.waiters.Complete(waiting, err)
			hasFailed = true
		}
	}
	if hasFailed {
		l.withdrawUnsentWatches()
	}
}

// withdrawUnsentWatches keeps the keys of failed watches from being subscribed only to be removed again.
func (l *watchLimit) withdrawUnsentWatches() {
	v := l.view
	for _, p := range v.partitions {
		for _, unsent := range p.requests.ListUnsent() {
			unsent.MayHaveUnwatchedKeys = unsent.Operation == wire.WatchKeys || unsent.Operation == loadSubscribedKeys
		}
	}
}

// removeUnwatchedKeys applies withdrawUnsentWatches to a request that is due. It reports false if that must wait for a release.
func (l *watchLimit) removeUnwatchedKeys(unsent *request.Request) bool {
	v := l.view
	if v.memory.isReleasing() {
		return false
	}
	unsent.Keys = slices.DeleteFunc(unsent.Keys, func(held wire.KeyVersion) bool {
		found := v.table.LookUp(held.Key)
		return found.Entry == nil || !found.GetState().References.IsWatched()
	})
	return true
}

// hasAnsweredSubscriptions reports whether any wire.WatchLimit has arrived for the keys that were watched by the time of requestID.
func (p *partition) hasAnsweredSubscriptions(requestID uint64) bool {
	return p.startedRequest != 0 && !p.requests.HasRequestThrough(requestID)
}

// unblockSubscribers unblocks the watches whose subscriptions are answered, or all of them if the partition is replaced.
func (p *partition) unblockSubscribers() {
	p.subscribers.UnblockAnswered(p.view.waiters, func(requestID uint64) bool { return p.route.IsReplaced() || p.hasAnsweredSubscriptions(requestID) })
}
