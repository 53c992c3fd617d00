package replica

import "time"

// GetShortestRoundTrip returns the shortest time in which a connected neighbor has answered a request, or zero.
func (r *Replica) GetShortestRoundTrip() (shortest time.Duration) {
	for _, neighbor := range r.node.Peers.List() {
		if link := neighbor.Link; link != nil && link.ShortestRoundTrip > 0 && (shortest == 0 || link.ShortestRoundTrip < shortest) {
			shortest = link.ShortestRoundTrip
		}
	}
	return shortest
}
