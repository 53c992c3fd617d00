package raft

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
)

var (
	// raftPadding is a field that raftpb.Message lacks, and that every release therefore skips.
	raftPadding = protowire.AppendString(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), rpc.ProbePadding)
)

// padMessages pads every request for a vote, and one round of heartbeats in each DemoteAfter.
func (r *replica) padMessages(messages []*raftpb.Message) {
	now := r.config.Loop.Now()
	isHeartbeatDue := now-r.paddedAt >= r.config.DemoteAfter
	for _, message := range messages {
		if isVoteRequest(message) || isHeartbeatDue && message.GetType() == raftpb.MsgHeartbeat {
			message.ProtoReflect().SetUnknown(raftPadding)
			r.paddedAt = now
		}
	}
}

// closeStalledConnection takes a message from replica id, and closes the connection to it if a request for a vote is overdue.
// The padding of that request may have stalled the connection, which must still carry this replica's own vote.
func (p *raftPeers) closeStalledConnection(id uint64, received *raftpb.Message) {
	switch connection := p.connections[id]; {
	case connection.voteRequestedAt == 0:
	case received.GetType() == raftpb.MsgVoteResp || received.GetType() == raftpb.MsgPreVoteResp:
		connection.voteRequestedAt = 0
		p.connections[id] = connection
	case p.replica.config.Loop.Now()-connection.voteRequestedAt > p.replica.getElectionTimeout()/ticksPerElectionTimeout:
		p.closeConnections(func(other uint64) bool { return other == id })
	}
}
