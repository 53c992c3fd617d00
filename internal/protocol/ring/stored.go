package ring

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// storedHeader is the first byte of a stored ring. A change of the layout needs another value.
const storedHeader = 2

// storedCodec appends fields to data or, if isDecoding, consumes them. It is
// independent of the wire format, so that a message can change without the disk format.
type storedCodec struct {
	data                    []byte
	isDecoding, isMalformed bool
}

// EncodeStored returns r in the encoding of the disk format.
func (r *Ring) EncodeStored() []byte {
	codec := storedCodec{data: []byte{storedHeader}}
	codec.transcodeRing(r)
	return codec.data
}

// DecodeStored returns the valid ring that [Ring.EncodeStored] encoded as data.
func DecodeStored(data []byte) (*Ring, error) {
	if len(data) == 0 || data[0] != storedHeader {
		return nil, fmt.Errorf("stored ring starts with %x, expected %02x", data[:min(len(data), 1)], storedHeader)
	}
	codec, decoded := storedCodec{data: data[1:], isDecoding: true}, &Ring{}
	codec.transcodeRing(decoded)
	if codec.isMalformed || len(codec.data) > 0 {
		return nil, errors.New("stored ring is truncated, or has trailing bytes")
	}
	return decoded, decoded.Validate()
}

func (c *storedCodec) transcodeRing(r *Ring) {
	// Disk format 1 has the version twice, and a constant 1 before the ring. Formats 1 and 2 have a zero as FormatVersion.
	repeatedVersion, prefix := r.Version, 1
	transcodeInteger(c, &repeatedVersion)
	transcodeInteger(c, &prefix)
	transcodeInteger(c, &r.ClusterID)
	transcodeInteger(c, &r.Version)
	transcodeInteger(c, &r.Incarnation)
	transcodeList(c, &r.Nodes, (*storedCodec).transcodeNode)
	transcodeList(c, &r.Ranges, (*storedCodec).transcodeRange)
	transcodeList(c, &r.Controllers, transcodeInteger)
	transcodeInteger(c, &r.FormatVersion)
	if recovery := &r.Recovery; c.isDecoding && len(c.data) > 0 || recovery.ID != 0 || r.Standby != (Standby{}) {
		transcodeInteger(c, &recovery.ID)
		transcodeInteger(c, &recovery.FirstWriterEpoch)
		transcodeInteger(c, &recovery.FirstCertainEpoch)
		c.transcodeFlag(&recovery.AcceptsAnyEpoch)
		c.transcodeFlag(&recovery.IsHeld)
		c.transcodeFlag(&recovery.HasWithheldKeys)
	}
	if standby := &r.Standby; c.isDecoding && len(c.data) > 0 || *standby != (Standby{}) {
		c.transcodeFlag(&standby.IsFollowing)
		transcodeInteger(c, &standby.FirstGeneration)
		transcodeInteger(c, &standby.EpochOffset)
	}
}

func (c *storedCodec) transcodeFlag(flag *bool) {
	var value uint8
	if *flag {
		value = 1
	}
	if transcodeInteger(c, &value); c.isDecoding {
		*flag = value != 0
	}
}

func (c *storedCodec) transcodeNode(node *Node) {
	transcodeInteger(c, &node.ID)
	c.transcodeString(&node.Address)
	c.transcodeString(&node.Rack)
	c.transcodeString((*string)(&node.State))
	transcodeInteger(c, &node.DiskID)
}

func (c *storedCodec) transcodeRange(current *Range) {
	transcodeInteger(c, &current.First)
	transcodeInteger(c, &current.Last)
	transcodeInteger(c, &current.Epoch)
	transcodeList(c, &current.Voters, transcodeInteger)
	transcodeList(c, &current.Previous, transcodeInteger)
	transcodeList(c, &current.Learners, transcodeInteger)
	transcodeInteger(c, &current.Joining)
	transcodeList(c, &current.Target, transcodeInteger)
}

func transcodeInteger[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](c *storedCodec, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*value))
		return
	}
	decoded, length := binary.Uvarint(c.data)
	if length <= 0 {
		c.data, c.isMalformed = nil, true
		return
	}
	*value, c.data = T(decoded), c.data[length:]
}

// transcodeLength returns length or, when decoding, a stored length that the remaining data can hold.
func (c *storedCodec) transcodeLength(length int) int {
	transcodeInteger(c, &length)
	if c.isDecoding && (length < 0 || length > len(c.data)) {
		c.data, c.isMalformed = nil, true
		return 0
	}
	return length
}

func (c *storedCodec) transcodeString(value *string) {
	length := c.transcodeLength(len(*value))
	if c.isDecoding {
		*value, c.data = string(c.data[:length]), c.data[length:]
	} else {
		c.data = append(c.data, *value...)
	}
}

func transcodeList[T any](c *storedCodec, list *[]T, transcode func(*storedCodec, *T)) {
	length := c.transcodeLength(len(*list))
	if c.isDecoding && length > 0 {
		*list = make([]T, length)
	}
	for index := range *list {
		transcode(c, &(*list)[index])
	}
}
