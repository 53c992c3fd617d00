package runner

import (
	"errors"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// delayRemoteRack delays the connections that have exactly one end in the last rack, if the workload puts that in another region.
func (r *runner) delayRemoteRack() error {
	w := r.Workload
	if w.RemoteRackRoundTripMilliseconds == 0 {
		return nil
	}
	var processes []*server.Process
	for _, group := range [][]*server.Process{r.servers.GetNodes(), r.servers.GetRelays()} {
		for index := w.RackCount - 1; index < len(group); index += w.RackCount {
			processes = append(processes, group[index])
		}
	}
	// A set of the packet filter cannot be empty, so the first address is there even if no application node has it.
	addresses := []string{server.FormatClientAddress(w.RackCount-1, 0)}
	for index := 2*w.RackCount - 1; index < w.ApplicationNodeCount; index += w.RackCount {
		addresses = append(addresses, server.FormatClientAddress(index, 0))
	}
	openers, clients, acceptors := server.MatchOpeners(processes...), server.MatchClient(addresses...), server.MatchAcceptors(processes...)
	r.firewall.SetLinkDelay(workload.ToDuration(w.RemoteRackRoundTripMilliseconds / 2000))
	return errors.Join(
		r.firewall.DelayConnections("from_remote_servers", openers, acceptors.Negate()),
		r.firewall.DelayConnections("from_remote_clients", clients, acceptors.Negate()),
		r.firewall.DelayConnections("to_remote_servers", openers.Negate(), clients.Negate(), acceptors),
	)
}
