package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// restartToken is this node's permission to restart the Raft group.
type restartToken struct {
	wire.CommandToken
	issuedAt time.Duration
	// diskIDSum identifies the nodes that answered the survey.
	diskIDSum uint64
}

// getRecoveryTokenLifetime allows for the surveys of the receiver and of the first member, and for one repetition.
func (c *Config) getRecoveryTokenLifetime() time.Duration { return 3 * c.DemoteAfter }

// recoverGroup forms the Raft group again, if no reachable node has had a leader for a while.
func (c *Controller) recoverGroup(command wire.Command, isDelegated bool, done replyFunc) {
	current := c.config.Host.GetRing()
	waiting := wire.NewFailure(wire.StatusUnavailable, "node %s is waiting for a controller leader", c.config.Address)
	if current == nil || !c.hasLostLeader() {
		done(waiting)
		return
	}
	addresses := append(slices.Clone(c.config.JoinAddresses), c.config.Address)
	for _, node := range current.Nodes {
		addresses = append(addresses, c.ResolveAddress(node.ID))
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	request := &wire.Inspect{RingVersion: current.Version, NeedsRing: true, WriterNames: listChangedNames(c.listUnappliedWriterEntries())}
	c.inspectNodes(addresses, request, func(results []inspection) {
		results = slices.DeleteFunc(results, func(result inspection) bool {
			return result.err != nil || result.reply.ClusterID != 0 && result.reply.ClusterID != current.ClusterID
		})
		members := slices.DeleteFunc(slices.Clone(results), func(result inspection) bool { return result.reply.ClusterID == 0 })
		if len(members) == 0 || !c.hasLostLeader() || slices.ContainsFunc(results, func(result inspection) bool { return result.reply.HasLeader }) {
			done(waiting)
			return
		}
		newest := c.config.Host.GetRing()
		for _, result := range members {
			if other := result.reply.Ring; other.Validate() == nil && other.Version > newest.Version {
				newest = other
			}
		}
		if best := findNewestReplica(members); best.Address != c.config.Address && !isDelegated {
			if source := findIgnoredHistory(members, best); source != "" {
				done(wire.NewFailure(wire.StatusInvalid, "node %s has the newest controller replica, but runs an earlier release that would lose "+
					"the later changes of writer names on node %s; restart it with this release", best.Address, source))
			} else {
				c.delegateFormation(best.Address, command, done)
			}
			return
		}
		position := slices.MaxFunc([]wire.RaftPosition{c.getRecoveryPosition(), c.history.getLastPosition()}, compareRaftPositions)
		if source := findHistorySource(members, position); source != "" {
			c.pullWriterHistory(source, position)
			done(wire.NewFailure(wire.StatusUnavailable, "copying the last changes of writer names from node %s", source))
			return
		}
		done(c.restartGroup(command, newest, results))
	})
}

// findNewestReplica orders the logs of the newest group as a Raft election does, so that the result has every committed entry
// that one of members has. If a replica of an earlier release does not report its last entry, the applied indexes decide.
func findNewestReplica(members []inspection) *wire.InspectReply {
	hasEarlierRelease := slices.ContainsFunc(members, func(member inspection) bool { return member.reply.LastIndex < member.reply.AppliedIndex })
	getRank := func(reply *wire.InspectReply) []uint64 {
		if hasEarlierRelease {
			return []uint64{placement.GetGroup(reply.RingVersion), reply.AppliedIndex}
		}
		return []uint64{placement.GetGroup(reply.RingVersion), reply.LastTerm, reply.LastIndex, reply.AppliedIndex}
	}
	return slices.MaxFunc(members, func(a, b inspection) int {
		return cmp.Or(slices.Compare(getRank(a.reply), getRank(b.reply)), cmp.Compare(b.reply.Node, a.reply.Node))
	}).reply
}

// hasNewGroup reports whether this node has restarted the Raft group, and adopted no ring of it yet.
func (c *Controller) hasNewGroup() bool {
	return c.replica != nil && c.replica.storage.header.Group > placement.GetGroup(c.getRingVersion())
}

func (c *Controller) hasLostLeader() bool {
	return !c.hasNewGroup() && c.config.Loop.Now()-c.client.leaderHeardAt > 2*c.config.DemoteAfter
}

// restartGroup forms a group from this node's replica, if it has one, the newest ring, and the nodes of results.
func (c *Controller) restartGroup(command wire.Command, newest *ring.Ring, results []inspection) wire.CommandReply {
	recovered, hasState := newState(&placement.Placement{Ring: newest}), c.replica != nil && c.replica.state != nil
	if hasState {
		recovered = c.replica.state.clone()
	}
	if own := recovered.Placement.Ring; own.Version > newest.Version {
		newest = own
	}
	observations := observeSurvey(newest, results)
	next, reply := placement.DecideRestart(recovered.Placement, newest, c.FindSelf(newest, c.diskID), observations, &command)
	if reply.LosesWriters = !hasState && reply.Status == wire.StatusOK; next == nil {
		return reply
	}
	next.LastRecovery.LosesWriters = reply.LosesWriters
	if token := c.issueRestartToken(observations); command.Token != token {
		return wire.CommandReply{Token: token, TokenLifetime: c.config.getRecoveryTokenLifetime()}
	}
	if !hasState {
		// The abandoned members never report, so the leader could not raise the format version.
		recovered.FormatVersion, recovered.LastUntrackedEpoch = findCommonFormatVersion(results), next.Ring.Version
	}
	recovered = recoverWriters(recovered, c.listUnappliedWriterEntries(), c.listWriterOutcomes(c.getRecoveryPosition()), results)
	recovered.Placement, recovered.LastWriterEpoch = next, next.Ring.Version
	c.restartToken = restartToken{}
	logRecovery(&c.config, &reply)
	c.formGroup(recovered)
	// The new leader confirms the result, once it is durable.
	reply.IsDone, reply.Message = false, "waiting for the restarted controller to elect its leader"
	return reply
}

// issueRestartToken returns the last token while that is recent, no leader has been heard, and the same nodes answer.
// So a node is abandoned only if it misses two surveys.
func (c *Controller) issueRestartToken(observations map[ring.NodeID]placement.Observation) wire.CommandToken {
	issued := restartToken{issuedAt: c.config.Loop.Now()}
	for _, observed := range observations {
		issued.diskIDSum += observed.Report.DiskID
	}
	if last := c.restartToken; last.diskIDSum != issued.diskIDSum || last.issuedAt <= c.client.leaderHeardAt ||
		issued.issuedAt-last.issuedAt >= c.config.getRecoveryTokenLifetime() {
		issued.CommandToken = wire.CommandToken{Nonce: c.config.Loop.Random().Uint64() | 1, IsLeaderless: true}
		c.restartToken = issued
	}
	return c.restartToken.CommandToken
}

// observeSurvey assigns results to the members of current by their disks and, for a new disk, by its address.
func observeSurvey(current *ring.Ring, results []inspection) map[ring.NodeID]placement.Observation {
	observations := map[ring.NodeID]placement.Observation{}
	for _, result := range results {
		reply := result.reply
		member := current.FindNodeByDisk(reply.DiskID)
		if member == nil && reply.IsNewDisk {
			if member = current.FindNodeByAddress(reply.Address); member != nil && observations[member.ID].IsReporting {
				continue
			}
		}
		if member != nil && reply.DiskID != 0 {
			observations[member.ID] = placement.Observation{
				IsReporting: true, Address: reply.Address, Rack: reply.Rack,
				Report: Report{
					DiskID: reply.DiskID, StoredBytes: reply.StoredBytes, Ranges: reply.Ranges, Position: reply.Position,
					IsDiskFull: reply.IsDiskFull, IsIndexFull: reply.IsIndexFull, DiskWaits: reply.DiskWaits,
					Usage: wire.NodeUsage{
						PulledLogs: reply.PulledLogs, StartPositions: reply.StartPositions, CopyBounds: reply.CopyBounds,
					},
				},
			}
		}
	}
	return observations
}

// expireRecoveryToken removes from command an unused token that this leader has not issued recently.
func (l *leader) expireRecoveryToken(command *wire.Command) {
	maps.DeleteFunc(l.recoveryTokenTimes, func(_ uint64, issuedAt time.Duration) bool {
		return l.config.Loop.Now()-issuedAt >= l.config.getRecoveryTokenLifetime()
	})
	if _, isValid := l.recoveryTokenTimes[command.Token.RingVersion]; !isValid && command.Token.RingVersion > l.getPlacement().LastRecovery.TokenVersion {
		command.Token = wire.CommandToken{}
	}
}

// finishRecovery notes the token in reply, or logs its result.
func (l *leader) finishRecovery(reply *wire.CommandReply) {
	if version := reply.Token.RingVersion; version != 0 {
		l.recoveryTokenTimes[version], reply.TokenLifetime = l.config.Loop.Now(), l.config.getRecoveryTokenLifetime()
	} else if reply.IsApplied && reply.RestartAddress == "" {
		logRecovery(l.config, reply)
	}
}

// logRecovery keeps a record of what may be lost, since the reply may not arrive.
func logRecovery(config *Config, reply *wire.CommandReply) {
	for _, recovered := range reply.Recovered {
		config.Logger.Warn("restarted a range without its quorum", "first_slot", recovered.FirstSlot, "last_slot", recovered.LastSlot,
			"source", recovered.Source, "possible_loss", recovered.Loss)
	}
	for _, address := range slices.Concat(reply.AbandonedAddresses, reply.ReplacedDiskAddresses) {
		config.Logger.Warn("abandoned a node's data directory", "address", address)
	}
}
