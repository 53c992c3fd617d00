package staging

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Link is the staging state of one link to a neighbor.
type Link struct {
	channel *exchange.Channel
	// unconfirmedBytes holds the sizes of the values sent and not confirmed, by stage ID.
	unconfirmedBytes map[uint64]int
	// heldValues holds the neighbor's values that no proposal has taken yet, by stage ID.
	heldValues map[uint64][]byte
	heldBytes  int
}

// AddLink starts staging on the new channel c.
func (s *Stager) AddLink(c *exchange.Channel) {
	s.links = append(s.links, &Link{channel: c, unconfirmedBytes: map[uint64]int{}, heldValues: map[uint64][]byte{}})
}

// RemoveLink drops the values of neighbor, whose link has closed.
func (s *Stager) RemoveLink(neighbor *peer.Peer) {
	s.links = slices.DeleteFunc(s.links, func(link *Link) bool { return link.channel.Peer == neighbor })
}

// FindLink returns the state of a neighbor whose link is open.
func (s *Stager) FindLink(neighbor *peer.Peer) *Link {
	return s.links[slices.IndexFunc(s.links, func(link *Link) bool { return link.channel.Peer == neighbor })]
}

// HandleStagedValue keeps a neighbor's value until its proposal or its release arrives.
func (s *Stager) HandleStagedValue(neighbor *peer.Peer, staged *wire.StagedValue) {
	link := s.FindLink(neighbor)
	link.heldValues[staged.StageID] = s.buffers.AppendBytes(nil, staged.Value)
	link.heldBytes += len(staged.Value)
	if link.heldBytes > MaxHeldBytes {
		s.node.Peers.Disconnect(neighbor)
		return
	}
	link.channel.ConfirmStage(staged.StageID)
}

// FillProposal gives the records of received the staged value that it names. The caller passes the result to ReturnBuffer once it has voted.
func (l *Link) FillProposal(received *wire.Proposal) (buffer []byte) {
	buffer = l.takeValue(received.StageID)
	splitValues(received, buffer)
	return buffer
}

// ReturnBuffer takes back a result of FillProposal.
func (s *Stager) ReturnBuffer(buffer []byte) { s.buffers.ReturnBuffer(buffer) }

// takeValue removes a staged value, and returns it or nil.
func (l *Link) takeValue(stageID uint64) []byte {
	value := l.heldValues[stageID]
	delete(l.heldValues, stageID)
	l.heldBytes -= len(value)
	return value
}

func (l *Link) countUnconfirmedBytes() (total int) {
	for _, byteCount := range l.unconfirmedBytes {
		total += byteCount
	}
	return total
}
