package view

import (
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// subscriptions has the streams subscribe to a key or a prefix with its first reference, and unsubscribe with its last.
type subscriptions struct{ view *View }

// watchKey adds a pending reference to key.
func (s *subscriptions) watchKey(found *table.Lookup, key string) (needsLoad bool) {
	p := s.view.findPartition(found.Tag)
	if found.Entry != nil {
		if found.GetState().References.AddPending() {
			p.queueLoad(wire.WatchKeys, key, found.GetHeldVersion())
		}
		return !found.Entry.IsVisible()
	}
	var state table.State
	state.References.AddPending()
	if requestID := p.queueLoad(wire.WatchKeys, key, record.Version{}); p.listings.HasReached(key, prefix.PhaseComplete) {
		state.AbsenceTime = p.applier.getAbsenceTime(key)
		p.applier.insertEntry(found.Tag, table.NewAbsentEntry(key, 0), state)
	} else {
		state.MinRequestID = requestID
		p.applier.insertEntry(found.Tag, table.NewAbsentEntry(key, table.FlagHidden), state)
	}
	return true
}

func (s *subscriptions) releaseKey(found *table.Lookup, key string) {
	v := s.view
	if !found.GetState().References.Release() {
		return
	}
	v.findPartition(found.Tag).queueUnwatch(wire.UnwatchKeys, key)
	if !v.prefixes.UpdateMembership(found) || !found.Entry.IsVisible() && found.Entry.GetVersion().IsZero() {
		s.removeUnwatchedEntry(found)
	} else if found.Entry.IsPurgeable() || found.Entry.GetVersion().IsZero() {
		v.tombstones.add(key, found.Entry.GetVersion())
	}
}

// removeUnwatchedEntry reports the key twice: Changes drops its last change from the removal on, and a read can return it until then.
func (s *subscriptions) removeUnwatchedEntry(found *table.Lookup) {
	v := s.view
	v.editor.ReportUnwatch(found.Entry.GetKey(), false)
	v.findPartition(found.Tag).applier.removeEntry(found)
	v.editor.ReportUnwatch(found.Entry.GetKey(), false)
}

// watchPrefix adds a pending reference to the prefix name.
func (s *subscriptions) watchPrefix(name string) *prefix.Watch {
	watch := s.view.prefixes.FindWatch(name)
	if watch == nil {
		watch = s.view.prefixes.AddWatch(name)
		for _, p := range s.view.listPartitions(watch.Span) {
			p.prefixCount++
			p.listings.Add(watch)
			p.queueListing(wire.WatchPrefixes, watch)
		}
	}
	watch.References.AddPending()
	return watch
}

func (s *subscriptions) releasePrefix(watch *prefix.Watch) {
	if !watch.References.Release() {
		return
	}
	for _, p := range s.view.listPartitions(watch.Span) {
		p.applier.recordAbsence(watch.GetAbsenceTime())
		p.listings.Remove(watch)
	}
	s.view.editor.ClosePrefix(watch)
	s.view.ContinueUnwatching()
}

// releaseMembers takes one step. A closing prefix stays subscribed until its last key has left, so those keys stay current.
func (s *subscriptions) releaseMembers() {
	v := s.view
	v.prefixes.ReleaseMembers(v.reader.config.StepKeys, func(member table.Lookup) { s.removeUnwatchedEntry(&member) }, func(closed *prefix.Watch) {
		for _, p := range v.listPartitions(closed.Span) {
			if p.prefixCount--; !closed.HasSuccessor() {
				p.queueUnwatch(wire.UnwatchPrefixes, closed.Prefix)
			}
		}
	})
}
