package raft

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
)

const (
	// maxRaftQueuedBytes is the send queue above which messages to a peer are dropped.
	maxRaftQueuedBytes = 8 << 20
	// maxWriteCounters limits the write counters kept, of members and of recent others.
	maxWriteCounters = 16
	// MaxUnconfirmedTimeouts is how many election timeouts a peer that is sending has to echo a new connection's token.
	MaxUnconfirmedTimeouts = 4
)

// raftPeers carries a replica's messages, and detects a rollback of its state.
//
// Each replica counts its durable writes. Every envelope carries the highest count
// that the sender knows of each replica, and each replica stores those counts. A
// count from an earlier process of this replica, above the one that it found on its
// disk, proves that the disk lost writes.
// For example, B has seen count 12 from A, and A restarts with count 9. The first envelope of B makes A take a new disk ID.
type raftPeers struct {
	replica *replica
	// connections is keyed by replica ID.
	connections map[uint64]raftConnection
	// senderAddresses finds peers that the applied state does not list yet.
	senderAddresses map[uint64]string
	// receivedTokens has the last wire.RaftEnvelope.Token of each peer.
	receivedTokens map[uint64]uint64

	processID, startWriteCount uint64
	restarts                   replicaRestarts
}

type raftConnection struct {
	eventloop.Connection
	address  string
	token    uint64
	dialedAt time.Duration
	// isConfirmed means that the peer has echoed token.
	isConfirmed bool
	// voteRequestedAt is the time of the oldest request for a vote that has no response, or zero.
	voteRequestedAt time.Duration
}

func newRaftPeers(replica *replica) raftPeers {
	return raftPeers{
		replica: replica, connections: map[uint64]raftConnection{}, senderAddresses: map[uint64]string{}, receivedTokens: map[uint64]uint64{},
		processID: replica.config.Loop.Random().Uint64(), startWriteCount: replica.storage.header.WriteCount,
	}
}

func (p *raftPeers) findAddress(id uint64) string {
	if applied := p.replica.state; applied != nil {
		if peer := applied.FindReplica(id); peer != nil {
			newest := applied.Placement.Ring
			if adopted := p.replica.config.Host.GetRing(); adopted != nil && adopted.Version > newest.Version {
				newest = adopted
			}
			return cmp.Or(p.replica.config.Addresses.ResolveInRing(newest, peer.Node), p.senderAddresses[id])
		}
	}
	return p.senderAddresses[id]
}

// listAddresses returns the addresses of the replicas ids, sorted.
func (p *raftPeers) listAddresses(ids []uint64) (addresses []string) {
	for _, id := range ids {
		addresses = append(addresses, p.findAddress(id))
	}
	slices.Sort(addresses)
	return addresses
}

func (p *raftPeers) sendMessage(message *raftpb.Message) {
	p.replica.storage.attachTermLeaders(message)
	p.sendEnvelope(&wire.RaftEnvelope{To: message.GetTo(), Payload: encodeProto(message)})
	if connection, exists := p.connections[message.GetTo()]; exists && isVoteRequest(message) {
		connection.voteRequestedAt = cmp.Or(connection.voteRequestedAt, p.replica.config.Loop.Now())
		p.connections[message.GetTo()] = connection
	}
}

func (p *raftPeers) sendEnvelope(envelope *wire.RaftEnvelope) {
	address, header := p.findAddress(envelope.To), &p.replica.storage.header
	if address == "" || address == p.replica.config.Address {
		return
	}
	connection := p.connections[envelope.To]
	if connection.address != address {
		p.closeConnections(func(id uint64) bool { return id == envelope.To })
		loop := p.replica.config.Loop
		connection = raftConnection{address: address, token: loop.Random().Uint64(), dialedAt: loop.Now()}
		connection.Connection = p.replica.config.Network.Dial(address, &eventloop.HandlerFuncs{OnClose: func(cause error) {
			delete(p.connections, envelope.To)
			if errors.Is(cause, oserror.ConnectionRefused) {
				p.replica.witnesses.getPeer(envelope.To).refusedAt = loop.Now()
			}
			p.replica.handlePeerClose(envelope.To)
		}})
		p.connections[envelope.To] = connection
	}
	if connection.GetQueuedBytes() < maxRaftQueuedBytes {
		envelope.ClusterID, envelope.From, envelope.WriteCounters = header.ClusterID, header.ReplicaID, header.WriteCounters
		envelope.Sender, envelope.IsUpToDate = p.replica.config.Addresses.GetOwnAddress(), p.replica.witnesses.checkUpToDate()
		envelope.Token, envelope.EchoedToken = connection.token, p.receivedTokens[envelope.To]
		envelope.LastTerm, envelope.LastIndex = p.replica.storage.getLastEntry()
		p.attachRestartIDs(envelope)
		envelope.Exclusions = p.replica.witnesses.exclusions.listKnown()
		for _, id := range p.replica.witnesses.exclusions.buildOffer().listExcluded() {
			envelope.Exclusions = append(envelope.Exclusions, wire.Exclusion{ReplicaID: envelope.From, ExcludedID: id})
		}
		if len(envelope.Exclusions) > 0 {
			connection.Send(&wire.ExtendedRaftEnvelope{RaftEnvelope: *envelope})
		} else {
			connection.Send(envelope)
		}
	}
}

func (p *raftPeers) closeConnections(shouldClose func(id uint64) bool) {
	for _, id := range slices.Sorted(maps.Keys(p.connections)) {
		if shouldClose(id) {
			p.connections[id].Close()
			delete(p.connections, id)
		}
	}
}

func (p *raftPeers) forgetRemovedPeers() {
	applied := p.replica.state
	maps.DeleteFunc(p.senderAddresses, func(id uint64, _ string) bool { return applied.FindReplica(id) == nil })
	maps.DeleteFunc(p.receivedTokens, func(id, _ uint64) bool { return applied.FindReplica(id) == nil })
	maps.DeleteFunc(p.replica.witnesses.peers, func(id uint64, _ *witnessState) bool { return applied.FindReplica(id) == nil })
	p.closeConnections(func(id uint64) bool { return applied.FindReplica(id) == nil })
}

// handleEnvelope returns an error if envelope proves that this replica is rolled back.
func (p *raftPeers) handleEnvelope(envelope *wire.RaftEnvelope) error {
	for _, counter := range envelope.WriteCounters {
		if counter.ReplicaID != p.replica.id {
			p.mergeWriteCounter(counter)
		} else if counter.ProcessID != p.processID && counter.WriteCount > p.startWriteCount {
			return fmt.Errorf("controller replica at %s saw %d Raft writes of this node, but the disk has %d",
				envelope.Sender.Address, counter.WriteCount, p.startWriteCount)
		}
	}
	p.senderAddresses[envelope.From], p.receivedTokens[envelope.From] = envelope.Sender.Address, envelope.Token
	if p.restarts.recordEnvelope(envelope) {
		p.replica.discardPartialMajority(envelope.From)
	}
	isFresh := p.checkEchoedToken(envelope)
	if isFresh {
		p.replica.witnesses.recordAttestation(envelope)
	}
	message := &raftpb.Message{}
	hasMessage := len(envelope.Payload) > 0 && proto.Unmarshal(envelope.Payload, message) == nil
	p.closeStalledConnection(envelope.From, message)
	if needsWriteCounters := !isFresh && !p.replica.witnesses.isVerified; needsWriteCounters || envelope.NeedsWriteCounters {
		p.sendEnvelope(&wire.RaftEnvelope{To: envelope.From, NeedsWriteCounters: needsWriteCounters})
	}
	isFromFollower := message.GetType() == raftpb.MsgHeartbeatResp && message.GetTerm() == p.replica.node.BasicStatus().GetTerm()
	p.replica.witnesses.recordWriteCounters(envelope, hasMessage && isFromLeader(message), hasMessage && isFromFollower)
	p.replica.witnesses.exclusions.handleEnvelope(envelope, isFresh)
	if !p.replica.witnesses.verifyOwnState() || !hasMessage || p.replica.storage.header.Exclusion.isExcluded(envelope.From) {
		return nil
	}
	if isVoteRequest(message) && !p.replica.witnesses.allowsCandidate(message.GetLogTerm(), message.GetIndex()) {
		return nil
	}
	// A campaign may have begun before witnesses.requireLongestLog.
	if isVoteResponse(message) && !p.replica.witnesses.allowsCandidate(p.replica.storage.getLastEntry()) {
		return nil
	}
	if lastIndex := p.replica.storage.header.LastIndex; message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > lastIndex {
		return fmt.Errorf("controller leader at %s knows that this node stored Raft entry %d, but its log ends at %d",
			envelope.Sender.Address, message.GetCommit(), lastIndex)
	}
	hasCurrentTerm := message.GetTerm() >= p.replica.node.BasicStatus().GetTerm()
	if hasCurrentTerm && (p.replica.storage.conflictsWithCommitted(message) || p.replica.storage.hasOtherTermLeader(message)) {
		// Raft would reject this leader's appends for ever or, in a term with two leaders, append them to another history.
		p.replica.config.Logger.Error("discarding the controller replica: the leader lacks a committed entry, "+
			"so another replica's disk was rolled back unnoticed", "leader", envelope.Sender.Address)
		p.replica.member.DiscardReplica()
		p.replica.config.ReportNow()
		return nil
	}
	if hasCurrentTerm {
		p.replica.storage.recordTermLeaders(decodeTermLeaders(message)...)
	}
	p.replica.stepMessage(message)
	return nil
}

func isVoteResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgPreVoteResp
}

// checkEchoedToken reports whether envelope was sent after its sender heard from this process. It closes
// a connection of which the sender has long heard nothing, since that may lead to another, paused node.
func (p *raftPeers) checkEchoedToken(envelope *wire.RaftEnvelope) bool {
	connection, exists := p.connections[envelope.From]
	if exists && connection.token == envelope.EchoedToken {
		connection.isConfirmed = true
		p.connections[envelope.From] = connection
		return true
	}
	if exists && !connection.isConfirmed && p.replica.config.Loop.Now()-connection.dialedAt > MaxUnconfirmedTimeouts*p.replica.getElectionTimeout() {
		p.closeConnections(func(id uint64) bool { return id == envelope.From })
	}
	return false
}

// mergeWriteCounter keeps the higher write counter of a replica. When the list is full, it drops
// the write counters of replicas that are not members.
func (p *raftPeers) mergeWriteCounter(counter wire.WriteCounter) {
	header, applied := &p.replica.storage.header, p.replica.state
	if index := slices.IndexFunc(header.WriteCounters, func(known wire.WriteCounter) bool { return known.ReplicaID == counter.ReplicaID }); index >= 0 {
		if counter.WriteCount > header.WriteCounters[index].WriteCount {
			header.WriteCounters[index] = counter
		}
		return
	}
	header.WriteCounters = append(header.WriteCounters, counter)
	if len(header.WriteCounters) > maxWriteCounters && applied != nil {
		header.WriteCounters = slices.DeleteFunc(header.WriteCounters, func(known wire.WriteCounter) bool { return applied.FindReplica(known.ReplicaID) == nil })
	}
}

// recordOwnWrite publishes the write count, which must be durable.
func (p *raftPeers) recordOwnWrite() {
	p.mergeWriteCounter(wire.WriteCounter{ReplicaID: p.replica.id, ProcessID: p.processID, WriteCount: p.replica.storage.header.WriteCount})
}

func (p *raftPeers) listOtherVoters() (ids []uint64) {
	if p.replica.state != nil {
		for _, peer := range p.replica.state.Replicas {
			if peer.ID != p.replica.id && !peer.IsLearner {
				ids = append(ids, peer.ID)
			}
		}
	}
	return ids
}

func (p *raftPeers) requestWriteCounters() {
	for _, id := range p.listOtherVoters() {
		p.sendEnvelope(&wire.RaftEnvelope{To: id, NeedsWriteCounters: true})
	}
}
