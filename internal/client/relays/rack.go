package relays

import "slices"

// maxRemoteCount ends the search for a relay of Config.Rack, which there may be none of.
// With three racks, one client in 400,000 draws that many addresses of the other two first.
const maxRemoteCount = 32

// isRemote is false if either the client or the relay has no rack.
func (l *link) isRemote() bool {
	rack := l.selector.config.Rack
	return rack != "" && l.status.Rack != "" && l.status.Rack != rack
}

// rankByRack puts the relay of answered behind all others if it has turned out to be in another rack, and then reports true.
func (s *Selector) rankByRack(answered *link) (isDemoted bool) {
	target := answered.relay
	if target.isRemote == answered.isRemote() {
		return false
	}
	var local, remote []*relay
	for _, other := range s.relays {
		if other.isRemote != (other == target) {
			remote = append(remote, other)
		} else {
			local = append(local, other)
		}
	}
	if len(remote) > maxRemoteCount {
		return false
	}
	s.relays, target.isRemote = slices.Concat(local, remote), !target.isRemote
	s.task.Defer()
	return target.isRemote
}

// countCrossRackBytes returns the bytes of l, which may be nil, if it leads out of Config.Rack.
func (l *link) countCrossRackBytes() uint64 {
	if l == nil || !l.isRemote() {
		return 0
	}
	progress := l.connection.GetProgress()
	return progress.SentBytes + progress.ReceivedBytes
}
