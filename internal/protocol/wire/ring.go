package wire

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// Ring transcodes a ring, which may be nil. The receiver must validate it.
func (c *Codec) Ring(pointer **ring.Ring) {
	isPresent := *pointer != nil
	if c.Flags(&isPresent); !isPresent {
		return
	}
	if c.isDecoding {
		*pointer = &ring.Ring{}
	}
	current := *pointer
	Integer(c, &current.ClusterID)
	Integer(c, &current.Version)
	Integer(c, &current.Incarnation)
	List(c, &current.Nodes, transcodeRingNode)
	List(c, &current.Ranges, transcodeRange)
	List(c, &current.Controllers, Integer)
}

func transcodeDelta(c *Codec, delta *ring.Delta) {
	Integer(c, &delta.BaseVersion)
	Integer(c, &delta.Version)
	Integer(c, &delta.Incarnation)
	List(c, &delta.Nodes, transcodeRingNode)
	List(c, &delta.RemovedNodes, Integer)
	List(c, &delta.Ranges, transcodeRange)
	List(c, &delta.Controllers, Integer)
}

func transcodeRingNode(c *Codec, node *ring.Node) {
	Integer(c, &node.ID)
	c.String(&node.Address)
	c.String(&node.Rack)
	c.String((*string)(&node.State))
	Integer(c, &node.DiskID)
}

func transcodeRange(c *Codec, current *ring.Range) {
	c.Span(&current.Span)
	Integer(c, &current.Epoch)
	List(c, &current.Voters, Integer)
	List(c, &current.Previous, Integer)
	List(c, &current.Learners, Integer)
	Integer(c, &current.Joining)
	List(c, &current.Target, Integer)
}
