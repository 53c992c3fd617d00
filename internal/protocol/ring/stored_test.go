package ring

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredEncodingMatchesDiskFormat1(t *testing.T) {
	expected := &Ring{
		ClusterID: 300, Version: 7, Incarnation: 1, Controllers: []NodeID{2},
		Nodes:  []Node{{ID: 1, Address: "a", Rack: "r", State: NodeUp, DiskID: 5}, {ID: 2, Address: "b", State: NodeDown, DiskID: 9}},
		Ranges: []Range{{Span: Span{0, SlotCount - 1}, Epoch: 3, Voters: []NodeID{1}, Learners: []NodeID{2}, Joining: 2, Target: []NodeID{1, 2}}},
	}
	stored := []byte("\x02\x07\x01\xac\x02\x07\x01" + "\x02\x01\x01a\x01r\x02up\x05\x02\x01b\x00\x04down\x09" +
		"\x01\x00\xff\xff\x03\x03\x01\x01\x00\x01\x02\x02\x02\x01\x02" + "\x01\x02\x00")
	require.Equal(t, stored, expected.EncodeStored())
	decoded, err := DecodeStored(stored)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)

	for length := range stored {
		_, err = DecodeStored(stored[:length])
		require.Error(t, err, "prefix of %d bytes", length)
	}
	_, err = DecodeStored(append(stored, 0))
	require.ErrorContains(t, err, "trailing bytes")
}
