package relays

import (
	"slices"
	"time"
)

// A relay that is cut off serves only what it has cached, and a restarted client does not know which relay it has used before. So it tries them in turn
// until one answers. It then stays, since any other would need a barrier. For example, a client waits 1 s at the first relay, and loads its keys at the second.

// The timeout of a relay doubles from minSearchFactor to maxSearchFactor times Config.ProbeInterval (1 to 4 s), so that a slow relay can answer too.
const minSearchFactor, maxSearchFactor = 25, 100

// cacheSearch is zero unless the client awaits its first data from a relay that is cut off.
type cacheSearch struct{ timeout, deadline time.Duration }

// searchCaches changes to the next relay that answers, if the one in use is cut off and has left the client's first watches unanswered.
func (s *Selector) searchCaches(now time.Duration) {
	current := s.active
	if current == nil || current != s.source || current.findProblem(now) != problemCutOff || s.config.IsAwaitingFirstData == nil || !s.config.IsAwaitingFirstData() {
		s.search = cacheSearch{}
		return
	}
	if s.search.timeout == 0 {
		s.search.timeout = s.scaleInterval(minSearchFactor)
		s.search.deadline = now + s.search.timeout
	}
	if now < s.search.deadline {
		return
	}
	index := slices.Index(s.relays, current.relay)
	for _, target := range slices.Concat(s.relays[index+1:], s.relays[:index]) {
		if target.link != nil && target.link.isAnswering(now) {
			s.search.timeout = min(2*s.search.timeout, s.scaleInterval(maxSearchFactor))
			s.search.deadline = now + s.search.timeout
			s.activateLink(target.link, now)
			s.updateSource(true, now)
			return
		}
	}
}
