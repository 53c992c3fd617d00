package wire

import (
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// transcodeRingAndDeltas transcodes the last fields of a message: a ring, its deltas, and then the fields of format version 5 of each.
func (c *Codec) transcodeRingAndDeltas(current **ring.Ring, deltas *[]ring.Delta) {
	c.transcodeRingOfFormat4(current)
	List(c, deltas, transcodeDelta)
	if !c.HasOptionalFields() {
		return
	}
	if *current != nil {
		Integer(c, &(*current).FormatVersion)
		transcodeRecovery(c, &(*current).Recovery)
		transcodeStandby(c, &(*current).Standby)
	}
	for index := range *deltas {
		Integer(c, &(*deltas)[index].FormatVersion)
		transcodeRecovery(c, &(*deltas)[index].Recovery)
		transcodeStandby(c, &(*deltas)[index].Standby)
	}
}

// transcodeRingOfFormat4 transcodes a ring, which may be nil, without its later fields. The receiver must validate it.
func (c *Codec) transcodeRingOfFormat4(pointer **ring.Ring) {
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

func transcodeRecovery(c *Codec, recovery *ring.Recovery) {
	Integer(c, &recovery.ID)
	Integer(c, &recovery.FirstWriterEpoch)
	Integer(c, &recovery.FirstCertainEpoch)
	c.Flags(&recovery.AcceptsAnyEpoch, &recovery.IsHeld, &recovery.HasWithheldKeys)
}

func transcodeStandby(c *Codec, standby *ring.Standby) {
	c.Flags(&standby.IsFollowing)
	Integer(c, &standby.FirstGeneration)
	Integer(c, &standby.EpochOffset)
}
