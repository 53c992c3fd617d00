package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// ErrPartialCommit reports keys that were read together and show part of a commit.
var ErrPartialCommit = errors.New("part of a commit is visible")

// ledgerView is a teller's view of the ledger's keys.
type ledgerView struct {
	accountView *view.View
	// watchedKeys is nil if the view watches the prefix. Only then is changedContents the result of all passes over Changes.
	watchedKeys      map[string]bool
	changedContents  map[string]history.Content
	isCheckScheduled bool
}

// checkSum checks one set of contents that was read together.
func (l *ledger) checkSum(source string, getContent func(key string) history.Content) {
	total, contents := 0, make([]history.Content, len(l.keys))
	for index, key := range l.keys {
		contents[index] = getContent(key)
		total += l.balances[contents[index].Value]
	}
	l.cluster.counts[GroupReads]++
	if total != 0 {
		l.reportViolation("%s has %v under %q, whose balances sum to %d", source, contents, l.prefix, total)
	}
}

func (l *ledger) checkItems(source string, items []view.Item) {
	l.checkSum(source, func(key string) history.Content {
		return getItemContent(items[slices.IndexFunc(items, func(item view.Item) bool { return item.Key == key })])
	})
}

// checkReplicas checks each node that would answer an atomic read now, and that each can restore what its intents replace.
func (l *ledger) checkReplicas() {
	for _, m := range l.cluster.machines {
		if !m.isRunning() || m.process.IsCrashed() || !m.node.GetReplica().IsSlotConsistent(ring.HashKey(l.prefix)) {
			continue
		}
		l.checkSum(m.address, func(key string) history.Content {
			state, _ := m.node.GetStore().Get(key)
			if newest := state.GetNewest(); newest.IsIntent() && !newest.Chain.WasAbsent && state.Saved.Version.Compare(newest.Chain.Previous) < 0 {
				l.reportViolation("%s holds an intent of %q over version %v, and has only %v saved", m.address, key, newest.Chain.Previous, state.Saved.Version)
			}
			return l.cluster.getContent(state.Saved)
		})
	}
}

// checkConfirmation checks that a quorum has saved a transactional value that phase 1 returns, unless a disk was lost.
// A node that has stopped since counts by what it held then.
func (l *ledger) checkConfirmation(message wire.Message) {
	c := l.cluster
	reply, isReply := message.(*wire.PrepareReply)
	if !isReply || reply.Status != wire.StatusOK || !reply.Newest.Transactional || reply.Newest.Deleted || len(c.history.DiskLosses) > 0 {
		return
	}
	write := c.valueWrites[appendValueIDs(nil, []byte(c.getContent(reply.Newest).Value))[0]]
	holders := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
		store := m.lastStore
		if m.isRunning() {
			store = m.node.GetStore()
		}
		if store == nil {
			return true
		}
		state, _ := store.Get(write.Key)
		return state.Saved.Version.Compare(reply.Newest.Version) < 0
	})
	if len(holders) < ring.QuorumSize {
		l.reportViolation("phase 1 returns version %v of %q, which %d nodes have saved", reply.Newest.Version, write.Key, len(holders))
	}
}

func (l *ledger) reportViolation(format string, arguments ...any) {
	if l.violation == nil {
		l.violation = fmt.Errorf("%w: at %v, %s", ErrPartialCommit, l.cluster.Now(), fmt.Sprintf(format, arguments...))
		l.cluster.logf("%v", l.violation)
	}
}

func (l *ledger) checkCuts(cuts []history.Cut) {
	for _, cut := range cuts {
		l.checkSum(fmt.Sprintf("the backup from %v to %v", cut.Start, cut.End), func(key string) history.Content { return cut.Records[key].Content })
	}
}

// checkConvergence is cluster.checkConvergence with the ledger's keys, and then reports any partial commit.
func (l *ledger) checkConvergence(haveFaultsEnded func() bool) {
	c := l.cluster
	c.settings.keys, c.ledger = slices.Concat(c.settings.keys, l.keys), l
	c.checkConvergence(haveFaultsEnded)
	if l.checkReplicas(); l.violation != nil && !slices.ContainsFunc(l.keys, c.isRecovered) {
		c.err = l.violation
	}
}

// findStaleAccount describes how the ledger view of cl differs from the voters' record of key, or returns "". l may be nil.
func (l *ledger) findStaleAccount(cl *client, key string, expected record.Header) string {
	if l == nil || l.tellers[cl] == nil {
		return ""
	}
	if item, isLoaded := l.tellers[cl].accountView.Get(key); isLoaded && getItemContent(item) != l.cluster.getContent(expected) {
		return fmt.Sprintf("the ledger view of %s holds %v at version %v, and the voters %+v", cl.address, getItemContent(item), item.Version, expected)
	}
	return ""
}

func (t *teller) openView() {
	observer := t.address + "/ledger"
	t.accountView = t.reader.NewView(view.Options{OnChange: func(item view.Item) { t.recordRead(observer, item, t.cluster.Now()) }})
	t.accountView.AddObserver(t)
	if t.cluster.random.IntN(2) == 0 {
		t.changedContents = map[string]history.Content{}
		t.accountView.WatchPrefix(t.ledger.prefix, t.newWatchCallback(t.ledger.prefix))
		return
	}
	t.watchedKeys = map[string]bool{}
}

// HandleEntry implements view.Observer. It checks the view after each batch that changes it.
func (t *teller) HandleEntry(string) {
	if !t.isCheckScheduled {
		t.isCheckScheduled = true
		t.process.Defer(t.checkView)
	}
}

// HandleWatermark implements view.Observer.
func (*teller) HandleWatermark() {}

// HandleViewClose implements view.Observer.
func (*teller) HandleViewClose() {}

func (t *teller) checkView() {
	l, items := t.ledger, make([]view.Item, len(t.ledger.keys))
	t.isCheckScheduled = false
	t.accountView.ReadItems(l.keys, t.process.Now(), func(index int) *view.Item { return &items[index] })
	if slices.ContainsFunc(items, func(item view.Item) bool { return item.Lag == view.UnwatchedLag }) {
		return
	}
	l.checkItems("the view of "+t.address, items)
	if t.watchedKeys == nil && t.cluster.random.IntN(2) == 0 {
		for item := range t.accountView.Changes() {
			t.changedContents[item.Key] = getItemContent(item)
		}
		l.checkSum("the changes of "+t.address, func(key string) history.Content { return t.changedContents[key] })
	}
}

// readAccounts samples the view, changes what it watches, or starts a plain read of all keys.
func (t *teller) readAccounts() {
	c, l := t.cluster, t.ledger
	key := pickElement(c.random, l.keys...)
	if item, isLoaded := t.accountView.Get(key); isLoaded {
		t.recordRead(t.address+"/ledger", item, c.Now())
	}
	switch {
	case t.watchedKeys != nil && !t.watchedKeys[key]:
		t.watchedKeys[key] = true
		t.accountView.Watch([]string{key}, t.newWatchCallback(key))
	case t.watchedKeys != nil && c.random.IntN(16) == 0:
		t.watchedKeys[key] = false
		t.accountView.Unwatch([]string{key})
	case t.readCount < 2 && c.random.IntN(2) == 0:
		finish := t.startPlainRead()
		t.reader.Get(l.keys, func(items []view.Item, err error) {
			if finish(items, err); err == nil {
				l.checkItems("a plain read of "+t.address, items)
			}
		})
	}
}
