package feed

// A page of a load waits for the groups of its keys. If commits fill a client's link, each such wait lasts for a whole group,
// which would be sent again for each page. So before a turn of groups, the loads select all that this turn can serve.

// advanceLoadsAhead advances the loads of s, in order, past the groups that they wait for. They may add as many bytes as
// the last update of groups had, so they get up to half of the link. A key that is queued already adds none.
func (f *Feed) advanceLoadsAhead(s *stream) {
	q := &s.groups
	remainingBytes := q.loadAheadBytes
	if q.loadAheadBytes = 0; remainingBytes <= 0 || len(s.loads) == 0 || q.isHoldingLoads() || !f.refreshBarrier(s) {
		return
	}
	for _, waiting := range q.waiting {
		remainingBytes -= waiting.loadBytes
	}
	for remainingKeys := maxLoadSliceCount * f.config.SliceKeys; remainingKeys > 0 && remainingBytes > 0; {
		next := s.findLoadAhead()
		if next == nil {
			break
		}
		cost, spentBytes := f.sendPage(next, min(remainingBytes, f.config.CreditBytes/8+1))
		remainingKeys, remainingBytes = remainingKeys-cost, remainingBytes-spentBytes
	}
	f.scheduleLoad(s)
}

// findLoadAhead returns the first load with pages left, if it and the earlier ones wait for nothing but groups. Only transactional
// records thus follow the start of a later request, and a view does not advance its watermark while it doubts one of those.
func (s *stream) findLoadAhead() *load {
	for _, next := range s.loads {
		switch {
		case next.isAwaitingBarrier || next.largeValueCount > 0 || s.isReadingFor(next):
			return nil
		case !next.isStarted || next.hasWork():
			return next
		}
	}
	return nil
}
