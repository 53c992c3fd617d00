package peer

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// The receiver of a fast transfer dials a second connection, for the source's replies alone. Their bytes then
// occupy neither event loop. Requests stay on the link, and replies fall back to it until that connection is open.

// bulkConnection is the second connection of a link in one direction. It ends with the link.
type bulkConnection struct {
	eventloop.Connection
	// isUsed says that it has carried a reply. Its end may then have lost one, and ends the link.
	isUsed bool
	// token came with the connection, and linkToken on the link. They are equal if the other end of this link dialed it.
	token, linkToken uint64
}

// RequestBulkConnection dials the second connection, once for each link.
func (p *Peer) RequestBulkConnection() {
	config, link := &p.set.config, p.Link
	if link.incoming.token != 0 {
		return
	}
	link.incoming.token = config.Loop.Random().Uint64() | 1
	hello := &wire.BulkHello{From: p.set.self, Token: link.incoming.token}
	link.incoming.Connection = config.Network.DialBulk(config.ResolveAddress(p.ID), p.set)
	link.incoming.Send(hello)
	link.Send(hello)
}

// SendTransferReply is SendBulk, on the second connection if the neighbor has dialed one.
func (l *Link) SendTransferReply(reply *wire.TransferReply) {
	if bulk := &l.outgoing; bulk.Connection != nil && bulk.token == bulk.linkToken {
		bulk.isUsed = true
		bulk.Send(reply)
	} else {
		l.SendBulk(reply)
	}
}

// handleBulkHello takes either copy of hello. linked is the neighbor whose link is connection, or nil.
func (s *Set) handleBulkHello(connection eventloop.Connection, linked *Peer, hello *wire.BulkHello) {
	switch neighbor := s.Find(hello.From); {
	case linked != nil:
		linked.Link.outgoing.linkToken = hello.Token
	case neighbor != nil && neighbor.IsOpen() && !neighbor.Link.outgoing.isUsed && hello.Token != 0 && neighbor.Link.outgoing.Connection != connection:
		bulk := &neighbor.Link.outgoing
		bulk.close()
		bulk.Connection, bulk.token = connection, hello.Token
	default:
		s.refuseConnection(connection, "a bulk connection needs an open link that has none")
	}
}

// findByBulkConnection returns the neighbor that has connection as a second one, or nil.
func (s *Set) findByBulkConnection(connection eventloop.Connection) (*Peer, *bulkConnection) {
	for _, neighbor := range s.peers {
		switch link := neighbor.Link; {
		case link == nil:
		case link.incoming.Connection == connection:
			return neighbor, &link.incoming
		case link.outgoing.Connection == connection:
			return neighbor, &link.outgoing
		}
	}
	return nil, nil
}

func (b *bulkConnection) close() {
	if b.Connection != nil {
		b.Close()
		b.Connection = nil
	}
}
