package controller

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/wire"
)

// maxRecentOpens limits state.RecentOpens. A duplicate of an older open counts as a new one.
const maxRecentOpens = 4096

// writerOpen is the epoch that one wire.OpenWriter.OpenID received.
type writerOpen struct {
	OpenID uint64 `json:"OpenID"`
	Epoch  uint64 `json:"Epoch"`
}

// findRecentOpen returns the epoch that openID received, or zero.
func (s *state) findRecentOpen(openID uint64) uint64 {
	if index := slices.IndexFunc(s.RecentOpens, func(open writerOpen) bool { return open.OpenID == openID }); index >= 0 {
		return s.RecentOpens[index].Epoch
	}
	return 0
}

// applyWriterOpen issues at most one epoch for each OpenID, and none if the name lacks change.ExpectedEpoch or that was adopted.
func (s *state) applyWriterOpen(change *writerChange) wire.CommandReply {
	currentEpoch, isAdopted := s.Writers[change.Name].Epoch, s.Writers[change.Name].State == epochAdopted
	switch issuedEpoch := s.findRecentOpen(change.OpenID); {
	case issuedEpoch != 0 && issuedEpoch == currentEpoch && !isAdopted:
		return wire.CommandReply{IsDone: true, Epoch: issuedEpoch, Adoptions: s.listAdoptions(change.Name)}
	case issuedEpoch != 0 || change.ExpectedEpoch != nil && (*change.ExpectedEpoch != currentEpoch || isAdopted):
		reply := wire.NewFailure(wire.StatusFenced, "writer name %q is at epoch %d", change.Name, currentEpoch)
		reply.Epoch = currentEpoch
		return reply
	}
	reply := s.applyWriterChange(change)
	if reply.Status == wire.StatusOK && change.OpenID != 0 {
		s.RecentOpens = append(s.RecentOpens[max(0, len(s.RecentOpens)+1-maxRecentOpens):], writerOpen{OpenID: change.OpenID, Epoch: reply.Epoch})
	}
	return reply
}
