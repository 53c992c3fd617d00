package controller

import (
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// A path with a wrong MTU carries small messages, and stalls a connection at its first large one.
// So the messages that decide who leads and who votes are padded.

// paddingBytes fills a jumbo frame.
const paddingBytes = 9000

var (
	probePadding = strings.Repeat("0", paddingBytes)
	// raftPadding is a field that raftpb.Message lacks, and that every release therefore skips.
	raftPadding = protowire.AppendString(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), probePadding)
)

// padMessages pads every request for a vote, and one round of heartbeats in each DemoteAfter.
func (r *raftReplica) padMessages(messages []*raftpb.Message) {
	now := r.config.Loop.Now()
	isHeartbeatDue := now-r.paddedAt >= r.config.DemoteAfter
	for _, message := range messages {
		if isVoteRequest(message) || isHeartbeatDue && message.GetType() == raftpb.MsgHeartbeat {
			message.ProtoReflect().SetUnknown(raftPadding)
			r.paddedAt = now
		}
	}
}
